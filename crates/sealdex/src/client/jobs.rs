//! `sealdex job`.

use anyhow::{Result, ensure};
use reqwest::Method;
use sealdex_api::{JobListResponse, JobResponse};
use serde_json::json;

use super::ConnectionArguments;
use super::background_job::{JobOutput, explain_unknown_job, format_parts, wait_for_job};
use super::output::{escape_text, format_table, print_json, write_output};

#[derive(clap::Args)]
pub struct JobArguments {
    #[command(subcommand)]
    command: JobCommand,
    /// Print the reply as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum JobCommand {
    /// List the running and interrupted jobs
    List {
        /// Also list the recently ended ones
        #[arg(long)]
        all: bool,
    },
    /// Wait until a job has ended, and fail unless it has finished
    Wait { id: u64 },
    /// Stop a job for good. What it has applied stays
    Cancel { id: u64 },
}

pub(super) async fn run_job_command(arguments: JobArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    match arguments.command {
        JobCommand::List { all } => {
            let mut list: JobListResponse = gateway.get_json("/v1/jobs").await?;
            list.jobs.retain(|job| all || job.is_open());
            if arguments.json {
                return print_json(&json!(list));
            }
            let header =
                ["ID", "KIND", "STATUS", "DOCUMENTS", "CREATED", "BY", ""].map(String::from);
            let rows = list.jobs.into_iter().map(|job| {
                let count = job.document_count.map_or("-".into(), |count| count.to_string());
                let user = escape_text(&job.created_by).into_owned();
                let parts = job.part_count.map(|_| format_parts(&job));
                let error = job.error.map(|error| escape_text(&error).into_owned());
                let details = Vec::from_iter(parts.into_iter().chain(error)).join("; ");
                [job.id.to_string(), job.kind, job.status, count, job.created_at, user, details]
            });
            write_output(format_table(&Vec::from_iter([header].into_iter().chain(rows))))
        }
        JobCommand::Wait { id } => {
            let output = if arguments.json { JobOutput::Json } else { JobOutput::Summary };
            wait_for_job(&gateway, id, output, None).await
        }
        JobCommand::Cancel { id } => {
            let path = format!("/v1/jobs/{id}/cancel");
            let reply = gateway.request_json(Method::POST, &path, None).await;
            let job: JobResponse = serde_json::from_value(reply.map_err(explain_unknown_job)?)?;
            ensure!(
                job.status != "finished",
                "job {id} had finished, so all of it has applied\nhint: `sealdex job list` shows the open jobs"
            );
            if arguments.json {
                return print_json(&json!(job));
            }
            write_output(format!("Job {id} is {}. What it has applied stays.\n", job.status))
        }
    }
}
