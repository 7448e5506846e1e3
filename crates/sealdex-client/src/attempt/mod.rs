//! One attempt of a request, and the fence that stops it once another attempt has finished.
//!
//! With an idempotency key, the request's final command has an ID that derives from the key, and
//! each earlier *step* names that ID. The servers reject either once they have applied the ID, or
//! if the attempt arrived before the commands that they remember. This needs no clock. The commands
//! of a [`Job`](crate::Job) name their job instead, which the servers remember while it is open.
//!
//! Without a shared key, a retry is a *repeat*: an equal request that applied after this one arrived.
//! Only gateways can recognize it. They look for one in the state that a command was derived from,
//! and the command applies only if the documents or settings that it writes are unchanged since.
//! An attempt that cannot see every command since its arrival fails.
//!
//! During a [stall](crate::arrival::MIN_STALL), the caller may have given up and sent any request instead.
//! An update then relies on no equality: it must show that its documents were not written since it arrived.

mod access;
mod applied;
mod commit;
mod delays;
mod digest;
mod earlier_releases;
mod identity;
mod job;
mod job_state;
mod repeats;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

pub(crate) use digest::Guard;
pub use digest::RequestDigest;
use futures::FutureExt;
use futures::future::BoxFuture;
use identity::Identity;
pub use job_state::NextStep;
pub(crate) use job_state::{StoredProgress, check_job_outcome};
use parking_lot::Mutex;
use sealdex_protocol::job::JobId;
use sealdex_scheme::keys::Purpose;
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use crate::Result;
use crate::arrival::{Arrival, ArrivalClock, SAMPLE_INTERVAL};
use crate::cluster::Cluster;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// See [`Attempt::set_access_check`].
type AccessCheck = Arc<dyn Fn() -> Result<()> + Send + Sync>;
/// See [`Attempt::with_job_step`].
type StepSource = Arc<dyn Fn() -> BoxFuture<'static, Result<NextStep>> + Send + Sync>;

/// See [`Client::begin_attempt`](crate::Client::begin_attempt).
#[derive(Clone)]
pub struct Attempt {
    request: Arc<Request>,
    /// `None` without an idempotency key.
    identity: Option<(Arc<Identity>, Arc<AbortOnDropHandle<()>>)>,
    /// `None` for the final command.
    step: Option<Arc<Step>>,
    /// The task that keeps a slow step's search for repeats within the deduplication window.
    _repeat_search: Option<Arc<AbortOnDropHandle<()>>>,
    /// The job that must be open for a command to apply. It replaces the fence of `identity`.
    job: Option<JobId>,
    prepare_step: Option<StepSource>,
    /// See [`Self::allow_division`].
    is_divisible: bool,
    detects_repeats: bool,
    /// See [`Self::begin_optimistic_round`].
    assumed_write_count: Option<u64>,
    /// See [`Self::begin_next_part`].
    part_number: u64,
    previous_part_index: u64,
    /// The highest index at which a part or a round of the request applied, or 0.
    applied_index: Arc<AtomicU64>,
}

struct Request {
    cluster: Arc<Cluster>,
    clock: Arc<ArrivalClock>,
    arrival: Arrival,
    /// When the request reached this process, if it came from the network.
    reception_time: Option<Instant>,
    /// An index that the log had reached at that time.
    start_index: u64,
    is_disconnected: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    /// The user's name, and the credential that owns the request's job.
    user: OnceLock<(String, String)>,
    access_check: Mutex<Option<AccessCheck>>,
    arrival_bounds: OnceCell<ArrivalBounds>,
    /// See [`Attempt::discard_unstarted_job`].
    created_job: OnceLock<JobId>,
}

/// Where the log was when a request arrived.
#[derive(Clone, Copy)]
struct ArrivalBounds {
    min_index: u64,
    max_index: u64,
}

struct Step {
    /// Of the whole request, if that is known.
    digest: Option<RequestDigest>,
    /// No repeat applied at or before this index.
    checked_index: AtomicU64,
}

