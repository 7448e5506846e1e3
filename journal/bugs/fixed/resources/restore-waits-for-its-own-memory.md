# A restore waited for memory that it held itself

Found by a model tester.

**How it showed.** With a budget of 256 MiB, a text of 5.7 MB was stored, but each restore of it got 429 after 30 s.

**Cause.** The text needed nearly all of the user's share. The restore asked for that beside the memory of its frames.

**Fix.** A document that fits the share asks for no more than the request's frames and manifest leave of it. It is passed to the
importer before the next frame is read, which would otherwise wait for it in turn. A text that exceeds the share still gets 413.

**Cost.** The largest documents are undercharged by the few megabytes of a frame.

**Test.** `largest_text_of_a_memory_budget_is_restored_with_that_budget` in `restore_limits.rs`, and `test_restore_does_not_wait_for_its_own_memory` in `tests/known_bugs/test_limits.py`.
