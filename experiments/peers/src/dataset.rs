//! A corpus, its queries and their plaintext answers.

use std::path::Path;

use anyhow::{Result, ensure};
use foldhash::HashMap;
use rayon::prelude::*;
use sealdex_bench::workload::{
    COMMON_LIMIT, Corpus, RealCorpus, create_rng, generate_common_query, get_keyword_names,
    intersect_lists,
};

const FIRM_QUERY_COUNT: usize = 50_000;
const COMMON_QUERY_COUNT: usize = 1000;
const REAL_QUERY_COUNT: usize = 20_000;

pub const ID_LENGTH: usize = 20;

/// An external document ID, padded with zeros.
pub type PaddedId = [u8; ID_LENGTH];

pub struct Dataset {
    /// By document number, in ascending order.
    pub ids: Vec<PaddedId>,
    /// By document number.
    pub keywords: Vec<Vec<&'static str>>,
    /// The ascending document numbers of each keyword.
    pub postings: HashMap<&'static str, Vec<u32>>,
    pub mixes: Vec<Mix>,
}

pub struct Mix {
    pub name: &'static str,
    pub queries: Vec<Query>,
}

pub struct Query {
    pub keywords: Vec<&'static str>,
    /// The largest number of IDs to return beside the exact count.
    pub limit: usize,
    /// The ascending numbers of all matches.
    pub expected: Vec<u32>,
}

impl Dataset {
    /// The generated corpus, with the `firm` and `common` mixes.
    pub fn generate(seed: u64, document_count: u32) -> Self {
        let corpus = Corpus::new(seed, document_count);
        let documents = (0..document_count).map(|number| corpus.generate_document(number));
        let mut dataset =
            Self::new(documents.map(|document| {
                (*document.id().as_bytes(), get_keyword_names(&document.keywords))
            }));
        let mut rng = create_rng(seed, 0);
        dataset.add_mix("firm", FIRM_QUERY_COUNT, usize::MAX, || {
            get_keyword_names(&corpus.generate_firm_query(&mut rng))
        });
        dataset.add_mix("common", COMMON_QUERY_COUNT, COMMON_LIMIT, || {
            get_keyword_names(&generate_common_query(&mut rng))
        });
        dataset
    }

    /// A JSONL corpus, with the `real` mix. Its text stays allocated until the process exits.
    pub fn read_file(seed: u64, path: &Path) -> Result<Self> {
        let corpus: &RealCorpus = Box::leak(Box::new(RealCorpus::read_file(path)?));
        for document in corpus.documents() {
            ensure!(
                document.id.len() <= ID_LENGTH,
                "ID {:?} exceeds {ID_LENGTH} bytes",
                document.id
            );
        }
        let mut dataset = Self::new(corpus.documents().iter().map(|document| {
            (
                pad_bytes(document.id.as_bytes()),
                document.keywords.iter().map(String::as_str).collect(),
            )
        }));
        let mut rng = create_rng(seed, 0);
        dataset.add_mix("real", REAL_QUERY_COUNT, usize::MAX, || corpus.generate_query(&mut rng));
        Ok(dataset)
    }

    pub fn count_pairs(&self) -> usize {
        self.keywords.iter().map(Vec::len).sum()
    }

    fn new(documents: impl Iterator<Item = (PaddedId, Vec<&'static str>)>) -> Self {
        let (ids, keywords): (Vec<_>, Vec<_>) = documents.unzip();
        let mut postings = HashMap::<_, Vec<_>>::default();
        for (number, document_keywords) in (0..).zip(&keywords) {
            document_keywords
                .iter()
                .for_each(|&keyword| postings.entry(keyword).or_default().push(number));
        }
        Self { ids, keywords, postings, mixes: Vec::new() }
    }

    fn add_mix(
        &mut self,
        name: &'static str,
        query_count: usize,
        limit: usize,
        generate_query: impl FnMut() -> Vec<&'static str>,
    ) {
        let keyword_lists: Vec<_> =
            std::iter::repeat_with(generate_query).take(query_count).collect();
        let queries = keyword_lists.into_par_iter().map(|keywords| {
            let lists: Vec<&[u32]> =
                keywords.iter().map(|keyword| &self.postings[keyword][..]).collect();
            Query { keywords, limit, expected: intersect_lists(lists) }
        });
        self.mixes.push(Mix { name, queries: queries.collect() });
    }
}

/// Pads `bytes`, of at most `LENGTH` bytes, with zeros.
pub fn pad_bytes<const LENGTH: usize>(bytes: &[u8]) -> [u8; LENGTH] {
    let mut padded = [0; LENGTH];
    padded[..bytes.len()].copy_from_slice(bytes);
    padded
}
