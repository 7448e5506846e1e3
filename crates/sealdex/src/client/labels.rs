//! `sealdex label`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use futures::StreamExt;
use reqwest::Method;
use sealdex_api::{
    ChangeResponse, ErrorCode, PatchBody, PatchResponse, UpdateByQueryBody, UpdateByQueryResponse,
};

use super::ConnectionArguments;
use super::by_query::{check_query_option, print_dry_run};
use super::error::has_error_code;
use super::gateway::{GatewayClient, build_document_path};
use super::label_table::{LabelRow, read_label_table};
use super::output::{escape_text, format_count, format_value, write_output};

const MAX_CONCURRENT_ROWS: usize = 64;

#[derive(clap::Args)]
#[command(group(ArgGroup::new("change").required(true).multiple(true)))]
pub struct LabelArguments {
    /// Exact document IDs
    #[arg(required_unless_present_any = ["query", "csv"], value_name = "ID")]
    ids: Vec<String>,
    /// Change every document that matches this query
    #[arg(long, conflicts_with = "ids", allow_hyphen_values = true, value_parser = super::by_query::parse_query_option)]
    query: Option<String>,
    /// List the documents that the query selects, and change nothing
    #[arg(long, requires = "query", conflicts_with = "ids")]
    dry_run: bool,
    /// With --query, also select the message and all attachments of each match
    #[arg(long, requires = "query", conflicts_with_all = ["ids", "csv"])]
    include_family: bool,
    /// A label to add; may be repeated
    #[arg(long, group = "change", value_name = "LABEL", value_parser = sealdex_text::parse_typed_label)]
    add: Option<Vec<String>>,
    /// A label to remove; may be repeated
    #[arg(long, group = "change", value_name = "LABEL")]
    remove: Option<Vec<String>>,
    /// Add the labels of a table with a header such as id,client,matter; `-` is standard input
    #[arg(long, group = "change", conflicts_with_all = ["ids", "query", "dry_run", "add", "remove"], value_name = "FILE")]
    csv: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn change_labels(arguments: LabelArguments) -> Result<()> {
    let LabelArguments {
        ids,
        query,
        dry_run,
        include_family,
        add: add_keywords,
        remove: remove_keywords,
        csv,
        connection,
    } = arguments;
    let gateway = connection.connect()?;
    if let Some(path) = csv {
        return add_table_labels(&gateway, &path).await;
    }
    if let Some(query) = query {
        check_query_option(&query)?;
        let body =
            UpdateByQueryBody { query, add_keywords, remove_keywords, include_family, dry_run };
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
        let labels = match keywords {
            Some(keywords) => format_value(&keywords.into()),
            None => "changed; the reply with its labels was lost".to_owned(),
        };
        // Unlike `write_output`, this does not end the command if standard output is closed.
        println!("{}: {labels}", escape_text(&id));
    }
    Ok(())
}

async fn add_table_labels(gateway: &GatewayClient, path: &Path) -> Result<()> {
    let read_rows = || match path == Path::new("-") {
        true => read_label_table(std::io::stdin()),
        false => read_label_table(std::fs::File::open(path)?),
    };
    let rows = read_rows().with_context(|| format!("cannot read {}", path.display()))?;
    let (unlabeled_rows, rows): (Vec<_>, Vec<_>) =
        rows.into_iter().partition(|row| row.labels.is_empty());
    for LabelRow { number, id, .. } in unlabeled_rows {
        ensure!(
            gateway.find_document(0, &id).await?.is_some(),
            "cannot read {}: row {number}: {id:?} is one cell, and no document has that ID\n\
             hint: separate the cells of each row like those of the header, or remove the row",
            path.display()
        );
    }
    let add_labels = async |row: &LabelRow| {
        let body = PatchBody { add_keywords: Some(row.labels.clone()), remove_keywords: None };
        let path = build_document_path(&row.id, "")?;
        gateway.send_json::<PatchResponse>(Method::PATCH, &path, &body).await
    };
    let mut results = futures::stream::iter(&rows)
        .map(async |row| (&row.id, add_labels(row).await))
        .buffered(MAX_CONCURRENT_ROWS);
    let row_errors = [ErrorCode::NotFound, ErrorCode::Forbidden, ErrorCode::OnHold];
    let mut failure_count = 0;
    while let Some((id, result)) = results.next().await {
        let Err(error) = result else { continue };
        if !row_errors.iter().any(|&code| has_error_code(&error, code)) {
            return Err(error.context(format!("stopped at {id:?}")));
        }
        eprintln!("failed: {}: {}", escape_text(id), escape_text(&error.to_string()));
        failure_count += 1;
    }
    println!("Added the labels of {}.", format_count(rows.len() as u64 - failure_count, "row"));
    ensure!(
        failure_count == 0,
        "{} failed\nhint: see the lines above; IDs are exact, and a second run adds nothing twice",
        format_count(failure_count, "row")
    );
    Ok(())
}
