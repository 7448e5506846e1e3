//! Builds records: from a document, or from another record with other labels.

use std::borrow::Cow;
use std::collections::BTreeSet;

use bytes::Bytes;
use foldhash::{HashSet, HashSetExt};
use sealdex_protocol::codec;
use sealdex_protocol::limits::{MAX_CONTENT_BYTES, MAX_DOCUMENT_KEYWORDS, MAX_FILE_NAME_BYTES};
use sealdex_text::previous_version::{
    FIRST_ACTIVE_VERSION, PREVIOUS_ANALYZER_VERSION, is_rebuilt_text, list_possible_abbreviations,
};
use sealdex_text::query::Query;
use sealdex_text::term;
use sealdex_text::{DocumentDate, ExtractedText, MailFields, remove_label_quotes};
use sealdex_text::{
    build_variant_term, list_deniable_labels, list_label_variants, list_range_terms,
    may_have_range_terms, may_have_variants,
};

use super::analysis::Analysis;
use super::contents::{ContentLocation, Contents};
use super::escaped_words::escape_word;
use super::history::History;
use super::layout::{
    Details, FIRST_FORMAT_WITH_DETAILS, HoldId, RECORD_FORMAT, Record, get_equivalent_version,
};
use crate::document::{Body, BodyKind, Content, ContentSource, Document, StoredAnalysis};
use crate::document::{hash_content, validate_id, validate_keyword};
use crate::error::{Error, Result, check_limit};
use crate::limits::{MAX_STORED_WORDS, MAX_TEXT_TERMS};
use crate::packs::PackedContent;

#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Input,
    /// A cluster has stored the document, so it is neither normalized nor limited again.
    Backup,
}

impl Record {
    /// Validates, analyzes and encodes `document`.
    pub fn encode(document: &Document) -> Result<Self> {
        validate_id(&document.id)?;
        Self::encode_document(document, &normalize_labels(&document.keywords)?, Origin::Input)
    }

    /// Encodes a `document` of a backup.
    pub fn encode_restored(document: &Document) -> Result<Self> {
        let labels = Vec::from_iter(document.keywords.iter().map(Cow::from));
        Self::encode_document(document, &labels, Origin::Backup)
    }

    fn encode_document(document: &Document, labels: &[Cow<str>], origin: Origin) -> Result<Self> {
        let (kind, content) = describe_body(&document.body)?;
        let mut parts = Parts::new(document.id.as_bytes(), labels, kind, content);
        let check_count = |field, count, limit| match origin {
            Origin::Input => check_limit(field, count, limit),
            Origin::Backup => Ok(()),
        };
        let analysis = match &document.body {
            Body::Empty => return Ok(parts.encode()),
            Body::Text(text) => {
                parts.details.content_hash = Some(hash_content(text.as_bytes()));
                let analysis = Analysis::from_text(text);
                let term_count = analysis.analyzer.iter_words().len();
                // Derived terms do not count, because each release derives more from one text.
                if term_count + labels.len() > MAX_DOCUMENT_KEYWORDS {
                    let keyword_count = analysis.count_tokens() + labels.len();
                    check_count("keywords", keyword_count, MAX_DOCUMENT_KEYWORDS)?;
                    check_count("the terms of text", term_count, MAX_TEXT_TERMS)?;
                }
                analysis
            }
            Body::File { name, words, content, source, extracted, .. } => {
                parts.set_content_details(content, source)?;
                parts.details.relation = content.relation.as_deref().cloned();
                extracted.iter().for_each(|file| parts.set_readable_text(file));
                let rebuilt = extracted.as_ref().filter(|file| {
                    origin == Origin::Backup
                        || !words.is_empty()
                            && !content.is_text_edited
                            && is_rebuilt_text(&file.text)
                });
                let max_count = rebuilt.map_or(MAX_DOCUMENT_KEYWORDS, |_| MAX_STORED_WORDS);
                check_count("keywords", words.len() + labels.len(), max_count)?;
                let mut analysis = match rebuilt {
                    Some(extracted) => Analysis::from_rebuilt_text(name, words, extracted),
                    None => Analysis::from_file(name, extracted.as_ref()),
                };
                for word in words {
                    if origin == Origin::Backup || analysis.analyzer.contains_word(word) {
                        analysis.analyzer.add_unordered_word(word);
                    } else {
                        analysis.analyzer.add_unordered_word(&validate_keyword("words", word)?);
                    }
                }
                analysis
            }
            Body::Analyzed { content, source, analysis, .. } => {
                if origin == Origin::Input {
                    analysis.validate()?;
                }
                parts.set_content_details(content, source)?;
                parts.contents.text = content.readable_text.clone().map(ContentLocation::Inline);
                return parts.encode_with_stored_analysis(analysis, content, origin);
            }
        };
        parts.set_analysis(&analysis);
        Ok(parts.encode())
    }

