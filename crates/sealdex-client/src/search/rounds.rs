//! The rounds of a batch. Each sends one request to each segment, which holds a part for each search.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use sealdex_protocol::transport::Lane;
use sealdex_scheme::segment::{Candidates, Scan, SegmentReader};
use serde::Serialize;

use super::request::PreparedSearch;
use crate::Result;
use crate::cluster::{Cluster, Fanout, SegmentReply};
use crate::snapshot::RunView;

const TRACE_PREVIEW_BYTES: usize = 64;
/// The number of searches by which the prefetch of keyword counts precedes their use.
const PREFETCH_DISTANCE: usize = 2;
/// The number of IDs that a result holds before its buffers grow.
const INITIAL_ID_CAPACITY: usize = 16;

/// What a server received and returned for one segment.
#[derive(Clone, Debug, Serialize)]
pub struct TraceMessage {
    /// Counts from 1.
    pub round: u8,
    /// The number of the server that answered.
    pub server: u16,
    /// The segment's ID.
    pub segment: String,
    /// The size of the request.
    pub request_bytes: usize,
    /// The size of the reply.
    pub reply_bytes: usize,
    /// The start of the request, in hexadecimal.
    pub request_preview: String,
    /// The start of the reply, in hexadecimal.
    pub reply_preview: String,
}

pub(super) type Segment<'a> = (&'a RunView, &'a SegmentReader);

/// A segment's reply to round 1, with the state of each search that reads it.
pub(super) struct ScannedSegment {
    pub scans: Vec<Scan>,
    pub reply: Bytes,
}

/// The number of matches of one search, and the IDs of some or all of them.
#[derive(Default)]
pub(super) struct Matches {
    pub count: u64,
    pub id_bytes: Vec<u8>,
    pub id_ends: Vec<usize>,
}

impl Matches {
    pub fn add_id(&mut self, id: &[u8]) {
        if self.id_ends.is_empty() {
            self.id_bytes.reserve(INITIAL_ID_CAPACITY * id.len());
            self.id_ends.reserve(INITIAL_ID_CAPACITY);
        }
        self.id_bytes.extend_from_slice(id);
        self.id_ends.push(self.id_bytes.len());
    }
}

pub(super) struct Rounds<'a> {
    cluster: &'a Cluster,
    lane: Lane,
    pub trace: Option<Vec<TraceMessage>>,
}

impl<'a> Rounds<'a> {
    pub fn new(cluster: &'a Cluster, lane: Lane, is_traced: bool) -> Self {
        Self { cluster, lane, trace: is_traced.then(Vec::new) }
    }

