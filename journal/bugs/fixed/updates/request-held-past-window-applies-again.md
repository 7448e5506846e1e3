# A request that a proxy holds long enough applies again

Found by a model review.

**How it shows.** A proxy or the network delivers the first attempt of a put after its retry and a later delete, and the deleted
document returns. With an `Idempotency-Key`, the delay must exceed 262,144 commands. Without one, any delay suffices.

**Cause.** The servers have forgotten the key, and the request does not say when it was first sent.

**Fix.** The command line, the Python client and the page send `Sealdex-Log-Index`, the last index that a gateway has told them. It
precedes the attempt, and so any retry of it. The gateway takes it for the attempt's arrival, and answers 428 with the current index
if it is over half a window old. A client that still waits repeats the request at once; nobody repeats the held attempt.

| Rejected | Why |
|---|---|
| The client's time | A slow clock would refuse every request, and a restarted gateway does not know when the log had which index |
| Fetch the index before each command | It costs a round trip on every cluster. Only `restore` from a pipe does, since it has one attempt |

**What cannot be fixed.** A late request of another client, without a key or past the window without the header, equals a new one byte
for byte. Its sender never got a reply, so applying it on arrival is linearizable. Such a client can send both headers.

**Cost.** Once the log has 131,072 commands, the first change of each command or client takes one more round trip, and leaves a 428 in the
audit log. An upload that a proxy buffers for that many commands is refused. Writers learn the log's index.

**Test.** `test_attempt_that_a_proxy_holds_past_the_window_undoes_no_delete` in `tests/known_bugs/test_clients.py`.
