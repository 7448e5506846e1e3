//! `sealdex time-zone`.

use anyhow::Result;
use reqwest::Method;
use sealdex_api::{TimeZoneBody, TimeZoneResponse};
use serde_json::json;

use super::ConnectionArguments;
use super::output::{format_count, print_json, write_output};

const PATH: &str = "/v1/time-zone";

#[derive(clap::Args)]
pub struct TimeZoneArguments {
    /// The new zone: an IANA name, such as America/New_York
    name: Option<String>,
    /// Print the reply as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn run_time_zone_command(arguments: TimeZoneArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let reply: TimeZoneResponse = match arguments.name {
        Some(time_zone) => {
            gateway.send_json(Method::PUT, PATH, &TimeZoneBody { time_zone }).await?
        }
        None => gateway.get_json(PATH).await?,
    };
    if arguments.json {
        return print_json(&json!(reply));
    }
    if let Some(count @ 1..) = reply.pending_count {
        eprintln!("The gateways have yet to apply it to {}.", format_count(count, "document"));
    }
    write_output(reply.time_zone + "\n")
}
