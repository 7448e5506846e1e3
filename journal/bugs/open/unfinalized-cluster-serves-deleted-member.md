# A cluster that is not finalized serves the bytes of a deleted member

Found by a model tester.

**How it shows.** A mailbox has a deleted message and a held one. Before `sealdex upgrade finalize`, it grows and is synchronized. Any reader
can then download the file with the deleted message, until the pass after `finalize` has reached it. The fifth release answered 404.

**Cause.** `decide_container_bytes` keeps the bytes for the hold, but the flag that withholds them needs cluster version 11.

**Test.** `test_grown_mailbox_with_a_held_message_does_not_serve_a_deleted_one` in `tests/known_bugs/test_unfinalized_containers.py`, marked as
expected to fail.
