//! The sequential specification of a matter: a few documents, one label, a wall that denies it to the
//! matter's user, a hold that selects it, and an API key.

pub(super) const DOCUMENT_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Document {
    /// Determines the content.
    pub version: u32,
    pub has_label: bool,
}

/// Returns the document at `index` of the matter's backup.
pub(super) fn get_backup_document(index: usize) -> Document {
    Document { version: 0, has_label: index < DOCUMENT_COUNT / 2 }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Caller {
    Admin,
    /// The writer whom the wall names.
    User,
}

/// One of the changes of a restore, which apply separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RestorePart {
    Wall,
    Hold,
    Key,
    Document(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    Put {
        caller: Caller,
        index: usize,
        document: Document,
    },
    Import {
        index: usize,
        document: Document,
    },
    Delete {
        caller: Caller,
        index: usize,
    },
    Label {
        index: usize,
        has_label: bool,
    },
    LabelByQuery {
        has_label: bool,
    },
    DeleteByQuery {
        expected_count: usize,
    },
    PlaceHold,
    ReleaseHold,
    PutWall,
    RemoveWall,
    RevokeKey,
    /// With `None`, all parts.
    Restore(Option<RestorePart>),
    Get {
        caller: Caller,
        index: usize,
    },
    Search {
        caller: Caller,
        needs_label: bool,
    },
    ListHolds,
    ListWalls,
    UseKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reply {
    Applied,
    OnHold,
    Forbidden,
    NotFound,
    CountMismatch,
    Unauthorized,
    Document(Document),
    Matches([bool; DOCUMENT_COUNT]),
    /// Whether the hold, the wall or the key exists.
    Exists(bool),
}

/// The stages of a hold or a key. No restore brings back one that was removed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Lifecycle {
    #[default]
    OnlyInBackup,
    Active,
    Removed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct State {
    pub documents: [Option<Document>; DOCUMENT_COUNT],
    pub has_wall: bool,
    pub hold: Lifecycle,
    pub key: Lifecycle,
}

impl Action {
    pub fn is_read(self) -> bool {
        matches!(
            self,
            Self::Get { .. }
                | Self::Search { .. }
                | Self::ListHolds
                | Self::ListWalls
                | Self::UseKey
        )
    }

    /// Returns the atomic actions that this one consists of, which may apply in any order.
    pub fn list_atomic_parts(self) -> Vec<Self> {
        if self != Self::Restore(None) {
            return vec![self];
        }
        let documents = (0..DOCUMENT_COUNT).map(RestorePart::Document);
        let parts = documents.chain([RestorePart::Wall, RestorePart::Hold, RestorePart::Key]);
        parts.map(|part| Self::Restore(Some(part))).collect()
    }
}

impl Lifecycle {
    fn restore_from_backup(&mut self) {
        if *self == Self::OnlyInBackup {
            *self = Self::Active;
        }
    }
}

impl State {
    /// Returns the state after `action`, and the correct reply.
    pub fn apply_action(mut self, action: Action) -> (Self, Reply) {
        let mut reply = Reply::Applied;
        match action {
            Action::Put { caller, index, document } => {
                reply = self.write_document(caller, index, Some(document));
            }
            Action::Import { index, document } => {
                reply = self.write_document(Caller::Admin, index, Some(document));
            }
            Action::Delete { caller, index } => reply = self.write_document(caller, index, None),
            Action::Label { index, has_label } => {
                reply = self.documents[index].map_or(Reply::NotFound, |old| {
                    self.write_document(Caller::Admin, index, Some(Document { has_label, ..old }))
                });
            }
            Action::LabelByQuery { has_label } => {
                let documents = self.documents.map(|old| Some(Document { has_label, ..old? }));
                reply = self.write_documents(documents);
            }
            Action::DeleteByQuery { expected_count }
                if expected_count != self.count_documents() =>
            {
                reply = Reply::CountMismatch;
            }
            Action::DeleteByQuery { .. } => reply = self.write_documents([None; DOCUMENT_COUNT]),
            Action::PlaceHold => self.hold = Lifecycle::Active,
            Action::ReleaseHold => self.hold = Lifecycle::Removed,
            Action::PutWall | Action::Restore(Some(RestorePart::Wall)) => self.has_wall = true,
            Action::RemoveWall => self.has_wall = false,
            Action::RevokeKey => self.key = Lifecycle::Removed,
            Action::Restore(Some(RestorePart::Hold)) => self.hold.restore_from_backup(),
            Action::Restore(Some(RestorePart::Key)) => self.key.restore_from_backup(),
            Action::Restore(Some(RestorePart::Document(index))) => {
                // No document precedes its protections.
                self.has_wall = true;
                self.hold.restore_from_backup();
                // The wall protects the label of the stored version.
                let mut document = get_backup_document(index);
                document.has_label |= self.documents[index].is_some_and(|old| old.has_label);
                self.documents[index] = Some(document);
            }
            Action::Restore(None) => {
                let parts = action.list_atomic_parts().into_iter();
                self = parts.fold(self, |state, part| state.apply_action(part).0);
            }
            Action::Get { caller, index } => {
                let document =
                    self.documents[index].filter(|&found| self.is_visible(caller, found));
                reply = document.map_or(Reply::NotFound, Reply::Document);
            }
            Action::Search { caller, needs_label } => {
                let is_match = |found: Document| {
                    self.is_visible(caller, found) && (found.has_label || !needs_label)
                };
                reply = Reply::Matches(self.documents.map(|found| found.is_some_and(is_match)));
            }
            Action::ListHolds => reply = Reply::Exists(self.hold == Lifecycle::Active),
            Action::ListWalls => reply = Reply::Exists(self.has_wall),
            Action::UseKey if self.key == Lifecycle::Active => reply = Reply::Exists(true),
            Action::UseKey => reply = Reply::Unauthorized,
        }
        (self, reply)
    }

    pub fn count_documents(&self) -> usize {
        self.documents.iter().flatten().count()
    }

    fn is_visible(&self, caller: Caller, document: Document) -> bool {
        !(caller == Caller::User && self.has_wall && document.has_label)
    }

    fn write_document(&mut self, caller: Caller, index: usize, new: Option<Document>) -> Reply {
        let mut documents = self.documents;
        let old = std::mem::replace(&mut documents[index], new);
        match old.into_iter().chain(new).all(|version| self.is_visible(caller, version)) {
            true => self.write_documents(documents),
            false => Reply::Forbidden,
        }
    }

    fn write_documents(&mut self, documents: [Option<Document>; DOCUMENT_COUNT]) -> Reply {
        let mut changes = self.documents.into_iter().zip(documents).filter(|(old, new)| old != new);
        if self.hold == Lifecycle::Active
            && changes.any(|(old, _)| old.is_some_and(|old| old.has_label))
        {
            return Reply::OnHold;
        }
        self.documents = documents;
        Reply::Applied
    }
}
