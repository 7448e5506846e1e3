//! The plaintext of this client's recent large updates, so that searches need not wait while it is
//! read back from the servers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::state::TailEntry;
use sealdex_scheme::keys::Purpose;
use sealdex_transport::Lane;

use super::LoggedUpdate;
use crate::Result;
use crate::cluster::{Cluster, Layouts, Payload, run_concurrently};
use crate::record::Record;

/// An update that no snapshot has taken by then was probably rejected.
const RETENTION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct OwnUpdates(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    /// By the ciphertext of the envelope, which has a random salt.
    updates: HashMap<Bytes, LoggedUpdate>,
    /// In ascending order of expiry.
    expiries: VecDeque<(Instant, Bytes)>,
}

impl OwnUpdates {
    pub fn add_update(&self, envelope: &Envelope, update: LoggedUpdate) {
        self.remove_expired();
        let mut entries = self.0.lock();
        entries.updates.insert(envelope.ciphertext.clone(), update);
        entries.expiries.push_back((Instant::now() + RETENTION, envelope.ciphertext.clone()));
    }

    fn take_update(&self, envelope: &Envelope) -> Option<LoggedUpdate> {
        self.0.lock().updates.remove(&envelope.ciphertext)
    }

    pub(super) fn remove_expired(&self) {
        let now = Instant::now();
        let mut entries = self.0.lock();
        while let Some((_, key)) = entries.expiries.pop_front_if(|(expiry, _)| *expiry <= now) {
            entries.updates.remove(&key);
        }
    }
}

/// Returns the update of each of `entries` with its index. It takes those that are in `own_updates`,
/// and uses `earlier` for objects that have left the catalog.
pub(crate) async fn load_updates(
    cluster: &Cluster,
    entries: &[Arc<TailEntry>],
    own_updates: &OwnUpdates,
    earlier: &Layouts,
    lane: Lane,
) -> Result<Vec<(u64, LoggedUpdate)>> {
    let loads = entries.iter().map(|entry| async {
        tokio::task::coop::consume_budget().await;
        let update = match own_updates.take_update(&entry.records) {
            Some(update) => update,
            None => {
                let payload: Payload =
                    cluster.servers.decrypt_envelope(Purpose::Update, &[], &entry.records)?;
                let update: LoggedUpdate =
                    payload.load_value(&cluster.servers, earlier, lane).await?;
                let mut records = update.operations.iter().flat_map(|operation| &operation.record);
                records.try_for_each(Record::check_format)?;
                update
            }
        };
        Ok((entry.index, update))
    });
    run_concurrently(32, loads.collect()).await
}
