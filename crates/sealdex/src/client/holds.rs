//! `sealdex hold`.

use anyhow::Result;
use reqwest::Method;
use sealdex_api::{HoldBody, HoldListResponse, HoldResponse};
use serde_json::json;

use super::ConnectionArguments;
use super::by_query::check_query_option;
use super::gateway::build_item_path;
use super::output::{escape_text, format_count, format_table, print_json, write_output};

#[derive(clap::Args)]
pub struct HoldArguments {
    #[command(subcommand)]
    command: HoldCommand,
    /// Print the reply as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum HoldCommand {
    /// Protect the present and future matches of a query from deletion and replacement
    Create {
        name: String,
        /// The whole query, as one argument
        query: String,
    },
    /// List the holds
    List,
    /// Release a hold
    Release { name: String },
}

pub(super) async fn run_hold_command(arguments: HoldArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let (reply, text) = match arguments.command {
        HoldCommand::Create { name, query } => {
            check_query_option(&query)?;
            let body = HoldBody { name, query, count: !arguments.json };
            let hold: HoldResponse = gateway.send_json(Method::POST, "/v1/holds", &body).await?;
            let coverage = hold.covered_count.map_or(String::new(), |count| {
                format!(" It covers {} now.", format_count(count, "document"))
            });
            (json!(hold), format!("Placed the hold {:?}.{coverage}\n", body.name))
        }
        HoldCommand::List => {
            let list: HoldListResponse = gateway.get_json("/v1/holds").await?;
            let mut rows = vec![["NAME", "CREATED", "BY", "QUERY"].map(String::from)];
            rows.extend(list.holds.iter().map(
                |HoldResponse { name, query, created_by, created_at, .. }| {
                    [name, created_at, created_by, query].map(|cell| escape_text(cell).into_owned())
                },
            ));
            let mut text = format_table(&rows);
            for hold in list.holds.iter().filter(|hold| hold.has_two_meanings) {
                text += &format!(
                    "warning: the query of {:?} had a different meaning in the release that stored it; \
                     the hold covers both the old and the new meaning\n",
                    hold.name
                );
            }
            (json!(list), text)
        }
        HoldCommand::Release { name } => {
            let reply = gateway
                .request_json(Method::DELETE, &build_item_path("holds", &name)?, None)
                .await?;
            (reply, format!("Released the hold {name:?}.\n"))
        }
    };
    if arguments.json { print_json(&reply) } else { write_output(text) }
}
