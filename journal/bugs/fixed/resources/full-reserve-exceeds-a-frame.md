# A full tail reserve makes the log's state too large to send

Found by a model tester, in the unreleased [reserve](one-writer-fills-the-tail.md).

**How it showed.** While no seal could finish, 45 users made puts of 32 KB until each got 429. No gateway could start after that: `a message of 268840487 bytes exceeds the frame limit`.
Only a gateway can seal, so all documents were unreachable for good.

**Cause.** The tail with its reserve could have 256 MiB, which is also the frame limit, and the state travels as one frame. That bound had been compared with the earlier 224 MiB,
but 128 MiB of those were a large batch, which is in an object. Small updates are in the state itself.

**Fix.** The log also refuses a `ReserveUpdate` once the tail's own encoding would exceed `MAX_INLINE_TAIL_BYTES`, half a frame. The users' shares follow the smaller of the two free amounts.
The rule for `Update` is unchanged, so the logs of all releases replay alike. The sum is derived from the tail and cached, so snapshots and their digests are unchanged too.

**Options not taken.** A bound of 128 MiB on all record bytes would leave no reserve after one large batch. Summing the tail for each command would make a replay quadratic.

**Cost.** A tail of small updates has a reserve of 32 MiB instead of 160.

**Tests.** `full_reserve_of_inline_updates_leaves_half_of_a_frame_free` and `seal_frees_the_inline_bytes_of_the_tail` in `sealdex-client`.
