//! The stored form of one document version: a header, the body kind and the content's location.

use bytes::Bytes;
use foldhash::{HashSet, HashSetExt};
use sealdex_protocol::codec;
use sealdex_protocol::limits::{MAX_CONTENT_BYTES, MAX_DOCUMENT_KEYWORDS, MAX_FILE_NAME_BYTES};
use serde::{Deserialize, Serialize};

use crate::cluster::Extents;
use crate::document::{Body, BodyKind, Content, ContentSource, Document};
use crate::document::{validate_id, validate_keyword};
use crate::error::{Result, check_limit};

/// Contents up to this size stay in the record when it is stored in an object.
const MAX_INLINE_CONTENT_BYTES: usize = 256;
const WELL_FORMED: &str = "a record is well-formed: it was encoded here or authenticated";

/// An encoded record. Its format version is that of the envelope that leads to it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Record(pub Bytes);

/// The indexed part of a record.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct RecordHeader<'a> {
    pub id: &'a [u8],
    _tokenizer_version: u8,
    /// The first this many keywords were given explicitly. The others are words of the content.
    pub explicit_count: u32,
    pub keyword_count: u32,
    /// Distinct keywords, each preceded by one byte with its length minus one.
    keywords: &'a [u8],
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ContentLocation {
    Inline(Bytes),
    /// `content_id` is random, and stays the same when a merge moves the content.
    Stored {
        content_id: u64,
        extents: Extents,
    },
}

impl ContentLocation {
    pub fn from_extents(extents: Extents) -> Self {
        Self::Stored { content_id: rand::random(), extents }
    }
}

impl<'a> RecordHeader<'a> {
    pub fn iter_keywords(self) -> impl Iterator<Item = &'a [u8]> {
        let mut rest = self.keywords;
        std::iter::from_fn(move || split_keyword(&mut rest))
    }
}

fn split_keyword<'a>(keywords: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::from(*keywords.split_off_first()?) + 1;
    keywords.split_off(..length)
}

impl Record {
    /// Validates, tokenizes and encodes `document`.
    pub fn encode(document: &Document) -> Result<Self> {
        validate_id(&document.id)?;
        let (kind, content) = describe_body(&document.body)?;
        let words = match &document.body {
            Body::Empty => &Vec::new(),
            Body::Text(text) => &sealdex_text::extract_words(text),
            Body::File { words, .. } => words,
        };
        let capacity = document.keywords.len() + words.len();
        let mut distinct = HashSet::with_capacity(capacity);
        let mut packed = Vec::with_capacity(capacity * 12);
        let mut counts = [0; 2];
        for (keywords, count) in [&document.keywords, words].into_iter().zip(&mut counts) {
            for keyword in keywords {
                let keyword = validate_keyword("keywords", keyword)?;
                if distinct.insert(keyword.clone()) {
                    packed.push((keyword.len() - 1) as u8);
                    packed.extend(keyword.as_bytes());
                }
            }
            check_limit("keywords", distinct.len(), MAX_DOCUMENT_KEYWORDS)?;
            *count = distinct.len() as u32;
        }
        let mut bytes = Vec::with_capacity(document.id.len() + packed.len() + 16);
        let header = (&document.id, sealdex_text::TOKENIZER_VERSION, counts, Bytes::from(packed));
        codec::encode_into(&(header, kind, content), &mut bytes);
        Ok(Self(bytes.into()))
    }

    /// Splits the first record off concatenated `records`.
    pub fn split_from(records: &mut Bytes) -> Result<Self> {
        let mut rest = &records[..];
        codec::decode_next::<(RecordHeader, BodyKind, ContentLocation)>(&mut rest)?;
        Ok(Self(records.split_to(records.len() - rest.len())))
    }

    pub fn get_header(&self) -> RecordHeader<'_> {
        codec::decode(&self.0).expect(WELL_FORMED)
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

    pub fn get_content(&self) -> ContentLocation {
        codec::decode(&self.0[self.find_content().1..]).expect(WELL_FORMED)
    }

    /// Returns the extents of the content, which are empty if it is inline.
    pub fn get_content_extents(&self) -> Extents {
        match self.get_content() {
            ContentLocation::Inline(_) => Extents::default(),
            ContentLocation::Stored { extents, .. } => extents,
        }
    }

    /// Returns the content if it is inline, but too large to stay so.
    pub fn get_oversized_content(&self) -> Option<Bytes> {
        match self.get_content() {
            ContentLocation::Inline(bytes) if bytes.len() > MAX_INLINE_CONTENT_BYTES => Some(bytes),
            _ => None,
        }
    }

    pub fn set_content(&mut self, content: &ContentLocation) {
        let mut bytes = self.0[..self.find_content().1].to_vec();
        codec::encode_into(content, &mut bytes);
        self.0 = bytes.into();
    }

    /// Returns the body kind and the offset of the content location.
    fn find_content(&self) -> (BodyKind, usize) {
        let mut rest = &self.0[..];
        let (_, kind): (RecordHeader, _) = codec::decode_next(&mut rest).expect(WELL_FORMED);
        (kind, self.0.len() - rest.len())
    }
}

fn describe_body(body: &Body) -> Result<(BodyKind, ContentLocation)> {
    let store_inline = |bytes: Bytes| {
        check_limit("content", bytes.len(), MAX_CONTENT_BYTES as usize)
            .map(|()| ContentLocation::Inline(bytes))
    };
    Ok(match body {
        Body::Empty => (BodyKind::Empty, store_inline(Bytes::new())?),
        Body::Text(text) => (BodyKind::Text, store_inline(text.clone().into())?),
        Body::File { name, media_type, content: Content(source), .. } => {
            check_limit("file name", name.len(), MAX_FILE_NAME_BYTES)?;
            check_limit("media type", media_type.len(), MAX_FILE_NAME_BYTES)?;
            let location = match source {
                ContentSource::Memory(bytes) => store_inline(bytes.clone())?,
                ContentSource::Uploaded { uploaded, .. } => {
                    ContentLocation::from_extents(uploaded.extents.clone())
                }
            };
            (BodyKind::File { name: name.clone(), media_type: media_type.clone() }, location)
        }
    })
}
