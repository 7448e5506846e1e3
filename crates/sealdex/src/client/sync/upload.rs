//! Uploads one file.
//!
//! reqwest's `Form` nests a stream for each field, which takes time quadratic in the keywords.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use aws_lc_rs::digest::{self, SHA256};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryFutureExt, stream};
use reqwest::header::{CONTENT_TYPE, IF_MATCH, IF_NONE_MATCH};
use reqwest::{Body, Method, RequestBuilder, Response};
use sealdex_api::{PutEntry, UpdateResponse};
use tokio::sync::mpsc::UnboundedSender;
use tokio_util::io::ReaderStream;

use super::local_file::LocalFile;
use super::upload_progress::UploadProgress;
use crate::client::GatewayClient;
use crate::client::download::READ_BUFFER_BYTES;
use crate::client::gateway::build_document_path;

const MIN_READ_BUFFER_BYTES: usize = 4 << 10;

/// The fields that precede the file.
pub(super) struct UploadForm {
    boundary: String,
    text_fields: Bytes,
    file_name: String,
}

impl UploadForm {
    /// The document gets the file name of `path`.
    pub fn new(
        keywords: &[String],
        source: &str,
        path: &Path,
        entry: &PutEntry,
        expands_attachments: bool,
    ) -> Self {
        let boundary = format!("{:032x}", rand::random::<u128>());
        let header = format_field_header(&boundary, r#"name="keyword""#);
        let mut fields: String =
            keywords.iter().flat_map(|keyword| [&header, keyword, "\r\n"]).collect();
        fields.extend([&format_field_header(&boundary, r#"name="source""#), source, "\r\n"]);
        let entry = serde_json::to_string(entry).expect("numbers and strings serialize");
        fields.extend([&format_field_header(&boundary, r#"name="entry""#), &entry, "\r\n"]);
        if expands_attachments {
            fields +=
                &(format_field_header(&boundary, r#"name="expand_attachments""#) + "true\r\n");
        }
        Self { boundary, text_fields: fields.into(), file_name: format_file_name(path) }
    }

    /// Sets the body of `request` to the keywords and the streamed `file`. If that cannot be read or
    /// no longer has its SHA-256, the body never ends, and `errors` gets the cause.
    fn attach_file(
        &self,
        request: RequestBuilder,
        file: &LocalFile,
        errors: UnboundedSender<std::io::Error>,
        sent_bytes: Arc<AtomicU64>,
    ) -> RequestBuilder {
        sent_bytes.store(0, Relaxed);
        let withhold_error = move |result: std::io::Result<Bytes>| {
            let chunk = result.map_err(|error| errors.send(error)).ok();
            sent_bytes.fetch_add(chunk.as_ref().map_or(0, Bytes::len) as u64, Relaxed);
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

/// Returns the file name that the document of `path` gets.
pub(super) fn format_file_name(path: &Path) -> String {
    let is_reserved = |character: char| character.is_control() || "\\\"".contains(character);
    path.file_name().unwrap_or_default().to_string_lossy().replace(is_reserved, "_")
}

/// Ends with an error unless the bytes have the SHA-256 of `file`.
fn stream_verified_file(file: &LocalFile) -> impl Stream<Item = std::io::Result<Bytes>> + use<> {
    let (mut hasher, expected) = (digest::Context::new(&SHA256), file.sha256.clone());
    let buffer_bytes = (file.length as usize + 1).clamp(MIN_READ_BUFFER_BYTES, READ_BUFFER_BYTES);
    let reader = tokio::fs::File::open(file.path.clone());
    let chunks = reader.map_ok(move |reader| ReaderStream::with_capacity(reader, buffer_bytes));
    let chunks = chunks.try_flatten_stream().map(Some).chain(stream::iter([None]));
    chunks.map(move |chunk| match chunk {
        Some(chunk) => chunk.inspect(|chunk| hasher.update(chunk)),
        None if hex::encode(hasher.clone().finish()) == expected => Ok(Bytes::new()),
        None => Err(std::io::Error::other("it has changed during this command; run it again")),
    })
}

fn format_field_header(boundary: &str, parameters: &str) -> String {
    format!("--{boundary}\r\nContent-Disposition: form-data; {parameters}\r\n\r\n")
}

/// Puts `file` as the document `id`, in place of the version `etag` or else of no document, and
/// returns the gateway's reply. `partition` chooses the gateway.
pub(super) async fn send_file(
    gateway: &GatewayClient,
    partition: usize,
    id: &str,
    etag: Option<&str>,
    form: &UploadForm,
    file: &LocalFile,
    progress: &UploadProgress,
) -> anyhow::Result<UpdateResponse> {
    let (error_sender, mut read_errors) = tokio::sync::mpsc::unbounded_channel();
    let attach_body = |request| {
        let request =
            form.attach_file(request, file, error_sender.clone(), progress.sent_bytes.clone());
        match etag {
            Some(etag) => request.header(IF_MATCH, format!("\"{etag}\"")),
            None => request.header(IF_NONE_MATCH, "*"),
        }
    };
    let path = build_document_path(id, "")?;
    let request = gateway.send_request(partition, Method::PUT, &path, attach_body, Response::json);
    // As an error of the body, a read error would be retried like a network error.
    tokio::select! {
        reply = request => Ok(reply?),
        Some(error) = read_errors.recv() => Err(error.into()),
        never = progress.show_until_dropped(gateway, id) => match never {},
    }
}
