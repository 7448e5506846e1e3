# A cluster that is not finalized serves the bytes of a deleted member

Found by a model tester.

**How it showed.** A mailbox has a deleted message and a held one. Before `sealdex upgrade finalize`, it grows and is synchronized. Any
reader can then download the file with the deleted message, until the pass after `finalize` has reached it. The fifth release answered 404.

**Cause.** `decide_container_bytes` keeps the bytes for the hold, but the flag that withholds them needs cluster version 11.

**Fix.** Before `finalize`, a download counts the live and the deleted members.

**What remains.** A gateway of the fifth release serves those bytes, and so do the others between `finalize` and the pass, which took 0.8 s
in a small cluster.

**Test.** `test_grown_mailbox_with_a_held_message_does_not_serve_a_deleted_one` in `tests/known_bugs/test_unfinalized_containers.py`.
