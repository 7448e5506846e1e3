//! Divides the indexes of runs among gateways, once they exceed a gateway's memory.
//!
//! An owner is a pure function of immutable runs, so ownership needs no lease and affects no answer.
//! A [`setting`] holds the [`table`] of owners. Each gateway's [`controller`] follows it, and changes
//! it by the [`liveness`] that its [`probes`] find. Searches read it through [`routing`].

mod balance;
mod controller;
mod liveness;
mod owner_calls;
mod preload;
mod probes;
mod routing;
mod sample_question;
mod setting;
mod status;
mod table;
mod version_question;

use std::sync::Arc;

pub(crate) use controller::Controller;
pub(crate) use owner_calls::{OWNERS_TIMEOUT, RunQuestion, ask_owners, register_question};
pub(crate) use preload::preload_runs;
pub(crate) use routing::Routing;
pub(crate) use sample_question::{FindSamples, NO_SAMPLE};
pub use status::GatewayIndexStatus;
pub(crate) use status::{count_owned_segments, get_held_bytes, get_index_status};
#[cfg(test)]
pub(crate) use table::OwnerTable;
pub(crate) use table::{SAMPLE_SLOT, get_slot_index};
pub(crate) use version_question::{TestedVersion, test_versions};

use crate::snapshot::Snapshots;

/// Answers the calls of other gateways about ownership.
pub(crate) fn register_handlers(snapshots: &Arc<Snapshots>) {
    preload::register_handler(snapshots);
    register_question::<FindSamples>(snapshots);
    register_question::<version_question::TestVersions>(snapshots);
}
