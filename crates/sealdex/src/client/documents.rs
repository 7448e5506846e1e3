//! `sealdex get`, `sealdex delete` and `sealdex release-container`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use indicatif::HumanCount;
use reqwest::Method;
use sealdex_api::{
    BatchBody, BatchOperation, BatchResponse, ChangeResponse, DeleteByQueryBody,
    DeleteByQueryResponse, UpdateResponse,
};
use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;

use super::ConnectionArguments;
use super::by_query::{check_query_option, print_dry_run};
use super::download::{Download, write_download};
use super::gateway::build_document_path;
use super::output::{escape_text, format_count, print_json, write_output};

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
#[command(group(clap::ArgGroup::new("confirmation").multiple(true)))]
pub struct DeleteArguments {
    /// Exact document IDs. An unknown ID gets a warning
    #[arg(required_unless_present = "query", value_name = "ID")]
    ids: Vec<String>,
    /// Delete every document that matches this query
    #[arg(long, conflicts_with = "ids", requires = "confirmation", allow_hyphen_values = true, value_parser = super::by_query::parse_query_option)]
    query: Option<String>,
    /// Delete nothing unless the query selects exactly this many documents
    #[arg(
        long,
        group = "confirmation",
        requires = "query",
        conflicts_with = "ids",
        value_name = "COUNT"
    )]
    expected_count: Option<u64>,
    /// List the documents that the query selects, and change nothing
    #[arg(long, requires = "query", conflicts_with = "ids", group = "confirmation")]
    dry_run: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct ReleaseArguments {
    /// The exact ID of a mailbox or an archive
    id: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn release_container(arguments: ReleaseArguments) -> Result<()> {
    let path = build_document_path(&arguments.id, "/release")?;
    let gateway = arguments.connection.connect()?;
    let UpdateResponse { id, .. } = gateway.send_json(Method::POST, &path, &()).await?;
    write_output(format!("Released the members of {}.\n", escape_text(&id)))
}

pub(super) async fn get_document(arguments: GetArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    let suffix = if arguments.json { "" } else { "/content" };
    let path = build_document_path(&arguments.id, suffix)?;
    let context = || format!("cannot get {:?}", arguments.id);
    if arguments.json {
        print_json(&gateway.request_json(Method::GET, &path, None).await.with_context(context)?)
    } else {
        write_download(&Download::new(&gateway, &path), &arguments.output)
            .await
            .with_context(context)
    }
}

pub(super) async fn delete_documents(arguments: DeleteArguments) -> Result<()> {
    let gateway = arguments.connection.connect()?;
    if let Some(query) = arguments.query {
        check_query_option(&query)?;
        let DeleteArguments { expected_count, dry_run, .. } = arguments;
        let body = DeleteByQueryBody { query, expected_count, dry_run };
        return match gateway.send_json(Method::POST, "/v1/delete-by-query", &body).await? {
            ChangeResponse::DryRun(reply) => print_dry_run(reply, "delete"),
            ChangeResponse::Applied(DeleteByQueryResponse { deleted }) => {
                write_output(format!("Deleted {}.\n", format_count(deleted, "document")))
            }
        };
    }
    let mut ids = arguments.ids;
    ids.sort_unstable();
    ids.dedup();
    let mut deleted_count = Some(0);
    let given = format_count(ids.len() as u64, "document");
    for (index, ids) in ids.chunks(MAX_BATCH_OPERATIONS).enumerate() {
        let operations = ids.iter().cloned().map(BatchOperation::new_delete).collect();
        let body = BatchBody { operations, report_missing: true };
        let mut result = gateway.send_json(Method::POST, "/v1/batch", &body).await;
        if index > 0 {
            result = result.with_context(|| {
                let count = deleted_count.map_or_else(
                    || format!("up to {}", HumanCount((index * MAX_BATCH_OPERATIONS) as u64)),
                    |count| HumanCount(count as u64).to_string(),
                );
                format!("stopped after deleting {count} of {given}")
            });
        }
        let BatchResponse { missing, .. } = result?;
        for id in missing.iter().flatten() {
            eprintln!("warning: {}: no document has this ID", escape_text(id));
        }
        deleted_count =
            deleted_count.zip(missing).map(|(count, missing)| count + ids.len() - missing.len());
    }
    write_output(match deleted_count {
        Some(count) => format!("Deleted {} of {given}.\n", HumanCount(count as u64)),
        None => format!("Deleted up to {given}; the reply with their number was lost.\n"),
    })
}
