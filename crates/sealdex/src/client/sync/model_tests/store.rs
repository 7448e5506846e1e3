//! The documents and the entries of a cluster, in memory.

use std::collections::{BTreeMap, BTreeSet};

use sealdex_api::{
    ContentDigest, EntryDocument, EntryKey, EntryOperation, FileEntry, FileState, FileStatus,
    PutEntry, digest_path, hash_labels, hash_text,
};

pub(super) const WALLED_LABEL: &str = "team:hr";

/// The bytes of a file. Each number is a word, or a message of a mailbox.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Content {
    pub words: Vec<u32>,
    pub is_mailbox: bool,
}

impl Content {
    pub fn compute_sha256(&self) -> String {
        format!("{:?}", self.words)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Document {
    pub source: String,
    pub content: Content,
    pub labels: Vec<String>,
    /// The live messages of a mailbox, each with whether someone has labeled it.
    pub members: BTreeMap<u32, bool>,
    /// The messages of this mailbox that someone has deleted.
    pub deleted_members: BTreeSet<u32>,
    pub is_held: bool,
    key: EntryKey,
}

#[derive(Clone, Default, PartialEq)]
pub(super) struct Store {
    pub documents: BTreeMap<String, Document>,
    /// The state and the label hashes of each entry.
    entries: BTreeMap<EntryKey, (FileState, Vec<u64>)>,
    /// The messages that a synchronization skips in any mailbox.
    pub deleted_messages: BTreeSet<u32>,
}

fn build_key(id: &str, source: &str, content: &Content) -> EntryKey {
    let content = ContentDigest::from_sha256(&content.compute_sha256());
    EntryKey { path: digest_path(source), content, id_hash: hash_text(id) }
}

impl Store {
    pub fn list_entries(&self) -> Vec<(FileEntry, Option<&String>)> {
        let ids = BTreeMap::from_iter(self.documents.iter().map(|(id, stored)| (&stored.key, id)));
        Vec::from_iter(self.entries.iter().map(|(key, (state, label_hashes))| {
            let (id, label_hashes) = (ids.get(key).copied(), label_hashes.clone());
            let has_document = id.is_some();
            (FileEntry { key: key.clone(), state: *state, has_document, label_hashes }, id)
        }))
    }

    pub fn describe_document(&self, id: &str) -> Option<EntryDocument> {
        self.documents.get(id).map(|document| EntryDocument {
            id: id.to_owned(),
            etag: String::new(),
            keywords: document.labels.clone(),
            source: Some(document.source.clone()),
            sha256: Some(document.content.compute_sha256()),
            is_held: document.is_held,
            is_container: document.content.is_mailbox,
        })
    }

    pub fn add_label(&mut self, id: &str, label: &str) {
        let document = self.documents.get_mut(id).unwrap();
        document.labels.push(label.to_owned());
        self.entries.get_mut(&document.key).unwrap().1 = hash_labels(&document.labels);
    }

    fn insert_document(&mut self, id: &str, mut document: Document, state: FileState) {
        document.key = build_key(id, &document.source, &document.content);
        self.entries.insert(document.key.clone(), (state, hash_labels(&document.labels)));
        assert!(self.documents.insert(id.to_owned(), document).is_none(), "the ID {id} is taken");
    }

    fn remove_entry(&mut self, key: &EntryKey) {
        if self.documents.values().all(|document| document.key != *key) {
            self.entries.remove(key);
        }
    }

    /// Returns false if a hold refuses the upload.
    pub fn put_file(
        &mut self,
        (id, is_replacement): (&str, bool),
        (source, content): (&str, &Content),
        labels: &[String],
        entry: &PutEntry,
    ) -> bool {
        assert_eq!(self.documents.contains_key(id), is_replacement, "the condition on {id}");
        if self.documents.get(id).is_some_and(|old| old.is_held) {
            return false;
        }
        entry.removes.iter().for_each(|key| self.remove_entry(key));
        let old = self.documents.remove(id);
        let (old_members, deleted_members) = old.map_or(Default::default(), |old| {
            self.entries.remove(&old.key);
            (old.members, old.deleted_members)
        });
        let words = content.words.iter().filter(|word| {
            let is_skipped = entry.is_sync && self.deleted_messages.contains(word);
            content.is_mailbox && !deleted_members.contains(word) && !is_skipped
        });
        let document = Document {
            source: source.to_owned(),
            content: content.clone(),
            labels: labels.to_vec(),
            members: words.map(|word| (*word, old_members.get(word) == Some(&true))).collect(),
            deleted_members,
            is_held: false,
            key: build_key(id, source, content),
        };
        self.insert_document(id, document, entry.state);
        true
    }

    /// Applies `operations` simultaneously. Returns false if a hold refuses one.
    pub fn commit_operations(&mut self, operations: &[EntryOperation]) -> bool {
        if operations.iter().any(|operation| match operation {
            EntryOperation::Delete { id, .. } => self.documents[id].is_held,
            EntryOperation::Move { id, new_id, .. } => self.documents[id].is_held && id != new_id,
            _ => false,
        }) {
            return false;
        }
        let mut moved = Vec::new();
        for operation in operations {
            match operation {
                EntryOperation::Move { id, new_id, source, keywords, state, .. } => {
                    let old = self.documents.remove(id).unwrap();
                    self.entries.remove(&old.key);
                    let (source, labels) = (source.clone(), keywords.clone());
                    moved.push((new_id, Document { source, labels, ..old }, *state));
                }
                EntryOperation::Delete { id, .. } => {
                    let key = self.documents.remove(id).unwrap().key;
                    self.entries.get_mut(&key).unwrap().0.status = FileStatus::Retired;
                }
                EntryOperation::Record { key, state } => {
                    self.entries.entry(key.clone()).and_modify(|entry| entry.0 = *state);
                }
                EntryOperation::Skip { path, content, label_hashes, state } => {
                    let key = EntryKey { path: path.clone(), content: *content, id_hash: 0 };
                    self.entries.insert(key, (*state, label_hashes.clone()));
                }
                EntryOperation::Remove { key } => self.remove_entry(key),
            }
        }
        for (id, document, state) in moved {
            self.insert_document(id, document, state);
        }
        true
    }
}
