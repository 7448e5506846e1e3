//! `sealdex audit`.

use anyhow::{Context, Result, ensure};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use sealdex_api::{AuditRetentionBody, AuditRetentionResponse, AuditSummary};

use super::download::{Download, download_chunks};
use super::output::{format_count, write_output};
use super::{ConnectionArguments, GatewayClient};

const RETENTION_PATH: &str = "/v1/audit/retention";

#[derive(clap::Args)]
pub struct AuditArguments {
    #[command(subcommand)]
    command: AuditCommand,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum AuditCommand {
    /// Print the records of all gateways as JSON Lines, in order of time. Fail if any is missing
    Read {
        /// The first UTC date, as YYYY-MM-DD
        #[arg(long, value_name = "DATE")]
        since: Option<String>,
        /// The last UTC date
        #[arg(long, value_name = "DATE")]
        until: Option<String>,
    },
    /// Show or set how long records are kept
    Retention {
        /// Delete the records that are older than this many days, now and from now on
        #[arg(long)]
        days: Option<u32>,
        /// Keep all records from now on
        #[arg(long, conflicts_with = "days")]
        forever: bool,
    },
}

#[derive(serde::Deserialize)]
struct LastLine {
    summary: AuditSummary,
}

pub(super) async fn run_audit_command(arguments: AuditArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let reply: AuditRetentionResponse = match arguments.command {
        AuditCommand::Read { since, until } => return print_records(&gateway, since, until).await,
        AuditCommand::Retention { days: None, forever: false } => {
            gateway.get_json(RETENTION_PATH).await?
        }
        AuditCommand::Retention { days, .. } => {
            gateway.send_json(Method::PUT, RETENTION_PATH, &AuditRetentionBody { days }).await?
        }
    };
    write_output(match reply.days.zip(reply.first_date) {
        Some((days, first_date)) => format!(
            "Audit records are kept for {}, so from {first_date} on.\n",
            format_count(days.into(), "day")
        ),
        None => "All audit records are kept.\n".into(),
    })
}

async fn print_records(
    gateway: &GatewayClient,
    since: Option<String>,
    until: Option<String>,
) -> Result<()> {
    let parameters = [("since", since), ("until", until)].into_iter().filter_map(|(name, date)| {
        Some(format!("{name}={}", utf8_percent_encode(&date?, NON_ALPHANUMERIC)))
    });
    let path = format!("/v1/audit?{}", Vec::from_iter(parameters).join("&"));
    // The last line is the summary, so each line is printed only once another follows it.
    let mut unprinted = Vec::new();
    download_chunks(&Download::new(gateway, &path), |chunk| {
        unprinted.extend(chunk);
        let last_end = unprinted.trim_ascii_end().iter().rposition(|&byte| byte == b'\n');
        write_output(Vec::from_iter(unprinted.drain(..last_end.map_or(0, |index| index + 1))))
    })
    .await?;
    let LastLine { summary } = serde_json::from_slice(&unprinted)
        .context("the audit log is incomplete: its download has no summary")?;
    for problem in &summary.problems {
        eprintln!("gateway {}: {}", problem.gateway, problem.message);
    }
    if summary.unchained_count > 0 {
        let records = format_count(summary.unchained_count, "record");
        eprintln!(
            "warning: no gap would show among {records} of earlier releases or unknown chains"
        );
    }
    ensure!(
        summary.complete,
        "the audit log is incomplete: {}, with at least {} missing\n\
         hint: start the gateways that are down, return archived files, or narrow the dates",
        format_count(summary.problem_count, "problem"),
        format_count(summary.missing_count, "record")
    );
    eprintln!("Read {}. None is missing.", format_count(summary.record_count, "record"));
    Ok(())
}
