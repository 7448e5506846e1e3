//! One round of requests to segments: replica choice, one message a server, hedges and retries.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sealdex_protocol::catalog::SegmentLayout;
use sealdex_protocol::membership::{Member, Membership};
use sealdex_protocol::message::{Request, Response, SegmentRequest, ServerError, Witness};
use sealdex_protocol::transport::{CallError, Lane};
use smallvec::SmallVec;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::{Cluster, OPERATION_TIMEOUT};
use crate::{Error, Result};

/// A segment's reply. It is empty if the request was.
#[derive(Clone, Default)]
pub(crate) struct SegmentReply {
    pub server_number: u16,
    pub body: Bytes,
}

/// A round under construction. It completes with a reply from every segment, or not at all.
pub(crate) struct Fanout<'a> {
    cluster: &'a Cluster,
    lane: Lane,
    membership: std::sync::Arc<Membership>,
    items: Vec<Item>,
}

struct Item {
    request: SegmentRequest,
    /// The member indexes of the replicas that have not been asked.
    untried: SmallVec<[usize; 4]>,
    reply: Option<SegmentReply>,
}

/// For each member index, the indexes of the items to send to it.
type Assignment = Vec<Vec<usize>>;

impl<'a> Fanout<'a> {
    pub fn new(cluster: &'a Cluster, lane: Lane) -> Self {
        Self { cluster, lane, membership: cluster.get_membership(), items: Vec::new() }
    }

    pub fn add_request(&mut self, segment: &SegmentLayout, body: Bytes) {
        let members = segment.replicas.iter().filter_map(|&id| self.membership.get_member(id));
        self.items.push(Item {
            untried: members
                .flat_map(|member| self.membership.find_index(member.id.number))
                .collect(),
            reply: body.is_empty().then(SegmentReply::default),
            request: SegmentRequest { segment: segment.id, body },
        });
    }

    /// Returns one reply for each request, in order.
    pub async fn collect_replies(mut self) -> Result<Vec<SegmentReply>> {
        let assignment = self.assign_replicas(0..self.items.len());
        self.exchange_messages(assignment, None).await
    }

    /// Runs a read barrier and the round in one round trip. The outer error is the barrier's.
    pub async fn collect_replies_with_barrier(mut self) -> Result<Result<Vec<SegmentReply>>> {
        let assignment = self.assign_replicas(0..self.items.len());
        let contacted: Vec<u16> = std::iter::zip(&self.membership.members, &assignment)
            .filter_map(|(member, items)| (!items.is_empty()).then_some(member.id.number))
            .collect();
        let (sender, receiver) = mpsc::channel(assignment.len().max(1));
        let barrier = self.cluster.run_barrier_beside(&contacted, receiver);
        let round = async { Ok(self.exchange_messages(assignment, Some(sender)).await) };
        Ok(tokio::try_join!(biased; round, barrier)?.0)
    }

    /// Gives each unanswered item an untried replica, preferring servers that are already chosen.
    fn assign_replicas(&mut self, indexes: impl IntoIterator<Item = usize>) -> Assignment {
        let ranks = self.cluster.health.rank_members(&self.membership, self.lane);
        let mut assignment = vec![Vec::new(); ranks.len()];
        for index in indexes {
            let item = &mut self.items[index];
            let best = item.untried.iter().copied().min_by_key(|&member| {
                (ranks[member].is_avoided, assignment[member].is_empty(), ranks[member])
            });
            if let (None, Some(best)) = (&item.reply, best) {
                item.untried.retain(|member| *member != best);
                assignment[best].push(index);
            }
        }
        assignment
    }

    async fn exchange_messages(
        mut self,
        mut assignment: Assignment,
        witnesses: Option<mpsc::Sender<Witness>>,
    ) -> Result<Vec<SegmentReply>> {
        let (cluster, lane, membership) = (self.cluster, self.lane, self.membership.clone());
        let mut hedge_delay = cluster.health.get_hedge_delay(lane);
        let mut hedge_timer = std::pin::pin!(sleep(hedge_delay));
        let mut calls = FuturesUnordered::new();
        let mut last_error = None;
        while let Some(unanswered) = self.items.iter().find(|item| item.reply.is_none()) {
            for (member, indexes) in membership.members.iter().zip(assignment.drain(..)) {
                if !indexes.is_empty() {
                    let requests = indexes.iter().map(|&index| self.items[index].request.clone());
                    let call =
                        cluster.call_evaluate(member, lane, requests.collect(), OPERATION_TIMEOUT);
                    calls.push(async move { (member.id.number, indexes, call.await) });
                }
            }
            if calls.is_empty() {
                return Err(Error::Unavailable(format!(
                    "no replica of segment {} answered: {}",
                    unanswered.request.segment,
                    last_error
                        .map_or("it is being rebuilt".into(), |error: CallError| error.to_string())
                )));
            }
            tokio::select! {
                biased;
                Some((server_number, mut indexes, result)) = calls.next() => {
                    let (witness, replies) = result.unwrap_or_else(|error| {
                        last_error = Some(error);
                        (None, Vec::new())
                    });
                    if let Some((sender, witness)) = witnesses.as_ref().zip(witness) {
                        _ = sender.try_send(witness);
                    }
                    for (&index, reply) in indexes.iter().zip(replies) {
                        match reply {
                            Ok(body) => self.items[index].reply = Some(SegmentReply { server_number, body }),
                            Err(error) => last_error = Some(CallError::Server(error)),
                        }
                    }
                    indexes.retain(|&index| self.items[index].reply.is_none());
                    if !indexes.is_empty() {
                        assignment = self.assign_replicas(indexes);
                    }
                }
                () = &mut hedge_timer => {
                    assignment = self.assign_replicas(0..self.items.len());
                    hedge_delay *= 4;
                    hedge_timer.as_mut().reset(Instant::now() + hedge_delay);
                }
            }
        }
        Ok(self.items.into_iter().map(|item| item.reply.expect("all are answered")).collect())
    }
}

impl Cluster {
    /// Sends one `Evaluate` message and records the server's health.
    pub(super) async fn call_evaluate(
        &self,
        member: &Member,
        lane: Lane,
        requests: Vec<SegmentRequest>,
        timeout: Duration,
    ) -> Result<(Option<Witness>, Vec<Result<Bytes, ServerError>>), CallError> {
        let mut call = self.health.begin_call(member.id.number, lane);
        let request = Request::Evaluate(requests);
        let response = self.connections.call(&member.address, lane, &request, timeout).await;
        call.succeeded = Some(matches!(response, Ok(Response::Evaluated { witness: Some(_), .. })));
        match response? {
            Response::Evaluated { witness, replies } => Ok((witness, replies)),
            _ => Err(CallError::Server(ServerError::Internal("unexpected response".into()))),
        }
    }
}