    /// Returns this version with `labels` instead of its own. Its words do not count toward their limit.
    pub fn replace_labels(&self, labels: &[String]) -> Result<Self> {
        let labels = normalize_labels(labels)?;
        let upgraded = self.upgrade();
        let mut parts = Parts::decode(&upgraded);
        parts.details.labels = labels.iter().map(Cow::as_ref).collect();
        Ok(parts.encode())
    }

    /// See [`Version11Details::is_change_incomplete`](super::layout::Version11Details).
    pub fn is_change_incomplete(&self) -> bool {
        self.get_details().is_some_and(|details| details.version_11.is_change_incomplete)
    }

    pub fn set_change_incomplete(self, is_incomplete: bool) -> Self {
        if self.is_change_incomplete() == is_incomplete {
            return self;
        }
        let mut parts = Parts::decode(&self);
        parts.details.version_11.is_change_incomplete = is_incomplete;
        parts.encode()
    }

    /// Returns this version in the current format, as far as that needs no content: its words are
    /// folded and its other terms are derived again. It stays outdated.
    pub fn upgrade(&self) -> Self {
        let header = self.get_header();
        if header.format == RECORD_FORMAT {
            return self.clone();
        }
        let name = match self.get_kind() {
            BodyKind::Empty if header.iter_keywords().all(is_plain_label) => return self.clone(),
            _ if header.format >= FIRST_FORMAT_WITH_DETAILS => return Parts::decode(self).encode(),
            BodyKind::File { name, .. } => name,
            _ => String::new(),
        };
        let mut analysis = Analysis::from_file(&name, None);
        let mut parts = Parts::decode(self);
        parts.words.iter().for_each(|word| analysis.analyzer.add_unordered_word(word));
        parts.set_analysis(&analysis);
        parts.encode()
    }
}

/// Returns the query for the files whose source starts with `directory`, which ends with `/`.
pub fn build_source_query(directory: &str) -> Query {
    Query::from_term(build_source_term(directory))
}

/// Returns the term of the documents that the hold with `hold_id` covered before they were reindexed.
pub(crate) fn build_kept_hold_term(hold_id: &HoldId) -> String {
    format!("H:{:032x}", u128::from_le_bytes(*hold_id))
}

fn build_source_term(directory: &str) -> String {
    format!("S:{}", &blake3::hash(directory.as_bytes()).to_hex()[..32])
}

/// What a record is derived from.
pub(super) struct Parts<'a> {
    pub id: &'a [u8],
    pub words: Vec<&'a str>,
    pub details: Details<'a>,
    pub kind: BodyKind,
    pub contents: Contents,
}

impl<'a> Parts<'a> {
    fn new(id: &'a [u8], labels: &'a [Cow<str>], kind: BodyKind, content: ContentLocation) -> Self {
        let labels = labels.iter().map(Cow::as_ref).collect();
        Self {
            id,
            words: Vec::new(),
            details: Details { labels, ..Details::default() },
            kind,
            contents: Contents { body: content, text: None },
        }
    }

    pub fn decode(record: &'a Record) -> Self {
        let labels = record.list_labels();
        Self {
            id: record.get_header().id,
            words: record.list_words(),
            details: Details { labels, ..record.get_details().unwrap_or_default() },
            kind: record.get_kind(),
            contents: record.get_contents(),
        }
    }