impl Attempt {
    pub(crate) fn begin(
        cluster: &Arc<Cluster>,
        clock: &Arc<ArrivalClock>,
        key: Option<&str>,
        arrival: Option<Arrival>,
    ) -> Self {
        let now = clock.take_sample(cluster.log.get_known_index());
        let reception_time =
            arrival.map(|arrival| arrival.reception_time.unwrap_or_else(Instant::now));
        let start_index = match arrival.zip(reception_time) {
            Some((arrival, time)) if time.elapsed() >= SAMPLE_INTERVAL => {
                clock.get_index_at(time).max(arrival.index)
            }
            _ => now.index,
        };
        let request = Request {
            cluster: cluster.clone(),
            clock: clock.clone(),
            arrival: arrival.unwrap_or(now),
            reception_time,
            start_index,
            is_disconnected: OnceLock::new(),
            user: OnceLock::new(),
            access_check: Mutex::default(),
            arrival_bounds: OnceCell::new(),
            created_job: OnceLock::new(),
        };
        Self {
            identity: key.map(|key| start_identity(cluster, key, request.arrival.index)),
            request: Arc::new(request),
            step: None,
            _repeat_search: None,
            job: None,
            prepare_step: None,
            is_divisible: false,
            // A caller in this process awaits the outcome, so it has no retry in progress.
            detects_repeats: key.is_none() && arrival.is_some(),
            assumed_write_count: None,
            part_number: 0,
            previous_part_index: 0,
            applied_index: Arc::default(),
        }
    }

    /// Whether the request has an idempotency key.
    pub fn has_key(&self) -> bool {
        self.identity.is_some()
    }

    /// Whether another attempt of the request may be in progress.
    pub(crate) fn may_be_retried(&self) -> bool {
        self.has_key() || self.detects_repeats
    }

    pub(crate) fn is_step(&self) -> bool {
        self.step.is_some()
    }

    pub(crate) fn detects_repeats(&self) -> bool {
        self.detects_repeats
    }

    /// Whether an update must fail if its documents change between their read and its commit.
    pub(crate) fn needs_guard(&self) -> bool {
        self.detects_repeats || self.prepare_step.is_some()
    }

    /// Makes `is_disconnected` tell whether the caller has closed its connection.
    pub fn monitor_connection(&self, is_disconnected: impl Fn() -> bool + Send + Sync + 'static) {
        _ = self.request.is_disconnected.set(Box::new(is_disconnected));
    }

    /// Names the user whose share of a full tail's reserve the request may use. `owner` identifies
    /// the credential that may list and cancel the request's job.
    pub fn set_user(&self, user: &str, owner: String) {
        _ = self.request.user.set((user.to_owned(), owner));
    }

    pub(crate) fn get_user(&self) -> &str {
        self.request.user.get().map_or("", |(user, _)| user)
    }

    pub(crate) fn get_owner(&self) -> &str {
        self.request.user.get().map_or("", |(_, owner)| owner)
    }

    pub(crate) fn is_disconnected(&self) -> bool {
        self.request.is_disconnected.get().is_some_and(|is_disconnected| is_disconnected())
    }

    /// Commits each command with the step that `prepare` returns, which runs after the documents were read.
    /// If its part has advanced meanwhile, the commit fails with [`Error::Superseded`](crate::Error::Superseded).
    pub fn with_job_step<F: Future<Output = Result<NextStep>> + Send + 'static>(
        &self,
        prepare: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self {
        Self { prepare_step: Some(Arc::new(move || prepare().boxed())), ..self.clone() }
    }

    /// Like [`Self::with_job_step`], for a command that is committed once.
    pub fn with_fixed_job_step(&self, step: NextStep) -> Self {
        self.with_job_step(move || std::future::ready(Ok(step.clone())))
    }

    /// For a step whose caller divides an update that readers have refused.
    pub(crate) fn allow_division(self) -> Self {
        Self { is_divisible: true, ..self }
    }

    pub(crate) fn is_divisible_step(&self) -> bool {
        self.is_divisible
    }

    /// For a request whose job step recognizes its retries.
    pub(crate) fn without_repeat_detection(&self) -> Self {
        Self { detects_repeats: false, ..self.clone() }
    }

    pub(crate) fn get_job_id(&self) -> Option<JobId> {
        self.job
    }

    pub(crate) fn get_cluster(&self) -> &Arc<Cluster> {
        &self.request.cluster
    }

    /// Also takes an equal request with another key for a retry, as when a user runs a command again.
    pub fn enable_repeat_detection(&mut self) {
        self.detects_repeats = true;
    }

    /// Returns the digest of what `hash_request` writes, which must be equal in all attempts.
    pub fn compute_digest(&self, hash_request: impl FnOnce(&mut blake3::Hasher)) -> RequestDigest {
        let keys = &self.get_cluster().keys;
        let key =
            keys.derive_request_key(Purpose::RequestFingerprint, &self.part_number.to_le_bytes());
        let mut hasher = blake3::Hasher::new_keyed(key.as_bytes());
        hash_request(&mut hasher);
        RequestDigest(hasher.finalize().into())
    }

