//! Uploads and reads segments, and has their false replicas replaced.

use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use sealdex_protocol::catalog::SegmentLayout;
use sealdex_protocol::chain::Digest;
use sealdex_protocol::limits::SEGMENT_REPLICAS;
use sealdex_protocol::membership::{Member, Membership};
use sealdex_protocol::message::{Request, Response, SegmentRequest, ServerError};
use sealdex_protocol::placement::PlacementKey;
use sealdex_protocol::segment_trailer::{SegmentTrailer, TRAILER_BYTES};
use sealdex_protocol::storage_message::{FileKey, StorageRequest};
use sealdex_protocol::{SegmentId, SessionId, Shard};
use sealdex_scheme::keys::{Keys, Purpose};
use sealdex_scheme::segment::SchemeError;
use sealdex_storage::{SegmentFile, SegmentSink, read_file, write_segment};
use sealdex_transport::transfer::{IDLE_TIMEOUT, read_from_any};
use sealdex_transport::{CallError, Lane};

use super::Servers;
use crate::{Error, Result};

const SCRUB_TIMEOUT: Duration = Duration::from_secs(60);
/// The size of a part of a resident index.
const PART_BYTES: u64 = 1 << 20;

impl Servers {
    /// Returns what `write_segment` writes, with the trailer of segment `id`. Bytes beyond
    /// `max_memory_bytes` go to a temporary file in `directory`. Blocks.
    pub fn create_segment_file(
        &self,
        id: SegmentId,
        (directory, max_memory_bytes): (&Path, u64),
        write_segment: impl FnOnce(&mut SegmentSink),
    ) -> SegmentFile {
        SegmentFile::create(directory, max_memory_bytes, write_segment, |hash| {
            create_trailer(&self.context.keys.get_data_keys().current, id, hash)
        })
    }

    /// Stores `replica_count` replicas of `file`.
    pub async fn upload_segment(
        &self,
        session: SessionId,
        id: SegmentId,
        shard: Shard,
        file: SegmentFile,
        replica_count: usize,
    ) -> Result<SegmentLayout> {
        let length = file.get_length();
        let membership = self.get_upload_membership();
        let replicas = write_segment(
            &self.context.connections,
            &membership,
            session,
            PlacementKey {
                segment: id,
                shard,
                version: self.log.read_state(|state| state.version),
            },
            file,
            replica_count,
        )
        .await?;
        Ok(SegmentLayout { id, length, replicas })
    }

    /// Returns what `check_reply` makes of the reply of any replica of `segment` to `request`. A
    /// server whose reply fails the check is quarantined. Unlike a round of a search, it has no deadline.
    pub async fn read_segment_part<T>(
        &self,
        segment: &SegmentLayout,
        request: Bytes,
        check_reply: impl Fn(&[u8]) -> Result<T, SchemeError>,
    ) -> Result<T> {
        let (membership, health) = (self.log.get_membership(), &self.context.health);
        let replicas = segment.replicas.iter().filter_map(|&id| membership.get_member(id));
        let mut ranked = health.rank_members(replicas, Lane::Large);
        ranked.sort_by_key(|&(rank, _)| rank);
        let request =
            Request::Evaluate(vec![SegmentRequest { segment: segment.id, body: request }]);
        let reads = Vec::from_iter(ranked.into_iter().map(|(_, member)| async {
            let number = member.id.number;
            let body = self.request_part(segment, member, &request).await?;
            check_reply(&body).map_err(|error| {
                self.context.quarantine_server(number, error);
                health.invalid_replicas.add_replica(segment.id, number);
                format!("server {number} failed a check: {error}")
            })
        }));
        let gate = self.context.connections.get_hedge_gate(Lane::Large);
        read_from_any(gate, PART_BYTES, reads).await.map_err(|cause| Error::Unavailable {
            reason: format!(
                "no replica of segment {} answered: {}",
                segment.id,
                cause.as_deref().unwrap_or("it is being rebuilt")
            ),
        })
    }

