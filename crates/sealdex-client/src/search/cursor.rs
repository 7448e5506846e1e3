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

/// The sort key of the last document of a page.
#[derive(Clone, Copy)]
pub(super) struct Position {
    /// Always `None` for [`SortOrder::Hash`].
    pub date: Reverse<Option<DocumentDate>>,
    pub hash: DocumentHash,
    /// Only for [`SortOrder::Date`].
    pub progress: Progress,
}

/// What keeps a later page in date order from repeating a document whose date has changed.
#[derive(Clone, Copy, Default)]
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
