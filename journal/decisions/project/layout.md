# Layout

## Problem

In 0.1.0, `sealdex-protocol` had four jobs: messages, the state machine, the transport and erasure coding. One binary
served every role, so untrusted machines received the key code and the file parsers. Source files imported each other
in cycles, the largest of 17 files in the client.

## Decisions

| Change | Reason |
|---|---|
| `sealdex-transport` and `sealdex-storage` are crates of their own | The state machine then depends on no I/O code |
| `sealdex-server` is also a binary, and shares its start-up code through `sealdex-process` | The trust boundary is a property of the dependency graph, which `scripts/check_layout.py` checks |
| That script also rejects import cycles | New cycles appeared within hours of the split |
| hyper serves every request | [The HTTP path](../search/http-search-path.md#back-to-hyper-alone) has the cost |
| `/proc` is no longer polled for threads with an [inherited affinity](../log/update-latency.md#inherited-cores) | It had no measured gain, and every pool of the product registers its threads. The removal was not timed either. The code is in `experiments/transport/` |
| The deletion checkpoint stays | [It bounds the replicated state](../storage/merge-policy.md#keeping-the-deletion-checkpoint) |

## Not chosen

- **Every constant in one module.** A bound that a writer and a reader share is in a `limits` module. A queue length or a
  concurrency that one file uses stays beside its use. `sealdex-text` and `sealdex-protocol` do not depend on each
  other, so the client asserts at compile time that their limits agree.
- **One error variant for each message.** Callers choose a retry or a status by the variant, such as `Unavailable`, so
  its causes share one variant with a `reason`.
- **`forbid(unsafe_code)` everywhere.** Memory maps (client, server), CRC and prefetch instructions (segment),
  scheduler calls (transport), the allocator's options (process) and the libFuzzer entry point (fuzz) need `unsafe`.
