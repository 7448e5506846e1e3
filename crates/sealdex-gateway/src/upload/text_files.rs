//! Turns the small text files of one request into documents, without a spool file or a parser process.

use std::collections::HashSet;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use sealdex_api::{AddFilesBody, NewFile, PutEntry};
use sealdex_client::{Body, Condition, Document, FilePut, VersionSet};
use sealdex_extract::{ExtractOptions, extract_plain_text};

use crate::error::ApiError;

/// Returns a put for each file, on the condition that its ID has no document. Blocks.
pub(crate) fn build_file_puts(
    AddFilesBody { files, is_sync, allows_missing_labels }: AddFilesBody,
    options: &ExtractOptions,
) -> Result<Vec<FilePut>, ApiError> {
    let mut ids = HashSet::new();
    let build_put = |(index, file): (usize, NewFile)| {
        let NewFile { id, source, file_name: name, keywords, state, content_base64 } = file;
        let refuse = |reason| ApiError::invalid_input(format!("files[{index}]: {reason}"));
        if !ids.insert(id.clone()) {
            return Err(refuse("an earlier file has this id"));
        }
        let bytes = BASE64_STANDARD
            .decode(content_base64)
            .map_err(|_| refuse("content_base64 is not Base64"))?;
        let mut extraction = extract_plain_text(&bytes, &name, options)
            .ok_or_else(|| refuse("it is not plain text; upload it with PUT /v1/documents/{id}"))?;
        let media_type = std::mem::take(&mut extraction.media_type);
        let mut body = Body::File {
            name,
            media_type: String::new(),
            words: Vec::new(),
            content: Bytes::from(bytes).into(),
            source: Some(source),
            extracted: None,
        };
        body.add_extraction(extraction.into(), Some(media_type));
        body.mark_as_single_document();
        Ok(FilePut {
            document: Document { id, keywords, body },
            entry: PutEntry { state, removes: Vec::new(), is_sync, allows_missing_labels },
            condition: Condition { if_match: None, if_none_match: Some(VersionSet::Any) },
        })
    };
    files.into_iter().enumerate().map(build_put).collect()
}
