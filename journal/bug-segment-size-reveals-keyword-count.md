# A segment's size reveals its number of distinct keywords

Found by a model review. **This is still open.**

**How it shows.** Three collections with equal numbers of pairs gave 26.6, 60.6 and 88.7 MB. The second release gave 64.5 MB for
all three.

**Cause.** Four regions are sized by their contents, and the header shows each. I built segments of 50,000 documents with 20 keywords each:

| Keywords | Dictionary entries | Heap, MB | Cross-tag buckets | Resident index, MB | File, MB |
|---|--:|--:|--:|--:|--:|
| 20 in all | 63,488 | 2.0 | 4,535 | 0.13 | 3.0 |
| Zipf over 100,000 | 126,976 | 16.3 | 22,675 | 2.5 | 22.6 |
| 20,000, evenly | 63,488 | 34.5 | 58,954 | 1.1 | 42.9 |
| each one unique | 1,015,808 | 40.6 | 72,558 | 12.6 | 68.8 |

**The fix, and why it is not made.** Padding the file's total hides nothing, and neither does padding the dictionary, because the resident index has about 12 bytes for each
distinct keyword. Every region needs at least the last row's size: 69 bytes a pair, three times the Zipf file, and above the target of 60. Each gateway must read the whole padded
resident index, 12.6 bytes a pair instead of about 1, which is 12 GB at each start for a billion pairs. The estimates of a build's memory would need new measurements.
Even then the column count and the text lists would depend on the vocabulary, and law firms' documents have text. I computed these sizes, and did not build that design.

**Test.** `test_segment_size_does_not_depend_on_the_count_of_distinct_keywords` in `tests/known_bugs/test_access.py`, marked as
expected to fail.
