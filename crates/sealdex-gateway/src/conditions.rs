//! Entity tags, and the headers `If-Match` and `If-None-Match`.

use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use sealdex_client::{Condition, Error, StoredDocument, VersionSet};

use crate::error::ApiError;

pub(crate) fn format_etag(version: &str) -> String {
    format!("\"{version}\"")
}

pub(crate) fn attach_etag(mut response: Response, version: Option<&str>) -> Response {
    if let Some(version) = version {
        let etag = format_etag(version).try_into().expect("a version is hexadecimal");
        response.headers_mut().insert(header::ETAG, etag);
    }
    response
}

pub(crate) fn read_condition(headers: &HeaderMap) -> Result<Condition, ApiError> {
    Ok(Condition {
        if_match: read_version_set(headers, header::IF_MATCH)?,
        if_none_match: read_version_set(headers, header::IF_NONE_MATCH)?,
    })
}

/// Refuses a condition on an update of several documents, which would otherwise be ignored.
pub(crate) fn refuse_condition(headers: &HeaderMap) -> Result<(), ApiError> {
    if read_condition(headers)? != Condition::default() {
        return Err(ApiError::invalid_input(
            "If-Match and If-None-Match apply only to a request for one document",
        ));
    }
    Ok(())
}

/// Evaluates the `condition` of a read. Returns the response if that is 304.
pub(crate) fn check_read_condition(
    condition: &Condition,
    document: &StoredDocument,
) -> Result<Option<Response>, ApiError> {
    let version = document.get_version();
    if condition.if_match.as_ref().is_some_and(|set| !set.contains_version(&version)) {
        return Err(Error::PreconditionFailed { id: document.id.clone(), exists: true }.into());
    }
    let matching_set =
        condition.if_none_match.as_ref().filter(|set| set.contains_version(&version));
    Ok(matching_set.map(|_| attach_etag(StatusCode::NOT_MODIFIED.into_response(), Some(&version))))
}

/// A malformed header is an error, because ignoring it would make an update unconditional.
fn read_version_set(headers: &HeaderMap, name: HeaderName) -> Result<Option<VersionSet>, ApiError> {
    let lines = headers.get_all(&name).iter().map(|line| line.to_str().unwrap_or_default());
    let tags = Vec::from_iter(lines.flat_map(|line| line.split(',')).map(str::trim));
    if let [] | ["*"] = tags[..] {
        return Ok(tags.first().map(|_| VersionSet::Any));
    }
    let mut versions = Vec::new();
    for tag in tags {
        let strong_tag = tag.strip_prefix("W/").unwrap_or(tag);
        let version = strong_tag.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
        let version = version.ok_or_else(|| {
            ApiError::invalid_input(format!(
                "{name} must be * or a list of ETags, each in double quotes"
            ))
        })?;
        if strong_tag == tag || name == header::IF_NONE_MATCH {
            versions.push(version.to_owned());
        }
    }
    Ok(Some(VersionSet::Listed(versions)))
}
