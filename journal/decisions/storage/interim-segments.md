# A lost segment is first rebuilt without its text lists

## Problem

When all replicas of a segment of 375,000 texts were lost, [searches failed](../../bugs/open/searches-wait-for-rebuild.md) for 92 and 99 s on 40 servers. The goal is 20 s.
Each search retried for 5 s meanwhile, so searches held every connection, and gets were refused.

## Where the time goes

Seven servers and one gateway shared 8 cores of a busy machine. Of 100,000 texts, two segments of 25,000 and 654 MB each lost their three servers to a pause. One run:

| Detection | Queueing | Reading | Building | Uploading | Loading |
|--:|--:|--:|--:|--:|--:|
| 2.4 s | none | 0.7 s | 11.6 s, with 18 CPU seconds | 2.2 s | 0.1 s |

So the time is work, and not waiting. By calculation, 375,000 texts need 84 CPU seconds and an upload of 4.4 to 6.6 GB to one server.

## Options

| | |
|---|---|
| Detect the loss sooner | It takes 2.4 s already |
| Cancel merges | A gateway claims a rebuild only once it has the memory, so an idle one wins, and large routine merges run one at a time. A build cannot be interrupted, so a cancelled merge keeps its memory. Not built |
| Divide one build among gateways | The file still goes to one server, which takes 100 to 150 MB/s: 30 s at least, by calculation |
| Split the run, with a part for each gateway and server | Records are stored in random order, so each gateway reads all. Each part stores its records again, in 21 copies while 19 of 40 servers are down. Small segments reveal more |
| **Store a segment without text lists first** | Only phrases, proximities and prefixes read them. They were 39% of the segments above. By calculation they are half at 6 million texts, and [80% at 100 million](../index/large-segments.md), where more keywords are resident |

## Design

A rebuild of a large run with much text stores an *interim* segment. Once no segment is lost, any gateway replaces it by a whole one, which its owners load before the switch.

The last six bytes of the ID mark an interim segment. The builder, the readers and every scheduler therefore agree on it, and the catalog needs no new field.
A flag in the encrypted summary would be known only to the gateways that hold that index, and those may not index. A search of an interim segment never finds its lists, so it cannot take them for empty.
Earlier releases would, so none is built before `upgrade finalize`.

A search that fails while a segment above 64 MiB has no replica is not retried, and neither is a text search while there is an interim segment.

## Results

The same two segments, in three alternating pairs of runs under a load of 50 to 110. The later build also has other changes of that hour.

| | Before | After |
|---|---|---|
| Keyword searches return, s | 17.3, 18.5, 16.6 | 12.3, 10.7, 8.0 |
| Phrases return, s | the same | 28.6, 26.5, 17.2 |
| A refusal takes | 5 s | under 0.1 s, and up to 2.4 s before the loss is detected |

No get or put failed in either. **The goal is missed:** by calculation, 375,000 texts of 6 million still need about 50 s, most of it for the upload to one server.
Only a segment that is spread over servers can do better.

## Costs

- Phrases, proximities and prefixes return later than before, by the time of the first step. So do the searches of users whose walls have one.
- Servers see one more segment of the run, with its padded sizes, as after any merge. Its header shows that it has no text lists.
