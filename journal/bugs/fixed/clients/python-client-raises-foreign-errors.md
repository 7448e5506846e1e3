# The Python client raises errors other than `SealdexError`

Found by a model tester.

**How it showed.** A reply that a proxy cuts short raises `JSONDecodeError`, and is not retried. The upload of a growing file
raises `h11.LocalProtocolError`.

**Cause.** The reply is parsed outside the retry loop, which maps only the errors of httpx.

**Fix.** The transport parses the reply inside the loop. Both errors are retried, and end as `outcome_unknown`. The package now
declares `h11`, which httpx already installs.

**Test.** `test_truncated_reply_raises_the_error_of_the_client` and the two tests after it in `tests/known_bugs/test_clients.py`.
