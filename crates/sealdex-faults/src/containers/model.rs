//! The state of one matter, in terms of messages instead of IDs.

use std::collections::{BTreeMap, BTreeSet};

pub(super) const MESSAGE_COUNT: u8 = 8;
pub(super) const CONTAINER_COUNT: u8 = 2;

/// A number below [`MESSAGE_COUNT`]. Each message has a word that no other has.
pub(super) type Message = u8;
pub(super) type Messages = BTreeSet<Message>;
/// A number below [`CONTAINER_COUNT`], which stands for an ID.
pub(super) type ContainerIndex = u8;
/// The labels besides the matter's own, which every document has.
pub(super) type Labels = BTreeSet<Label>;
pub(super) type Members = BTreeMap<(ContainerIndex, Message), Labels>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Label {
    /// Hides a document from [`Caller::User`].
    Wall,
    Tag,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Caller {
    Admin,
    /// A writer who is granted the matter, and is behind its wall.
    User,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Hold {
    Matter,
    Tag,
    Word(Message),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Container {
    pub labels: Labels,
    /// The messages in the bytes of its last upload.
    pub file: Messages,
    pub members: BTreeMap<Message, Labels>,
    pub deleted: Messages,
    /// Whether the bytes are stored, even if nobody gets them.
    pub has_bytes: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Model {
    pub containers: BTreeMap<ContainerIndex, Container>,
    pub hold: Option<Hold>,
}

/// What an admin's gets and searches show of a [`Model`].
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct View {
    pub containers: BTreeMap<ContainerIndex, Labels>,
    pub members: Members,
}

impl Caller {
    pub fn may_access(self, labels: &Labels) -> bool {
        self == Self::Admin || !labels.contains(&Label::Wall)
    }
}

impl Hold {
    /// `message` is `None` for a container.
    pub fn covers_document(self, message: Option<Message>, labels: &Labels) -> bool {
        match self {
            Self::Matter => true,
            Self::Tag => labels.contains(&Label::Tag),
            Self::Word(word) => message == Some(word),
        }
    }
}

impl Container {
    /// Iterates over the container and its members.
    fn iter_documents(&self) -> impl Iterator<Item = (Option<Message>, &Labels)> {
        let members = self.members.iter().map(|(&message, labels)| (Some(message), labels));
        members.chain([(None, &self.labels)])
    }

    pub fn is_accessible(&self, caller: Caller) -> bool {
        self.iter_documents().all(|(_, labels)| caller.may_access(labels))
    }

    /// Whether `hold` covers the container or one of its members.
    pub fn has_held_document(&self, hold: Option<Hold>) -> bool {
        hold.is_some_and(|hold| {
            self.iter_documents().any(|(message, labels)| hold.covers_document(message, labels))
        })
    }

    /// Whether `hold` covers a document of `self` that it does not cover in `new`.
    pub fn loses_held_document(&self, new: &Self, hold: Option<Hold>) -> bool {
        let Some(hold) = hold else { return false };
        let list_held = |container: &Self| {
            let held = container
                .iter_documents()
                .filter(|&(message, labels)| hold.covers_document(message, labels));
            BTreeSet::from_iter(held.map(|(message, _)| message))
        };
        !list_held(self).is_subset(&list_held(new))
    }

    /// Returns the messages in the bytes that `caller` downloads.
    pub fn get_download(&self, caller: Caller) -> Option<&Messages> {
        (self.has_bytes && self.file.is_disjoint(&self.deleted) && self.is_accessible(caller))
            .then_some(&self.file)
    }
}

impl Model {
    pub fn list_members(&self, caller: Caller) -> Members {
        let members = self.containers.iter().flat_map(|(&index, container)| {
            container
                .members
                .iter()
                .map(move |(&message, labels)| ((index, message), labels.clone()))
        });
        members.filter(|(_, labels)| caller.may_access(labels)).collect()
    }

    pub fn build_view(&self) -> View {
        let containers =
            self.containers.iter().map(|(&index, container)| (index, container.labels.clone()));
        View { containers: containers.collect(), members: self.list_members(Caller::Admin) }
    }
}

pub(super) fn set_label(labels: &mut Labels, label: Label, is_present: bool) {
    _ = if is_present { labels.insert(label) } else { labels.remove(&label) };
}
