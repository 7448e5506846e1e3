//! What a record stores about its container or its members, and the index terms derived from that.

use sealdex_protocol::limits::MAX_ID_BYTES;
use sealdex_text::query::Query;
use sealdex_text::term::Term;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};

/// Separates a container's ID from the key of a member.
pub const MEMBER_SEPARATOR: &str = "!/";
/// The longest ID of a container, which leaves room for the hash of any key.
pub const MAX_CONTAINER_ID_BYTES: usize = MAX_ID_BYTES - MEMBER_SEPARATOR.len() - 32;

/// The longest ID of a container whose attachments are members. Their IDs are never hashed, because
/// they name the family.
pub const MAX_FAMILY_CONTAINER_ID_BYTES: usize = 300;

// The roles are one label field with one value for a document, which a resident index tests at once.
pub(crate) const IS_CONTAINER: &str = "R:container";
pub(crate) const IS_MEMBER: &str = "R:member";
pub(crate) const IS_DELETED: &str = "R:deleted";
pub(crate) const IS_SINGLE: &str = "R:single";
pub(crate) const IS_UNEXPANDED: &str = "R:unexpanded";
pub(crate) const ROLE_TERMS: [&str; 5] =
    [IS_CONTAINER, IS_MEMBER, IS_DELETED, IS_SINGLE, IS_UNEXPANDED];
/// The record has a [`PendingChange`].
pub(crate) const HAS_PENDING_CHANGE: &str = "Q:pending";
/// That change has to split the file.
pub(crate) const HAS_PENDING_SPLIT: &str = "Q:split";
/// Only the container has the bytes of this member.
pub(crate) const IS_UNREAD: &str = "Q:unread";
/// That held for this deleted member.
pub(crate) const WAS_UNREAD: &str = "Q:was-unread";

/// What a member is to a family: a message, and those of its attachments that are members too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FamilyRole {
    /// The message.
    Parent,
    /// Its ID is that of the message, `!/`, and a path without that separator.
    Attachment,
}

impl FamilyRole {
    fn get_term(self) -> &'static str {
        match self {
            Self::Parent => "Y:parent",
            Self::Attachment => "Y:attachment",
        }
    }

    pub(crate) fn build_query(self) -> Query {
        Query::from_term(self.get_term())
    }

    /// Returns the ID of the message in the family of the document `id`.
    pub fn get_family_id(self, id: &str) -> &str {
        match self {
            Self::Parent => id,
            Self::Attachment => {
                id.rsplit_once(MEMBER_SEPARATOR).map_or(id, |(family_id, _)| family_id)
            }
        }
    }

    /// Returns the ID of the message that the document `id` is attached to, which may be attached itself.
    pub fn get_parent_id(self, id: &str) -> Option<&str> {
        let (directory, _) = id.rsplit_once('/').filter(|_| self == Self::Attachment)?;
        Some(directory.strip_suffix('!').unwrap_or(directory))
    }
}

