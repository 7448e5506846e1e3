//! Documents as callers supply them.

use std::borrow::Cow;

use bytes::Bytes;
use sealdex_protocol::limits::{MAX_ID_BYTES, MAX_KEYWORD_BYTES};
use sealdex_text::{ExtractedText, UNVERIFIED_PREFIX};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::error::{Error, Result, check_limit};
use crate::packs::{PackedContent, Uploaded};
use crate::record::relation::{Relation, Role, SplitOptions};

/// Marks a restored document that may lack a walled label, until an admin has reviewed it.
pub const QUARANTINE_LABEL: &str = "restored:unreviewed";

/// Precedes the folder of a message in its label.
pub(crate) const FOLDER_PREFIX: &str = "folder:";

/// Returns a label that walls and holds match like `label`, but that grants no access.
pub fn build_unverified_label(label: &str) -> String {
    let unverified = [UNVERIFIED_PREFIX, label].concat();
    let is_usable = unverified.len() <= MAX_KEYWORD_BYTES && label != QUARANTINE_LABEL;
    if is_usable { unverified } else { QUARANTINE_LABEL.into() }
}

/// A document to store.
#[derive(Clone, Debug)]
pub struct Document {
    /// An exact string that is unique in the cluster.
    pub id: String,
    /// Indexed whole, after trimming, NFKC and case folding.
    pub keywords: Vec<String>,
    /// The content.
    pub body: Body,
}

/// The content of a [`Document`].
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "a document is encoded soon after it is built")]
pub enum Body {
    /// No content.
    Empty,
    /// Text whose words are indexed.
    Text(String),
    /// Any bytes, indexed by their `name` and by what the caller extracted from them.
    File {
        name: String,
        media_type: String,
        /// Further words, which have no position in the text.
        words: Vec<String>,
        content: Content,
        /// Where the file came from, such as `host:/path`.
        source: Option<String>,
        /// With `None`, the document is outdated until a gateway has extracted its text.
        extracted: Option<ExtractedText>,
    },
    /// A copy of a stored text or file, indexed exactly like its original. A text's `content` must
    /// be in memory.
    Analyzed { kind: BodyKind, content: Content, source: Option<String>, analysis: StoredAnalysis },
}

/// The words, positions and fields of a stored document, with the version of their analyzer. The
/// bytes are opaque, and every later release reads them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredAnalysis(pub Bytes);

impl Body {
    /// Whether this is [`Body::Empty`] or an empty text.
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Empty) || matches!(self, Self::Text(text) if text.is_empty())
    }

    /// Completes a [`Body::File`] with its text, and optionally its media type. They do not count when
    /// a retry is compared with this request, because another process may extract something else.
    pub fn add_extraction(&mut self, text: ExtractedText, detected_type: Option<String>) {
        let request_fields = self.encode_request_fields();
        let Self::File { media_type, content, extracted, .. } = self else { return };
        content.request_fields = request_fields;
        *extracted = Some(text);
        if let Some(detected_type) = detected_type {
            *media_type = detected_type;
        }
    }

    /// Declares a [`Body::File`] to be an edited copy of a file with the `original` analysis. Its text
    /// is then indexed as written, and not taken for one that an earlier release exported, unless the
    /// original was still outdated.
    pub fn mark_as_edited(&mut self, original: &StoredAnalysis) {
        if let Self::File { content, .. } = self {
            content.is_text_edited = !original.is_outdated();
        }
    }

    /// Gives the [`Body::Analyzed`] copy of a file the extracted `text` of its original, for display.
    pub fn set_readable_text(&mut self, text: Bytes) {
        if let Self::Analyzed { kind: BodyKind::File { .. }, content, .. } = self {
            content.readable_text = Some(text);
        }
    }

    /// Returns a [`Body::File`] without further words and without a source.
    pub fn from_extracted_file(
        name: String,
        content: impl Into<Content>,
        extracted: ExtractedText,
    ) -> Self {
        Self::File {
            name,
            media_type: String::new(),
            words: Vec::new(),
            content: content.into(),
            source: None,
            extracted: Some(extracted),
        }
    }

    /// Declares a [`Body::File`] to be a mailbox or an archive. Its put then leaves a split for
    /// [`Client::open_split`](crate::Client::open_split), which every gateway looks for.
    pub fn mark_as_container(&mut self, detected_type: Option<String>) {
        self.add_extraction(ExtractedText::default(), detected_type);
        let mut relation = Relation::for_new_container();
        // Only this role keeps the words, until the members have them.
        if matches!(self, Self::File { words, .. } if !words.is_empty()) {
            relation.role = Role::Unexpanded;
        }
        self.set_relation(relation);
    }

    /// Makes each attachment in a container a member of its own.
    pub fn expand_attachments(&mut self) {
        if let Self::File { content, .. } = self {
            content.relation.iter_mut().for_each(|relation| relation.expands_attachments = true);
        }
    }

    /// Makes each new member of a container inherit the protected labels of equal files and members.
    /// With `skips_deleted`, one is omitted if an equal one was deleted.
    pub fn apply_copy_rules(&mut self, skips_deleted: bool) {
        if let Some(options) = self.get_split_options() {
            (options.inherits_labels, options.skips_deleted) = (true, skips_deleted);
        }
    }

    /// Declares that [`Client::check_surviving_members`](crate::Client::check_surviving_members) has
    /// passed against the container with the SHA-256 `content_hash`. If this one `is_extension`, it
    /// starts with the stored bytes of that, and so may replace it under a hold.
    pub fn mark_as_successor(&mut self, content_hash: [u8; 32], is_extension: bool) {
        if let Some(options) = self.get_split_options() {
            options.compared_hash = Some(content_hash);
            options.extended_hash = is_extension.then_some(content_hash);
        }
    }

    fn get_split_options(&mut self) -> Option<&mut SplitOptions> {
        let Self::File { content, .. } = self else { return None };
        Some(&mut content.relation.as_mut()?.pending.as_mut()?.split_options)
    }

    /// Declares that a [`Body::File`] cannot be split, even if its text has several members.
    pub fn mark_as_single_document(&mut self) {
        if matches!(self, Self::File { extracted: Some(file), .. } if file.members.len() > 1) {
            self.set_relation(Relation::default());
        }
    }

    pub(crate) fn set_relation(&mut self, relation: Relation) {
        if let Self::File { content, .. } = self {
            content.relation = Some(relation.into());
        }
    }

    /// Returns the fields of a file other than its name and content, as the request gave them.
    pub(crate) fn encode_request_fields(&self) -> Option<Bytes> {
        if let Self::Analyzed { kind, content: _, source, analysis } = self {
            return Some(sealdex_protocol::codec::encode(&(kind, source, analysis)).into());
        }
        let Self::File { name: _, content, media_type, words, source, extracted } = self else {
            return None;
        };
        let encode = || sealdex_protocol::codec::encode(&(media_type, words, source, extracted));
        Some(content.request_fields.clone().unwrap_or_else(|| encode().into()))
    }
}

