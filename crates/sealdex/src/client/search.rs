//! `sealdex search`.

use std::ffi::OsString;
use std::io::IsTerminal;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use clap::Parser;
use reqwest::header::{ACCEPT_ENCODING, CONTENT_ENCODING};
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::{
    Decompressor, HitPart, ReplyParser, ReplySummary, SearchBody, SortKey, ZSTD_CODING,
};
use sealdex_text::query::{join_arguments, parse_query, read_spaced_name};

use super::ConnectionArguments;
use super::by_query::check_query_option;
use super::output::{escape_controls, escape_text, format_count, write_output};
use super::search_output::{format_facets, format_fields, format_hits};

const DEFAULT_HIT_COUNT: usize = 20;
/// A terminal gets only the IDs of a longer page, unless hits are asked for.
const MAX_DEFAULT_HITS: usize = 100;
const EXAMPLE: &str = "sealdex search client:acme 'force majeure' 'indemn*' -draft year:2018..2021";

#[derive(Parser)]
#[command(after_help = format!("Example: {EXAMPLE}"))]
pub struct SearchArguments {
    /// Words, labels, prefixes (indemn*) and operators: AND, OR, NOT, a|b, -draft, w/5, parentheses.
    /// An argument with spaces and no operator is one phrase
    #[arg(required_unless_present_any = ["query", "container", "family"], allow_hyphen_values = true, value_name = "TERM")]
    terms: Vec<String>,
    /// The whole query as one argument, read as `label`, `delete` and `export` read it
    #[arg(long, conflicts_with = "terms", allow_hyphen_values = true)]
    query: Option<String>,
    /// Let every word match its other forms, as lease~ matches leases and leasing
    #[arg(long)]
    stemming: bool,
    /// The language of those forms [default: english]
    #[arg(long, value_parser = ["english", "french", "german", "spanish"], ignore_case = true)]
    language: Option<String>,
    /// Search only the members of this mailbox or archive, or without terms list them
    #[arg(long, value_name = "ID")]
    container: Option<String>,
    /// Also find the message and all attachments of each match
    #[arg(long)]
    include_family: bool,
    /// Print and count equal files and messages once. --hits and --json list all their custodians
    #[arg(long, alias = "dedupe")]
    deduplicate: bool,
    /// Only the family of this message or attachment
    #[arg(long, value_name = "ID")]
    family: Option<String>,
    /// Print the reply as JSON, with the exact count and the cursor
    #[arg(long)]
    json: bool,
    /// Print at most this many matches [default: all IDs, 20 hits, or none beside facets]
    #[arg(long)]
    limit: Option<usize>,
    /// Continue after the page that returned this cursor
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    /// The order: relevance, date (newest first), or a label field such as amount:desc or amount:asc
    #[arg(long, value_name = "KEY", value_parser = |key: &str| SortKey::try_from(key.to_owned()))]
    sort: Option<SortKey>,
    /// Print each match with its labels and best passages [default: with --sort or --limit on a terminal]
    #[arg(long, alias = "excerpts")]
    hits: bool,
    /// Print only IDs, also on a terminal
    #[arg(long, conflicts_with = "hits")]
    ids: bool,
    /// The most passages of each hit [default: 2]
    #[arg(long, value_name = "COUNT", conflicts_with = "ids")]
    excerpt_count: Option<usize>,
    /// Count the commonest values of these label fields, such as client,date.year
    #[arg(long, alias = "facet", value_name = "FIELD", value_delimiter = ',')]
    facets: Vec<String>,
    /// The most values of each facet [default: 100]
    #[arg(long, value_name = "COUNT", requires = "facets")]
    facet_limit: Option<usize>,
    /// List the label fields of the matches. The term '*' matches every document
    #[arg(long)]
    list_fields: bool,
    /// Skip the total, so that a page of a common phrase reads fewer documents
    #[arg(long)]
    no_count: bool,
    /// If nothing matches, do not search for each term by itself to name those that match nothing,
    /// and suggest no spelling
    #[arg(long)]
    no_explain: bool,
    /// After an upgrade, search whole words as the older version read them, instead of waiting
    /// until the files are indexed again
    #[arg(long)]
    allow_outdated: bool,
    /// Include the messages that the servers saw; implies --json
    #[arg(long)]
    trace: bool,
    /// Transfer a large reply compressed. Its length then shows the network more about the IDs
    // It sends as little as a quarter of the bytes, and is off because of that leakage. Turn it on
    // for millions of IDs over a slow, trusted network (`journal/decisions/search/large-replies.md`).
    #[arg(long)]
    compress: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// Parses the process's arguments again, so that options may follow terms.
///
/// With `allow_hyphen_values`, clap takes everything after the first term for a term, `--json`
/// too. This pass turns that off and protects each `-word` with a space, which is trimmed later.
/// The value of an option is joined to it instead.
pub(super) fn parse_arguments() -> SearchArguments {
    use clap::{CommandFactory, FromArgMatches};
    let command = SearchArguments::command();
    let options = command.get_arguments().filter(|option| option.get_action().takes_values());
    let names = options.flat_map(|next| {
        next.get_long().into_iter().chain(next.get_all_aliases().unwrap_or_default())
    });
    let names = Vec::from_iter(names.map(|name| OsString::from(format!("--{name}"))));
    let mut arguments = Vec::<OsString>::new();
    for argument in std::env::args_os().skip(1) {
        let has_hyphen = |term: &&str| term.starts_with('-') && !term.starts_with("--");
        match (argument.to_str().filter(has_hyphen), arguments.last_mut()) {
            (None | Some("-h"), _) => arguments.push(argument),
            (Some(value), Some(option)) if names.contains(option) => {
                option.push(format!("={value}"));
            }
            (Some(term), _) => arguments.push(format!(" {term}").into()),
        }
    }
    let matches = command
        .bin_name("sealdex search")
        .mut_arg("terms", |terms| terms.allow_hyphen_values(false))
        .get_matches_from(arguments);
    SearchArguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())
}

