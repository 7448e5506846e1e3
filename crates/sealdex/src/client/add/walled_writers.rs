//! Refuses to skip a file as deleted if a writer from whom its document is hidden may have recorded that.
//!
//! Any writer can insert a version, but not the hash of a label that is denied to it. So such hashes
//! show that a caller who may delete the document has seen the file.

use std::collections::HashSet;

use anyhow::Result;
use sealdex_api::FileFingerprint;

use super::added_files::{FileHistory, FileSet, hash_labels};
use super::file_states::build_inode_identity;
use super::input::InputFile;
use super::planner::{FilePlan, Plan, format_ambiguity_error};
use crate::client::GatewayClient;

pub(super) async fn refuse_unconfirmed_deletions(
    gateway: &GatewayClient,
    plan: &mut Plan<'_>,
) -> Result<()> {
    // The log confirms an unrecorded upload.
    let is_checked = |plan: &&mut FilePlan| {
        plan.is_skipped && !plan.has_unrecorded_upload && !plan.labels.is_empty()
    };
    let skipped = Vec::from_iter(plan.files.iter_mut().filter(is_checked));
    let mut candidates = FileSet::default();
    for FilePlan { file, .. } in skipped.iter().map(|plan| &**plan) {
        iter_location_identities(file).for_each(|identity| candidates.add_label(&identity, ""));
        candidates.add_label(&file.sha256, "");
    }
    let history = &candidates.find_in_cluster(gateway).await?;
    let unconfirmed =
        skipped.into_iter().map(|plan| (list_unconfirmed_labels(plan, history), plan));
    let unconfirmed = Vec::from_iter(unconfirmed.filter(|(labels, _)| !labels.is_empty()));
    if unconfirmed.is_empty() {
        return Ok(());
    }
    let key = FileFingerprint::DENIED_LABELS_KEY;
    let denied = FileSet::from_key_in_all_buckets(key).find_in_cluster(gateway).await?;
    for (labels, plan) in unconfirmed {
        if labels.into_iter().any(|label| denied.has_value(key, label)) {
            let cause = "only a writer to whom one of its labels is denied may have recorded it";
            plan.is_skipped = false;
            plan.refusal = Some(format_ambiguity_error(plan.file, cause));
        }
    }
    Ok(())
}

/// Iterates over the sources of `file`, and then its inode, which a move keeps.
fn iter_location_identities(file: &InputFile) -> impl Iterator<Item = String> {
    file.iter_sources().map(str::to_owned).chain(file.inode_hash.map(build_inode_identity))
}

/// Returns the hashes of the labels of `plan` that are not recorded for both its bytes and its location.
fn list_unconfirmed_labels(plan: &FilePlan, history: &FileHistory) -> HashSet<u64> {
    let identities = iter_location_identities(plan.file);
    let mut confirmed =
        HashSet::from_iter(identities.flat_map(|identity| history.get_labels(&identity).0));
    if let Some(sha256) = plan.file.get_content_identity() {
        confirmed = &confirmed & &history.get_labels(sha256).0;
    }
    &hash_labels(&plan.labels) - &confirmed
}
