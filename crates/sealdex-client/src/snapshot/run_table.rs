//! A run's table: the ID, hash prefix, date, date stamp, duplicate key and record location of each ordinal.
//!
//! The stored form is also the form in memory. Each integer column has the width of its largest
//! value, so a document takes about 18 bytes besides its ID (`journal/decisions/search/ids-on-the-gateway.md`).

use std::borrow::Cow;
use std::sync::OnceLock;

use bytes::Bytes;
use sealdex_protocol::codec;
use sealdex_scheme::envelope::pad_length;
use sealdex_scheme::keys::{DocumentHash, LookupKeys};
use sealdex_text::{DocumentDate, DuplicateKey};

use super::date_stamps::DateStamp;
use super::keystream::Keystream;
use super::table_store::StoredTable;
use crate::Result;
use crate::record::Record;
use crate::record::relation::iter_container_ids;

/// A record with the hash of its ID.
#[derive(Clone)]
pub(crate) struct HashedRecord {
    pub hash: DocumentHash,
    pub record: Record,
}

/// Where a record is among the records of its run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RecordLocation {
    pub offset: u64,
    pub length: u32,
}

pub(crate) struct RunTable {
    /// Four bytes for each ordinal. The rest of a hash is computed from the ID.
    hash_prefixes: Bytes,
    /// The start of each ID in `ids`, and then the end of the last.
    id_offsets: Column,
    ids: Bytes,
    record_offsets: Column,
    record_lengths: Column,
    /// The bits of each date with the highest inverted, which leaves 0 for no date.
    dates: Column,
    /// Absent from the tables of earlier releases.
    date_stamps: Option<[Column; 2]>,
    /// One for each ordinal, with zeros for none. Empty if no document has one.
    duplicate_keys: Bytes,
    /// Set if the table is in a file, where `ids`, `dates` and `duplicate_keys` are encrypted.
    keystreams: Option<Box<TableKeystreams>>,
    /// The ascending low bits of the hashes for [`Self::may_have_members`].
    container_hashes: OnceLock<Box<[u64]>>,
}

pub(super) struct TableKeystreams {
    ids: Keystream,
    dates: Keystream,
    duplicate_keys: Keystream,
}

impl TableKeystreams {
    pub fn generate() -> Self {
        Self {
            ids: Keystream::generate(),
            dates: Keystream::generate(),
            duplicate_keys: Keystream::generate(),
        }
    }

    /// Returns the output of [`RunTable::encode`] with its IDs, dates and duplicate keys encrypted.
    pub fn encrypt_table(&self, plaintext: &Bytes) -> Result<Vec<u8>> {
        let (table, mut copy) = (RunTable::open(plaintext)?, plaintext.to_vec());
        for (keystream, section) in [
            (&self.ids, table.ids),
            (&self.dates, table.dates.bytes),
            (&self.duplicate_keys, table.duplicate_keys),
        ] {
            // An empty section does not point into the table.
            let Some(start) = section.first().and_then(|first| plaintext.element_offset(first))
            else {
                continue;
            };
            keystream.apply_at(0, &mut copy[start..start + section.len()]);
        }
        Ok(copy)
    }
}

/// Little-endian integers of `width` bytes each, followed by 8 bytes of padding.
struct Column {
    width: usize,
    bytes: Bytes,
}

/// Returns the highest bits of `hash`.
pub(crate) fn get_hash_prefix(hash: DocumentHash) -> u32 {
    (hash.0 >> 96) as u32
}

impl RunTable {
    /// Encodes and pads the table of `records`, which are ordered by hash, and their `date_stamps`.
    /// `max_stamp`, a public log index and catalog version that no stamp exceeds, determines the size
    /// of those.
    pub fn encode(
        records: &[(HashedRecord, RecordLocation)],
        date_stamps: &[DateStamp],
        max_stamp: DateStamp,
    ) -> Vec<u8> {
        let mut hash_prefixes = Vec::with_capacity(4 * records.len());
        let mut ids = Vec::new();
        let mut id_offsets = vec![0];
        let mut dates = Vec::with_capacity(records.len());
        let mut duplicate_keys = Vec::new();
        for (HashedRecord { hash, record }, _) in records {
            if let Some(key) = record.get_duplicate_key() {
                duplicate_keys.resize(records.len(), DuplicateKey::default());
                duplicate_keys[dates.len()] = key;
            }
            hash_prefixes.extend(get_hash_prefix(*hash).to_le_bytes());
            ids.extend_from_slice(record.get_header().id);
            id_offsets.push(ids.len() as u64);
            dates.push(record.get_date().map_or(0, |date| (date.to_bits() ^ i64::MIN) as u64));
        }
        let encode_stamps = |column: usize| match date_stamps {
            [] => Vec::new(),
            _ => Column::encode_with_max(
                date_stamps.iter().map(|stamp| stamp.to_columns()[column]),
                max_stamp.to_columns()[column],
            ),
        };
        let sections = [
            hash_prefixes,
            Column::encode(id_offsets.iter().copied()),
            ids,
            Column::encode(records.iter().map(|(_, location)| location.offset)),
            Column::encode(records.iter().map(|(_, location)| location.length.into())),
            Column::encode(dates.iter().copied()),
            encode_stamps(0),
            encode_stamps(1),
            duplicate_keys.into_flattened(),
        ];
        let mut bytes = codec::encode(&sections.map(Bytes::from));
        bytes.resize(pad_length(bytes.len()), 0);
        bytes
    }

