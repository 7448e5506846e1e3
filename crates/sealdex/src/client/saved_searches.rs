//! `sealdex saved-search`.

use anyhow::Result;
use reqwest::Method;
use sealdex_api::{
    MarkSeenBody, NewMatchesBody, NewMatchesResponse, SaveSearchBody, SavedSearchListResponse,
    SavedSearchResponse,
};
use serde_json::json;

use super::by_query::check_query_option;
use super::gateway::{build_item_path, build_path};
use super::output::{escape_text, format_count, format_table, print_json, write_output};
use super::{ConnectionArguments, GatewayClient};

const COLLECTION: &str = "saved-searches";

#[derive(clap::Args)]
pub struct SavedSearchArguments {
    #[command(subcommand)]
    command: SavedSearchCommand,
    /// Print the reply as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Subcommand)]
enum SavedSearchCommand {
    /// Save a query. Its present matches count as seen
    #[command(alias = "create")]
    Save {
        name: String,
        /// The whole query, as one argument
        query: String,
        /// How many seen matches it can record, up to 100,000 [default: 10,000]
        #[arg(long, value_name = "COUNT")]
        max_matches: Option<u32>,
    },
    /// List your saved searches
    List,
    /// Print the IDs of the matches that you have not seen, and then mark those as seen
    New {
        name: String,
        /// Print at most this many. The others stay new
        #[arg(long)]
        limit: Option<u32>,
        /// Mark none as seen
        #[arg(long)]
        keep_new: bool,
    },
    /// Remove a saved search
    Remove { name: String },
}

pub(super) async fn run_saved_search_command(arguments: SavedSearchArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let (reply, text) = match arguments.command {
        SavedSearchCommand::Save { name, query, max_matches } => {
            check_query_option(&query)?;
            let path = build_item_path(COLLECTION, &name)?;
            let body = SaveSearchBody { query, include_family: false, max_matches };
            let saved: SavedSearchResponse = gateway.send_json(Method::PUT, &path, &body).await?;
            (json!(saved), format!("Saved the search {name:?}.\n"))
        }
        SavedSearchCommand::List => {
            let list: SavedSearchListResponse = gateway.get_json("/v1/saved-searches").await?;
            let mut rows = vec![["NAME", "SEEN", "QUERY"].map(String::from)];
            rows.extend(list.saved_searches.iter().map(
                |SavedSearchResponse { name, seen_at, query, include_family, .. }| {
                    let option = if *include_family { " --include-family" } else { "" };
                    [name, seen_at, &format!("{query}{option}")]
                        .map(|cell| escape_text(cell).into_owned())
                },
            ));
            (json!(list), format_table(&rows))
        }
        SavedSearchCommand::New { name, limit, keep_new } => {
            return print_new_matches(&gateway, &name, limit, keep_new, arguments.json).await;
        }
        SavedSearchCommand::Remove { name } => {
            let path = build_item_path(COLLECTION, &name)?;
            (
                gateway.request_json(Method::DELETE, &path, None).await?,
                format!("Removed the search {name:?}.\n"),
            )
        }
    };
    if arguments.json { print_json(&reply) } else { write_output(text) }
}

/// Marks the matches as seen only after they are written.
async fn print_new_matches(
    gateway: &GatewayClient,
    name: &str,
    limit: Option<u32>,
    keeps_new: bool,
    is_json: bool,
) -> Result<()> {
    let path = build_path("/v1/saved-searches/{name}/new-matches", name)?;
    let NewMatchesResponse { ids, new_count, count, max_matches, receipt } =
        gateway.send_json(Method::POST, &path, &NewMatchesBody { limit }).await?;
    match is_json {
        true => print_json(&json!({ "ids": ids, "new_count": new_count, "count": count }))?,
        false => write_output(String::from_iter(ids.iter().map(|id| escape_text(id) + "\n")))?,
    }
    if count > max_matches.into() {
        eprintln!(
            "warning: the search has {} but records only {max_matches} as seen, so the others stay \
             new; save it again with the same query and a higher --max-matches",
            format_count(count, "document")
        );
    } else if new_count > ids.len() as u64 {
        eprintln!(
            "hint: {} of {new_count} new documents are not listed",
            new_count - ids.len() as u64
        );
    }
    if !keeps_new {
        let (path, body) =
            (build_path("/v1/saved-searches/{name}/seen", name)?, MarkSeenBody { receipt });
        let _: SavedSearchResponse = gateway.send_json(Method::POST, &path, &body).await?;
    }
    Ok(())
}
