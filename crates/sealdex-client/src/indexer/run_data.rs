//! Lays out [`RunDescriptor::data`](crate::snapshot::RunDescriptor::data): the table, then the records.

use std::collections::BTreeSet;

use bytes::Bytes;
use rand::seq::SliceRandom;
use rayon::prelude::*;
use sealdex_protocol::ObjectId;
use sealdex_text::ANALYZER_VERSION;

use crate::snapshot::{
    DateStamp, HashedRecord, RecordLocation, RunSections, RunTable, encode_content_table,
};

/// The records that one thread compresses at a time.
const CHUNK_RECORD_COUNT: usize = 256;

/// All that a run stores besides its segment.
pub(super) struct RunData {
    /// The data is their concatenation.
    pub parts: Vec<Bytes>,
    pub content_table: Vec<u8>,
    pub sections: RunSections,
    /// By ordinal.
    pub located: Vec<(HashedRecord, RecordLocation)>,
    pub min_analyzer_version: u8,
    /// The objects with contents that are not in packs.
    pub objects: Vec<ObjectId>,
}

/// The stored form of some records. It notes all that the run needs of them, because each further
/// pass over the records would miss the cache.
#[derive(Default)]
struct StoredChunk {
    bytes: Bytes,
    lengths: Vec<u32>,
    has_compressed_record: bool,
    /// The analyzer version of each outdated record.
    outdated_versions: Vec<u8>,
    objects: Vec<ObjectId>,
}

impl StoredChunk {
    fn new(records: &[HashedRecord], ordinals: &[usize], buffer: &mut Vec<u8>) -> Self {
        let mut chunk = Self::default();
        buffer.clear();
        for record in ordinals.iter().map(|&ordinal| &records[ordinal].record) {
            let start = buffer.len();
            chunk.has_compressed_record |= !record.append_stored(buffer);
            chunk.lengths.push((buffer.len() - start) as u32);
            if record.is_outdated() {
                chunk.outdated_versions.push(record.get_analyzer_version());
            }
            chunk.objects.extend(record.get_content_extents().iter_objects());
        }
        Self { bytes: Bytes::copy_from_slice(buffer), ..chunk }
    }
}

/// Runs on the current rayon thread pool.
///
/// The records are shuffled, so that the range that a get reads says nothing about the document's hash.
pub(super) fn serialize_records(
    records: Vec<HashedRecord>,
    (date_stamps, max_stamp): (Vec<DateStamp>, DateStamp),
    key_epoch: u32,
    weighted_pair_count: u64,
) -> RunData {
    let mut order = Vec::from_iter(0..records.len());
    order.shuffle(&mut rand::rng());
    let chunks = order.par_chunks(CHUNK_RECORD_COUNT);
    let chunks =
        chunks.map_init(Vec::new, |buffer, ordinals| StoredChunk::new(&records, ordinals, buffer));
    let (content_table, chunks): (_, Vec<_>) =
        rayon::join(|| encode_content_table(&records), || chunks.collect());
    let unassigned = RecordLocation::default();
    let mut located = Vec::from_iter(records.into_iter().map(|record| (record, unassigned)));
    // Records that are slices of the data free the input buffers of a merge, so that a build holds
    // a label record only once. With any compressed record, they would keep the data in memory after
    // its upload.
    let is_verbatim = !chunks.iter().any(|chunk| chunk.has_compressed_record);
    let mut offset = 0;
    for (chunk, ordinals) in chunks.iter().zip(order.chunks(CHUNK_RECORD_COUNT)) {
        let mut end = 0;
        for (&ordinal, &length) in ordinals.iter().zip(&chunk.lengths) {
            let (HashedRecord { record, .. }, location) = &mut located[ordinal];
            *location = RecordLocation { offset, length };
            offset += u64::from(length);
            end += length as usize;
            if is_verbatim {
                record.0 = chunk.bytes.slice(end - record.0.len()..end);
            }
        }
    }
    let table = Bytes::from(RunTable::encode(&located, &date_stamps, max_stamp));
    let outdated_versions = chunks.iter().flat_map(|chunk| &chunk.outdated_versions).copied();
    let objects = BTreeSet::from_iter(chunks.iter().flat_map(|chunk| &chunk.objects).copied());
    RunData {
        content_table,
        sections: RunSections {
            table_bytes: table.len() as u64,
            key_epoch,
            weighted_pair_count,
            outdated_record_count: outdated_versions.clone().count() as u32,
        },
        located,
        min_analyzer_version: outdated_versions.fold(ANALYZER_VERSION, u8::min),
        objects: Vec::from_iter(objects),
        parts: std::iter::once(table).chain(chunks.into_iter().map(|chunk| chunk.bytes)).collect(),
    }
}
