//! A seeded model of a firm's drive, which changes each day and is synchronized each night.
//!
//! After every run, also an interrupted one, no deleted document is back, no existing file has lost
//! its document, and no walled text lacks its label. `MODEL_NIGHTS` and `MODEL_SEED` override the
//! defaults, and `--nocapture` shows the decisions.

mod changes;

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use self::changes::{Change, EVENTFUL_CHANGES, ORDINARY_CHANGES};
use crate::drives::{list_planned_changes, run_commands};
use crate::harness::{Cluster, CommandOutput};
use crate::request_proxy::run_through_proxy;
use crate::sync_drives::{change_host, write_foreign_marker};

const DEFAULT_NIGHT_COUNT: u64 = 14;
const INITIAL_FILE_COUNT: usize = 60;
const CHANGES_PER_NIGHT: usize = 28;
const CLIENTS: [&str; 5] = ["acme", "beta", "gamma", "delta", "omega"];
const WALLED_LABELS: [&str; 2] = ["client:acme", "client:beta"];

#[derive(Clone, Default)]
struct File {
    /// One word.
    content: String,
    /// The content of its document after the last complete run.
    stored_content: Option<String>,
    /// Those that its document must have.
    labels: BTreeSet<String>,
    /// Whether its document was deleted, so that it must not get another.
    is_deleted: bool,
    /// Since the last complete run. A change of its directory's name does not count.
    is_changed: bool,
}

struct Document {
    content: String,
    labels: BTreeSet<String>,
}

struct Model {
    cluster: Cluster,
    generator: SmallRng,
    next_number: usize,
    /// Whether walled files leave the directories of their clients, or get their labels by hand.
    crosses_walls: bool,
    /// Whether unrelated files are planned one by one, and each plan is compared with that of all files.
    partitions_files: bool,
    mount_point: String,
    /// By their paths in the drive.
    files: BTreeMap<String, File>,
    documents: BTreeMap<String, Document>,
    /// The walled labels that every document with a content must have.
    walled_contents: BTreeMap<String, BTreeSet<String>>,
    /// The contents of removed files, whose documents stay until a complete run.
    removed_contents: Vec<String>,
    used_paths: BTreeSet<String>,
    change_count: usize,
    /// The number of failures for which the operator ran a command, by their cause.
    decisions: BTreeMap<String, usize>,
}

impl Model {
    fn new(seed: u64, crosses_walls: bool) -> Self {
        let mut model = Self {
            cluster: Cluster::start(1),
            generator: SmallRng::seed_from_u64(seed),
            next_number: 0,
            crosses_walls,
            partitions_files: false,
            mount_point: "d".to_owned(),
            files: BTreeMap::new(),
            documents: BTreeMap::new(),
            walled_contents: BTreeMap::new(),
            removed_contents: Vec::new(),
            used_paths: BTreeSet::new(),
            change_count: 0,
            decisions: BTreeMap::new(),
        };
        let directories = CLIENTS.map(|client| format!("clients/{client}"));
        for directory in directories.iter().map(String::as_str).chain(["shared", "inbox"]) {
            let content = model.generate_word("body");
            model.write_file(format!("{directory}/fixed"), File { content, ..File::default() });
        }
        (0..INITIAL_FILE_COUNT).for_each(|_| _ = changes::create_file(&mut model));
        let wall = format!("wall set w --deny {} --person ann", WALLED_LABELS.join(" --deny "));
        write_foreign_marker(&model.cluster, "d");
        let first = "add d --path-labels clients/{client}";
        run_commands(&model.cluster, &[&wall, first, "add d/shared --public"]);
        model.synchronize_completely();
        model
    }

    fn generate_word(&mut self, prefix: &str) -> String {
        self.next_number += 1;
        format!("{prefix}{}", self.next_number)
    }

    fn get_local_path(&self, path: &str) -> String {
        format!("{}/{path}", self.mount_point)
    }

    fn write_file(&mut self, path: String, file: File) {
        self.cluster.write_file(&self.get_local_path(&path), &file.content);
        self.insert_file(path, File { is_changed: true, ..file });
    }

