//! Marks the inodes of deleted files that a later command could otherwise take for new copies.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use sealdex_api::{SearchBody, get_source_directory};

use super::added_files::{FileSet, hash_source};
use super::file_states::FileStates;
use super::instances::hash_instance;
use super::planner::{FilePlan, Plan};
use super::stored::{find_documents, search_ids};
use crate::client::GatewayClient;

/// Call this before the uploads of `plan`. `is_restricted` if documents may be hidden from the caller.
pub(super) async fn add_plan_tombstones(
    gateway: &GatewayClient,
    inserted: &mut FileSet,
    plan: &Plan<'_>,
    states: &FileStates,
    is_restricted: bool,
) -> Result<()> {
    let mut deleted_instances = HashSet::new();
    let mut plans_by_directory = HashMap::<_, Vec<_>>::new();
    for file_plan @ FilePlan { file, .. } in &plan.files {
        let source = file_plan.get_new_source();
        if file_plan.may_store_content() {
            if states.instances.may_hide_deletion(file, source) {
                plans_by_directory.entry(get_source_directory(source)).or_default().push(file_plan);
            }
        } else if file_plan.is_possible_deletion {
            states.instances.add_refused_file(inserted, file);
        } else if file_plan.has_moved_since_deletion && file_plan.is_skipped && !is_restricted {
            deleted_instances.insert(hash_instance(file));
        }
    }
    for (directory, plans) in plans_by_directory {
        let versions = find_stored_versions(gateway, directory, &plans).await?;
        for file_plan @ FilePlan { file, .. } in plans {
            let source = file_plan.get_new_source();
            if !versions.contains(&(source.to_owned(), file.sha256.clone())) {
                let times = states.get_times(&file.sha256, hash_source(source));
                states.instances.add_tombstones(inserted, file, source, times, &deleted_instances);
            }
        }
    }
    Ok(())
}

/// Returns the source and the SHA-256 of each document of `directory` that has the file name of one of
/// `plans`. A command for single files has not listed those whose IDs have another spelling.
async fn find_stored_versions(
    gateway: &GatewayClient,
    directory: &str,
    plans: &[&FilePlan<'_>],
) -> Result<HashSet<(String, String)>> {
    let names: HashSet<_> = plans.iter().map(|plan| plan.file.id.rsplit('/').next()).collect();
    let search = SearchBody { source: Some(directory.to_owned()), ..SearchBody::default() };
    let mut ids = search_ids(gateway, search).await?;
    ids.retain(|id| names.contains(&id.rsplit('/').next()));
    let documents = find_documents(gateway, &ids).await?;
    Ok(documents.into_iter().filter_map(|document| document.source.zip(document.sha256)).collect())
}
