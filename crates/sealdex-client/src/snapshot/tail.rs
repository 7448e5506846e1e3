//! An in-memory inverted index of the updates that are not sealed yet.

use bytes::Bytes;
use compact_str::CompactString;
use foldhash::HashMap;
use sealdex_scheme::keys::DocumentHash;
use smallvec::SmallVec;

use super::updates::{LatestVersions, LoggedUpdate};
use crate::record::Record;

#[derive(Default)]
pub(crate) struct Tail {
    /// The updates with their indexes, oldest first.
    pub(super) updates: Vec<(u64, LoggedUpdate)>,
    pub versions: LatestVersions,
    /// Every put in order. A put that was superseded is `None`.
    records: Vec<Option<Record>>,
    record_indexes: HashMap<DocumentHash, u32>,
    /// For each keyword, ascending indexes into `records`.
    postings: HashMap<Bytes, SmallVec<[u32; 4]>>,
}

impl Tail {
    /// Returns an empty tail that can reach the size of `self` without rehashing.
    pub(super) fn create_successor(&self) -> Self {
        let mut successor = Self::default();
        successor.postings.reserve(self.postings.len().min(1 << 17));
        successor
    }

    pub(super) fn append_update(&mut self, index: u64, update: LoggedUpdate) {
        self.versions.apply_update(index, &update);
        for operation in &update.operations {
            if let Some(earlier) = self.record_indexes.remove(&operation.get_hash()) {
                self.records[earlier as usize] = None;
            }
            let Some(record) = &operation.record else { continue };
            let record_index = self.records.len() as u32;
            self.records.push(Some(record.clone()));
            self.record_indexes.insert(operation.get_hash(), record_index);
            for keyword in record.get_header().iter_keywords() {
                match self.postings.get_mut(keyword) {
                    Some(list) => list.push(record_index),
                    None => {
                        let list = SmallVec::from_slice(&[record_index]);
                        self.postings.insert(record.0.slice_ref(keyword), list);
                    }
                }
            }
        }
        self.updates.push((index, update));
    }

    /// Calls `on_id` for each document with a keyword of every group and none of `excluded`.
    pub fn find_matches<'a>(
        &self,
        groups: impl Iterator<Item = &'a [CompactString]>,
        excluded: &[CompactString],
        mut on_id: impl FnMut(&[u8]),
    ) {
        let get_lists = |keywords: &[CompactString]| -> SmallVec<[&[u32]; 2]> {
            let lists = keywords.iter().filter_map(|keyword| self.postings.get(keyword.as_bytes()));
            lists.map(SmallVec::as_slice).collect()
        };
        let has_any =
            |lists: &[&[u32]], index| lists.iter().any(|list| list.binary_search(&index).is_ok());
        let mut required = SmallVec::<[_; 4]>::new();
        for group in groups {
            let lists = get_lists(group);
            if lists.is_empty() {
                return;
            }
            required.push(lists);
        }
        required.sort_unstable_by_key(|lists| lists.iter().map(|list| list.len()).sum::<usize>());
        let excluded = get_lists(excluded);
        let (rarest, others) = required.split_first().expect("a query has a group");
        for (list_index, list) in rarest.iter().enumerate() {
            for &index in *list {
                if others.iter().all(|lists| has_any(lists, index))
                    && !has_any(&excluded, index)
                    && !has_any(&rarest[..list_index], index)
                    && let Some(record) = &self.records[index as usize]
                {
                    on_id(record.get_header().id);
                }
            }
        }
    }
}
