//! Rows, and the immutable table of some of them.
//!
//! A row is a value under an ordered key. It shares the log, the guards, the seals and the merge
//! policy with documents, but no search, count or scan of documents visits it.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use sealdex_protocol::codec;
use sealdex_scheme::envelope::pad_length;
use sealdex_scheme::keys::{DocumentHash, LookupKeys};
use serde::{Deserialize, Serialize};

use super::keystream::Keystream;

const WELL_FORMED: &str = "a row table is well-formed: it was encoded here or authenticated";
const OFFSET_BYTES: usize = size_of::<u32>();
const POSTING_BYTES: usize = size_of::<RowTerm>() + size_of::<u32>();

/// A secondary key, which any number of rows can have.
pub(crate) type RowTerm = [u8; 8];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Row {
    pub key: Bytes,
    pub terms: Vec<RowTerm>,
    /// `None` removes the row.
    pub value: Option<Bytes>,
}

/// A row with the log index of the update that wrote it. The highest index of a key counts.
pub(crate) type RowVersion = (u64, Row);

/// Returns the hash that selects the shard of `key`, and that guards its writes.
pub(crate) fn hash_row_key(keys: &LookupKeys, key: &[u8]) -> DocumentHash {
    // No document ID starts with this byte, because it is not UTF-8.
    keys.hash_document_id(&[&[0xfd], key].concat())
}

/// Sorts `rows` by key, and keeps the latest version of each, or the last of equally late ones.
pub(crate) fn retain_latest_rows(rows: &mut Vec<RowVersion>) {
    rows.reverse();
    rows.sort_by(|left, right| left.1.key.cmp(&right.1.key).then(right.0.cmp(&left.0)));
    rows.dedup_by(|later, first| later.1.key == first.1.key);
}

/// ```text
/// table   = row_count:u32 posting_count:u32 offset:u32{row_count + 1} posting* row* padding
/// posting = term:[u8; 8] ordinal:u32        (ascending)
/// row     = key terms value log_index:[u8; 8]   (ascending by key)
/// ```
pub(crate) struct RowTable {
    bytes: Bytes,
    /// Set if `bytes` are in a file, which is encrypted as a whole.
    keystream: Option<Keystream>,
    row_count: u32,
    posting_count: u32,
}

impl RowTable {
    /// Encodes and pads the result of [`retain_latest_rows`].
    pub fn encode(rows: &[RowVersion]) -> Bytes {
        let (mut offsets, mut postings, mut encoded) = (vec![0], Vec::new(), Vec::new());
        for ((log_index, row), ordinal) in rows.iter().zip(0_u32..) {
            codec::encode_into(&(row, log_index.to_le_bytes()), &mut encoded);
            offsets.push(u32::try_from(encoded.len()).expect("a merge has less than 4 GiB"));
            postings.extend(row.terms.iter().map(|term| (*term, ordinal)));
        }
        postings.sort_unstable();
        postings.dedup();
        let integers = [rows.len() as u32, postings.len() as u32].into_iter().chain(offsets);
        let mut bytes = Vec::from_iter(integers.flat_map(u32::to_le_bytes));
        for (term, ordinal) in postings {
            bytes.extend(term.into_iter().chain(ordinal.to_le_bytes()));
        }
        bytes.append(&mut encoded);
        bytes.resize(pad_length(bytes.len()), 0);
        bytes.into()
    }

    /// Opens the authenticated output of [`Self::encode`], which `keystream` may have encrypted.
    pub(super) fn open(bytes: Bytes, keystream: Option<Keystream>) -> Self {
        let table = Self { bytes, keystream, row_count: 0, posting_count: 0 };
        Self { row_count: table.read_u32(0), posting_count: table.read_u32(OFFSET_BYTES), ..table }
    }

    pub fn count_rows(&self) -> u32 {
        self.row_count
    }

    pub fn get_row(&self, ordinal: u32) -> RowVersion {
        let (row, log_index) = codec::decode(&self.read_row(ordinal)).expect(WELL_FORMED);
        (u64::from_le_bytes(log_index), row)
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = RowVersion> {
        (0..self.row_count).map(|ordinal| self.get_row(ordinal))
    }

    /// Iterates over the rows whose keys are at least `start`.
    pub fn iter_rows_from(&self, start: &[u8]) -> impl Iterator<Item = RowVersion> + use<'_> {
        let is_before =
            |ordinal| codec::decode::<&[u8]>(&self.read_row(ordinal)).expect(WELL_FORMED) < start;
        (count_prefix(self.row_count, is_before)..self.row_count).map(|next| self.get_row(next))
    }

    /// Iterates over the rows that have `term`.
    pub fn iter_term_rows(&self, term: RowTerm) -> impl Iterator<Item = RowVersion> {
        let has_order = move |index, order| {
            let offset = self.get_posting_offset(index);
            self.read_range(offset..offset + size_of::<RowTerm>())[..].cmp(&term) == order
        };
        let first =
            count_prefix(self.posting_count, |index| has_order(index, std::cmp::Ordering::Less));
        (first..self.posting_count)
            .take_while(move |&index| has_order(index, std::cmp::Ordering::Equal))
            .map(|index| self.read_u32(self.get_posting_offset(index) + size_of::<RowTerm>()))
            .map(|ordinal| self.get_row(ordinal))
    }

    fn get_posting_offset(&self, index: u32) -> usize {
        (3 + self.row_count as usize) * OFFSET_BYTES + index as usize * POSTING_BYTES
    }

    fn read_row(&self, ordinal: u32) -> Cow<'_, [u8]> {
        let [start, end] = [2, 3].map(|skipped_count| {
            let offset = self.read_u32((skipped_count + ordinal as usize) * OFFSET_BYTES);
            self.get_posting_offset(self.posting_count) + offset as usize
        });
        self.read_range(start..end)
    }

    fn read_u32(&self, offset: usize) -> u32 {
        let bytes = self.read_range(offset..offset + size_of::<u32>());
        u32::from_le_bytes(*bytes.first_chunk().expect("4 bytes"))
    }

    fn read_range(&self, range: Range<usize>) -> Cow<'_, [u8]> {
        let mut bytes = Cow::from(&self.bytes[range.clone()]);
        if let Some(keystream) = &self.keystream {
            keystream.apply_at(range.start, bytes.to_mut());
        }
        bytes
    }
}

/// Like [`slice::partition_point`] over the indexes below `count`.
fn count_prefix(count: u32, is_in_prefix: impl Fn(u32) -> bool) -> u32 {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = low.midpoint(high);
        if is_in_prefix(middle) { low = middle + 1 } else { high = middle }
    }
    low
}
