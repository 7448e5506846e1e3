//! The multipart body of an upload.
//!
//! reqwest's `Form` nests a stream for each field, which takes time quadratic in the keywords.

use std::path::Path;

use bytes::Bytes;
use futures::{StreamExt, stream};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Body, RequestBuilder};

use crate::client::transfer::stream_input;

/// The fields that precede the file.
pub(super) struct UploadForm {
    boundary: String,
    text_fields: Bytes,
}

impl UploadForm {
    pub fn new(keywords: &[String], source: &str) -> Self {
        let boundary = format!("{:032x}", rand::random::<u128>());
        let header = format_field_header(&boundary, r#"name="keyword""#);
        let mut fields: String =
            keywords.iter().flat_map(|keyword| [&header, keyword, "\r\n"]).collect();
        fields.extend([&format_field_header(&boundary, r#"name="source""#), source, "\r\n"]);
        Self { boundary, text_fields: fields.into() }
    }

    /// Sets the body of `request` to the keywords and the streamed file at `path`.
    pub fn attach_file(&self, request: RequestBuilder, path: &Path) -> RequestBuilder {
        let boundary = &self.boundary;
        let is_reserved = |character: char| character.is_control() || "\\\"".contains(character);
        let name = path.file_name().unwrap_or_default().to_string_lossy().replace(is_reserved, "_");
        let header = format_field_header(boundary, &format!(r#"name="file"; filename="{name}""#));
        let body = stream::iter([Ok(self.text_fields.clone()), Ok(header.into())])
            .chain(stream_input(Some(path.to_owned())))
            .chain(stream::iter([Ok(format!("\r\n--{boundary}--\r\n").into())]));
        request
            .header(CONTENT_TYPE, format!("multipart/form-data; boundary={boundary}"))
            .body(Body::wrap_stream(body))
    }
}

fn format_field_header(boundary: &str, parameters: &str) -> String {
    format!("--{boundary}\r\nContent-Disposition: form-data; {parameters}\r\n\r\n")
}
