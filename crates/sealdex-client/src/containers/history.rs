//! Records in the [`History`] of a container or a member what a request changes, and derives from that
//! what an import or a restore keeps.
//!
//! A job stores a container and its members in any order. Their labels still agree afterwards:
//!
//! - A label that a request has added to a container since the job began stays on it and on its members.
//! - A protected label that a restore adds to a container reaches the members that the backup lacks, as
//!   an unverified one.

use foldhash::HashSet;
use sealdex_protocol::version::Version;
use sealdex_text::UNVERIFIED_PREFIX;

use crate::cluster::Cluster;
use crate::document::FOLDER_PREFIX;
use crate::record::Record;
use crate::record::history::{History, LocalHistory, Predecessor};
use crate::record::relation::Role;
use crate::update::LabelChange;
use crate::{QUARANTINE_LABEL, WallLabels};

/// A standby restores a held container that was replaced up to this many times since its version.
const MAX_PREDECESSORS: usize = 1024;

/// Derives the histories that one round of a request stores.
#[derive(Clone, Copy)]
pub(crate) struct HistoryRecorder {
    is_enabled: bool,
    /// The index of the round's read, if a job that began before it may be open.
    label_index: Option<u64>,
}

impl HistoryRecorder {
    pub fn new(cluster: &Cluster, read_index: u64) -> Self {
        let has_job = cluster.read_state(|state| state.added.jobs.iter_open_jobs().count() > 0);
        Self {
            is_enabled: cluster.has_version(Version::V11),
            label_index: has_job.then_some(read_index),
        }
    }

    /// Returns `new`, which replaces `old`, with its history.
    pub(super) fn record_put(self, old: &Record, new: Record) -> Record {
        if !self.is_enabled {
            return new;
        }
        let mut history = old.get_history();
        if new.get_container_id().is_some() {
            let is_folder = |label: &String| {
                label.strip_prefix(UNVERIFIED_PREFIX).unwrap_or(label).starts_with(FOLDER_PREFIX)
            };
            let labels = new.list_labels();
            history.given_folders.retain(|label| labels.contains(&label.as_str()));
            history.given_folders.extend(new.subtract_labels(old).into_iter().filter(is_folder));
        } else if old.get_role().keeps_members() && new.get_role().keeps_members() {
            history.local.label_indexes = self.list_label_indexes(&history.local, &new);
            if old.get_content_hash() != new.get_content_hash() {
                history.predecessors = list_predecessors(old, &new);
            }
        } else {
            return new;
        }
        new.replace_history(history)
    }

    fn list_label_indexes(self, old: &LocalHistory, new: &Record) -> Vec<(String, u64)> {
        let Some(index) = self.label_index else { return Vec::new() };
        let pending = new.get_relation().and_then(|relation| relation.pending);
        let added = HashSet::from_iter(pending.unwrap_or_default().added_labels);
        let labels = HashSet::from_iter(new.list_labels());
        let mut indexes = old.label_indexes.clone();
        indexes.retain(|(label, _)| labels.contains(label.as_str()) && !added.contains(label));
        indexes.extend(added.into_iter().map(|label| (label, index)));
        indexes.sort_unstable();
        indexes
    }
}

/// Returns the predecessors of `new`, whose bytes replace those of the container `old`.
fn list_predecessors(old: &Record, new: &Record) -> Vec<Predecessor> {
    let pending = new.get_relation().and_then(|relation| relation.pending);
    let options = pending.unwrap_or_default().split_options;
    let Some(hash) = old.get_content_hash().filter(|&hash| options.compared_hash == Some(hash))
    else {
        return Vec::new();
    };
    let mut predecessors = old.get_history().predecessors;
    predecessors.drain(..predecessors.len().saturating_sub(MAX_PREDECESSORS - 1));
    let hash_prefix = *hash.first_chunk().expect("32 bytes");
    predecessors.push(Predecessor { hash_prefix, is_extended: true });
    let is_extension = options.extended_hash == Some(hash);
    predecessors.iter_mut().for_each(|predecessor| predecessor.is_extended &= is_extension);
    predecessors
}

impl Record {
    /// Returns the labels that requests have added to this container since the log index `start_index`.
    pub(super) fn list_recent_labels(&self, start_index: u64) -> Vec<String> {
        let indexes = self.get_history().local.label_indexes.into_iter();
        indexes.filter(|&(_, index)| index >= start_index).map(|(label, _)| label).collect()
    }

    /// Returns this version with `labels`, which a cluster has stored, so that no limit applies.
    pub(super) fn add_stored_labels(&self, labels: &[String]) -> Self {
        let change = LabelChange::new(labels, &[]).ok();
        change.and_then(|change| change.apply_to_member(self)).unwrap_or_else(|| self.clone())
    }
}

/// Returns the history of `new`, which a job stores in place of the container `old`. A restore has
/// `protected` labels.
pub(super) fn derive_copied_history(
    old: &Record,
    new: &Record,
    protected: Option<&WallLabels>,
) -> History {
    let (mut local, labels) = (old.get_history().local, HashSet::from_iter(new.list_labels()));
    if let (Some(protected), Role::Container { .. }) = (protected, old.get_role()) {
        let gained = protected.list_removed_labels(new, old).into_iter().map(|(label, _)| label);
        local.gained_labels.extend(gained.filter(|label| label != QUARANTINE_LABEL));
    }
    local.label_indexes.retain(|(label, _)| labels.contains(label.as_str()));
    local.gained_labels.retain(|label| labels.contains(label.as_str()));
    History { local, ..new.get_history() }
}
