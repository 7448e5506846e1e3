//! The multipart body of an upload.
//!
//! reqwest's `Form` nests a stream for each field, which takes time quadratic in the keywords.

use std::path::Path;

use aws_lc_rs::digest::{self, SHA256};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Body, RequestBuilder};
use tokio::sync::mpsc::UnboundedSender;

use super::input::InputFile;
use crate::client::transfer::stream_input;

/// The fields that precede the file.
pub(super) struct UploadForm {
    boundary: String,
    text_fields: Bytes,
    file_name: String,
}

impl UploadForm {
    /// The document gets the file name of `path`.
    pub fn new(keywords: &[String], source: &str, path: &Path) -> Self {
        let boundary = format!("{:032x}", rand::random::<u128>());
        let header = format_field_header(&boundary, r#"name="keyword""#);
        let mut fields: String =
            keywords.iter().flat_map(|keyword| [&header, keyword, "\r\n"]).collect();
        fields.extend([&format_field_header(&boundary, r#"name="source""#), source, "\r\n"]);
        let is_reserved = |character: char| character.is_control() || "\\\"".contains(character);
        let name = path.file_name().unwrap_or_default().to_string_lossy().replace(is_reserved, "_");
        Self { boundary, text_fields: fields.into(), file_name: name }
    }

    /// Sets the body of `request` to the keywords and the streamed `file`. If that cannot be read or
    /// no longer has its SHA-256, the body never ends, and `errors` gets the cause.
    pub fn attach_file(
        &self,
        request: RequestBuilder,
        file: &InputFile,
        errors: UnboundedSender<std::io::Error>,
    ) -> RequestBuilder {
        let withhold_error = move |result: std::io::Result<Bytes>| {
            let chunk = result.map_err(|error| errors.send(error)).ok();
            async move {
                match chunk {
                    Some(chunk) => std::io::Result::Ok(chunk),
                    None => std::future::pending().await,
                }
            }
        };
        let Self { boundary, file_name: name, .. } = self;
        let mut header = String::new();
        // The gateway would take this name for an encoded word of mail.
        if name.starts_with("=?") {
            header = format_field_header(boundary, r#"name="file_name""#) + name + "\r\n";
        }
        header += &format_field_header(boundary, &format!(r#"name="file"; filename="{name}""#));
        let body = stream::iter([Ok(self.text_fields.clone()), Ok(header.into())])
            .chain(stream_verified_file(file).then(withhold_error))
            .chain(stream::iter([Ok(format!("\r\n--{boundary}--\r\n").into())]));
        request
            .header(CONTENT_TYPE, format!("multipart/form-data; boundary={boundary}"))
            .body(Body::wrap_stream(body))
    }
}

/// Ends with an error unless the bytes have the SHA-256 of `file`.
fn stream_verified_file(file: &InputFile) -> impl Stream<Item = std::io::Result<Bytes>> + use<> {
    let (mut hasher, expected) = (digest::Context::new(&SHA256), file.sha256.clone());
    let chunks = stream_input(Some(file.path.clone())).map(Some).chain(stream::iter([None]));
    chunks.map(move |chunk| match chunk {
        Some(chunk) => chunk.inspect(|chunk| hasher.update(chunk)),
        None if hex::encode(hasher.clone().finish()) == expected => Ok(Bytes::new()),
        None => Err(std::io::Error::other("it has changed during this command; run it again")),
    })
}

fn format_field_header(boundary: &str, parameters: &str) -> String {
    format!("--{boundary}\r\nContent-Disposition: form-data; {parameters}\r\n\r\n")
}
