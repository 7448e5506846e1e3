//! Changes the labels of one version of a document.

use anyhow::Result;
use reqwest::header::IF_MATCH;
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::{DocumentResponse, PatchBody};

use crate::client::GatewayClient;
use crate::client::gateway::build_document_path;

/// Gives `labels` to `stored`. Fails if that is no longer the document's version.
pub(super) async fn send_label_patch(
    gateway: &GatewayClient,
    partition: usize,
    stored: &DocumentResponse,
    labels: &[String],
) -> Result<()> {
    let subtract = |left: &[String], right: &[String]| {
        let rest = Vec::from_iter(left.iter().filter(|label| !right.contains(label)).cloned());
        (!rest.is_empty()).then_some(rest)
    };
    let body = PatchBody {
        add_keywords: subtract(labels, &stored.keywords),
        remove_keywords: subtract(&stored.keywords, labels),
    };
    if body.add_keywords.is_some() || body.remove_keywords.is_some() {
        let attach_body =
            |request: RequestBuilder| request.header(IF_MATCH, &stored.etag).json(&body);
        let path = build_document_path(&stored.id, "")?;
        gateway.send_request(partition, Method::PATCH, &path, attach_body, Response::bytes).await?;
    }
    Ok(())
}