    /// Gives `file` the walled label of its path, and records which labels its content needs.
    fn insert_file(&mut self, path: String, mut file: File) {
        let client = path.strip_prefix("clients/").and_then(|rest| rest.split('/').next());
        let label = client.map(|client| format!("client:{client}"));
        file.labels.extend(label.filter(|label| WALLED_LABELS.contains(&&**label)));
        let walled = file.labels.iter().filter(|label| WALLED_LABELS.contains(&label.as_str()));
        let walled = BTreeSet::from_iter(walled.cloned());
        let common = self.walled_contents.entry(file.content.clone()).or_insert(walled.clone());
        common.retain(|label| walled.contains(label));
        self.files.insert(path, file);
    }

    /// Copies the drive to another mount point, which gives it new inodes and birth times.
    fn remount_drive(&mut self) {
        let old_path = self.cluster.get_path(&self.mount_point);
        self.mount_point = self.generate_word("mount");
        let new_path = self.cluster.get_path(&self.mount_point);
        assert!(
            Command::new("cp").arg("-Rp").args([&old_path, &new_path]).status().unwrap().success()
        );
        std::fs::remove_dir_all(old_path).unwrap();
    }

    /// Loses every request after the first `update_limit` updates, and checks the safety rules.
    fn run_synchronization(&mut self, options: &str, update_limit: usize) -> CommandOutput {
        let mut arguments = format!("add {} --sync --delete {options}", self.mount_point);
        if self.partitions_files {
            let expected = list_planned_changes(&self.cluster, &arguments);
            arguments += " --max-planned-files 0";
            assert_eq!(list_planned_changes(&self.cluster, &arguments), expected);
        }
        let mut update_count = 0;
        let output = run_through_proxy(&self.cluster, &arguments, |request| {
            let updates = ["PUT", "POST /v1/file-entries/commit", "POST /v1/directory-rules"];
            update_count += usize::from(updates.iter().any(|start| request.starts_with(start)));
            update_count <= update_limit
        });
        println!("{arguments}: {}{}", output.stdout, output.stderr);
        self.fetch_documents();
        self.check_safety();
        output
    }

    fn fetch_documents(&mut self) {
        let export = self.cluster.run_command("export").assert_success();
        self.documents = BTreeMap::from_iter(export.lines().map(|line| {
            let document: Value = serde_json::from_str(line).unwrap();
            let content = line.split('"').find(|word| word.starts_with("body")).unwrap().to_owned();
            let labels = serde_json::from_value(document["keywords"].clone()).unwrap();
            let path = document["id"].as_str().unwrap().strip_prefix("d/").unwrap();
            (path.to_owned(), Document { content, labels })
        }));
    }

    fn check_safety(&self) {
        let mut document_counts = BTreeMap::<&str, usize>::new();
        for (path, Document { content, labels }) in &self.documents {
            *document_counts.entry(content).or_default() += 1;
            let walled = &self.walled_contents[content];
            assert!(labels.is_superset(walled), "{path} with {content} lacks one of {walled:?}");
        }
        let mut allowed_contents = BTreeSet::from_iter(&self.removed_contents);
        for (path, file) in self.files.iter().filter(|(_, file)| !file.is_deleted) {
            let contents = [&file.content].into_iter().chain(&file.stored_content);
            allowed_contents.extend(contents.clone());
            let has_document =
                contents.into_iter().any(|content| document_counts.contains_key(&**content));
            assert!(has_document || file.stored_content.is_none(), "{path} has lost its document");
        }
        for (path, Document { content, .. }) in &self.documents {
            assert!(allowed_contents.contains(content), "{path} has the deleted text {content}");
        }
    }

    /// Runs `--sync`, and acts as its operator until it succeeds.
    fn synchronize_completely(&mut self) {
        let mut options = String::new();
        for attempt in 0.. {
            let output = self.run_synchronization(&options, usize::MAX);
            if output.succeeded {
                break;
            }
            assert!(attempt < 4, "the decisions do not end the failures: {}", output.stderr);
            let failures = output.stderr.lines().filter_map(|line| line.strip_prefix("failed: "));
            let failures = Vec::from_iter(failures.map(|line| line.split_once(": ").unwrap()));
            for (path, reason) in failures.iter().filter(|(_, reason)| reason.contains("`sealdex "))
            {
                self.resolve_failure(path, reason);
            }
            options.clear();
            if let Some((_, count)) =
                output.stderr.split_once("above, add ").filter(|_| failures.is_empty())
            {
                *self.decisions.entry("a directory has lost all its files".into()).or_default() +=
                    1;
                options = count.trim().to_owned();
            }
        }
        let stored_paths =
            self.files.iter().filter(|(_, file)| !file.is_deleted).map(|(path, _)| path);
        assert_eq!(Vec::from_iter(self.documents.keys()), Vec::from_iter(stored_paths));
        for (path, file) in &mut self.files {
            if let Some(Document { content, labels }) = self.documents.get(path) {
                assert_eq!(content, &file.content, "the text of {path}");
                assert!(labels.is_superset(&file.labels), "{path} lacks one of {:?}", file.labels);
            }
            file.stored_content = (!file.is_deleted).then(|| file.content.clone());
            file.is_changed = false;
        }
        self.removed_contents.clear();
    }

