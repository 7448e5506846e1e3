//! Lists and cancels durable jobs.

use std::time::{Duration, UNIX_EPOCH};

use axum::extract::Request;
use sealdex_api::access::Permission;
use sealdex_api::{JobListResponse, JobResponse};
use sealdex_client::{JobStatus, JobSummary};
use sealdex_protocol::job::JobOutcome;

use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::request::read_path_parameter;
use crate::response::respond_with_json;

/// List the caller's open and recently ended jobs. An admin without a wall or a rule sees everyone's
#[utoipa::path(get, path = "/v1/jobs",
    responses((status = 200, description = "The jobs", body = JobListResponse)))]
pub(crate) async fn list_jobs(context: &mut RequestContext, _: Request) -> HandlerResult {
    let jobs = context.state.client.list_jobs(get_required_owner(context).as_deref()).await?;
    Ok(respond_with_json(&JobListResponse { jobs: jobs.into_iter().map(describe_job).collect() }))
}

/// Stop a job for good. What it has applied stays, and its request and every retry get 410
#[utoipa::path(post, path = "/v1/jobs/{id}/cancel", params(("id" = u64, Path)),
    responses((status = 200, description = "The job has ended: its status says how", body = JobResponse)))]
pub(crate) async fn cancel_job(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let text = read_path_parameter(&mut request).await?;
    context.set_audit_target(&text);
    let id = text.parse().map_err(|_| {
        ApiError::invalid_input(format!("the job ID {text:?} must be a decimal number"))
    })?;
    let owner = get_required_owner(context);
    let job = context.state.client.cancel_job(id, owner.as_deref(), context.get_attempt()).await?;
    let job =
        job.ok_or_else(|| ApiError::new(ErrorCode::NotFound, format!("no job has the ID {id}")))?;
    Ok(respond_with_json(&describe_job(job)))
}

/// The counts of another user's job describe documents that a restricted admin may not see.
fn get_required_owner(context: &RequestContext) -> Option<String> {
    let admin_rule = context.state.access.find_restriction(&context.caller, Permission::Admin);
    admin_rule.is_none_or(|rule| !rule.is_empty()).then(|| context.caller.get_job_owner())
}

fn describe_job(job: JobSummary) -> JobResponse {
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
    }
}
