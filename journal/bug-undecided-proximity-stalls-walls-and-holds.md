# A wall on an undecided proximity makes searches take minutes

Found by a model review. **Open. No fix was attempted, and one may exist.**

**How it shows.** A key is denied a nested proximity that repeats one word twelve times, and each text has that word eleven times. Over 100 such texts, the key's search for the word took
5.9 CPU seconds in a release build, and rightly found nothing. Over 3,000 it had no reply after 40 s on a busy machine.

**Cause.** A search's own proximities [share a budget of steps](bug-undecided-proximity-is-refused-late.md). Walls and the candidates of holds have only the limit of 4 million for each text.
A stall of a hold was not reproduced: placing that one over the 100 texts took 1 CPU second, and a delete and an import were refused in 0.2 each.

**Plan.** Give walls and holds such a budget too, and refuse the request once it is spent. Its use must not reveal a hidden document.

**Test.** `test_search_behind_a_wall_on_an_undecided_proximity_gets_a_reply` in `tests/known_bugs/test_access.py`, marked as expected to fail.
