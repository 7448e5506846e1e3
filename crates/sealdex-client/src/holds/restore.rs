//! Installs the holds of a backup.

use sealdex_text::query::Query;

use super::exemptions::BodyHashes;
use super::{Hold, HoldExemption, RESTORED_SUFFIX, replace_holds};
use crate::{Attempt, Client, Error, Result, Tombstone};

/// What [`Client::restore_holds`] did.
#[derive(Default)]
pub struct RestoredHolds {
    /// The names of the holds that it placed.
    pub added_names: Vec<String>,
    /// The names of the holds that an admin has released.
    pub skipped_names: Vec<String>,
    /// The IDs of the stored holds that stand for one of the backup, which has their name and query.
    pub matching_ids: Vec<Tombstone>,
    /// The versions that the backup's documents may replace despite its holds.
    pub exemptions: Vec<HoldExemption>,
}

impl Client {
    /// Places those `holds` of a backup that this cluster neither has nor has released.
    /// `select_changed` removes from some body hashes those that the backup is known to have.
    pub async fn restore_holds<E: From<Error>, F: Future<Output = Result<BodyHashes, E>>>(
        &self,
        holds: &[Hold],
        select_changed: impl Fn(BodyHashes) -> F,
        step: &Attempt,
    ) -> Result<RestoredHolds, E> {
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
                let query = hold.parse_query()?;
                let may_keep_documents =
                    hold.has_earlier_analyzer() && query.has_leaf(Query::depends_on_analysis);
                // A hold in another grammar may cover more than another with the same query. The
                // documents that reindexing has kept under it record its ID.
                let is_narrower = |other: &Hold, hold: &Hold| {
                    other.query != hold.query
                        || other.parse_query().ok().as_ref() != Some(&query)
                        || may_keep_documents && other.get_tombstone() != hold.get_tombstone()
                };
                while merged
                    .iter()
                    .any(|other| other.name == hold.name && is_narrower(other, &hold))
                {
                    hold.name += RESTORED_SUFFIX;
                }
                if let Some(other) = merged.iter().find(|other| other.name == hold.name) {
                    restored.matching_ids.push(other.get_tombstone());
                } else {
                    restored.added_names.push(hold.name.clone());
                    merged.push(hold);
                }
            }
            let added = &merged[table.holds.len()..];
            if !added.is_empty() {
                restored.exemptions = self.create_exemptions(added, &select_changed, step).await?;
                if !replace_holds(&table, &merged, step, &[]).await? {
                    continue;
                }
            }
            let hold_ids = Vec::from_iter(holds.iter().map(Hold::get_tombstone));
            restored.exemptions.extend(self.load_hold_exemptions(&hold_ids)?);
            return Ok(restored);
        }
    }
}
