//! An immutable inverted index of some puts of the tail.
//!
//! Searches wait while new puts are indexed. So the index is one counting sort of the pairs by
//! keyword hash, with no allocation for each keyword (`journal/decisions/search/tail-index.md`).

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::fast::RandomState;
use itertools::Either;
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Query;
use smallvec::SmallVec;

use crate::record::Record;

/// The highest [`Put::get_weight`] of an index with several puts. Its build stays in the CPU cache.
pub(super) const MAX_INDEX_WEIGHT: usize = u16::MAX as usize;

/// A version of a document, which a later update may have superseded.
#[derive(Clone)]
pub(super) struct Put {
    pub log_index: u64,
    pub hash: DocumentHash,
    /// The log index of the document's next write, which may be in the same update, or `u64::MAX`.
    /// The snapshot's lock orders its store before each capture that includes that write.
    pub superseding_index: Arc<AtomicU64>,
    /// The labels and dates of `record`.
    label_count: u32,
    /// Upgraded to the current format.
    pub record: Record,
}

/// A put that may match a query.
#[derive(Clone, Copy)]
pub(crate) struct TailCandidate<'a> {
    index: &'a TailIndex,
    hasher: &'a RandomState,
    put_index: u16,
}

#[derive(Clone, Copy)]
struct HashedKeyword<'a> {
    bytes: &'a [u8],
    hash: u64,
}

/// Buckets whose postings include every match of a query.
type Buckets<'a> = SmallVec<[&'a [Posting]; 1]>;

pub(super) struct TailIndex {
    pub puts: Vec<Put>,
    pub weight: usize,
    /// The start of each bucket in `postings`, and then the end of the last.
    bucket_starts: Vec<u32>,
    /// Ordered by bucket, then by put.
    postings: Vec<Posting>,
}

#[derive(Clone, Copy, Default)]
struct Posting {
    put_index: u16,
    /// The lowest bits of the keyword's hash. A match is confirmed against the record.
    fingerprint: u16,
    /// For [`Record::get_keyword`].
    keyword_offset: u32,
}

impl Put {
    pub fn new(log_index: u64, hash: DocumentHash, logged: &Record) -> Self {
        let record = logged.upgrade();
        let label_count = match record.get_details() {
            Some(details) => (details.labels.len() + details.dates.len()) as u32,
            None => record.get_header().keyword_count,
        };
        Self { log_index, hash, superseding_index: Arc::new(u64::MAX.into()), label_count, record }
    }

    /// Whether this is the document's version after the update at `log_index`, which is not before it.
    pub fn is_live(&self, log_index: u64) -> bool {
        self.superseding_index.load(Ordering::Relaxed) > log_index
    }

    pub fn get_weight(&self) -> usize {
        1 + self.record.get_header().keyword_count as usize
    }
}

impl<'a> TailCandidate<'a> {
    pub(super) fn get_put(self) -> &'a Put {
        &self.index.puts[usize::from(self.put_index)]
    }

    pub fn get_hash(self) -> DocumentHash {
        self.get_put().hash
    }

    /// Returns the record in the current format.
    pub fn get_record(self) -> &'a Record {
        &self.get_put().record
    }

    /// Returns the number of the record's labels and dates.
    pub fn count_labels(self) -> u32 {
        self.get_put().label_count
    }

    /// Whether the record has the index term `term`. It does not scan the record.
    pub fn has_term(self, term: &[u8]) -> bool {
        self.index.has_keyword(self.put_index, HashedKeyword::new(self.hasher, term))
    }
}

impl<'a> HashedKeyword<'a> {
    fn new(hasher: &RandomState, bytes: &'a [u8]) -> Self {
        Self { bytes, hash: hasher.hash_one(bytes) }
    }

    fn select_bucket(self, bucket_count: usize) -> usize {
        (((self.hash >> 32) * bucket_count as u64) >> 32) as usize
    }
}

