//! Prepares files that have moved onto each other's paths. None may start if one of its cycle is
//! bound to fail, because the cycle's temporary document would then have to stay.

use std::collections::HashMap;

use anyhow::Result;

use super::labeler::find_held_ids;
use super::options::AddOptions;
use super::planner::FilePlan;
use super::schedule::{Stage, get_awaited_content};
use super::upload::FileUpload;
use crate::client::GatewayClient;

/// The IDs of the moved files that have failed, by their SHA-256.
pub(super) type FailedMoves<'a> = HashMap<&'a str, &'a String>;

/// Gives the documents of the cyclic `files` their new labels. Returns why files must not be uploaded,
/// by their IDs, and adds them and all that wait for them to `failed_moves`.
pub(super) async fn prepare_cycles<'a>(
    gateway: &GatewayClient,
    options: &AddOptions,
    files: &Stage<'a>,
    failed_moves: &mut FailedMoves<'a>,
) -> Result<HashMap<&'a str, String>> {
    let mut errors = HashMap::new();
    for &(partition, plan) in files {
        let upload = FileUpload { gateway, partition, plan, options };
        let result = upload.patch_replaced_document().await.map_err(|error| format!("{error:#}"));
        let error = plan.choice.as_ref().err().or(plan.refusal.as_ref()).cloned().or(result.err());
        errors.extend(error.map(|error| (&*plan.file.id, error)));
    }
    // One of the new labels can bring a document under a hold.
    let ids = Vec::from_iter(files.iter().map(|(_, plan)| plan.file.id.clone()));
    let held_ids = find_held_ids(gateway, &ids).await?;
    let mut waiting = HashMap::<_, Vec<&FilePlan>>::new();
    let mut failed = Vec::new();
    for &(_, plan) in files {
        if held_ids.contains(&plan.file.id) {
            let reason = "its document is on hold, and cannot be replaced";
            errors.entry(&plan.file.id).or_insert_with(|| reason.to_owned());
        }
        let awaited = get_awaited_content(plan);
        if errors.contains_key(&*plan.file.id)
            || awaited.is_some_and(|hash| failed_moves.contains_key(hash))
        {
            failed.push(plan);
        } else {
            waiting.entry(awaited).or_default().push(plan);
        }
    }
    while let Some(plan) = failed.pop() {
        if !plan.former_documents.is_empty() {
            failed_moves.insert(&plan.file.sha256, &plan.file.id);
            failed.extend(waiting.remove(&Some(&*plan.file.sha256)).into_iter().flatten());
        }
    }
    Ok(errors)
}
