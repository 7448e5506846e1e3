//! One attempt of a request, and the fence that stops it once another attempt has finished.
//!
//! With an idempotency key, the request's final command has an ID that derives from the key, and
//! each earlier *step* names that ID. The servers reject either once they have applied the ID, or
//! if the attempt arrived before the commands that they remember. This needs no clock.
//!
//! Without a shared key, a retry is a *repeat*: an equal request that applied after this one arrived.
//! Only gateways can recognize it. They look for one in the state that a command was derived from,
//! and the command applies only if the documents or settings that it writes are unchanged since.
//! An attempt that cannot see every command since its arrival fails.
//!
//! During a [stall](crate::arrival::MIN_STALL), the caller may have given up and sent any request instead.
//! An update then relies on no equality: it must show that its documents were not written since it arrived.

mod digest;
pub(crate) mod proposal;
pub(crate) mod step_record;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

pub(crate) use digest::Guard;
pub use digest::RequestDigest;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use proposal::FencedProposal;
use sealdex_protocol::chain::AppliedRequest;
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::limits::{DEDUPLICATION_WINDOW, SESSION_TIMEOUT};
use sealdex_protocol::proposal::{Proposal, SettingVersion};
use sealdex_scheme::keys::{Purpose, SecretKey};
use step_record::{StepCipher, StepPayload, StepRecord};
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use crate::arrival::{Arrival, ArrivalClock, MIN_PAUSE, SAMPLE_INTERVAL};
use crate::cluster::{Cluster, run_blocking};
use crate::settings::{encrypt_setting, get_setting};
use crate::{Error, Result};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// See [`Attempt::with_precondition`].
type Precondition = Arc<dyn Fn() -> BoxFuture<'static, Result<()>> + Send + Sync>;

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
    /// What the next command records for [`Self::list_other_steps`].
    step_record: Option<StepPayload>,
    /// Replaces the step's digest as the key of its records. See [`Self::begin_single_step`].
    record_digest: Option<RequestDigest>,
    precondition: Option<Precondition>,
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
    user: OnceLock<String>,
    arrival_bounds: OnceCell<ArrivalBounds>,
}

/// Where the log was when a request arrived.
#[derive(Clone, Copy)]
struct ArrivalBounds {
    min_index: u64,
    max_index: u64,
}

/// The ID that all attempts give one command.
struct Identity {
    request_id: RequestId,
    /// No later attempt applied the command at or before this index.
    first_index: AtomicU64,
}

struct Step {
    /// Of the whole request, if that is known.
    digest: Option<RequestDigest>,
    /// No repeat applied at or before this index.
    checked_index: AtomicU64,
    /// The IDs of this attempt's commands that have a step record.
    own_ids: Mutex<BTreeSet<[u8; 16]>>,
}

pub(crate) struct LoggedStep<R = StepRecord> {
    pub index: u64,
    pub record: R,
    /// Whether it applied after [`Attempt::synchronize`].
    pub is_concurrent: bool,
}

impl Attempt {
    pub(crate) fn begin(
        cluster: &Arc<Cluster>,
        clock: &Arc<ArrivalClock>,
        key: Option<&str>,
        arrival: Option<Arrival>,
    ) -> Self {
        let now = clock.take_sample(cluster.get_known_index());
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
            arrival_bounds: OnceCell::new(),
        };
        Self {
            identity: key.map(|key| Identity::start(cluster, key, request.arrival.index)),
            request: Arc::new(request),
            step: None,
            _repeat_search: None,
            step_record: None,
            record_digest: None,
            precondition: None,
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
        self.detects_repeats || self.precondition.is_some()
    }

    /// Makes `is_disconnected` tell whether the caller has closed its connection.
    pub fn monitor_connection(&self, is_disconnected: impl Fn() -> bool + Send + Sync + 'static) {
        _ = self.request.is_disconnected.set(Box::new(is_disconnected));
    }

    /// Names the user whose share of a full tail's reserve the request may use.
    pub fn set_user(&self, user: &str) {
        _ = self.request.user.set(user.to_owned());
    }

