# Versions of messages, commands and the state

**Problem.** A model review found that no two releases could run together. The handshake offered one ALPN name, messages are positional, and the chain
hashed a re-encoding of each proposal and the in-memory state. A new field therefore looked like a forgery to an older gateway. That had already produced three
sentinels in the proposal, and a key rotation that is stored as a reserved setting. Durable jobs needed new fields in both.

| Question | Options | Choice |
|---|---|---|
| How many numbers? | A protocol version and a cluster version, or one | One. A server then compares a connection's version with the state's directly |
| Who raises 9 to 10? | A command that each gateway commits at its start, or the first proposal of version 10 | The first proposal. A gateway could otherwise not start on full disks, and no process of version 9 can connect anyway. Later raises are authenticated commands |
| A new cluster's version | 10, or 9 until its first command | 9. A bundle can be formatted by either release, and founders with different states would diverge |
| The hash of a proposal | Re-encode by the proposal's version, or keep the received bytes | Keep them. A server's history now holds each proposal twice, so its limit went from 16 to 32 MiB for the same commands. Servers and gateways no longer encode what they received |
| Golden tests | Handwritten samples; `serde-reflection`; samples decoded from an endless input of ones | The last. It covers each new variant by itself. `serde-reflection` was not tried: by its documentation it cannot trace the decoders that branch on a marker |

A proposal of version 9 states no length, so it is still hashed by its frozen encoding. The fixtures of all four releases verify that.

**Wrong guess.** The first draft rejected a too-new proposal only when it was applied. A follower that cannot decode an entry never gets that far, so the leader checks before it appends.

Nothing here was timed, and no two binaries of different versions have run together yet.
