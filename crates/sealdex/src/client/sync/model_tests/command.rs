//! `sealdex add` with the real matching, planning and checks, and with its I/O in memory.

use std::collections::{BTreeMap, HashSet};

use clap::Parser;
use futures::FutureExt;
use sealdex_api::{EntryOperation, FileEntry, FileState, ProtectedLabel, digest_path, hash_label};

use super::super::actions::ActionChooser;
use super::super::differences::{Differences, ListedTree, is_file_expected};
use super::super::evidence::{Evidence, KnownEntry, MessageOverlap, Presence};
use super::super::labels::OtherFiles;
use super::super::listing_depth::{get_depth, update_depth};
use super::super::local_file::LocalFile;
use super::super::lost_directories::{Listing, LostDirectories};
use super::super::matching::match_files;
use super::super::options::AddOptions;
use super::super::plan::{Plan, Planner, Request};
use super::super::relations::Relations;
use super::super::rules::DirectoryPolicy;
use super::super::vanished::VanishedFiles;
use super::store::WALLED_LABEL;
use super::world::{File, RULE_DIRECTORY, RULE_LABEL, Verdict, World};

const DRIVE_SOURCE: &str = "host:/";

#[derive(Parser)]
#[command(no_binary_name = true)]
struct Arguments {
    /// A file, or a directory with its last `/`. The drive itself is `/`.
    path: String,
    #[command(flatten)]
    options: AddOptions,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Faults {
    /// The command stops after this many updates.
    pub update_limit: Option<usize>,
    pub refuses_uploads: bool,
}

#[derive(Debug, Default)]
pub(super) struct Output {
    /// The reasons, by the paths of the files.
    pub failures: BTreeMap<String, String>,
    /// The `--expected-count` that the command asks for.
    pub required_count: Option<usize>,
}

struct Command<'a> {
    world: &'a mut World,
    options: &'a AddOptions,
    path: &'a str,
    faults: Faults,
    output: Output,
    lost_directories: LostDirectories,
    is_second_listing: bool,
}

pub(super) fn run_add(world: &mut World, arguments: &str, faults: Faults) -> Verdict<Output> {
    world.log.push(format!("add {arguments} {faults:?}"));
    let Arguments { path, options } =
        &Arguments::parse_from(shell_words::split(arguments).unwrap());
    let (output, lost_directories) = Default::default();
    let mut command = Command {
        world,
        options,
        path,
        faults,
        output,
        lost_directories,
        is_second_listing: false,
    };
    let mut vanished = command.run_pass()?;
    if options.delete && vanished.needs_second_listing() {
        command.is_second_listing = true;
        vanished = command.run_pass()?;
    }
    let deletable = if options.delete { vanished.list_deletable(false) } else { Vec::new() };
    let is_lost =
        deletable.iter().any(|old| command.lost_directories.find_directory(&old.path).is_some());
    if options.expected_count.map_or(is_lost, |count| count != deletable.len()) {
        command.output.required_count = Some(deletable.len());
    } else {
        for old in deletable {
            let (id, etag) = (old.document.id.clone(), String::new());
            command.commit_operations(&[EntryOperation::Delete { id, etag }])?;
        }
    }
    let Output { failures, required_count } = &command.output;
    let lines = failures.iter().map(|(path, reason)| format!("    failed: {path}: {reason}"));
    command
        .world
        .log
        .extend(lines.chain(required_count.map(|count| format!("    {count} vanished"))));
    Ok(command.output)
}

fn build_policy(path: &str, options: &AddOptions, has_rule: bool) -> DirectoryPolicy {
    let mut labels = options.keywords.clone();
    labels.extend(path.starts_with(RULE_DIRECTORY).then(|| RULE_LABEL.to_owned()));
    DirectoryPolicy { has_rule: has_rule || !labels.is_empty(), labels, ..Default::default() }
}

fn describe_file(path: &str, file: &File, listing_depth: usize) -> LocalFile {
    let source = format!("{DRIVE_SOURCE}{path}");
    let path_digest = digest_path(&source);
    let state = FileState {
        stamp: u64::from(file.modification_time),
        birth_time: file.birth_time,
        modification_time: file.modification_time,
        listing_depth: listing_depth.min(path_digest.len()) as u8,
        ..FileState::default()
    };
    let (id, path) = (path.to_owned(), path.into());
    let mut local = LocalFile { id, path, source, path_digest, state, ..LocalFile::default() };
    local.set_hash((file.content.compute_sha256(), file.content.words.len() as u64));
    local
}

