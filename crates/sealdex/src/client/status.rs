//! `sealdex status`, `verify` and `compact`.

use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use reqwest::Method;
use serde_json::Value;

use super::ConnectionArguments;
use super::output::{
    format_count, format_table, format_value, print_json, start_spinner, write_output,
};

#[derive(clap::Args)]
pub struct ReportArguments {
    /// Print the full report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn print_status(arguments: ReportArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let status = gateway.request_json(Method::GET, "/v1/status", None).await?;
    if arguments.json {
        return print_json(&status);
    }
    let servers = status["servers"].as_array().context("the status has no `servers`")?;
    write_output(format!(
        "{}\n{}",
        format_summary(&status, servers),
        format_servers(&status, servers)
    ))
}

fn format_summary(status: &Value, servers: &[Value]) -> String {
    let count = |value: &Value, noun| format_count(value.as_u64().unwrap_or(0), noun);
    let reachable_count = servers.iter().filter(|server| server["reachable"] == true).count();
    let tolerated_losses = format_value(&status["tolerated_server_losses"]);
    let mut rows = vec![
        (
            "Servers",
            [
                format!("{reachable_count} of {} reachable", servers.len()),
                format!("{tolerated_losses} more can be lost"),
            ],
        ),
        (
            "Documents",
            [
                count(&status["document_count"], "document"),
                count(&status["pair_count"], "keyword pair"),
            ],
        ),
        (
            "Index",
            [count(&status["segment_count"], "segment"), format_bytes(&status["index_bytes"])],
        ),
        (
            "Storage",
            [count(&status["object_count"], "object"), format_bytes(&status["object_bytes"])],
        ),
        (
            "Pending",
            [
                count(&status["tail_operations"], "unsealed update"),
                count(&status["pending_merges"], "merge"),
            ],
        ),
        (
            "Repairing",
            [
                count(&status["repairs"]["segments"], "segment"),
                count(&status["repairs"]["objects"], "object"),
            ],
        ),
    ]
    .into_iter()
    .map(|(label, values)| [label.to_owned(), values.join(", ")])
    .collect::<Vec<_>>();
    let mut task_counts = std::collections::BTreeMap::<_, usize>::new();
    for task in status["active_tasks"].as_array().into_iter().flatten() {
        *task_counts.entry(format_value(task)).or_default() += 1;
    }
    let tasks = task_counts.iter().map(|(task, count)| format!("{count} {task}"));
    rows.push(["Tasks".to_owned(), format_value(&tasks.collect())]);
    for stalled in status["stalled_tasks"].as_array().into_iter().flatten() {
        let task = format_value(&stalled["task"]);
        let description = format!("{task}, no progress for {} s", stalled["idle_seconds"]);
        rows.push(["Stalled".to_owned(), description]);
    }
    if status["restarted_task_count"].as_u64() > Some(0) {
        rows.push(["Restarted".to_owned(), count(&status["restarted_task_count"], "stalled task")]);
    }
    for server in servers.iter().filter(|server| server["last_failed_check"].is_string()) {
        let label = if server["quarantined"] == true { "QUARANTINED" } else { "Warning" };
        let checks = count(&server["failed_checks"], "check");
        let reason = format_value(&server["last_failed_check"]);
        rows.push([
            label.to_owned(),
            format!("server {} failed {checks}: {reason}", server["number"]),
        ]);
    }
    if status["membership_change_pending"] == true {
        rows.push(["Membership", "a change is in progress"].map(str::to_owned));
    }
    format_table(&rows)
}

fn format_servers(status: &Value, servers: &[Value]) -> String {
    let header = ["SERVER", "ADDRESS", "STATE", "REACHABLE", "SEGMENTS", "DISK"];
    let mut rows = vec![header.map(str::to_owned)];
    rows.extend(servers.iter().map(|server| {
        let role = if server["number"] == status["leader"] { ", leader" } else { "" };
        [
            server["number"].to_string(),
            format_value(&server["address"]),
            format_value(&server["state"]) + role,
            if server["reachable"] == true { "yes" } else { "NO" }.to_owned(),
            format_value(&server["segment_count"]),
            format_bytes(&server["disk_bytes"]),
        ]
    }));
    format_table(&rows)
}

fn format_bytes(value: &Value) -> String {
    value.as_u64().map_or("unknown".to_owned(), |bytes| HumanBytes(bytes).to_string())
}

pub(super) async fn verify_cluster(arguments: ReportArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let spinner = start_spinner("Verifying");
    let report = gateway.request_json(Method::POST, "/v1/verify", None).await?;
    spinner.finish_and_clear();
    let problems = report["problems"].as_array().context("the report has no `problems`")?;
    let output_result = if arguments.json {
        print_json(&report)
    } else if problems.is_empty() {
        write_output(format!("No problems found in {:.1?}.\n", spinner.elapsed()))
    } else {
        problems.iter().try_for_each(|problem| write_output(format_value(problem) + "\n"))
    };
    ensure!(
        problems.is_empty(),
        "found {}\nhint: `sealdex status` shows the repairs; verify again when they are finished",
        format_count(problems.len() as u64, "problem")
    );
    output_result
}

pub(super) async fn compact_cluster(connection: ConnectionArguments) -> Result<()> {
    let gateway = connection.connect()?;
    let spinner = start_spinner("Compacting");
    gateway.request_json(Method::POST, "/v1/compact", None).await?;
    spinner.finish_and_clear();
    write_output(format!("Compacted in {:.1?}.\n", spinner.elapsed()))
}