    pub(crate) fn get_user(&self) -> &str {
        self.request.user.get().map_or("", String::as_str)
    }

    pub(crate) fn is_disconnected(&self) -> bool {
        self.request.is_disconnected.get().is_some_and(|is_disconnected| is_disconnected())
    }

    /// Returns the number of [stalls](crate::arrival::MIN_STALL) of this process since the arrival.
    pub(crate) fn count_stalls(&self) -> u32 {
        let Request { cluster, clock, arrival, .. } = &*self.request;
        clock.take_sample(cluster.get_known_index()).stall_count - arrival.stall_count
    }

    /// Returns an index at or before which no retry of the request applied.
    pub(crate) async fn load_min_arrival_index(&self) -> Result<u64> {
        Ok(self.load_arrival_bounds().await?.min_index)
    }

    /// Makes each commit fail with the error of `check`, which runs after the documents were read.
    pub(crate) fn with_precondition<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        check: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self {
        Self { precondition: Some(Arc::new(move || Box::pin(check()))), ..self.clone() }
    }

    /// For a request whose precondition recognizes its retries.
    pub(crate) fn without_repeat_detection(&self) -> Self {
        Self { detects_repeats: false, ..self.clone() }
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
    /// They fail with [`Error::Superseded`] once another attempt has finished.
    pub fn begin_step(&self, digest: impl Into<Option<RequestDigest>>) -> Self {
        if self.is_step() {
            return self.clone();
        }
        let digest = digest.into();
        let step = Arc::new(Step { digest, checked_index: 0.into(), own_ids: Mutex::default() });
        let repeat_search = (digest.is_some() && self.detects_repeats).then(|| {
            let (attempt, step) = (self.clone(), step.clone());
            spawn_periodically(RENEWAL_INTERVAL, move || {
                let (attempt, step) = (attempt.clone(), step.clone());
                async move { _ = attempt.check_no_repeat(&step).await }
            })
        });
        Self { step: Some(step), _repeat_search: repeat_search, ..self.clone() }
    }

    /// Makes a step log `record` for [`Self::list_other_steps`].
    pub(crate) fn with_step_record(&self, record: impl Into<StepPayload>) -> Self {
        Self { step_record: Some(record.into()), ..self.clone() }
    }

    /// Returns this step for one command, or `None` if another attempt with the same key has applied
    /// the command with this `name`.
    pub async fn begin_single_step(&self, name: &[u8]) -> Result<Option<Self>> {
        let derive_digest =
            |cipher: StepCipher| RequestDigest(blake3::keyed_hash(&cipher.digest.0, name).into());
        let record_digest = self.get_step_cipher().map(derive_digest);
        let step = Self { record_digest, ..self.with_step_record(rand::random::<u128>()) };
        let (applied, _) = step.list_other_steps::<u128>(None).await?;
        Ok(applied.is_empty().then_some(step))
    }

    /// Logs this step's record without any change. Without a key, no attempt could read it.
    pub async fn commit_step_record(&self) -> Result<()> {
        if self.has_key() {
            let identity = (self.hash_request(&[]), Guard::Absent);
            self.commit_command(Command::Noop, identity, None).await??;
        }
        Ok(())
    }

    /// Sets [`StepRecord::change_count`], if this step has such a record.
    pub(crate) fn with_change_count(&self, change_count: u16) -> Self {
        match self.step_record {
            Some(StepPayload::Matches(record)) => {
                self.with_step_record(StepRecord { change_count, ..record })
            }
            _ => self.clone(),
        }
    }

    /// Whether this is a step whose caller divides an update that readers have refused.
    pub(crate) fn is_divisible_step(&self) -> bool {
        self.is_step() && !matches!(self.step_record, Some(StepPayload::Opaque(_)))
    }

    fn get_step_cipher(&self) -> Option<StepCipher> {
        let final_id = self.identity.as_ref()?.0.request_id;
        let digest = self
            .record_digest
            .or(self.step.as_ref()?.digest)
            .unwrap_or_else(|| self.hash_request(&[]));
        Some(StepCipher { digest, final_id })
    }

    /// Returns the steps that other attempts with this step's key have logged after `index`, or by
    /// default in the whole deduplication window. Also returns an index up to which that is complete.
    pub(crate) async fn list_other_steps<R: From<u128> + Send + 'static>(
        &self,
        index: Option<u64>,
    ) -> Result<(Vec<LoggedStep<R>>, u64)> {
        let Some((cipher, step)) = self.get_step_cipher().zip(self.step.clone()) else {
            return Ok((Vec::new(), 0));
        };
        let max_index = self.load_arrival_bounds().await?.max_index;
        let end_index = self.get_cluster().get_index();
        let requests = self.get_cluster().read_requests(|window| {
            window.list_requests_after(index.unwrap_or(window.get_evicted_index()))
        })?;
        let decode_step = move |request: AppliedRequest| {
            let (record, index) = (cipher.decrypt_record(&request)?.into(), request.index);
            (index <= end_index && !step.own_ids.lock().contains(&request.id.0))
                .then_some(LoggedStep { index, record, is_concurrent: index > max_index })
        };
        run_blocking(requests.len(), move || {
            (requests.into_iter().filter_map(decode_step).collect(), end_index)
        })
        .await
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
    /// is still `write_count`. Any error but [`Error::OutcomeUnknown`] may come from an outdated
    /// replica: the caller must then synchronize, and repeat the update with `self`.
    pub fn begin_optimistic_round(&self, write_count: u64) -> Option<Self> {
        let is_useful = !self.needs_guard()
            && !self.request.arrival_bounds.initialized()
            && self.get_cluster().is_replica_recent();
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
            Identity::start(self.get_cluster(), &key, index)
        });
        Self { identity, ..self.clone() }
    }

    /// Waits until this client has seen every change that was acknowledged before the request
    /// arrived. Only the first call sends messages.
    pub async fn synchronize(&self) -> Result<()> {
        self.load_arrival_bounds().await.map(drop)
    }

    async fn load_arrival_bounds(&self) -> Result<ArrivalBounds> {
        let run_barrier = || async {
            Box::pin(self.get_cluster().run_barrier()).await?;
            let max_index = self.get_cluster().get_index();
            let min_index = self.get_index_before_delay().unwrap_or(max_index);
            Ok(ArrivalBounds { min_index, max_index })
        };
        self.request.arrival_bounds.get_or_try_init(run_barrier).await.copied()
    }

    /// Returns an index that precedes the request's arrival, if it has waited long enough for a retry.
    pub(crate) fn get_index_before_delay(&self) -> Option<u64> {
        let Request { cluster, clock, arrival, reception_time, start_index, .. } = &*self.request;
        clock.take_sample(cluster.get_known_index());
        match clock.get_index_before_pause(arrival) {
            Some(index) => Some(index.min(*start_index)),
            None => (reception_time.as_ref()?.elapsed() >= MIN_PAUSE).then_some(*start_index),
        }
    }

    /// Returns the indexes of the equal requests in the replica that may have applied after this one
    /// arrived, and after `checked_index`.
    pub(crate) async fn list_repeats(
        &self,
        digest: RequestDigest,
        checked_index: u64,
    ) -> Result<Vec<u64>> {
        if !self.detects_repeats {
            return Ok(Vec::new());
        }
        let index = self.load_min_arrival_index().await?.max(checked_index);
        let requests = self.get_cluster().read_requests(|window| window.list_requests_after(index));
        let requests = requests.map_err(|_| Error::Unavailable {
            reason: format!(
                "the request waited for over {DEDUPLICATION_WINDOW} commands, so a retry of it may \
                 have finished; send it again with an Idempotency-Key"
            ),
        })?;
        run_blocking(64 * requests.len(), move || {
            let equal = requests.iter().filter(|request| {
                digest.compute_fingerprints(request.id).contains(&request.fingerprint)
            });
            equal.map(|request| request.index).collect()
        })
        .await
    }

    /// Acknowledges the repeat at `index` as this attempt's own command. That is linearizable only if
    /// it certainly followed the request's arrival and its earlier parts.
    pub(crate) async fn adopt_repeat(&self, index: u64) -> Result<()> {
        let max_index = self.load_arrival_bounds().await?.max_index;
        if index <= max_index.max(self.previous_part_index) {
            return Err(Error::Superseded);
        }
        self.acknowledge_index(index).await
    }

    async fn acknowledge_index(&self, index: u64) -> Result<()> {
        self.applied_index.fetch_max(index, Relaxed);
        self.get_cluster().record_acknowledgment(index).await
    }

    /// Returns the index at which an attempt with this key applied, if the replica has it.
    pub(crate) async fn find_applied_index(&self, digest: RequestDigest) -> Result<Option<u64>> {
        let Some(request) = self.find_applied_request().await? else { return Ok(None) };
        if !digest.compute_fingerprints(request.id).contains(&request.fingerprint) {
            return Err(Error::IdempotencyKeyReused);
        }
        self.acknowledge_index(request.index).await?;
        Ok(Some(request.index))
    }

    /// Whether another attempt has written a setting for `request`, as of the last read barrier.
    pub async fn is_replay(&self, request: &[u8]) -> Result<bool> {
        Ok(self.find_applied_index(self.hash_request(request)).await?.is_some())
    }

    /// Whether a request with this idempotency key has finished, as of the last read barrier.
    pub async fn is_applied(&self) -> Result<bool> {
        self.check_no_long_pause()?;
        Ok(self.find_applied_request().await?.is_some())
    }

    /// Returns the final command of an attempt with this key, if the replica has it.
    async fn find_applied_request(&self) -> Result<Option<AppliedRequest>> {
        let Some((identity, _)) = &self.identity else { return Ok(None) };
        self.synchronize().await?;
        identity.find_request(self.get_cluster())
    }

    /// Writes a setting, and returns `false` instead if its version is not `expected_version`. Writes
    /// nothing if another attempt has finished. `request` must be equal in all attempts.
    pub async fn put_setting(
        &self,
        request: &[u8],
        name: &str,
        expected_version: u64,
        value: &[u8],
    ) -> Result<bool> {
        let cluster = self.get_cluster();
        let is_changed = get_setting(cluster, name)?.is_none_or(|old| old.value != value);
        let value = encrypt_setting(cluster, name, expected_version + 1, value);
        let command = Command::PutSetting { name: name.to_owned(), expected_version, value };
        self.commit_setting(request, command, is_changed).await
    }

    /// Like [`Self::put_setting`], for an encoded `command`. Unless it `is_changed`, the value is the
    /// current one, and so cannot undo a write that followed a repeat.
    pub(crate) async fn commit_setting(
        &self,
        request: &[u8],
        command: Command,
        is_changed: bool,
    ) -> Result<bool> {
        let (Command::PutSetting { name, expected_version, .. }
        | Command::PutLargeSetting { name, expected_version, .. }) = &command
        else {
            panic!("`command` writes no setting")
        };
        let digest = self.hash_request(request);
        if is_changed && !self.is_step() && !self.list_repeats(digest, 0).await?.is_empty() {
            let version = self.get_cluster().read_state(|state| state.get_setting_version(name));
            return if version == *expected_version { Err(Error::Superseded) } else { Ok(false) };
        }
        match self.commit_command(command, (digest, Guard::Absent), None).await? {
            Err(Rejection::Conflict) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    /// Applies `command` unless another attempt has applied it, and returns the index of either. With
    /// `required_setting`, the setting must have that version. After a [`Rejection::Conflict`], the
    /// replica has the change that caused it.
    pub(crate) async fn commit_command(
        &self,
        command: Command,
        (digest, guard): (RequestDigest, Guard),
        required_setting: Option<SettingVersion>,
    ) -> Result<Result<u64, Rejection>> {
        let cluster = self.get_cluster();
        let required_setting = match self.assumed_write_count {
            Some(version) => {
                Some(SettingVersion { name: SettingVersion::ALL_SETTINGS.into(), version })
            }
            None => required_setting,
        };
        let cancellation_id = Some(RequestId::generate());
        let mut proposal = Proposal {
            required_setting,
            cancellation_id,
            ..Proposal::new(command, cluster.get_index())
        };
        if let Some((identity, _)) = &self.identity {
            proposal.first_index = identity.first_index.load(Relaxed);
            match self.step {
                Some(_) => proposal.fence = Some(identity.request_id),
                None => proposal.request_id = identity.request_id,
            }
        }
        match self.step.as_deref() {
            Some(step) => {
                if let Some((cipher, record)) = self.get_step_cipher().zip(self.step_record) {
                    (proposal.request_id, proposal.fingerprint) =
                        cipher.encrypt_record(record.into());
                    step.own_ids.lock().insert(proposal.request_id.0);
                }
                self.check_no_repeat(step).await?;
            }
            None => {
                proposal.fingerprint =
                    digest.compute_fingerprints(proposal.request_id)[guard as usize];
            }
        }
        if let Some(check) = &self.precondition {
            check().await?;
        }
        self.check_no_long_pause()?;
        let result = cluster.submit_proposal(FencedProposal(proposal)).await?;
        if let Ok(index) = result {
            self.applied_index.fetch_max(index, Relaxed);
        }
        Ok(result)
    }

    async fn check_no_repeat(&self, step: &Step) -> Result<()> {
        let Some(digest) = step.digest else { return Ok(()) };
        let index = self.get_cluster().get_index();
        if !self.list_repeats(digest, step.checked_index.load(Relaxed)).await?.is_empty() {
            return Err(Error::Superseded);
        }
        step.checked_index.fetch_max(index, Relaxed);
        Ok(())
    }

    /// Fails if this process has paused since the arrival for longer than a session lasts.
    pub(crate) fn check_no_long_pause(&self) -> Result<()> {
        let Request { cluster, clock, arrival, .. } = &*self.request;
        if clock.take_sample(cluster.get_known_index()).long_pause_count == arrival.long_pause_count
        {
            return Ok(());
        }
        Err(Error::Unavailable {
            reason: format!(
                "the request waited while the gateway was paused for over {SESSION_TIMEOUT:?}"
            ),
        })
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

/// Earlier releases derived request IDs from the first master key, which a rotation destroys. While
/// the log remembers such a request, its key must not begin another.
fn derive_request_id(cluster: &Cluster, key: &str) -> RequestId {
    let to_id = |key: SecretKey| RequestId(*key.as_bytes().first_chunk().expect("32 bytes"));
    let earlier_keys = &cluster.keys.installed[0].base_keys;
    let earlier_id = to_id(earlier_keys.derive_key(Purpose::RequestId, key.as_bytes()));
    match cluster.read_requests(|window| window.find_request(earlier_id, u64::MAX)) {
        Ok(Some(_)) => earlier_id,
        _ => to_id(cluster.keys.derive_request_key(Purpose::RequestId, key.as_bytes())),
    }
}

impl Identity {
    /// Also returns the task that keeps a slow request, such as a large upload, within the
    /// deduplication window.
    fn start(
        cluster: &Arc<Cluster>,
        key: &str,
        first_index: u64,
    ) -> (Arc<Self>, Arc<AbortOnDropHandle<()>>) {
        let request_id = derive_request_id(cluster, key);
        let identity = Arc::new(Self { request_id, first_index: first_index.into() });
        let renewed = identity.clone();
        let cluster = cluster.clone();
        let renewal = spawn_periodically(RENEWAL_INTERVAL, move || {
            _ = renewed.find_request(&cluster);
            std::future::ready(())
        });
        (identity, renewal)
    }

    /// Looks for the request in the replica, and advances `first_index` if it is absent.
    fn find_request(&self, cluster: &Cluster) -> Result<Option<AppliedRequest>> {
        let index = cluster.get_index();
        let first_index = self.first_index.load(Relaxed);
        let request =
            cluster.read_requests(|window| window.find_request(self.request_id, first_index))?;
        if request.is_none() {
            self.first_index.fetch_max(index, Relaxed);
        }
        Ok(request)
    }
}
