//! The rounds of a batch. Each sends one request to each segment, which holds a part for each search.

use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use sealdex_protocol::message::Witness;
use sealdex_scheme::segment::{Candidates, Scan, SegmentReader};
use sealdex_transport::Lane;
use smallvec::SmallVec;
use tokio::sync::mpsc;

use super::TraceMessage;
use super::matches::Matches;
use super::request::PreparedSearch;
use crate::Result;
use crate::cluster::{Cluster, Fanout, SegmentReply};
use crate::snapshot::RunView;

/// The number of searches whose data is prefetched in one loop, so that the cache misses overlap.
const PREFETCHED_SEARCHES: usize = 16;
/// The typical size of one search's request to one segment.
const EXPECTED_REQUEST_BYTES: usize = 128;

/// The candidates of one search in one run.
pub(super) struct RunCandidates {
    pub search_index: usize,
    pub run_index: usize,
    pub candidates: Candidates,
    /// The ordinals whose IDs are needed.
    pub id_window: Range<u32>,
}

impl RunCandidates {
    /// Returns a measure of the size of the next round.
    pub fn count_lookups(&self) -> usize {
        self.candidates.ordinals().len() * self.candidates.count_lookups_per_candidate()
    }
}

/// The replies to round 1.
pub(super) struct ScanReplies {
    /// The state that reads each part of the replies: by run, then by search.
    pub scans: Vec<Scan>,
    pub replies: Vec<SegmentReply>,
}

/// Consecutive rounds on runs whose readers are loaded.
pub(super) struct Rounds<'a> {
    cluster: &'a Cluster,
    lane: Lane,
    /// The number of the server to ask first.
    pub preferred_server: Option<u16>,
    /// Receives the witnesses of the next round.
    pub witnesses: Option<mpsc::Sender<Witness>>,
    pub trace: Option<&'a Mutex<Vec<TraceMessage>>>,
    /// The number of the next round in the trace.
    pub round_number: u8,
}

