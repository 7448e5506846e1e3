//! `sealdex status`, `verify` and `compact`.

use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use reqwest::Method;
use serde_json::Value;

use super::ConnectionArguments;
use super::background_job::{JobOutput, run_job};
use super::key_rotation::format_key_status;
use super::output::{
    format_count, format_table, format_value, print_json, start_spinner, write_output,
};

/// An earlier wait is only in the JSON.
const MAX_WAIT_AGE_SECONDS: u64 = 600;

#[derive(clap::Args)]
pub struct ReportArguments {
    /// Print the full report as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct StatusArguments {
    /// Also fail if the cluster has no leader, a segment has no usable replica or owner, or no more servers can be lost
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    report: ReportArguments,
}

pub(super) async fn print_status(StatusArguments { check, report }: StatusArguments) -> Result<()> {
    let gateway = report.connection.connect()?;
    let status = gateway.request_json(Method::GET, "/v1/status", None).await?;
    let servers = status["servers"].as_array().context("the status has no `servers`")?;
    let output_result = if report.json {
        print_json(&status)
    } else {
        let summary = format_summary(&status, servers);
        write_output(
            [summary, format_servers(&status, servers), format_gateways(&status)].join("\n"),
        )
    };
    if check {
        ensure!(!status["leader"].is_null(), "the cluster has no leader");
        ensure!(status["unavailable_segment_count"] == 0, "a segment has no usable replica");
        ensure!(
            status["gateway_index"]["ownerless_segment_count"].as_u64().unwrap_or(0) == 0,
            "no reachable gateway holds the index of a segment"
        );
        ensure!(
            status["tolerated_server_losses"].as_u64() > Some(0),
            "no more servers can be lost"
        );
    }
    output_result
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
                match &status["document_count"] {
                    Value::Null => "unknown".into(),
                    document_count => count(document_count, "document"),
                },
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
            "Contents",
            [
                format!(
                    "{} with {} dead",
                    format_bytes(&status["contents"]["stored_bytes"]),
                    format_bytes(&status["contents"]["dead_bytes"])
                ),
                format!(
                    "written {:.2} times",
                    status["contents"]["write_amplification"].as_f64().unwrap_or(1.0)
                ),
            ],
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
    if let Some(index) = status.get("gateway_index") {
        rows.extend(format_gateway_index(index));
    }
    if let Ok(key_status) = serde_json::from_value(status["master_key"].clone()) {
        rows.push(["Master key".to_owned(), format_key_status(&key_status)]);
    }
    if let Some(outdated) = status.get("outdated_document_count").filter(|&value| value != 0) {
        let text = match outdated {
            Value::Null => {
                "in progress; counting the outdated documents timed out or failed".to_owned()
            }
            _ => format!(
                "{} left; some searches wait for them",
                count(outdated, "outdated document")
            ),
        };
        rows.push(["Reindexing".to_owned(), text]);
    }
    if status["unexpanded_container_count"].as_u64().is_some_and(|remaining| remaining > 0) {
        let remaining = count(&status["unexpanded_container_count"], "container");
        let text = format!("{remaining} left; deletions and exports by query may wait for them");
        rows.push(["Expanding".to_owned(), text]);
    }
    if status["rebalancing"]["object_count"].as_u64().is_some_and(|remaining| remaining > 0) {
        let remaining = count(&status["rebalancing"]["object_count"], "object");
        let size = format_bytes(&status["rebalancing"]["object_bytes"]);
        rows.push(["Rebalancing".to_owned(), format!("{remaining} left, {size}")]);
    }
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
    for failing in status["failing_tasks"].as_array().into_iter().flatten() {
        let mut text = format_value(&failing["task"]);
        text.extend(failing["item"].as_str().map(|item| format!(" of {item:?}")));
        text += &format!(", {} in a row", count(&failing["failure_count"], "failure"));
        text.extend(
            failing
                .get("error")
                .filter(|error| !error.is_null())
                .map(|error| format!(": {}", format_value(error))),
        );
        rows.push(["Failing".to_owned(), text]);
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
    for server in servers {
        if let Some(fault) = server["fault"].as_str() {
            rows.push(["Warning".to_owned(), format!("server {} {fault}", server["number"])]);
        } else if server["nearly_full"] == true {
            let text = "is nearly full, and refuses copies of segments and rebalanced fragments";
            rows.push(["Warning".to_owned(), format!("server {} {text}", server["number"])]);
        }
    }
    rows.extend(format_waits("this gateway", status));
    for server in servers {
        rows.extend(format_waits(&format!("server {}", server["number"]), server));
    }
    let waiting_servers = status["waiting_servers"].as_array().into_iter().flatten();
    rows.extend(waiting_servers.map(|wait| ["WAITING".to_owned(), format_value(&wait["message"])]));
    if status["waiting_servers"].get(0).is_some() {
        let hint = "start those; if they are gone for good, see `sealdex node accept-loss --help`";
        rows.push(["", hint].map(str::to_owned));
    }
    if let Some(is_tolerated) = status["tolerates_zone_loss"].as_bool() {
        let text =
            if is_tolerated { "any one can be lost" } else { "the loss of one can stop searches" };
        rows.push(["Zones", text].map(str::to_owned));
    }
    if status["log_forked"] == true {
        rows.push(
            ["FORKED", "the servers have shown another gateway a different log"].map(str::to_owned),
        );
    }
    if status["membership_change_pending"] == true {
        rows.push(["Membership", "a change is in progress"].map(str::to_owned));
    }
    format_table(&rows)
}

/// Returns a row for each reason for which `process` waits, or has recently waited, for long.
fn format_waits(name: &str, process: &Value) -> Vec<[String; 2]> {
    let format_row = |waits: &Value| {
        let (seconds, age_seconds) = (waits["seconds"].as_f64()?, waits["age_seconds"].as_u64()?);
        let text = format!("{name}, {seconds:.1} s for {}", waits["description"].as_str()?);
        match waits["running_count"].as_u64()? {
            0 if age_seconds > MAX_WAIT_AGE_SECONDS => None,
            0 => Some(["Waited".to_owned(), format!("{text}, {age_seconds} s ago")]),
            count => {
                Some(["Waiting".to_owned(), format!("{text} ({})", format_count(count, "wait"))])
            }
        }
    };
    process["long_waits"].as_array().into_iter().flatten().filter_map(format_row).collect()
}

fn format_gateway_index(index: &Value) -> Vec<[String; 2]> {
    let count = |name, noun| format_count(index[name].as_u64().unwrap_or(0), noun);
    let [memory, limit, files] =
        ["memory_bytes", "limit_bytes", "file_bytes"].map(|name| format_bytes(&index[name]));
    let mut rows =
        vec![("Gateway index", format!("{memory} of {limit} in memory, {files} in files"))];
    if index["owner_count"] != 0 {
        let (owners, moves) =
            (count("owner_count", "gateway"), count("pending_move_count", "move"));
        let local = count("local_segment_count", "segment");
        rows.push(("Divided", format!("among {owners}, {local} here, {moves} pending")));
    }
    for (name, label, condition) in [
        ("degraded_segment_count", "Warning", "with only one reachable owner"),
        ("single_zone_segment_count", "Warning", "with both owners in one zone"),
        ("ownerless_segment_count", "UNAVAILABLE", "without a reachable owner"),
    ] {
        rows.extend(
            (index[name] != 0).then(|| (label, format!("{} {condition}", count(name, "segment")))),
        );
    }
    rows.into_iter().map(|(label, text)| [label.to_owned(), text]).collect()
}

fn format_servers(status: &Value, servers: &[Value]) -> String {
    let zone_header = if status["tolerates_zone_loss"].is_null() { "" } else { "ZONE" };
    let header = [
        "SERVER",
        "ADDRESS",
        "STATE",
        "REACHABLE",
        "SEGMENTS",
        "DISK",
        "FREE",
        "FSYNC",
        zone_header,
    ];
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
            format_bytes(&server["free_disk_bytes"]),
            server["last_log_sync_seconds"]
                .as_f64()
                .filter(|&seconds| seconds > 0.0)
                .map_or("unknown".to_owned(), |seconds| format!("{:.1} ms", 1e3 * seconds)),
            server["zone"].as_str().unwrap_or_default().to_owned(),
        ]
    }));
    format_table(&rows)
}

