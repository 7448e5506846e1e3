//! Sealdex's kernel with default options: one segment, every round, real message encoding.

use anyhow::Result;
use fixedbitset::FixedBitSet;
use sealdex_scheme::keys::{DocumentHash, Keys, MasterKey};
use sealdex_scheme::segment::{
    BuildOptions, InProcessSearcher, Query, RecordLocation, SegmentSource, build_segment,
};

use super::{Engine, Results};
use crate::dataset::{Dataset, ID_LENGTH, PaddedId, pad_bytes};

const SEGMENT_ID: [u8; 16] = [1; 16];

pub struct SealdexEngine {
    keys: Keys,
    searcher: InProcessSearcher<Vec<u8>>,
    segment_length: usize,
    deleted_ordinals: FixedBitSet,
}

struct DatasetSource<'a> {
    dataset: &'a Dataset,
    /// The ID hash and the number of each document, by ordinal.
    entries: Vec<(DocumentHash, usize)>,
}

impl SealdexEngine {
    pub fn build(dataset: &Dataset) -> Result<Self> {
        let keys = Keys::new(&MasterKey::from_bytes([7; 32]), [0; 16]);
        let hashes = dataset.ids.iter().map(|id| keys.hash_document_id(trim_padding(id)));
        let mut entries: Vec<_> = hashes.zip(0..).collect();
        entries.sort_unstable();
        let bytes = build_segment(
            &keys,
            SEGMENT_ID,
            &DatasetSource { dataset, entries },
            &BuildOptions::default(),
        );
        let (segment_length, searcher) = (bytes.len(), InProcessSearcher::open(&keys, bytes)?);
        let deleted_ordinals = FixedBitSet::with_capacity(dataset.ids.len());
        Ok(Self { keys, searcher, segment_length, deleted_ordinals })
    }
}

impl Engine for SealdexEngine {
    fn run_search(
        &mut self,
        keywords: &[&str],
        limit: usize,
        results: &mut Results,
    ) -> Result<usize> {
        let query = Query::from_keywords(
            keywords.iter().map(|keyword| self.keys.digest_keyword(keyword.as_bytes())),
        );
        let candidates = self.searcher.find_candidates(&query, &self.deleted_ordinals)?;
        let window_end = if candidates.is_exact() && candidates.ordinals().len() > limit {
            *candidates.ordinals().to_vec().select_nth_unstable(limit).1
        } else {
            u32::MAX
        };
        let length_limit = results.ids.len().saturating_add(limit);
        let count = self.searcher.fetch_matches(candidates, 0..window_end, |id| {
            let bytes = id.get_padded_bytes();
            results.ids.push(pad_bytes(bytes.get(..ID_LENGTH).unwrap_or(bytes)));
        })?;
        results.ids.truncate(length_limit);
        Ok(count as usize)
    }

    fn count_bytes(&self) -> usize {
        self.segment_length
    }
}

impl SegmentSource for DatasetSource<'_> {
    fn document_count(&self) -> u32 {
        self.entries.len() as u32
    }

    fn get_hash(&self, ordinal: u32) -> DocumentHash {
        self.entries[ordinal as usize].0
    }

    fn get_id(&self, ordinal: u32) -> &[u8] {
        trim_padding(&self.dataset.ids[self.entries[ordinal as usize].1])
    }

    fn get_location(&self, ordinal: u32) -> RecordLocation {
        RecordLocation { offset: ordinal.into(), length: 1 }
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        self.dataset.keywords[self.entries[ordinal as usize].1]
            .iter()
            .map(|keyword| keyword.as_bytes())
    }
}

fn trim_padding(id: &PaddedId) -> &[u8] {
    &id[..id.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1)]
}
