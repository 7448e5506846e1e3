//! Checks, after the last batch of an import, that its containers have all their members.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use sealdex_api::{SearchBody, SearchResponse};

use super::gateway::GatewayClient;
use super::output::format_count;

const MAX_CONCURRENT_SEARCHES: usize = 8;

/// Fails if a container has fewer members than in `expected_counts`, and prints each such ID.
pub(super) async fn check_member_counts(
    gateway: &GatewayClient,
    expected_counts: &BTreeMap<String, u64>,
) -> Result<()> {
    let count_missing = async |(id, expected_count): (&String, &u64)| {
        let body =
            SearchBody { container_id: Some(id.clone()), limit: Some(0), ..SearchBody::default() };
        let reply: SearchResponse = gateway.send_json(Method::POST, "/v1/search", &body).await?;
        let missing_count = expected_count.saturating_sub(reply.summary.count.unwrap_or(0));
        if missing_count > 0 {
            eprintln!(
                "{id:?} lacks {missing_count} of {}",
                format_count(*expected_count, "member")
            );
        }
        anyhow::Ok(u64::from(missing_count > 0))
    };
    let searches = futures::stream::iter(expected_counts).map(count_missing);
    let flags: Vec<u64> = searches.buffered(MAX_CONCURRENT_SEARCHES).try_collect().await?;
    let incomplete_count: u64 = flags.iter().sum();
    ensure!(
        incomplete_count == 0,
        "all lines are stored, but those of members of {} are missing, so no search finds those \
         members\nhint: import their lines too, or store the file again under its ID, which \
         splits it; members that were omitted on purpose need nothing",
        format_count(incomplete_count, "container")
    );
    Ok(())
}
