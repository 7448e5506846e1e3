# A short struck word of a scan is not detected

Found by a model tester. Every release has it. **Open. No fix was attempted.**

**How it shows.** A clean scan has a struck `30`, a space and an underlined `60`. Phrases with either miss, and there is no warning. A struck `30` without a replacement is read as `39`.
The tester saw that in 3 of 36 generated redlines.

**Cause.** A short line looks like the bars of touching letters, so [the search for struck text](../fixed/files/scanned-redline-joins-words.md) accepts it only if an underline begins where it ends.

**Plan.** Let `precedes_underline` cross one space, as `trace_underline` does, and measure the false lines again. That would not help without a replacement.

**Test.** `test_short_struck_word_of_a_scan_is_found` in `tests/known_bugs/test_misreadings.py` is expected to fail.
