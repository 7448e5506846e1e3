//! The plaintext of this client's recent large updates, so that searches need not wait while it is
//! read back from the servers.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use sealdex_protocol::catalog::Envelope;

use super::LoggedUpdate;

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

    pub(super) fn take_update(&self, envelope: &Envelope) -> Option<LoggedUpdate> {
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
