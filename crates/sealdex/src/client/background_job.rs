//! Starts a backup, a restore or a verification that the gateways run, and waits for its end.

use std::convert::identity;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use reqwest::{Method, Response};
use sealdex_api::{BackupJobResult, ErrorCode, JobResponse, RestoreResponse};
use serde::Serialize;
use serde_json::Value;

use super::GatewayClient;
use super::download::cancel_on_interrupt;
use super::error::has_error_code;
use super::output::{
    escape_text, format_count, format_value, print_json, start_spinner, write_output,
};

/// The time between two requests for the job's status grows between these.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What a command does once the job has started.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum JobOutput {
    Id,
    Summary,
    Json,
}

pub(super) async fn run_job(
    gateway: &GatewayClient,
    path: &str,
    body: &impl Serialize,
    output: JobOutput,
) -> Result<()> {
    let start_time = Some(Instant::now());
    let job: JobResponse = gateway.send_json(Method::POST, path, body).await?;
    match output {
        JobOutput::Id => write_output(format!("{}\n", job.id)),
        JobOutput::Summary | JobOutput::Json => {
            wait_for_job(gateway, job.id, output, start_time).await
        }
    }
}

/// Replaces the hint of `error` if it says that no job has the requested ID.
pub(super) fn explain_unknown_job(error: anyhow::Error) -> anyhow::Error {
    if !has_error_code(&error, ErrorCode::NotFound) {
        return error;
    }
    anyhow::anyhow!(
        "{error:#}\nhint: `sealdex job list --all` shows the open and recently ended jobs that you may see"
    )
}

/// Fails unless the job `id` finishes without finding a problem. It outlasts an outage of all gateways.
pub(super) async fn wait_for_job(
    gateway: &GatewayClient,
    id: u64,
    output: JobOutput,
    start_time: Option<Instant>,
) -> Result<()> {
    let (spinner, path) = (start_spinner("Waiting"), format!("/v1/jobs/{id}"));
    let (mut ended, mut last_warning) = (None, None);
    let poll = async {
        loop {
            let reply = gateway.send_request(0, Method::GET, &path, identity, Response::json).await;
            let warning = match reply {
                Ok(job) if !JobResponse::is_open(&job) => break ended = Some(job),
                Ok(job) => {
                    spinner.set_message(format!("Job {id}: {}", format_parts(&job)));
                    job.error
                }
                Err(error) if error.is_retryable() && gateway.has_connected() => {
                    Some(error.to_string())
                }
                Err(error) => return Err(error.into()),
            };
            if let Some(warning) = warning.filter(|warning| last_warning.as_ref() != Some(warning))
            {
                spinner.suspend(|| {
                    eprintln!("warning: job {id} continues after: {}", escape_text(&warning))
                });
                last_warning = Some(warning);
            }
            tokio::time::sleep(
                (spinner.elapsed() / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL),
            )
            .await;
        }
        Ok(())
    };
    let result = cancel_on_interrupt(poll).await;
    spinner.finish_and_clear();
    if let Err(error) = result {
        if has_error_code(&error, ErrorCode::NotFound) {
            return Err(explain_unknown_job(error));
        }
        bail!(
            "{error:#}\nhint: this does not stop the job; see `sealdex job wait {id}` and `sealdex job cancel {id}`"
        );
    }
    let job = ended.expect("the loop ends with the job");
    if job.status != "finished" {
        let cause = job.error.map(|error| format!(": {}", escape_text(&error))).unwrap_or_default();
        bail!("job {id} has the status {}{cause}", job.status);
    }
    print_result(job, output, start_time.map(|time| time.elapsed()))
}

pub(super) fn format_parts(job: &JobResponse) -> String {
    match job.finished_part_count.zip(job.part_count) {
        Some((finished_count, part_count)) => format!("{finished_count} of {part_count} parts"),
        None if job.document_count.is_none() => "running".to_owned(),
        None => "planning".to_owned(),
    }
}

/// Only the command that has started a job knows how long it took.
fn format_duration(elapsed: Option<Duration>) -> String {
    elapsed.map(|elapsed| format!(" in {elapsed:.1?}")).unwrap_or_default()
}

fn print_result(job: JobResponse, output: JobOutput, elapsed: Option<Duration>) -> Result<()> {
    let duration = format_duration(elapsed);
    let documents = format_count(job.document_count.unwrap_or(0), "document");
    match (&*job.kind, job.result) {
        ("verify", Some(report)) => print_verification(&report, output, elapsed),
        (_, result) if output == JobOutput::Json => print_json(&result.unwrap_or_default()),
        ("restore", Some(result)) => print_restore(&serde_json::from_value(result)?, elapsed),
        ("backup", Some(result)) => {
            let BackupJobResult { stored_document_count, byte_count } =
                serde_json::from_value(result)?;
            eprintln!("The backup holds no key. Restoring it needs this cluster's master key.");
            write_output(format!(
                "Backed up {documents}{duration}, and wrote {} with {stored_document_count} of them.\n",
                indicatif::HumanBytes(byte_count)
            ))
        }
        _ if job.document_count.is_none() => {
            write_output(format!("Job {} has finished.\n", job.id))
        }
        _ => write_output(format!("Job {} has finished, with {documents}.\n", job.id)),
    }
}

pub(super) fn print_restore(reply: &RestoreResponse, elapsed: Option<Duration>) -> Result<()> {
    let duration = format_duration(elapsed);
    for warning in &reply.warnings {
        eprintln!("warning: {warning}");
    }
    write_output(format!(
        "Restored {} and {}{duration}.\n",
        format_count(reply.restored, "document"),
        format_count(reply.api_keys.len() as u64, "API key"),
    ))
}

fn print_verification(report: &Value, output: JobOutput, elapsed: Option<Duration>) -> Result<()> {
    let duration = format_duration(elapsed);
    let problems = report["problems"].as_array().context("the report has no `problems`")?;
    let output_result = if output == JobOutput::Json {
        print_json(report)
    } else if problems.is_empty() {
        write_output(format!("No problems found{duration}.\n"))
    } else {
        problems.iter().try_for_each(|problem| write_output(format_value(problem) + "\n"))
    };
    anyhow::ensure!(
        problems.is_empty(),
        "found {}\nhint: `sealdex status` shows the repairs; verify again when they are finished",
        format_count(problems.len() as u64, "problem")
    );
    output_result
}
