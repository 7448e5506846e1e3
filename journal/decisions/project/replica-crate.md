# The replica crate

## Problem

The client's `Cluster` had more than 135 methods in 25 files, and every one could use every field. `log/` imported
`attempt/`, which called the log through `Cluster`. `scripts/check_layout.py` sees imports, not method calls, so it
could not report that cycle. A model review found it.

## Decision

`sealdex-replica` has three types, each of which holds only the earlier ones, so the compiler checks the direction:

| Type | Owns |
|---|---|
| `Context` | Keys, connections, server health and background tasks |
| `Log` | The replica, barriers, proposals, sessions and heads |
| `Servers` | Segments, objects, their audits and garbage |

`Cluster` stays in the client, joins them with the memory budget, and has methods in one file only. It forwards the
commonest calls, such as `read_state` and `run_barrier`.

| Question | Choice | Not chosen |
|---|---|---|
| Server health | In `Context` | In `Servers`, the first guess: barriers rank witnesses and take hedge delays from it, and the audit quarantines leaders |
| Errors | The crate has nine variants of its own, which convert one to one, except rejections | Moving the client's `Error`, which names holds, containers and jobs |
| Memory budget | Stays in the client | Moving it: neither `log/` nor `servers/` reserves memory |
| Setting of the holds | A subscriber of `UpdateFeed` names the setting that it needs with each update | A constant in the log |
| Call sites | `cluster.log.` and `cluster.servers.` | `Deref` from `Cluster`, which changes fewer lines, but hides which part a caller needs |

## The fence

`Log` still authenticates only a `FencedProposal`, whose field is private. Its constructor for a request's command was
visible only in `attempt/`, which Rust cannot express across crates. The client's `clippy.toml` now bans
`FencedProposal::from_request`, and `Attempt::commit_command` has the one exception. So CI enforces what the compiler did,
as it does for the gateway's handlers. A token type would add nothing, because any module of the client can start a `Log`
and get a token. Tests get unfenced proposals from the feature `test-hooks`, which only a dev-dependency enables.

## Cost

A search takes the same locks and makes the same allocations, by reading. It follows one or two more pointers to each part.
Small functions on its path are `#[inline]`, `Fanout::collect_replies` is generic, and releases use thin LTO. The change was not timed.

`Log` is still large, with methods in 17 files. Barriers, the leader's audit and checkpoints call each other, so a further
split needs a new design, not a move.