/// The requests of one round, in one buffer.
struct Requests<'a> {
    buffer: Vec<u8>,
    /// Each run with the range of its request in `buffer`.
    parts: SmallVec<[(&'a RunView, Range<usize>); 8]>,
}

impl<'a> Requests<'a> {
    fn with_capacity(request_count: usize) -> Self {
        let buffer = Vec::with_capacity(request_count * EXPECTED_REQUEST_BYTES);
        Self { buffer, parts: SmallVec::new() }
    }

    fn add_request(&mut self, run: &'a RunView, write: impl FnOnce(&SegmentReader, &mut Vec<u8>)) {
        let start = self.buffer.len();
        write(get_reader(run), &mut self.buffer);
        self.parts.push((run, start..self.buffer.len()));
    }
}

pub(super) fn get_reader(run: &RunView) -> &SegmentReader {
    run.get_reader().expect("a run's reader is loaded before its first round")
}

impl<'a> Rounds<'a> {
    pub fn new(cluster: &'a Cluster, lane: Lane) -> Self {
        Self {
            cluster,
            lane,
            preferred_server: None,
            witnesses: None,
            trace: None,
            round_number: 1,
        }
    }

    /// Runs round 1 of each of `searches` on each of `runs`.
    pub async fn scan_runs(
        &mut self,
        runs: &[&RunView],
        searches: &[PreparedSearch],
    ) -> Result<ScanReplies> {
        let mut scans = Vec::with_capacity(runs.len() * searches.len());
        let mut requests = Requests::with_capacity(scans.capacity());
        for run in runs {
            requests.add_request(run, |reader, request| {
                for chunk in searches.chunks(PREFETCHED_SEARCHES) {
                    chunk.iter().for_each(|search| reader.prefetch_counts(&search.query));
                    scans.extend(
                        chunk.iter().map(|search| reader.begin_scan(&search.query, request)),
                    );
                }
            });
        }
        Ok(ScanReplies { replies: self.send_requests(requests).await?, scans })
    }

    /// Settles the alternatives and exclusions that round 1 left open. A plain conjunction never
    /// needs this round. The `items` of one run must be adjacent.
    pub async fn filter_candidates(
        &mut self,
        runs: &[RunView],
        items: &mut [RunCandidates],
    ) -> Result<()> {
        let mut open =
            Vec::from_iter(items.iter_mut().filter(|item| item.candidates.needs_filter()));
        if open.is_empty() {
            return Ok(());
        }
        let (mut filters, mut requests) = (Vec::new(), Requests::with_capacity(open.len()));
        let mut by_run =
            Vec::from_iter(open.chunk_by_mut(|item, next| item.run_index == next.run_index));
        for items in &mut by_run {
            requests.add_request(&runs[items[0].run_index], |reader, request| {
                let candidates = items.iter_mut().map(|item| std::mem::take(&mut item.candidates));
                filters
                    .extend(candidates.map(|candidates| reader.begin_filter(candidates, request)));
            });
        }
        let replies = self.send_requests(requests).await?;
        let mut filters = filters.into_iter();
        for (items, reply) in by_run.into_iter().zip(replies) {
            let (reader, reply) = (get_reader(&runs[items[0].run_index]), &mut &reply.body[..]);
            for (item, filter) in items.iter_mut().zip(&mut filters) {
                item.candidates = reader.read_filter(filter, reply)?;
            }
        }
        Ok(())
    }

    /// Runs the last round: probes cross-tags, and fetches the IDs in each item's window. The
    /// `items` of one run must be adjacent.
    pub async fn probe_candidates(
        &mut self,
        runs: &[RunView],
        mut items: Vec<RunCandidates>,
    ) -> Result<Matches> {
        if items.is_empty() {
            return Ok(Matches::default());
        }
        let mut probes = Vec::with_capacity(items.len());
        let mut requests = Requests::with_capacity(items.len());
        let mut readers = SmallVec::<[_; 8]>::new();
        for items in items.chunk_by_mut(|item, next| item.run_index == next.run_index) {
            let run = &runs[items[0].run_index];
            readers.push((get_reader(run), items.len()));
            requests.add_request(run, |reader, request| {
                for chunk in items.chunks_mut(PREFETCHED_SEARCHES) {
                    chunk.iter().for_each(|item| reader.prefetch_slots(&item.candidates));
                    probes.extend(chunk.iter_mut().map(|item| {
                        let (candidates, window) =
                            (std::mem::take(&mut item.candidates), item.id_window.clone());
                        (item.search_index, reader.begin_probe(candidates, window, request))
                    }));
                }
            });
        }
        drop(items);
        let replies = self.send_requests(requests).await?;
        let reply_bytes = replies.iter().map(|reply| reply.body.len()).sum();
        let mut matches = Matches::with_capacity(probes.len(), reply_bytes);
        let mut probes = probes.into_iter();
        for ((reader, probe_count), reply) in readers.into_iter().zip(replies) {
            let reply = &mut &reply.body[..];
            for (search_index, probe) in probes.by_ref().take(probe_count) {
                let count =
                    reader.read_matches(probe, reply, |ordinal, id| matches.add_id(ordinal, id))?;
                matches.finish_span(search_index, count);
            }
        }
        Ok(matches)
    }

    async fn send_requests(&mut self, requests: Requests<'_>) -> Result<Vec<SegmentReply>> {
        let buffer = Bytes::from(requests.buffer);
        let mut fanout = Fanout::new(self.cluster, self.lane);
        (fanout.preferred_server, fanout.witnesses) =
            (self.preferred_server, self.witnesses.take());
        for (run, range) in &requests.parts {
            fanout.add_request(&run.run.segment, buffer.slice(range.clone()));
        }
        let replies = fanout.collect_replies().await?;
        if let Some(trace) = self.trace {
            let sent = requests
                .parts
                .into_iter()
                .zip(&replies)
                .filter(|((_, range), _)| !range.is_empty());
            trace.lock().extend(sent.map(|((run, range), reply)| {
                TraceMessage::new(
                    self.round_number,
                    run.run.segment.id,
                    &buffer.slice(range),
                    reply,
                )
            }));
        }
        self.round_number += 1;
        Ok(replies)
    }
}