impl Command<'_> {
    /// Returns whether the command is still running.
    fn count_update(&mut self) -> bool {
        let is_running = self.faults.update_limit != Some(0);
        self.faults.update_limit = self.faults.update_limit.map(|limit| limit.saturating_sub(1));
        is_running
    }

    fn commit_operations(&mut self, operations: &[EntryOperation]) -> Verdict<bool> {
        if operations.is_empty() {
            return Ok(true);
        }
        let is_applied = self.count_update() && self.world.store.commit_operations(operations);
        self.world.check_safety().map(|()| is_applied)
    }

    fn run_pass(&mut self) -> Verdict<VanishedFiles> {
        let (mut differences, records) = self.find_differences();
        self.commit_operations(&records)?;
        let mut vanished = self.apply_differences(&mut differences, true)?;
        if !differences.files.is_empty() {
            vanished = self.apply_differences(&mut differences, false)?;
        }
        if self.options.sync {
            let confirmations = differences.confirmations.into_iter();
            let confirmations = confirmations
                .filter(|(key, _)| self.lost_directories.find_directory(&key.path).is_none());
            let records = confirmations.map(|(key, state)| EntryOperation::Record { key, state });
            vanished.records.extend(records);
            self.commit_operations(&vanished.records)?;
        }
        Ok(vanished)
    }

    /// Also returns the new states of the unchanged files.
    fn find_differences(&self) -> (Differences, Vec<EntryOperation>) {
        let (mut differences, mut records) = (Differences::default(), Vec::new());
        if !self.path.ends_with('/') {
            differences.add_file(describe_file(
                self.path,
                &self.world.files[self.path],
                usize::MAX,
            ));
            return (differences, records);
        }
        let prefix = self.path.trim_start_matches('/');
        let source = format!("{DRIVE_SOURCE}{prefix}");
        let root = digest_path(&source);
        let entries = self.world.store.list_entries().into_iter().map(|(entry, _)| entry);
        let mut entries = Vec::from_iter(entries.filter(|entry| entry.key.path.starts_with(&root)));
        let mut min_depths = BTreeMap::new();
        for (path, file) in self.world.files.iter().filter(|(path, _)| path.starts_with(prefix)) {
            let file = describe_file(path, file, root.len());
            let mut own =
                Vec::from_iter(entries.extract_if(.., |old| old.key.path == file.path_digest));
            let depths = own.iter().filter(|old| is_file_expected(&old.state));
            let depth = depths.map(|old| get_depth(&old.state)).min().unwrap_or(usize::MAX);
            let min_depth = min_depths.entry(file.path_digest[..2].to_vec()).or_insert(depth);
            *min_depth = depth.min(*min_depth);

            let has_document = own.iter().any(|old| old.has_document);
            own.retain(
                |old| if has_document { old.has_document } else { is_file_expected(&old.state) },
            );
            let is_unchanged = |old: &FileEntry| {
                old.key.content == file.content
                    && !old.state.is_rename_pending
                    && (old.has_document || old.state.stamp == file.state.stamp)
            };
            if own.is_empty() || !own.iter().all(is_unchanged) {
                differences.add_file(file);
                continue;
            }
            for FileEntry { key, state: old, has_document, .. } in own {
                let build_state = |is_confirmed| FileState {
                    listing_depth: update_depth(Some(&old), &file.state, is_confirmed),
                    status: if has_document { file.state.status } else { old.status },
                    allows_copies: old.allows_copies,
                    ..file.state
                };
                let state = build_state(false);
                if build_state(true) != state {
                    differences.confirmations.push((key.clone(), build_state(true)));
                }
                records.extend((state != old).then_some(EntryOperation::Record { key, state }));
            }
        }
        entries.into_iter().for_each(|entry| differences.add_missing_entry(entry));
        let new_paths = min_depths.into_iter().filter(|(path, depth)| *depth > path.len());
        differences.new_directories.paths = new_paths.map(|(path, _)| path).collect();
        differences.trees.push(ListedTree { source, path_digest: root, id_filter: None });
        (differences, records)
    }

    /// Selects the entries as the gateway does, and probes their paths.
    fn fetch_evidence(&self, files: Vec<LocalFile>, differences: &Differences) -> Evidence {
        let (store, walled_hash) = (&self.world.store, hash_label(WALLED_LABEL));
        let existing = self.world.index_files(DRIVE_SOURCE);
        let mut entries = Vec::new();
        for (FileEntry { key, state, label_hashes, .. }, id) in store.list_entries() {
            let is_walled = label_hashes.contains(&walled_hash);
            let is_related = |file: &LocalFile| {
                let has_hint =
                    file.has_birth_time(&state) || key.path.last() == file.path_digest.last();
                key.path == file.path_digest
                    || key.content == file.content
                    || id == Some(&file.id)
                    || id.is_some() && id == self.options.moved_from.as_ref()
                    || has_hint && (id.is_none() || is_walled)
            };
            if !files.iter().any(is_related) && !differences.missing_keys.contains(&key) {
                continue;
            }
            let file = files.iter().find(|file| file.path_digest == key.path);
            let is_listed = file.is_some()
                || differences.trees.iter().any(|tree| key.path.starts_with(&tree.path_digest));
            let presence = match (file, existing.get(&key.path)) {
                (Some(file), _) if file.content == key.content => Presence::Present,
                (Some(_), _) => Presence::Overwritten,
                (None, None) => Presence::Missing,
                _ if id.is_none() && !is_file_expected(&state) => Presence::Missing,
                (None, Some(other))
                    if !is_listed
                        && other.birth_time != state.birth_time
                        && files.iter().any(|file| file.has_birth_time(&state)) =>
                {
                    Presence::Overwritten
                }
                (None, Some(other))
                    if id.is_some()
                        && id == self.options.moved_from.as_ref()
                        && other.content != store.documents[id.unwrap()].content =>
                {
                    Presence::Overwritten
                }
                _ => Presence::Present,
            };
            let name = Some(WALLED_LABEL.to_owned());
            entries.push(KnownEntry {
                path: key.path.clone(),
                protected_labels: Vec::from_iter(
                    is_walled.then_some(ProtectedLabel { hash: walled_hash, name }),
                ),
                document: id.and_then(|id| store.describe_document(id)),
                is_synchronized: true,
                key,
                state,
                label_hashes,
                presence,
                is_listed,
            });
        }
        let documents = files.iter().filter_map(|file| store.describe_document(&file.id));
        let documents = documents.map(|document| (document.id.clone(), document)).collect();
        let mut evidence = Evidence::new(files, entries);
        evidence.documents = documents;
        for (entry_index, entry) in evidence.entries.iter().enumerate() {
            let container =
                entry.document.as_ref().filter(|old| old.is_container && entry.has_left());
            let Some(members) = container.map(|old| &store.documents[&old.id].members) else {
                continue;
            };
            for (file_index, changed) in evidence.files.iter().enumerate() {
                let content = &existing[&changed.file.path_digest].content;
                let shared = content.words.iter().filter(|word| members.contains_key(word));
                let overlap =
                    MessageOverlap { shared_count: shared.count(), stored_count: members.len() };
                evidence.message_overlaps.insert((file_index, entry_index), overlap);
            }
        }
        evidence
    }

    fn apply_differences(
        &mut self,
        differences: &mut Differences,
        is_first_attempt: bool,
    ) -> Verdict<VanishedFiles> {
        let (options, files) = (self.options, std::mem::take(&mut differences.files));
        let evidence = &self.fetch_evidence(files.into_values().collect(), differences);
        let existing = self.world.index_files(DRIVE_SOURCE);
        let mount_point = digest_path(&format!("{DRIVE_SOURCE}{}", super::world::MOUNT_POINT));
        let is_missing = |path: &[u64]| {
            path != mount_point && existing.keys().all(|other| !other.starts_with(path))
        };
        let matching = &mut match_files(evidence, options, differences, is_missing);
        if is_first_attempt {
            let listing = Listing {
                evidence,
                matching,
                trees: &differences.trees,
                expected_count: options.expected_count,
                is_second_listing: self.is_second_listing,
            };
            let list_entries = |path: Vec<u64>| {
                let entries = self.world.store.list_entries().into_iter().map(|(entry, _)| entry);
                let entries =
                    Vec::from_iter(entries.filter(|entry| entry.key.path.starts_with(&path)));
                futures::stream::iter(entries.into_iter().map(Ok))
            };
            self.lost_directories.find(listing, list_entries).now_or_never().unwrap().unwrap();
        }
        self.lost_directories.keep_documents(evidence, matching);
        let relations = &Relations::new(evidence, matching);
        let paths = evidence.files.iter().map(|changed| changed.file.path.to_str().unwrap());
        let policies =
            Vec::from_iter(paths.map(|path| build_policy(path, options, self.world.has_rule)));
        let protected_labels = &HashSet::from([WALLED_LABEL.to_owned()]);
        let planner = Planner {
            chooser: ActionChooser { relations, options, protected_labels },
            differences,
            other_files: OtherFiles {
                file_counts: &Default::default(),
                requirements: &Default::default(),
            },
            lost_directories: &self.lost_directories,
            is_restricted: false,
            may_be_container: &|file| existing[&file.path_digest].content.is_mailbox,
        };
        let plan = planner.build_plan(&Vec::from_iter(policies.iter().map(Some)));
        let existing_paths = HashSet::<_>::from_iter(existing.into_keys());
        let results = self.execute_plan(&plan)?;
        differences.depends_on_vanished_files |= plan.depends_on_vanished_files;
        for (planned, is_applied) in plan.files.iter().zip(results) {
            match planned.request {
                _ if !is_applied => differences.rejected_files.push(planned.file.clone()),
                Request::Commit { needs_upload: true, .. } => {
                    differences.add_file(planned.file.clone())
                }
                _ => {}
            }
        }
        let is_file = |path: &[u64]| existing_paths.contains(path);
        Ok(VanishedFiles::collect(relations, differences, &self.lost_directories, is_file))
    }

    /// Sends one request for each file, or for each cycle, in the executor's order.
    fn execute_plan(&mut self, plan: &Plan) -> Verdict<Vec<bool>> {
        self.commit_operations(&plan.records)?;
        let (files, mut results) = (&plan.files, vec![None; plan.files.len()]);
        let get_priority = |index: &usize| match files[*index].request {
            Request::Fail(_) => 0,
            Request::Upload { etag: Some(_), .. } => 1,
            Request::Commit { needs_upload, .. } => 3 - usize::from(needs_upload),
            Request::Upload { .. } => 4,
        };
        let mut pending = Vec::from_iter(0..files.len());
        pending.sort_by_key(get_priority);
        while let Some(&first) = pending.first() {
            let get_prerequisite =
                |index: &usize| files[*index].prerequisite.filter(|_| get_priority(index) > 0);
            let is_ready =
                |index: &&usize| get_prerequisite(index).is_none_or(|next| results[next].is_some());
            let mut unit = Vec::from_iter(pending.iter().find(is_ready).copied());
            if unit.is_empty() {
                let chain = std::iter::successors(Some(first), get_prerequisite);
                unit = chain.skip(files.len()).take(files.len()).collect();
                unit.sort_unstable();
                unit.dedup();
            }
            let (planned, path) = (&files[unit[0]], files[unit[0]].file.path.to_str().unwrap());
            let mut reason = "the request has failed";
            let is_applied = match &planned.request {
                Request::Fail(planned_reason) => {
                    reason = planned_reason;
                    false
                }
                _ if planned.prerequisite.is_some_and(|next| results[next] == Some(false)) => false,
                _ if self.output.failures.contains_key(path) => false,
                Request::Upload { id, etag, labels, entry } => {
                    let file = (&*planned.file.source, &self.world.files[path].content.clone());
                    let is_applied = self.count_update()
                        && !self.faults.refuses_uploads
                        && self.world.store.put_file((id, etag.is_some()), file, labels, entry);
                    self.world.check_safety()?;
                    is_applied
                }
                Request::Commit { .. } => {
                    let operations = unit.iter().flat_map(|&index| match &files[index].request {
                        Request::Commit { operations, .. } => operations.clone(),
                        _ => panic!("a cycle has an upload"),
                    });
                    self.commit_operations(&Vec::from_iter(operations))?
                }
            };
            for &index in &unit {
                results[index] = Some(is_applied);
                if !is_applied {
                    let path = files[index].file.path.to_string_lossy().into_owned();
                    self.output.failures.entry(path).or_insert(reason.to_owned());
                    self.commit_operations(files[index].failure_record.as_slice())?;
                }
            }
            pending.retain(|index| !unit.contains(index));
        }
        Ok(results.into_iter().flatten().collect())
    }
}
