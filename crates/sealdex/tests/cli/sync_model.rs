//! A seeded model of a shared drive, whose files change at random between runs of `add --sync`.

mod scenarios;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use serde_json::Value;

use crate::drives::{move_path, run_commands};
use crate::harness::{Cluster, CommandOutput};
use crate::request_proxy::run_through_proxy;

const ROUND_COUNT: usize = 25;
/// A rule gives it to the files of `d/acme`, which is a symbolic link.
const WALLED_LABEL: &str = "client:acme";
const DIRECTORIES: [&str; 4] = ["d/open", "d/open", "d/linked", "d/acme"];
/// Both cover all files, and give those behind a link different sources.
const ROOTS: [&str; 2] = ["d", "d/open d/linked d/acme d/scans d/years"];

struct Document {
    content: String,
    labels: BTreeSet<String>,
}

#[derive(Default)]
struct File {
    /// One word.
    content: String,
    /// Whether its document must have each label, or must not.
    expected_labels: BTreeMap<String, bool>,
    /// Since the last complete synchronization. A file that is both is a new file to `add`.
    is_edited: bool,
    is_moved: bool,
    /// Whether a deletion left it without a document at the last complete synchronization, or since.
    may_lack_document: bool,
    /// Whether a user has deleted its document, so that it must not get another while it is unedited.
    is_deleted: bool,
}

struct Model {
    cluster: Cluster,
    generator: SmallRng,
    next_number: usize,
    files: BTreeMap<String, File>,
    documents: BTreeMap<String, Document>,
    /// Contents that several files have had, so that a move cannot be told from a copy.
    copied_contents: BTreeSet<String>,
    walled_contents: BTreeSet<String>,
    /// Contents that were stored without the walled label before they were walled.
    public_contents: BTreeSet<String>,
    /// The paths and contents of the documents that a user deleted.
    deleted_documents: BTreeSet<(String, String)>,
    /// Whether each of these IDs, whose files are not in `files`, must have a document.
    expected_ids: BTreeMap<String, bool>,
}

impl Model {
    fn new(seed: u64) -> Self {
        let mut model = Self {
            cluster: Cluster::start(1),
            generator: SmallRng::seed_from_u64(seed),
            next_number: 0,
            files: BTreeMap::new(),
            documents: BTreeMap::new(),
            copied_contents: BTreeSet::new(),
            walled_contents: BTreeSet::new(),
            public_contents: BTreeSet::new(),
            deleted_documents: BTreeSet::new(),
            expected_ids: BTreeMap::new(),
        };
        // These never change, so that no directory loses all its files.
        for directory in ["d/open", "v/linked", "v/acme"] {
            model.cluster.write_file(&format!("{directory}/fixed"), directory);
        }
        for name in ["linked", "acme"] {
            let link = model.cluster.get_path("d").join(name);
            std::os::unix::fs::symlink(format!("../v/{name}"), link).unwrap();
        }
        scenarios::create_directories(&model.cluster);
        let wall = format!("wall set w --deny {WALLED_LABEL} --person ann");
        run_commands(&model.cluster, &[&format!("add d/acme -k {WALLED_LABEL}"), "add d", &wall]);
        for directory in DIRECTORIES {
            let path = format!("{directory}/f{}", model.files.len());
            let content = model.generate_word("body");
            model.write_file(path, File { content, ..File::default() });
        }
        model.synchronize_completely();
        model
    }

    fn generate_word(&mut self, prefix: &str) -> String {
        self.next_number += 1;
        format!("{prefix}{}", self.next_number)
    }

    /// There are few paths, so that they are reused and overwritten.
    fn choose_path(&mut self) -> String {
        let directory = DIRECTORIES.choose(&mut self.generator).unwrap();
        format!("{directory}/f{}", self.generator.random_range(0..6))
    }

    fn write_file(&mut self, path: String, file: File) {
        println!("write {path}: {}", file.content);
        // A link is replaced, and not its target.
        let _ = fs::remove_file(self.cluster.get_path(&path));
        self.cluster.write_file(&path, &file.content);
        self.files.insert(path, file);
    }

    fn create_file(&mut self) {
        let (path, content) = (self.choose_path(), self.generate_word("body"));
        self.write_file(path, File { content, is_edited: true, ..File::default() });
    }

    fn remove_file(&mut self, path: &str) {
        println!("remove {path}");
        fs::remove_file(self.cluster.get_path(path)).unwrap();
        self.files.remove(path);
    }

    fn insert_moved_file(&mut self, path: String, mut file: File) {
        println!("  {} is now at {path}", file.content);
        if file.is_edited || self.copied_contents.contains(&file.content) {
            file.expected_labels.clear();
        }
        // A path keeps the labels of its document.
        let labels = self.documents.get(&path).map(|document| &document.labels);
        file.expected_labels.retain(|label, &mut is_present| {
            is_present || labels.is_none_or(|labels| !labels.contains(label))
        });
        // The document of an equal file stays.
        file.is_deleted &= self.documents.get(&path).is_none_or(|old| old.content != file.content);
        self.files.insert(path, File { is_moved: true, ..file });
    }

