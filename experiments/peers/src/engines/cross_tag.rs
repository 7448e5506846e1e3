//! Two rejected designs: symmetric cross-tags probed for every posting of the rarest keyword.

use aes::Block;
use anyhow::Result;
use rayon::prelude::*;

use super::symmetric::{EncryptedLists, Prf, Purpose, Tag, TagSet, truncate_to_tag};
use super::{Engine, Results};
use crate::dataset::Dataset;

/// The party that computes cross-tags during a search.
pub enum TagSource {
    /// BXT. The server gets each x-term's key, so it can test that term against any document.
    Server,
    /// BDXT. The client sends the tag of every candidate and x-term in a second round.
    Client,
}

pub struct CrossTagEngine {
    lists: EncryptedLists,
    tag_set: TagSet,
    tag_source: TagSource,
    pair_count: usize,
}

impl CrossTagEngine {
    pub fn build(dataset: &Dataset, tag_source: TagSource) -> Self {
        let tags = dataset
            .postings
            .par_iter()
            .flat_map_iter(|(keyword, numbers)| compute_tags(keyword, numbers));
        let (lists, tag_set) = (EncryptedLists::build(dataset), TagSet::build(tags.collect()));
        Self { lists, tag_set, tag_source, pair_count: dataset.count_pairs() }
    }

    fn filter_with_keys(&self, mut candidates: Vec<u32>, x_terms: &[&str]) -> Vec<u32> {
        for x_term in x_terms {
            let tags = compute_tags(x_term, &candidates);
            self.tag_set.retain_present(&mut candidates, &tags);
        }
        candidates
    }

    fn filter_with_client_tags(&self, candidates: &[u32], x_terms: &[&str]) -> Vec<u32> {
        let mut positions: Vec<u32> = (0..candidates.len() as u32).collect();
        for x_term in x_terms {
            let sent_tags = compute_tags(x_term, candidates);
            let probed_tags: Vec<_> =
                positions.iter().map(|&position| sent_tags[position as usize]).collect();
            self.tag_set.retain_present(&mut positions, &probed_tags);
        }
        positions.into_iter().map(|position| candidates[position as usize]).collect()
    }
}

impl Engine for CrossTagEngine {
    fn run_search(
        &mut self,
        keywords: &[&str],
        limit: usize,
        results: &mut Results,
    ) -> Result<usize> {
        let (s_term, x_terms) = self.lists.select_s_term(keywords);
        let candidates = self.lists.decrypt_list(s_term);
        let matches = match self.tag_source {
            TagSource::Server => self.filter_with_keys(candidates, &x_terms),
            TagSource::Client => self.filter_with_client_tags(&candidates, &x_terms),
        };
        self.lists.append_ids(&matches, limit, &mut results.ids);
        Ok(matches.len())
    }

    fn count_bytes(&self) -> usize {
        self.lists.count_bytes() + self.pair_count * TagSet::BYTES_PER_TAG
    }
}

fn compute_tags(keyword: &str, numbers: &[u32]) -> Vec<Tag> {
    let blocks: Vec<Block> =
        Prf::new(Purpose::CrossTags, keyword).evaluate_inputs(numbers.iter().copied());
    blocks.iter().map(|block| truncate_to_tag(block)).collect()
}
