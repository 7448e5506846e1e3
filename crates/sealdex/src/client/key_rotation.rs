//! `sealdex rotate-key`.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use sealdex_api::KeyStatusResponse;
use serde::Deserialize;

use super::ConnectionArguments;
use super::output::{format_count, start_spinner, write_output};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Deserialize)]
struct StatusResponse {
    master_key: KeyStatusResponse,
}

pub(super) async fn rotate_key(connection: ConnectionArguments) -> Result<()> {
    let gateway = connection.connect()?;
    let reply = gateway.request_json(Method::POST, "/v1/key-rotation", None).await?;
    let mut status: KeyStatusResponse = serde_json::from_value(reply)?;
    let epoch = status.epoch;
    if status.rotating {
        eprintln!("The gateways are rotating the key. They go on if you interrupt this command.");
    } else {
        eprintln!(
            "warning: no rotation was started, because the one to the installed key has finished."
        );
    }
    let spinner = start_spinner("");
    // A gateway that cannot reach the servers reports an earlier epoch.
    while status.rotating || status.epoch < epoch {
        spinner.set_message(format_key_status(&status));
        tokio::time::sleep(POLL_INTERVAL).await;
        status = gateway.get_json::<StatusResponse>("/v1/status").await?.master_key;
    }
    spinner.finish_and_clear();
    write_output(format!(
        "The rotation to key {} is finished. Remaining steps:\n\n\
         1. Take a full backup.\n\
         2. Rename next-master.key to master.key in the deployment directory and in each\n   \
            gateway's bundle, and restart the gateways one at a time. With `sealdex local`,\n   \
            rename it in the cluster's directory and restart that command.\n\
         3. Destroy the offline copies of the old key once no backup needs it.\n",
        status.key_id
    ))
}

pub(super) fn format_key_status(status: &KeyStatusResponse) -> String {
    let state = match (status.rotating, status.remaining_run_count) {
        (true, 0) => ", rotating: finishing".to_owned(),
        (true, count) => format!(", rotating: {} left", format_count(count as u64, "run")),
        (false, _) if status.epoch > 0 => format!(", rotation {} finished", status.epoch),
        (false, _) => String::new(),
    };
    let next = status.next_key_id.as_ref().map(|id| format!(", next key {id} installed"));
    format!("{}{state}{}", status.key_id, next.unwrap_or_default())
}
