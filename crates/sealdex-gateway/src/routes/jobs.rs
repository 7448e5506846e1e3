//! Starts, lists and cancels durable jobs.

use std::time::{Duration, UNIX_EPOCH};

use axum::extract::Request;
use sealdex_api::access::Permission;
use sealdex_api::{BackupJobBody, JobListResponse, JobResponse, RestoreJobBody};
use sealdex_client::{Attempt, JobKind, JobStatus, JobSummary};
use sealdex_protocol::job::JobOutcome;

use crate::backup::stored_files::StoreAccess;
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::jobs::RestoreArguments;
use crate::limits::MAX_BACKUP_NAME_BYTES;
use crate::request::{read_json, read_path_parameter};
use crate::response::respond_with_json;

/// List the caller's open and recently ended jobs. An admin without a wall or a rule sees everyone's
#[utoipa::path(get, path = "/v1/jobs",
    responses((status = 200, description = "The jobs", body = JobListResponse)))]
pub(crate) async fn list_jobs(context: &mut RequestContext, _: Request) -> HandlerResult {
    let jobs = context.state.client.list_jobs(get_required_owner(context).as_deref()).await?;
    let jobs = jobs.into_iter().map(|job| describe_job(context, job)).collect();
    Ok(respond_with_json(&JobListResponse { jobs }))
}

/// Get a job, with its progress or its result
#[utoipa::path(get, path = "/v1/jobs/{id}", params(("id" = u64, Path)),
    responses((status = 200, description = "The job", body = JobResponse)))]
pub(crate) async fn get_job(context: &mut RequestContext, request: Request) -> HandlerResult {
    let (id, owner) = (read_job_id(context, request).await?, get_required_owner(context));
    let job = context.state.client.find_job_summary(id, owner.as_deref()).await?;
    respond_with_job(context, id, job)
}

/// Stop a job for good. What it has applied stays, and its request and every retry get 410
#[utoipa::path(post, path = "/v1/jobs/{id}/cancel", params(("id" = u64, Path)),
    responses((status = 200, description = "The job has ended: its status says how", body = JobResponse)))]
pub(crate) async fn cancel_job(context: &mut RequestContext, request: Request) -> HandlerResult {
    let (id, owner) = (read_job_id(context, request).await?, get_required_owner(context));
    let client = &context.state.client;
    let job = client.cancel_job(id, owner.as_deref(), context.get_attempt()).await?;
    respond_with_job(context, id, job)
}

/// Make the gateways write a backup of one snapshot to a store
#[utoipa::path(post, path = "/v1/backup-jobs", request_body = BackupJobBody,
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "The job has started", body = JobResponse)))]
pub(crate) async fn start_backup(context: &mut RequestContext, request: Request) -> HandlerResult {
    let body: BackupJobBody = read_json(context, request.into_body()).await?;
    context.set_audit_target(&body);
    check_backup_name("name", &body.name)?;
    body.since.iter().try_for_each(|since| check_backup_name("since", since))?;
    StoreAccess::open(&context.state, &body.store)?.check_access(&body.name).await?;
    start_job(context, JobKind::Backup, &body).await
}

/// Make the gateways add the documents, holds and access rules of a backup in a store
#[utoipa::path(post, path = "/v1/restore-jobs", request_body = RestoreJobBody,
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "The job has started", body = JobResponse)))]
pub(crate) async fn start_restore(context: &mut RequestContext, request: Request) -> HandlerResult {
    context.caller.check_unrestricted("restore")?;
    // A user who runs the command again sends a new key.
    context.attempt.iter_mut().for_each(Attempt::enable_repeat_detection);
    let body: RestoreJobBody = read_json(context, request.into_body()).await?;
    context.set_audit_target(&body);
    check_backup_name("name", &body.name)?;
    let arguments = RestoreArguments::check_request(&context.state, body).await?;
    start_job(context, JobKind::Restore, &arguments).await
}

/// Make the gateways check every object and segment
#[utoipa::path(post, path = "/v1/verify-jobs", params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "The job has started", body = JobResponse)))]
pub(crate) async fn start_verification(context: &mut RequestContext, _: Request) -> HandlerResult {
    start_job(context, JobKind::Verify, &()).await
}

async fn start_job(
    context: &RequestContext,
    kind: JobKind,
    arguments: &(impl serde::Serialize + Sync),
) -> HandlerResult {
    let client = &context.state.client;
    let id = client.start_background_job(context.get_attempt(), kind, arguments).await?;
    let job = client.find_job_summary(id, None).await;
    respond_with_job(context, id, job.map_err(|error| ApiError::from(error).qualify(true))?)
}

fn check_backup_name(field: &str, name: &str) -> Result<(), ApiError> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if (1..=MAX_BACKUP_NAME_BYTES).contains(&name.len())
        && name.bytes().all(is_allowed)
        && !name.starts_with('.')
    {
        return Ok(());
    }
    Err(ApiError::invalid_input(format!(
        "{field} must have 1 to {MAX_BACKUP_NAME_BYTES} letters, digits, `-`, `_` and `.`, and not begin with `.`"
    )))
}

async fn read_job_id(context: &mut RequestContext, mut request: Request) -> Result<u64, ApiError> {
    let text = read_path_parameter(&mut request).await?;
    context.set_audit_target(&text);
    text.parse().map_err(|_| {
        ApiError::invalid_input(format!("the job ID {text:?} must be a decimal number"))
    })
}

fn respond_with_job(context: &RequestContext, id: u64, job: Option<JobSummary>) -> HandlerResult {
    let job =
        job.ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("no job has the ID {id}")))?;
    Ok(respond_with_json(&describe_job(context, job)))
}

/// The counts of another user's job describe documents that a restricted admin may not see.
fn get_required_owner(context: &RequestContext) -> Option<String> {
    (!is_unrestricted_admin(context)).then(|| context.caller.get_job_owner())
}

fn is_unrestricted_admin(context: &RequestContext) -> bool {
    let admin_rule = context.state.access.find_restriction(&context.caller, Permission::Admin);
    admin_rule.is_some_and(|rule| rule.is_empty())
}

fn describe_job(context: &RequestContext, mut job: JobSummary) -> JobResponse {
    // A backup also has the documents that are hidden from its owner.
    if job.kind == JobKind::Backup && !is_unrestricted_admin(context) {
        (job.document_count, job.part_counts, job.result) = (None, None, None);
    }
    let status = match job.status {
        JobStatus::Running => "running",
        JobStatus::Interrupted => "interrupted",
        JobStatus::Ended(JobOutcome::Finished) => "finished",
        JobStatus::Ended(JobOutcome::Canceled) => "canceled",
        JobStatus::Ended(JobOutcome::Expired) => "expired",
        JobStatus::Ended(JobOutcome::Failed) => "failed",
    };
    let time = UNIX_EPOCH + Duration::from_secs(job.unix_seconds);
    JobResponse {
        id: job.id,
        kind: job.kind.get_name().into(),
        status: status.into(),
        created_by: job.user,
        created_at: humantime::format_rfc3339_seconds(time).to_string(),
        document_count: job.document_count,
        part_count: job.part_counts.map(|(_, part_count)| part_count),
        finished_part_count: job.part_counts.map(|(finished_count, _)| finished_count),
        error: job.error,
        result: job.result.and_then(|json| serde_json::from_str(&json).ok()),
    }
}
