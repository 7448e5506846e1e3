//! Stores the ends of this gateway's chains in the cluster, and deletes expired files.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use sealdex_client::Client;
use sealdex_protocol::codec;
use tokio::time::sleep;

use super::chain::Day;
use super::reader::find_longer_chains;
use super::retention::Retention;
use super::stored_state::StoredState;
use super::writer::AuditLog;
use crate::error::ApiError;

const UPKEEP_INTERVAL: Duration = Duration::from_secs(10);
/// The oldest chains beyond this number lose their stored ends. A gateway begins one at each start
/// and each midnight.
const MAX_STORED_CHAINS: usize = 4096;
/// A crashed process has written its last records on at most two days, and this one may have added a third.
const MAX_RECOVERED_DAYS: usize = 3;

async fn list_files(log: &Arc<AuditLog>) -> Result<BTreeMap<Day, u64>, ApiError> {
    let log = log.clone();
    tokio::task::spawn_blocking(move || log.files.list_files()).await?.map_err(ApiError::internal)
}

/// Writes nothing if no record and no file was added.
pub(crate) async fn store_audit_state(
    client: &Client,
    log: &Arc<AuditLog>,
) -> Result<(), ApiError> {
    let (stored, version) = StoredState::read(client, client.get_fingerprint())?;
    let mut state = stored.clone();
    state.ends.extend(log.list_chain_ends());
    while state.ends.len() > MAX_STORED_CHAINS {
        state.ends.pop_first();
    }
    // The ends matter most when the directory is unreadable.
    if let Ok(lengths) = list_files(log).await {
        state.record_lengths(lengths);
    }
    if state != stored {
        client.put_audit_state(version, &codec::encode(&state)).await?;
    }
    Ok(())
}

/// Finds the ends that a crash has kept earlier processes from storing. Without them, their last
/// records could be changed at any later time.
async fn recover_chain_ends(client: &Client, log: &Arc<AuditLog>) -> Result<(), ApiError> {
    client.synchronize().await?;
    let stored_ends = StoredState::read(client, client.get_fingerprint())?.0.ends;
    let today = Day::from(SystemTime::now());
    let last_stored_day = stored_ends.keys().map(|chain| chain.day).rfind(|&day| day <= today);
    let (days, shared_log) = (last_stored_day.unwrap_or_default()..=today, log.clone());
    let sync_files = move || -> io::Result<_> {
        let lengths = shared_log.files.list_files()?;
        let recent = lengths.range(days).rev().take(MAX_RECOVERED_DAYS);
        // A power loss must not remove lines whose end is stored.
        recent
            .map(|(&day, &length)| shared_log.files.sync_file(day).map(|()| (day, length)))
            .collect()
    };
    let files = tokio::task::spawn_blocking(sync_files).await?.map_err(ApiError::internal)?;
    log.set_recovered_ends(find_longer_chains(client, files, stored_ends).await?);
    Ok(())
}

async fn delete_expired_files(client: &Client, log: &Arc<AuditLog>) -> Result<(), ApiError> {
    let list_expired = async || -> Result<_, ApiError> {
        let retention = Retention::read(client)?;
        if retention.day_count.is_none() {
            return Ok(Vec::new());
        }
        // Expiry counts files, so an idle day needs one too.
        let shared_log = log.clone();
        let create_file = move || shared_log.files.begin_append(SystemTime::now().into());
        tokio::task::spawn_blocking(create_file).await?.map_err(ApiError::internal)?;
        let lengths = list_files(log).await?;
        let (mut state, _) = StoredState::read(client, client.get_fingerprint())?;
        state.record_lengths(lengths.clone());
        let mut days = retention.select_expired(state.list_written_days());
        days.retain(|day| lengths.contains_key(day));
        Ok(days)
    };
    if list_expired().await?.is_empty() {
        return Ok(());
    }
    // An admin may have raised the retention through another gateway.
    client.synchronize().await?;
    let (days, log) = (list_expired().await?, log.clone());
    let remove_files = move || days.into_iter().try_for_each(|day| log.files.remove_file(day));
    tokio::task::spawn_blocking(remove_files).await?.map_err(ApiError::internal)
}

pub(crate) async fn run_upkeep(client: Client, log: Arc<AuditLog>) {
    let recovery = async {
        while let Err(error) = recover_chain_ends(&client, &log).await {
            tracing::debug!(%error, "cannot recover the end of the audit log");
            sleep(UPKEEP_INTERVAL).await;
        }
    };
    tokio::join!(recovery, run_periodic_tasks(&client, &log));
}

async fn run_periodic_tasks(client: &Client, log: &Arc<AuditLog>) {
    loop {
        sleep(UPKEEP_INTERVAL).await;
        if let Err(error) = store_audit_state(client, log).await {
            tracing::debug!(%error, "cannot store the end of the audit log");
        }
        if let Err(error) = delete_expired_files(client, log).await {
            tracing::warn!(%error, "cannot delete expired audit files");
        }
    }
}
