//! The order of pages, which no merge changes, and the cursors that name a position in it.

use std::cmp::Reverse;
use std::fmt::Display;

use sealdex_protocol::codec;
use sealdex_scheme::keys::{DocumentHash, LookupKeys, Purpose};
use sealdex_scheme::ranking::{RankedTerm, Score, Weights};
use sealdex_text::DocumentDate;
use sealdex_text::field_values::SortValue;
use sealdex_text::fields::parse_field_name;
use sealdex_text::query::is_file_field;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The order of a search's IDs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SortOrder {
    /// Pages follow the keyed hashes of the IDs. A result without pages is in no particular order.
    #[default]
    Hash,
    /// The newest first, and documents without a date last.
    Date,
    /// The highest [score](crate::SearchResults::scores) first.
    Relevance,
    /// That of [`SearchRequest::field_order`](crate::SearchRequest::field_order).
    Field,
}

/// An order by the values of a label field. Documents without one come last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FieldOrder {
    /// The field's name. `date` orders by the documents' dates.
    pub field: String,
    /// Whether the largest value comes first.
    pub is_descending: bool,
}

impl FieldOrder {
    /// Normalizes the name, or refuses it.
    pub(super) fn validate(self) -> Result<Self> {
        let refuse =
            |cause: &dyn Display| Error::from_input("sort", format!("is invalid: {cause}"));
        let field = parse_field_name(&self.field).map_err(|error| refuse(&error))?;
        if is_file_field(&field) {
            return Err(refuse(&format_args!("`{field}:` is a part of files, and no label field")));
        }
        Ok(Self { field: field.into(), ..self })
    }
}

/// The sort key of the last document of a page.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Position {
    /// Always `None` for [`SortOrder::Hash`].
    pub date: Reverse<Option<DocumentDate>>,
    pub hash: DocumentHash,
    /// Only for [`SortOrder::Date`].
    pub progress: Progress,
}

/// What keeps a later page in date order from repeating a document whose date has changed.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Progress {
    /// The index of the first page's snapshot.
    pub first_index: u64,
    /// The version of its catalog.
    pub first_version: u64,
    /// A checksum of the documents on all pages so far.
    pub listed_sum: u64,
    /// A checksum of the matches that remain.
    pub remaining_sum: u64,
}

/// Stands for no date in a cursor. No date has these bits.
const NO_DATE_BITS: i64 = i64::MIN;
const CHECK_BYTES: usize = 8;
/// Makes the checked bytes of a [`RankedPosition`] longer than those of a [`Position`].
const RANKED_CURSOR_TAG: [u128; 4] = [u128::MAX; 4];
/// The same for a [`FieldPosition`].
const FIELD_CURSOR_TAG: [u128; 4] = [u128::MAX - 1; 4];
/// The hash and the date precede the [`Progress`].
const PROGRESS_OFFSET: usize = 24;

impl Position {
    /// Formats the position with a check value, so that a mistyped or foreign cursor is an error.
    pub fn format_cursor(self, keys: &LookupKeys, order: SortOrder) -> String {
        let mut bytes = self.hash.0.to_be_bytes().to_vec();
        if order == SortOrder::Date {
            bytes.extend(self.date.0.map_or(NO_DATE_BITS, DocumentDate::to_bits).to_be_bytes());
            let Progress { first_index, first_version, listed_sum, remaining_sum } = self.progress;
            bytes.extend(
                [first_index, first_version, listed_sum, remaining_sum]
                    .map(u64::to_be_bytes)
                    .concat(),
            );
        }
        let check = keys.derive_request_key(Purpose::Cursor, &bytes);
        bytes.extend(&check.as_bytes()[..CHECK_BYTES]);
        mask_progress(keys, &mut bytes);
        hex::encode(bytes)
    }

    pub fn parse_cursor(keys: &LookupKeys, order: SortOrder, cursor: &str) -> Result<Self> {
        let position = hex::decode(cursor).ok().and_then(|mut bytes| {
            mask_progress(keys, &mut bytes);
            let (hash, rest) = bytes.split_first_chunk()?;
            let hash = DocumentHash(u128::from_be_bytes(*hash));
            if order == SortOrder::Hash {
                return Some(Self { date: Reverse(None), hash, progress: Progress::default() });
            }
            let [bits, first_index, first_version, listed_sum, remaining_sum] =
                rest.as_chunks().0.first_chunk()?.map(u64::from_be_bytes);
            let date = (bits as i64 != NO_DATE_BITS).then(|| DocumentDate::from_bits(bits as i64));
            let progress = Progress { first_index, first_version, listed_sum, remaining_sum };
            Some(Self { date: Reverse(date), hash, progress })
        });
        let position = position.filter(|position| position.format_cursor(keys, order) == cursor);
        position.ok_or_else(|| {
            Error::from_input("cursor", "was not issued by this cluster for this sort order")
        })
    }
}

