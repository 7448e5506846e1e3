//! The two operations of a search.

use super::postings::Postings;
use super::probe::Probe;
use super::scan::Scan;
use super::state::SegmentReader;
use crate::keys::KeywordDigest;
use crate::ordinals::{OrdinalSet, Ordinals};
use crate::resident::ResidentIndex;
use crate::segment::error::SchemeError;

/// A probe moves as many bytes as this many postings with their padding.
pub const POSTINGS_PER_PROBE: usize = 12;

/// X-terms of which a match must have one.
#[derive(Clone, Copy)]
pub struct Clause<'a> {
    /// The alternatives.
    pub keywords: &'a [KeywordDigest],
    /// Whether one of them is resident in other segments.
    pub has_resident_keyword: bool,
}

/// A question about a keyword that is not resident.
#[derive(Clone, Copy)]
pub enum Operation<'a> {
    /// Asks for the documents of `s_term`. The reply may omit those that fail one of `clauses`.
    Scan {
        /// The keyword whose list is read. It must be [stored](ResidentIndex::is_stored).
        s_term: KeywordDigest,
        /// The terms that are required beside it.
        clauses: &'a [Clause<'a>],
    },
    /// Asks which of `candidates` have `keyword`.
    Probe {
        /// The x-term.
        keyword: KeywordDigest,
        /// The documents to test.
        candidates: &'a OrdinalSet,
    },
}

/// An operation that awaits its reply.
pub struct PendingOperation(KeywordDigest, Pending);

enum Pending {
    Scan(Scan),
    Probe(Probe),
}

impl SegmentReader {
    /// Appends the request for `operation`, given this segment's resident `index`. The server
    /// declines a scan whose columns and postings exceed about `max_reply_bytes`.
    #[inline]
    pub fn begin_operation(
        &self,
        index: &ResidentIndex,
        operation: Operation,
        max_reply_bytes: Option<u32>,
        request: &mut Vec<u8>,
    ) -> PendingOperation {
        let (Operation::Scan { s_term: keyword, .. } | Operation::Probe { keyword, .. }) =
            operation;
        let pending = match operation {
            Operation::Scan { s_term, clauses } => {
                let has_columns = |clause: &&Clause| {
                    self.summary.dimensions.has_resident_columns
                        || !(clause.has_resident_keyword
                            || clause.keywords.iter().any(|&keyword| index.is_resident(keyword)))
                };
                let clauses = clauses.iter().filter(has_columns).map(|clause| clause.keywords);
                Pending::Scan(self.begin_scan(s_term.into(), clauses, max_reply_bytes, request))
            }
            Operation::Probe { keyword, candidates } => {
                let ordinals = Ordinals::from_iter(candidates.iter_from(0));
                Pending::Probe(self.begin_probe(index, &ordinals, keyword, request))
            }
        };
        PendingOperation(keyword, pending)
    }

    /// Consumes the reply to `operation` from `reply`, and verifies it. Returns `None` if the server
    /// proved that a scan exceeds its `max_reply_bytes`.
    #[inline]
    pub fn read_postings(
        &self,
        index: &ResidentIndex,
        operation: &PendingOperation,
        reply: &mut &[u8],
    ) -> Result<Option<Postings>, SchemeError> {
        let postings = match &operation.1 {
            Pending::Scan(scan) => self.read_survivors(scan, reply)?,
            Pending::Probe(probe) => Some(self.read_outcomes(index, probe, reply)?),
        };
        Ok(postings.map(|postings| postings.with_keyword(operation.0)))
    }
}
