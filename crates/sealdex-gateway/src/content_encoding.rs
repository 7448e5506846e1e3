//! Decompresses a request body as it is read.

use std::io;

use async_compression::tokio::bufread::ZstdDecoder;
use async_compression::zstd::DParameter;
use axum::body::Body;
use axum::extract::Request;
use axum::http::header::CONTENT_ENCODING;
use futures::TryStreamExt;
use tokio_util::io::{ReaderStream, StreamReader};

use crate::error::ApiError;

/// HTTP limits the window of Zstandard to 8 MiB.
const MAX_WINDOW_BITS: u32 = 23;
const CHUNK_BYTES: usize = 256 << 10;

/// Returns the body of `request` without its `Content-Encoding`. A truncated frame fails the read.
pub(crate) fn decode_body(request: Request) -> Result<Body, ApiError> {
    let (head, body) = request.into_parts();
    let Some(encoding) = head.headers.get(CONTENT_ENCODING) else { return Ok(body) };
    match &encoding.as_bytes().to_ascii_lowercase()[..] {
        b"identity" => Ok(body),
        b"zstd" => {
            let input = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
            let mut decoder =
                ZstdDecoder::with_params(input, &[DParameter::window_log_max(MAX_WINDOW_BITS)]);
            decoder.multiple_members(true);
            Ok(Body::from_stream(ReaderStream::with_capacity(decoder, CHUNK_BYTES)))
        }
        _ => Err(ApiError::invalid_input(format!(
            "Content-Encoding is {encoding:?}; send zstd or no encoding"
        ))),
    }
}
