//! A document's text for a reader, and its excerpts.

use std::time::Duration;

use sealdex_client::{BodyKind, StoredDocument};
use sealdex_extract::ExtractOptions;
use sealdex_text::query::{Excerpter, format_opening};

use crate::admission::{RequestClass, UserShare};
use crate::context::GatewayState;
use crate::error::ApiError;
use crate::extraction::parsing::{estimate_parser_memory, extract_spooled_file, spool_content};
use crate::limits::{
    MAX_CONTENT_READ_MEMORY_BYTES, MAX_DISPLAYED_TEXT_BYTES, MAX_EXCERPTED_FILE_BYTES,
    READING_OCR_TIMEOUT,
};

/// What a text is read for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum TextPurpose {
    Display,
    /// Runs no OCR and parses no large file.
    Excerpts,
}

#[derive(Default)]
pub(crate) struct ReadableText {
    /// Longer than [`MAX_DISPLAYED_TEXT_BYTES`] if the whole text is.
    pub text: String,
    /// Whether a parser has just produced it with another warning than the stored one.
    pub has_new_warning: bool,
}

/// Leaves room for the end of a character, so that a longer text is still recognized as such.
const MAX_READ_BYTES: usize = MAX_DISPLAYED_TEXT_BYTES + 4;

/// Whether `document` is a file whose text was not stored, and must be parsed for `purpose`.
fn needs_parser(document: &StoredDocument, purpose: TextPurpose) -> bool {
    matches!(document.kind, BodyKind::File { .. })
        && document.get_text_length().is_none()
        && (purpose == TextPurpose::Display || document.content_length <= MAX_EXCERPTED_FILE_BYTES)
}

/// Returns about the memory that [`read_readable_text`] needs besides its result.
pub(crate) fn estimate_read_memory(
    user: &UserShare,
    document: &StoredDocument,
    purpose: TextPurpose,
) -> usize {
    if !needs_parser(document, purpose) {
        return 2 * (document.get_text_length().unwrap_or(0) as usize).min(2 * MAX_READ_BYTES);
    }
    let file_bytes = document.content_length as usize;
    MAX_CONTENT_READ_MEMORY_BYTES.min(2 * file_bytes)
        + estimate_parser_memory(file_bytes).min(user.get_memory_account().get_max_bytes() / 16)
}

/// Returns the stored text of `document`. A file without one, such as that of an earlier release, is parsed.
pub(crate) async fn read_readable_text(
    state: &GatewayState,
    user: &UserShare,
    document: &StoredDocument,
    purpose: TextPurpose,
) -> Result<ReadableText, ApiError> {
    let (BodyKind::File { name, .. }, true) = (&document.kind, needs_parser(document, purpose))
    else {
        let text = state.client.read_text(document, MAX_READ_BYTES).await?;
        return Ok(ReadableText { text: text.unwrap_or_default(), has_new_warning: false });
    };
    let options = ExtractOptions {
        ocr_timeout: match purpose {
            TextPurpose::Display => READING_OCR_TIMEOUT,
            TextPurpose::Excerpts => Duration::ZERO,
        },
        max_text_bytes: 2 * MAX_DISPLAYED_TEXT_BYTES,
        reads_redline_versions: false,
        keeps_overflow: false,
        ..state.extract_options.clone()
    };
    let spool =
        spool_content(state, document, |_| {}).await.map_err(ApiError::from_spool_error)??;
    let class = RequestClass::Display;
    let mut extraction =
        extract_spooled_file(user, class, spool.path(), name.clone(), options).await?;
    extraction.text.truncate(extraction.readable_bytes);
    let has_new_warning = extraction.warning.is_some() && extraction.warning != document.warning;
    Ok(ReadableText { text: extraction.text, has_new_warning })
}

/// Returns the best passages of the readable `text` of `document`. If that has no match, they come
/// from the indexed words, which also have tracked deletions and the end of a very long text.
/// Without any match, the one excerpt is the opening.
pub(crate) fn select_excerpts<T: AsRef<str>>(
    excerpter: &Excerpter,
    document: &StoredDocument,
    text: &str,
    restore_indexed_text: impl FnOnce() -> T,
    max_count: usize,
) -> Vec<Vec<String>> {
    let may_match = excerpter.may_match(&document.words);
    let select_in = |text: &str| {
        let excerpts =
            may_match.then(|| excerpter.select_excerpts(text, &document.words, max_count));
        excerpts.filter(|excerpts| !excerpts.is_empty())
    };
    let indexed = std::cell::LazyCell::new(restore_indexed_text);
    let has_more_text = document.kind != BodyKind::Text || text.len() > MAX_DISPLAYED_TEXT_BYTES;
    select_in(text)
        .or_else(|| (may_match && has_more_text).then(|| select_in(indexed.as_ref())).flatten())
        .unwrap_or_else(|| {
            Vec::from_iter(format_opening(text).or_else(|| format_opening(indexed.as_ref())))
        })
}
