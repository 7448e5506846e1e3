//! The latest versions in the tail, in a form that readers keep after the snapshot is unlocked.

use std::sync::Arc;

use foldhash::HashMap;
use sealdex_scheme::keys::DocumentHash;

use super::updates::LoggedUpdate;
use crate::record::Record;

/// New versions share a layer with each preceding one of at most this many times their number.
const MERGE_RATIO: usize = 2;

/// `None` is a delete.
type Layer = HashMap<DocumentHash, Option<Record>>;

/// Immutable layers of decreasing size, so a clone takes logarithmic time. A later layer overrides
/// an earlier one.
#[derive(Clone, Default)]
pub(crate) struct TailRecords {
    layers: Vec<Arc<Layer>>,
    /// The number of the tail's updates that `layers` include.
    update_count: usize,
}

impl TailRecords {
    /// `updates` must start with those of the previous call.
    pub(super) fn catch_up(&mut self, updates: &[(u64, LoggedUpdate)]) {
        let new_updates = &updates[std::mem::replace(&mut self.update_count, updates.len())..];
        let operations = new_updates.iter().flat_map(|(_, update)| &update.operations);
        let mut layer =
            Layer::from_iter(operations.map(|next| (next.get_hash(), next.record.clone())));
        if layer.is_empty() {
            return;
        }
        while let Some(previous) =
            self.layers.pop_if(|previous| previous.len() <= MERGE_RATIO * layer.len())
        {
            let later = std::mem::replace(&mut layer, Arc::unwrap_or_clone(previous));
            layer.extend(later);
        }
        self.layers.push(Arc::new(layer));
    }

    /// Returns `None` if the tail does not write the document, and `Some(None)` if it deletes it.
    pub fn get_version(&self, hash: DocumentHash) -> Option<Option<&Record>> {
        self.layers.iter().rev().find_map(|layer| layer.get(&hash)).map(Option::as_ref)
    }

    /// Iterates in any order over the records of the live documents.
    pub fn iter_records(&self) -> impl Iterator<Item = &Record> {
        self.layers.iter().enumerate().flat_map(move |(index, layer)| {
            let later_layers = &self.layers[index + 1..];
            let latest = layer.iter().filter(move |(hash, _)| {
                !later_layers.iter().any(|later| later.contains_key(hash))
            });
            latest.flat_map(|(_, record)| record)
        })
    }
}
