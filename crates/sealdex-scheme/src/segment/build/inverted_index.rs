//! The plaintext index from which the encrypted regions are generated.

use rayon::prelude::*;
use sealdex_segment::format::blocks::prefetch_value;

use super::partition::{Rows, split_slice};
use super::source::SegmentSource;
use super::vocabulary::rank_keywords;
use crate::keys::Keys;
use crate::segment::ciphers::{Keyword, SegmentCiphers};
use crate::segment::random::{Domain, RandomStream};

/// The number of documents that are prefetched ahead of the one being read.
const PREFETCH_DISTANCE: usize = 8;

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

    /// Calls `visit(x_rank, position)` for each position of the list `rank`, ascending, and for each
    /// keyword of its document with a rank below `x_term_count`.
    #[inline]
    pub fn visit_pairs(&self, rank: usize, x_term_count: usize, mut visit: impl FnMut(usize, u32)) {
        let Self { postings, documents, counts, .. } = self;
        // Prefetching runs on into the next list, which is read next.
        let ordinals = &postings.values[postings.offsets[rank] as usize..];
        for position in 0..counts[rank] as usize {
            if let Some(&ordinal) = ordinals.get(position + 2 * PREFETCH_DISTANCE) {
                prefetch_value(&documents.offsets[ordinal as usize]);
                let row = documents.get_row(ordinals[position + PREFETCH_DISTANCE] as usize);
                row.iter().step_by(16).take(3).for_each(prefetch_value);
            }
            let x_ranks = documents.get_row(ordinals[position] as usize).iter();
            for &x_rank in x_ranks.take_while(|&&x_rank| (x_rank as usize) < x_term_count) {
                visit(x_rank as usize, position as u32);
            }
        }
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