impl TailIndex {
    pub fn build(hasher: &RandomState, puts: Vec<Put>) -> Self {
        let weight = puts.iter().map(Put::get_weight).sum();
        let (mut unsorted, mut bucket_starts) = (Vec::with_capacity(weight), vec![0; weight + 1]);
        for (put_index, put) in puts.iter().enumerate() {
            let put_index = u16::try_from(put_index).expect("the weight of an index is bounded");
            for bytes in put.record.get_header().iter_keywords() {
                let keyword = HashedKeyword::new(hasher, bytes);
                let (bucket, fingerprint) = (keyword.select_bucket(weight), keyword.hash as u16);
                let keyword_offset = put.record.get_keyword_offset(bytes);
                unsorted.push((bucket as u32, Posting { put_index, fingerprint, keyword_offset }));
                bucket_starts[bucket] += 1;
            }
        }
        let mut end = 0;
        for bound in &mut bucket_starts {
            end += *bound;
            *bound = end;
        }
        // Filling each bucket from its end turns that end into its start.
        let mut postings = vec![Posting::default(); unsorted.len()];
        for (bucket, posting) in unsorted.into_iter().rev() {
            let start = &mut bucket_starts[bucket as usize];
            *start -= 1;
            postings[*start as usize] = posting;
        }
        Self { puts, weight, bucket_starts, postings }
    }

    /// Iterates in order over puts that include every match of `query`.
    pub fn iter_candidates<'a>(
        &'a self,
        hasher: &'a RandomState,
        query: &Query,
    ) -> impl Iterator<Item = TailCandidate<'a>> + use<'a> {
        let is_selective = |buckets: &Buckets| count_postings(buckets) < self.puts.len();
        let put_indexes = match self.select_buckets(hasher, query).filter(is_selective) {
            None => Either::Left(0..self.puts.len() as u16),
            Some(buckets) => {
                let postings = buckets.iter().copied().flatten();
                let mut put_indexes: SmallVec<[u16; 64]> =
                    postings.map(|posting| posting.put_index).collect();
                if buckets.len() > 1 {
                    put_indexes.sort_unstable();
                }
                put_indexes.dedup();
                Either::Right(put_indexes.into_iter())
            }
        };
        put_indexes.map(move |put_index| TailCandidate { index: self, hasher, put_index })
    }

    /// Returns the smallest buckets that cover `query`, or `None` if its terms do not bound it.
    fn select_buckets(&self, hasher: &RandomState, query: &Query) -> Option<Buckets<'_>> {
        let select = |part| self.select_buckets(hasher, part);
        match query {
            Query::Term(term) => {
                Some([self.get_bucket(HashedKeyword::new(hasher, term.as_bytes()))].into())
            }
            Query::All(parts) => parts.iter().filter_map(select).min_by_key(count_postings),
            Query::Any(parts) => parts.iter().try_fold(Buckets::new(), |mut buckets, part| {
                buckets.extend(select(part)?);
                Some(buckets)
            }),
            _ => None,
        }
    }

    /// Returns the postings of `keyword`, mixed with those of other keywords.
    fn get_bucket(&self, keyword: HashedKeyword) -> &[Posting] {
        let bucket = keyword.select_bucket(self.weight);
        &self.postings[self.bucket_starts[bucket] as usize..self.bucket_starts[bucket + 1] as usize]
    }

    fn has_keyword(&self, put_index: u16, keyword: HashedKeyword) -> bool {
        let bucket = self.get_bucket(keyword);
        let start = bucket.partition_point(|posting| posting.put_index < put_index);
        let mut postings =
            bucket[start..].iter().take_while(|posting| posting.put_index == put_index);
        postings.any(|posting| self.is_posting_of(posting, keyword))
    }

    fn is_posting_of(&self, posting: &Posting, keyword: HashedKeyword) -> bool {
        let get_record = || &self.puts[usize::from(posting.put_index)].record;
        posting.fingerprint == keyword.hash as u16
            && get_record().get_keyword(posting.keyword_offset) == keyword.bytes
    }
}

fn count_postings(buckets: &Buckets) -> usize {
    buckets.iter().map(|bucket| bucket.len()).sum()
}
