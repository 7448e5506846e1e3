//! Runs the tasks of backups, restores and verifications. Every gateway takes any that is unclaimed.

mod backup;
mod restore;
mod verification;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use rand::seq::IteratorRandom;
pub(crate) use restore::RestoreArguments;
use sealdex_client::{JobKind, JobWorker};
use sealdex_transport::panics::catch_panic;
use sealdex_transport::priority::get_core_count;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::context::GatewayState;
use crate::error::{ApiError, ErrorCode};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The name in [`sealdex_client::TaskFailures`]. While a gateway backs off, others may take the job.
const TASK_NAME: &str = "job";

pub(crate) async fn run_jobs(state: Arc<GatewayState>) -> Infallible {
    // A task keeps about two cores busy, and searches need the others.
    let max_task_count = (get_core_count() / 4).clamp(2, 4);
    let mut tasks = JoinSet::new();
    loop {
        if tasks.len() < max_task_count {
            match claim_next_task(&state).await {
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
            Some(_) = tasks.join_next() => {}
        }
    }
}

async fn claim_next_task(state: &GatewayState) -> sealdex_client::Result<Option<JobWorker>> {
    let jobs = state.client.list_background_jobs().await?;
    let failures = state.client.get_task_failures();
    failures.retain_items(TASK_NAME, |id| jobs.iter().any(|job| job.id.to_string() == id));
    let due = jobs.iter().filter(|job| failures.is_due(TASK_NAME, &job.id.to_string()));
    // A long job does not delay a short one, and two gateways seldom choose the same task.
    let candidates = due.filter_map(|job| {
        Some((job.id, job.list_unclaimed_tasks().into_iter().choose(&mut rand::rng())?))
    });
    let Some((id, task)) = candidates.choose(&mut rand::rng()) else { return Ok(None) };
    state.client.claim_job_task(id, task).await
}

async fn run_task(state: Arc<GatewayState>, worker: JobWorker) {
    let (id, task) = (worker.job.id, worker.task);
    let run = async {
        match worker.job.kind {
            JobKind::Backup => Box::pin(backup::run_task(&state, &worker)).await,
            JobKind::Restore => Box::pin(restore::run_task(&state, &worker)).await,
            JobKind::Verify => Box::pin(verification::run_task(&state.client, &worker)).await,
            kind => Err(ApiError::internal(format!("{kind:?} is no kind of background job"))),
        }
    };
    let result = tokio::select! {
        biased;
        result = catch_panic(run.boxed()) => result.unwrap_or_else(|panic| Err(ApiError::internal(panic))),
        () = worker.wait_until_fenced() => return,
    };
    state.client.get_task_failures().record_attempt(TASK_NAME, &id.to_string(), &result);
    let Err(error) = result else { return tracing::info!(job = id, ?task, "finished a task") };
    tracing::warn!(job = id, ?task, %error, "a task failed");
    // If this fails too, the task runs again.
    _ = match is_permanent(&error) {
        true => worker.fail_job(error.message).await,
        false => worker.record_failure(error.message).await,
    };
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
