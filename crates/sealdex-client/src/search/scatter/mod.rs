//! Searches the runs whose indexes other gateways hold. `docs/internals/partitioning.md` has an overview.
//!
//! The gateway that received a search is its *coordinator*. After its read barrier it divides the
//! snapshot into [`parts`]: its local runs with the tail, and the foreign runs by [`owner`]. It sends
//! each owner a [`call`] with the [`hidden_sets`] of those runs. The owner's [`service`] needs no other
//! state than the indexes.
//!
//! Every part goes through the same code as an unpartitioned search, and the
//! coordinator merges their partial results. The parts run their rounds beside the barrier: when a
//! batch starts, the coordinator has the owners *prefetch* the replies of their servers
//! (`search/prefetch.rs`). The call after the barrier needs no prefetch, and uses one only if it
//! names the same segments. A coordinator prefetches only within 1 s of a barrier that passed, and a
//! revocation returns only after that long. Under load, partitioning adds one round trip, and
//! two or three calls for each owner and batch.
//!
//! | A call has | How |
//! |---|---|
//! | The segments of the part | An owner that lacks one refuses the call |
//! | Their hidden sets | As differences from a version that the owner has acknowledged. After a restart, an eviction or an import, as bitmaps |
//! | The searches | The small ones of one batch share two calls: one for those that may need the second round, and one for the others. A large search, or one of a phrase or a prefix, has its own. An owner combines the searches of all coordinators into its own batches |
//! | The walls | By key, and whole if the owner has not cached them |
//!
//! | Result | Partial result |
//! |---|---|
//! | Count, facets | Complete counts |
//! | A page | One ID more than the limit, with the sort keys. By date, also the checksums of the cursor |
//! | Relevance | The same, under the coordinator's weights. If the caller's sample extends beyond the local runs, owners first send its sums |
//! | All IDs, exports, candidates of holds | Ordinal sets, which the coordinator looks up in its tables |
//!
//! Each part has its own step limit for nested proximities, so a partitioned search may answer what
//! one gateway would refuse.
//!
//! **Failures.** The coordinator takes a part from its owner, or else all its runs from their other
//! owners, so each run counts exactly once. It asks those once the [`owner`] is avoided, a small
//! search is late by the [`latency`] of all owners, or a large one by that of its other parts. If a run has no owner left, the search is
//! retried for 5 s and gets 503. [`questions`] about runs fail over in the same way.

mod call;
mod coordinator;
mod hidden_sets;
mod latency;
mod message;
mod owner;
mod parts;
mod questions;
mod service;

pub(super) use coordinator::ScatteredSearch;
pub(super) use parts::{Division, Scatter};
pub(crate) use questions::AskPart;
pub(super) use service::PartService;
