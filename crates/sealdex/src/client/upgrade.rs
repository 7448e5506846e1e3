//! `sealdex upgrade`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use reqwest::Method;
use sealdex_api::UpgradeStatus;
use serde_json::json;

use super::ConnectionArguments;
use super::output::{escape_text, format_table, print_json, write_output};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct UpgradeArguments {
    #[command(subcommand)]
    command: UpgradeCommand,
    /// Print the reply as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum UpgradeCommand {
    /// List the release of each process. Fail unless all are ready, so that the next may be restarted
    Status {
        /// Wait up to this long for all to be ready
        #[arg(long, value_name = "SECONDS", default_value_t = 0)]
        wait: u64,
    },
    /// Switch to the formats of the new release. The previous one cannot run afterwards
    Finalize,
}

pub(super) async fn run_upgrade_command(arguments: UpgradeArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let UpgradeCommand::Status { wait } = arguments.command else {
        let status = gateway.send_json(Method::POST, "/v1/upgrade/finalize", &json!({})).await?;
        return print_status(&status, arguments.json);
    };
    let start_time = Instant::now();
    loop {
        let status: UpgradeStatus = gateway.get_json("/v1/upgrade").await?;
        let unready = status.processes.iter().filter(|process| !process.ready);
        let names = Vec::from_iter(unready.map(|process| &*process.name));
        if names.is_empty() || start_time.elapsed().as_secs() >= wait {
            print_status(&status, arguments.json)?;
            ensure!(
                names.is_empty(),
                "not ready: {}\nhint: restart no other process until it is; `sealdex status` or its log has the cause",
                names.join(", ")
            );
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn print_status(status: &UpgradeStatus, is_json: bool) -> Result<()> {
    if is_json {
        return print_json(&json!(status));
    }
    let rows = status.processes.iter().map(|process| {
        [
            process.name.clone(),
            process.address.clone(),
            escape_text(process.release.as_deref().unwrap_or("-")).into(),
            process.latest_version.map_or("-".into(), |version| version.to_string()),
            if process.ready { "yes" } else { "no" }.into(),
        ]
    });
    let header = ["PROCESS", "ADDRESS", "RELEASE", "VERSION", "READY"].map(String::from);
    let table = format_table(&Vec::from_iter([header].into_iter().chain(rows)));
    let version = status.cluster_version;
    let is_pending = status.processes.iter().any(|process| process.latest_version > Some(version));
    let note = match is_pending {
        true => {
            ", and can still go back. Once all run the new release, run `sealdex upgrade finalize`"
        }
        false => "",
    };
    write_output(format!("{table}\nThe cluster has version {version}{note}.\n"))
}
