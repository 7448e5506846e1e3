# Resident lists and label arrays at full size

## Problem

Walls overflowed the list cache, and common keywords caused most probes. With the harder `day` (walled writers, 200 holds), `fab3d6f` collapsed on two gateways at 3,000 searches a second.

## Design

Lists are bitmaps from one document in 32, and else bit-packed blocks; that threshold comes from a prototype (a count took 1.3 instead of 3.1 ms) and was not measured again. A segment's resident index has 40 MiB.
Rare labels stay on the servers as s-terms: by calculation, listing them from the arrays would leave servers only 67% of the searches instead of 85%.
Label arrays, resident lists and columns landed together, so **their separate gains were not measured**.

## The first profile (`d8efb44`, one of two gateways)

I had estimated 0.1 ms a search for wall lookups. They took about 0.75 ms, and 38% of all samples of a saturated gateway. Three changes, measured only together:

- A search that requires another client tests only the documents with several clients.
- A resident label is tested in its list, not its array, from 32 candidates.
- `retain_ordinals` tests 64 ordinals before it stores any. My guess is that branchless compaction serialized the cache misses, because each store's address depends on a load. I did not confirm that.

A nearly saturated gateway went from 1.23 ms a search (4,600 a second) to 0.92 ms (5,900 a second), on different machines and with the log's changes in between.

## What is left

At 3,000 a second on two gateways, servers use 5.6 cores and gateways 4.7. In the first profile, evaluating segments was under 5% of a server's samples; the rest is calls, wake-ups and the log.
Not built: inverted lists for each label, to subtract walls from dense results (about 0.06 ms a search by estimate, for 120 MB).

## Failures of the runs

- The first run of the new code lost nine minutes: all revocations of keys competed for one tombstone setting. Its four generators then started at different times, so its apparent 40,000 a second at p99 54 ms was invalid.
- The 19 servers that I cut off included no whole replica group, as far as the absence of 503 shows, so the rebuild was not measured. Admission refused 3% of that run's searches while latency was high.
