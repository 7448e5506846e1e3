//! `sealdex search`.

use std::ffi::OsString;
use std::io::IsTerminal;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use clap::Parser;
use reqwest::header::{ACCEPT_ENCODING, CONTENT_ENCODING};
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::{Decompressor, ReplyParser, ReplySummary, ZSTD_CODING};
use sealdex_text::extract_words;
use sealdex_text::flat_query::parse_terms;
use serde_json::json;

use super::ConnectionArguments;
use super::output::{escape_text, format_count, write_output};

const EXAMPLE: &str = "sealdex search client:acme 'lease|rent' -draft year:2018..2021";

#[derive(Parser)]
#[command(after_help = format!("Example: {EXAMPLE}"))]
pub struct SearchArguments {
    /// A keyword, an exclusion (-draft), alternatives (a|b) or a range (year:2018..2021)
    #[arg(required = true, allow_hyphen_values = true, value_name = "KEYWORD")]
    terms: Vec<String>,
    /// Print the reply as JSON, with the exact count and the cursor
    #[arg(long)]
    json: bool,
    /// Print at most this many IDs [default: all]
    #[arg(long)]
    limit: Option<usize>,
    /// Continue after the page that returned this cursor
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    /// Include the messages that the servers saw; implies --json
    #[arg(long)]
    trace: bool,
    /// Transfer a large reply compressed. Its length then shows the network more about the IDs
    // It sends as little as a quarter of the bytes, and is off because of that leakage. Turn it on
    // for millions of IDs over a slow, trusted network (`journal/large-replies.md`).
    #[arg(long)]
    compress: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Parses the process's arguments again, so that options may follow terms.
///
/// With `allow_hyphen_values`, clap takes everything after the first term for a term, `--json`
/// too. This pass turns that off and protects each `-word` with a space, which is trimmed later.
pub(super) fn parse_arguments() -> SearchArguments {
    use clap::{CommandFactory, FromArgMatches};
    let arguments = std::env::args_os().skip(1).map(|argument| match argument.to_str() {
        Some(term) if term.starts_with('-') && !term.starts_with("--") && term != "-h" => {
            OsString::from(format!(" {term}"))
        }
        _ => argument,
    });
    let matches = SearchArguments::command()
        .bin_name("sealdex search")
        .mut_arg("terms", |terms| terms.allow_hyphen_values(false))
        .get_matches_from(arguments);
    SearchArguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())
}

pub(super) async fn search_documents(arguments: SearchArguments) -> Result<()> {
    let query = parse_terms(&arguments.terms)
        .map_err(|error| anyhow!("{error}\nhint: an example is `{EXAMPLE}`"))?;
    let body = json!({
        "keywords": query.keywords,
        "any_of": query.any_of,
        "exclude": query.exclude,
        "limit": arguments.limit,
        "cursor": arguments.cursor.as_deref().map(str::trim),
        "trace": arguments.trace,
    });
    let gateway = arguments.connection.connect()?;
    let start_time = Instant::now();
    let accept_encoding = if arguments.compress { ZSTD_CODING } else { "identity" };
    let attach_body =
        |request: RequestBuilder| request.header(ACCEPT_ENCODING, accept_encoding).json(&body);
    let read_reply = |response| read_reply(response, arguments.json || arguments.trace);
    let reply = gateway.send_request(0, Method::POST, "/v1/search", attach_body, read_reply);
    let (output_chunks, reply) = reply.await?.context("invalid search reply")?;
    let elapsed = start_time.elapsed();
    output_chunks.iter().try_for_each(write_output)?;
    if std::io::stderr().is_terminal() {
        eprintln!("{} in {elapsed:.1?}", format_count(reply.count, "document"));
    }
    if let Some(cursor) = reply.cursor {
        eprintln!("hint: for the next page, add --cursor {cursor}");
    }
    if reply.count == 0
        && let Some(keyword) = query.keywords.iter().find(|keyword| is_phrase(keyword))
    {
        eprintln!(
            "hint: {keyword:?} was searched as one whole keyword; to search text, give each word \
             as its own argument, without surrounding punctuation"
        );
    }
    Ok(())
}

/// Returns the command's whole output, so that a failure never prints a partial result.
///
/// The outer error is a failed transfer, which is retried. The inner one is an invalid reply.
async fn read_reply(
    response: Response,
    is_json: bool,
) -> reqwest::Result<Result<(Vec<Bytes>, ReplySummary)>> {
    match format_reply(response, is_json).await.map_err(anyhow::Error::downcast) {
        Ok(output) => Ok(Ok(output)),
        Err(Ok(transfer_error)) => Err(transfer_error),
        Err(Err(error)) => Ok(Err(error)),
    }
}

async fn format_reply(mut response: Response, is_json: bool) -> Result<(Vec<Bytes>, ReplySummary)> {
    let mut decompressor = Decompressor::new(response.headers().get(CONTENT_ENCODING))?;
    let (mut parser, mut output_chunks) = (ReplyParser::default(), Vec::new());
    let append_line = |lines: &mut String, id: &str| {
        if !is_json {
            lines.push_str(&escape_text(id));
            lines.push('\n');
        }
    };
    while let Some(chunk) = response.chunk().await? {
        let json = decompressor.decompress_chunk(chunk)?;
        let mut lines = String::with_capacity(if is_json { 0 } else { json.len() });
        parser.parse_chunk(&json, |id| append_line(&mut lines, id));
        output_chunks.push(if is_json { json } else { lines.into() });
    }
    let mut lines = String::from(if is_json { "\n" } else { "" });
    let summary = parser.finish_reply(|id| append_line(&mut lines, id))?;
    output_chunks.push(lines.into());
    Ok((output_chunks, summary))
}

/// Whether `keyword` is neither a label such as `client:acme` nor a word that text can have.
fn is_phrase(keyword: &String) -> bool {
    !keyword.contains(':') && !extract_words(keyword).contains(keyword)
}