/// A hash of one denied keyword.
pub(crate) type WallId = [u8; 16];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Relation {
    pub role: Role,
    /// The ascending IDs of the denied keywords that covered the file while it was one document.
    pub inherited_walls: Vec<WallId>,
    pub pending: Option<PendingChange>,
    /// Whether the attachments in this container are members. Its later versions keep that.
    pub expands_attachments: bool,
    pub family_role: Option<FamilyRole>,
    /// The ascending labels that were added to this container after it was stored, which a member gets
    /// if an import stores it later. No export or backup has them.
    pub later_labels: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Role {
    /// An ordinary document: one that cannot be split, or that has replaced a container.
    #[default]
    Single,
    /// A container of an earlier release, which stays searchable until all its members are stored.
    Unexpanded,
    Container {
        /// The number of members in the bytes, deleted ones included.
        member_count: u64,
        /// Set once the bytes are deleted, to their SHA-256.
        deleted_content_hash: Option<[u8; 32]>,
    },
    /// Exists only until its members are deleted, which a hold can delay.
    DeletedContainer,
    Member {
        /// The length of what its ID adds to the container's, so that an import may prefix both.
        suffix_bytes: u32,
        is_unread: bool,
    },
    /// Keeps a replacement of the container from storing the member again.
    DeletedMember { suffix_bytes: u32, was_unread: bool },
}

/// What remains to be done to the members at the record's ID, in the order of the fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PendingChange {
    /// Random. A batch of members applies only while its change has this ID.
    pub id: u64,
    /// The number of batches that have applied, which shows whether anyone works on the change.
    pub batch_count: u64,
    /// Whether the members belong to a container that was deleted or replaced.
    pub deletes_members: bool,
    /// Whether a user has deleted that container, which counts as a deletion of each member.
    pub is_user_deletion: bool,
    /// The new ID of the container that the members belong to.
    pub moved_to: Option<String>,
    /// The former ID of this container, where its members still are.
    pub moved_from: Option<String>,
    pub added_labels: Vec<String>,
    pub removed_labels: Vec<String>,
    /// Whether the members lose their inherited walls and holds.
    pub releases_inherited: bool,
    /// Set if the file has to be split, to the number of its first members that are stored.
    pub stored_count: Option<u64>,
    pub split_options: SplitOptions,
}

/// How the put of a container wants its file to be split.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SplitOptions {
    /// Whether a new member gets the protected labels of equal files and members.
    pub inherits_labels: bool,
    /// Whether it gets only the protected labels that a request gave to an equal member itself.
    pub inherits_own_labels: bool,
    /// Whether a new member is omitted if an equal file or member was deleted.
    pub skips_deleted: bool,
    /// The SHA-256 of the version whose held members the writer has found unchanged in the file.
    pub compared_hash: Option<[u8; 32]>,
    /// The SHA-256 of an earlier version, whose stored bytes are the start of this one's.
    pub extended_hash: Option<[u8; 32]>,
}

impl PendingChange {
    /// Returns a change that does nothing, with a new ID.
    pub fn generate() -> Self {
        Self { id: rand::random(), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        let Self { id, batch_count, split_options, .. } = *self;
        *self == Self { id, batch_count, split_options, ..Self::default() }
    }

    pub fn is_move(&self) -> bool {
        self.moved_to.is_some() || self.moved_from.is_some()
    }

    /// Whether the change only excludes other writes, while a request checks the members.
    pub fn is_lock(&self) -> bool {
        self.is_empty() && self.split_options == SplitOptions::default()
    }

    /// Whether its end decides if the container keeps its bytes, as that of a split or an import does.
    pub fn decides_content(&self) -> bool {
        self.stored_count.is_some() || self.is_empty() && !self.is_lock()
    }

    /// Whether it has a step besides a split.
    pub fn changes_stored_members(&self) -> bool {
        self.deletes_members || self.is_move() || self.modifies_members()
    }

    /// Whether the members that exist have to be rewritten.
    pub fn modifies_members(&self) -> bool {
        !self.added_labels.is_empty() || !self.removed_labels.is_empty() || self.releases_inherited
    }
}

impl Role {
    /// A container whose bytes exist, before its split.
    pub const NEW_CONTAINER: Self = Self::Container { member_count: 0, deleted_content_hash: None };

    pub fn is_deleted(self) -> bool {
        matches!(self, Self::DeletedContainer | Self::DeletedMember { .. })
    }

    /// Whether no search returns the document.
    pub fn is_hidden(self) -> bool {
        self.is_deleted() || matches!(self, Self::Container { .. })
    }

    pub fn keeps_members(self) -> bool {
        matches!(self, Self::Container { .. } | Self::Unexpanded)
    }

    pub fn get_deleted_content_hash(self) -> Option<[u8; 32]> {
        let Self::Container { deleted_content_hash, .. } = self else { return None };
        deleted_content_hash
    }

