//! `POST /v1/check-labels`: the rules for typed labels, for clients that are not written in Rust.

use axum::extract::Request;
use sealdex_text::{normalize_keyword, parse_typed_label};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::request::read_json;
use crate::response::respond_with_json;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct CheckLabelsBody {
    /// Labels as a person typed them. Quotation marks select the literal label, and are not stored.
    typed: Vec<String>,
    /// Labels that are only normalized, such as a stored document's.
    #[serde(default)]
    stored: Vec<String>,
}

#[derive(Serialize, ToSchema)]
struct CheckLabelsResponse {
    /// The label to store for each of `typed`.
    labels: Vec<String>,
    /// For each of `stored` and then of `labels`, a form in which all spellings of a label are equal.
    normalized: Vec<String>,
}

/// Get the labels to store for typed ones, or 400 with the corrections of an ambiguous one
#[utoipa::path(post, path = "/v1/check-labels", request_body = CheckLabelsBody,
    responses((status = 200, description = "No label is ambiguous", body = CheckLabelsResponse)))]
pub(crate) async fn check_labels(context: &mut RequestContext, request: Request) -> HandlerResult {
    let CheckLabelsBody { typed, stored } = read_json(context, request.into_body()).await?;
    let parse_label = |text: &String| {
        parse_typed_label(&text.replace('"', "")).or_else(|_| parse_typed_label(text))
    };
    let labels = typed.iter().map(parse_label).collect::<Result<Vec<_>, _>>();
    let labels = labels.map_err(ApiError::invalid_input)?;
    let normalized =
        stored.iter().chain(&labels).map(|label| normalize_keyword(label).into_owned());
    Ok(respond_with_json(&CheckLabelsResponse { normalized: normalized.collect(), labels }))
}
