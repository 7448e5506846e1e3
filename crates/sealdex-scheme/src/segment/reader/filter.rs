//! The extra round for alternatives and exclusions that pair lists did not settle.
//!
//! A slot can be masked so that only the presence of cross-tags opens it, but not their absence.
//! So this round sends no slots: the server tests each cross-tag by itself.

use super::tags::Confirmations;
use super::{Candidates, SegmentReader};
use crate::segment::SchemeError;

/// A filter request that awaits its reply.
pub struct Filter {
    candidates: Candidates,
    /// For each x-term, the confirmation of each candidate.
    confirmations: Vec<Confirmations>,
}

impl SegmentReader {
    /// Appends the request that decides which of `candidates` match, and reveals no slot. It
    /// appends nothing if `candidates` is exact already.
    pub fn begin_filter(&self, mut candidates: Candidates, request: &mut Vec<u8>) -> Filter {
        if candidates.is_exact() {
            candidates.x_terms.clear();
        }
        let confirmations = (candidates.x_terms.chunks(1))
            .map(|term| self.write_cross_tags(&candidates.ordinals, term, &(0..0), request))
            .collect();
        Filter { candidates, confirmations }
    }

    /// Consumes the reply to `filter` from `reply`, and returns exact candidates.
    pub fn read_filter(
        &self,
        filter: Filter,
        reply: &mut &[u8],
    ) -> Result<Candidates, SchemeError> {
        let Candidates { ordinals, x_terms } = filter.candidates;
        let mut confirmations = filter.confirmations.iter();
        let mut is_match = vec![true; ordinals.len()];
        for clause in x_terms.chunk_by(|_, next| next.is_alternative) {
            let mut has_keyword = vec![false; ordinals.len()];
            for confirmations in confirmations.by_ref().take(clause.len()) {
                let mut hits = self.read_hits(confirmations, reply);
                while let Some((index, _)) = hits.read_match()? {
                    has_keyword[index] = true;
                }
                *reply = hits.unread;
            }
            for (is_match, has_keyword) in is_match.iter_mut().zip(has_keyword) {
                *is_match &= has_keyword != clause[0].is_excluded;
            }
        }
        let matches = ordinals.into_iter().zip(is_match).filter(|&(_, is_match)| is_match);
        let ordinals = matches.map(|(ordinal, _)| ordinal).collect();
        Ok(Candidates { ordinals, ..Candidates::default() })
    }
}
