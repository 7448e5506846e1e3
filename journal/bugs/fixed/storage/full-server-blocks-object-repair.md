# Object repair, and with it `node add`, never finishes while one disk is full

Found by a model tester.

**How it shows.** One server of three has a full disk. The second `node add` does not return, and some objects stay under
"Repairing" with no task and no warning.

**Cause.** `ObjectPlanner::get_object_range` gives each member that is not down a range of IDs that nobody else repairs. A
server with a full disk counts as up, but applies no entries.

**Fix.** Each server visits the ranges of the others in turn, and repairs one whose next objects that are not durable stay unchanged for 5 s.

**Cost.** One more pass over a range of the object table every 5.5 s or more, beside the pass over its own every 0.5 s.

**Test.** `test_server_is_added_while_another_has_a_full_disk` in `tests/known_bugs/test_storage.py`.
