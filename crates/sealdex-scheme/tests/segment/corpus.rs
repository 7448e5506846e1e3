//! Seeded corpora, and the plaintext model of a search.

use std::collections::{BTreeSet, HashSet};

use fixedbitset::FixedBitSet;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_scheme::keys::{DocumentHash, Keys, MasterKey};
use sealdex_scheme::segment::{
    BuildOptions, InProcessError, InProcessSearcher, PaddedId, Query, RecordLocation,
    SegmentSource, build_segment,
};
use sealdex_segment::Segment;

pub fn create_keys() -> Keys {
    Keys::new(&MasterKey::from_bytes([5; 32]), [6; 16])
}

/// Keywords have 2 to 24 bytes, because the builder handles short and long ones separately.
pub fn format_keyword(number: u32) -> String {
    format!("k{number:0width$}", width = number as usize * 7 % 24)
}

pub fn format_id(number: usize) -> Vec<u8> {
    format!("document-{number:011}").into_bytes()
}

/// Draws a keyword number below `vocabulary_size` with a weight of about `1 / (number + 1)`.
pub fn draw_keyword(rng: &mut StdRng, vocabulary_size: u32) -> u32 {
    f64::from(vocabulary_size + 1).powf(rng.random()) as u32 - 1
}

pub struct Document {
    pub hash: DocumentHash,
    pub id: Vec<u8>,
    pub numbers: BTreeSet<u32>,
    keywords: Vec<String>,
}

/// Documents by ordinal.
pub struct Corpus(pub Vec<Document>);

impl Corpus {
    pub fn new(documents: impl IntoIterator<Item = (Vec<u8>, Vec<u32>)>) -> Self {
        let keys = create_keys();
        let documents = documents.into_iter().map(|(id, numbers)| Document {
            hash: keys.hash_document_id(&id),
            id,
            keywords: numbers.iter().copied().map(format_keyword).collect(),
            numbers: numbers.into_iter().collect(),
        });
        let mut documents: Vec<_> = documents.collect();
        documents.sort_by_key(|document| document.hash);
        Self(documents)
    }

    /// Gives document `number` the keywords `get_keywords(number)`.
    pub fn from_fn(document_count: u32, mut get_keywords: impl FnMut(u32) -> Vec<u32>) -> Self {
        Self::new((0..document_count).map(|number| (format_id(number as _), get_keywords(number))))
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

    pub fn open_searcher(&self, segment_number: u64, budget: u8) -> InProcessSearcher<Vec<u8>> {
        InProcessSearcher::open(&create_keys(), self.build_file(segment_number, budget)).unwrap()
    }

    /// Returns the ordinals that match `query`, ascending.
    pub fn find_matches(&self, query: &PlainQuery) -> Vec<u32> {
        let is_match = |document: &Document| {
            let has_any = |group: &Vec<u32>| group.iter().any(|n| document.numbers.contains(n));
            query.groups.iter().all(has_any) && !has_any(&query.excluded)
        };
        (0..self.document_count()).filter(|&ordinal| is_match(&self.0[ordinal as usize])).collect()
    }

    pub fn get_sorted_ids(&self, ordinals: &[u32]) -> Vec<Vec<u8>> {
        let mut ids: Vec<_> =
            ordinals.iter().map(|&ordinal| self.get_id(ordinal).to_vec()).collect();
        ids.sort();
        ids
    }
}

impl SegmentSource for Corpus {
    fn document_count(&self) -> u32 {
        self.0.len() as u32
    }

    fn get_hash(&self, ordinal: u32) -> DocumentHash {
        self.0[ordinal as usize].hash
    }

    fn get_id(&self, ordinal: u32) -> &[u8] {
        &self.0[ordinal as usize].id
    }

    fn get_location(&self, ordinal: u32) -> RecordLocation {
        RecordLocation { offset: u64::from(ordinal) << 33 | 7, length: u32::MAX - ordinal }
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        self.0[ordinal as usize].keywords.iter().map(String::as_bytes)
    }
}

/// A query over keyword numbers.
#[derive(Debug, Clone)]
pub struct PlainQuery {
    pub groups: Vec<Vec<u32>>,
    pub excluded: Vec<u32>,
}

impl PlainQuery {
    pub fn from_keywords(numbers: impl IntoIterator<Item = u32>) -> Self {
        Self { groups: numbers.into_iter().map(|number| vec![number]).collect(), excluded: vec![] }
    }

    /// Half of the queries are plain conjunctions. Keywords may repeat or be in no document.
    pub fn generate(rng: &mut StdRng, vocabulary_size: u32) -> Self {
        let max_extra = if rng.random() { 0 } else { 2 };
        let group_count = rng.random_range(1..=4);
        let mut draw_keywords = |min_length| {
            let length = min_length + rng.random_range(0..=max_extra);
            (0..length).map(|_| draw_keyword(rng, vocabulary_size + 2)).collect()
        };
        let groups = (0..group_count).map(|_| draw_keywords(1)).collect();
        Self { groups, excluded: draw_keywords(0) }
    }

    pub fn to_query(&self) -> Query {
        let keys = create_keys();
        let digest_keyword = |&number: &u32| keys.digest_keyword(format_keyword(number).as_bytes());
        let digest_group = |numbers: &Vec<u32>| Vec::from_iter(numbers.iter().map(digest_keyword));
        Query::new(
            &Vec::from_iter(self.groups.iter().map(digest_group)),
            &digest_group(&self.excluded),
        )
    }
}

/// Returns the sorted IDs of all matches.
pub fn search_ids(
    searcher: &mut InProcessSearcher<impl AsRef<[u8]>>,
    query: &PlainQuery,
) -> Result<Vec<Vec<u8>>, InProcessError> {
    let mut ids = Vec::new();
    let on_id = |id: PaddedId| {
        assert!(id.get_padded_bytes()[id.len()..].iter().all(|&byte| byte == 0));
        ids.push(id.to_vec());
    };
    let count =
        searcher.search_documents(&query.to_query(), &FixedBitSet::new(), 0..u32::MAX, on_id)?;
    assert_eq!(count, ids.len() as u64);
    ids.sort();
    Ok(ids)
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

/// Returns whether `bytes` holds a keyword, an ID, or the keyed hash of one, of `corpus`.
pub fn contains_plaintext(corpus: &Corpus, bytes: &[u8]) -> bool {
    let keys = create_keys();
    let windows: HashSet<&[u8]> = bytes.windows(8).collect();
    let contains = |secret: &[u8]| secret.windows(8).any(|window| windows.contains(window));
    corpus.0.iter().any(|document| {
        let hash = document.hash.0;
        let mut keywords = document.keywords.iter().map(String::as_bytes);
        [&document.id[..], &hash.to_le_bytes(), &hash.to_be_bytes()].into_iter().any(contains)
            || keywords
                .any(|keyword| contains(keyword) || contains(&keys.digest_keyword(keyword).0))
    })
}
