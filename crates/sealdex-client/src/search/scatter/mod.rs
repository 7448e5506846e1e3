//! Searches the runs whose indexes other gateways hold. `docs/internals/partitioning.md` has the design.
//!
//! The gateway that received a search is its *coordinator*. It divides the foreign runs of its snapshot
//! into [`parts`], one for each [`owner`] that it asks, and sends each a [`call`] with the
//! [`hidden_sets`] of those runs. The owner's [`service`] needs no other state than the indexes.

mod call;
mod coordinator;
mod hidden_sets;
mod message;
mod owner;
mod parts;
mod service;

pub(super) use coordinator::ScatteredSearch;
pub(super) use parts::Scatter;
pub(super) use service::PartService;
