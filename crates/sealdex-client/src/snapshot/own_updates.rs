//! The plaintext of this client's recent large updates, so that searches need not wait while it is
//! read back from the servers.

use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use sealdex_protocol::catalog::Envelope;

use super::LoggedUpdate;

/// An update that no snapshot has taken by then was probably rejected.
const RETENTION: Duration = Duration::from_secs(1);

/// By the ciphertext of the envelope, which has a random salt.
#[derive(Default)]
pub(crate) struct OwnUpdates(Mutex<HashMap<Bytes, (Instant, LoggedUpdate)>>);

impl OwnUpdates {
    pub fn add_update(&self, envelope: &Envelope, update: LoggedUpdate) {
        self.remove_expired();
        self.0.lock().insert(envelope.ciphertext.clone(), (Instant::now() + RETENTION, update));
    }

    pub(super) fn take_update(&self, envelope: &Envelope) -> Option<LoggedUpdate> {
        self.0.lock().remove(&envelope.ciphertext).map(|(_, update)| update)
    }

    pub(super) fn remove_expired(&self) {
        let now = Instant::now();
        self.0.lock().retain(|_, (expiry, _)| *expiry > now);
    }
}
