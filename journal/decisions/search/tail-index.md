# Searches beside large batches

## Problem

Imports and merges had been measured beside searches, but `POST /v1/batch` had not. One client that sent batches of 1,000 documents back to back raised
search p99 from 2 ms to 942 ms. With two clients that put documents of 100,000 keywords, the median search took 5 s.

A search must see every acknowledged update. So it waits while its gateway reads the new updates from the servers and adds them to the tail's index.
That index was one hash map with a list for each keyword. It took pairs more slowly than writers sent them, and each seal rebuilt it from the remaining updates.

## Changes

`firm` at 3,000 a second on 200,000 or 300,000 documents, for 4 or 8 s, without LTO. Temporary timers summed the waits. The virtual machine was busy, and its page
faults sometimes took hundreds of milliseconds, so single runs show only large effects.

| Index of the tail, with one gateway | Search p50 beside 8 writers of 1,000 documents, ms | Beside 2 of 100,000 keywords |
|---|--:|--:|
| One hash map (on 1,000,000 documents) | 737 | 4,981 |
| Hash maps of at most 262,144 pairs with inline keywords; a seal rebuilds only one | 4,145 | 383 |
| **Counting sorts of at most 65,535 pairs, and a writer keeps its own updates** | 1.9 | 1.2 |

**Wrong guess.** I blamed the rebuild and the size of the map, and expected 40 ns a pair from small maps. They took 170 to 250 ns. The sort takes about 22 ns:
1.3 ms for a batch of 1,000 documents. In the row of small maps, indexing took 4.7 s of the run and reading the updates back 2.3 s. Keeping them removed all
but one of those reads.

A sorted index cannot grow, so small updates are merged geometrically. A posting holds 16 bits of the keyword's hash and the keyword's offset in its
record, and each match is confirmed there. So results do not depend on the hash function.

With two gateways, each reads the other's updates. Those reads shared a connection and a byte budget with the uploads of seals. On the connection of large
searches, the mean wait fell from 75, 51 and 45 ms to 27, 27 and 20 ms in three pairs of runs on an overloaded host.

## Result

| Search p50 / p99, ms, before that last change | Before | After |
|---|---|---|
| One gateway, one writer | 35 / 942 | 0.68 / 2.0 |
| One gateway, four writers, which fill the tail | 811 / 1,999 | 0.77 / 7.3 |
| Two gateways, one writer | 1.3 / 301 | 0.92 / 39 |
| Two gateways, four writers | 479 / 2,589 | 1.15 / 352 |

Searches on other gateways still wait for one read of each large batch. Avoiding that needs the batch on every gateway before it commits, and gateways do not know each other.
