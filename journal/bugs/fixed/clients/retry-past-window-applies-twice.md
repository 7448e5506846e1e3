# A client's own retry applies an update twice

Found by a model tester.

**How it shows.** A reply is lost while the client is suspended for 262,144 commands. The attempts get 200, 428 and 200, and the
last one undoes another user's later update.

**Cause.** The command line, the Python client and the page sent each attempt with the latest `Sealdex-Log-Index`, so the 428 only delayed the repeat.

**Fix.** After an attempt with an unknown outcome, every retry keeps that attempt's index, and a 428 ends the request as an unknown outcome.

That alone breaks failover. A new client starts with index 0, which a cluster with over 131,072 commands refuses. If its first gateway hangs, or a
proxy answers 502, the retry keeps the 0 and expires at once, for every command. So an update first fetches the index from `GET /v1/identity` if the
client has seen none for 10 s. That time affects only availability. The page already polls that route.

| Rejected | Why |
|---|---|
| Refresh the index if the first attempt was recent | It needs a bound on the rate of commands, and a clock that counts a suspension. Detecting a hung gateway takes 25 s, and 10,500 commands a second fill the window in that time (calculated) |
| Take the first 428 as the fetch, as before | The attempt whose reply is lost has no index then |

**Cost.** One round trip and one audit record before the first update of a command. On a cluster with over 131,072 commands it replaces the 428.
[An earlier fix](../updates/request-held-past-window-applies-again.md) had rejected this fetch for its cost.

**Other clients.** The benchmark and the fault harness send no index, and so refresh none. A retry of theirs beyond the window would show as a
wrong answer in their checks; it could not hide one.

**Tests.** `retry_after_the_window_is_an_unknown_outcome_and_applies_nothing`, `first_update_of_a_command_survives_a_lost_reply_in_an_old_cluster`,
`test_retry_keeps_the_index_of_its_first_attempt` and `test_expired_retry_keeps_its_index_and_is_an_unknown_outcome`.