    pub fn set_analysis(&mut self, analysis: &'a Analysis) {
        self.words = analysis.analyzer.iter_words().collect();
        let details = &mut self.details;
        details.analyzer_version = analysis.analyzer_version;
        details.word_count = self.words.len() as u32;
        details.stream = analysis.analyzer.get_stream();
        details.text_stream_bytes = analysis.text_stream_bytes as u32;
        details.fields = analysis.extracted.map(|text| text.fields.clone()).unwrap_or_default();
        details.members = analysis.extracted.map(|text| text.members.clone());
        details.warning = analysis.warning.as_deref();
        let mail = analysis.extracted.map(|text| text.mail.clone());
        details.mail = mail.filter(|mail| *mail != MailFields::default());
        details.has_ocr = analysis.extracted.is_some_and(|text| text.has_ocr);
        // The content alone does not give the key of a family's member.
        details.duplicate_key =
            details.duplicate_key.or(analysis.extracted.and_then(|text| text.duplicate_key));
        if let Some(text) = analysis.extracted.filter(|text| !text.copy_keys.is_empty()) {
            details.version_11.copy_keys.clone_from(&text.copy_keys);
        }
        let zoneless_dates = analysis.extracted.map(|text| &text.zoneless_dates);
        details.zoneless_dates = zoneless_dates.filter(|dates| !dates.is_empty()).cloned();
    }

    /// Stores the text of `file` for display, if it has one.
    pub fn set_readable_text(&mut self, file: &ExtractedText) {
        if let Some(text) = file.get_readable_text() {
            self.contents.text = Some(ContentLocation::Inline(text.to_owned().into()));
        }
    }

    fn set_content_details(&mut self, content: &Content, source: &'a Option<String>) -> Result<()> {
        self.details.content_hash = Some(content.get_hash());
        self.details.source = source.as_deref();
        check_limit("source", source.as_ref().map_or(0, String::len), MAX_FILE_NAME_BYTES)
    }

    fn encode_with_stored_analysis(
        self,
        stored: &'a StoredAnalysis,
        content: &Content,
        origin: Origin,
    ) -> Result<Record> {
        let (words, mut details) = stored.decode()?;
        if let (Some(relation), Origin::Input) = (&mut details.relation, origin) {
            relation.sanitize()?;
        }
        if let Origin::Input = origin {
            let given_folders = details.version_11.history.unwrap_or_default().given_folders;
            details.version_11.history =
                History { given_folders, ..History::default() }.into_stored();
        }
        let mut parts = Parts { words, details: self.details.replace_analysis(details), ..self };
        if parts.kind != BodyKind::Text || parts.details.analyzer_version < FIRST_ACTIVE_VERSION {
            return Ok(parts.encode());
        }
        // No writer can store a text that its own words do not find.
        let bytes = content.get_bytes();
        let text = bytes.as_deref().and_then(|bytes| str::from_utf8(bytes).ok());
        let text = text.ok_or_else(|| Error::from_input("text", "must be UTF-8 in memory"))?;
        let mut analysis = Analysis::from_text(text);
        parts.words.iter().for_each(|word| analysis.analyzer.add_stored_word(word));
        parts.set_analysis(&analysis);
        Ok(parts.encode())
    }

    pub fn encode(mut self) -> Record {
        self.details.analyzer_version =
            get_equivalent_version(self.details.analyzer_version, || self.kind.clone());
        let labels = &self.details.labels;
        let mut terms = PackedTerms::with_capacity(labels.len() + self.words.len());
        let mut details = Vec::new();
        let mut explicit_count = 0;
        if self.kind == BodyKind::Empty
            && self.details.relation.is_none()
            && labels.iter().all(|label| is_plain_label(label.as_bytes()))
        {
            terms.append_terms(labels);
            explicit_count = terms.count;
        } else {
            terms.append_terms(self.words.iter().map(|word| escape_word(word)));
            self.append_labels(&mut terms);
            self.append_variants(&mut terms);
            self.assign_dates(&mut terms);
            self.append_markers(&mut terms);
            if let Some(relation) = &self.details.relation {
                terms.append_terms(relation.list_terms(self.id));
                let deleted_hash = relation.role.get_deleted_content_hash();
                self.details.content_hash = deleted_hash.or(self.details.content_hash);
            }
            details = codec::encode(&self.details);
        }
        let mut bytes = Vec::with_capacity(self.id.len() + terms.bytes.len() + details.len() + 32);
        let header =
            (self.id, RECORD_FORMAT, explicit_count, terms.count, Bytes::from(terms.bytes));
        codec::encode_into(&(header, Bytes::from(details), self.kind), &mut bytes);
        self.contents.encode_into(&mut bytes);
        Record(bytes.into())
    }