    /// Like [`Self::compute_digest`], for a request that is already encoded.
    pub fn hash_request(&self, request: &[u8]) -> RequestDigest {
        self.compute_digest(|hasher| _ = hasher.update(request))
    }

    /// Returns the attempt for any number of commands that precede the final one, which has `digest`.
    /// They fail with [`Error::Superseded`](crate::Error::Superseded) once another attempt has finished.
    pub fn begin_step(&self, digest: impl Into<Option<RequestDigest>>) -> Self {
        if self.is_step() {
            return self.clone();
        }
        let digest = digest.into();
        let step = Arc::new(Step { digest, checked_index: 0.into() });
        let repeat_search = (digest.is_some() && self.detects_repeats).then(|| {
            let (attempt, step) = (self.clone(), step.clone());
            spawn_periodically(RENEWAL_INTERVAL, move || {
                let (attempt, step) = (attempt.clone(), step.clone());
                async move { _ = attempt.check_no_repeat(&step).await }
            })
        });
        Self { step: Some(step), _repeat_search: repeat_search, ..self.clone() }
    }

    /// For a request that applies several updates in order, returns the attempt of the one that
    /// follows this one. Every retry must divide the request in the same way.
    pub fn begin_next_part(&self) -> Self {
        Self {
            part_number: self.part_number + 1,
            previous_part_index: self.applied_index.load(Relaxed),
            ..self.derive_successor("")
        }
    }

    /// Returns an attempt for one put or delete that needs no barrier first, if that is likely to succeed.
    ///
    /// It applies only if its document is unchanged, and [`Client::count_setting_writes`](crate::Client::count_setting_writes)
    /// is still `write_count`. Any error but [`Error::OutcomeUnknown`](crate::Error::OutcomeUnknown) may come from an outdated
    /// replica: the caller must then synchronize, and repeat the update with `self`.
    pub fn begin_optimistic_round(&self, write_count: u64) -> Option<Self> {
        let is_useful = !self.needs_guard()
            && !self.request.arrival_bounds.initialized()
            && self.get_cluster().log.is_replica_recent();
        is_useful.then(|| self.require_write_count(write_count))
    }

    /// Returns an attempt whose setting write conflicts unless the number of all setting writes is
    /// still `write_count`.
    pub fn require_write_count(&self, write_count: u64) -> Self {
        Self { assumed_write_count: Some(write_count), ..self.clone() }
    }

    pub(crate) fn is_optimistic(&self) -> bool {
        self.assumed_write_count.is_some()
    }

    /// Returns the attempt that repeats this one after the readers refused its update.
    pub(crate) fn begin_next_round(&self) -> Self {
        if self.is_step() { self.clone() } else { self.derive_successor("round after ") }
    }

    fn derive_successor(&self, key_prefix: &str) -> Self {
        let identity = self.identity.as_ref().map(|(identity, _)| {
            // No attempt applies the successor before this command.
            let index = self.request.arrival.index.max(self.applied_index.load(Relaxed));
            let key = format!("{key_prefix}{}", hex::encode(identity.request_id.0));
            start_identity(self.get_cluster(), &key, index)
        });
        Self { identity, ..self.clone() }
    }
}

/// Runs `task` after each `interval`, until the handle is dropped.
pub(crate) fn spawn_periodically<F: Future<Output = ()> + Send>(
    interval: Duration,
    task: impl Fn() -> F + Send + 'static,
) -> Arc<AbortOnDropHandle<()>> {
    Arc::new(AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            tokio::time::sleep(interval).await;
            task().await;
        }
    })))
}

/// Also returns the task that keeps a slow request, such as a large upload, within the
/// deduplication window.
fn start_identity(
    cluster: &Arc<Cluster>,
    key: &str,
    first_index: u64,
) -> (Arc<Identity>, Arc<AbortOnDropHandle<()>>) {
    let identity = Arc::new(Identity::new(cluster, key, first_index));
    let (renewed, cluster) = (identity.clone(), cluster.clone());
    let renewal = spawn_periodically(RENEWAL_INTERVAL, move || {
        _ = renewed.find_request(&cluster);
        std::future::ready(())
    });
    (identity, renewal)
}