/// Which [`Body`] a stored document was given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BodyKind {
    /// [`Body::Empty`].
    Empty,
    /// [`Body::Text`].
    Text,
    /// [`Body::File`].
    File { name: String, media_type: String },
}

/// The bytes of a file: in memory, or streamed by [`Client::upload_content`](crate::Client).
#[derive(Clone)]
pub struct Content {
    pub(crate) source: ContentSource,
    /// Set by [`Body::add_extraction`]: the result of [`Body::encode_request_fields`] before it.
    request_fields: Option<Bytes>,
    /// Set by [`Body::mark_as_edited`].
    pub(crate) is_text_edited: bool,
    /// Set by [`Body::set_relation`].
    pub(crate) relation: Option<Box<Relation>>,
    /// Set by [`Body::set_readable_text`].
    pub(crate) readable_text: Option<Bytes>,
}

#[derive(Clone)]
pub(crate) enum ContentSource {
    Memory(Bytes),
    Uploaded { uploaded: Uploaded, content: Box<PackedContent>, hash: [u8; 32] },
}

impl Content {
    /// Returns the bytes, unless they were streamed.
    pub fn get_bytes(&self) -> Option<Bytes> {
        if let ContentSource::Memory(bytes) = &self.source { Some(bytes.clone()) } else { None }
    }

    /// Takes the bytes of `other`, and keeps what a [`Body`] has recorded in this content.
    pub fn replace_bytes(&mut self, other: Self) {
        self.source = other.source;
    }

    /// Returns the SHA-256 of the bytes.
    pub fn get_hash(&self) -> [u8; 32] {
        match &self.source {
            ContentSource::Memory(bytes) => hash_content(bytes),
            ContentSource::Uploaded { hash, .. } => *hash,
        }
    }
}

pub(crate) fn hash_content(content: &[u8]) -> [u8; 32] {
    Sha256::digest(content).into()
}

impl From<Bytes> for Content {
    fn from(bytes: Bytes) -> Self {
        ContentSource::Memory(bytes).into()
    }
}

impl From<ContentSource> for Content {
    fn from(source: ContentSource) -> Self {
        Self {
            source,
            request_fields: None,
            is_text_edited: false,
            relation: None,
            readable_text: None,
        }
    }
}

impl std::fmt::Debug for Content {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Content").finish_non_exhaustive()
    }
}

/// One step of a batch.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "most operations are puts")]
pub enum Operation {
    /// Adds a document, or replaces its whole earlier version.
    Put(Document),
    /// Deletes the document with this ID, if there is one.
    Delete(String),
}

impl Operation {
    /// Returns the ID of the affected document.
    pub fn get_id(&self) -> &str {
        match self {
            Self::Put(Document { id, .. }) | Self::Delete(id) => id,
        }
    }
}

pub(crate) fn validate_id(id: &str) -> Result<()> {
    if id.is_empty() {
        return Err(Error::from_input("id", "must not be empty"));
    }
    check_limit("id", id.len(), MAX_ID_BYTES)
}

/// Normalizes a keyword of the list `field` and checks its length.
pub(crate) fn validate_keyword<'a>(field: &str, keyword: &'a str) -> Result<Cow<'a, str>> {
    let normalized = sealdex_text::normalize_keyword(keyword);
    if normalized.is_empty() {
        return Err(Error::from_input(field, "must not contain an empty keyword"));
    }
    if normalized.len() > MAX_KEYWORD_BYTES {
        check_limit(&format!("a keyword in {field}"), normalized.len(), MAX_KEYWORD_BYTES)?;
    }
    Ok(normalized)
}

/// Applies [`validate_keyword`] to a list, and sorts and deduplicates it.
pub(crate) fn validate_keywords(field: &str, keywords: &[String]) -> Result<Vec<String>> {
    let normalized = keywords.iter().map(|keyword| Ok(validate_keyword(field, keyword)?.into()));
    let mut normalized = normalized.collect::<Result<Vec<String>>>()?;
    normalized.sort_unstable();
    normalized.dedup();
    Ok(normalized)
}

impl Body {
    /// Returns the upload that holds the content, if the content was streamed.
    pub(crate) fn into_uploaded(self) -> Option<Uploaded> {
        match self {
            Self::File {
                content: Content { source: ContentSource::Uploaded { uploaded, .. }, .. },
                ..
            }
            | Self::Analyzed {
                content: Content { source: ContentSource::Uploaded { uploaded, .. }, .. },
                ..
            } => Some(uploaded),
            _ => None,
        }
    }
}
