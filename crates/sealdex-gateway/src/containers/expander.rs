//! Finishes the containers that no request is working on: those of an earlier release, and those
//! whose request was interrupted. A change waits only for the job that has stored it, and always ends.
//!
//! Every gateway does so. The index lists what remains, and each container's record has its
//! progress, so the work survives any crash. Two gateways that take one container only waste work.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use rand::seq::SliceRandom;
use sealdex_client::ImportedContainers;
use tokio::time::{Instant, sleep};

use super::splitting::{LocalFile, SplitError, Splitter};
use crate::admission::UserShare;
use crate::context::GatewayState;
use crate::error::{ApiError, ErrorCode};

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
        if start_time.elapsed() > timeout {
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
    let tasks = ids.iter().map(|id| splitter.finish_container(id, None));
    run_all(tasks.collect()).await.map(|()| is_finished)
}

impl Splitter<'_> {
    /// Returns once the members of the container `id` are those of its file. The result is the number
    /// of members of the file that stay deleted, if this call has split it.
    ///
    /// A split that no retry can finish ends as that of a damaged file does, and this returns its error.
    pub async fn finish_container(
        &self,
        id: &str,
        local_file: Option<LocalFile<'_>>,
    ) -> Result<u64, ApiError> {
        let lock = self.state.container_locks.get_lock(id);
        let _guard = lock.lock().await;
        let (client, mut failed_change_id) = (&self.state.client, None);
        loop {
            let error = match Box::pin(self.split_pending_file(id, local_file)).await {
                Ok(deleted_count) => return Ok(deleted_count),
                Err(SplitError::Superseded) => continue,
                Err(SplitError::Failed(error)) => error,
            };
            if !matches!(error.code, ErrorCode::InvalidInput | ErrorCode::TooLarge) {
                return Err(error);
            }
            // Only a second failure is certainly that of the current change.
            let Some(((change_id, _), _)) = client.load_change_progress(id).await? else {
                return Err(error);
            };
            if failed_change_id.replace(change_id) == Some(change_id) {
                client.abandon_split(id, change_id, &error.message).await?;
                return Err(error);
            }
        }
    }
}

/// Finishes the containers that an import or a restore has stored, once it has stored its last line.
pub(crate) async fn finish_imported_containers(
    state: &GatewayState,
    user: UserShare,
    containers: &ImportedContainers,
) -> Result<(), ApiError> {
    let (client, splitter) = (&state.client, Splitter::for_user(state, user));
    let finish_container = async |id: &String| {
        if client.release_imported_change(id, containers.job_id).await? {
            splitter.finish_container(id, None).await?;
        }
        Ok(())
    };
    let finish_all = async {
        let ids = client.list_imported_containers(containers).await?;
        run_all(ids.iter().map(finish_container).collect()).await
    };
    finish_all.await.map_err(|error| error.qualify(true))
}

/// One container's failure does not stop the others.
async fn run_all<T>(tasks: Vec<impl Future<Output = Result<T, ApiError>>>) -> Result<(), ApiError> {
    let results = futures::stream::iter(tasks).buffer_unordered(MAX_CONCURRENT_CONTAINERS);
    results.collect::<Vec<_>>().await.into_iter().try_for_each(|result| result.map(drop))
}