    /// Opens the authenticated output of [`Self::encode`] without copying it.
    pub fn open(bytes: &Bytes) -> Result<Self> {
        let mut remainder = &bytes[..];
        let sections: [&[u8]; _] = codec::decode_next(&mut remainder)?;
        // Nothing or the zeros of the padding follow in the table of an earlier release.
        let date_stamps = codec::decode_next::<[&[u8]; 2]>(&mut remainder)
            .ok()
            .filter(|[section, _]| !section.is_empty());
        let duplicate_keys = codec::decode::<&[u8]>(remainder).unwrap_or_default();
        let [hash_prefixes, id_offsets, ids, record_offsets, record_lengths, dates] =
            sections.map(|section| bytes.slice_ref(section));
        Ok(Self {
            hash_prefixes,
            id_offsets: Column::open(id_offsets),
            ids,
            record_offsets: Column::open(record_offsets),
            record_lengths: Column::open(record_lengths),
            dates: Column::open(dates),
            date_stamps: date_stamps
                .map(|sections| sections.map(|section| Column::open(bytes.slice_ref(section)))),
            duplicate_keys: bytes.slice_ref(duplicate_keys),
            keystreams: None,
            container_hashes: OnceLock::new(),
        })
    }

    /// Opens `stored`, whose file, if it has one, is encrypted with `keystreams`.
    pub(super) fn open_stored(stored: StoredTable, keystreams: TableKeystreams) -> Result<Self> {
        match stored.file {
            Some(file) => Ok(Self { keystreams: Some(keystreams.into()), ..Self::open(&file)? }),
            None => Self::open(&stored.plaintext),
        }
    }

    #[inline]
    pub fn get_id(&self, ordinal: u32) -> Cow<'_, [u8]> {
        let start = self.id_offsets.get_value(ordinal) as usize;
        let mut id = Cow::from(&self.ids[start..self.id_offsets.get_value(ordinal + 1) as usize]);
        if let Some(keystreams) = &self.keystreams {
            keystreams.ids.apply_at(start, id.to_mut());
        }
        id
    }

    /// Whether a document may be a member of the container with `hash`. The first call reads all IDs.
    pub fn may_have_members(&self, keys: &LookupKeys, hash: DocumentHash) -> bool {
        let hashes = self.container_hashes.get_or_init(|| {
            let mut hashes = Vec::new();
            for ordinal in 0..self.hash_prefixes.len() as u32 / 4 {
                let id = self.get_id(ordinal);
                let own = iter_container_ids(&id).map(|id| keys.hash_document_id(id.as_bytes()));
                hashes.extend(own.map(|hash| hash.0 as u64));
            }
            hashes.sort_unstable();
            hashes.dedup();
            hashes.into()
        });
        hashes.binary_search(&(hash.0 as u64)).is_ok()
    }

    #[inline]
    pub fn get_hash_prefix(&self, ordinal: u32) -> u32 {
        u32::from_le_bytes(self.hash_prefixes.as_chunks().0[ordinal as usize])
    }

    #[inline]
    pub fn get_date(&self, ordinal: u32) -> Option<DocumentDate> {
        let mut value = self.dates.get_value(ordinal);
        if let Some(keystreams) = &self.keystreams {
            let (mut bytes, width) = (value.to_le_bytes(), self.dates.width);
            keystreams.dates.apply_at(ordinal as usize * width, &mut bytes[..width]);
            value = u64::from_le_bytes(bytes);
        }
        (value != 0).then(|| DocumentDate::from_bits(value as i64 ^ i64::MIN))
    }

    /// See [`Record::get_duplicate_key`].
    pub fn get_duplicate_key(&self, ordinal: u32) -> Option<DuplicateKey> {
        let mut key: DuplicateKey = *self.duplicate_keys.as_chunks().0.get(ordinal as usize)?;
        if let Some(keystreams) = &self.keystreams {
            keystreams.duplicate_keys.apply_at(ordinal as usize * key.len(), &mut key);
        }
        (key != DuplicateKey::default()).then_some(key)
    }

    pub(super) fn get_date_stamp(&self, ordinal: u32) -> DateStamp {
        let Some(columns) = &self.date_stamps else { return DateStamp::default() };
        DateStamp::from_columns(columns.each_ref().map(|column| column.get_value(ordinal)))
    }

    pub fn get_location(&self, ordinal: u32) -> RecordLocation {
        let length = self.record_lengths.get_value(ordinal) as u32;
        RecordLocation { offset: self.record_offsets.get_value(ordinal), length }
    }

    /// Returns the number of documents whose hash prefix is below `bound`.
    #[inline]
    pub fn count_prefixes_below(&self, bound: u64) -> u32 {
        let prefixes = self.hash_prefixes.as_chunks().0;
        prefixes.partition_point(|&bytes| u64::from(u32::from_le_bytes(bytes)) < bound) as u32
    }

    /// Returns the ordinal of `hash`, or as the error the first ordinal with a greater hash.
    pub fn find_ordinal(&self, keys: &LookupKeys, hash: DocumentHash) -> Result<u32, u32> {
        let prefixes = self.hash_prefixes.as_chunks().0;
        let prefix = get_hash_prefix(hash);
        let mut ordinal = self.count_prefixes_below(prefix.into());
        while prefixes.get(ordinal as usize) == Some(&prefix.to_le_bytes()) {
            match keys.hash_document_id(&self.get_id(ordinal)).cmp(&hash) {
                std::cmp::Ordering::Less => ordinal += 1,
                std::cmp::Ordering::Equal => return Ok(ordinal),
                std::cmp::Ordering::Greater => break,
            }
        }
        Err(ordinal)
    }
}

