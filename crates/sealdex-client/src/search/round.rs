//! One round of scans and probes. Only replies that pass their checks leave this module.

use bytes::Bytes;
use parking_lot::Mutex;
use sealdex_protocol::limits::MAX_POSTINGS_IN_FLIGHT;
use sealdex_protocol::message::Witness;
use sealdex_scheme::keys::KeywordDigest;
use sealdex_scheme::segment::{
    Candidates, Outcomes, Probe, Scan, SchemeError, SegmentReader, XTerm,
};
use sealdex_transport::Lane;
use tokio::sync::{Semaphore, mpsc};

use super::trace::TraceMessage;
use crate::Result;
use crate::cluster::{Cluster, Fanout, SegmentReply};
use crate::snapshot::{OrdinalSet, RunView};

/// The postings that one message on the large lane asks for, unless a single list has more.
const MAX_MESSAGE_POSTINGS: usize = 1 << 20;
/// The request and reply of a probe have the size of this many postings.
const POSTINGS_PER_PROBE: usize = 3;
/// In a batch, a server declines the scans of a search that would return more from one segment.
const MAX_BATCHED_REPLY_BYTES: usize = 64 << 10;

/// How the rounds of some runs reach their servers.
pub(super) struct Route<'a> {
    pub cluster: &'a Cluster,
    pub lane: Lane,
    /// One permit for each posting that is requested on the large lane and not yet decoded.
    pub posting_permits: &'a Semaphore,
    /// The number of the server to ask first.
    pub preferred_server: Option<u16>,
    /// Receives the witnesses in the replies.
    pub witnesses: Option<mpsc::Sender<Witness>>,
    pub trace: Option<&'a Mutex<Vec<TraceMessage>>>,
}

pub(super) enum Reply {
    Candidates(Candidates),
    /// The scan exceeds [`MAX_BATCHED_REPLY_BYTES`].
    TooLarge,
    Outcomes(Outcomes),
}

/// Operations with a label of type `L` each. Those of one run should be adjacent.
pub(super) struct Round<'a, L> {
    route: &'a Route<'a>,
    number: u8,
    requests: Vec<u8>,
    operations: Vec<Operation<'a, L>>,
}

struct Operation<'a, L> {
    label: L,
    run: &'a RunView,
    pending: Pending,
    request_bytes: usize,
    /// Estimates the size of the reply. It is 0 in a batch.
    posting_count: usize,
}

enum Pending {
    Scan(Scan),
    Probe(Probe),
}

fn get_reader(run: &RunView) -> &SegmentReader {
    run.get_reader().expect("a round has only runs with a segment")
}

impl Route<'_> {
    pub fn is_batched(&self) -> bool {
        self.lane == Lane::Interactive
    }
}

impl<'a, L> Round<'a, L> {
    pub fn new(route: &'a Route<'a>, number: u8, capacity: usize) -> Self {
        let requests = Vec::with_capacity(128 * capacity);
        Self { route, number, requests, operations: Vec::with_capacity(capacity) }
    }

    pub fn is_batched(&self) -> bool {
        self.route.is_batched()
    }

    /// Adds one of the `scan_count` scans that a search has in `run`.
    pub fn add_scan(
        &mut self,
        label: L,
        run: &'a RunView,
        s_term: KeywordDigest,
        x_terms: &[XTerm],
        scan_count: usize,
    ) {
        let reader = get_reader(run);
        // The lists of one search differ in length, so each may take more than an equal share.
        let max_reply_bytes = MAX_BATCHED_REPLY_BYTES / scan_count.div_ceil(4);
        let max_reply_bytes = self.route.is_batched().then_some(max_reply_bytes as u32);
        let posting_count = if self.route.is_batched() { 0 } else { reader.estimate_count(s_term) };
        self.add_operation(label, run, posting_count as usize, |request| {
            Pending::Scan(reader.begin_scan(s_term, x_terms, max_reply_bytes, request))
        });
    }

    /// Asks which of `ordinals` have `keyword`.
    pub fn add_probe(
        &mut self,
        label: L,
        run: &'a RunView,
        ordinals: &OrdinalSet,
        keyword: KeywordDigest,
    ) {
        let probe_count = if self.route.is_batched() { 0 } else { ordinals.count_ordinals() };
        self.add_operation(label, run, probe_count * POSTINGS_PER_PROBE, |request| {
            Pending::Probe(get_reader(run).begin_probe(ordinals.iter_from(0), keyword, request))
        });
    }

    fn add_operation(
        &mut self,
        label: L,
        run: &'a RunView,
        posting_count: usize,
        begin: impl FnOnce(&mut Vec<u8>) -> Pending,
    ) {
        let start = self.requests.len();
        let pending = begin(&mut self.requests);
        let request_bytes = self.requests.len() - start;
        self.operations.push(Operation { label, run, pending, request_bytes, posting_count });
    }

    /// Passes the reply to each operation to `on_reply`, in order.
    pub async fn send_requests(self, mut on_reply: impl FnMut(&L, Reply)) -> Result<()> {
        let Self { route, number, .. } = self;
        let mut unsent_requests = Bytes::from(self.requests);
        let mut unsent = &self.operations[..];
        while !unsent.is_empty() {
            let mut posting_count = 0;
            let last_index = unsent.iter().position(|operation| {
                posting_count += operation.posting_count;
                posting_count >= MAX_MESSAGE_POSTINGS
            });
            let sent;
            (sent, unsent) = unsent.split_at(last_index.map_or(unsent.len(), |index| index + 1));
            let permit_count = posting_count.min(MAX_POSTINGS_IN_FLIGHT) as u32;
            let _permits = route.posting_permits.acquire_many(permit_count).await?;

            let mut fanout = Fanout::new(route.cluster, route.lane);
            fanout.preferred_server = route.preferred_server;
            fanout.witnesses = route.witnesses.as_ref();
            let mut parts = Vec::new();
            for operations in sent.chunk_by(|left, right| std::ptr::eq(left.run, right.run)) {
                let length = operations.iter().map(|operation| operation.request_bytes).sum();
                let request = unsent_requests.split_to(length);
                fanout.add_request(&operations[0].run.run.segment, request.clone());
                parts.push((operations, request));
            }
            let check_reply = |index: usize, reply: &SegmentReply| {
                let (operations, request) = &parts[index];
                if let Some(trace) = route.trace {
                    let segment = operations[0].run.run.segment.id;
                    trace.lock().push(TraceMessage::new(number, segment, request, reply));
                }
                read_replies(operations, &reply.body)
            };
            let replies = fanout.collect_replies(check_reply).await?.into_iter().flatten();
            sent.iter()
                .zip(replies)
                .for_each(|(operation, reply)| on_reply(&operation.label, reply));
        }
        Ok(())
    }
}

/// Checks and decrypts the replies to the `operations` of one run.
fn read_replies<L>(
    operations: &[Operation<L>],
    mut body: &[u8],
) -> Result<Vec<Reply>, SchemeError> {
    let reader = get_reader(operations[0].run);
    let mut replies = Vec::with_capacity(operations.len());
    for operation in operations {
        replies.push(match &operation.pending {
            Pending::Scan(scan) => {
                reader.read_candidates(scan, &mut body)?.map_or(Reply::TooLarge, Reply::Candidates)
            }
            Pending::Probe(probe) => Reply::Outcomes(reader.read_outcomes(probe, &mut body)?),
        });
    }
    Ok(replies)
}
