//! Seeded corpora, and the plaintext model of a search.

use std::collections::{BTreeSet, HashSet};
use std::convert::Infallible;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_scheme::keys::{Keys, KeywordDigest, MasterKey};
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::search::{Formula, InProcessError, InProcessSearcher, Terms};
use sealdex_scheme::segment::{
    BuildOptions, Clause, Operation, PendingOperation, Postings, SegmentSource, build_segment,
};
use sealdex_segment::Segment;

/// Keyword numbers from this one are labels, [`FIELD_LABELS`] for each field.
pub const FIRST_LABEL: u32 = 1_000_000;
pub const FIELD_LABELS: u32 = 100_000;

pub type Searcher = InProcessSearcher<Vec<u8>>;

pub fn create_keys() -> Keys {
    Keys::new(&MasterKey::from_bytes([5; 32]), [6; 16])
}

/// Keywords have 2 to 24 bytes, because the builder handles short and long ones separately.
pub fn format_keyword(number: u32) -> String {
    match number.checked_sub(FIRST_LABEL) {
        Some(label) => format!("field{}:{label}", label / FIELD_LABELS),
        None => format!("k{number:0width$}", width = number as usize * 7 % 24),
    }
}

pub fn digest_keyword(number: u32) -> KeywordDigest {
    create_keys().digest_keyword(format_keyword(number).as_bytes())
}

pub fn create_terms(number: u32) -> Terms {
    Terms::from_keyword(&create_keys(), format_keyword(number).as_bytes())
}

pub fn match_any(numbers: &[u32]) -> Formula<Infallible> {
    Formula::from_alternatives(numbers.iter().map(|&number| Formula::Terms(create_terms(number))))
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

    pub fn build_file(&self, segment_number: u64, resident_keyword_count: usize) -> Vec<u8> {
        let segment_id = u128::from(segment_number).to_le_bytes();
        build_segment(
            &create_keys(),
            segment_id,
            self,
            &BuildOptions { resident_keyword_count, ..BuildOptions::default() },
        )
    }

    pub fn open_searcher(&self, segment_number: u64, resident_count: usize) -> Searcher {
        InProcessSearcher::open(&create_keys(), self.build_file(segment_number, resident_count))
            .unwrap()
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

    pub fn begin_scan(
        &self,
        searcher: &Searcher,
        limit: Option<u32>,
        request: &mut Vec<u8>,
    ) -> PendingOperation {
        let groups = Vec::from_iter(
            self.groups
                .iter()
                .map(|group| Vec::from_iter(group.iter().copied().map(digest_keyword))),
        );
        let clauses = &Vec::from_iter(
            groups.iter().map(|keywords| Clause { keywords, has_resident_keyword: false }),
        );
        let scan = Operation::Scan { s_term: digest_keyword(self.s_term), clauses };
        searcher.reader.begin_operation(&searcher.index, scan, limit, request)
    }

    pub fn find_survivors(&self, searcher: &Searcher) -> Postings {
        let (scan, _, reply) = self.exchange_scan(searcher);
        searcher.reader.read_postings(&searcher.index, &scan, &mut &*reply).unwrap().unwrap()
    }

    /// Returns the ordinals of all matches, ascending.
    pub fn find_matches(
        &self,
        searcher: &mut InProcessSearcher<impl AsRef<[u8]>>,
    ) -> Result<Vec<u32>, InProcessError> {
        let mut parts =
            vec![match_any(&[self.s_term]), Formula::Not(Box::new(match_any(&self.excluded)))];
        parts.extend(self.groups.iter().map(|group| match_any(group)));
        Ok(searcher.find_matches(Formula::All(parts))?.iter_from(0).collect())
    }

    /// Returns the state, the request and the reply of the scan.
    pub fn exchange_scan(&self, searcher: &Searcher) -> (PendingOperation, Vec<u8>, Vec<u8>) {
        exchange_messages(&searcher.segment, |request| self.begin_scan(searcher, None, request))
    }
}

pub fn begin_probe(
    searcher: &Searcher,
    ordinals: impl IntoIterator<Item = u32>,
    number: u32,
    request: &mut Vec<u8>,
) -> PendingOperation {
    let candidates =
        &OrdinalSet::from_ordinals(&Vec::from_iter(ordinals), searcher.index.document_count());
    let probe = Operation::Probe { keyword: digest_keyword(number), candidates };
    searcher.reader.begin_operation(&searcher.index, probe, None, request)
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