    /// Dates the document by its labels, or else by its file, and appends the markers of those dates.
    fn assign_dates(&mut self, terms: &mut PackedTerms) {
        let Details { labels, fields, members, dates, .. } = &mut self.details;
        let parse_date = |label: &&str| {
            let unquoted = remove_label_quotes(label);
            DocumentDate::from_label(unquoted.as_deref().unwrap_or(label).as_bytes())
        };
        *dates = labels.iter().filter_map(parse_date).collect();
        let mut file_dates = fields.list_own_dates(members.get_or_insert_default());
        file_dates.retain(|_| dates.is_empty());
        terms.append_terms(
            (file_dates.len() < fields.dates.len()).then_some(term::HAS_FOREIGN_DATES),
        );
        dates.extend(file_dates.into_iter().map(DocumentDate::from));
        terms.append_terms((dates.len() > 1).then_some(term::HAS_SEVERAL_DATES));
    }

    fn append_labels(&self, terms: &mut PackedTerms) {
        let labels = self.details.labels.iter().copied();
        let unquoted = Vec::from_iter(labels.clone().filter_map(remove_label_quotes));
        let labels = labels.chain(unquoted.iter().map(String::as_str));
        if self.kind != BodyKind::Empty {
            let words = labels.clone().filter(|label| term::can_be_word(label));
            terms.append_terms(BTreeSet::from_iter(words.map(term::build_labeled_term)));
        }
        terms.append_terms(BTreeSet::from_iter(labels.clone().flat_map(list_range_terms)));
        let mut missing = HashSet::from_iter(labels.clone());
        if labels.clone().any(term::can_be_word) {
            self.words.iter().filter(|word| term::can_be_word(word)).for_each(|word| {
                missing.remove(word);
            });
        }
        for label in labels.filter(|label| missing.remove(label)) {
            terms.append_terms([label]);
            if self.details.analyzer_version > 0 && term::can_be_word(label) {
                terms.append_terms([term::build_label_only_term(label)]);
            }
        }
    }

    /// Appends the terms that only walls and holds match.
    fn append_variants(&self, terms: &mut PackedTerms) {
        let Details { labels, analyzer_version, stream, .. } = &self.details;
        let is_date = |label: &str| DocumentDate::from_label(label.as_bytes()).is_some();
        let mut variants = Vec::new();
        let mut has_variant_date = false;
        for label in labels {
            let own = list_label_variants(label);
            has_variant_date |= own.iter().any(|variant| is_date(variant)) && !is_date(label);
            variants.extend(own.iter().flat_map(|next| list_range_terms(next)).map(String::from));
            variants.extend(own);
        }
        let escaped_words = self.words.iter().filter(|word| term::has_label_term(word));
        variants.extend(escaped_words.flat_map(|word| list_deniable_labels(word)));
        terms.append_terms(has_variant_date.then_some(term::HAS_VARIANT_DATE));
        if *analyzer_version == PREVIOUS_ANALYZER_VERSION {
            variants.extend(list_possible_abbreviations(&self.words, stream));
        }
        terms.append_terms(BTreeSet::from_iter(
            variants.iter().map(|next| build_variant_term(next)),
        ));
    }

