# The page offers actions that get 403

Found by a model tester. **This is still open.**

**How it shows.** A person who reads everything and writes one matter is offered Delete and Replace for other matters.

**Cause.** The page knows only the widest scope.

**Fix to try.** Return with each document whether the caller may change it.

**Test.** `test_delete_is_not_offered_without_permission` in `tests/known_bugs/test_page.py`, marked as expected to fail.
