# A request that a proxy holds long enough applies again

Found by a model review. **This is still open.**

**How it shows.** A proxy or the network delivers the first attempt of a put after its retry and a later delete, and the deleted
document returns. With an `Idempotency-Key`, the delay must exceed 262,144 commands. Without one, any delay suffices.

**Cause.** The servers have forgotten the key, and the request does not say when it was first sent.

**Fix to try.** Let the product's clients state in each attempt when its request began, and refuse one that is older than the
window. A late request without a key cannot be told from a new one.

**Test.** `test_attempt_that_a_proxy_holds_past_the_window_undoes_no_delete` in `tests/known_bugs/test_clients.py`, marked as
expected to fail.
