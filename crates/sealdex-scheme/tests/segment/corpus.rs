//! Seeded corpora, and the plaintext model of a search.

use std::collections::{BTreeSet, HashSet};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_scheme::keys::{Keys, KeywordDigest, MasterKey};
use sealdex_scheme::segment::{
    BuildOptions, Candidates, InProcessError, InProcessSearcher, Role, Scan, SegmentReader,
    SegmentSource, XTerm, build_segment,
};
use sealdex_segment::Segment;

pub type Searcher = InProcessSearcher<Vec<u8>>;

pub fn create_keys() -> Keys {
    Keys::new(&MasterKey::from_bytes([5; 32]), [6; 16])
}

/// Keywords have 2 to 24 bytes, because the builder handles short and long ones separately.
pub fn format_keyword(number: u32) -> String {
    format!("k{number:0width$}", width = number as usize * 7 % 24)
}

pub fn digest_keyword(number: u32) -> KeywordDigest {
    create_keys().digest_keyword(format_keyword(number).as_bytes())
}

/// Draws a keyword number below `vocabulary_size` with a weight of about `1 / (number + 1)`.
pub fn draw_keyword(rng: &mut StdRng, vocabulary_size: u32) -> u32 {
    f64::from(vocabulary_size + 1).powf(rng.random()) as u32 - 1
}

pub struct Document {
    pub numbers: BTreeSet<u32>,
    keywords: Vec<String>,
}

/// Documents by ordinal.
pub struct Corpus(pub Vec<Document>);

impl Corpus {
    /// Gives the document `ordinal` the keywords `get_keywords(ordinal)`.
    pub fn from_fn(document_count: u32, get_keywords: impl FnMut(u32) -> Vec<u32>) -> Self {
        let documents = (0..document_count).map(get_keywords).map(|numbers| Document {
            keywords: numbers.iter().copied().map(format_keyword).collect(),
            numbers: numbers.into_iter().collect(),
        });
        Self(documents.collect())
    }

    pub fn generate(seed: u64, document_count: u32, vocabulary_size: u32, max_length: u32) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        Self::from_fn(document_count, |_| {
            let length = rng.random_range(0..=max_length);
            (0..length).map(|_| draw_keyword(rng, vocabulary_size)).collect()
        })
    }

    pub fn build_file(&self, segment_number: u64, pair_list_bytes_per_pair: u8) -> Vec<u8> {
        let segment_id = u128::from(segment_number).to_le_bytes();
        build_segment(&create_keys(), segment_id, self, &BuildOptions { pair_list_bytes_per_pair })
    }

    pub fn open_searcher(&self, segment_number: u64, budget: u8) -> Searcher {
        InProcessSearcher::open(&create_keys(), self.build_file(segment_number, budget)).unwrap()
    }

    /// Returns the ordinals that match `query`, ascending.
    pub fn find_matches(&self, query: &PlainQuery) -> Vec<u32> {
        let is_match = |document: &Document| {
            let has_any = |group: &Vec<u32>| group.iter().any(|n| document.numbers.contains(n));
            document.numbers.contains(&query.s_term)
                && query.groups.iter().all(has_any)
                && !has_any(&query.excluded)
        };
        (0..self.document_count()).filter(|&ordinal| is_match(&self.0[ordinal as usize])).collect()
    }
}

impl SegmentSource for Corpus {
    fn document_count(&self) -> u32 {
        self.0.len() as u32
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        self.0[ordinal as usize].keywords.iter().map(String::as_bytes)
    }
}

/// A query over keyword numbers.
#[derive(Debug, Clone)]
pub struct PlainQuery {
    pub s_term: u32,
    /// A match holds a keyword of each.
    pub groups: Vec<Vec<u32>>,
    pub excluded: Vec<u32>,
}

impl PlainQuery {
    /// Returns the conjunction of `numbers`, of which the first is the s-term.
    pub fn from_keywords(numbers: impl IntoIterator<Item = u32>) -> Self {
        let mut numbers = numbers.into_iter();
        let s_term = numbers.next().unwrap();
        Self { s_term, groups: numbers.map(|number| vec![number]).collect(), excluded: vec![] }
    }

    /// Half of the queries are plain conjunctions. Keywords may repeat or be in no document.
    pub fn generate(rng: &mut StdRng, vocabulary_size: u32) -> Self {
        let max_extra = if rng.random() { 0 } else { 2 };
        let s_term = draw_keyword(rng, vocabulary_size + 2);
        let group_count = rng.random_range(0..4);
        let mut draw_keywords = |min_length| {
            let length = min_length + rng.random_range(0..=max_extra);
            (0..length).map(|_| draw_keyword(rng, vocabulary_size + 2)).collect()
        };
        let groups = (0..group_count).map(|_| draw_keywords(1)).collect();
        Self { s_term, groups, excluded: draw_keywords(0) }
    }

    pub fn list_x_terms(&self) -> Vec<XTerm> {
        let required = self.groups.iter().flat_map(|group| {
            group
                .iter()
                .zip(std::iter::once(Role::Required).chain(std::iter::repeat(Role::Alternative)))
        });
        let terms = required.chain(self.excluded.iter().map(|number| (number, Role::Excluded)));
        terms.map(|(&number, role)| XTerm { keyword: digest_keyword(number), role }).collect()
    }

    pub fn begin_scan(&self, reader: &SegmentReader, request: &mut Vec<u8>) -> Scan {
        reader.begin_scan(digest_keyword(self.s_term), &self.list_x_terms(), None, request)
    }

    pub fn find_candidates(&self, searcher: &mut Searcher) -> Candidates {
        searcher.find_candidates(digest_keyword(self.s_term), &self.list_x_terms()).unwrap()
    }

    /// Returns the ordinals of all matches, ascending.
    pub fn find_matches(
        &self,
        searcher: &mut InProcessSearcher<impl AsRef<[u8]>>,
    ) -> Result<Vec<u32>, InProcessError> {
        let mut ordinals =
            searcher.find_matches(digest_keyword(self.s_term), &self.list_x_terms())?;
        ordinals.sort_unstable();
        Ok(ordinals.into_vec())
    }

    /// Returns the state, the request and the reply of the scan.
    pub fn exchange_scan(&self, searcher: &Searcher) -> (Scan, Vec<u8>, Vec<u8>) {
        exchange_messages(searcher.segment(), |request| self.begin_scan(searcher.reader(), request))
    }
}

/// Evaluates what `begin` appends. Returns the result of `begin`, the request and the reply.
pub fn exchange_messages<T>(
    segment: &Segment<Vec<u8>>,
    begin: impl FnOnce(&mut Vec<u8>) -> T,
) -> (T, Vec<u8>, Vec<u8>) {
    let (mut request, mut reply) = (Vec::new(), Vec::new());
    let state = begin(&mut request);
    segment.evaluate(&request, &mut reply).unwrap();
    (state, request, reply)
}

/// Returns whether `bytes` holds a keyword of `corpus`, or its digest.
pub fn contains_plaintext(corpus: &Corpus, bytes: &[u8]) -> bool {
    let keys = create_keys();
    let windows: HashSet<&[u8]> = bytes.windows(8).collect();
    let contains = |secret: &[u8]| secret.windows(8).any(|window| windows.contains(window));
    let mut keywords =
        corpus.0.iter().flat_map(|document| &document.keywords).map(String::as_bytes);
    keywords.any(|keyword| contains(keyword) || contains(&keys.digest_keyword(keyword).0))
}
