//! The plaintext index from which the encrypted regions are generated.

use rayon::prelude::*;

use super::SegmentSource;
use super::partition::{Rows, split_slice};
use super::vocabulary::rank_keywords;
use crate::keys::Keys;
use crate::segment::ciphers::{Keyword, SegmentCiphers};
use crate::segment::pair_rule::PairRule;
use crate::segment::random::{Domain, RandomStream};

pub(super) struct InvertedIndex {
    /// The digest of each rank.
    pub keywords: Vec<Keyword>,
    /// The document count of each rank, descending.
    pub counts: Vec<u32>,
    /// The ordinals of each rank. Each row has its own secret, pseudorandom order.
    pub postings: Rows,
    /// The ranks of each ordinal, ascending.
    pub documents: Rows,
}

impl InvertedIndex {
    pub fn new(keys: &Keys, ciphers: &SegmentCiphers, source: &impl SegmentSource) -> Self {
        let (ranked, documents) = rank_keywords(keys, source);
        let (counts, keywords): (Vec<_>, _) = ranked.into_iter().unzip();
        let postings = invert_documents(ciphers, &documents, &counts);
        Self { keywords, counts, postings, documents }
    }

    pub fn count_pairs(&self) -> usize {
        self.postings.values.len()
    }

    /// Returns the number of pair lists of the s-term `rank`. Their x-terms are the lowest ranks.
    pub fn count_pair_lists(&self, rank: usize, rule: PairRule) -> usize {
        self.counts[..rank].partition_point(|&x_count| rule.has_list(self.counts[rank], x_count))
    }
}

/// Each task reads every document, and fills and shuffles the lists of its own range of ranks.
fn invert_documents(ciphers: &SegmentCiphers, documents: &Rows, counts: &[u32]) -> Rows {
    let mut postings = Rows::new(counts.iter().copied());
    let tasks = postings.divide_rows(1);
    let offsets = &postings.offsets;
    let lengths = tasks.iter().map(|ranks| (offsets[ranks.end] - offsets[ranks.start]) as usize);
    let parts = split_slice(&mut postings.values, lengths);
    tasks.into_par_iter().zip(parts).for_each(|(ranks, part)| {
        let mut cursors: Vec<u32> =
            offsets[ranks.clone()].iter().map(|offset| offset - offsets[ranks.start]).collect();
        for ordinal in 0..documents.offsets.len() - 1 {
            let row = documents.get_row(ordinal);
            let row = &row[row.partition_point(|&rank| (rank as usize) < ranks.start)..];
            for &rank in row.iter().take_while(|&&rank| (rank as usize) < ranks.end) {
                let cursor = &mut cursors[rank as usize - ranks.start];
                part[*cursor as usize] = ordinal as u32;
                *cursor += 1;
            }
        }
        let mut random = RandomStream::new(&ciphers.randomness, Domain::PostingOrder, ranks.start);
        for (&end, &count) in cursors.iter().zip(&counts[ranks]) {
            random.shuffle_values(&mut part[(end - count) as usize..end as usize]);
        }
    });
    postings
}
