//! Reading path parameters and bodies, within the limits.

mod surrogates;

use std::borrow::Cow;
use std::error::Error as _;

use axum::RequestExt;
use axum::body::{Body, HttpBody};
use axum::extract::{Path, Request};
use bytes::Bytes;
use http_body_util::BodyExt;
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;

use self::surrogates::replace_unpaired_surrogates;
use crate::context::RequestContext;
use crate::error::{ApiError, ErrorCode};
use crate::limits::{
    BODY_IDLE_TIMEOUT, MAX_JSON_STRINGS, MAX_REQUEST_JSON_BYTES, MEMORY_PER_JSON_DELIMITER,
    MEMORY_PER_TEXT_BYTE,
};

pub(crate) const UTF8_BOM: &[u8] = b"\xEF\xBB\xBF";
/// Larger bodies are parsed on a blocking thread, so that they do not delay searches.
const MAX_INLINE_PARSE_BYTES: usize = 64 << 10;
/// serde quotes the offending value, which can be as large as the body.
const MAX_PARSE_ERROR_BYTES: usize = 512;

/// Returns the percent-decoded value of the route's only parameter. If the path has `-` for it, this
/// is the query parameter of the same name.
///
/// Most URL libraries resolve the path segments `.` and `..`, and many proxies decode `%2F`.
pub(crate) async fn read_path_parameter(request: &mut Request) -> Result<String, ApiError> {
    let parameter = request.extract_parts::<Path<[(String, String); 1]>>().await;
    let Path([(name, value)]) =
        parameter.map_err(|error| ApiError::invalid_input(error.body_text()))?;
    let mut pairs = request.uri().query().unwrap_or_default().split('&');
    match pairs.find_map(|pair| pair.strip_prefix(&name)?.strip_prefix('=')) {
        None => Ok(value),
        Some(encoded) if value == "-" => decode_query_value(&name, encoded),
        Some(_) => Err(ApiError::invalid_input(format!(
            "the query parameter {name} requires - as the {name} in the path"
        ))),
    }
}

/// Like [`read_path_parameter`], for a route that has no other query parameter than `id`.
pub(crate) async fn read_document_id(request: &mut Request) -> Result<String, ApiError> {
    read_query_parameter(request, "id")?;
    read_path_parameter(request).await
}

/// `form_urlencoded` would replace invalid UTF-8, and so name another document.
fn decode_query_value(name: &str, encoded: &str) -> Result<String, ApiError> {
    let value = percent_decode_str(&encoded.replace('+', " ")).decode_utf8().map(String::from);
    value.map_err(|error| ApiError::invalid_input(error).with_location(name))
}

/// Returns the percent-decoded values of `names`, the route's query parameters. Any other is an
/// error, because ignoring a misspelled one would change the operation.
pub(crate) fn read_query_parameters<const COUNT: usize>(
    request: &Request,
    names: [&str; COUNT],
) -> Result<[Option<String>; COUNT], ApiError> {
    let mut values = [const { None }; COUNT];
    let query = request.uri().query().filter(|query| !query.is_empty());
    for pair in query.iter().flat_map(|query| query.split('&')) {
        let parameter = pair
            .split_once('=')
            .and_then(|(key, value)| Some((names.iter().position(|name| *name == key)?, value)));
        let Some((index, value)) = parameter.filter(|(index, _)| values[*index].is_none()) else {
            let expected = names.map(|name| format!("{name}=VALUE")).join("&");
            return Err(ApiError::invalid_input(match COUNT {
                0 => format!("this route takes no query parameter, but got {pair:?}"),
                _ => format!("the query string may only be {expected}"),
            }));
        };
        values[index] = Some(decode_query_value(names[index], value)?);
    }
    Ok(values)
}

/// Like [`read_query_parameters`], for a route with one parameter.
pub(crate) fn read_query_parameter(
    request: &Request,
    name: &str,
) -> Result<Option<String>, ApiError> {
    read_query_parameters(request, [name]).map(|[value]| value)
}

/// Like [`read_query_parameters`], for flags that are false by default.
pub(crate) fn read_boolean_parameters<const COUNT: usize>(
    request: &Request,
    names: [&str; COUNT],
) -> Result<[bool; COUNT], ApiError> {
    let mut flags = [false; COUNT];
    for (index, value) in read_query_parameters(request, names)?.into_iter().enumerate() {
        let build_error =
            |_| ApiError::invalid_input(format!("{} must be true or false", names[index]));
        flags[index] = value.map_or(Ok(false), |value| value.parse()).map_err(build_error)?;
    }
    Ok(flags)
}

/// Like [`read_boolean_parameters`], for a route with one parameter.
pub(crate) fn read_boolean_parameter(request: &Request, name: &str) -> Result<bool, ApiError> {
    read_boolean_parameters(request, [name]).map(|[flag]| flag)
}

