//! The plaintext documents of one segment, in a compact form.

use rayon::prelude::*;
use sealdex_bench::workload::{Corpus, RealCorpus};
use sealdex_scheme::keys::{DocumentHash, Keys};
use sealdex_scheme::segment::SegmentSource;

struct Document {
    hash: DocumentHash,
    /// Each keyword, after its length minus 1.
    keywords: Vec<u8>,
}

impl Document {
    fn new<'a>(keys: &Keys, id: &[u8], words: impl Iterator<Item = &'a str>) -> Self {
        let mut keywords = Vec::new();
        for word in words {
            keywords.push((word.len() - 1) as u8);
            keywords.extend_from_slice(word.as_bytes());
        }
        keywords.shrink_to_fit();
        Self { hash: keys.hash_document_id(id), keywords }
    }
}

pub struct Source(Vec<Document>);

impl Source {
    fn new(mut documents: Vec<Document>) -> Self {
        documents.par_sort_unstable_by_key(|document| document.hash);
        Self(documents)
    }

    /// Takes every `segment_count`th document, so that each segment has all years, as a shard does.
    pub fn generate(keys: &Keys, corpus: &Corpus, segment: u32, segment_count: u32) -> Self {
        let numbers = (segment..corpus.document_count).into_par_iter().step_by(segment_count as _);
        let documents = numbers.map(|number| {
            let document = corpus.generate_document(number);
            let words = document.keywords.iter().map(|keyword| keyword.as_str());
            Document::new(keys, document.id().as_bytes(), words)
        });
        Self::new(documents.collect())
    }

    pub fn from_real(keys: &Keys, corpus: &RealCorpus) -> Self {
        let documents = corpus.documents().iter().map(|document| {
            Document::new(
                keys,
                document.id.as_bytes(),
                document.keywords.iter().map(|word| &**word),
            )
        });
        Self::new(documents.collect())
    }

    pub fn count_pairs(&self) -> usize {
        (0..self.document_count()).map(|ordinal| self.get_keywords(ordinal).count()).sum()
    }

    /// Returns the ordinals of the documents with all of the distinct `words`, by a full scan.
    pub fn find_matches(&self, words: &[&str]) -> Vec<u32> {
        let is_queried = |keyword: &&[u8]| words.iter().any(|word| word.as_bytes() == *keyword);
        (0..self.document_count())
            .into_par_iter()
            .filter(|&ordinal| self.get_keywords(ordinal).filter(is_queried).count() == words.len())
            .collect()
    }
}

impl SegmentSource for Source {
    fn document_count(&self) -> u32 {
        self.0.len() as u32
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        let mut rest = self.0[ordinal as usize].keywords.as_slice();
        std::iter::from_fn(move || {
            let length = usize::from(*rest.split_off_first()?) + 1;
            rest.split_off(..length)
        })
    }
}