    fn change_files(&mut self) {
        let Some(path) = self.files.keys().choose(&mut self.generator).cloned() else {
            return self.create_file();
        };
        let other_path = self.choose_path();
        match self.generator.random_range(0..12) {
            0 | 1 => self.create_file(),
            2 | 3 => {
                let mut file = self.files.remove(&path).unwrap();
                if file.is_moved {
                    file.expected_labels.clear();
                }
                let content = self.generate_word("body");
                (file.is_deleted, file.may_lack_document) = (false, false);
                self.write_file(path, File { content, is_edited: true, ..file });
            }
            4 => self.remove_file(&path),
            _ if path == other_path => {}
            kind @ (5 | 6) => {
                let content = self.files[&path].content.clone();
                self.copied_contents.insert(content.clone());
                self.files
                    .values_mut()
                    .filter(|file| file.is_moved && file.content == content)
                    .for_each(|file| {
                        file.expected_labels.clear();
                    });
                let file = File { content, is_edited: true, ..File::default() };
                self.write_file(other_path.clone(), file);
                if kind == 6 {
                    // The link's target is outside the drive, and never changes.
                    let target = self.generate_word("v/target");
                    move_path(&self.cluster, &other_path, &target);
                    let [target, link] =
                        [target, other_path].map(|name| self.cluster.get_path(&name));
                    std::os::unix::fs::symlink(target, link).unwrap();
                }
            }
            kind => {
                println!("move {path} to {other_path}");
                let file = self.files.remove(&path).unwrap();
                move_path(&self.cluster, &path, "moving");
                if let Some(other) = self.files.remove(&other_path).filter(|_| kind > 9) {
                    move_path(&self.cluster, &other_path, &path);
                    self.insert_moved_file(path, other);
                }
                move_path(&self.cluster, "moving", &other_path);
                self.insert_moved_file(other_path, file);
            }
        }
    }

    /// Changes or deletes a document that belongs to exactly one file, at its old or its new path.
    fn change_document(&mut self) {
        let candidates = self.documents.iter().filter_map(|(id, document)| {
            let (path, _) = self.files.iter().find(|(_, file)| file.content == document.content)?;
            (!self.copied_contents.contains(&document.content)).then(|| (id.clone(), path.clone()))
        });
        let Some((id, path)) = candidates.choose(&mut self.generator) else { return };
        let new_label = self.generate_word("tag:");
        let (document, file) = (&self.documents[&id], self.files.get_mut(&path).unwrap());
        let old_label = document.labels.iter().filter(|label| label.starts_with("tag:"));
        let command =
            match (self.generator.random_range(0..8), old_label.choose(&mut self.generator)) {
                (0, _) if !file.is_moved => {
                    (file.is_deleted, file.may_lack_document) = (true, true);
                    file.expected_labels.clear();
                    self.deleted_documents.insert((id.clone(), file.content.clone()));
                    format!("delete {id}")
                }
                (1..=3, Some(label)) if id == path || !self.documents.contains_key(&path) => {
                    file.expected_labels.insert(label.clone(), false);
                    format!("label {id} --remove {label}")
                }
                _ => {
                    file.expected_labels.insert(new_label.clone(), true);
                    format!("label {id} --add {new_label}")
                }
            };
        println!("{command}");
        run_commands(&self.cluster, &[&command]);
        self.read_documents();
    }

    fn read_documents(&mut self) {
        self.documents.clear();
        let mut ids = BTreeSet::new();
        for line in self.cluster.run_command("export").assert_success().lines() {
            let document: Value = serde_json::from_str(line).unwrap();
            ids.insert(document["id"].as_str().unwrap().to_owned());
            let labels = serde_json::from_value(document["keywords"].clone()).unwrap();
            let mut words = line.split('"');
            if let Some(content) = words.find(|word| word.starts_with("body")).map(str::to_owned) {
                let id = document["id"].as_str().unwrap().to_owned();
                self.documents.insert(id, Document { content, labels });
            }
        }
        for (id, &exists) in &self.expected_ids {
            assert_eq!(ids.contains(id), exists, "the existence of {id}");
        }
    }