/// Returns the next bytes of `body`, or `None` at its end. A truncated body is an error.
pub(crate) async fn read_chunk(body: &mut Body) -> Result<Option<Bytes>, ApiError> {
    if body.is_end_stream() {
        return Ok(None);
    }
    match tokio::time::timeout(BODY_IDLE_TIMEOUT, body.frame()).await {
        // A frame without data holds the trailers, which end a body.
        Ok(Some(Ok(frame))) => Ok(frame.into_data().ok()),
        Ok(None) => Ok(None),
        Ok(Some(Err(error))) => {
            // The body of a stored backup has the errors of its store.
            let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
            Err(match causes.find_map(|cause| cause.downcast_ref::<ApiError>()) {
                Some(cause) => ApiError::new(cause.code, cause),
                None => ApiError::invalid_input(format!("the request body is incomplete: {error}")),
            })
        }
        Err(_) => Err(ApiError::new(
            ErrorCode::RequestTimeout,
            format!("no part of the request body arrived for {BODY_IDLE_TIMEOUT:?}"),
        )),
    }
}

/// Reads a JSON object of at most [`MAX_REQUEST_JSON_BYTES`].
pub(crate) async fn read_json<T: DeserializeOwned + Send + 'static>(
    context: &mut RequestContext,
    body: Body,
) -> Result<T, ApiError> {
    read_json_with_limit(context, body, MAX_REQUEST_JSON_BYTES).await
}

/// Reads a JSON object of at most `limit_bytes`, and charges its memory to the request.
pub(crate) async fn read_json_with_limit<T: DeserializeOwned + Send + 'static>(
    context: &mut RequestContext,
    mut body: Body,
    limit_bytes: usize,
) -> Result<T, ApiError> {
    let size_error = || ApiError::too_large("the request body", limit_bytes);
    if body.size_hint().lower() > limit_bytes as u64 {
        return Err(size_error());
    }
    let mut memory_bytes = 0;
    let mut json = Vec::new();
    while let Some(chunk) = read_chunk(&mut body).await? {
        if json.len() + chunk.len() > limit_bytes {
            return Err(size_error());
        }
        memory_bytes += estimate_json_memory(&chunk);
        context.get_permit().reserve_memory(memory_bytes)?;
        json.extend_from_slice(&chunk);
    }
    let json = Bytes::from(json);
    if let Some(retained_json) = &mut context.retained_json {
        retained_json.clone_from(&json);
    }
    if json.len() <= MAX_INLINE_PARSE_BYTES {
        return parse_json_object(&json);
    }
    context.get_user_share().run_blocking(move || parse_json_object(&json)).await?
}

/// Returns the peak memory of parsing, tokenizing and encoding this part of a JSON text.
pub(crate) fn estimate_json_memory(json: &[u8]) -> usize {
    let delimiter_count = memchr::memchr3_iter(b'"', b'[', b'{', json).count();
    json.len() * MEMORY_PER_TEXT_BYTE + delimiter_count * MEMORY_PER_JSON_DELIMITER
}

/// Parses one JSON object, after an optional BOM. An error names the field and the position.
pub(crate) fn parse_json_object<T: DeserializeOwned>(json: &[u8]) -> Result<T, ApiError> {
    let json = std::str::from_utf8(json.strip_prefix(UTF8_BOM).unwrap_or(json));
    let json = json.map_err(|error| {
        ApiError::invalid_input(format!("JSON must be encoded as UTF-8: {error}"))
    })?;
    // serde would also accept an array as the fields of a struct.
    if !json.trim_ascii_start().starts_with('{') {
        return Err(ApiError::invalid_input("invalid JSON: expected an object, starting with `{`"));
    }
    check_string_count(json.as_bytes())?;
    // Only invalid input is searched for surrogates, which keeps the parsing of valid input fast.
    let mut result = serde_json::from_str(json);
    let mut json = Cow::Borrowed(json);
    if result.as_ref().is_err_and(serde_json::Error::is_syntax) {
        json = replace_unpaired_surrogates(&json)?.map_or(json, Cow::Owned);
        result = serde_json::from_str(&json);
    }
    result.map_err(|error| {
        let mut reason = error.to_string().replace(" at line 1 column ", " at column ");
        // Tracking the path slows parsing down, so only invalid input is parsed again with it.
        let mut deserializer = serde_json::Deserializer::from_str(&json);
        if error.is_data()
            && let Err(error) = serde_path_to_error::deserialize::<_, T>(&mut deserializer)
            && error.path().iter().next().is_some()
        {
            reason = format!("{}: {reason}", error.path());
        }
        reason.truncate(reason.floor_char_boundary(MAX_PARSE_ERROR_BYTES));
        ApiError::invalid_input(format!("invalid JSON: {reason}"))
    })
}

/// Counts strings by their unescaped quotes, before the parser allocates any of them.
fn check_string_count(json: &[u8]) -> Result<(), ApiError> {
    const MAX_QUOTES: usize = 2 * MAX_JSON_STRINGS;
    let is_delimiter = |pair: &&[u8]| pair[0] != b'\\' && pair[1] == b'"';
    if json.len() > MAX_QUOTES && json.windows(2).filter(is_delimiter).count() > MAX_QUOTES {
        let message = format!("the JSON exceeds the limit of {MAX_JSON_STRINGS} strings");
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn string_limit_is_exact_and_ignores_escaped_quotes() {
        let mut json = br#","\"""#.repeat(MAX_JSON_STRINGS);
        assert!(check_string_count(&json).is_ok());
        json.extend_from_slice(br#","""#);
        assert_eq!(check_string_count(&json).unwrap_err().code, ErrorCode::TooLarge);
    }
}
