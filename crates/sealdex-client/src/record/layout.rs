//! The bytes of a record.
//!
//! ```text
//! format 1 = header         body_kind content_location
//! format 2 = header details body_kind content_location
//! ```
//!
//! Later formats have the layout of format 2, but other derived terms. [`Record::upgrade`] derives
//! them again.
//!
//! The details are empty for a document that has only plain labels. Earlier releases wrote them
//! without the last fields. To add one, append it with `deserialize_later_field`, and list it in
//! [`Details::replace_analysis`] if it is derived from the content.

use std::ops::Range;

use bytes::Bytes;
use sealdex_protocol::codec;
use sealdex_protocol::pack::Address;
use sealdex_text::{
    ANALYZER_VERSION, DocumentDate, DuplicateKey, FileFields, MailFields, Member, ZonelessDates,
};
use serde::{Deserialize, Serialize};

use super::contents::{ContentLocation, Contents};
use super::escaped_words::unescape_word;
use super::history::History;
use super::relation::Relation;
use crate::cluster::Extents;
use crate::document::BodyKind;
use crate::error::{Error, Result};

pub(super) const RECORD_FORMAT: u8 = 4;
pub(super) const FIRST_FORMAT_WITH_DETAILS: u8 = 2;
/// This many bytes of a token stream need as much memory in a build as one label, and so do this many words.
const STREAM_BYTES_PER_PAIR: u64 = 10;
const WORDS_PER_PAIR: u64 = 6;
/// The weight of a label covers this many of its bytes.
const INCLUDED_LABEL_BYTES: u64 = 32;
/// A build holds three copies of a record, which can have each label twice.
const LABEL_BYTES_PER_PAIR: u64 = 10;
pub(super) const WELL_FORMED: &str =
    "a record is well-formed: it was encoded here or authenticated";

/// An encoded record.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Record(pub Bytes);

/// The indexed part of a record.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct RecordHeader<'a> {
    pub id: &'a [u8],
    pub(super) format: u8,
    /// Without details, the first this many terms are the labels, and the others are words.
    explicit_count: u32,
    pub keyword_count: u32,
    /// The distinct index terms, each preceded by one byte with its length minus one.
    keywords: &'a [u8],
}

/// What a record knows besides its index terms. Backups and exports store it too.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Details<'a> {
    /// The version that indexed the content, or 0 if only its words are known.
    pub analyzer_version: u8,
    /// The first this many index terms are the words, as the token stream numbers them.
    pub word_count: u32,
    /// Those of the labels, or else the own dates of the file.
    pub dates: Vec<DocumentDate>,
    pub labels: Vec<&'a str>,
    /// The tokens of the text, then those of the file name and the fields.
    #[serde(serialize_with = "serialize_bytes")]
    pub stream: &'a [u8],
    pub text_stream_bytes: u32,
    pub fields: FileFields,
    pub warning: Option<&'a str>,
    /// SHA-256.
    pub content_hash: Option<[u8; 32]>,
    pub source: Option<&'a str>,
    /// `None` until [`Record::upgrade`] if an earlier release wrote the record.
    #[serde(deserialize_with = "deserialize_later_field")]
    pub members: Option<Vec<Member>>,
    /// `None` unless reindexing has kept a word or a hold that the content does not give.
    #[serde(deserialize_with = "deserialize_later_field")]
    pub kept: Option<RetainedHolds>,
    #[serde(deserialize_with = "deserialize_later_field")]
    pub mail: Option<MailFields>,
    #[serde(deserialize_with = "deserialize_later_field")]
    pub has_ocr: bool,
    #[serde(deserialize_with = "deserialize_later_field")]
    pub zoneless_dates: Option<ZonelessDates>,
    /// `None` unless the document is, or was, a container or a member of one.
    #[serde(deserialize_with = "deserialize_later_field")]
    pub relation: Option<Relation>,
    /// See [`Record::get_duplicate_key`].
    #[serde(deserialize_with = "deserialize_later_field")]
    pub duplicate_key: Option<DuplicateKey>,
    #[serde(deserialize_with = "deserialize_later_field")]
    #[serde(skip_serializing_if = "Version11Details::is_empty")]
    pub version_11: Version11Details,
}

/// The details that need cluster version 11. A record without any keeps the bytes of version 10.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Version11Details {
    /// See [`ExtractedText::copy_keys`](sealdex_text::ExtractedText::copy_keys).
    pub copy_keys: Vec<DuplicateKey>,
    /// Whether the bytes of this container have a deleted member, so that only backups have them.
    #[serde(deserialize_with = "deserialize_later_field")]
    pub is_content_withheld: bool,
    /// Whether a hold has kept the last change at this ID from a member. No export or backup has it.
    #[serde(deserialize_with = "deserialize_later_field")]
    pub is_change_incomplete: bool,
    /// `None` if it has the default.
    #[serde(deserialize_with = "deserialize_later_field")]
    pub history: Option<History>,
}

