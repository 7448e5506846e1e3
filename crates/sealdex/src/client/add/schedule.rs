//! Orders the uploads, so that a document is replaced only after its bytes have another document.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::planner::FilePlan;

/// Files that can be uploaded concurrently, each with its index in the plan.
pub(super) type Stage<'a> = Vec<(usize, &'a FilePlan<'a>)>;

/// The files that wait for each SHA-256.
type WaitingFiles<'a> = BTreeMap<&'a str, Stage<'a>>;

pub(super) struct Schedule<'a> {
    pub stages: Vec<Stage<'a>>,
    /// The files that have moved onto each other's paths, as in a swap, and those that wait for them.
    pub cyclic_stages: Vec<Stage<'a>>,
    /// The SHA-256 of the documents that need temporary ones first. Each cycle has at least one.
    pub cycle_breakers: BTreeSet<&'a str>,
}

/// Returns the bytes that must be stored elsewhere before the document of `plan` is replaced.
pub(super) fn get_awaited_content<'a>(plan: &FilePlan<'a>) -> Option<&'a str> {
    plan.stored.filter(|_| plan.has_successors && plan.is_changed)?.document.sha256.as_deref()
}

fn get_moved_content<'a>(plan: &FilePlan<'a>) -> Option<&'a str> {
    (!plan.former_documents.is_empty()).then_some(&*plan.file.sha256)
}

impl<'a> Schedule<'a> {
    pub fn new(plans: &'a [FilePlan<'a>]) -> Self {
        let mut pending_counts = HashMap::<&str, usize>::new();
        let mut waiting = WaitingFiles::new();
        let mut files = Vec::new();
        for (index, plan) in plans.iter().enumerate() {
            get_moved_content(plan).inspect(|hash| *pending_counts.entry(hash).or_default() += 1);
            match get_awaited_content(plan) {
                Some(sha256) => waiting.entry(sha256).or_default().push((index, plan)),
                None => files.push((index, plan)),
            }
        }
        let stages = build_stages(files, &mut waiting, &mut pending_counts);
        let cycle_breakers = find_cycle_breakers(&waiting);
        let released = cycle_breakers.iter().filter_map(|sha256| waiting.remove(sha256));
        let released = released.flatten().collect();
        let cyclic_stages = build_stages(released, &mut waiting, &mut pending_counts);
        Self { stages, cyclic_stages, cycle_breakers }
    }
}

/// Starts with `files`, and continues with those of `waiting` whose awaited bytes have no more
/// `pending_counts` of uploads.
fn build_stages<'a>(
    mut files: Stage<'a>,
    waiting: &mut WaitingFiles<'a>,
    pending_counts: &mut HashMap<&'a str, usize>,
) -> Vec<Stage<'a>> {
    let mut stages = Vec::new();
    while !files.is_empty() {
        let mut next = Vec::new();
        for sha256 in files.iter().filter_map(|(_, plan)| get_moved_content(plan)) {
            let count = pending_counts.entry(sha256).or_default();
            *count -= 1;
            if *count == 0 {
                next.extend(waiting.remove(sha256).into_iter().flatten());
            }
        }
        files.sort_by_key(|&(index, _)| index);
        stages.push(std::mem::replace(&mut files, next));
    }
    stages
}

/// Returns each target of a back edge in a depth-first search. An edge leads from the
/// bytes that a file awaits to its own.
fn find_cycle_breakers<'a>(waiting: &WaitingFiles<'a>) -> BTreeSet<&'a str> {
    let mut breakers = BTreeSet::new();
    let (mut visited, mut finished) = (HashSet::new(), HashSet::new());
    for (&root, files) in waiting {
        let mut stack = Vec::from_iter(visited.insert(root).then(|| (root, files.iter())));
        while let Some((awaited, files)) = stack.last_mut() {
            let Some(&(_, plan)) = files.next() else {
                finished.insert(*awaited);
                stack.pop();
                continue;
            };
            let Some(sha256) = get_moved_content(plan) else { continue };
            if visited.insert(sha256) {
                stack.push((sha256, waiting.get(sha256).map_or([].iter(), |files| files.iter())));
            } else if !finished.contains(sha256) {
                breakers.insert(sha256);
            }
        }
    }
    breakers
}
