//! The bytes of a [`Proposal`]. Each keeps the encoding of its own version, so a write-ahead log
//! needs no rewrite, and a chain's digests stay valid.
//!
//! ```text
//! log format 5       = request_id fingerprint first_index command
//! log formats 6 to 7 = request_id fingerprint marker required_setting origin first_index command fences
//! version 10         = request_id fingerprint VERSION_MARKER version length body tag
//! ```

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Authenticator, Origin, Proposal, SettingVersion};
use crate::chain::{ChainHead, Digest};
use crate::codec::{self, VERSION_MARKER, read_field, read_version};
use crate::command::Command;
use crate::ids::RequestId;
use crate::job::JobCondition;
use crate::pack::ContentUploads;
use crate::version::Version;

/// Is encoded where log format 5 has `first_index`, which never has this value.
const FORMAT_6_MARKER: u64 = u64::MAX;
/// Replaces [`FORMAT_6_MARKER`] if a fence follows the command.
const FENCE_MARKER: u64 = u64::MAX - 1;
/// Replaces it if an optional fence and a cancellation ID follow the command.
const CANCELLATION_MARKER: u64 = u64::MAX - 2;
const MAX_FIELD_COUNT: usize = 9;

/// The fields of version 10 between the version and the tag.
#[derive(Serialize, Deserialize)]
struct Body {
    /// The author and the head of a gateway's [`Authenticator`].
    gateway: Option<(u64, ChainHead)>,
    first_index: u64,
    required_setting: Option<SettingVersion>,
    fence: Option<RequestId>,
    cancellation_id: Option<RequestId>,
    job: Option<Arc<JobCondition>>,
    contents: Option<Arc<ContentUploads>>,
    command: Arc<Command>,
}

/// A proposal, with the bytes from which it was decoded or into which it was encoded.
#[derive(Clone, Debug)]
pub(crate) struct EncodedProposal {
    pub proposal: Proposal,
    /// `None` before version 10, whose encodings state no length.
    body: Option<Bytes>,
}

impl From<Proposal> for EncodedProposal {
    fn from(proposal: Proposal) -> Self {
        let body = (proposal.version >= Version::V10).then(|| {
            let Proposal {
                request_id: _,
                fingerprint: _,
                version: _,
                origin: _,
                first_index,
                command,
                required_setting,
                fence,
                cancellation_id,
                job,
                contents,
            } = proposal.clone();
            let gateway = proposal.get_authenticator().map(|found| (found.author, found.seen));
            let body = Body {
                gateway,
                first_index,
                required_setting,
                fence,
                cancellation_id,
                job,
                contents,
                command,
            };
            codec::encode(&body).into()
        });
        Self { proposal, body }
    }
}

impl EncodedProposal {
    /// Hashes all bytes except the tag of the authenticator, and counts them.
    pub fn hash_bytes(&self) -> (Digest, usize) {
        let mut hasher = blake3::Hasher::new();
        match &self.body {
            Some(body) => hasher.update(&codec::encode(&self.get_prefix())).update(body),
            None => {
                let mut untagged = self.clone();
                untagged.set_tag(Digest::default());
                hasher.update(&codec::encode(&untagged))
            }
        };
        (hasher.finalize().into(), hasher.count() as usize)
    }

    /// Replaces the tag of the authenticator, if there is one.
    pub fn set_tag(&mut self, tag: Digest) {
        if let Origin::Gateway(authenticator) = &mut self.proposal.origin {
            authenticator.tag = tag;
        }
    }

    fn get_prefix(&self) -> impl Serialize {
        let Proposal { request_id, fingerprint, version, .. } = self.proposal;
        (request_id, fingerprint, VERSION_MARKER, version)
    }
}

impl Serialize for EncodedProposal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let proposal = &self.proposal;
        if let Some(body) = &self.body {
            let tag = proposal.get_authenticator().map(|authenticator| authenticator.tag);
            return (self.get_prefix(), body, tag).serialize(serializer);
        }
        let Proposal { required_setting, origin, first_index, command, .. } = proposal;
        let prefix = (proposal.request_id, proposal.fingerprint);
        let fields = (required_setting, origin, first_index, command);
        match (proposal.fence, proposal.cancellation_id) {
            (None, None) => (prefix, FORMAT_6_MARKER, fields).serialize(serializer),
            (Some(id), None) => (prefix, FENCE_MARKER, fields, id).serialize(serializer),
            (fence, Some(id)) => {
                (prefix, CANCELLATION_MARKER, fields, fence, id).serialize(serializer)
            }
        }
    }
}

impl<'de> Deserialize<'de> for EncodedProposal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(MAX_FIELD_COUNT, ProposalVisitor)
    }
}

impl Serialize for Proposal {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        EncodedProposal::from(self.clone()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Proposal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(EncodedProposal::deserialize(deserializer)?.proposal)
    }
}

struct ProposalVisitor;

impl<'de> Visitor<'de> for ProposalVisitor {
    type Value = EncodedProposal;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a proposal")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<EncodedProposal, A::Error> {
        let (request_id, fingerprint) = read_field(&mut fields)?;
        let marker = read_field(&mut fields)?;
        if marker == VERSION_MARKER {
            return read_versioned_fields(request_id, fingerprint, &mut fields);
        }
        let (required_setting, origin, first_index) = match marker {
            FORMAT_6_MARKER | FENCE_MARKER | CANCELLATION_MARKER => read_field(&mut fields)?,
            first_index => (None, Origin::Format5, first_index),
        };
        let command = read_field(&mut fields)?;
        let (fence, cancellation_id) = match marker {
            FENCE_MARKER => (Some(read_field(&mut fields)?), None),
            CANCELLATION_MARKER => (read_field(&mut fields)?, Some(read_field(&mut fields)?)),
            _ => (None, None),
        };
        let proposal = Proposal {
            version: Version::V9,
            required_setting,
            fence,
            cancellation_id,
            origin,
            ..Proposal::with_request_id(command, first_index, request_id, fingerprint)
        };
        Ok(EncodedProposal { proposal, body: None })
    }
}

fn read_versioned_fields<'de, A: SeqAccess<'de>>(
    request_id: RequestId,
    fingerprint: u64,
    fields: &mut A,
) -> Result<EncodedProposal, A::Error> {
    let version = read_version(fields)?;
    let (body, tag): (Bytes, Option<Digest>) = read_field(fields)?;
    let Body {
        gateway,
        first_index,
        required_setting,
        fence,
        cancellation_id,
        job,
        contents,
        command,
    } = codec::decode(&body).map_err(de::Error::custom)?;
    let origin = match (gateway, tag) {
        (Some((author, seen)), Some(tag)) => Origin::Gateway(Authenticator { author, seen, tag }),
        (None, None) => Origin::Unauthenticated,
        _ => return Err(de::Error::custom("only a gateway's proposal has a tag")),
    };
    let proposal = Proposal {
        request_id,
        fingerprint,
        version,
        first_index,
        command,
        required_setting,
        fence,
        cancellation_id,
        job,
        contents,
        origin,
    };
    Ok(EncodedProposal { proposal, body: Some(body) })
}