impl Version11Details {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Details<'_> {
    /// Takes what is derived from the content from `other`, and keeps all other fields.
    pub(super) fn replace_analysis(self, other: Self) -> Self {
        Self {
            analyzer_version: other.analyzer_version,
            word_count: other.word_count,
            stream: other.stream,
            text_stream_bytes: other.text_stream_bytes,
            fields: other.fields,
            warning: other.warning,
            members: other.members,
            kept: other.kept,
            mail: other.mail,
            has_ocr: other.has_ocr,
            zoneless_dates: other.zoneless_dates,
            relation: other.relation,
            duplicate_key: other.duplicate_key,
            version_11: other.version_11,
            ..self
        }
    }
}

/// A hash of a hold's name, query and time, which a restore keeps.
pub(crate) type HoldId = [u8; 16];

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RetainedHolds {
    /// The ascending IDs of the holds that matched only an earlier analysis.
    pub hold_ids: Vec<HoldId>,
}

/// The input is authenticated, so the only possible error is that it ends before this field.
pub(crate) fn deserialize_later_field<
    'a,
    D: serde::Deserializer<'a>,
    T: Deserialize<'a> + Default,
>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

fn serialize_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> RecordHeader<'a> {
    pub fn iter_keywords(self) -> impl Iterator<Item = &'a [u8]> + Clone {
        let mut rest = self.keywords;
        std::iter::from_fn(move || split_keyword(&mut rest))
    }

    /// Iterates over the labels of a record without details.
    pub(super) fn iter_plain_labels(self) -> impl Iterator<Item = &'a [u8]> {
        self.iter_keywords().take(self.explicit_count as usize)
    }
}

fn split_keyword<'a>(keywords: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::from(*keywords.split_off_first()?) + 1;
    keywords.split_off(..length)
}

impl Record {
    /// Splits the first record off concatenated `records`.
    pub fn split_from(records: &mut Bytes) -> Result<Self> {
        let mut rest = &records[..];
        split_details(&mut rest)?;
        codec::decode_next::<BodyKind>(&mut rest)?;
        Contents::decode_next(records, &mut rest)?;
        Ok(Self(records.split_to(records.len() - rest.len())))
    }

    /// Fails if a later release wrote this record, which no other method can then read.
    pub fn check_format(&self) -> Result<()> {
        split_details(&mut &self.0[..]).map(drop)
    }

