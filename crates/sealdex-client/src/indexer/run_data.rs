//! Lays out [`RunDescriptor::data`](crate::snapshot::RunDescriptor::data): the table, then the records.

use bytes::Bytes;
use rand::seq::SliceRandom;
use rayon::prelude::*;

use crate::snapshot::{DateStamp, HashedRecord, RecordLocation, RunSections, RunTable};

/// The records that one thread compresses at a time.
const CHUNK_RECORD_COUNT: usize = 256;

/// Returns the data, and `records` with their locations. It runs on the current rayon thread pool.
///
/// The records are shuffled, so that the range that a get reads says nothing about the document's hash.
pub(super) fn serialize_records(
    records: Vec<HashedRecord>,
    (date_stamps, max_stamp): (Vec<DateStamp>, DateStamp),
    key_epoch: u32,
    weighted_pair_count: u64,
) -> (Bytes, RunSections, Vec<(HashedRecord, RecordLocation)>) {
    let mut order = Vec::from_iter(0..records.len());
    order.shuffle(&mut rand::rng());
    let store_chunk = |ordinals: &[usize]| {
        let mut bytes = Vec::new();
        let entries = Vec::from_iter(ordinals.iter().map(|&ordinal| {
            let start = bytes.len();
            let is_verbatim = records[ordinal].record.append_stored(&mut bytes);
            (ordinal, (bytes.len() - start) as u32, is_verbatim)
        }));
        (bytes, entries)
    };
    let (chunks, entries): (Vec<_>, Vec<_>) =
        order.par_chunks(CHUNK_RECORD_COUNT).map(store_chunk).unzip();
    let unassigned = RecordLocation::default();
    let mut located = Vec::from_iter(records.into_iter().map(|record| (record, unassigned)));
    let mut offset = 0;
    for &(ordinal, length, _) in entries.iter().flatten() {
        located[ordinal].1 = RecordLocation { offset, length };
        offset += u64::from(length);
    }
    let mut data = RunTable::encode(&located, &date_stamps, max_stamp);
    let outdated = located.iter().filter(|(hashed, _)| hashed.record.is_outdated());
    let records_start = data.len();
    let sections = RunSections {
        table_bytes: records_start as u64,
        key_epoch,
        weighted_pair_count,
        outdated_record_count: outdated.count() as u32,
    };
    data.reserve_exact(offset as usize);
    chunks.into_iter().for_each(|chunk| data.extend(chunk));
    let data = Bytes::from(data);
    // This frees the input buffers of a merge, so that a build holds a label record only once. With
    // any compressed record, it would keep the data in memory after its upload.
    if entries.iter().flatten().all(|&(.., is_verbatim)| is_verbatim) {
        for (HashedRecord { record, .. }, location) in &mut located {
            let end = records_start + location.offset as usize + location.length as usize;
            record.0 = data.slice(end - record.0.len()..end);
        }
    }
    (data, sections, located)
}
