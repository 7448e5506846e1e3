//! The cluster's time zone, in which the dates of files that state none are read.

use sealdex_protocol::codec;
use sealdex_text::TimeZone;
use sealdex_text::query::Query;
use sealdex_text::term::{HAS_ZONELESS_DATES, build_time_zone_term};

use crate::holds::HoldTable;
use crate::record::Record;
use crate::settings::decode_setting;
use crate::snapshot::LoggedOperation;
use crate::update::{Dependency, Records, UpdateRequest};
use crate::{Attempt, Client, Restriction, Result, SearchRequest, SearchResults, SettingsSnapshot};

const TIME_ZONE_SETTING: &str = "time-zone";

impl SettingsSnapshot {
    /// Returns `None` if the time zone was never set.
    pub fn get_time_zone(&self) -> Result<Option<TimeZone>> {
        Ok(decode_setting(self.get_setting(TIME_ZONE_SETTING)?)?.1)
    }
}

impl Client {
    /// Returns the time zone as of the last read barrier, or `None` if it was never set.
    pub fn get_time_zone(&self) -> Result<Option<TimeZone>> {
        Ok(decode_setting(self.get_setting(TIME_ZONE_SETTING)?)?.1)
    }

    /// Sets the time zone. Stored documents follow through [`Self::redate_documents`].
    pub async fn set_time_zone(&self, time_zone: &TimeZone, attempt: &Attempt) -> Result<()> {
        attempt.synchronize().await?;
        while !write_time_zone(time_zone, self.get_setting_version(TIME_ZONE_SETTING), attempt)
            .await?
        {}
        Ok(())
    }

    /// Sets the time zone of a backup, unless this cluster has one.
    pub async fn restore_time_zone(&self, time_zone: &TimeZone, attempt: &Attempt) -> Result<()> {
        attempt.synchronize().await?;
        while self.get_setting_version(TIME_ZONE_SETTING) == 0
            && !write_time_zone(time_zone, 0, attempt).await?
        {}
        Ok(())
    }

    /// Returns up to `limit` documents whose dates are read in another zone than `time_zone`.
    pub async fn search_other_time_zones(
        &self,
        time_zone: &TimeZone,
        limit: usize,
    ) -> Result<SearchResults> {
        let has_time_zone = Query::from_term(build_time_zone_term(time_zone));
        let query = Some(Query::all([Query::from_term(HAS_ZONELESS_DATES), !has_time_zone]));
        self.search(SearchRequest { query, limit: Some(limit), ..SearchRequest::default() }).await
    }

    /// Reads the dates of the documents with `ids` in the cluster's time zone, in one update. A
    /// document stays under every hold that covers it.
    pub async fn redate_documents(&self, ids: &[String]) -> Result<()> {
        let keys = &self.0.cluster.keys;
        let attempt = self.begin_attempt(None, None);
        let update = UpdateRequest {
            hashes: &Vec::from_iter(ids.iter().map(|id| keys.hash_document_id(id.as_bytes()))),
            attempt: &attempt,
            digest: attempt.hash_request(&[]),
            restriction: &Restriction::default(),
            streamed: &[],
            dependency: Dependency::Analysis,
            cache: &Default::default(),
        };
        let client = self.clone();
        let decide_operations = move |records: &Records| {
            let holds = client.0.holds.load_table(&client.0.cluster)?;
            let time_zone = client.get_time_zone()?.unwrap_or_default();
            let operations = records.iter().filter_map(|(hash, record)| {
                Some(LoggedOperation::new(*hash, Some(redate_record(record, &time_zone, &holds)?)))
            });
            Ok((operations.collect(), ()))
        };
        self.modify_records(update, decide_operations).await.map(drop)
    }

    /// Reads the dates of `records`, which another cluster may have analyzed, in the cluster's time
    /// zone, so that searches, walls and holds have their day as soon as they are stored.
    pub(crate) fn redate_imported_records<'a>(
        &self,
        records: impl IntoIterator<Item = &'a mut Record>,
    ) -> Result<()> {
        let Some(time_zone) = self.get_time_zone()? else { return Ok(()) };
        let holds = self.0.holds.load_table(&self.0.cluster)?;
        for record in records {
            if let Some(new) = redate_record(record, &time_zone, &holds) {
                *record = new;
            }
        }
        Ok(())
    }
}

/// Returns `record` in `time_zone` and under each of `holds` that covers it, unless it is unchanged.
fn redate_record(record: &Record, time_zone: &TimeZone, holds: &HoldTable) -> Option<Record> {
    // Most records have no such date, and this test does not decode their words.
    record.get_details()?.zoneless_dates?;
    Some(holds.kept.keep_all_coverage(record, record.apply_time_zone(time_zone)?))
}

async fn write_time_zone(time_zone: &TimeZone, version: u64, attempt: &Attempt) -> Result<bool> {
    let value = codec::encode(&Some(time_zone));
    attempt.put_setting(&value, TIME_ZONE_SETTING, version, &value).await
}
