//! `sealdex label`.

use anyhow::{Context, Result};
use clap::ArgGroup;
use reqwest::Method;
use sealdex_api::{
    ChangeResponse, PatchBody, PatchResponse, UpdateByQueryBody, UpdateByQueryResponse,
};

use super::ConnectionArguments;
use super::by_query::{check_query_option, print_dry_run};
use super::gateway::build_document_path;
use super::output::{escape_text, format_count, format_value, write_output};

#[derive(clap::Args)]
#[command(group(ArgGroup::new("change").required(true).multiple(true)))]
pub struct LabelArguments {
    /// Exact document IDs
    #[arg(required_unless_present = "query", value_name = "ID")]
    ids: Vec<String>,
    /// Change every document that matches this query
    #[arg(long, conflicts_with = "ids", allow_hyphen_values = true)]
    query: Option<String>,
    /// List the documents that the query selects, and change nothing
    #[arg(long, requires = "query", conflicts_with = "ids")]
    dry_run: bool,
    /// A label to add; may be repeated
    #[arg(long, group = "change", value_name = "LABEL")]
    add: Option<Vec<String>>,
    /// A label to remove; may be repeated
    #[arg(long, group = "change", value_name = "LABEL")]
    remove: Option<Vec<String>>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn change_labels(arguments: LabelArguments) -> Result<()> {
    let LabelArguments {
        ids,
        query,
        dry_run,
        add: add_keywords,
        remove: remove_keywords,
        connection,
    } = arguments;
    let gateway = connection.connect()?;
    if let Some(query) = query {
        check_query_option(&query)?;
        let body = UpdateByQueryBody { query, add_keywords, remove_keywords, dry_run };
        let UpdateByQueryResponse { matched, updated } =
            match gateway.send_json(Method::POST, "/v1/update-by-query", &body).await? {
                ChangeResponse::Applied(reply) => reply,
                ChangeResponse::DryRun(reply) => return print_dry_run(reply, "label"),
            };
        let matched = format_count(matched, "document");
        return write_output(format!(
            "{matched} matched. Changed the labels of {}.\n",
            format_count(updated, "document")
        ));
    }
    let body = PatchBody { add_keywords, remove_keywords };
    for id in ids {
        let reply = gateway.send_json(Method::PATCH, &build_document_path(&id, "")?, &body).await;
        let PatchResponse { keywords, .. } = reply.with_context(|| format!("stopped at {id:?}"))?;
        // Unlike `write_output`, this does not end the command if standard output is closed.
        println!("{}: {}", escape_text(&id), format_value(&keywords.into()));
    }
    Ok(())
}
