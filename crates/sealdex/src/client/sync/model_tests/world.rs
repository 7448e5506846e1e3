//! A drive whose files have identities that the command cannot see, and what must hold for them.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use sealdex_api::{PathDigest, digest_path};

use super::store::{Content, Document, Store, WALLED_LABEL};

pub(super) const MOUNT_POINT: &str = "mount/";
pub(super) const RULE_DIRECTORY: &str = "ruled/";
pub(super) const RULE_LABEL: &str = "area:ruled";

/// The error describes a violation.
pub(super) type Verdict<T = ()> = Result<T, String>;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum BirthTimes {
    #[default]
    Distinct,
    /// The files of one day share theirs.
    Colliding,
    Absent,
}

#[derive(Clone, Debug, Default)]
pub(super) struct File {
    pub content: Content,
    pub birth_time: u64,
    pub modification_time: u32,
    /// The ID and the content of its document after the last night, unless nothing relates them.
    pub stored: Option<(String, Content)>,
    /// Those that its document must keep.
    pub labels: BTreeSet<String>,
    /// Those that it must not get tonight, although its bytes have had them.
    pub unrelated_labels: BTreeSet<String>,
    /// The messages that must keep their label.
    pub labeled_messages: BTreeSet<u32>,
    pub is_deleted: bool,
    /// Since the last night.
    pub is_changed: bool,
    /// Whether a command has refused it with its current path and content.
    pub has_failed: bool,
}

#[derive(Default)]
pub(super) struct World {
    pub store: Store,
    pub files: BTreeMap<String, File>,
    /// The files of [`MOUNT_POINT`], while that is not mounted.
    pub unmounted_files: BTreeMap<String, File>,
    pub birth_times: BirthTimes,
    /// Whether the drive is `--public`.
    pub has_rule: bool,
    pub day: u64,
    pub counter: u32,
    /// For each content, the labels that it has got through its own file, its path or equal bytes.
    pub allowed_labels: BTreeMap<Content, BTreeSet<String>>,
    pub walled_contents: BTreeSet<Content>,
    pub deleted_contents: BTreeSet<Content>,
    pub log: Vec<String>,
}

impl World {
    pub fn index_files(&self, drive_source: &str) -> HashMap<PathDigest, &File> {
        let files = self.files.iter();
        files.map(|(path, file)| (digest_path(&format!("{drive_source}{path}")), file)).collect()
    }

    /// Holds after every request.
    pub fn check_safety(&self) -> Verdict {
        for (id, Document { content, labels, members, .. }) in &self.store.documents {
            let is_allowed = |label: &&String| {
                *label == RULE_LABEL || self.allowed_labels[content].contains(*label)
            };
            if let Some(label) = labels.iter().find(|label| !is_allowed(label)) {
                return Err(format!("{id} has the label {label} of an unrelated file"));
            }
            if self.walled_contents.contains(content)
                && !labels.iter().any(|own| own == WALLED_LABEL)
            {
                return Err(format!("{id} has walled content without its label"));
            }
            if self.deleted_contents.contains(content)
                || members.keys().any(|word| self.store.deleted_messages.contains(word))
            {
                return Err(format!("{id} has deleted content"));
            }
        }
        for (path, file) in self.files.iter().chain(&self.unmounted_files) {
            let Some((_, stored_content)) = &file.stored else { continue };
            let is_own = |document: &Document| {
                [stored_content, &file.content].contains(&&document.content)
                    && file.labels.iter().all(|label| document.labels.contains(label))
                    && file
                        .labeled_messages
                        .iter()
                        .all(|word| document.members.get(word) == Some(&true))
            };
            if !self.store.documents.values().any(is_own) {
                return Err(format!("{path} has lost its document or a label: {file:?}"));
            }
        }
        Ok(())
    }

    /// Checks that the documents equal the files, and starts the next day.
    pub fn finish_night(&mut self) -> Verdict {
        if let Some(id) = self.store.documents.keys().find(|id| !self.files.contains_key(*id)) {
            return Err(format!("{id} has no file"));
        }
        for (path, file) in &mut self.files {
            let document = self.store.documents.get(path);
            if document.map(|own| &own.content) != Some(&file.content).filter(|_| !file.is_deleted)
            {
                return Err(format!("{path} is not stored as it is: {file:?}"));
            }
            if let Some(document) = document {
                if !file.labels.iter().all(|label| document.labels.contains(label)) {
                    return Err(format!("{path} lacks one of {:?}", file.labels));
                }
                let unrelated_labels = std::mem::take(&mut file.unrelated_labels);
                if let Some(label) =
                    document.labels.iter().find(|own| unrelated_labels.contains(*own))
                {
                    return Err(format!("{path} has the label {label} of an equal file"));
                }
                file.labels = document.labels.iter().cloned().collect();
                file.stored = Some((path.clone(), file.content.clone()));
            }
            (file.is_changed, file.has_failed) = (false, false);
        }
        self.day += 1;
        Ok(())
    }
}
