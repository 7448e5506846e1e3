//! What the commands with `--query` share.

use anyhow::{Result, anyhow};
use sealdex_api::DryRunResponse;
use sealdex_text::query::check_query_argument;

use super::output::{escape_text, format_count, write_output};

/// Refuses a `query` that means something else as an argument of `search`.
pub(super) fn check_query_option(query: &str) -> Result<()> {
    check_query_argument(query)
        .map_err(|error| anyhow!("{error}\nhint: `sealdex search --query QUERY` lists the matches"))
}

/// Prints an ID a line. `verb` says what the command would do to them.
pub(super) fn print_dry_run(mut reply: DryRunResponse, verb: &str) -> Result<()> {
    reply.ids.sort_unstable();
    write_output(String::from_iter(reply.ids.iter().map(|id| escape_text(id) + "\n")))?;
    for id in &reply.excluded_ids {
        eprintln!(
            "kept: {}: a spelling, a member, or unread or misread content, may not match",
            escape_text(id)
        );
    }
    eprintln!("Would {verb} {}. Nothing was changed.", format_count(reply.count, "document"));
    Ok(())
}

/// Accepts the value of `--query`, which may start with `-`, unless it is the next option. That
/// happens when a shell variable is empty.
pub(super) fn parse_query_option(value: &str) -> Result<String, &'static str> {
    match value.starts_with("--") {
        true => Err("the query is missing; to search for this text, put it in double quotes"),
        false => Ok(value.to_owned()),
    }
}
