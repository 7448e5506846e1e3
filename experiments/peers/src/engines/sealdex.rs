//! Sealdex's kernel with default options: one segment, every round, real message encoding.
//! Every reply is verified. IDs are read from a local array by ordinal, as on a gateway.

use anyhow::Result;
use fixedbitset::FixedBitSet;
use sealdex_scheme::keys::{Keys, MasterKey};
use sealdex_scheme::search::InProcessSearcher;
use sealdex_scheme::segment::{BuildOptions, SegmentSource, build_segment};

use super::{Engine, Results};
use crate::dataset::{Dataset, PaddedId};

const SEGMENT_ID: [u8; 16] = [1; 16];

pub struct SealdexEngine {
    keys: Keys,
    searcher: InProcessSearcher<Vec<u8>>,
    segment_length: usize,
    deleted_ordinals: FixedBitSet,
    ids: Vec<PaddedId>,
}

struct DatasetSource<'a>(&'a Dataset);

impl SealdexEngine {
    pub fn build(dataset: &Dataset) -> Result<Self> {
        let keys = Keys::new(&MasterKey::from_bytes([7; 32]), [0; 16]);
        let bytes =
            build_segment(&keys, SEGMENT_ID, &DatasetSource(dataset), &BuildOptions::default());
        let (segment_length, searcher) = (bytes.len(), InProcessSearcher::open(&keys, bytes)?);
        let deleted_ordinals = FixedBitSet::with_capacity(dataset.ids.len());
        Ok(Self { keys, searcher, segment_length, deleted_ordinals, ids: dataset.ids.clone() })
    }
}

impl Engine for SealdexEngine {
    fn run_search(
        &mut self,
        keywords: &[&str],
        limit: usize,
        results: &mut Results,
    ) -> Result<usize> {
        let mut matches = self.searcher.search_keywords(&self.keys, keywords)?;
        matches.remove_bits(&self.deleted_ordinals);
        results
            .ids
            .extend(matches.iter_from(0).take(limit).map(|ordinal| self.ids[ordinal as usize]));
        Ok(matches.count_ordinals())
    }

    fn count_bytes(&self) -> usize {
        self.segment_length
    }
}

impl SegmentSource for DatasetSource<'_> {
    fn document_count(&self) -> u32 {
        self.0.ids.len() as u32
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        self.0.keywords[ordinal as usize].iter().map(|keyword| keyword.as_bytes())
    }
}
