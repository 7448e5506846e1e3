//! Chooses what happens to each file: it is stored, moved or skipped, or it fails. No I/O.

use std::collections::{BTreeSet, HashMap, HashSet};

use sealdex_api::{EntryDocument, EntryKey, FileStatus, hash_label};

use super::differences::is_file_expected;
use super::evidence::{ChangedFile, KnownEntry, Presence};
use super::local_file::LocalFile;
use super::matching::Origin;
use super::options::AddOptions;
use super::registry::{quote_path, quote_word};
use super::relations::{Relations, has_extension};
use super::rules::DirectoryPolicy;

pub(super) enum Action<'a> {
    /// Uploads the file.
    Put {
        replaced: Option<&'a EntryDocument>,
    },
    /// Changes the ID, the source or the labels of a document, without an upload.
    Update {
        document: &'a EntryDocument,
        entry: Option<&'a KnownEntry>,
        /// False if the document stays that of another file.
        is_adopted: bool,
        /// The document of the file's path, whose bytes are gone.
        overwritten: Option<&'a EntryDocument>,
    },
    /// Records the file without a document.
    Skip {
        label_hashes: Vec<u64>,
        status: FileStatus,
        moved_from: Option<&'a EntryKey>,
    },
    /// Fails, and records the file, so that it and its copies fail until someone decides.
    Refuse {
        reason: String,
        label_hashes: Vec<u64>,
    },
    Fail(String),
}

impl Action<'_> {
    pub fn is_failure(&self) -> bool {
        matches!(self, Self::Refuse { .. } | Self::Fail(_))
    }
}

#[derive(Clone, Copy)]
pub(super) struct ActionChooser<'a> {
    pub relations: &'a Relations<'a>,
    pub options: &'a AddOptions,
    /// Those labels of the rules and of the known documents that a wall denies or a hold selects.
    pub protected_labels: &'a HashSet<String>,
}

