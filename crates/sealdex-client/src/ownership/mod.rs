//! Divides the indexes of runs among gateways, once they exceed a gateway's memory.
//!
//! An owner is a pure function of immutable runs, so ownership needs no lease and affects no answer.
#![allow(dead_code)]

mod routing;
mod table;

pub(crate) use routing::Routing;
#[allow(unused_imports)]
pub(crate) use table::OwnerTable;
pub(crate) use table::{SAMPLE_SLOT, get_slot_index};