/// The last document of a page in [`SortOrder::Relevance`].
#[derive(Serialize, Deserialize)]
pub(super) struct RankedPosition {
    pub score: Score,
    pub hash: DocumentHash,
    /// Those of the first page, so that no update changes the score of another document. They follow
    /// from what the caller may see, so they need no encryption.
    pub weights: Weights,
}

impl RankedPosition {
    /// Formats the position with a check value that also covers the `terms` of its weights.
    pub fn format_cursor(&self, keys: &LookupKeys, terms: &[RankedTerm]) -> String {
        let mut bytes = [&self.hash.0.to_be_bytes()[..], &self.score.0.to_be_bytes()].concat();
        self.weights.append_bytes(&mut bytes);
        let terms = terms.iter().map(|term| {
            let words = Vec::from_iter(term.words.iter().map(|word| word.as_str()));
            (words, term.is_prefix, term.is_alternative, term.is_joint)
        });
        let checked = codec::encode(&(RANKED_CURSOR_TAG, &bytes, Vec::from_iter(terms)));
        let check = keys.derive_request_key(Purpose::Cursor, &checked);
        bytes.extend(&check.as_bytes()[..CHECK_BYTES]);
        hex::encode(bytes)
    }

    pub fn parse_cursor(keys: &LookupKeys, terms: &[RankedTerm], cursor: &str) -> Result<Self> {
        let position = hex::decode(cursor).ok().and_then(|bytes| {
            let (&hash, rest) = bytes.split_last_chunk::<CHECK_BYTES>()?.0.split_first_chunk()?;
            let (&score, weights) = rest.split_first_chunk()?;
            let (hash, score) = (u128::from_be_bytes(hash), u32::from_be_bytes(score));
            let weights = Weights::from_bytes(weights, terms.len())?;
            Some(Self { score: Score(score), hash: DocumentHash(hash), weights })
        });
        position.filter(|position| position.format_cursor(keys, terms) == cursor).ok_or_else(|| {
            let problem = "was not issued by this cluster for this sort order and these words";
            Error::from_input("cursor", problem)
        })
    }
}

/// The last document of a page in [`SortOrder::Field`].
#[derive(Serialize, Deserialize)]
pub(super) struct FieldPosition {
    pub value: Option<SortValue>,
    pub hash: DocumentHash,
}

impl FieldPosition {
    /// Formats the position with a check value that also covers `order`.
    pub fn format_cursor(&self, keys: &LookupKeys, order: &FieldOrder) -> String {
        let mut bytes = codec::encode(&(&self.value, self.hash.0));
        let checked = codec::encode(&(FIELD_CURSOR_TAG, &bytes, &order.field, order.is_descending));
        let check = keys.derive_request_key(Purpose::Cursor, &checked);
        bytes.extend(&check.as_bytes()[..CHECK_BYTES]);
        hex::encode(bytes)
    }

    pub fn parse_cursor(keys: &LookupKeys, order: &FieldOrder, cursor: &str) -> Result<Self> {
        let position = hex::decode(cursor).ok().and_then(|bytes| {
            let (value, hash) = codec::decode(&bytes).ok()?;
            Some(Self { value, hash: DocumentHash(hash) })
        });
        position.filter(|position| position.format_cursor(keys, order) == cursor).ok_or_else(|| {
            Error::from_input("cursor", "was not issued by this cluster for this sort order")
        })
    }
}

/// Encrypts or decrypts the [`Progress`] of `cursor`, with its check value as the nonce. The index
/// would show a caller how many updates others make.
fn mask_progress(keys: &LookupKeys, cursor: &mut [u8]) {
    let Some((fields, check)) = cursor.split_last_chunk_mut::<CHECK_BYTES>() else { return };
    if fields.len() > PROGRESS_OFFSET {
        let mask = keys.derive_request_key(Purpose::Cursor, check);
        fields[PROGRESS_OFFSET..]
            .iter_mut()
            .zip(mask.as_bytes())
            .for_each(|(byte, mask)| *byte ^= mask);
    }
}