impl<'a> ActionChooser<'a> {
    pub fn choose_action(&self, index: usize, policy: &DirectoryPolicy) -> Action<'a> {
        let Relations { evidence, matching, .. } = self.relations;
        let changed @ ChangedFile { file, own_entry } = &evidence.files[index];
        let own_entry = own_entry.filter(|&own| !matching.is_moving(own));
        let own_document = own_entry.map(|own| evidence.get_document(own));
        if self.options.skip {
            return self.skip_on_request(changed);
        }
        if let Some(reason) = &policy.conflict {
            return Action::Fail(reason.clone());
        }
        match &matching.origins[index] {
            Origin::Ambiguous(entries) if !self.options.allow_missing_labels => {
                return Action::Fail(self.describe_tie(file, entries));
            }
            &Origin::Moved(origin) => {
                let entry = &evidence.entries[origin];
                return match &entry.document {
                    Some(document) => Action::Update {
                        document,
                        entry: Some(entry),
                        is_adopted: true,
                        overwritten: own_document,
                    },
                    None => self.skip_deleted_file(file, entry, own_document),
                };
            }
            _ => {}
        }
        let entry = own_entry.map(|own| &evidence.entries[own]);
        if let Some(document) = own_document.filter(|_| entry.is_some_and(|own| !own.has_left())) {
            // Only an upload expands attachments, so it must fail if a hold forbids that.
            let is_mail = document.is_container || has_extension(&file.path, &["eml", "msg"]);
            let needs_upload = !document.is_held || self.options.expand_attachments && is_mail;
            return match !self.options.sync && needs_upload {
                true => Action::Put { replaced: Some(document) },
                false => Action::Update { document, entry, is_adopted: true, overwritten: None },
            };
        }
        let original = match matching.origins[index] {
            Origin::Copied(origin) => Some(&evidence.entries[origin]),
            _ => None,
        };
        let container = original
            .filter(|entry| entry.presence == Presence::Overwritten)
            .and_then(|entry| entry.document.as_ref())
            .filter(|document| document.is_container);
        if self.options.sync
            && (original.is_none() || container.is_some())
            && let Some(action) = self.check_deletions(changed, own_document, policy)
        {
            return action;
        }
        match own_document {
            Some(_) => Action::Put { replaced: own_document },
            None => self.claim_id(file),
        }
    }

    /// Decides for a file without a document, whose ID may have one from another source.
    fn claim_id(&self, file: &LocalFile) -> Action<'a> {
        let evidence = self.relations.evidence;
        let index = evidence.entries_by_id.get(&file.id).copied();
        let document = evidence.documents.get(&file.id);
        let is_leaving = |index| {
            self.relations.matching.is_moving(index)
                || evidence.entries[index].state.is_rename_pending
        };
        let Some(document) = document.filter(|_| !index.is_some_and(is_leaving)) else {
            return Action::Put { replaced: None };
        };
        let is_equal = document.sha256.as_ref() == Some(&file.sha256);
        if self.options.replace || is_equal && document.source.is_none() && !document.is_held {
            return Action::Put { replaced: Some(document) };
        }
        if !is_equal {
            return Action::Fail(format!(
                "a different document with this ID came from {}; --replace overwrites it",
                document.source.as_deref().unwrap_or("an unknown source")
            ));
        }
        // The synchronization of a missing source would delete this file's document.
        let entry = index.map(|index| &evidence.entries[index]);
        let is_adopted = document.source.is_none()
            || entry.is_some_and(|entry| entry.presence == Presence::Missing);
        Action::Update { document, entry, is_adopted, overwritten: None }
    }

    /// Returns the action for a file that is, or may be, that of a deleted document.
    fn check_deletions(
        &self,
        changed: &ChangedFile,
        own_document: Option<&EntryDocument>,
        policy: &DirectoryPolicy,
    ) -> Option<Action<'a>> {
        let (evidence, file) = (self.relations.evidence, &changed.file);
        let equal_entries = self.relations.iter_equal_entries(file).map(|(_, entry)| entry);
        let is_refused = |entry: &&KnownEntry| entry.is_tombstone() && entry.state.is_refused;
        let refused = Vec::from_iter(equal_entries.clone().filter(is_refused));
        if !refused.is_empty() && !self.has_deleted_bytes(file) {
            let is_skipped = evidence
                .find_own_tombstone(file)
                .is_some_and(|(_, own)| own.state.status == FileStatus::Skipped);
            if !is_skipped {
                return Some(refuse_version(file, &refused));
            }
        }
        let allows_copies = equal_entries.clone().any(|entry| entry.state.allows_copies);
        if let Some((_, tombstone)) = evidence.find_own_tombstone(file)
            && !(allows_copies && own_document.is_some())
        {
            // A writer outside a wall may have stored these bytes without their label, and deleted them.
            let is_new = tombstone.key.id_hash != 0 && own_document.is_none();
            return Some(
                match self.find_gained_label(&policy.labels, &[tombstone]).filter(|_| is_new) {
                    Some(label) => Action::Fail(format!(
                        "its document was deleted, but lacked the walled or held label {label}; {}",
                        format_choice(file)
                    )),
                    None => self.skip_deleted_file(file, tombstone, own_document),
                },
            );
        }
        let path_entries = evidence.iter_path_entries(file).map(|(_, entry)| entry);
        let at_path = path_entries.filter(|entry| match own_document {
            // The last run has refused an earlier version of the file, and has kept the document.
            Some(_) => is_refused(entry) && entry.has_left() && is_file_expected(&entry.state),
            None => entry.is_tombstone(),
        });
        let at_path = Vec::from_iter(at_path);
        if at_path.iter().any(|entry| entry.state.status == FileStatus::Skipped) {
            return Some(build_skip(at_path, FileStatus::Skipped));
        }
        let copied = Vec::from_iter(equal_entries.clone().filter(|entry| entry.is_tombstone()));
        if !copied.is_empty() && !allows_copies {
            let gained = self
                .find_gained_label(&policy.labels, &copied)
                .or(self.find_gained_label(&policy.required_labels, &copied));
            let equal_document = equal_entries.clone().find_map(|entry| entry.document.as_ref());
            let cause = match (own_document, equal_document, gained) {
                (Some(document), ..) => return Some(refuse_overwrite(file, document, &copied)),
                (_, Some(document), _) => format!("also those of the document {:?}", document.id),
                (_, _, Some(label)) => format!("would get the walled or held label {label}"),
                _ => return Some(build_skip(copied, FileStatus::Present)),
            };
            return Some(Action::Fail(format!(
                "it has the bytes of a deleted document, but {cause}; {}; with --allow-copies, \
                 later copies are stored too",
                format_choice(file)
            )));
        }
        let versions = self.relations.list_former_versions(changed, policy.has_rule).into_iter();
        // Its record also keeps the protected labels of the other files that it may be.
        let versions = versions.map(|(entry, _)| entry);
        let versions =
            versions.filter(|entry| entry.is_tombstone() || !entry.protected_labels.is_empty());
        let versions = Vec::from_iter(at_path.into_iter().chain(versions));
        let may_be_released_version = own_document.is_none()
            && evidence.possible_versions.contains(&file.source)
            && equal_entries.clone().all(|entry| entry.document.is_none());
        (may_be_released_version || versions.iter().any(|entry| entry.is_tombstone()))
            .then(|| refuse_version(file, &versions))
    }

    /// Whether `file` has the bytes of a deleted document, and not just of a possible version of one.
    fn has_deleted_bytes(&self, file: &LocalFile) -> bool {
        self.relations.iter_equal_entries(file).any(|(_, entry)| {
            entry.is_tombstone()
                && !entry.state.is_refused
                && entry.state.status != FileStatus::Skipped
        })
    }

    /// Refuses the uploads of bytes that another file is refused for, as a possible version.
    pub fn refuse_copies(&self, actions: &mut [Action]) {
        let (files, mut refused) = (&self.relations.evidence.files, HashMap::new());
        for (ChangedFile { file, .. }, action) in files.iter().zip(&*actions) {
            if let (Some(content), Action::Refuse { label_hashes, .. }) =
                (file.get_content_identity(), action)
                && !self.has_deleted_bytes(file)
            {
                refused.insert(content, label_hashes.clone());
            }
        }
        for (ChangedFile { file, .. }, action) in files.iter().zip(actions) {
            if let (Some(label_hashes), Action::Put { .. }) = (refused.get(&file.content), &action)
            {
                *action = Action::Refuse {
                    reason: describe_version(file),
                    label_hashes: label_hashes.clone(),
                };
            }
        }
    }

    /// Returns a protected one of `labels` that none of `entries` has.
    fn find_gained_label<'b>(
        &self,
        labels: &'b [String],
        entries: &[&KnownEntry],
    ) -> Option<&'b String> {
        labels.iter().find(|label| {
            self.protected_labels.contains(*label)
                && !entries.iter().any(|entry| entry.label_hashes.contains(&hash_label(label)))
        })
    }

    /// Skips `file`, which has the bytes of `tombstone`, unless a document depends on it.
    fn skip_deleted_file(
        &self,
        file: &LocalFile,
        tombstone: &'a KnownEntry,
        own_document: Option<&EntryDocument>,
    ) -> Action<'a> {
        if tombstone.state.is_refused && !self.has_deleted_bytes(file) {
            return refuse_version(file, &[tombstone]);
        }
        if let Some(document) = own_document {
            return refuse_overwrite(file, document, &[tombstone]);
        }
        let successors = &self.relations.matching.successors;
        let rival = self.relations.iter_equal_entries(file).find_map(|(index, entry)| {
            let is_excluded =
                file.has_birth_time(&tombstone.state) && !file.has_birth_time(&entry.state);
            let is_rival = entry.presence == Presence::Missing
                && entry.is_listed
                && !successors.contains_key(&index)
                && !is_excluded;
            entry.document.as_ref().filter(|_| is_rival)
        });
        if let Some(document) = rival {
            let (path, id) = (quote_path(&file.path), quote_word(&document.id));
            return Action::Fail(format!(
                "it is either a file whose document was deleted, or the vanished {:?}; run `sealdex \
                 add {path} --moved-from {id}` if that file has moved here, or else `sealdex delete {id}`",
                document.id
            ));
        }
        let is_skipped = tombstone.state.status == FileStatus::Skipped;
        Action::Skip {
            label_hashes: tombstone.label_hashes.clone(),
            status: if is_skipped { FileStatus::Skipped } else { FileStatus::Present },
            // The file that has taken its path may be an edited version.
            moved_from: Some(&tombstone.key)
                .filter(|_| tombstone.presence != Presence::Overwritten),
        }
    }

    fn skip_on_request(&self, changed: &ChangedFile) -> Action<'a> {
        let (evidence, file) = (self.relations.evidence, &changed.file);
        if let Some(own_entry) = changed.own_entry {
            let id = quote_word(&evidence.get_document(own_entry).id);
            return Action::Fail(format!("it has a document; first run `sealdex delete {id}`"));
        }
        let entries =
            evidence.iter_path_entries(file).chain(self.relations.iter_equal_entries(file));
        let versions = self.relations.list_former_versions(changed, false).into_iter();
        let entries = entries.map(|(_, entry)| entry).chain(versions.map(|(entry, _)| entry));
        build_skip(entries.collect(), FileStatus::Skipped)
    }

    fn describe_tie(&self, file: &LocalFile, entries: &[usize]) -> String {
        let path = quote_path(&file.path);
        let entries = entries.iter().map(|&index| &self.relations.evidence.entries[index]);
        let commands = entries.take(4).map(|entry| match &entry.document {
            Some(document) => {
                format!("`sealdex add {path} --moved-from {}`", quote_word(&document.id))
            }
            None => format!("`sealdex add {path} --skip`"),
        });
        format!(
            "several vanished files had its bytes, and their documents differ; run {}, or \
             `sealdex add {path} --allow-missing-labels` if it is a new file",
            Vec::from_iter(BTreeSet::from_iter(commands)).join(", ")
        )
    }
}

