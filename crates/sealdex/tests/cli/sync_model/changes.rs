//! What people do to the drive and to the documents during a day.

use std::collections::BTreeSet;
use std::fs;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{CLIENTS, File, Model, WALLED_LABELS};
use crate::drives::{move_path, run_commands};

/// Returns `None` if no file suits it.
pub(super) type Change = fn(&mut Model) -> Option<()>;

/// Each with its relative frequency.
pub(super) const ORDINARY_CHANGES: &[(Change, u32)] = &[
    (edit_file, 30),
    (create_file, 20),
    (move_file, 20),
    (copy_file, 10),
    (rename_directory, 4),
    (keep_backup, 3),
    (swap_files, 2),
    (label_document, 3),
    (delete_document, 2),
];

/// These can make a file fail, because the evidence fits more than one history.
pub(super) const EVENTFUL_CHANGES: &[(Change, u32)] = &[
    (remove_file, 10),
    (move_and_edit_file, 5),
    (overwrite_file, 3),
    (edit_deleted_file, 2),
    (copy_deleted_file, 2),
    (delete_duplicate, 2),
];

/// Many directories have files with these names.
const COMMON_NAMES: [&str; 4] = ["letter", "notes", "agenda", "invoice"];

fn get_directory(path: &str) -> &str {
    path.rsplit_once('/').unwrap().0
}

/// Returns the directory whose rule applies to `path`.
fn get_area(path: &str) -> String {
    let depth = if path.starts_with("clients/") { 2 } else { 1 };
    Vec::from_iter(path.split('/').take(depth)).join("/")
}

impl Model {
    /// Chooses a file that has not changed today.
    fn choose_file(&mut self, predicate: impl Fn(&File) -> bool) -> Option<(String, File)> {
        let files = self.files.iter().filter(|(path, file)| {
            !path.ends_with("/fixed") && !file.is_changed && predicate(file)
        });
        files.choose(&mut self.generator).map(|(path, file)| (path.clone(), file.clone()))
    }

    fn choose_area(&mut self) -> String {
        match self.generator.random_range(0..10) {
            0 => "inbox".to_owned(),
            1 | 2 => "shared".to_owned(),
            _ => format!("clients/{}", CLIENTS.choose(&mut self.generator).unwrap()),
        }
    }

    /// Whether the bytes of the file `path` may get into `area`.
    fn may_move(&self, path: &str, area: &str) -> bool {
        let is_walled = |area: &str| {
            WALLED_LABELS.iter().any(|label| area == label.replace("client:", "clients/"))
        };
        self.crosses_walls || get_area(path) == area || !is_walled(&get_area(path))
    }

    /// Chooses a directory, mostly in the area of `old_path`, and a path in it that was never used.
    fn choose_new_path(&mut self, old_path: Option<&str>) -> String {
        let area = match old_path.filter(|_| self.generator.random_bool(0.8)) {
            Some(path) => get_area(path),
            None => self.choose_area(),
        };
        let area = old_path.filter(|path| !self.may_move(path, &area)).map_or(area, get_area);
        let directories = self.files.keys().filter(|path| get_area(path) == area);
        let directories =
            BTreeSet::from_iter(directories.map(|path| get_directory(path).to_owned()));
        let mut directory = directories.into_iter().choose(&mut self.generator).unwrap();
        if directory.matches('/').count() < 3 && self.generator.random_bool(0.15) {
            directory = self.generate_word(&format!("{directory}/matter"));
        }
        let name = match old_path.filter(|_| self.generator.random_bool(0.7)) {
            Some(path) => path.rsplit('/').next().unwrap(),
            None if self.generator.random_bool(0.2) => {
                COMMON_NAMES.choose(&mut self.generator).unwrap()
            }
            None => "",
        };
        let path = format!("{directory}/{name}");
        match !name.is_empty() && self.used_paths.insert(path.clone()) {
            true => path,
            false => {
                let path = self.generate_word(&format!("{directory}/file"));
                self.used_paths.insert(path.clone());
                path
            }
        }
    }

    fn rename_file(&mut self, old_path: &str, new_path: String) {
        println!("move {old_path} to {new_path}");
        move_path(&self.cluster, &self.get_local_path(old_path), &self.get_local_path(&new_path));
        let file = self.files.remove(old_path).unwrap();
        self.insert_file(new_path, File { is_changed: true, ..file });
    }

