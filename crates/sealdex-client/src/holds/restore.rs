//! Installs the holds of a backup.

use super::{Hold, RESTORED_SUFFIX, replace_holds};
use crate::{Attempt, Client, Result, Tombstone};

/// The kinds of the tombstones that record the progress of a hold's restore.
const STARTED_MARKER: &str = "restore of hold started";
const FINISHED_MARKER: &str = "restore of hold finished";

/// What [`Client::restore_holds`] did.
#[derive(Default)]
pub struct RestoredHolds {
    /// The names of the holds that it placed.
    pub added_names: Vec<String>,
    /// The names of the holds that an admin has released.
    pub skipped_names: Vec<String>,
    /// Identifies the holds that a restore has placed, whose documents no restore has published yet.
    /// They must not bind the backup's documents, which are the versions that they were placed on.
    pub pending: Vec<Tombstone>,
}

impl Client {
    /// Places those `holds` of a backup that this cluster neither has nor has released.
    pub async fn restore_holds(&self, holds: &[Hold], step: &Attempt) -> Result<RestoredHolds> {
        step.synchronize().await?;
        loop {
            let table = self.0.holds.load_table(&self.0.cluster)?;
            let (mut merged, mut restored) = (table.holds.clone(), RestoredHolds::default());
            for hold in holds {
                let is_placed = |other: &Hold| other.get_tombstone() == hold.get_tombstone();
                if step.has_tombstone(hold.get_tombstone())? && !merged.iter().any(is_placed) {
                    restored.skipped_names.push(hold.name.clone());
                    continue;
                }
                let mut hold = hold.clone();
                // A hold of an earlier release may cover more than another with the same query.
                let is_narrower = |other: &Hold, hold: &Hold| {
                    other.query != hold.query
                        || hold.has_two_meanings() && other.syntax != hold.syntax
                };
                while merged
                    .iter()
                    .any(|other| other.name == hold.name && is_narrower(other, &hold))
                {
                    hold.name += RESTORED_SUFFIX;
                }
                if merged.iter().all(|other| other.name != hold.name) {
                    hold.parse_query()?;
                    restored.added_names.push(hold.name.clone());
                    merged.push(hold);
                }
            }
            let added = merged[table.holds.len()..].iter().map(Hold::get_tombstone);
            let markers = Vec::from_iter(added.map(|id| self.build_marker(STARTED_MARKER, id)));
            step.add_tombstones(&markers).await?;
            if !markers.is_empty() && !replace_holds(&table, &merged, step, &[]).await? {
                continue;
            }
            for id in holds.iter().map(Hold::get_tombstone) {
                let marker = self.build_marker(STARTED_MARKER, id);
                if (markers.contains(&marker) || step.has_tombstone(marker)?)
                    && !step.has_tombstone(self.build_marker(FINISHED_MARKER, id))?
                {
                    restored.pending.push(id);
                }
            }
            return Ok(restored);
        }
    }

    /// Makes the `pending` holds bind every later restore. Call it once the documents are published.
    pub async fn finish_restored_holds(&self, pending: &[Tombstone], step: &Attempt) -> Result<()> {
        let markers = pending.iter().map(|&id| self.build_marker(FINISHED_MARKER, id));
        step.add_tombstones(&Vec::from_iter(markers)).await
    }

    /// The hash is keyed, so that the marker means nothing in a cluster that a backup carries it to.
    fn build_marker(&self, kind: &str, hold_id: Tombstone) -> Tombstone {
        Tombstone::new(kind, &(hold_id, self.hash_setting_key(kind.as_bytes())))
    }
}
