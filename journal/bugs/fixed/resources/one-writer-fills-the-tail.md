# One writer fills the tail for all users

Suspected by a model tester, and shown by a model review.

**How it showed.** Four connections put texts of 400,000 distinct words for 40 s, on a release build and a busy machine. Beside them, 98 of 151 puts of one word got 429,
with 30 s between two successes. Nothing was lost, and searches went on.

**Cause.** The log refused every update, also a delete, once the tail had 96 MiB. It does not know users, and the seal of such texts is slow.

**Fix.** A full tail has a reserve, which only the new command `ReserveUpdate` can use. A gateway sends it after the ordinary update was refused, if the user is within a share:
8 MiB between two seals, and a quarter of the free reserve. The log bounds the tail with its reserve at 256 MiB, so 32 MiB remain after the largest batch.
An entry above that batch, the label change of an imported record, counts only as one. The bytes in the state itself have [a smaller limit](full-reserve-exceeds-a-frame.md).

**Options not taken.**

- A reserve for small updates under the old command would change which entries of a stored log apply when it is replayed. One user could also fill it with small updates.
- A gateway could refuse large updates earlier. But it does not see those that other gateways have in flight, and one allowed batch of 128 MiB fills the tail alone.
- Counting all unsealed bytes of each user would refuse a large writer's own deletes, and the command would show servers who is that writer.

**Cost.** The log has one more command. With many writers the tail can reach 256 MiB instead of 224. An update above 8 MiB still waits for the seal.

**Tests.** `each_user_has_a_share_of_a_full_tail_until_the_next_seal` and `reserve_is_bounded_and_takes_no_command_of_an_earlier_release` in `sealdex-client`, and
`test_small_put_succeeds_after_a_large_put_of_another_user` in `tests/known_bugs/test_limits.py`.
