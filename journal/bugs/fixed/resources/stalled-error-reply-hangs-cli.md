# The command line hangs if a gateway stalls within an error reply

Found by a model tester.

**How it showed.** It never tries the next gateway.

**Cause.** `client/gateway.rs` reads an error's body without the health probe.

**Fix.** It is read inside `wait_for_reply`.

**Test.** `test_gateway_that_stalls_within_an_error_reply_is_abandoned` in `tests/known_bugs/test_command_line.py`.
