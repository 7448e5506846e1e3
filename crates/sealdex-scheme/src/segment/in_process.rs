//! Runs both sides of the protocol in one process, for tests and benchmarks.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use sealdex_segment::{IndexError, Segment};

use super::{Candidates, PaddedId, Query, RecordLocation, SchemeError, SegmentReader};
use crate::keys::{DocumentHash, Keys};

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

    /// Returns the number of matches of `query` that are not in `hidden`, and passes the IDs of
    /// those in `id_window` to `on_id`.
    pub fn search_documents(
        &mut self,
        query: &Query,
        hidden: &FixedBitSet,
        id_window: Range<u32>,
        on_id: impl FnMut(PaddedId),
    ) -> Result<u64, InProcessError> {
        let candidates = self.find_candidates(query, hidden)?;
        self.fetch_matches(candidates, id_window, on_id)
    }

    /// Runs the scan of a search and, if it needs one, the filter.
    pub fn find_candidates(
        &mut self,
        query: &Query,
        hidden: &FixedBitSet,
    ) -> Result<Candidates, InProcessError> {
        let Self { reader, channel } = self;
        reader.prefetch_counts(query);
        let scan = reader.begin_scan(query, &mut channel.request);
        let mut candidates = reader.read_candidates(scan, &mut channel.exchange_messages()?)?;
        candidates.remove_hidden(hidden);
        if !candidates.needs_filter() {
            return Ok(candidates);
        }
        let filter = reader.begin_filter(candidates, &mut channel.request);
        Ok(reader.read_filter(filter, &mut channel.exchange_messages()?)?)
    }

    /// Runs the last round of a search, and returns the number of matches.
    pub fn fetch_matches(
        &mut self,
        candidates: Candidates,
        id_window: Range<u32>,
        mut on_id: impl FnMut(PaddedId),
    ) -> Result<u64, InProcessError> {
        let Self { reader, channel } = self;
        let probe = reader.begin_probe(candidates, id_window, &mut channel.request);
        Ok(reader.read_matches(probe, &mut channel.exchange_messages()?, move |_, id| on_id(id))?)
    }

    /// Returns the ordinal and the record location of each of `hashes`.
    pub fn look_up_documents(
        &mut self,
        hashes: &[DocumentHash],
    ) -> Result<Vec<Option<(u32, RecordLocation)>>, InProcessError> {
        let Self { reader, channel } = self;
        let lookup = reader.begin_lookup(hashes, &mut channel.request);
        Ok(reader.read_lookup(lookup, &mut channel.exchange_messages()?)?)
    }
}
