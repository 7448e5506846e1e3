//! The records and posting lists of a run that is too small for a segment. Each client holds them,
//! so servers see no search of the run.

use std::sync::Arc;

use foldhash::HashMap;
use sealdex_scheme::keys::{Keys, KeywordDigest};
use sealdex_scheme::segment::Ordinals;
use sealdex_transport::runtimes::get_large_runtime;

use super::ordinal_set::OrdinalSet;
use super::run_table::{HashedRecord, RecordLocation};
use crate::record::Record;

pub(crate) struct MemoryIndex {
    lists: HashMap<KeywordDigest, Arc<OrdinalSet>>,
    records: Vec<Record>,
}

/// The last reference is often that of a search, whose thread must not free all the lists.
impl Drop for MemoryIndex {
    fn drop(&mut self) {
        let lists = std::mem::take(&mut self.lists);
        get_large_runtime().spawn_blocking(move || drop(lists));
    }
}

impl MemoryIndex {
    pub fn build(keys: &Keys, records: &[(HashedRecord, RecordLocation)]) -> Self {
        let mut lists = HashMap::<&[u8], Ordinals>::default();
        for (ordinal, (hashed, _)) in (0..).zip(records) {
            for keyword in hashed.record.get_header().iter_keywords() {
                lists.entry(keyword).or_default().push(ordinal);
            }
        }
        let lists = lists.into_iter().map(|(keyword, ordinals)| {
            let list = OrdinalSet::from_ordinals(&ordinals, records.len() as u32);
            (keys.digest_keyword(keyword), Arc::new(list))
        });
        let records = records.iter().map(|(hashed, _)| hashed.record.clone());
        Self { lists: lists.collect(), records: records.collect() }
    }

    pub fn get_record(&self, ordinal: u32) -> &Record {
        &self.records[ordinal as usize]
    }

    /// Returns the documents that have `keyword`, unless there are none.
    pub fn get_list(&self, keyword: KeywordDigest) -> Option<&Arc<OrdinalSet>> {
        self.lists.get(&keyword)
    }
}