    /// Runs round 1, and a read barrier beside it if `with_barrier`. The outer error is the
    /// barrier's.
    pub async fn scan_segments(
        &mut self,
        segments: &[Segment<'_>],
        searches: &[Arc<PreparedSearch>],
        with_barrier: bool,
    ) -> Result<Result<Vec<ScannedSegment>>> {
        let (scans, fanout, requests) = self.begin_round(segments, |_, reader, request| {
            Vec::from_iter(searches.iter().enumerate().map(|(index, search)| {
                if let Some(later) = searches.get(index + PREFETCH_DISTANCE) {
                    reader.prefetch_counts(&later.query);
                }
                reader.begin_scan(&search.query, request)
            }))
        });
        let replies = match with_barrier {
            true => fanout.collect_replies_with_barrier().await?,
            false => fanout.collect_replies().await,
        };
        Ok(replies.map(|replies| {
            self.record_round(segments, &requests, &replies);
            let scanned = scans.into_iter().zip(replies);
            scanned.map(|(scans, reply)| ScannedSegment { scans, reply: reply.body }).collect()
        }))
    }

    /// Settles the alternatives and exclusions that round 1 left open. `candidates` is indexed by
    /// search, then by segment. A plain conjunction never needs this round.
    pub async fn filter_candidates(
        &mut self,
        segments: &[Segment<'_>],
        mut candidates: Vec<Vec<Candidates>>,
    ) -> Result<Vec<Vec<Candidates>>> {
        if !candidates.iter().flatten().any(Candidates::needs_filter) {
            return Ok(candidates);
        }
        let (filters, fanout, requests) = self.begin_round(segments, |index, reader, request| {
            let filters = candidates.iter_mut().enumerate().filter_map(|(search_index, search)| {
                let open = search.get_mut(index).filter(|candidates| candidates.needs_filter())?;
                Some((search_index, reader.begin_filter(open.split_off(usize::MAX), request)))
            });
            Vec::from_iter(filters)
        });
        let replies = fanout.collect_replies().await?;
        self.record_round(segments, &requests, &replies);
        for (index, (filters, reply)) in filters.into_iter().zip(replies).enumerate() {
            let reply = &mut &reply.body[..];
            for (search_index, filter) in filters {
                candidates[search_index][index] = segments[index].1.read_filter(filter, reply)?;
            }
        }
        Ok(candidates)
    }

    /// Runs the last round: probes cross-tags, and fetches the IDs in each search's `windows`, or
    /// all IDs if it has none.
    pub async fn probe_candidates(
        &mut self,
        segments: &[Segment<'_>],
        candidates: Vec<Vec<Candidates>>,
        windows: &[Option<Vec<Range<u32>>>],
        matches: &mut [Matches],
    ) -> Result<()> {
        let mut candidates: Vec<_> = candidates.into_iter().map(Vec::into_iter).collect();
        let (probes, fanout, requests) = self.begin_round(segments, |index, reader, request| {
            let probes = candidates.iter_mut().enumerate().filter_map(|(search_index, search)| {
                let candidates = search.next().filter(|next| !next.ordinals().is_empty())?;
                let window =
                    windows[search_index].as_ref().map_or(0..u32::MAX, |all| all[index].clone());
                Some((search_index, reader.begin_probe(candidates, window, request)))
            });
            Vec::from_iter(probes)
        });
        let replies = fanout.collect_replies().await?;
        self.record_round(segments, &requests, &replies);
        for (((_, reader), probes), reply) in segments.iter().zip(probes).zip(replies) {
            let reply = &mut &reply.body[..];
            for (search_index, probe) in probes {
                let matches = &mut matches[search_index];
                matches.count += reader.read_matches(probe, reply, |id| matches.add_id(id))?;
            }
        }
        Ok(())
    }

    /// Calls `write_request` for each segment, and returns its results, the round and the requests.
    fn begin_round<T>(
        &self,
        segments: &[Segment<'_>],
        mut write_request: impl FnMut(usize, &SegmentReader, &mut Vec<u8>) -> T,
    ) -> (Vec<T>, Fanout<'a>, Vec<Bytes>) {
        let mut buffer = Vec::with_capacity(4096);
        let mut states = Vec::with_capacity(segments.len());
        let mut ranges = Vec::with_capacity(segments.len());
        for (index, (_, reader)) in segments.iter().enumerate() {
            let start = buffer.len();
            states.push(write_request(index, reader, &mut buffer));
            ranges.push(start..buffer.len());
        }
        let buffer = Bytes::from(buffer);
        let requests: Vec<_> = ranges.into_iter().map(|range| buffer.slice(range)).collect();
        let mut fanout = Fanout::new(self.cluster, self.lane);
        for ((run, _), request) in segments.iter().zip(&requests) {
            fanout.add_request(&run.run.segment, request.clone());
        }
        (states, fanout, requests)
    }

    fn record_round(
        &mut self,
        segments: &[Segment<'_>],
        requests: &[Bytes],
        replies: &[SegmentReply],
    ) {
        let Some(trace) = &mut self.trace else { return };
        let round = trace.last().map_or(1, |message| message.round + 1);
        let preview = |bytes: &Bytes| hex::encode(&bytes[..bytes.len().min(TRACE_PREVIEW_BYTES)]);
        for (((run, _), request), reply) in segments.iter().zip(requests).zip(replies) {
            if !request.is_empty() {
                trace.push(TraceMessage {
                    round,
                    server: reply.server_number,
                    segment: run.run.segment.id.to_string(),
                    request_bytes: request.len(),
                    reply_bytes: reply.body.len(),
                    request_preview: preview(request),
                    reply_preview: preview(&reply.body),
                });
            }
        }
    }
}
