//! One attempt of a request, which must not apply after a later attempt was acknowledged.
//!
//! The servers remember request IDs for a window of commands, and reject an attempt that arrived
//! before that window. This needs no clock. A request without an idempotency key cannot be matched
//! with its retry, so any request that has waited through a long pause is refused as well.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use sealdex_protocol::SessionId;
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::limits::{DEDUPLICATION_WINDOW, SESSION_TIMEOUT};
use sealdex_protocol::proposal::{Proposal, SettingVersion};
use sealdex_scheme::keys::Purpose;
use tokio_util::task::AbortOnDropHandle;

use crate::arrival::{Arrival, ArrivalClock};
use crate::cluster::Cluster;
use crate::settings::encode_put_setting;
use crate::{Error, Result};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// See [`Client::begin_attempt`](crate::Client::begin_attempt).
#[derive(Clone)]
pub struct Attempt {
    shared: Arc<SharedAttempt>,
    _renewal: Option<Arc<AbortOnDropHandle<()>>>,
}

struct SharedAttempt {
    cluster: Arc<Cluster>,
    clock: Arc<ArrivalClock>,
    key: Option<String>,
    request_id: RequestId,
    arrival: Arrival,
    /// No later attempt applied at or before this index.
    first_index: AtomicU64,
    /// The index at which the request applied, or 0.
    applied_index: AtomicU64,
}

impl Attempt {
    pub(crate) fn begin(
        cluster: &Arc<Cluster>,
        clock: &Arc<ArrivalClock>,
        key: Option<&str>,
        arrival: Arrival,
    ) -> Self {
        let request_id = key.map_or_else(RequestId::generate, |key| {
            let derived = cluster.keys.derive_key(Purpose::RequestId, key.as_bytes());
            RequestId(*derived.as_bytes().first_chunk().expect("32 bytes"))
        });
        let shared = Arc::new(SharedAttempt {
            cluster: cluster.clone(),
            clock: clock.clone(),
            key: key.map(str::to_owned),
            request_id,
            arrival,
            first_index: arrival.index.into(),
            applied_index: AtomicU64::new(0),
        });
        let renewal = key.map(|_| tokio::spawn(shared.clone().renew_first_index()));
        Self { shared, _renewal: renewal.map(|task| Arc::new(AbortOnDropHandle::new(task))) }
    }

    /// Returns the idempotency key.
    pub fn get_key(&self) -> Option<&str> {
        self.shared.key.as_deref()
    }

    /// For a request that applies several updates in order, returns the attempt of the one that
    /// follows this one. Every retry must divide the request in the same way.
    pub fn begin_next_part(&self) -> Self {
        let SharedAttempt { cluster, clock, key, request_id, arrival, applied_index, .. } =
            &*self.shared;
        let key = key.as_ref().map(|_| hex::encode(request_id.0));
        // No attempt applies a part before the previous one.
        let index = arrival.index.max(applied_index.load(Relaxed));
        Self::begin(cluster, clock, key.as_deref(), Arrival { index, ..*arrival })
    }

    /// Returns the attempt that repeats this one after the readers refused its update.
    pub(crate) fn begin_next_round(&self) -> Self {
        let SharedAttempt { cluster, clock, key, request_id, arrival, first_index, applied_index } =
            &*self.shared;
        let key = key.as_ref().map(|_| format!("round after {}", hex::encode(request_id.0)));
        // No attempt applies a round before the previous one.
        let index = first_index.load(Relaxed).max(applied_index.load(Relaxed));
        Self::begin(cluster, clock, key.as_deref(), Arrival { index, ..*arrival })
    }

    /// Returns the attempt of a part that no retry shares. It still fails after a long pause.
    pub(crate) fn begin_part_without_key(&self) -> Self {
        Self::begin(&self.shared.cluster, &self.shared.clock, None, self.shared.arrival)
    }

    /// Returns the index at which an attempt with this key and `fingerprint` applied.
    pub(crate) async fn find_applied_index(&self, fingerprint: u64) -> Result<Option<u64>> {
        match self.shared.key {
            Some(_) => self.shared.find_applied_index(fingerprint).await,
            None => Ok(None),
        }
    }

    /// Whether an update with this idempotency key has applied.
    pub async fn is_applied(&self) -> Result<bool> {
        self.check_no_long_pause()?;
        Ok(self.shared.key.is_some() && self.shared.probe_request_id().await?)
    }