pub(super) async fn search_documents(arguments: SearchArguments) -> Result<()> {
    let add_example = |error| anyhow!("{error}\nhint: an example is `{EXAMPLE}`");
    let query = match arguments.query {
        Some(query) => check_query_option(&query).map(|()| Some(query))?,
        None if arguments.terms.is_empty() => None,
        None => Some(join_arguments(&arguments.terms).map_err(add_example)?),
    };
    query.as_deref().map(parse_query).transpose().map_err(add_example)?;
    let is_json = arguments.json || arguments.trace;
    let is_terminal = std::io::stdout().is_terminal();
    let has_counts = !arguments.facets.is_empty() || arguments.list_fields;
    let is_readable_page = match arguments.limit {
        Some(limit) => limit <= MAX_DEFAULT_HITS,
        None => arguments.sort.is_some(),
    };
    let has_hits = arguments.hits
        || arguments.excerpt_count.is_some()
        || is_readable_page && is_terminal && !is_json && !arguments.ids;
    let default_limit = match has_hits {
        true => Some(DEFAULT_HIT_COUNT),
        false => (has_counts && !is_json && !arguments.ids).then_some(0),
    };
    let body = SearchBody {
        query,
        stemming: arguments.stemming.then_some(true),
        language: arguments.language,
        container_id: arguments.container,
        family_id: arguments.family,
        include_family: arguments.include_family.then_some(true),
        deduplicate: arguments.deduplicate.then_some(true),
        limit: arguments.limit.or(default_limit),
        cursor: arguments.cursor.map(|cursor| cursor.trim().to_owned()),
        count: arguments.no_count.then_some(false),
        sort: arguments.sort,
        include: has_hits.then(|| vec![HitPart::Metadata, HitPart::Excerpts]),
        excerpt_count: arguments.excerpt_count,
        facets: Some(arguments.facets).filter(|fields| !fields.is_empty()),
        facet_limit: arguments.facet_limit,
        list_fields: arguments.list_fields.then_some(true),
        explain: (!arguments.no_explain && !arguments.trace).then_some(true),
        allow_outdated: arguments.allow_outdated.then_some(true),
        trace: arguments.trace.then_some(true),
        ..SearchBody::default()
    };
    let gateway = arguments.connection.connect()?;
    for argument in &arguments.terms {
        // `lease client:acme` is a usual query, so only such a label makes it ambiguous.
        let Some((label, [as_label, as_terms])) = read_spaced_name(argument) else { continue };
        let body = SearchBody { query: Some(label), limit: Some(0), ..SearchBody::default() };
        let attach_body = |request: RequestBuilder| request.json(&body);
        let read_reply = |response| read_reply(response, false);
        let reply = gateway.send_request(0, Method::POST, "/v1/search", attach_body, read_reply);
        let (_, reply) = reply.await?.context("invalid search reply")?;
        ensure!(
            reply.count == Some(0),
            "`{}` may be one label or several terms; write `{as_label}` or `{as_terms}`",
            argument.trim()
        );
    }
    let start_time = Instant::now();
    let accept_encoding = if arguments.compress { ZSTD_CODING } else { "identity" };
    let attach_body =
        |request: RequestBuilder| request.header(ACCEPT_ENCODING, accept_encoding).json(&body);
    let read_reply = |response| read_reply(response, is_json);
    let reply = gateway.send_request(0, Method::POST, "/v1/search", attach_body, read_reply);
    let (output_chunks, reply) = reply.await?.context("invalid search reply")?;
    let elapsed = start_time.elapsed();
    match &reply.hits {
        _ if is_json && is_terminal => {
            write_output(escape_controls(&String::from_utf8_lossy(&output_chunks.concat())))?
        }
        Some(hits) if !is_json => {
            let has_color =
                is_terminal && std::env::var_os("NO_COLOR").is_none_or(|v| v.is_empty());
            write_output(format_hits(
                hits,
                reply.duplicates.as_deref().unwrap_or_default(),
                has_color,
            ))?
        }
        _ => output_chunks.iter().try_for_each(write_output)?,
    }
    if !is_json {
        let facets = body.facets.as_ref().zip(reply.facets.as_ref());
        write_output(
            facets.map(|(names, facets)| format_facets(names, facets)).unwrap_or_default(),
        )?;
        write_output(format_fields(reply.fields.as_deref().unwrap_or_default()))?;
    }
    if let Some(count) = reply.count.filter(|_| std::io::stderr().is_terminal()) {
        eprintln!("{} in {elapsed:.1?}", format_count(count, "document"));
    }
    if let Some(cursor) = reply.cursor {
        eprintln!("hint: for the next page, add --cursor {cursor}");
    }
    for hint in &reply.hints {
        eprintln!("hint: {hint}");
    }
    for term in reply.unmatched_terms.iter().flatten() {
        eprintln!("hint: no document matches {}", escape_text(term));
    }
    if let Some(query) = &reply.suggested_query {
        eprintln!("hint: did you mean {}", escape_text(query));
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
