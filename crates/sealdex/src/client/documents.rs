//! `sealdex get` and `sealdex delete`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use reqwest::Method;
use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;
use serde_json::{Value, json};

use super::ConnectionArguments;
use super::gateway::build_item_path;
use super::output::print_json;
use super::transfer::download_file;

#[derive(clap::Args)]
pub struct GetArguments {
    /// The exact document ID
    id: String,
    /// Write to this file; `-` is standard output
    #[arg(short, long, default_value = "-", value_name = "FILE")]
    output: PathBuf,
    /// Print the keywords, size and type instead of the content
    #[arg(long, conflicts_with = "output")]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct DeleteArguments {
    /// Exact document IDs. An unknown ID is not an error
    #[arg(required = true, value_name = "ID")]
    ids: Vec<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn get_document(arguments: GetArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let suffix = if arguments.json { "" } else { "/content" };
    let path = match arguments.id.as_str() {
        // The URL parser would resolve these path segments.
        id @ ("." | "..") => format!("/v1/documents/-{suffix}?id={id}"),
        id => build_item_path("documents", id)? + suffix,
    };
    let context = || format!("cannot get {:?}", arguments.id);
    if arguments.json {
        print_json(&gateway.request_json(Method::GET, &path, None).await.with_context(context)?)
    } else {
        download_file(&gateway, &path, &arguments.output).await.with_context(context)
    }
}

pub(super) async fn delete_documents(arguments: DeleteArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    for ids in arguments.ids.chunks(MAX_BATCH_OPERATIONS) {
        let operations: Value = ids.iter().map(|id| json!({ "op": "delete", "id": id })).collect();
        let body = json!({ "operations": operations });
        gateway.request_json(Method::POST, "/v1/batch", Some(&body)).await?;
    }
    Ok(())
}