    /// Returns the start of a member's `id` that is its container's.
    pub fn get_container_id(self, id: &[u8]) -> Option<&str> {
        let (Self::Member { suffix_bytes, .. } | Self::DeletedMember { suffix_bytes, .. }) = self
        else {
            return None;
        };
        let (container_id, rest) = id.split_at(id.len().checked_sub(suffix_bytes as usize)?);
        str::from_utf8(container_id).ok().filter(|_| rest.starts_with(MEMBER_SEPARATOR.as_bytes()))
    }
}

impl Relation {
    /// Returns the relation of a file that is stored for the first time, and has to be split.
    pub fn for_new_container() -> Self {
        let pending = PendingChange { stored_count: Some(0), ..PendingChange::default() };
        Self { role: Role::NEW_CONTAINER, pending: Some(pending), ..Self::default() }
    }

    /// Returns the relation of a container of an earlier release. It may come from a backup that
    /// precedes the labels of its members, so those inherit from their earlier versions.
    pub fn for_stored_container() -> Self {
        let split_options = SplitOptions { inherits_own_labels: true, ..SplitOptions::default() };
        let pending =
            PendingChange { stored_count: Some(0), split_options, ..PendingChange::generate() };
        Self { role: Role::Unexpanded, pending: Some(pending), ..Self::default() }
    }

    /// Keeps only what a writer may supply, in the analysis of an imported line.
    pub(super) fn sanitize(&mut self) -> Result<()> {
        if self.role.is_deleted() {
            return Err(Error::from_input("analysis", "is that of a deleted document"));
        }
        let needs_split = self.role == Role::Unexpanded
            || self.role.keeps_members() && self.get_stored_count().is_some();
        self.pending = Self::for_new_container().pending.filter(|_| needs_split);
        Ok(())
    }

    pub fn get_max_id_bytes(&self) -> usize {
        if self.expands_attachments {
            MAX_FAMILY_CONTAINER_ID_BYTES
        } else {
            MAX_CONTAINER_ID_BYTES
        }
    }

    pub fn get_stored_count(&self) -> Option<u64> {
        self.pending.as_ref()?.stored_count
    }

    /// Returns the distinct index terms of the document `id`.
    pub(super) fn list_terms(&self, id: &[u8]) -> Vec<Term> {
        let role_term = match self.role {
            Role::Single => IS_SINGLE,
            Role::Unexpanded => IS_UNEXPANDED,
            Role::Container { .. } => IS_CONTAINER,
            Role::Member { .. } => IS_MEMBER,
            Role::DeletedContainer | Role::DeletedMember { .. } => IS_DELETED,
        };
        let markers = [
            Some(role_term),
            self.pending.as_ref().map(|_| HAS_PENDING_CHANGE),
            self.get_stored_count().map(|_| HAS_PENDING_SPLIT),
            matches!(self.role, Role::Member { is_unread: true, .. }).then_some(IS_UNREAD),
            matches!(self.role, Role::DeletedMember { was_unread: true, .. }).then_some(WAS_UNREAD),
            self.family_role.map(FamilyRole::get_term),
        ];
        let mut terms = Vec::from_iter(markers.into_iter().flatten().map(Term::new));
        terms.extend(self.role.get_container_id(id).map(build_container_term));
        terms.extend(self.inherited_walls.iter().map(build_inherited_wall_term));
        terms.sort_unstable();
        terms.dedup();
        terms
    }
}

/// Iterates over the IDs of the containers of which the document `id` can be a member.
pub(crate) fn iter_container_ids(id: &[u8]) -> impl Iterator<Item = &str> {
    let id = str::from_utf8(id).unwrap_or_default();
    id.match_indices(MEMBER_SEPARATOR).map(|(end, _)| &id[..end])
}

/// Returns the term of the members of `container_id`, deleted ones included.
pub(crate) fn build_container_term(container_id: &str) -> Term {
    format!("P:{}", &blake3::hash(container_id.as_bytes()).to_hex()[..32]).into()
}

pub(crate) fn compute_wall_id(denied_keyword: &str) -> WallId {
    *blake3::hash(denied_keyword.as_bytes()).as_bytes().first_chunk().expect("32 bytes")
}

pub(crate) fn build_inherited_wall_term(wall_id: &WallId) -> Term {
    format!("W:{:032x}", u128::from_le_bytes(*wall_id)).into()
}
