//! What the walk of a container reports. Events cross the boundary of the worker process.

use serde::{Deserialize, Serialize};

use crate::event::{deserialize_base64, serialize_base64};

#[derive(Serialize, Deserialize)]
pub(crate) enum SplitEvent {
    /// The file is a container. This event precedes all members.
    Container,
    /// The next bytes of the current member.
    #[serde(serialize_with = "serialize_base64", deserialize_with = "deserialize_base64")]
    Chunk(Vec<u8>),
    MemberEnd(MemberDescription),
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
    /// The member's own path in another code page.
    pub guessed_path: Option<String>,
    pub warning: Option<String>,
    pub family: Option<FamilyLink>,
    pub folders: Folders,
    /// Those of a message that is not attached itself, whether or not they remain in it.
    pub attachments: Vec<AttachmentDigest>,
}

/// The folder of a message, or its labels in Gmail.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folders {
    /// An outsider may have chosen them.
    pub names: Vec<String>,
    /// Whether they come from a header that the sender may have written.
    pub is_unverified: bool,
}

/// An attachment as it would be stored if it were a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentDigest {
    /// The names of the attached messages that contain it, and its own.
    pub path: String,
    /// The SHA-256 of its bytes.
    pub content_hash: [u8; 32],
}

/// What a member is to a message whose attachments are members too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FamilyLink {
    /// The message. It has the SHA-256 of the message with its attachments, which follow it.
    Parent([u8; 32]),
    /// Its key is that of the last parent, `!/`, and a path without another `!/`.
    Attachment,
}
