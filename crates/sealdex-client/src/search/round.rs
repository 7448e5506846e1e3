//! One round of scans, probes and reads of text lists. Only replies that pass their checks leave this module.

use bytes::Bytes;
use parking_lot::Mutex;
use sealdex_protocol::limits::MAX_POSTINGS_IN_FLIGHT;
use sealdex_protocol::message::Witness;
use sealdex_scheme::segment::{
    BlockRequest, Blocks, Operation, POSTINGS_PER_PROBE, PendingOperation, Postings, SchemeError,
    SegmentReader,
};
use sealdex_transport::Lane;
use tokio::sync::{Semaphore, mpsc};

use super::trace::TraceMessage;
use crate::Result;
use crate::cluster::{Cluster, Fanout, SegmentReply};
use crate::snapshot::RunView;

/// The postings that one message on the large lane asks for, unless a single list has more.
const MAX_MESSAGE_POSTINGS: usize = 1 << 20;
/// The size of a posting in a reply.
const POSTING_BYTES: usize = 3;
/// In a batch, a server declines a search's first scan of a segment if it would return more.
const MAX_BATCHED_REPLY_BYTES: u32 = 64 << 10;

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

/// Operations with an ID of type `I` each. Those of one run should be adjacent.
pub(super) struct Round<'a, I> {
    route: &'a Route<'a>,
    pub number: u8,
    requests: Vec<u8>,
    operations: Vec<SentOperation<'a, I>>,
}

struct SentOperation<'a, I> {
    id: I,
    run: &'a RunView,
    pending: Pending,
    request_bytes: usize,
    /// Estimates the size of the reply. It is 0 in a batch.
    posting_count: usize,
}

enum Pending {
    Postings(PendingOperation),
    Blocks(BlockRequest),
}

/// A verified reply.
pub(super) enum Reply {
    Postings(Postings),
    /// The scan is too large for a batch.
    Declined,
    Blocks(Blocks),
}

impl Reply {
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Postings(postings) => size_of_val(postings.survivors()),
            Self::Declined => 0,
            Self::Blocks(blocks) => blocks.count_bytes(),
        }
    }
}

fn get_reader(run: &RunView) -> &SegmentReader {
    run.get_reader().expect("a round has only runs with a segment")
}

impl<'a, I: Copy> Round<'a, I> {
    pub fn new(route: &'a Route<'a>, number: u8) -> Self {
        Self { route, number, requests: Vec::new(), operations: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.operations.is_empty()
    }

    /// Adds an operation of a search in `run`. `operation_number` counts those from 1.
    pub fn add_operation(
        &mut self,
        id: I,
        run: &'a RunView,
        operation: Operation,
        operation_number: u32,
    ) {
        let index = &run.get_index().resident;
        let is_batched = self.route.lane == Lane::Interactive;
        let posting_count = match operation {
            _ if is_batched => 0,
            Operation::Scan { s_term, .. } => index.estimate_count(s_term) as usize,
            Operation::Probe { candidates, .. } => candidates.count_ordinals() * POSTINGS_PER_PROBE,
        };
        let max_reply_bytes = is_batched.then(|| MAX_BATCHED_REPLY_BYTES / operation_number);
        let start = self.requests.len();
        let pending =
            get_reader(run).begin_operation(index, operation, max_reply_bytes, &mut self.requests);
        let request_bytes = self.requests.len() - start;
        let pending = Pending::Postings(pending);
        self.operations.push(SentOperation { id, run, pending, request_bytes, posting_count });
    }

    /// Adds a read of the text lists of `run`.
    pub fn add_read(&mut self, id: I, run: &'a RunView, request: BlockRequest) {
        let start = self.requests.len();
        request.write_request(&mut self.requests);
        let is_batched = self.route.lane == Lane::Interactive;
        self.operations.push(SentOperation {
            id,
            run,
            request_bytes: self.requests.len() - start,
            posting_count: if is_batched { 0 } else { request.count_reply_bytes() / POSTING_BYTES },
            pending: Pending::Blocks(request),
        });
    }

    /// Passes the reply to each operation to `on_reply`, in order.
    pub async fn send_requests(self, mut on_reply: impl FnMut(I, Reply)) -> Result<()> {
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

            let mut fanout = Fanout::new(&route.cluster.servers, route.lane);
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
            sent.iter().zip(replies).for_each(|(operation, reply)| on_reply(operation.id, reply));
        }
        Ok(())
    }
}

/// Checks and decrypts the replies to the `operations` of one run.
fn read_replies<I>(
    operations: &[SentOperation<I>],
    mut body: &[u8],
) -> Result<Vec<Reply>, SchemeError> {
    let run = operations[0].run;
    let mut replies = Vec::with_capacity(operations.len());
    for operation in operations {
        replies.push(match &operation.pending {
            Pending::Postings(pending) => get_reader(run)
                .read_postings(&run.get_index().resident, pending, &mut body)?
                .map_or(Reply::Declined, Reply::Postings),
            Pending::Blocks(request) => {
                let index = run.get_text_index().expect("a round has only runs with a segment");
                Reply::Blocks(index.read_blocks(request, &mut body)?)
            }
        });
    }
    Ok(replies)
}