    /// Loses all requests from the `update_limit`th update of a document on, and checks the wall.
    fn run_synchronization(&mut self, options: &str, update_limit: usize) -> CommandOutput {
        let roots = ROOTS.choose(&mut self.generator).unwrap();
        let mut update_count = 0;
        let arguments = format!("add {roots} --sync --jobs 1 {options}");
        let output = run_through_proxy(&self.cluster, &arguments, |request| {
            let is_update =
                ["PUT", "PATCH", "DELETE"].iter().any(|method| request.starts_with(method));
            update_count += usize::from(is_update);
            update_count < update_limit
        });
        println!("{arguments}, {update_count} updates:\n{}", output.stderr);
        self.read_documents();
        // A file with the path and the bytes of a deleted document stays deleted after a later move.
        for (path, file) in &mut self.files {
            file.may_lack_document |= output.stderr.contains(&format!("skipped: {path}: "))
                && self.deleted_documents.contains(&(path.clone(), file.content.clone()));
        }
        let walled_files = self.files.iter().filter(|(path, _)| path.starts_with("d/acme/"));
        let mut walled = BTreeSet::from_iter(walled_files.map(|(_, file)| file.content.clone()));
        let documents = self.documents.iter();
        let (walled_documents, public_documents): (Vec<_>, Vec<_>) =
            documents.partition(|(_, document)| document.labels.contains(WALLED_LABEL));
        walled.extend(self.walled_contents.iter().cloned());
        for (id, Document { content, .. }) in public_documents {
            assert!(!id.starts_with("d/acme/"), "{id} lacks its rule's label");
            let is_new = self.public_contents.insert(content.clone());
            assert!(!is_new || !walled.contains(content), "{id} has the walled {content}");
        }
        self.walled_contents
            .extend(walled_documents.iter().map(|(_, walled)| walled.content.clone()));
        output
    }

    /// Whether the history of the file `id` has the cause that the refusal `reason` names.
    fn is_doubt_expected(&self, id: &str, reason: &str) -> bool {
        let File { content, may_lack_document, .. } = &self.files[id];
        let has_returned = reason.contains("returned after an absence")
            && self.deleted_documents.contains(&(id.to_owned(), content.clone()));
        let has_copies =
            reason.contains("either a new copy") && self.copied_contents.contains(content);
        *may_lack_document && (has_returned || has_copies)
    }

    /// Removes what the command refuses, as its user would, until it succeeds.
    fn synchronize_completely(&mut self) {
        for _ in 0..5 {
            let output = self.run_synchronization("--delete", usize::MAX);
            if output.succeeded {
                return self.check_documents();
            }
            let failures = output.stderr.lines().filter_map(|line| line.strip_prefix("failed: "));
            for (id, reason) in failures.filter_map(|line| line.split_once(": ")) {
                if reason.contains("has moved to this path") {
                    assert!(self.files[id].may_lack_document, "{id}: {reason}");
                    let content = self.documents[id].content.clone();
                    run_commands(&self.cluster, &[&format!("delete {id}")]);
                    self.deleted_documents.insert((id.to_owned(), content));
                } else if reason.contains("may have been deleted on purpose") {
                    assert!(self.is_doubt_expected(id, reason), "{id}: {reason}");
                    self.remove_file(id);
                } else if reason.contains("whose document was deleted") {
                    run_commands(&self.cluster, &[&format!("delete {id}")]);
                    let content = self.documents[id].content.clone();
                    self.deleted_documents.insert((id.to_owned(), content));
                } else if reason.contains("walled or held label") {
                    self.remove_file(id);
                } else {
                    assert!(reason.contains("its former content has moved"), "{id}: {reason}");
                }
            }
        }
        panic!("the synchronization keeps failing");
    }

    fn check_documents(&mut self) {
        for id in self.documents.keys() {
            assert!(self.files.contains_key(id), "the document {id} has no file");
        }
        for (path, file) in &mut self.files {
            (file.is_edited, file.is_moved) = (false, false);
            let Some(document) = self.documents.get(path) else {
                let version = (path.clone(), file.content.clone());
                file.may_lack_document |= self.deleted_documents.contains(&version);
                assert!(file.may_lack_document, "{path} has no document");
                file.expected_labels.clear();
                continue;
            };
            assert!(!file.is_deleted, "the deleted document of {path} has returned");
            file.may_lack_document = false;
            assert_eq!(document.content, file.content, "{path}");
            for (label, &is_present) in &file.expected_labels {
                assert_eq!(document.labels.contains(label), is_present, "{label} of {path}");
            }
        }
    }
}

/// `SEALDEX_MODEL_SEED` selects another seed. `start_round` adds steps to each round.
fn run_model(round_count: usize, start_round: impl Fn(&mut Model, usize)) {
    let seed = std::env::var("SEALDEX_MODEL_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut model = Model::new(seed);
    for round in 0..round_count {
        start_round(&mut model, round);
        for _ in 0..model.generator.random_range(1..=5) {
            match model.generator.random_bool(0.6) {
                true => model.change_files(),
                false => model.change_document(),
            }
        }
        match model.generator.random_range(0..6) {
            0 => drop(model.run_synchronization("", usize::MAX)),
            1 | 2 => {
                let update_limit = model.generator.random_range(1..=4);
                model.run_synchronization("--delete", update_limit);
            }
            _ => model.synchronize_completely(),
        }
    }
    model.synchronize_completely();
    assert!(model.public_contents.len() + model.walled_contents.len() > DIRECTORIES.len());
}

#[test]
fn random_changes_lose_no_file_no_wall_and_no_label_change() {
    run_model(ROUND_COUNT, |_, _| {});
}

#[test]
fn random_changes_with_archives_second_ids_lost_mounts_and_copies() {
    run_model(2 * scenarios::STEPS.len(), |model, round| {
        model.synchronize_completely();
        scenarios::STEPS[round % scenarios::STEPS.len()](model);
    });
}
