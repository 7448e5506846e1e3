//! Finishes the containers that no request is working on: those of an earlier release, and those
//! whose request was interrupted.
//!
//! Every gateway does so. The index lists what remains, and each container's record has its
//! progress, so the work survives any crash. Two gateways that take one container only waste work.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use rand::seq::SliceRandom;
use sealdex_client::{Client, JobKind, JobStatus};
use sealdex_protocol::job::JobOutcome;
use tokio::time::{Instant, sleep};

use super::splitting::{LocalFile, SplitError, Splitter};
use crate::admission::UserShare;
use crate::context::{GatewayState, RequestContext};
use crate::error::ApiError;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A change without a new batch for this long is taken over.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// Taking a split over loads the whole file, so a large one extends that timeout at this rate.
const LOADED_BYTES_PER_SECOND: u64 = 32 << 20;
/// A pass ends after this many containers, so that a stalled change need not wait for all others.
const MAX_PASS_CONTAINERS: usize = 1024;
const MAX_CONCURRENT_CONTAINERS: usize = 4;

/// The progress of each changing container, and when that was first seen.
type Observations = HashMap<(String, (u64, u64)), Instant>;

pub(crate) async fn run_expander(state: Arc<GatewayState>) -> Infallible {
    let mut observations = Observations::new();
    let mut finished_index = None;
    loop {
        let index = state.client.get_log_index();
        if finished_index != Some(index) {
            match run_pass(&state, &mut observations).await {
                Ok(is_finished) => finished_index = is_finished.then_some(index),
                Err(error) => tracing::warn!(%error, "failed to expand containers"),
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns whether nothing can remain to be done until the log grows.
async fn run_pass(state: &GatewayState, observations: &mut Observations) -> Result<bool, ApiError> {
    let client = &state.client;
    let mut ids = client.list_stored_containers().await?;
    if !ids.is_empty() && has_unfinished_restore(client).await? {
        ids.clear();
    }
    // Each gateway has its own order, so two seldom take the same container at once.
    ids.shuffle(&mut rand::rng());
    ids.truncate(MAX_PASS_CONTAINERS);
    let earlier_observations = observations.clone();
    observations.clear();
    for id in client.list_changing_containers().await? {
        let Some((progress, length)) = client.load_change_progress(&id).await? else { continue };
        let key = (id.clone(), progress);
        let start_time = earlier_observations.get(&key).copied().unwrap_or_else(Instant::now);
        observations.insert(key, start_time);
        let timeout = PROGRESS_TIMEOUT + Duration::from_secs(length / LOADED_BYTES_PER_SECOND);
        // The members that a restore has yet to publish may have labels that their container lacks.
        if start_time.elapsed() > timeout && !client.is_importing() {
            ids.push(id);
        }
    }
    let is_finished = ids.is_empty() && observations.is_empty();
    ids.retain(|id| state.container_locks.get_lock(id).try_lock().is_ok());
    ids.reverse();
    let splitter = Splitter {
        state,
        // No caller has an empty name.
        user: state.admission.get_user_share(""),
        account: state.client.get_memory_budget().get_background_account(),
    };
    finish_containers(&splitter, ids).await.map(|()| is_finished)
}

/// A restore installs its API keys last, and members inherit the words that those deny. So no stored
/// container is expanded until the latest restore has finished, or an admin has canceled it.
async fn has_unfinished_restore(client: &Client) -> Result<bool, ApiError> {
    let mut restores = client.list_jobs(None).await?;
    restores.retain(|job| job.kind == JobKind::Restore);
    let latest_id = restores.iter().map(|job| job.id).max();
    Ok(restores.iter().any(|job| match job.status {
        JobStatus::Running | JobStatus::Interrupted => true,
        JobStatus::Ended(JobOutcome::Failed | JobOutcome::Expired) => Some(job.id) == latest_id,
        JobStatus::Ended(JobOutcome::Finished | JobOutcome::Canceled) => false,
    }))
}

impl Splitter<'_> {
    /// Returns once the members of the container `id` are those of its file. The result is the number
    /// of members of the file that stay deleted, if this call has split it.
    pub async fn finish_container(
        &self,
        id: &str,
        local_file: Option<LocalFile<'_>>,
    ) -> Result<u64, ApiError> {
        let lock = self.state.container_locks.get_lock(id);
        let _guard = lock.lock().await;
        loop {
            match Box::pin(self.split_pending_file(id, local_file)).await {
                Ok(deleted_count) => return Ok(deleted_count),
                Err(SplitError::Superseded) => {}
                Err(SplitError::Failed(error)) => return Err(error),
            }
        }
    }
}

/// One container's failure does not stop the others.
async fn finish_containers(splitter: &Splitter<'_>, ids: Vec<String>) -> Result<(), ApiError> {
    let tasks = Vec::from_iter(ids.iter().map(|id| splitter.finish_container(id, None)));
    let results = futures::stream::iter(tasks).buffer_unordered(MAX_CONCURRENT_CONTAINERS);
    results.collect::<Vec<_>>().await.into_iter().try_for_each(|result| result.map(drop))
}

/// The containers of an earlier release that awaited their expansion before an import or a restore,
/// which need not wait for them: searches find each as one document.
#[derive(Default)]
pub(crate) struct ContainerBacklog(Option<HashSet<String>>);

impl ContainerBacklog {
    /// Searches may fail while imports work. The expander then takes all such containers.
    pub async fn capture(client: &Client) -> Self {
        Self(client.list_stored_containers().await.ok().map(HashSet::from_iter))
    }

    /// Finishes all other containers, since an earlier attempt may have stored any of them.
    pub async fn finish_new_containers(self, context: &RequestContext) -> Result<(), ApiError> {
        self.finish_containers(&context.state, context.get_user_share()).await
    }

    /// Like [`Self::finish_new_containers`], without a request. The default finishes only the changing ones.
    pub async fn finish_containers(
        self,
        state: &GatewayState,
        user: UserShare,
    ) -> Result<(), ApiError> {
        let client = &state.client;
        let finish = async {
            let mut ids = client.list_changing_containers().await?;
            if let Some(earlier_ids) = self.0 {
                let stored_ids = client.list_stored_containers().await?;
                ids.extend(stored_ids.into_iter().filter(|id| !earlier_ids.contains(id)));
            }
            let splitter = Splitter::for_user(state, user);
            finish_containers(&splitter, ids).await
        };
        finish.await.map_err(|error| error.qualify(true))
    }
}
