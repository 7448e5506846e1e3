//! Legal holds: named queries whose matches cannot be deleted or replaced.
//!
//! Each update and import names the version of the holds that it was checked against, and the
//! servers reject it under any other. So a hold binds every client from its index in the log.

mod coverage;
mod import_check;
mod table;

pub(crate) use coverage::CoverageCache;
pub(crate) use import_check::ImportHoldCheck;
use sealdex_protocol::limits::{MAX_HOLD_NAME_BYTES, MAX_HOLD_TABLE_BYTES};
use table::HOLDS_SETTING;
pub use table::{Hold, LegacyHold};
pub(crate) use table::{HoldCache, HoldTable};

use crate::error::check_limit;
use crate::{Attempt, Client, Error, Result};

impl Client {
    /// Returns the holds, oldest first.
    pub async fn list_holds(&self) -> Result<Vec<Hold>> {
        self.synchronize().await?;
        Ok(self.0.holds.load_table(&self.0.cluster)?.holds.clone())
    }

    /// Returns the disjunction of the holds' queries, as of the last read barrier.
    pub fn get_hold_query(&self) -> Result<sealdex_text::query::Query> {
        Ok(self.0.holds.load_table(&self.0.cluster)?.union.clone())
    }

    /// Places `hold` unless its name is taken, and returns the hold that has the name.
    pub async fn add_hold(&self, hold: Hold, attempt: &Attempt) -> Result<Hold> {
        check_limit("name", hold.name.len(), MAX_HOLD_NAME_BYTES)?;
        if !hold.name.starts_with(char::is_alphanumeric) || hold.name.contains(char::is_control) {
            let reason = "must start with a letter or a digit and have no control characters";
            return Err(Error::from_input("name", reason));
        }
        hold.parse_query()?;
        self.update_holds(attempt, &format!("add {:?} {}", hold.name, hold.query), |holds| {
            holds.iter().find(|other| other.name == hold.name).cloned().unwrap_or_else(|| {
                holds.push(hold.clone());
                hold.clone()
            })
        })
        .await
    }

    /// Releases the hold `name`, and returns it if it existed.
    pub async fn remove_hold(&self, name: &str, attempt: &Attempt) -> Result<Option<Hold>> {
        self.update_holds(attempt, &format!("remove {name}"), |holds| {
            holds.extract_if(.., |hold| hold.name == name).next()
        })
        .await
    }

    /// Applies `update` by compare-and-swap. A repeat means that another update succeeded.
    async fn update_holds<T>(
        &self,
        attempt: &Attempt,
        request: &str,
        update: impl Fn(&mut Vec<Hold>) -> T,
    ) -> Result<T> {
        loop {
            self.synchronize().await?;
            let table = self.0.holds.load_table(&self.0.cluster)?;
            let mut holds = table.holds.clone();
            let output = update(&mut holds);
            let value = HoldTable::encode_holds(&holds);
            check_limit("the table of all holds", value.len(), MAX_HOLD_TABLE_BYTES)?;
            if holds == table.holds
                || attempt
                    .put_setting(request.as_bytes(), HOLDS_SETTING, table.version, &value)
                    .await?
            {
                return Ok(output);
            }
        }
    }
}
