//! `sealdex report`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use reqwest::Method;
use sealdex_api::{HitCounts, ReportCounts, TermReportBody, TermReportResponse, escape_formulas};

use super::ConnectionArguments;
use super::by_query::{check_query_option, parse_query_option};
use super::output::{
    escape_text, format_count, format_table, print_json, start_spinner, write_output,
};
use super::term_list::read_term_list;

const COLUMN_COUNT: usize = 7;
const GROUP_COLUMN: usize = 1;
const ERROR_COLUMN: usize = 6;

#[derive(clap::Args)]
pub struct ReportArguments {
    /// A file with a query on each line, or a table with a column `term`; `-` is standard input
    #[arg(long, value_name = "FILE")]
    terms: PathBuf,
    /// Search only the documents that match this query, such as matter:1042
    #[arg(long, allow_hyphen_values = true, value_parser = parse_query_option)]
    query: Option<String>,
    /// Also count for each value of this label field, such as custodian or date.year
    #[arg(long, value_name = "FIELD")]
    group_by: Option<String>,
    /// Let every word of the terms match its other forms
    #[arg(long)]
    stemming: bool,
    /// The language of those forms [default: english]
    #[arg(long, value_parser = ["english", "french", "german", "spanish"], ignore_case = true)]
    language: Option<String>,
    /// Count equal files and messages once, in the group of each copy
    #[arg(long, alias = "dedupe")]
    deduplicate: bool,
    /// Print CSV for a spreadsheet
    #[arg(long)]
    csv: bool,
    /// Print the reply as JSON
    #[arg(long, conflicts_with = "csv")]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub(super) async fn print_report(arguments: ReportArguments) -> Result<()> {
    let ReportArguments {
        terms: path,
        query,
        group_by,
        stemming,
        language,
        deduplicate,
        csv,
        json,
        connection,
    } = arguments;
    let read_list = || match path == Path::new("-") {
        true => read_term_list(std::io::stdin()),
        false => read_term_list(std::fs::File::open(&path)?),
    };
    let list = read_list().with_context(|| format!("cannot read {}", path.display()))?;
    for line in &list.skipped_lines {
        eprintln!(
            "note: {line:?} is taken for a title, and not searched; to search it, move it to the end of the list"
        );
    }
    query.as_deref().map(check_query_option).transpose()?;
    let body = TermReportBody {
        terms: list.terms,
        query,
        group_by,
        stemming: stemming.then_some(true),
        language,
        deduplicate,
    };
    let spinner = start_spinner("searching");
    let report: TermReportResponse =
        connection.connect()?.send_json(Method::POST, "/v1/term-report", &body).await?;
    spinner.finish_and_clear();
    match (json, csv) {
        (true, _) => print_json(&serde_json::to_value(&report)?)?,
        (_, true) => write_output(format_csv(&report, body.group_by.as_deref())?)?,
        _ => write_output(format_text(&report, body.group_by.as_deref()))?,
    }
    let error_count = report.terms.iter().filter(|row| row.error.is_some()).count();
    ensure!(
        error_count == 0,
        "{} of {} failed, so the total and the unique hits are those of the others\nhint: correct each term that has an error in its row",
        HumanCount(error_count as u64),
        format_count(report.terms.len() as u64, "term"),
    );
    Ok(())
}

/// Returns a header, and rows in which `format_number` has written the counts.
fn list_rows(
    report: &TermReportResponse,
    field: Option<&str>,
    format_number: fn(u64) -> String,
) -> Vec<[String; COLUMN_COUNT]> {
    let header = [
        "term",
        field.unwrap_or_default(),
        "documents",
        "hits",
        "unique_hits",
        "hits_with_families",
        "error",
    ];
    let mut rows = vec![header.map(str::to_owned)];
    let terms =
        report.terms.iter().map(|row| (&*row.term, row.counts.as_ref(), row.error.as_deref()));
    for (term, counts, error) in terms.chain([("(Any term)", Some(&report.total), None)]) {
        let Some(ReportCounts { all, groups }) = counts else {
            rows.push([term, "", "", "", "", "", error.unwrap_or_default()].map(str::to_owned));
            continue;
        };
        // A label is in lower case, so no value can be mistaken for these.
        let groups =
            groups.iter().map(|group| (group.value.as_deref().unwrap_or("(None)"), &group.counts));
        for (value, counts) in [("(All)", all)].into_iter().chain(groups) {
            let HitCounts { document_count, hits, unique_hits, hits_with_families } = *counts;
            let [documents, hits, unique, families] =
                [document_count, hits, unique_hits, hits_with_families].map(format_number);
            rows.push([
                term.into(),
                value.into(),
                documents,
                hits,
                unique,
                families,
                String::new(),
            ]);
        }
    }
    rows
}

fn format_csv(report: &TermReportResponse, field: Option<&str>) -> Result<Vec<u8>> {
    // Without a BOM, Excel assumes the system's legacy encoding.
    let mut writer = csv::Writer::from_writer("\u{feff}".as_bytes().to_vec());
    for row in list_rows(report, field, |number| number.to_string()) {
        let cells =
            row.iter().enumerate().filter(|&(column, _)| column != GROUP_COLUMN || field.is_some());
        writer.write_record(cells.map(|(_, cell)| escape_formulas(cell)))?;
    }
    Ok(writer.into_inner()?)
}

fn format_text(report: &TermReportResponse, field: Option<&str>) -> String {
    let mut rows = list_rows(report, field, |number| HumanCount(number).to_string());
    let has_error = report.terms.iter().any(|row| row.error.is_some());
    if !has_error {
        rows[0][ERROR_COLUMN].clear();
    }
    for row in &mut rows {
        row.iter_mut().for_each(|cell| *cell = escape_text(cell).into_owned());
        if field.is_none() {
            row[GROUP_COLUMN].clear();
        }
    }
    format_table(&rows)
}
