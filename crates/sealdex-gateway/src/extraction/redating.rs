//! Moves the stored dates without a zone into the cluster's time zone, in the background.
//!
//! The index lists the documents in another zone. They follow a change of the zone, or an upload
//! or an import that overlapped with one.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use sealdex_client::{Client, Result};
use sealdex_text::TimeZone;
use tokio::time::{Instant, sleep};

use super::reindexer::split_into_batches;
use crate::context::GatewayState;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The time between two searches for documents in another zone, while the zone stays the same.
const SEARCH_INTERVAL: Duration = Duration::from_secs(5);
const PASS_DOCUMENTS: usize = 65_536;

pub(crate) async fn run_redating(state: Arc<GatewayState>) -> Infallible {
    let client = &state.client;
    let (mut finished_zone, mut finished_index, mut next_search) = (None, 0, Instant::now());
    loop {
        sleep(POLL_INTERVAL).await;
        let Ok(Some(time_zone)) = client.get_time_zone() else { continue };
        let log_index = client.get_log_index();
        let is_due = log_index != finished_index && Instant::now() >= next_search;
        if finished_zone.as_ref() == Some(&time_zone) && !is_due {
            continue;
        }
        let result = redate_pass(client, &time_zone).await;
        client.get_task_failures().record_attempt("time zone", "", &result);
        match result {
            Ok(0) => {
                (finished_zone, finished_index) = (Some(time_zone), log_index);
                next_search = Instant::now() + SEARCH_INTERVAL;
            }
            Ok(document_count) => tracing::info!(document_count, "applied the time zone"),
            Err(error) => {
                tracing::warn!(%error, "failed to apply the time zone to stored documents");
                sleep(SEARCH_INTERVAL).await;
            }
        }
    }
}

/// Returns the number of documents that it found. One batch's failure does not stop the others.
async fn redate_pass(client: &Client, time_zone: &TimeZone) -> Result<usize> {
    let mut results = client.search_other_time_zones(time_zone, PASS_DOCUMENTS).await?;
    let mut ids = results.collect_ids().await?;
    ids.shuffle(&mut rand::rng());
    let record_sizes = client.list_record_sizes(&ids).await?;
    let mut result = Ok(ids.len());
    for batch in split_into_batches(ids.into_iter().zip(record_sizes)) {
        result = client.redate_documents(&batch).await.and(result);
    }
    result
}
