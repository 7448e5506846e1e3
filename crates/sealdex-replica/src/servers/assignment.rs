//! Chooses a replica for each segment of a round, so that few servers get a message.

use sealdex_protocol::catalog::SegmentLayout;
use sealdex_protocol::membership::{Member, Membership};
use sealdex_transport::Lane;
use smallvec::{SmallVec, smallvec};

use super::Servers;
use crate::health::ServerHealth;

/// The indexes of the segments that one message is for.
pub type SegmentIndexes = SmallVec<[usize; 8]>;

/// The messages of one round, at most one for each server.
pub struct Assignment<'a> {
    health: &'a ServerHealth,
    membership: &'a Membership,
    lane: Lane,
    /// The number of a server that precedes the faster replicas, unless it has just failed.
    pub preferred_server: Option<u16>,
    messages: SmallVec<[Message<'a>; 1]>,
}

struct Message<'a> {
    member: &'a Member,
    is_avoided: bool,
    indexes: SegmentIndexes,
}

impl<'a> Assignment<'a> {
    /// Returns an empty assignment, which ranks the servers by their health on `lane`.
    pub fn new(servers: &'a Servers, membership: &'a Membership, lane: Lane) -> Self {
        let (health, messages) = (&servers.context.health, SmallVec::new());
        Self { health, membership, lane, preferred_server: None, messages }
    }

    /// Gives the segment at `index` to a replica outside `tried`, and returns that server's number.
    #[inline]
    pub fn add_segment(
        &mut self,
        index: usize,
        segment: &SegmentLayout,
        tried: &[u16],
    ) -> Option<u16> {
        let untried = segment.replicas.iter().filter(|id| !tried.contains(&id.number));
        let mut usable = self.messages.iter().filter(|message| !message.is_avoided);
        let shared = usable.find(|message| untried.clone().any(|&id| id == message.member.id));
        let (member, is_avoided) = match shared {
            Some(message) => (message.member, false),
            None => {
                let members = untried.filter_map(|&id| self.membership.get_member(id));
                let ranked = self.health.rank_members(members, self.lane).into_iter();
                let (rank, member) = ranked.min_by_key(|&(rank, member)| {
                    (rank.is_avoided, self.preferred_server != Some(member.id.number), rank)
                })?;
                (member, rank.is_avoided)
            }
        };
        match self.messages.iter_mut().find(|message| message.member.id == member.id) {
            Some(message) => message.indexes.push(index),
            None => self.messages.push(Message { member, is_avoided, indexes: smallvec![index] }),
        }
        Some(member.id.number)
    }

    /// Removes and returns each chosen server with the indexes of its segments.
    #[inline]
    pub fn take_messages(&mut self) -> impl Iterator<Item = (&'a Member, SegmentIndexes)> {
        self.messages.drain(..).map(|message| (message.member, message.indexes))
    }
}
