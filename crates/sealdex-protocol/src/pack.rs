//! Packs: the objects that hold contents, at addresses that never change.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::catalog::Upload;
use crate::{ObjectId, SessionId};

/// Identifies one uploaded byte. No address is used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    /// The session of the upload.
    pub session: SessionId,
    /// Distinguishes the writers of that session.
    pub writer: u64,
    /// The number of bytes that the writer had written before.
    pub offset: u64,
}

impl Address {
    /// Precedes all other addresses.
    pub const MIN: Self = Self::from_session(SessionId(0));
    /// Follows all addresses in use.
    pub const MAX: Self = Self::from_session(SessionId(u64::MAX));

    /// Returns the first address of `session`.
    pub const fn from_session(session: SessionId) -> Self {
        Self { session, writer: 0, offset: 0 }
    }

    /// Returns the address `byte_count` bytes later.
    pub fn add_bytes(self, byte_count: u64) -> Self {
        Self { offset: self.offset + byte_count, ..self }
    }
}

/// An object with all the stored bytes of an interval of addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    pub object: ObjectId,
    /// Overlaps that of no other pack.
    pub interval: Range<Address>,
    /// The number of addresses that it holds. With a directory, it is at least that, and at most the
    /// padded size of the object's plaintext.
    pub content_bytes: u64,
    /// Whether it starts with a list of its addresses. Otherwise it has all of `interval`.
    pub has_directory: bool,
}

/// A new pack without a directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackUpload {
    /// Its session is that of the addresses.
    pub upload: Upload,
    /// See [`Address::writer`].
    pub writer: u64,
    /// See [`Address::offset`].
    pub offsets: Range<u64>,
}

impl PackUpload {
    /// Returns its entry in the pack table.
    pub fn to_pack(&self) -> Pack {
        let (session, writer) = (self.upload.session, self.writer);
        let get_address = |offset| Address { session, writer, offset };
        Pack {
            object: self.upload.object,
            interval: get_address(self.offsets.start)..get_address(self.offsets.end),
            content_bytes: self.offsets.end.saturating_sub(self.offsets.start),
            has_directory: false,
        }
    }
}

/// Where the new contents of a command's records are. The command applies only while all of these
/// sessions are open, and no address of an open session is collected.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ContentUploads {
    /// The packs to add. Several commands may add the same one.
    pub packs: Vec<PackUpload>,
    /// Sessions whose packs an earlier command has added.
    pub sessions: Vec<SessionId>,
}

impl ContentUploads {
    /// Iterates over the sessions that must be open.
    pub fn iter_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.packs.iter().map(|pack| pack.upload.session).chain(self.sessions.iter().copied())
    }
}

/// Replaces the packs that a [`Task::Repack`](crate::command::Task::Repack) has claimed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackReplacement {
    /// The command closes it.
    pub session: SessionId,
    /// The object of the new pack, which gets the claimed interval. `None` if no address is live.
    pub output: Option<Upload>,
    /// See [`Pack::has_directory`].
    pub has_directory: bool,
    /// `None` if the new pack has every address of the old ones.
    pub collection: Option<Collection>,
}

/// A gateway's statement that it has omitted only addresses that were dead at `mark_index`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Collection {
    pub mark_index: u64,
    /// The [`Pack::content_bytes`] of the new pack.
    pub live_bytes: u64,
}
