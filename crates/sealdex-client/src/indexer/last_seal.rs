//! Which runs servers cannot rule out to have deleted documents.
//!
//! The purge rewrites all of them, because rewriting only the others would show that a delete hit a
//! stored document, and its shard (`journal/bugs/fixed/storage/purge-reveals-deleted-document.md`).

use parking_lot::Mutex;

use crate::snapshot::{CatalogView, RunView};

/// The latest sealed index, and the first catalog version at which this process saw it. That is
/// at least the version of the seal.
#[derive(Default)]
pub(super) struct LastSeal(Mutex<(u64, u64)>);

impl LastSeal {
    /// Notes the seals in `catalog`, and returns an upper bound of the last one's version.
    pub fn record_catalog(&self, catalog: &CatalogView) -> u64 {
        let (sealed_index, version) = &mut *self.0.lock();
        if catalog.source.sealed_index > *sealed_index {
            (*sealed_index, *version) = (catalog.source.sealed_index, catalog.source.version);
        }
        *version
    }
}

/// Whether a seal up to `seal_version`, or an import into its shard, has followed the build of `run`.
pub(super) fn may_have_deletions(catalog: &CatalogView, run: &RunView, seal_version: u64) -> bool {
    let (version, shard) = (run.descriptor.purged.version, run.run.shard);
    let is_later_in_shard = |other: &RunView| {
        other.descriptor.purged.version > version
            && (shard.contains_shard(other.run.shard) || other.run.shard.contains_shard(shard))
    };
    version < seal_version
        || version < catalog.source.import_version && catalog.runs.iter().any(is_later_in_shard)
}