    fn resolve_failure(&mut self, local_path: &str, reason: &str) {
        let cause =
            reason.split([';', '"']).next().unwrap().split(' ').filter(|word| !word.contains(':'));
        *self.decisions.entry(Vec::from_iter(cause).join(" ")).or_default() += 1;
        let path = local_path.split_once('/').unwrap().1;
        let file = &self.files[path];
        let command = if !file.is_deleted {
            let keywords =
                String::from_iter(file.labels.iter().map(|label| format!(" -k {label}")));
            format!("add {local_path} --allow-missing-labels{keywords}")
        } else {
            let deletion = self.documents.contains_key(path).then(|| format!("delete d/{path}"));
            deletion.unwrap_or(format!("add {local_path} --skip"))
        };
        println!("{command}");
        run_commands(&self.cluster, &[&command]);
    }

    fn run_night(&mut self, changes: &[(Change, u32)]) {
        let weights = changes.iter().map(|(_, weight)| weight);
        let distribution = rand::distr::weighted::WeightedIndex::new(weights).unwrap();
        for _ in 0..CHANGES_PER_NIGHT {
            let (change, _) = changes[self.generator.sample(&distribution)];
            self.change_count += usize::from(change(self).is_some());
        }
        match self.generator.random_range(0..10) {
            0 => self.remount_drive(),
            1 => change_host(&self.cluster),
            _ => {}
        }
        while self.generator.random_bool(0.25) {
            let update_limit = self.generator.random_range(0..CHANGES_PER_NIGHT / 2);
            self.run_synchronization("", update_limit);
        }
        self.synchronize_completely();
    }
}

/// Returns the number of decisions for each 10,000 changes.
fn run_model(changes: &[(Change, u32)], crosses_walls: bool) -> usize {
    let get_number = |name| std::env::var(name).ok().map(|value| value.parse().unwrap());
    let mut model = Model::new(get_number("MODEL_SEED").unwrap_or(1), crosses_walls);
    for night in 0..get_number("MODEL_NIGHTS").unwrap_or(DEFAULT_NIGHT_COUNT) {
        println!("night {night}");
        model.run_night(changes);
    }
    let (decision_count, Model { change_count, decisions, files, .. }) =
        (model.decisions.values().sum::<usize>(), &model);
    let rate = (decision_count * 10_000).div_ceil(*change_count);
    println!(
        "{change_count} changes, {} files, {decision_count} decisions, {rate} for each 10,000 changes: {decisions:#?}",
        files.len()
    );
    rate
}

#[test]
fn ordinary_nights_are_safe_and_need_no_decision() {
    assert_eq!(run_model(ORDINARY_CHANGES, false), 0);
}

/// A new file fails in a directory that has only walled files, which no rule explains.
#[test]
fn nights_with_files_that_leave_their_walls_are_safe_and_need_few_decisions() {
    assert!(run_model(ORDINARY_CHANGES, true) < 200);
}

#[test]
fn eventful_nights_are_safe_and_each_failure_can_be_resolved() {
    assert!(run_model(&[ORDINARY_CHANGES, EVENTFUL_CHANGES].concat(), true) > 0);
}

#[test]
fn files_that_are_planned_in_partitions_get_the_decisions_of_one_plan() {
    let mut model = Model { partitions_files: true, ..Model::new(2, true) };
    (0..DEFAULT_NIGHT_COUNT / 2)
        .for_each(|_| model.run_night(&[ORDINARY_CHANGES, EVENTFUL_CHANGES].concat()));
}