/// The skipped file keeps the labels of `entries`, in case it is stored later.
fn build_skip<'a>(entries: Vec<&KnownEntry>, status: FileStatus) -> Action<'a> {
    Action::Skip { label_hashes: merge_label_hashes(&entries), status, moved_from: None }
}

fn merge_label_hashes(entries: &[&KnownEntry]) -> Vec<u64> {
    let hashes = BTreeSet::from_iter(entries.iter().flat_map(|entry| &entry.label_hashes));
    hashes.into_iter().copied().collect()
}

fn refuse_version<'a>(file: &LocalFile, tombstones: &[&KnownEntry]) -> Action<'a> {
    Action::Refuse { reason: describe_version(file), label_hashes: merge_label_hashes(tombstones) }
}

fn describe_version(file: &LocalFile) -> String {
    format!(
        "it may be an edited version of a file whose document was deleted; {}",
        format_choice(file)
    )
}

fn format_choice(file: &LocalFile) -> String {
    let path = quote_path(&file.path);
    format!("run `sealdex add {path}` to store it, or `sealdex add {path} --skip`")
}

/// Skipping the file would leave an outdated `document` at its path.
fn refuse_overwrite<'a>(
    file: &LocalFile,
    document: &EntryDocument,
    tombstones: &[&KnownEntry],
) -> Action<'a> {
    let (path, id) = (quote_path(&file.path), quote_word(&document.id));
    let reason = format!(
        "it now has the bytes of a deleted document; run `sealdex add {path}` to store it, or \
         `sealdex delete {id}` to delete the outdated document and keep the file skipped"
    );
    Action::Refuse { reason, label_hashes: merge_label_hashes(tombstones) }
}
