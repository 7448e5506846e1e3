# A `day` mix with walled writers and holds

## Problem

`day` sent its updates with the built-in key and no hold, which skips a barrier and every check. It reported neither bytes nor calls.

## Choices

- **Holds.** The update sequence visits every document, so no query could avoid it. Sequence numbers that target one of the 200 held
  clients now have no update. The state document records where that began, so a corpus that an earlier generator updated stays checkable.
- **Writers.** The 6,000 users' own keys send the updates. On 2 gateways of a busy machine, 800 updates and 500 searches a second moved 15 MB/s between
  gateways and servers at `fab3d6f`, of which replies to searches were 0.5 MB/s.
- **Loading.** Partitions took ranges of documents, so each built every shard and merges built them again. They now take ranges of shards.
  With 100,000 documents on 2 gateways, no merge followed.
- **Checking.** The model tests the few rows of a rare keyword, and builds bitmaps only for the others. Its gain was not measured.

## Full size on one machine

Forty servers need at least 16 segments in three copies, over 100 GB, and aliases of one segment would need a switch in the product. So
`experiments/full-size` adds two measurements. Its first version subtracted a cluster without segments from one with 2. That gave 124 KB a search for
`fab3d6f`, against 148 KB known, but 5.6 ms in the gateway, because it multiplied the fixed cost of a round by 32. It now subtracts one full segment.
With 200,000 documents the 40 servers had one segment, because smaller runs stay in memory, so it loads 400,000. This version has run only at reduced sizes.
