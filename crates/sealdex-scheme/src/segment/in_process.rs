//! Runs both sides of the protocol in one process, for tests and benchmarks.

use fixedbitset::FixedBitSet;
use sealdex_segment::format::loops::compact_values;
use sealdex_segment::{IndexError, Segment};

use super::error::SchemeError;
use super::reader::{Candidates, Ordinals, Probe, Role, SegmentReader, XTerm, list_clauses};
use crate::keys::{Keys, KeywordDigest};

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
    /// Reused between searches.
    probes: Vec<Probe>,
    /// Whether each remaining candidate satisfies the current clause. Other bits are arbitrary.
    hits: FixedBitSet,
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
        let hits = FixedBitSet::with_capacity(reader.document_count() as usize);
        Ok(Self { reader, channel, probes: Vec::new(), hits })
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
        let Self { reader, channel, .. } = self;
        let scan = reader.begin_scan(s_term, x_terms, None, &mut channel.request);
        let candidates = reader.read_candidates(&scan, &mut channel.exchange_messages()?)?;
        Ok(candidates.expect("the scan has no max_reply_bytes"))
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
        let Self { reader, channel, probes, hits } = self;
        let open_clauses = list_clauses(x_terms)
            .enumerate()
            .filter_map(|(index, clause)| (!candidates.is_clause_settled(index)).then_some(clause));
        probes.clear();
        for term in open_clauses.clone().flatten() {
            let ordinals = candidates.ordinals().iter().copied();
            probes.push(reader.begin_probe(ordinals, term.keyword, &mut channel.request));
        }
        let reply = &mut channel.exchange_messages()?;
        let mut matches = Ordinals::from_slice(candidates.ordinals());
        let mut probes = probes.iter();
        for clause in open_clauses {
            matches.iter().for_each(|&ordinal| hits.remove(ordinal as usize));
            for probe in probes.by_ref().take(clause.len()) {
                let outcomes = reader.read_outcomes(probe, reply)?;
                outcomes.ordinals().iter().for_each(|&ordinal| hits.insert(ordinal as usize));
            }
            let is_excluded = clause[0].role == Role::Excluded;
            let match_count =
                compact_values(&mut matches, |ordinal| hits[ordinal as usize] != is_excluded);
            matches.truncate(match_count);
        }
        Ok(matches)
    }
}
