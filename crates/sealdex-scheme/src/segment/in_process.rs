//! Runs both sides of the protocol in one process, for tests and benchmarks.

use sealdex_segment::format::loops::compact_values;
use sealdex_segment::{IndexError, Segment};
use smallvec::SmallVec;

use super::error::SchemeError;
use super::reader::{Candidates, Ordinals, Outcomes, Role, SegmentReader, XTerm, list_clauses};
use crate::keys::{Keys, KeywordDigest};

/// A value for each candidate.
type Flags = SmallVec<[bool; 32]>;

/// An error of either side.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InProcessError {
    /// The segment could not answer.
    #[error(transparent)]
    Index(#[from] IndexError),
    /// The reader rejected the answer.
    #[error(transparent)]
    Scheme(#[from] SchemeError),
}

/// A segment and its reader, connected without a network.
pub struct InProcessSearcher<B> {
    reader: SegmentReader,
    channel: Channel<B>,
}

struct Channel<B> {
    segment: Segment<B>,
    request: Vec<u8>,
    reply: Vec<u8>,
    transferred_bytes: u64,
}

impl<B: AsRef<[u8]>> Channel<B> {
    /// Evaluates and clears `request`.
    fn exchange_messages(&mut self) -> Result<&[u8], IndexError> {
        self.reply.clear();
        let result = self.segment.evaluate(&self.request, &mut self.reply);
        self.transferred_bytes += (self.request.len() + self.reply.len()) as u64;
        self.request.clear();
        result.map(|()| self.reply.as_slice())
    }
}

impl<B: AsRef<[u8]>> InProcessSearcher<B> {
    /// Opens the segment file `bytes` and reads its summary.
    pub fn open(keys: &Keys, bytes: B) -> Result<Self, InProcessError> {
        let segment = Segment::open(bytes)?;
        let segment_id = segment.header().segment_id;
        let mut channel =
            Channel { segment, request: Vec::new(), reply: Vec::new(), transferred_bytes: 0 };
        SegmentReader::write_summary_request(&mut channel.request);
        let reader = SegmentReader::open(keys, segment_id, channel.exchange_messages()?)?;
        channel.transferred_bytes = 0;
        Ok(Self { reader, channel })
    }

    /// Returns the server's side.
    pub fn segment(&self) -> &Segment<B> {
        &self.channel.segment
    }

    /// Returns the client's side.
    pub fn reader(&self) -> &SegmentReader {
        &self.reader
    }

    /// Returns the total size of the requests and replies since [`Self::open`] returned.
    pub fn transferred_bytes(&self) -> u64 {
        self.channel.transferred_bytes
    }

    /// Runs the first round of a search.
    pub fn find_candidates(
        &mut self,
        s_term: KeywordDigest,
        x_terms: &[XTerm],
    ) -> Result<Candidates, InProcessError> {
        let Self { reader, channel } = self;
        let scan = reader.begin_scan(s_term, x_terms, None, &mut channel.request);
        let candidates = reader.read_candidates(&scan, &mut channel.exchange_messages()?)?;
        Ok(candidates.expect("the scan has no max_reply_bytes"))
    }

    /// Tests whether each of `ordinals` holds all of `keywords`.
    pub fn probe_keywords(
        &mut self,
        ordinals: &[u32],
        keywords: &[KeywordDigest],
    ) -> Result<Outcomes, InProcessError> {
        let Self { reader, channel } = self;
        let probe = reader.begin_probe(ordinals, keywords, &mut channel.request);
        Ok(reader.read_outcomes(&probe, &mut channel.exchange_messages()?)?)
    }

    /// Returns the documents that hold `s_term` and satisfy `x_terms`, in no particular order.
    pub fn find_matches(
        &mut self,
        s_term: KeywordDigest,
        x_terms: &[XTerm],
    ) -> Result<Ordinals, InProcessError> {
        let candidates = self.find_candidates(s_term, x_terms)?;
        if candidates.is_exact() {
            return Ok(candidates.into_ordinals());
        }
        let ordinals = candidates.ordinals();
        let mut is_match = Flags::from_elem(true, ordinals.len());
        let mut require_flags = |flags: &[bool], expected: bool| {
            is_match
                .iter_mut()
                .zip(flags)
                .for_each(|(is_match, &flag)| *is_match &= flag == expected);
        };
        let mut required = SmallVec::<[_; 4]>::new();
        for (index, clause) in list_clauses(x_terms).enumerate() {
            match *clause {
                _ if candidates.is_clause_settled(index) => {}
                [XTerm { keyword, role: Role::Required }] => required.push(keyword),
                _ => require_flags(
                    &self.probe_clause(ordinals, clause)?,
                    clause[0].role != Role::Excluded,
                ),
            }
        }
        if !required.is_empty() {
            require_flags(self.probe_keywords(ordinals, &required)?.as_slice(), true);
        }
        let (mut ordinals, mut is_match) = (candidates.into_ordinals(), is_match.iter());
        let match_count = compact_values(&mut ordinals, |_| is_match.next() == Some(&true));
        ordinals.truncate(match_count);
        Ok(ordinals)
    }

    /// Tests whether each of `ordinals` holds any keyword of `clause`.
    fn probe_clause(
        &mut self,
        ordinals: &[u32],
        clause: &[XTerm],
    ) -> Result<Flags, InProcessError> {
        let mut holds_any = Flags::from_elem(false, ordinals.len());
        for term in clause {
            let outcomes = self.probe_keywords(ordinals, &[term.keyword])?;
            holds_any.iter_mut().zip(outcomes.as_slice()).for_each(|(any, holds)| *any |= holds);
        }
        Ok(holds_any)
    }
}
