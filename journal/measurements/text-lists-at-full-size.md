# Text lists at full size

**Problem.** On 3,000,000 texts at 3,000 searches a second, words had a p99 of 119 ms (goal 100) and the proximity of unrelated words 451 ms (goal 250).
Idle, the counts of `court w/5 state` and `the w/5 of` took 1.2 and 6.7 s (goal 1 s). The figures below are from one shared machine.

## Roofline

A link carries 100 to 160 MB/s, so a count in 1 s may read about 33 bytes a document. The padded positions of `the` have 756 MB on average,
`of` 469, `court` 103 (rank 18), `state` 59 (rank 28) and the 65th word 31. The CPU was at its limit too: the count of `the w/5 of` took 70 CPU seconds for 64 segments, on 8 cores.

A model of the benchmark's corpus with 3,000 unrelated pairs showed that 48% have no match, because its 42,461 passages repeat. Those read all 64
segments. The class moves 3.2 MB on average, which is 64 of the mix's 102 KB a search, and 29 MB at p99: 180 to 290 ms of the link before any round.
Prefixes, which need one shard, had the same p99 as words. So I took the words' tail to be queueing behind those reads, not their own rounds.

## Changes

| Change | Before | After |
|---|--:|--:|
| Bulk decoding and a filter before the matcher. CPU ms for a full segment's count: mean `w/5` | 16.1 | 5.8 |
| ... `court w/5 federal` | 87 | 24 |
| ... `the w/5 contract`, with 9.6 and 13.7 MB, as the padding depends on the key | 492 | 142 |
| Lists of distances. KB for that count: `the w/5 of` | 18,565 | 102 |
| ... `court w/5 state` | 2,398 | 176 |
| ... their cost, in bytes a token | 8.8 | 9.3 |
| Offsets a round ahead. Rounds of a phrase of 150 words, page / count | 7.5 / 4.6 | 5.9 / 3.8 |
| ... of unrelated words | 4.9 / 3.5 | 4.7 / 3.2 |
| A window of 2 MiB. p90 in ms of a small search during a count, two runs | 84, 86 | 22, 30 |
| ... ms of that count | 122, 134 | 92, 139 |

The first rows are from `measure_queries.py --generate 47000`, where all totals of matches stayed equal. I did not measure the decoder and the filter separately.
The window's are from `measure_link.sh`, with one binary and a temporary switch. Its queue is a FIFO of 32 MB, so a real network may differ.
My first comparison of the window, against the older binary and without pauses between the small searches, showed no gain: slow decoding left the link idle,
and a closed loop samples the idle moments.

Two changes remove rounds only with many shards, and are not measured. A page of resident keywords widens without a second batch and barrier.
After a shard without a match in the text lists, the next step is 64 shards, not 4 and then 64.

## Rejected by calculation

| Option | Why |
|---|---|
| Partitions of 92 bytes, or aligned to blocks | The unrelated p99 falls only from 29 MB to 26 or 24. Blocks of 64 bytes reach 17, but show servers finer positions |
| Distances from the 18 commonest words to every word in 3% of the documents | Bounds every count, but takes about 2.5 bytes a token, up to `w/16` only |
| Distances for 64 words | Four times the lists. `court` with the next word outside them falls only from 153 to 134 MB |
| Reading the start of each document first, then only the undecided ones | Shows servers which documents match |
| Reading positions only where the resident lists have both words | Shows their intersection, and a common word is in most documents anyway |
| A filter of the pairs that occur near each other | Over 1.3 bytes a token on text that does not repeat |
| Starting a page of keywords with 8 shards | Saves a batch for rare words, but shows servers 8 times the probes of the others |

## Still missed

- The count of one of the 18 commonest words near a word outside the 32, or beyond `w/64`, reads over 100 MB. `the w/5 contract` reads 600 to 880 MB.
- The bytes of unrelated words did not change, so their p99 cannot be much under 250 ms on this corpus.
- A merge of a full segment raised the gateway from 466 to 4,228 MiB, so the build fits 4 GiB. An import peaks at 4,855 MiB. By reading, it holds its records twice.
- Text lists by themselves exceed 10 bytes a token in small segments. The whole index of the 1,863 opinions has 137 MB, where 60 bytes a pair and 10 a token allow 198.

## A test that overloaded two cores

`text_mix_checks_and_reports_every_class` sometimes got 429. Its 1,000 documents were too few for a segment, so each text search checked their records:
12.1 CPU ms a search, or 2.4 cores at its rate. Shedding was right. With 1,500 documents it uses the lists, as was intended, and 0.8 ms.