    fn append_markers(&self, terms: &mut PackedTerms) {
        let details = &self.details;
        let has_text = self.kind != BodyKind::Empty;
        let is_outdated = has_text && details.analyzer_version == 0;
        let markers = [
            has_text.then_some(term::HAS_TEXT),
            details.warning.map(|_| term::HAS_WARNING),
            details.has_ocr.then_some(term::HAS_OCR),
            (details.members.iter().flatten().count() > 1
                || has_unknown_members(&self.kind, details.analyzer_version))
            .then_some(term::HAS_MEMBERS),
            is_outdated.then_some(term::IS_OUTDATED),
            (has_text && details.analyzer_version >= 5).then_some(term::HAS_ANALYSIS_5),
            (1..FIRST_ACTIVE_VERSION)
                .contains(&details.analyzer_version)
                .then_some(term::HAS_PREVIOUS_ANALYSIS),
        ];
        terms.append_terms(markers.into_iter().flatten());
        if let Some(dates) = &details.zoneless_dates {
            terms.append_terms([
                term::HAS_ZONELESS_DATES,
                &term::build_time_zone_term(&dates.time_zone),
            ]);
        }
        let hold_ids = details.kept.iter().flat_map(|kept| &kept.hold_ids);
        terms.append_terms(hold_ids.map(build_kept_hold_term));
        let source = details.source.unwrap_or_default();
        let directories = source.match_indices('/').map(|(index, _)| &source[..=index]);
        terms.append_terms(directories.map(build_source_term));
    }
}

struct PackedTerms {
    bytes: Vec<u8>,
    count: u32,
}

impl PackedTerms {
    fn with_capacity(term_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(term_count * 12), count: 0 }
    }

    fn append_terms(&mut self, terms: impl IntoIterator<Item = impl AsRef<str>>) {
        for term in terms {
            let term = term.as_ref().as_bytes();
            self.bytes.push(u8::try_from(term.len() - 1).expect("a term has 1 to 256 bytes"));
            self.bytes.extend(term);
            self.count += 1;
        }
    }
}

/// Whether the document is a mailbox or archive that was indexed without its members.
fn has_unknown_members(kind: &BodyKind, analyzer_version: u8) -> bool {
    const MEDIA_TYPES: [&str; 3] = ["application/zip", "application/gzip", "application/mbox"];
    const FIRST_VERSION_WITH_ALL_MEMBERS: u8 = 4;
    analyzer_version < FIRST_VERSION_WITH_ALL_MEMBERS
        && matches!(kind, BodyKind::File { media_type, .. } if MEDIA_TYPES.contains(&&**media_type))
}

/// Whether nothing is derived from `label`: no date and no other term.
fn is_plain_label(label: &[u8]) -> bool {
    !label.starts_with(b"date:")
        && (!may_have_variants(label)
            || list_label_variants(&String::from_utf8_lossy(label)).is_empty())
        && (!may_have_range_terms(label)
            || list_range_terms(&String::from_utf8_lossy(label)).is_empty())
}

/// Returns the distinct, normalized `labels` in their order.
fn normalize_labels(labels: &[String]) -> Result<Vec<Cow<'_, str>>> {
    let mut distinct = HashSet::with_capacity(labels.len());
    let mut normalized = Vec::with_capacity(labels.len());
    for label in labels {
        let label = validate_keyword("keywords", label)?;
        if distinct.insert(label.clone()) {
            normalized.push(label);
        }
    }
    check_limit("keywords", normalized.len(), MAX_DOCUMENT_KEYWORDS)?;
    Ok(normalized)
}

fn describe_body(body: &Body) -> Result<(BodyKind, ContentLocation)> {
    let store_inline = |bytes: Bytes| {
        check_limit("content", bytes.len(), MAX_CONTENT_BYTES as usize)
            .map(|()| ContentLocation::Inline(bytes))
    };
    let (kind, Content { source, .. }) = match body {
        Body::Empty => return Ok((BodyKind::Empty, store_inline(Bytes::new())?)),
        Body::Text(text) => return Ok((BodyKind::Text, store_inline(text.clone().into())?)),
        Body::File { name, media_type, content, .. } => {
            (BodyKind::File { name: name.clone(), media_type: media_type.clone() }, content)
        }
        Body::Analyzed { kind, content, .. } => (kind.clone(), content),
    };
    if let BodyKind::File { name, media_type } = &kind {
        check_limit("file name", name.len(), MAX_FILE_NAME_BYTES)?;
        check_limit("media type", media_type.len(), MAX_FILE_NAME_BYTES)?;
    }
    let location = match source {
        ContentSource::Memory(bytes) => store_inline(bytes.clone())?,
        ContentSource::Uploaded { content, .. } => {
            ContentLocation::Packed(PackedContent::clone(content))
        }
    };
    Ok((kind, location))
}
