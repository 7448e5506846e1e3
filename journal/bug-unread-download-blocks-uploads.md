# An unread download makes another user's large upload wait without end

Found by a model tester. **This is still open.**

**How it shows.** The upload gets neither 200 nor 429, and that user's later uploads wait behind it until the download is
closed.

**Cause.** `MemoryAccount::reserve` has no timeout, and asks for the share of a lone user, which is unreachable while another
holds memory.

**Fix to try.** Time out with 429, as `resize_reservation` does.

**Test.** `test_upload_gets_a_reply_while_another_user_does_not_read_a_download` in `tests/known_bugs/test_limits.py`, marked as
expected to fail.
