//! The order of pages, which no merge changes, and the cursors that name a position in it.

use std::cmp::Reverse;

use sealdex_scheme::keys::{DocumentHash, LookupKeys, Purpose};
use sealdex_text::DocumentDate;

use crate::{Error, Result};

/// The order of a search's IDs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SortOrder {
    /// Pages follow the keyed hashes of the IDs. A result without pages is in no particular order.
    #[default]
    Hash,
    /// The newest first, and documents without a date last.
    Date,
}

/// The sort key of a document.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    /// Always `None` for [`SortOrder::Hash`].
    pub date: Reverse<Option<DocumentDate>>,
    pub hash: DocumentHash,
}

/// Stands for no date in a cursor. No date has these bits.
const NO_DATE_BITS: i64 = i64::MIN;

impl Position {
    /// Formats the position with a check value, so that a mistyped or foreign cursor is an error.
    pub fn format_cursor(self, keys: &LookupKeys, order: SortOrder) -> String {
        let mut bytes = self.hash.0.to_be_bytes().to_vec();
        if order == SortOrder::Date {
            bytes.extend(self.date.0.map_or(NO_DATE_BITS, DocumentDate::to_bits).to_be_bytes());
        }
        let check = keys.derive_request_key(Purpose::Cursor, &bytes);
        bytes.extend(&check.as_bytes()[..8]);
        hex::encode(bytes)
    }

    pub fn parse_cursor(keys: &LookupKeys, order: SortOrder, cursor: &str) -> Result<Self> {
        let position = hex::decode(cursor).ok().and_then(|bytes| {
            let (hash, rest) = bytes.split_first_chunk()?;
            let bits = i64::from_be_bytes(*rest.first_chunk()?);
            let has_date = order == SortOrder::Date && bits != NO_DATE_BITS;
            let date = Reverse(has_date.then(|| DocumentDate::from_bits(bits)));
            Some(Self { date, hash: DocumentHash(u128::from_be_bytes(*hash)) })
        });
        let position = position.filter(|position| position.format_cursor(keys, order) == cursor);
        position.ok_or_else(|| {
            Error::from_input("cursor", "was not issued by this cluster for this sort order")
        })
    }
}