fn format_gateways(status: &Value) -> String {
    let is_divided = status["gateway_index"]["owner_count"].as_u64() > Some(0);
    let share_header = if is_divided { "OWNS" } else { "" };
    let mut rows = vec![["GATEWAY", "URL", "SEEN AT", "STATE", share_header].map(str::to_owned)];
    rows.extend(status["gateways"].as_array().into_iter().flatten().map(|gateway| {
        let state = match [&gateway["revoked"], &gateway["active"]].map(|flag| flag == true) {
            [true, true] => "revoked, still connecting",
            [true, false] => "revoked",
            _ if gateway["current"] == true => "active, this one",
            [false, true] if gateway["reachable"] == false => "active, NOT REACHABLE from this one",
            [false, true] => "active",
            [false, false] => "INACTIVE",
        };
        let format_field = |name| {
            gateway[name].as_str().map_or("unknown".into(), |_| format_value(&gateway[name]))
        };
        let share = gateway["owned_segment_count"].as_u64().map_or(String::new(), |count| {
            format!("{}, {}", format_count(count, "segment"), format_bytes(&gateway["index_bytes"]))
        });
        [
            format_field("id"),
            format_field("url"),
            format_field("source_ip"),
            state.to_owned(),
            share,
        ]
    }));
    format_table(&rows)
}

fn format_bytes(value: &Value) -> String {
    value.as_u64().map_or("unknown".to_owned(), |bytes| HumanBytes(bytes).to_string())
}

pub(super) async fn verify_cluster(arguments: ReportArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let output = if arguments.json { JobOutput::Json } else { JobOutput::Summary };
    run_job(&gateway, "/v1/verify-jobs", &Value::Object(Default::default()), output).await
}

pub(super) async fn compact_cluster(connection: ConnectionArguments) -> Result<()> {
    let gateway = connection.connect()?;
    let spinner = start_spinner("Compacting");
    gateway.request_json(Method::POST, "/v1/compact", None).await?;
    spinner.finish_and_clear();
    write_output(format!("Compacted in {:.1?}.\n", spinner.elapsed()))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::format_summary;

    #[test]
    fn reindexing_has_a_row_until_it_is_finished() {
        let summarize_count =
            |count| format_summary(&json!({ "outdated_document_count": count }), &[]);
        assert!(summarize_count(Some(3)).contains("3 outdated documents left"));
        assert!(summarize_count(None).contains("Reindexing"));
        assert!(!summarize_count(Some(0)).contains("Reindexing"));
    }
}
