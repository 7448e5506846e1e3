//! Stores the ends of this gateway's chains in the cluster, and deletes expired files.

use std::sync::Arc;
use std::time::Duration;

use sealdex_client::Client;
use sealdex_protocol::{KeyFingerprint, codec};
use tokio::time::{Instant, sleep};

use super::chain::ChainEnds;
use super::retention::Retention;
use super::writer::AuditLog;
use crate::error::ApiError;

const UPKEEP_INTERVAL: Duration = Duration::from_secs(10);
/// See [`Retention::select_expired`].
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60 * 60);
/// The oldest chains beyond this number lose their stored ends. A gateway begins one at each start
/// and each midnight.
const MAX_STORED_CHAINS: usize = 4096;

pub(super) fn read_chain_ends(
    client: &Client,
    gateway: KeyFingerprint,
) -> Result<ChainEnds, ApiError> {
    let Some(setting) = client.get_audit_state(gateway)? else { return Ok(ChainEnds::new()) };
    codec::decode(&setting.value).map_err(ApiError::internal)
}

/// Writes nothing if no record was added.
pub(crate) async fn store_chain_ends(client: &Client, log: &AuditLog) -> Result<(), ApiError> {
    let gateway = client.get_fingerprint();
    let version = client.get_audit_state(gateway)?.map_or(0, |setting| setting.version);
    let stored = read_chain_ends(client, gateway)?;
    let mut ends = stored.clone();
    ends.extend(log.list_chain_ends());
    while ends.len() > MAX_STORED_CHAINS {
        ends.pop_first();
    }
    if ends != stored {
        client.put_audit_state(version, &codec::encode(&ends)).await?;
    }
    Ok(())
}

async fn delete_expired_files(
    client: &Client,
    log: &Arc<AuditLog>,
    is_next_due: bool,
) -> Result<(), ApiError> {
    let list_expired = async || -> Result<_, ApiError> {
        let (retention, log) = (Retention::read(client)?, log.clone());
        if retention.day_count.is_none() {
            return Ok(Vec::new());
        }
        let files = tokio::task::spawn_blocking(move || log.files.list_files()).await?;
        Ok(retention.select_expired(files.map_err(ApiError::internal)?.into_keys(), is_next_due))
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
    let mut next_expiry_time = Instant::now() + EXPIRY_INTERVAL;
    loop {
        sleep(UPKEEP_INTERVAL).await;
        if let Err(error) = store_chain_ends(&client, &log).await {
            tracing::debug!(%error, "cannot store the end of the audit log");
        }
        let is_next_due = Instant::now() >= next_expiry_time;
        if is_next_due {
            next_expiry_time = Instant::now() + EXPIRY_INTERVAL;
        }
        if let Err(error) = delete_expired_files(&client, &log, is_next_due).await {
            tracing::warn!(%error, "cannot delete expired audit files");
        }
    }
}