impl Column {
    /// Returns the width in one byte, and then the column.
    fn encode(values: impl Iterator<Item = u64> + Clone) -> Vec<u8> {
        Self::encode_with_max(values.clone(), values.max().unwrap_or(0))
    }

    /// Like [`Self::encode`], with the width of `max_value`, which no value exceeds.
    fn encode_with_max(values: impl Iterator<Item = u64>, max_value: u64) -> Vec<u8> {
        let width = 8 - max_value.leading_zeros() as usize / 8;
        let mut bytes = vec![width as u8];
        values.for_each(|value| bytes.extend_from_slice(&value.to_le_bytes()[..width]));
        bytes.extend([0; 8]);
        bytes
    }

    fn open(section: Bytes) -> Self {
        Self { width: section[0].into(), bytes: section.slice(1..) }
    }

    #[inline]
    fn get_value(&self, index: u32) -> u64 {
        let bytes = self.bytes[index as usize * self.width..].first_chunk();
        let mask = !u64::MAX.unbounded_shl(8 * self.width as u32);
        u64::from_le_bytes(*bytes.expect("a column is padded")) & mask
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Body, Document, MasterKey};

    #[test]
    fn table_finds_each_document_and_no_other_also_among_equal_hash_prefixes() {
        let keys = sealdex_scheme::keys::Keys::new(&MasterKey::from_bytes([1; 32]), [0; 16]);
        let ids = (0..300_000).map(|number| format!("{}{number}", "é".repeat(number % 3)));
        let mut hashed_ids =
            Vec::from_iter(ids.map(|id| (keys.hash_document_id(id.as_bytes()), id)));
        hashed_ids.sort();
        let pairs = hashed_ids.windows(2);
        let ties = pairs.filter(|pair| get_hash_prefix(pair[0].0) == get_hash_prefix(pair[1].0));
        assert!(ties.count() >= 3);

        // Every third document is left out.
        let stored = hashed_ids.chunks(3).flat_map(|chunk| &chunk[..2]);
        let records = Vec::from_iter(stored.zip(0..).map(|((hash, id), ordinal)| {
            let document = Document { id: id.clone(), keywords: Vec::new(), body: Body::Empty };
            let location =
                RecordLocation { offset: u64::from(ordinal) << 20, length: ordinal % 300 };
            (HashedRecord { hash: *hash, record: Record::encode(&document).unwrap() }, location)
        }));
        let table =
            RunTable::open(&RunTable::encode(&records, &[], DateStamp::default()).into()).unwrap();
        for ((hash, id), rank) in hashed_ids.iter().zip(0..) {
            let ordinal = rank - rank / 3;
            if rank % 3 == 2 {
                assert_eq!(table.find_ordinal(&keys, *hash), Err(ordinal));
                continue;
            }
            assert_eq!(table.find_ordinal(&keys, *hash), Ok(ordinal));
            assert_eq!(table.get_id(ordinal), id.as_bytes());
            assert_eq!(table.get_location(ordinal), records[ordinal as usize].1);
        }
    }
}
