//! Legal holds: named queries whose matches cannot be deleted or replaced.
//!
//! Each update and import names the version of the holds that it was checked against, and the
//! servers reject it under any other. So a hold binds every client from its index in the log.

mod coverage;
mod exemptions;
mod held_analysis;
mod hold;
mod import_check;
mod kept;
mod restore;
mod table;

pub(crate) use coverage::CoverageCache;
pub use exemptions::HoldExemption;
use hold::encode_holds;
pub use hold::{Format1Hold, Format3Hold, Hold, RESTORED_SUFFIX};
pub(crate) use import_check::{BindingHolds, ImportHoldCheck};
pub use restore::RestoredHolds;
use sealdex_protocol::limits::{MAX_HOLD_NAME_BYTES, MAX_HOLD_TABLE_BYTES};
use sealdex_text::query::{Query, check_foreign_operators, check_storable_forms};
use table::HOLDS_SETTING;
pub(crate) use table::{HoldCache, HoldTable};

use crate::error::check_limit;
use crate::limits::MAX_HOLD_TABLE_TERMS;
use crate::{Attempt, Client, Error, Result, SettingsSnapshot};

const MAX_CONCURRENT_READS: usize = 32;

impl SettingsSnapshot {
    /// Returns the holds, oldest first.
    pub fn list_holds(&self) -> Result<Vec<Hold>> {
        Ok(HoldTable::parse(self.get_setting(HOLDS_SETTING)?)?.holds)
    }
}

impl Hold {
    /// Returns the query of the documents that this hold covers, which are more than its matches.
    pub fn build_covering_query(&self) -> Result<Query> {
        Ok(HoldTable::from_holds(std::slice::from_ref(self), 0)?.union)
    }
}

impl HoldTable {
    pub fn get_version(&self) -> u64 {
        self.version
    }

    /// Whether one of the queries that [`Self::check_replacement`] evaluates has such a leaf.
    pub fn has_leaf(&self, predicate: impl Fn(&Query) -> bool + Copy) -> bool {
        self.union.has_leaf(predicate)
    }
}

impl Client {
    /// Returns the holds, oldest first.
    pub async fn list_holds(&self) -> Result<Vec<Hold>> {
        self.synchronize().await?;
        Ok(self.0.holds.load_table(&self.0.cluster)?.holds.clone())
    }

    /// Returns the disjunction of the holds' queries, as of the last read barrier.
    pub fn get_hold_query(&self) -> Result<Query> {
        Ok(self.0.holds.load_table(&self.0.cluster)?.union.clone())
    }

    /// Whether a hold forbids deleting `document` or replacing its content, as of the last read barrier.
    pub fn is_held(&self, document: &crate::StoredDocument) -> Result<bool> {
        let table = self.0.holds.load_table(&self.0.cluster)?;
        Ok(table.check_replacement(&document.record, None).is_err())
    }

    /// Fails as a delete of `document` under `restriction` would, as of the last read barrier. It does
    /// not check the other members of a container.
    pub fn check_deletion(
        &self,
        document: &crate::StoredDocument,
        restriction: &crate::Restriction,
    ) -> Result<()> {
        let table = self.0.holds.load_table(&self.0.cluster)?;
        restriction.check_operation(Some(&document.record), None, Some(&table))
    }

    /// Makes every later update look up the versions that it replaces, as it does under a hold.
    /// Servers reject an update that has not, because it names an earlier version of the holds.
    pub(crate) async fn require_guards(&self) -> Result<()> {
        loop {
            let table = self.0.holds.load_table(&self.0.cluster)?;
            if table.requires_guards() {
                return Ok(());
            }
            replace_holds(&table, &[], &self.begin_attempt(None, None), &[]).await?;
            self.synchronize().await?;
        }
    }

    /// Places `hold` unless its name is taken, and returns the hold that has the name.
    pub async fn add_hold(&self, hold: Hold, attempt: &Attempt) -> Result<Hold> {
        let hold = self.store_hold(hold, attempt).await?;
        Box::pin(self.finish_held_moves()).await.map_err(Error::qualify_after_change)?;
        Ok(hold)
    }

    async fn store_hold(&self, hold: Hold, attempt: &Attempt) -> Result<Hold> {
        check_limit("name", hold.name.len(), MAX_HOLD_NAME_BYTES)?;
        if !hold.name.starts_with(char::is_alphanumeric) || hold.name.contains(char::is_control) {
            let reason = "must start with a letter or a digit and have no control characters";
            return Err(Error::from_input("name", reason));
        }
        let query = hold.parse_query()?;
        query.check_repetitions().map_err(|error| Error::from_input("query", error.to_string()))?;
        let request = format!("add {:?} {}", hold.name, hold.query).into_bytes();
        attempt.synchronize().await?;
        loop {
            let table = self.0.holds.load_table(&self.0.cluster)?;
            if let Some(existing) = table.holds.iter().find(|other| other.name == hold.name) {
                if existing.query == hold.query {
                    self.record_completion(attempt, attempt.hash_request(&request)).await?;
                }
                return Ok(existing.clone());
            }
            check_new_query(&hold.query, &query)?;
            // It covers documents by the active analysis, and reindexing must take none out of it.
            let analyzer_version = hold.analyzer_version.min(table.active_analyzer);
            let hold = Hold { analyzer_version, ..hold.clone() };
            let holds = [&table.holds[..], std::slice::from_ref(&hold)].concat();
            let table_bytes = encode_holds(&holds).len();
            check_limit("the table of all holds", table_bytes, MAX_HOLD_TABLE_BYTES)?;
            let field = "the list of the words, labels and range values of all holds";
            check_limit(field, table.count_terms_with(&query), MAX_HOLD_TABLE_TERMS)?;
            if replace_holds(&table, &holds, attempt, &request).await? {
                return Ok(hold);
            }
        }
    }

    /// Releases the hold `name`, and returns it if it existed. If another attempt has released it,
    /// only its name is known.
    pub async fn remove_hold(&self, name: &str, attempt: &Attempt) -> Result<Option<Hold>> {
        let request = format!("remove {name}").into_bytes();
        attempt.synchronize().await?;
        loop {
            let table = self.0.holds.load_table(&self.0.cluster)?;
            let mut holds = table.holds.clone();
            let Some(hold) = holds.extract_if(.., |hold| hold.name == name).next() else {
                let hold = Hold { name: name.into(), ..Hold::default() };
                return Ok(attempt.is_replay(&request).await?.then_some(hold));
            };
            attempt.add_tombstones(&[hold.get_tombstone()]).await?;
            if replace_holds(&table, &holds, attempt, &request).await? {
                return Ok(Some(hold));
            }
        }
    }
}

/// Refuses `text`, whose meaning is `query`, in forms that only a stored hold may have.
fn check_new_query(text: &str, query: &Query) -> Result<()> {
    let refuse = |reason| Error::from_input("query", reason);
    let checked = check_foreign_operators(text).and_then(|()| check_storable_forms(text));
    checked.map_err(|error| refuse(format!("is invalid: {error}")))?;
    query.check_proximity_depth().map_err(|error| refuse(error.to_string()))
}

/// Stores `holds`, and returns `false` instead if `table` is no longer the current one.
async fn replace_holds(
    table: &HoldTable,
    holds: &[Hold],
    attempt: &Attempt,
    request: &[u8],
) -> Result<bool> {
    let value = encode_holds(holds);
    attempt.put_setting(request, HOLDS_SETTING, table.version, &value).await
}
