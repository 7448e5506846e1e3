# Object repair, and with it `node add`, never finishes while one disk is full

Found by a model tester. **This is still open.**

**How it shows.** One server of three has a full disk. The second `node add` does not return, and some objects stay under
"Repairing" with no task and no warning.

**Cause.** `ObjectPlanner::get_object_range` gives each member that is not down a range of IDs that nobody else repairs. A
server with a full disk counts as up, but applies no entries.

**Fix to try.** Let the next server take over an object that is still not durable after a delay, as for segments.

**Test.** `test_server_is_added_while_another_has_a_full_disk` in `tests/known_bugs/test_storage.py`, marked as expected to
fail, not strictly, since timing decides.
