//! Runs both sides of the protocol in one process, for tests and benchmarks.

use std::convert::Infallible;

use sealdex_segment::{IndexError, Segment};

use super::formula::{Formula, Plan};
use super::run::{FetchedLists, RunSearch};
use super::terms::Terms;
use crate::keys::Keys;
use crate::ordinals::OrdinalSet;
use crate::resident::ResidentIndex;
use crate::segment::{Operation, PendingOperation, SchemeError, SegmentReader, TextIndex};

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

/// What the searches of an [`InProcessSearcher`] have exchanged.
#[derive(Debug, Clone, Copy, Default)]
pub struct Traffic {
    /// The size of the requests and replies.
    pub byte_count: u64,
    /// The number of searches that sent a request in round 1, and in round 2.
    pub round_counts: [u64; 2],
}

/// A segment and its reader, connected without a network.
pub struct InProcessSearcher<B> {
    /// The server's side.
    pub segment: Segment<B>,
    /// The client's keys and summary.
    pub reader: SegmentReader,
    /// The client's lists.
    pub index: ResidentIndex,
    /// The client's directory of the text lists.
    pub text: TextIndex,
    /// The totals since [`Self::open`] returned.
    pub traffic: Traffic,
    request: Vec<u8>,
    reply: Vec<u8>,
    pending: Vec<(usize, PendingOperation)>,
}

impl<B: AsRef<[u8]>> InProcessSearcher<B> {
    /// Opens the segment file `bytes`, and reads its summary and its resident index.
    pub fn open(keys: &Keys, bytes: B) -> Result<Self, InProcessError> {
        let segment = Segment::open(bytes)?;
        let evaluate_request = |request: Vec<u8>| {
            let mut reply = Vec::new();
            segment.evaluate(&request, &mut reply).map(|()| reply)
        };
        let summary_reply = evaluate_request(SegmentReader::create_summary_request())?;
        let reader = SegmentReader::open(keys, segment.header().segment_id, &summary_reply)?;
        let mut resident = Vec::new();
        for part_index in 0..reader.count_resident_parts() {
            let reply = evaluate_request(reader.create_resident_request(part_index))?;
            resident.extend(reader.decrypt_resident_part(keys, part_index, &reply)?);
        }
        let index = ResidentIndex::open(&reader.expand_resident_index(keys, &resident).into());
        Ok(Self {
            segment,
            text: reader.open_text_index(keys, &resident),
            reader,
            index,
            traffic: Traffic::default(),
            request: Vec::new(),
            reply: Vec::new(),
            pending: Vec::new(),
        })
    }

    /// Returns the documents that have all of `keywords`.
    pub fn search_keywords(
        &mut self,
        keys: &Keys,
        keywords: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<OrdinalSet, InProcessError> {
        let terms = keywords.into_iter().map(|keyword| Terms::from_keyword(keys, keyword.as_ref()));
        self.find_matches(Formula::All(terms.map(Formula::Terms).collect()))
    }

    /// Returns the documents that satisfy `formula`.
    pub fn find_matches(
        &mut self,
        formula: Formula<Infallible>,
    ) -> Result<OrdinalSet, InProcessError> {
        let Self { segment, reader, index, traffic, request, reply, pending, .. } = self;
        let plan = &Plan::new(formula, |keyword| index.estimate_count(keyword).into());
        let mut fetched = FetchedLists::default();
        for (round_index, round_count) in traffic.round_counts.iter_mut().enumerate() {
            request.clear();
            reply.clear();
            pending.clear();
            let search = RunSearch { plan, index, fetched: &fetched };
            let add_operation = |leaf_index, operation: Operation| {
                pending.push((leaf_index, reader.begin_operation(index, operation, None, request)));
            };
            match round_index {
                0 => search.visit_scans(add_operation),
                _ => search.visit_probes(add_operation),
            }
            if pending.is_empty() {
                continue;
            }
            segment.evaluate(request, reply)?;
            *round_count += 1;
            traffic.byte_count += (request.len() + reply.len()) as u64;
            let unread = &mut &reply[..];
            for (leaf_index, operation) in pending.iter() {
                let postings = reader.read_postings(index, operation, unread)?;
                fetched.add_postings(*leaf_index, postings.expect("the scan has no limit"));
            }
        }
        Ok(RunSearch { plan, index, fetched: &fetched }.list_matches(|&never, _| match never {}))
    }
}
