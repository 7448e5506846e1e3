//! One round of requests to segments: replica choice, one message a server, hedges and retries.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use sealdex_protocol::catalog::SegmentLayout;
use sealdex_protocol::message::{SegmentRequest, ServerError, Witness};
use sealdex_scheme::segment::SchemeError;
use sealdex_transport::Lane;
use sealdex_transport::waits::{WaitReason, begin_wait};
use smallvec::SmallVec;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::{Assignment, Servers};
use crate::tasks::OPERATION_TIMEOUT;
use crate::{Error, Result};

/// A segment's reply, before its check.
pub struct SegmentReply {
    /// The server that has sent it.
    pub server_number: u16,
    /// The unverified bytes.
    pub body: Bytes,
}

/// A round under construction. It completes with a reply from every segment, or not at all.
pub struct Fanout<'a> {
    servers: &'a Servers,
    lane: Lane,
    /// The number of the server to ask first, for the segments that it holds.
    pub preferred_server: Option<u16>,
    /// Receives the witnesses in the replies, for a barrier that runs beside the round.
    pub witnesses: Option<&'a mpsc::Sender<Witness>>,
    items: Vec<Item<'a>>,
}

struct Item<'a> {
    segment: &'a SegmentLayout,
    request: Bytes,
    /// The numbers of the servers that have been asked.
    tried: SmallVec<[u16; 4]>,
    is_answered: bool,
}

impl<'a> Fanout<'a> {
    /// Returns an empty round, whose messages use `lane`.
    pub fn new(servers: &'a Servers, lane: Lane) -> Self {
        Self { servers, lane, preferred_server: None, witnesses: None, items: Vec::new() }
    }

    /// Adds the encoded `request` for any replica of `segment`.
    #[inline]
    pub fn add_request(&mut self, segment: &'a SegmentLayout, request: Bytes) {
        self.items.push(Item { segment, request, tried: SmallVec::new(), is_answered: false });
    }

    /// Returns for each request, in order, what `check_reply` makes of its index and a reply. A server
    /// whose reply fails the check is quarantined, and another replica is asked.
    pub async fn collect_replies<T>(
        mut self,
        mut check_reply: impl FnMut(usize, &SegmentReply) -> Result<T, SchemeError>,
    ) -> Result<Vec<T>> {
        let _wait = begin_wait(WaitReason::SearchRound);
        let mut checked = Vec::from_iter(self.items.iter().map(|_| None));
        let (servers, lane, membership) =
            (self.servers, self.lane, self.servers.log.get_membership());
        let mut assignment = Assignment::new(servers, &membership, lane);
        assignment.preferred_server = self.preferred_server;
        self.assign_replicas(0..self.items.len(), &mut assignment);
        let mut hedge_delay = servers.context.health.get_hedge_delay(lane);
        let mut hedge_timer = std::pin::pin!(sleep(hedge_delay));
        let invalid_replicas = &servers.context.health.invalid_replicas;
        let mut calls = FuturesUnordered::new();
        let mut last_error: Option<String> = None;
        while let Some(unanswered) = self.items.iter().find(|item| !item.is_answered) {
            for (member, indexes) in assignment.take_messages() {
                let requests = indexes.iter().map(|&index| &self.items[index]).map(|item| {
                    SegmentRequest { segment: item.segment.id, body: item.request.clone() }
                });
                let call = servers.context.call_evaluate(
                    member,
                    lane,
                    requests.collect(),
                    OPERATION_TIMEOUT,
                );
                calls.push(call.map(move |result| (member.id.number, indexes, result)));
            }
            if calls.is_empty() {
                return Err(Error::Unavailable {
                    reason: format!(
                        "no replica of segment {} answered: {}",
                        unanswered.segment.id,
                        last_error.as_deref().unwrap_or("it is being rebuilt")
                    ),
                });
            }
            tokio::select! {
                biased;
                Some((server_number, indexes, result)) = calls.next() => {
                    let (witness, replies) = result.unwrap_or_else(|error| {
                        last_error = Some(error.to_string());
                        (None, Vec::new())
                    });
                    if let Some((sender, witness)) = self.witnesses.zip(witness) {
                        _ = sender.try_send(witness);
                    }
                    for (&index, reply) in indexes.iter().zip(replies) {
                        if self.items[index].is_answered {
                            continue;
                        }
                        let segment = self.items[index].segment.id;
                        match reply.map(|body| check_reply(index, &SegmentReply { server_number, body })) {
                            Ok(Ok(value)) => {
                                checked[index] = Some(value);
                                self.items[index].is_answered = true;
                            }
                            Ok(Err(error)) => {
                                servers.context.quarantine_server(server_number, error);
                                invalid_replicas.add_replica(segment, server_number);
                                last_error = Some(format!("server {server_number} failed a check: {error}"));
                            }
                            Err(error) => {
                                if matches!(error, ServerError::Corrupt { .. }) {
                                    invalid_replicas.add_replica(segment, server_number);
                                }
                                last_error = Some(error.to_string());
                            }
                        }
                    }
                    self.assign_replicas(indexes, &mut assignment);
                }
                () = &mut hedge_timer => {
                    self.assign_hedges(&mut assignment);
                    hedge_delay *= 4;
                    hedge_timer.as_mut().reset(Instant::now() + hedge_delay);
                }
            }
        }
        Ok(checked.into_iter().map(|value| value.expect("all are answered")).collect())
    }

    /// Assigns the items of each late server to other replicas, as far as the budget allows.
    fn assign_hedges(&mut self, assignment: &mut Assignment) {
        let late = self
            .items
            .iter()
            .positions(|item| !item.is_answered && item.tried.len() < item.segment.replicas.len());
        let by_server = late.into_group_map_by(|&index| self.items[index].tried.last().copied());
        for indexes in by_server.into_values() {
            if self.servers.context.health.try_hedge(self.lane) {
                self.assign_replicas(indexes, assignment);
            }
        }
    }

    /// Gives each unanswered item among `indexes` an untried replica, if it has one.
    fn assign_replicas(
        &mut self,
        indexes: impl IntoIterator<Item = usize>,
        assignment: &mut Assignment,
    ) {
        for index in indexes {
            let item = &mut self.items[index];
            if !item.is_answered {
                item.tried.extend(assignment.add_segment(index, item.segment, &item.tried));
            }
        }
    }
}

impl Servers {
    /// Passes a witness of server `number` to `witnesses` in the background, if it answers.
    pub fn request_witness(self: &Arc<Self>, number: u16, witnesses: mpsc::Sender<Witness>) {
        let servers = self.clone();
        tokio::spawn(async move {
            let membership = servers.log.get_membership();
            let member = membership.get_member_by_number(number)?;
            let call = servers.context.call_evaluate(
                member,
                Lane::Interactive,
                Vec::new(),
                OPERATION_TIMEOUT,
            );
            tokio::select! {
               result = call => witnesses.try_send(result.ok()?.0?).ok(),
               () = witnesses.closed() => None,
            }
        });
    }
}
