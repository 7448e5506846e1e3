//! Orders the uploads, so that a document is replaced only after its bytes have their new documents.

use std::collections::{HashMap, HashSet};

use super::planner::FilePlan;

/// Files that can be uploaded concurrently, each with its index in the plan.
pub(super) struct Stage<'a> {
    pub files: Vec<(usize, &'a FilePlan<'a>)>,
    /// Whether they have moved onto each other's paths, as in a swap. Each of their documents then
    /// gets its new labels before any is replaced.
    pub is_cyclic: bool,
}

/// Returns the bytes that must be stored elsewhere before the document of `plan` is replaced.
pub(super) fn get_awaited_content<'a>(plan: &FilePlan<'a>) -> Option<&'a str> {
    plan.stored.filter(|_| plan.has_successors && plan.is_changed)?.document.sha256.as_deref()
}

pub(super) fn build_stages<'a>(plans: &'a [FilePlan<'a>]) -> Vec<Stage<'a>> {
    let mut pending_counts = HashMap::<&str, usize>::new();
    let mut waiting = HashMap::<_, Vec<_>>::new();
    let mut files = Vec::new();
    for (index, plan) in plans.iter().enumerate() {
        if !plan.former_documents.is_empty() {
            *pending_counts.entry(&plan.file.sha256).or_default() += 1;
        }
        match get_awaited_content(plan) {
            Some(sha256) => waiting.entry(sha256).or_default().push((index, plan)),
            None => files.push((index, plan)),
        }
    }
    let mut stages = Vec::new();
    while !files.is_empty() {
        let mut stored_contents = HashSet::new();
        for (_, plan) in files.iter().filter(|(_, plan)| !plan.former_documents.is_empty()) {
            let count = pending_counts.entry(&plan.file.sha256).or_default();
            *count -= 1;
            stored_contents.extend((*count == 0).then_some(&*plan.file.sha256));
        }
        let next = stored_contents.iter().filter_map(|sha256| waiting.remove(sha256)).flatten();
        let next = Vec::from_iter(next);
        stages.push(Stage { files: std::mem::replace(&mut files, next), is_cyclic: false });
    }
    if !waiting.is_empty() {
        stages.push(Stage { files: waiting.into_values().flatten().collect(), is_cyclic: true });
    }
    stages.iter_mut().for_each(|stage| stage.files.sort_by_key(|&(index, _)| index));
    stages
}
