//! Runs the tasks of backups, restores and verifications. Every gateway takes any that is unclaimed.

mod backup;
mod restore;
mod verification;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
pub(crate) use restore::RestoreArguments;
use sealdex_client::{JobKind, JobWorker};
use sealdex_transport::priority::get_core_count;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::context::GatewayState;
use crate::error::{ApiError, ErrorCode};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After a failure, a gateway leaves the job to the others for a time that doubles between these.
const MIN_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(60);

/// For each job whose last task failed here, the delay and its end.
type Backoffs = HashMap<u64, (Duration, Instant)>;

pub(crate) async fn run_jobs(state: Arc<GatewayState>) -> Infallible {
    // A task keeps about two cores busy, and searches need the others.
    let max_task_count = (get_core_count() / 4).clamp(2, 4);
    let (mut tasks, mut backoffs) = (JoinSet::new(), Backoffs::new());
    loop {
        if tasks.len() < max_task_count {
            match claim_next_task(&state, &mut backoffs).await {
                Ok(Some(worker)) => {
                    tasks.spawn(run_task(state.clone(), worker));
                    continue;
                }
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, "cannot claim a task of a job"),
            }
        }
        tokio::select! {
            () = sleep(POLL_INTERVAL) => {}
            Some(Ok((id, has_failed))) = tasks.join_next() => {
                let previous = backoffs.remove(&id);
                let delay = previous.map_or(MIN_BACKOFF, |(delay, _)| MAX_BACKOFF.min(2 * delay));
                backoffs.extend(has_failed.then(|| (id, (delay, Instant::now() + delay))));
            }
        }
    }
}

async fn claim_next_task(
    state: &GatewayState,
    backoffs: &mut Backoffs,
) -> sealdex_client::Result<Option<JobWorker>> {
    let jobs = state.client.list_background_jobs().await?;
    backoffs.retain(|&id, _| jobs.iter().any(|job| job.id == id));
    let due = jobs
        .iter()
        .filter(|job| backoffs.get(&job.id).is_none_or(|(_, end)| *end <= Instant::now()));
    // A long job does not delay a short one, and two gateways seldom choose the same task.
    let candidates = due.filter_map(|job| {
        Some((job.id, job.list_unclaimed_tasks().into_iter().choose(&mut rand::rng())?))
    });
    let Some((id, task)) = candidates.choose(&mut rand::rng()) else { return Ok(None) };
    state.client.claim_job_task(id, task).await
}

/// Returns the ID of the job, and whether the task has failed.
async fn run_task(state: Arc<GatewayState>, worker: JobWorker) -> (u64, bool) {
    let (id, task) = (worker.job.id, worker.task);
    let run = async {
        match worker.job.kind {
            JobKind::Backup => Box::pin(backup::run_task(&state, &worker)).await,
            JobKind::Restore => Box::pin(restore::run_task(&state, &worker)).await,
            JobKind::Verify => Box::pin(verification::run_task(&state.client, &worker)).await,
            kind => Err(ApiError::internal(format!("{kind:?} is no kind of background job"))),
        }
    };
    let error = tokio::select! {
        biased;
        result = run => result.err(),
        () = worker.wait_until_fenced() => return (id, false),
    };
    let Some(error) = error else {
        tracing::info!(job = id, ?task, "finished a task");
        return (id, false);
    };
    tracing::warn!(job = id, ?task, %error, "a task failed");
    // If this fails too, the task runs again.
    _ = match is_permanent(&error) {
        true => worker.fail_job(error.message).await,
        false => worker.record_failure(error.message).await,
    };
    (id, true)
}

/// Whether every gateway would get `error` in every attempt.
fn is_permanent(error: &ApiError) -> bool {
    matches!(
        error.code,
        ErrorCode::InvalidInput
            | ErrorCode::InvalidBackup
            | ErrorCode::AlreadyExists
            | ErrorCode::Forbidden
            | ErrorCode::IdempotencyKeyReused
            | ErrorCode::JobEnded
            | ErrorCode::OnHold
    )
}