    /// Writes new text, in place or, as office programs do, into a new file that replaces the old one.
    fn rewrite_file(&mut self, path: String, is_in_place: bool) {
        let content = self.generate_word("body");
        println!("write {content} to {path}");
        if !is_in_place {
            fs::remove_file(self.cluster.get_path(&self.get_local_path(&path))).unwrap();
        }
        let file = self.files[&path].clone();
        self.write_file(path, File { content, ..file });
    }

    fn count_equal_files(&self, content: &str) -> usize {
        let is_equal = |file: &&File| {
            file.content == content || file.stored_content.as_deref() == Some(content)
        };
        self.files.values().filter(is_equal).count()
            + self.removed_contents.iter().filter(|removed| *removed == content).count()
    }

    /// Of equal files that change on one day, any may get another's document, with its tags.
    fn forget_tags_of_equal_files(&mut self, content: &str) {
        if self.count_equal_files(content) > 1 {
            let equal_files =
                self.files.values_mut().filter(|file| file.content == content && file.is_changed);
            equal_files.for_each(|file| file.labels.retain(|label| !label.starts_with("tag:")));
        }
    }

    fn delete_stored_file(&mut self, path: &str) -> Option<()> {
        // After a rename of its directory, the document still has the old path.
        (self.documents.get(path)?.content == self.files[path].content).then_some(())?;
        println!("delete {path}");
        run_commands(&self.cluster, &[&format!("delete d/{path}")]);
        let file = self.files.get_mut(path).unwrap();
        (file.is_deleted, file.stored_content) = (true, None);
        Some(())
    }

    fn write_copy(&mut self, path: &str, file: File) {
        let new_path = self.choose_new_path(Some(path));
        println!("copy {path} to {new_path}");
        // The rule of another client replaces the label.
        let mut labels = self.walled_contents[&file.content].clone();
        labels.retain(|_| !new_path.starts_with("clients/"));
        let content = file.content.clone();
        self.write_file(new_path, File { labels, stored_content: None, ..file });
        self.forget_tags_of_equal_files(&content);
    }
}

pub(super) fn create_file(model: &mut Model) -> Option<()> {
    let (path, content) = (model.choose_new_path(None), model.generate_word("body"));
    println!("create {path} with {content}");
    model.write_file(path, File { content, ..File::default() });
    Some(())
}

fn edit_file(model: &mut Model) -> Option<()> {
    let (path, _) = model.choose_file(|file| !file.is_deleted)?;
    let is_in_place = model.generator.random_bool(0.5);
    model.rewrite_file(path, is_in_place);
    Some(())
}

fn move_file(model: &mut Model) -> Option<()> {
    let (path, file) = model.choose_file(|_| true)?;
    let new_path = model.choose_new_path(Some(&path));
    model.rename_file(&path, new_path);
    model.forget_tags_of_equal_files(&file.content);
    Some(())
}

fn copy_file(model: &mut Model) -> Option<()> {
    let (path, file) = model.choose_file(|file| !file.is_deleted)?;
    model.write_copy(&path, file);
    Some(())
}

fn rename_directory(model: &mut Model) -> Option<()> {
    let directories = model.files.keys().map(|path| get_directory(path).to_owned());
    let directories =
        BTreeSet::from_iter(directories.filter(|directory| *directory != get_area(directory)));
    let old = directories.into_iter().choose(&mut model.generator)?;
    let new = model.generate_word(&format!("{}/matter", get_directory(&old)));
    println!("rename {old} to {new}");
    move_path(&model.cluster, &model.get_local_path(&old), &model.get_local_path(&new));
    for path in Vec::from_iter(model.files.keys().cloned()) {
        if let Some(rest) = path.strip_prefix(&format!("{old}/")) {
            let mut file = model.files.remove(&path).unwrap();
            // Edited and moved text is new, unless the rename is recognized.
            if file.stored_content.as_ref() != Some(&file.content) {
                file.labels.retain(|label| !label.starts_with("tag:"));
            }
            model.used_paths.insert(format!("{new}/{rest}"));
            model.insert_file(format!("{new}/{rest}"), File { is_changed: true, ..file });
        }
    }
    Some(())
}

/// Renames a file, and saves its next version at its path.
fn keep_backup(model: &mut Model) -> Option<()> {
    let (path, file) = model.choose_file(|file| !file.is_deleted)?;
    let backup_path = model.generate_word(&format!("{path}.bak"));
    model.rename_file(&path, backup_path);
    model.forget_tags_of_equal_files(&file.content);
    let content = model.generate_word("body");
    model.write_file(path, File { content, ..file });
    Some(())
}

