# A segment's size reveals its number of distinct keywords

Found by a model review. **This is still open.**

**How it shows.** Three collections with equal numbers of pairs gave 26.6, 60.6 and 88.7 MB. The second release gave 64.5 MB for
all three.

**Cause.** The segment's tables are no longer padded to the size that its pairs could need.

**Fix to try.** Pad them so again, which costs disk space.

**Test.** `test_segment_size_does_not_depend_on_the_count_of_distinct_keywords` in `tests/known_bugs/test_access.py`, marked as
expected to fail.
