//! Decides which labels a restore keeps, and whether it quarantines the documents that it brings back.
//!
//! A purged document leaves no record of a walled label that it gained after the backup. So it returns
//! with [`QUARANTINE_LABEL`], which is denied to every caller to whom anything is denied.
//!
//! A document whose stored version has other content is quarantined too, because a purge leaves
//! nothing that tells an edit from a deletion and a put. A member of a mailbox or an archive
//! returns with the walled and held labels of its stored container, also with `--trust-labels`,
//! unless the cluster was empty when the restore began.
//!
//! The first complete restore from another cluster quarantines nothing, so labels that followed
//! that backup are lost like any later update. A backup of format 1 to 4 does not name its cluster,
//! and counts as this cluster's if a wall or a `deny` precedes the restore.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use sealdex_client::{Attempt, KeptLabels, KeywordSet, QUARANTINE_LABEL, SearchRequest, Tombstone};
use sealdex_text::LabelSelection;
use sealdex_text::query::Query;

use super::format::Entry;
use crate::access::DirectoryEntry;
use crate::context::GatewayState;
use crate::drives::ProtectedLabels;
use crate::error::ApiError;

pub(crate) struct Quarantine {
    state: Arc<GatewayState>,
    trusts_labels: bool,
    /// See [`Entry::Origin`].
    origin: Option<Tombstone>,
    /// Whether this cluster has had the backup's documents, so that an absent one was deleted here.
    is_known: Arc<AtomicBool>,
    /// Whether the cluster was empty at the restore's start. Otherwise it may have a container of a
    /// restore that failed, whose later protected labels its absent members must get.
    pub was_empty: bool,
}

impl Quarantine {
    /// With `trusts_labels`, nothing is quarantined. Call this before the backup's walls are installed.
    pub fn new(state: Arc<GatewayState>, trusts_labels: bool) -> Result<Self, ApiError> {
        // This decides for a backup without an origin, because a new cluster denies nothing yet.
        let has_denials =
            ProtectedLabels::has_denial(&state.access.directory.list_replica_entries()?);
        let is_known = Arc::new(AtomicBool::new(has_denials));
        let was_empty = state.client.is_cluster_empty();
        Ok(Self { state, trusts_labels, origin: None, is_known, was_empty })
    }

    /// Takes each entry of the newest backup, before that entry is installed.
    pub fn observe_entry(&mut self, entry: &Entry, step: &Attempt) -> Result<(), ApiError> {
        let own_origin = self.state.backup_origin;
        let is_known = match entry {
            &Entry::Origin(origin) => {
                self.origin = Some(origin);
                origin == own_origin || step.has_tombstone(origin)?
            }
            // The backup's cluster was itself restored from this one.
            Entry::Tombstones(tombstones) if tombstones.contains(&own_origin) => true,
            _ => return Ok(()),
        };
        self.is_known.store(is_known, Relaxed);
        Ok(())
    }

    /// Whether this cluster has had the backup's documents, as the entries so far show.
    pub fn is_known(&self) -> bool {
        self.is_known.load(Relaxed)
    }

    /// Adopts what [`Self::is_known`] was at the start of the restore.
    pub fn set_known(&self, is_known: bool) {
        self.is_known.store(is_known, Relaxed);
    }

    /// Returns the argument of [`sealdex_client::Importer::keep_labels`].
    pub fn build_label_source(&self) -> impl Fn() -> sealdex_client::Result<KeptLabels> + use<> {
        let (state, is_known) = (self.state.clone(), self.is_known.clone());
        let Self { trusts_labels, was_empty, .. } = *self;
        move || {
            let is_known = is_known.load(Relaxed);
            let selection = list_protected_labels(&state, is_known && !trusts_labels)?;
            Ok(KeptLabels { selection, has_had_documents: is_known || !was_empty })
        }
    }

    /// Records that this cluster has all documents of the backup. A restore that failed before this
    /// can be run again without a quarantine.
    pub async fn record_origin(&self, step: &Attempt) -> Result<(), ApiError> {
        let origin = self.origin.filter(|&origin| origin != self.state.backup_origin);
        Ok(step.add_tombstones(origin.as_slice()).await?)
    }

    /// Returns a warning unless the restore has certainly quarantined nothing.
    pub async fn build_warning(&self) -> Option<String> {
        let entries = self.state.access.directory.list_replica_entries().unwrap_or_default();
        if self.trusts_labels
            || !self.is_known.load(Relaxed)
            || !ProtectedLabels::has_denial(&entries)
        {
            return None;
        }
        let query = Some(Query::from_label(QUARANTINE_LABEL));
        let request = SearchRequest { query, limit: Some(0), ..SearchRequest::default() };
        let count = match self.state.client.search(request).await.map(|results| results.count()) {
            Ok(0) => return None,
            Ok(count) => format!(" ({count} in all)"),
            Err(_) => String::new(),
        };
        Some(format!(
            "documents that had been deleted or overwritten may lack walled labels that they gained after the \
             backup, so they have the label {QUARANTINE_LABEL}{count}, which hides them from every \
             caller with a wall; correct their labels, and then remove that one: `sealdex label \
             --query {QUARANTINE_LABEL} --remove {QUARANTINE_LABEL}`"
        ))
    }
}

/// Returns the labels that a wall or an API key denies or a hold selects, as of the last read barrier.
pub(crate) fn list_protected_labels(
    state: &GatewayState,
    quarantines: bool,
) -> sealdex_client::Result<LabelSelection> {
    let entries = state.access.directory.list_replica_entries();
    let entries =
        entries.map_err(|error| sealdex_client::Error::Corrupt { reason: error.message })?;
    let mut queries = vec![state.client.get_hold_query()?];
    for entry in &entries {
        if let DirectoryEntry::ApiKey { description, grammar, .. } = entry {
            let denied = KeywordSet::parse_denied(description.deny.clone(), (*grammar).into());
            queries.extend_from_slice(denied.get_queries());
        }
    }
    let mut labels = ProtectedLabels::new(&entries, &Query::any(queries)).0;
    // A hold on the label must not start a quarantine.
    labels.terms.remove(QUARANTINE_LABEL);
    if quarantines && ProtectedLabels::has_denial(&entries) {
        labels.terms.insert(QUARANTINE_LABEL.to_owned());
    }
    Ok(labels)
}
