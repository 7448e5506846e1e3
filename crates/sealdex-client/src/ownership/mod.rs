//! Divides the indexes of runs among gateways, once they exceed a gateway's memory.
//!
//! An owner is a pure function of immutable runs, so ownership needs no lease and affects no answer.
//! A [`setting`] holds the [`table`] of owners. Each gateway's [`controller`] follows it, and its
//! [`planner`] changes it by the [`liveness`] that its [`probes`] find. The table says who should hold a
//! run, and the probes who does: searches and questions ask in the order of [`routing`].
//!
//! | Data | Held by |
//! |---|---|
//! | The resident, ranking and facet indexes of a run | Its two owners |
//! | Those of the runs that contain the first hash, from which counts are estimated, and of runs without a segment | Every gateway |
//! | Tables, deletion sets and the tail | Every gateway |
//!
//! A gateway that fits everything holds everything, searches alone, and still serves the others. It
//! does so until its estimate exceeds the share, and again below 70% of it. A Rust client and a
//! cluster of one or two gateways hold everything, with the excess in temporary files.
//!
//! # Ownership
//!
//! The encrypted setting `index-owners` has one *slot* for each leaf, up to 4,096. A run belongs to
//! the slot of its shard's first hash. Each slot names two owners and two targets
//! (`ownership/table.rs`). Any member plans the moves that leave the members' loads within one slot
//! of each other (`ownership/balance.rs`), and writes them by compare-and-swap. A target loads its
//! slot, serves it, and then records itself as the owner. **A gateway gives up a slot only while an
//! owner reports that it serves all its runs,** and frees it 15 s later. It frees a run that a merge
//! has replaced once no gateway pins a catalog with it. The setting first appears when a
//! gateway exceeds its share. From then on, gateways probe each other every second. Before cluster
//! version 11 a report has no segments, and an available owner counts as serving.
//!
//! | Event | Reaction |
//! |---|---|
//! | A gateway starts | It joins once most members reach it, and takes its share from the fullest |
//! | An owner restarts, pauses, dies, or loses the servers that others reach | Searches use the other owner. A restart reads only its own indexes, from `index-cache`. After 5 minutes a majority of the members removes it |
//! | An owner is still loading a run, or is much slower than the others | It is asked last. It refuses a run that it has not loaded within 200 ms |
//! | A gateway is revoked | It is removed at once |
//! | Both owners of a slot are gone | Searches get 503, never a partial result, and `/health` fails ([`readiness`]). Gets and updates continue, except for containers and some imports. After 10 s a majority of the members that reach the servers removes both, and the survivors load their slots |
//! | The same without a majority, or a gateway is cut off from the others | It removes nobody. After 20 s it loads the slots that it cannot reach, into temporary files if necessary |
//! | Nobody serves a slot for 60 s, although its owners answer | Each gateway that has loaded its own slots loads that one too |
//! | A merge or an import | Before the publication, the indexer waits up to 60 s until one owner has loaded each new index, and as long again for the others (`ownership/preload.rs`). A seal waits for nobody |
//! | The leaves split | Both halves keep the owners of their slot |
//!
//! An even number of members forms two halves, each with one owner of every slot, so a search asks
//! only the other members of its half. With an odd number it asks nearly all. The two owners are in
//! different zones, even if that makes the shares unequal, until a member would hold twice the
//! mean. Shares do not depend on a member's memory.
//!
//! # Updates and rules
//!
//! An update reads a replaced record only if the resident index cannot decide about it. Owners
//! decide for the runs that a gateway lacks.
//!
//! | Question | Mechanism | If no owner answers |
//! |---|---|---|
//! | Do the caller's walls, grants and protected labels allow the version? | The gateway sends the rule and the ordinals (`ownership/version_question.rs`), so an owner's own settings do not matter | It reads the record, after at most 2 s |
//! | May a hold cover it? | A test of each run's resident index, and only if that is not enough a search. Both are cached (`holds/coverage.rs`) | The same |
//! | Is it a container or a member? | One byte for each document, fetched once for each run (`containers/marks.rs`) | The same, after at most 3 s. `document_count` is `null` |
//!
//! A build that counts keywords for the resident set loads one foreign leaf, and frees it
//! afterwards.

mod balance;
mod controller;
mod label_question;
mod liveness;
mod owner_calls;
mod planner;
mod preload;
mod probes;
mod readiness;
mod routing;
mod sample_question;
mod setting;
#[cfg(test)]
mod simulation;
mod status;
mod table;
mod version_question;
mod waits;

use std::sync::Arc;

pub(crate) use controller::Controller;
pub(crate) use label_question::{ListValues, list_field_values};
pub(crate) use owner_calls::{OWNERS_TIMEOUT, RunQuestion, ask_owners, register_question};
pub(crate) use preload::preload_runs;
pub(crate) use routing::{HolderRank, Routing};
pub(crate) use sample_question::{FindSamples, NO_SAMPLE};
pub use status::GatewayIndexStatus;
pub(crate) use status::{count_owned_segments, get_held_bytes, get_index_status};
#[cfg(test)]
pub(crate) use table::OwnerTable;
pub(crate) use table::{SAMPLE_SLOT, get_slot_index};
pub(crate) use version_question::{TestedVersion, test_versions};
#[cfg(test)]
pub(crate) use waits::MAX_SEARCHES_IN_OUTAGE;

use crate::snapshot::Snapshots;

/// Answers the calls of other gateways about ownership.
pub(crate) fn register_handlers(snapshots: &Arc<Snapshots>) {
    preload::register_handler(snapshots);
    register_question::<FindSamples>(snapshots);
    register_question::<ListValues>(snapshots);
    register_question::<version_question::TestVersions>(snapshots);
}
