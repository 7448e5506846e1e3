# Seals and merges at 2,000 text updates a second

## Write amplification

**Problem.** The [ratios](merge-policy.md) were chosen for 440 puts of labels a second. Rewriting a text costs about 350 µs, and 21 KB on a gateway's link. So eight links of
100 MB/s, with 40% left for searches, allow 2,000 puts a second an amplification of 11.

A model of the policy with identical shards, in which every put replaces a random document. Each cell has the mean number of runs and the amplification; none is a timing.

| Seal; ratio at the root, inner shards, leaves | 1 million, 1 server | 10 million, 9 | 100 million, 40 |
|---|--:|--:|--:|
| 4 MiB; 3, 3, 16 (before) | 6.7; 16.8 | 44; 20.9 | 339; 23.4 |
| 16 MiB; 3, 3, 16 | 6.1; 14.6 | 43; 18.5 | 338; 22.0 |
| 16 MiB; 1, 1, 16 | 7.2; 11.9 | 49; 13.4 | 377; 16.0 |
| **16 MiB; 1/3, 1, 4** | 10.8; 7.3 | 66; 10.1 | 504; 11.7 |
| 16 MiB; 1/7, 1/3, 4 | 13.4; 7.3 | 73; 8.7 | 546; 10.0 |
| 16 MiB; 1/7, 1/7, 3 | 15.3; 7.0 | 91; 8.1 | 693; 8.9 |

At 6,000 searches a second, 100 further runs cost 2.6 cores, and an amplification of 1 costs 0.7. So the lazy ratios pay only under such a load, and apply for 30 s after the tail
reached 16 MiB. Seals are never exactly equal, so the code has 0.4, 1.2 and 4, and 0.6 among a leaf's small runs. The real policy, in `policy/tests.rs` with labels:

| Documents, servers | Eager | Lazy |
|---|--:|--:|
| 2 million, 1 | 6.0; 14.3 | 9.8; 8.0 |
| The same, once one leaf held them all | 4.3; 13.8 | 6.6; 10.2 |
| 50 million, 40 | 74.9; 24.8 | 141.6; 9.9 |

**Rejected.** Merging once the inputs' ages have cost searches as much as the merge needs no switch, but leaves the runs of an import unmerged for hours. Seals of 32 MiB
would get a segment at once, but leave the tail only 1.7 s below its limit.

## Reads of updates

On 40 servers and 8 gateways, 8 to 53% of the searches got 429 beside 2,000 updates a second, and seals took 13 to 22 s. There an update above 4 KB is stored in an object.
Every other gateway read each one by itself, 32 at a time, and the seal read them all again. Now one range of each object is read, 128 objects at a time, and a seal takes the updates from
its gateway's snapshot.

Not built: starting a read as soon as the log names it, which would save a search up to one round trip, and fewer fragments for small objects. Logging these updates would
make the leader send over 100 MB/s, even compressed.

## Transitions

Found by reading the code. A [transition](../search/search-pauses.md) started again after each publication, so with several a second it lasted its limit of 5 s and then made searches
wait for the newest runs. And the first gateway to finish one ended those of all others, through its updates. Now a gateway moves to each catalog that it has loaded, and looks such updates up
in its own tables. A run that takes over 5 s to load still makes searches wait.

Building the tail's index took under 1% of the CPU time in a profile at 1,000 updates a second, so it stayed as it is.

## Result

100,000 texts on 5 servers and 2 gateways of one idle machine, at 3,000 searches and 2,000 updates a second for 10 s, alternating. No request failed and no answer was wrong. The second column also has the
faster analyzer, and the changes were not measured one by one.

| | Before | After |
|---|---|---|
| CPU for each search, with updates and merges, ms | 2.80; 2.85; 3.00 | 2.04; 2.39; 2.16 |
| Search p99 with updates, ms | 10.4; 11.4; 13.8 | 8.1; 76.3; 9.1 |
| Search p99 without updates, ms | 2.7; 2.9; 35.6 | 2.5; 3.0; 52.5 |
| Update p99, ms | 25.0; 28.2; 30.5 | 19.6; 121.3; 20.7 |

In the run with 76 ms the virtual CPUs waited 14 s for the host. The cause of the two slow runs without updates is not known. **Updates still triple the p99**, against a target of 1.5 times.
Ten seconds do not show that merges keep up, and with 5 servers few updates are in objects.