fn swap_files(model: &mut Model) -> Option<()> {
    let (first, file) = model.choose_file(|file| !file.is_deleted)?;
    let (second, other) =
        model.choose_file(|other| !other.is_deleted && other.content != file.content)?;
    (model.may_move(&first, &get_area(&second)) && model.may_move(&second, &get_area(&first)))
        .then_some(())?;
    for (old, new) in [(&first, "shared/swap"), (&second, &*first)] {
        move_path(&model.cluster, &model.get_local_path(old), &model.get_local_path(new));
    }
    move_path(&model.cluster, &model.get_local_path("shared/swap"), &model.get_local_path(&second));
    println!("swap {first} and {second}");
    for (path, file) in [(second, file), (first, other)] {
        let content = file.content.clone();
        model.insert_file(path, File { is_changed: true, ..file });
        model.forget_tags_of_equal_files(&content);
    }
    Some(())
}

fn label_document(model: &mut Model) -> Option<()> {
    let (path, file) = model.choose_file(|file| !file.is_deleted)?;
    let is_walled = model.crosses_walls
        && model.generator.random_bool(0.2)
        && model.count_equal_files(&file.content) == 1;
    let label = if is_walled { WALLED_LABELS[0].to_owned() } else { model.generate_word("tag:") };
    println!("label {path} with {label}");
    run_commands(&model.cluster, &[&format!("label d/{path} --add {label}")]);
    if is_walled {
        model.walled_contents.get_mut(&file.content).unwrap().insert(label.clone());
    }
    model.files.get_mut(&path).unwrap().labels.insert(label);
    Some(())
}

fn delete_document(model: &mut Model) -> Option<()> {
    let (path, file) = model.choose_file(|file| !file.is_deleted)?;
    (model.count_equal_files(&file.content) == 1).then_some(())?;
    model.delete_stored_file(&path)
}

fn delete_duplicate(model: &mut Model) -> Option<()> {
    let (path, file) = model.choose_file(|file| !file.is_deleted)?;
    // A copy without a document is rightly skipped.
    model
        .files
        .values()
        .all(|other| {
            other.content != file.content
                || other.stored_content.as_ref() == Some(&file.content)
                || other.is_deleted
        })
        .then_some(())?;
    model.delete_stored_file(&path)
}

fn remove_file(model: &mut Model) -> Option<()> {
    let (path, file) = model.choose_file(|_| true)?;
    println!("remove {path}");
    fs::remove_file(model.cluster.get_path(&model.get_local_path(&path))).unwrap();
    model.files.remove(&path);
    model.removed_contents.extend(file.stored_content);
    Some(())
}

/// The file keeps its name. Under a new name and a new birth time, nothing relates it to the old one.
fn move_and_edit_file(model: &mut Model) -> Option<()> {
    let (path, file) = model.choose_file(|_| true)?;
    (model.count_equal_files(&file.content) == 1).then_some(())?;
    let new_path = format!("{}/{}", model.choose_area(), path.rsplit('/').next().unwrap());
    model.used_paths.insert(new_path.clone()).then_some(())?;
    model.rename_file(&path, new_path.clone());
    let file = model.files.get_mut(&new_path).unwrap();
    file.labels.retain(|label| !label.starts_with("tag:"));
    model.removed_contents.extend(file.stored_content.take());
    let is_in_place = model.generator.random_bool(0.5);
    model.rewrite_file(new_path, is_in_place);
    Some(())
}

fn overwrite_file(model: &mut Model) -> Option<()> {
    let (path, file) = model.choose_file(|_| true)?;
    let (target_path, target) = model.choose_file(|other| other.content != file.content)?;
    model.removed_contents.extend(target.stored_content);
    model.rename_file(&path, target_path);
    model.forget_tags_of_equal_files(&file.content);
    Some(())
}

fn edit_deleted_file(model: &mut Model) -> Option<()> {
    let (path, _) = model.choose_file(|file| file.is_deleted)?;
    model.rewrite_file(path, false);
    Some(())
}

fn copy_deleted_file(model: &mut Model) -> Option<()> {
    let (path, file) = model.choose_file(|file| file.is_deleted)?;
    model.write_copy(&path, file);
    Some(())
}