    /// Like [`Client::put_setting`](crate::Client::put_setting), but writes nothing if another
    /// attempt has applied. `request` must be equal in all attempts.
    pub async fn put_setting(
        &self,
        request: &[u8],
        name: &str,
        expected_version: u64,
        value: &[u8],
    ) -> Result<bool> {
        let command = encode_put_setting(&self.shared.cluster, name, expected_version, value);
        let fingerprint = self.compute_fingerprint(|hasher| _ = hasher.update(request));
        match self.commit_command(command, fingerprint).await? {
            Err(Rejection::Conflict) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    /// Returns an index that precedes the request's arrival, if this process has paused since.
    pub(crate) fn get_index_before_pause(&self) -> Option<u64> {
        let Arrival { index, pause_count, .. } = self.shared.arrival;
        (self.shared.take_sample().pause_count > pause_count).then_some(index)
    }

    /// Returns a keyed hash of what `hash_request` writes, or a random number without a key.
    pub(crate) fn compute_fingerprint(
        &self,
        hash_request: impl FnOnce(&mut blake3::Hasher),
    ) -> u64 {
        let Some(key) = self.get_key() else { return rand::random() };
        let key = self.shared.cluster.keys.derive_key(Purpose::RequestFingerprint, key.as_bytes());
        let mut hasher = blake3::Hasher::new_keyed(key.as_bytes());
        hash_request(&mut hasher);
        u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("32 bytes"))
    }

    /// Applies `command` unless another attempt has applied, and returns the index of either.
    pub(crate) async fn commit_command(
        &self,
        command: Command,
        fingerprint: u64,
    ) -> Result<Result<u64, Rejection>> {
        self.commit_command_under(command, fingerprint, None).await
    }

    /// Like [`Self::commit_command`], provided that a setting has the `required_setting` version.
    pub(crate) async fn commit_command_under(
        &self,
        command: Command,
        fingerprint: u64,
        required_setting: Option<SettingVersion>,
    ) -> Result<Result<u64, Rejection>> {
        self.check_no_long_pause()?;
        let result = self.shared.submit_command(command, fingerprint, required_setting).await?;
        Ok(result.inspect(|&index| self.shared.applied_index.store(index, Relaxed)))
    }

    /// Fails if this process has paused since the arrival for longer than a session lasts.
    pub(crate) fn check_no_long_pause(&self) -> Result<()> {
        if self.shared.take_sample().long_pause_count == self.shared.arrival.long_pause_count {
            return Ok(());
        }
        Err(Error::Unavailable {
            reason: format!(
                "the request waited while the gateway was paused for over {SESSION_TIMEOUT:?}"
            ),
        })
    }
}

impl SharedAttempt {
    fn take_sample(&self) -> Arrival {
        self.clock.take_sample(self.cluster.get_index())
    }

    async fn submit_command(
        &self,
        command: Command,
        fingerprint: u64,
        required_setting: Option<SettingVersion>,
    ) -> Result<Result<u64, Rejection>> {
        let first_index = match self.key {
            Some(_) => self.first_index.load(Relaxed),
            None => self.cluster.get_index(),
        };
        let proposal =
            Proposal::with_request_id(command, first_index, self.request_id, fingerprint);
        self.cluster.submit_proposal(Proposal { required_setting, ..proposal }).await
    }

    /// Returns whether the servers remember the request ID, and otherwise advances `first_index`.
    async fn probe_request_id(&self) -> Result<bool> {
        match self.find_applied_index(0).await {
            Err(Error::IdempotencyKeyReused) => Ok(true),
            result => Ok(result?.is_some()),
        }
    }

    async fn find_applied_index(&self, fingerprint: u64) -> Result<Option<u64>> {
        let index = self.cluster.get_index();
        // No session has this ID, so the command never applies.
        match self.submit_command(Command::RenewSession(SessionId(0)), fingerprint, None).await {
            Ok(Ok(index)) => Ok(Some(index)),
            Ok(Err(Rejection::SessionClosed(_))) => {
                self.first_index.fetch_max(index, Relaxed);
                Ok(None)
            }
            Ok(Err(rejection)) => Err(rejection.into()),
            Err(Error::OutcomeUnknown { reason }) => Err(Error::Unavailable { reason }),
            Err(error) => Err(error),
        }
    }

    /// Keeps a slow request, such as a large upload, within the deduplication window.
    async fn renew_first_index(self: Arc<Self>) {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            if self.cluster.get_index() > self.first_index.load(Relaxed) + DEDUPLICATION_WINDOW / 4
            {
                // After a failure the next interval tries again.
                _ = self.probe_request_id().await;
            }
        }
    }
}
