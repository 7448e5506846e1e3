//! `sealdex search`.

use std::borrow::Cow;
use std::ffi::OsString;
use std::io::IsTerminal;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use reqwest::{Method, Response};
use sealdex_text::extract_words;
use sealdex_text::query::parse_terms;
use serde::Deserialize;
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
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Deserialize)]
struct SearchReply<'a> {
    #[serde(borrow)]
    ids: Vec<DocumentId<'a>>,
    count: u64,
    cursor: Option<String>,
}

#[derive(Deserialize)]
struct DocumentId<'a>(#[serde(borrow)] Cow<'a, str>);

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
    // The whole reply is read before any output, so that a failure never prints a partial result.
    let json = gateway
        .send_request(0, Method::POST, "/v1/search", |request| request.json(&body), Response::bytes)
        .await?;
    let elapsed = start_time.elapsed();
    let reply: SearchReply = serde_json::from_slice(&json).context("invalid search reply")?;
    if arguments.json || arguments.trace {
        return write_output(&json).and_then(|()| write_output("\n"));
    }
    for ids in reply.ids.chunks(4096) {
        let lines = ids.iter().flat_map(|id| [escape_text(&id.0), "\n".into()]);
        write_output(lines.collect::<String>())?;
    }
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

/// Whether `keyword` is neither a label such as `client:acme` nor a word that text can have.
fn is_phrase(keyword: &String) -> bool {
    !keyword.contains(':') && !extract_words(keyword).contains(keyword)
}
