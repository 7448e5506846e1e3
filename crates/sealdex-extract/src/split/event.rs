//! What the walk of a container reports. Events cross the boundary of the worker process.

use sealdex_text::DuplicateKey;
use serde::{Deserialize, Serialize};

use super::fingerprints::{FamilyHash, Fingerprints};
use super::mailbox::Folders;
use crate::event::{deserialize_base64, serialize_base64};

/// What a walk reports.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct WalkOptions {
    pub expands_attachments: bool,
    /// Whether each member is preceded by its [`SplitEvent::Part`]s.
    pub lists_parts: bool,
    /// Whether the file is stored as a container, which a package stays, and a message without its last attachment.
    pub was_container: bool,
    /// Whether the file itself is the only member, and is sent without its bytes.
    pub inspects_file: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SplitEvent {
    /// The file is a container. This event precedes all members.
    Container,
    /// The next bytes of the current member.
    #[serde(serialize_with = "serialize_base64", deserialize_with = "deserialize_base64")]
    Chunk(Vec<u8>),
    /// A file in the current member.
    Part(Fingerprints),
    MemberEnd(Box<MemberDescription>),
    /// Why a container was not read to its end.
    UnreadMembers(String),
    /// The local disk failed.
    Interruption(String),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct MemberDescription {
    /// It starts with those of nested containers, and need not be unique. That of an attachment starts
    /// with the names of the attached messages that contain it.
    pub path: String,
    /// The member's own path, if `path` may be misread.
    pub guessed_path: Option<String>,
    pub warning: Option<String>,
    /// Whether some of its bytes are missing.
    pub is_unread: bool,
    pub family: Option<FamilyLink>,
    pub folders: Folders,
    /// Empty for a file that the walk does not hold in memory, which only its bytes identify.
    pub fingerprints: Fingerprints,
    /// Set for a message that is stored whole.
    pub duplicate_key: Option<DuplicateKey>,
    /// Set for a [`FamilyLink::Parent`].
    pub family_hash: Option<FamilyHash>,
    pub provenance: Provenance,
}

/// How a member relates to those that other versions of its file, or earlier releases, give.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// Whether its key is derived from all that identifies it, as that of a message of a mailbox is.
    pub has_identity: bool,
    /// Whether it is the message that the file consists of.
    pub is_whole_file: bool,
    /// Whether it is a document in a ZIP format, which an earlier release has split.
    pub is_package: bool,
    /// The keys of the pieces into which an earlier release has split this message.
    pub former_keys: Vec<String>,
}

/// What a member is to a message whose attachments are members too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FamilyLink {
    /// The message, which its attachments follow.
    Parent,
    /// Its key is that of the last parent, `!/`, and a path without another `!/`.
    Attachment,
}