    async fn request_part(
        &self,
        segment: &SegmentLayout,
        member: &Member,
        request: &Request,
    ) -> Result<Bytes, String> {
        let (context, number) = (&self.context, member.id.number);
        let mut call = context.health.begin_call(number, Lane::Large);
        let response =
            context.connections.run_transfer(&member.address, Lane::Large, request, IDLE_TIMEOUT);
        let response = response.await;
        call.succeeded = Some(matches!(response, Ok(Response::Evaluated { witness: Some(_), .. })));
        let reply = match response.map_err(|error| error.to_string())? {
            Response::Evaluated { replies, .. } => replies.into_iter().next(),
            _ => None,
        };
        let reply = reply.ok_or_else(|| format!("server {number} sent an unexpected response"))?;
        reply.map_err(|error| {
            if matches!(error, ServerError::Corrupt { .. }) {
                context.health.invalid_replicas.add_replica(segment.id, number);
            }
            error.to_string()
        })
    }

    /// Whether `member` has a replica of `segment` whose trailer no gateway has written.
    pub async fn is_replica_forged(
        &self,
        segment: &SegmentLayout,
        member: &Member,
    ) -> Result<bool, CallError> {
        let range = segment.length.saturating_sub(TRAILER_BYTES as u64)..segment.length;
        let key = FileKey::for_segment(segment.id);
        let bytes =
            read_file(&self.context.connections, &member.address, key, range, Lane::Bulk).await?;
        let Some(trailer) = SegmentTrailer::from_bytes(&bytes) else { return Ok(true) };
        // `blake3::Hash` compares in constant time.
        Ok(self.context.keys.get_data_keys().iter_keys().all(|keys| {
            blake3::hash(&create_trailer(keys, segment.id, trailer.hash).to_bytes())
                != blake3::hash(&bytes)
        }))
    }

    /// Makes `member` replace its replica of `segment`, unless that is what a gateway uploaded.
    pub async fn scrub_replica(
        &self,
        segment: &SegmentLayout,
        member: &Member,
    ) -> Result<(), CallError> {
        let is_forged = match self.is_replica_forged(segment, member).await {
            // The server's own check finds these.
            Err(CallError::Server(ServerError::NotFound | ServerError::Corrupt { .. })) => false,
            result => result?,
        };
        let request =
            Request::Storage(StorageRequest::ScrubSegment { segment: segment.id, is_forged });
        self.context.connections.call(&member.address, Lane::Bulk, &request, SCRUB_TIMEOUT).await?;
        self.context.health.invalid_replicas.remove_replica(segment.id, member.id.number);
        Ok(())
    }

    /// Returns the replicas in the catalog that have failed a check since their last scrub.
    pub fn list_invalid_replicas(&self) -> Vec<(SegmentLayout, Member)> {
        let invalid = self.context.health.invalid_replicas.list_replicas();
        self.log.read_state(|state| {
            Vec::from_iter(invalid.into_iter().filter_map(|(id, number)| {
                let segment = &state.catalog.find_segment(id)?.segment;
                let member = state.membership.get_member_by_number(number)?;
                segment.replicas.contains(&member.id).then(|| (segment.clone(), member.clone()))
            }))
        })
    }

    /// Whether a replica of `segment` is up and has failed no check. Honest servers can hold a false
    /// copy too, if they repaired it from a server that lies.
    pub fn has_usable_replica(&self, segment: &SegmentLayout) -> bool {
        let membership = self.log.get_membership();
        let invalid = &self.context.health.invalid_replicas;
        let mut members = segment.replicas.iter().filter_map(|&id| membership.get_member(id));
        members.any(|member| {
            !member.is_down && !invalid.contains_replica(segment.id, member.id.number)
        })
    }

    /// Returns the membership for a new segment, in which quarantined servers count as down if
    /// enough others are up.
    fn get_upload_membership(&self) -> Membership {
        let mut membership = Membership::clone(&self.log.get_membership());
        let is_quarantined = |member: &Member| self.context.is_quarantined(member.id.number);
        let members = membership
            .members
            .iter_mut()
            .filter(|member| !member.is_down && member.state.is_target());
        let (quarantined, others): (Vec<_>, Vec<_>) =
            members.partition(|member| is_quarantined(member));
        if others.len() >= SEGMENT_REPLICAS {
            quarantined.into_iter().for_each(|member| member.is_down = true);
        }
        membership
    }
}

fn create_trailer(keys: &Keys, segment: SegmentId, hash: Digest) -> SegmentTrailer {
    let key = keys.derive_key(Purpose::SegmentTrailer, &segment.0);
    let tag = blake3::keyed_hash(key.as_bytes(), &hash.0);
    SegmentTrailer { hash, tag: std::array::from_fn(|index| tag.as_bytes()[index]) }
}
