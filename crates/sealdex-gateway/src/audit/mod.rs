//! The audit log: a JSON line for each request, in a file for each gateway and UTC day.
//!
//! [`writer`] makes the [`record`]s durable in the [`files`]. The records that one process writes on
//! one day are a numbered [`chain`], whose end [`upkeep`] keeps in a [`stored_state`]. With those ends,
//! [`reader`] tells whether the files of all gateways are complete.

mod chain;
mod files;
mod reader;
mod record;
mod retention;
mod stored_state;
mod upkeep;
mod writer;

pub(crate) use chain::Day;
pub(crate) use reader::{register_peer_handlers, write_cluster_log};
pub(crate) use record::AuditRecord;
pub(crate) use retention::Retention;
pub(crate) use upkeep::{run_upkeep, store_audit_state};
pub(crate) use writer::{AuditLog, PendingWrite};
