# An abandoned search kept a thread busy for minutes

Found by a model tester, by reading.

**How it showed.** A client sent 90 nested proximities over one text of 6 MB, and disconnected. A debug build of the gateway went on for 27 and 61 CPU seconds, in the two cases of a text in the tail and in a run without a segment.
The search's permit was released, so one user could start any number of these.

**Cause.** The check of the tail stopped only between records. That of a run yielded only after 128 checks, whatever their size.

**Fix.** Dropping the check of the tail cancels its `StepBudget`, which the matcher tests before each pattern, operand and window. A cancelled pattern is undecided, and never a miss.
A run yields before each check of a record above 256 KiB.

**A second cause** showed when I measured the fix with a query of 10 KB. The gateway detects a close by sending the reply's first byte once input is pending, which a closed socket answers with a reset.
The unread rest of a body counted as such input. The client read that byte, closed later without a reset, and its search ran to its end. A [second byte](pipelined-request-hides-disconnect.md) is now sent once the client has closed its sending half.

**What remains.** In a run, the current pattern is finished for the current record, or for the occurrences that were read from a segment. That takes one of a fixed number of threads.

**Test.** `test_abandoned_search_stops_within_a_long_text` in `tests/known_bugs/test_limits.py`.
