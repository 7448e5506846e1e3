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
    /// `path` starts with those of nested containers, and need not be unique. `guessed_path` is
    /// the member's own path in another code page.
    MemberEnd { path: String, guessed_path: Option<String>, warning: Option<String> },
    /// Why a container was not read to its end.
    UnreadMembers(String),
    /// The local disk failed.
    Interruption(String),
}
