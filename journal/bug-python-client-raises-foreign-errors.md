# The Python client raises errors other than `SealdexError`

Found by a model tester. **This is still open.**

**How it shows.** A reply that a proxy cuts short raises `JSONDecodeError`, and is not retried. The upload of a growing file
raises `h11.LocalProtocolError`.

**Cause.** The reply is parsed outside the retry loop, which maps only the errors of httpx.

**Fix to try.** Parse inside the loop, and map both errors.

**Test.** `test_truncated_reply_raises_the_error_of_the_client` in `tests/known_bugs/test_clients.py`, marked as expected to
fail.