    pub fn get_header(&self) -> RecordHeader<'_> {
        codec::decode(&self.0).expect(WELL_FORMED)
    }

    pub fn get_details(&self) -> Option<Details<'_>> {
        let bytes = split_details(&mut &self.0[..]).expect(WELL_FORMED);
        (!bytes.is_empty()).then(|| codec::decode(bytes).expect(WELL_FORMED))
    }

    /// Returns the labels as they were given, normalized and without repeats.
    pub fn list_labels(&self) -> Vec<&str> {
        let explicit = self.get_header().iter_plain_labels();
        self.get_details().map_or_else(|| explicit.map(to_str).collect(), |details| details.labels)
    }

    /// Returns the words of the content, the file name and the fields.
    pub fn list_words(&self) -> Vec<&str> {
        let header = self.get_header();
        let (start, count) = match self.get_details() {
            Some(details) => (0, details.word_count),
            None => (header.explicit_count, header.keyword_count),
        };
        let terms = header.iter_keywords().skip(start as usize).take(count as usize).map(to_str);
        terms.map(unescape_word).collect()
    }

    /// Returns the number of labels that would need as much memory in a build as this record.
    pub fn count_weighted_pairs(&self) -> u64 {
        let header = self.get_header();
        let pair_count = u64::from(header.keyword_count);
        let weigh_bytes = |byte_count: usize, label_count: u64| {
            (byte_count as u64).saturating_sub(INCLUDED_LABEL_BYTES * label_count)
                / LABEL_BYTES_PER_PAIR
        };
        let Some(details) = self.get_details() else {
            return pair_count + weigh_bytes(header.keywords.len(), pair_count);
        };
        let word_count = u64::from(details.word_count);
        let label_bytes = details.labels.iter().map(|label| label.len()).sum();
        pair_count - word_count
            + weigh_bytes(label_bytes, details.labels.len() as u64)
            + word_count.div_ceil(WORDS_PER_PAIR)
            + (details.stream.len() as u64).div_ceil(STREAM_BYTES_PER_PAIR)
    }

    /// Returns the date by which the document is sorted.
    pub fn get_date(&self) -> Option<DocumentDate> {
        self.get_details()?.dates.first().copied()
    }

    /// Whether the content has to be indexed again.
    pub fn is_outdated(&self) -> bool {
        self.get_analyzer_version() < ANALYZER_VERSION
            && self.get_kind() != BodyKind::Empty
            && !self.get_role().is_hidden()
    }

    /// Returns the latest analyzer version that gives this record's terms.
    pub fn get_analyzer_version(&self) -> u8 {
        let details = split_details(&mut &self.0[..]).expect(WELL_FORMED);
        get_equivalent_version(details.first().copied().unwrap_or(0), || self.get_kind())
    }

    /// Returns the offset of `keyword`, which must be a slice from this record's header.
    pub fn get_keyword_offset(&self, keyword: &[u8]) -> u32 {
        (keyword.as_ptr().addr() - self.0.as_ptr().addr()) as u32
    }

    /// Returns the keyword at an `offset` from [`Self::get_keyword_offset`].
    pub fn get_keyword(&self, offset: u32) -> &[u8] {
        split_keyword(&mut &self.0[offset as usize - 1..]).expect(WELL_FORMED)
    }

    pub fn get_kind(&self) -> BodyKind {
        self.find_content().0
    }

    /// Whether this is a file, or a text that is not empty.
    pub fn has_content(&self) -> bool {
        match self.get_kind() {
            BodyKind::Empty => false,
            BodyKind::Text => {
                !matches!(self.get_content(), ContentLocation::Inline(bytes) if bytes.is_empty())
            }
            BodyKind::File { .. } => true,
        }
    }

    pub fn get_content(&self) -> ContentLocation {
        self.get_contents().body
    }

    pub fn get_contents(&self) -> Contents {
        Contents::decode_next(&self.0, &mut &self.0[self.find_content().1..]).expect(WELL_FORMED)
    }

    /// Iterates over the addresses of each content that is in packs.
    pub fn iter_addresses(&self) -> impl Iterator<Item = Range<Address>> + use<> {
        self.get_contents().into_locations().filter_map(|location| match location {
            ContentLocation::Packed(content) => Some(content.get_addresses()),
            ContentLocation::Inline(_) | ContentLocation::Stored { .. } => None,
        })
    }

    /// Returns the extents of a [`ContentLocation::Stored`], and otherwise none.
    pub fn get_content_extents(&self) -> Extents {
        match self.get_content() {
            ContentLocation::Stored { extents, .. } => extents,
            ContentLocation::Inline(_) | ContentLocation::Packed(_) => Extents::default(),
        }
    }

    /// Returns the size of the contents that are inline, but too large to stay so.
    pub fn count_oversized_bytes(&self) -> usize {
        let locations = self.get_contents().into_locations();
        locations.filter_map(|location| location.get_oversized_bytes().map(Bytes::len)).sum()
    }

    /// Keeps the location of the extracted text.
    pub fn set_content(&mut self, body: ContentLocation) {
        self.set_contents(&Contents { body, ..self.get_contents() });
    }

    pub fn set_contents(&mut self, contents: &Contents) {
        let prefix = &self.0[..self.find_content().1];
        let mut locations = Vec::new();
        contents.encode_into(&mut locations);
        self.0 = [prefix, &locations].concat().into();
    }

    /// Returns a hash that no move of the content changes, unless the content's own hash is unknown.
    pub fn compute_version_hash(&self) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.0[..self.find_content().1]);
        if self.get_details().is_none_or(|details| details.content_hash.is_none()) {
            match self.get_content() {
                ContentLocation::Inline(bytes) => hasher.update(&[0]).update(&bytes),
                location => {
                    let content_id = location.get_content_id().unwrap_or_default();
                    hasher.update(&[1]).update(&content_id.to_le_bytes())
                }
            };
        }
        *hasher.finalize().as_bytes().first_chunk().expect("32 bytes")
    }

    /// Returns the body kind and the offset of the content location.
    fn find_content(&self) -> (BodyKind, usize) {
        let mut rest = &self.0[..];
        split_details(&mut rest).expect(WELL_FORMED);
        let kind = codec::decode_next(&mut rest).expect(WELL_FORMED);
        (kind, self.0.len() - rest.len())
    }
}

/// Analyzer 5 differs from 4 only in what it takes from files, so no text is indexed again.
pub(super) fn get_equivalent_version(
    analyzer_version: u8,
    get_kind: impl FnOnce() -> BodyKind,
) -> u8 {
    if analyzer_version == 4 && get_kind() == BodyKind::Text { 5 } else { analyzer_version }
}

/// Advances `record` past its header and details, and returns the encoded details.
fn split_details<'a>(record: &mut &'a [u8]) -> Result<&'a [u8]> {
    let header: RecordHeader = codec::decode_next(record)?;
    if header.format > RECORD_FORMAT {
        return Err(Error::UnsupportedFormat { name: "record", version: header.format });
    }
    Ok(if header.format < FIRST_FORMAT_WITH_DETAILS { &[] } else { codec::decode_next(record)? })
}

fn to_str(term: &[u8]) -> &str {
    str::from_utf8(term).expect(WELL_FORMED)
}
