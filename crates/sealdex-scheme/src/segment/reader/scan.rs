//! The request of round 1: the tokens of an s-term and of its pairs with the x-terms.

use sealdex_segment::format::matrix::{NO_COLUMN, get_selector_input, mask_selector};
use sealdex_segment::format::wire::{MAX_SCAN_CLAUSES, PairTerm, opcode, write_varint};
use smallvec::SmallVec;

use super::state::SegmentReader;
use super::terms::{Role, XTerm, list_clauses};
use crate::keys::KeywordDigest;
use crate::segment::ciphers::Keyword;
use crate::segment::column_order::ColumnOrder;
use crate::segment::scratch::with_scratch_blocks;

/// A scan request that awaits its reply.
pub struct Scan {
    pub(super) s_term: Keyword,
    pub(super) list_token: [u8; 16],
    /// The x-terms of the first [`MAX_SCAN_CLAUSES`] clauses.
    pub(super) terms: SmallVec<[SentTerm; 3]>,
    /// Includes the clauses that were not sent.
    pub(super) clause_count: usize,
    pub(super) max_reply_bytes: Option<u32>,
}

#[derive(Clone, Copy)]
pub(super) struct SentTerm {
    pub keyword: Keyword,
    pub pair_token: [u8; 16],
    pub clause: u8,
    pub is_excluded: bool,
    /// The keyword's column, should the s-term have a pair matrix.
    pub column: Option<u8>,
}

impl SegmentReader {
    /// Appends a request for the documents of `s_term` that may satisfy `x_terms`. The server
    /// declines it if the pair lists and postings of its reply would exceed `max_reply_bytes`.
    ///
    /// Servers see the order of `x_terms`, so it must not depend on their text or their counts.
    pub fn begin_scan(
        &self,
        s_term: KeywordDigest,
        x_terms: &[XTerm],
        max_reply_bytes: Option<u32>,
        request: &mut Vec<u8>,
    ) -> Scan {
        let mut scan = Scan {
            s_term: s_term.into(),
            list_token: [0; _],
            terms: SmallVec::new(),
            clause_count: 0,
            max_reply_bytes,
        };
        for terms in list_clauses(x_terms) {
            let (clause, is_excluded) = (scan.clause_count as u8, terms[0].role == Role::Excluded);
            if scan.clause_count < MAX_SCAN_CLAUSES {
                for keyword in terms.iter().map(|term| term.keyword.into()) {
                    scan.terms.push(SentTerm {
                        keyword,
                        pair_token: [0; _],
                        clause,
                        is_excluded,
                        column: None,
                    });
                }
            }
            scan.clause_count += 1;
        }
        self.find_columns(scan.s_term, &mut scan.terms);
        self.write_tokens(&mut scan, request);
        scan
    }

    /// Sets the column of each of `terms`. A pair has one selector mask, so its column must not
    /// depend on the rest of the query.
    #[inline(always)]
    fn find_columns(&self, s_term: Keyword, terms: &mut [SentTerm]) {
        let counts = &self.summary.counts;
        if terms.is_empty()
            || !self.summary.pair_rule.may_have_matrix(counts.estimate_count(s_term))
        {
            return;
        }
        let order = ColumnOrder::new(&self.ciphers.column_order, s_term);
        for term in terms {
            let rank = counts.estimate_count(term.keyword).rank;
            term.column = (rank < NO_COLUMN.into()).then(|| order.find_column(rank));
        }
    }

    /// Sends a token and a selector for each term, even if it has no pair list. Omitting either
    /// would reveal a bound on an estimated count, even to a segment that lacks the s-term.
    #[inline(always)]
    fn write_tokens(&self, scan: &mut Scan, request: &mut Vec<u8>) {
        let (s_term, terms) = (scan.s_term, &mut scan.terms[..]);
        with_scratch_blocks(2 + 2 * terms.len(), |blocks| {
            let (masks, tokens) = blocks.split_at_mut(terms.len());
            (tokens[0], tokens[1]) = (s_term.get_list_input(), s_term.get_salt_input());
            for (token, term) in tokens[2..].iter_mut().zip(&*terms) {
                *token = s_term.get_pair_input(term.keyword);
            }
            self.ciphers.token.encrypt_blocks(tokens);
            let (salt, pair_tokens) = (tokens[1], &tokens[2..]);
            self.ciphers
                .public_hash
                .hash_blocks(masks, |index| get_selector_input(pair_tokens[index], salt));
            scan.list_token = tokens[0].to_le_bytes();
            request.push(opcode::SCAN);
            request.extend_from_slice(&scan.list_token);
            write_varint(scan.max_reply_bytes.map_or(0, |limit| limit.max(1)), request);
            write_varint(terms.len() as u32, request);
            for ((&token, &mask), term) in pair_tokens.iter().zip(&*masks).zip(terms) {
                term.pair_token = token.to_le_bytes();
                let selector = mask_selector(term.column.map_or(NO_COLUMN, u16::from), mask);
                let SentTerm { clause, is_excluded, .. } = *term;
                request
                    .extend_from_slice(&PairTerm { token, clause, is_excluded, selector }.encode());
            }
        });
    }
}
