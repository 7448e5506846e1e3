//! What people do to the drive and to the documents during a day.
//!
//! A file changes once a day, so that no change produces one of the pairs of histories that leave
//! equal observations, unless it states which outcome is expected.

use std::collections::BTreeSet;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::store::{Content, WALLED_LABEL};
use super::world::{BirthTimes, File, MOUNT_POINT, RULE_DIRECTORY, World};

pub(super) struct Day<'a> {
    pub world: &'a mut World,
    pub generator: SmallRng,
}

/// Returns `None` if no file suits it.
pub(super) type Change = fn(&mut Day) -> Option<()>;

/// These need no decision.
pub(super) const ORDINARY_CHANGES: &[Change] = &[
    create_file,
    edit_file,
    move_file,
    copy_file,
    swap_files,
    renumber_files,
    keep_backup,
    rename_directory,
    rotate_mailbox,
    grow_and_move_mailbox,
];

pub(super) const EVENTFUL_CHANGES: &[Change] = &[
    remove_file,
    overwrite_file,
    edit_and_swap_files,
    edit_and_move_file,
    replace_by_namesake,
    compact_mailbox,
    unmount_directory,
    edit_deleted_file,
    insert_file,
    keep_renamed_version,
    edit_to_former_content,
    edit_behind_copy,
    rename_failed_file,
];

/// These happen in the morning.
pub(super) const DOCUMENT_CHANGES: &[Change] =
    &[label_document, label_document, label_message, wall_document, delete_document];

fn get_directory(path: &str) -> &str {
    &path[..=path.find('/').unwrap()]
}

impl Day<'_> {
    fn generate_number(&mut self) -> u32 {
        self.world.counter += 1;
        self.world.counter
    }

    fn generate_birth_time(&mut self) -> u64 {
        match self.world.birth_times {
            BirthTimes::Distinct => self.generate_number().into(),
            BirthTimes::Colliding => self.world.day + 1,
            BirthTimes::Absent => 0,
        }
    }

    fn generate_file(&mut self, is_mailbox: bool) -> File {
        let content =
            Content { words: (0..3).map(|_| self.generate_number()).collect(), is_mailbox };
        let (birth_time, modification_time) = (self.generate_birth_time(), self.generate_number());
        File { content, birth_time, modification_time, ..File::default() }
    }

    fn generate_path(&mut self, directory: &str) -> String {
        format!("{directory}file{}", self.generate_number())
    }

    fn choose_directory(&mut self) -> String {
        let existing = self.world.files.keys().map(|path| get_directory(path));
        let mut directories = BTreeSet::from_iter(existing.chain([MOUNT_POINT, RULE_DIRECTORY]));
        directories.retain(|name| *name != MOUNT_POINT || self.world.unmounted_files.is_empty());
        let new_directory = format!("directory{}/", self.world.counter);
        directories.extend((directories.len() < 4).then_some(&*new_directory));
        directories.into_iter().choose(&mut self.generator).unwrap().to_owned()
    }

    fn choose_new_path(&mut self) -> String {
        let directory = self.choose_directory();
        self.generate_path(&directory)
    }

    /// Chooses a file that has not changed today, and whose bytes no other file has or had today.
    fn choose_file(&mut self, predicate: impl Fn(&str, &File) -> bool) -> Option<(String, File)> {
        let World { files, store, unmounted_files, .. } = &*self.world;
        let is_unique = |path: &String, file: &File| {
            let others =
                files.iter().chain(unmounted_files).map(|(path, other)| (path, &other.content));
            let stored = store.documents.iter().map(|(id, other)| (id, &other.content));
            others.chain(stored).all(|(other, content)| other == path || *content != file.content)
        };
        let candidates = files.iter().filter(|(path, file)| {
            !file.is_changed && predicate(path, file) && is_unique(path, file)
        });
        candidates.choose(&mut self.generator).map(|(path, file)| (path.clone(), file.clone()))
    }

    fn choose_stored_file(&mut self, is_mailbox: bool) -> Option<(String, File)> {
        self.choose_file(|_, file| !file.is_deleted && file.content.is_mailbox == is_mailbox)
    }

    fn append_word(&mut self, mut file: File) -> File {
        file.content.words.push(self.generate_number());
        File { modification_time: self.generate_number(), ..file }
    }

    /// Writes `file`, which may also get `other_labels`.
    fn write_file(&mut self, path: &str, file: File, other_labels: &BTreeSet<String>) {
        let world = &mut *self.world;
        world.log.push(format!("write {path}: {:?}, born {}", file.content, file.birth_time));
        // A document moves before it gets its new content.
        for content in [&file.content].into_iter().chain(file.stored.iter().map(|(_, old)| old)) {
            let allowed = world.allowed_labels.entry(content.clone()).or_default();
            allowed.extend(file.labels.iter().chain(other_labels).cloned());
        }
        if file.is_deleted {
            world.deleted_contents.insert(file.content.clone());
        } else if file.labels.contains(WALLED_LABEL) {
            world.walled_contents.insert(file.content.clone());
        }
        world.files.insert(path.to_owned(), File { is_changed: true, has_failed: false, ..file });
    }

    fn take_file(&mut self, path: &str) -> File {
        self.world.log.push(format!("remove {path}"));
        self.world.files.remove(path).unwrap()
    }

    fn rename_file(&mut self, old_path: &str, new_path: &str) {
        let file = self.take_file(old_path);
        self.write_file(new_path, file, &BTreeSet::new());
    }

    /// Creates a file at the path that `former` has left. It may be the next version of that one.
    fn reuse_path(&mut self, path: &str, former: &File) {
        let file = self.generate_file(former.content.is_mailbox);
        self.write_file(path, file, &former.labels);
    }

    fn write_copy(&mut self, file: &File, path: &str) {
        let labels = file.labels.iter().filter(|label| *label == WALLED_LABEL).cloned().collect();
        let (content, is_deleted) = (file.content.clone(), file.is_deleted);
        let copy = File { content, labels, is_deleted, ..self.generate_file(false) };
        self.write_file(path, copy, &file.labels);
    }
}

pub(super) fn create_file(day: &mut Day) -> Option<()> {
    let (path, is_mailbox) = (day.choose_new_path(), day.generator.random_bool(0.35));
    let file = day.generate_file(is_mailbox);
    day.write_file(&path, file, &BTreeSet::new());
    Some(())
}

/// In place, or through a temporary file.
fn rewrite_file(day: &mut Day, path: &str, mut file: File) {
    if day.generator.random() {
        file.birth_time = day.generate_birth_time();
    }
    let file = day.append_word(file);
    day.write_file(path, file, &BTreeSet::new());
}

fn edit_file(day: &mut Day) -> Option<()> {
    let (path, file) = day.choose_file(|_, file| !file.is_deleted)?;
    rewrite_file(day, &path, file);
    Some(())
}

fn edit_deleted_file(day: &mut Day) -> Option<()> {
    let (path, file) = day.choose_file(|_, file| file.is_deleted)?;
    rewrite_file(day, &path, file);
    Some(())
}

fn move_file(day: &mut Day) -> Option<()> {
    let ((path, _), new_path) = (day.choose_file(|_, _| true)?, day.choose_new_path());
    day.rename_file(&path, &new_path);
    Some(())
}

fn copy_file(day: &mut Day) -> Option<()> {
    let ((_, file), new_path) = (day.choose_file(|_, _| true)?, day.choose_new_path());
    day.write_copy(&file, &new_path);
    Some(())
}

fn swap_files(day: &mut Day) -> Option<()> {
    let (first, _) = day.choose_file(|_, file| !file.is_deleted)?;
    let (second, _) = day.choose_file(|path, file| !file.is_deleted && path != first)?;
    let file = day.take_file(&first);
    day.rename_file(&second, &first);
    day.write_file(&second, file, &BTreeSet::new());
    Some(())
}

/// Each file of a directory takes the name of the next. Returns the first, with its former path.
fn shift_files(day: &mut Day, is_mailbox: bool) -> Option<(String, File)> {
    let (mut path, mut file) = day.choose_stored_file(is_mailbox)?;
    let directory = get_directory(&path).to_owned();
    let new_path = day.generate_path(&directory);
    day.rename_file(&path, &new_path);
    while let Some(previous) = day.choose_file(|other, file| {
        other.starts_with(&directory) && !file.is_deleted && file.content.is_mailbox == is_mailbox
    }) {
        day.rename_file(&previous.0, &path);
        (path, file) = previous;
    }
    Some((path, file))
}

/// A new file may take the name of the first, if that is a mailbox or has no label.
fn renumber_files(day: &mut Day) -> Option<()> {
    let is_mailbox = day.generator.random();
    let (path, file) = shift_files(day, is_mailbox)?;
    if (is_mailbox || file.labels.is_empty()) && day.generator.random() {
        day.reuse_path(&path, &file);
    }
    Some(())
}

/// The new first file of a series gets no label of the former one, unless that is now its backup.
fn insert_file(day: &mut Day) -> Option<()> {
    let ((path, former), file) = (shift_files(day, false)?, day.generate_file(false));
    let has_backup = day.world.files.keys().any(|other| other.starts_with(&format!("{path}-")));
    day.write_file(&path, file, &if has_backup { former.labels } else { BTreeSet::new() });
    Some(())
}

/// A file is edited to the text that another one loses on the same day, and gets none of its labels.
fn edit_to_former_content(day: &mut Day) -> Option<()> {
    let is_suitable = |file: &File| {
        !file.is_deleted && !file.content.is_mailbox && !file.labels.contains(WALLED_LABEL)
    };
    (day.world.birth_times == BirthTimes::Distinct).then_some(())?;
    let (path, file) = day.choose_file(|_, file| is_suitable(file))?;
    let (other_path, other) = day.choose_file(|own, file| {
        // A file that is named after it would be its backup.
        !path.starts_with(own) && own.starts_with(get_directory(&path)) && is_suitable(file)
    })?;
    let (content, unrelated_labels) = (other.content.clone(), &other.labels - &file.labels);
    let modification_time = day.generate_number();
    let file = File { content, modification_time, unrelated_labels, ..file };
    day.write_file(&path, file, &BTreeSet::new());
    rewrite_file(day, &other_path, other);
    Some(())
}

/// A deleted file is renamed and edited in place, and a copy of its former bytes takes its path.
fn edit_behind_copy(day: &mut Day) -> Option<()> {
    (day.world.birth_times == BirthTimes::Distinct).then_some(())?;
    let (path, file) = day.choose_file(|_, file| file.is_deleted)?;
    let (new_path, edited) =
        (day.generate_path(get_directory(&path)), day.append_word(file.clone()));
    day.write_file(&new_path, edited, &BTreeSet::new());
    day.write_copy(&file, &path);
    Some(())
}

/// Renames a file, and saves its next version at its path.
fn keep_backup(day: &mut Day) -> Option<()> {
    let (path, file) = day.choose_stored_file(false)?;
    let backup_path = format!("{path}-backup{}", day.generate_number());
    save_with_backup(day, &path, &backup_path, file);
    Some(())
}

/// Like [`keep_backup`], with a name that does not show which file the backup belongs to.
fn keep_renamed_version(day: &mut Day) -> Option<()> {
    let (path, file) = day.choose_stored_file(false)?;
    let backup_path = day.generate_path(get_directory(&path));
    save_with_backup(day, &path, &backup_path, file);
    Some(())
}

fn save_with_backup(day: &mut Day, path: &str, backup_path: &str, file: File) {
    day.rename_file(path, backup_path);
    let file = File { birth_time: day.generate_birth_time(), ..day.append_word(file) };
    day.write_file(path, file, &BTreeSet::new());
}

/// Also edits one of its files, if two others identify the directory.
fn rename_directory(day: &mut Day) -> Option<()> {
    let directory = day.choose_directory();
    let is_inside = |path: &&String| path.starts_with(&directory);
    let paths = Vec::from_iter(day.world.files.keys().filter(is_inside).cloned());
    let is_settled = paths.iter().all(|path| day.choose_file(|other, _| other == path).is_some())
        && day.world.store.documents.keys().filter(is_inside).all(|id| paths.contains(id));
    (is_settled && ![MOUNT_POINT, RULE_DIRECTORY].contains(&&*directory)).then_some(())?;
    let new_directory = format!("directory{}/", day.generate_number());
    for (index, path) in paths.iter().enumerate() {
        let (file, new_path) = (day.take_file(path), path.replace(&directory, &new_directory));
        match index == 2 && !file.is_deleted {
            true => rewrite_file(day, &new_path, file),
            false => day.write_file(&new_path, file, &BTreeSet::new()),
        }
    }
    Some(())
}

/// The mailbox may have grown, and may take the place of an earlier generation.
fn rotate_mailbox(day: &mut Day) -> Option<()> {
    let (path, mut file) = day.choose_stored_file(true)?;
    let directory = get_directory(&path);
    let is_earlier = |other: &str, earlier: &File| {
        other != path
            && other.starts_with(directory)
            && earlier.content.is_mailbox
            && !earlier.is_deleted
            && earlier.content.words[0] != file.content.words[0]
    };
    let earlier = day.choose_file(is_earlier).filter(|_| day.generator.random());
    let (new_path, earlier) =
        earlier.unwrap_or_else(|| (day.generate_path(directory), File::default()));
    if day.generator.random() {
        file = day.append_word(file);
    }
    day.write_file(&new_path, file.clone(), &earlier.labels);
    day.reuse_path(&path, &file);
    Some(())
}

fn grow_and_move_mailbox(day: &mut Day) -> Option<()> {
    let (path, _) = day.choose_stored_file(true)?;
    let (file, new_path) = (day.take_file(&path), day.generate_path(get_directory(&path)));
    let file = day.append_word(file);
    day.write_file(&new_path, file, &BTreeSet::new());
    Some(())
}

fn remove_file(day: &mut Day) -> Option<()> {
    let (path, _) = day.choose_file(|_, _| true)?;
    day.take_file(&path);
    Some(())
}

fn overwrite_file(day: &mut Day) -> Option<()> {
    let (path, file) = day.choose_file(|_, _| true)?;
    let (target_path, target) = day.choose_file(|other, target| {
        other != path && !target.is_deleted && target.content.is_mailbox == file.content.is_mailbox
    })?;
    day.take_file(&path);
    day.write_file(&target_path, file, &target.labels);
    Some(())
}

/// The edited file keeps only its wall, and neither gets a label of the other.
fn edit_and_swap_files(day: &mut Day) -> Option<()> {
    (day.world.birth_times == BirthTimes::Distinct).then_some(())?;
    let (first, former) = day.choose_stored_file(false)?;
    let (second, _) = day.choose_file(|path, file| {
        path != first
            && path.starts_with(get_directory(&first))
            && !file.is_deleted
            && !file.content.is_mailbox
    })?;
    day.rename_file(&second, &first);
    let mut file = day.append_word(former.clone());
    file.labels.retain(|label| label == WALLED_LABEL);
    file.stored = file.stored.filter(|_| !file.labels.is_empty());
    day.write_file(&second, file, &former.labels);
    Some(())
}

/// In place. Under a new name it keeps only its wall, and a new file may take its path.
fn edit_and_move_file(day: &mut Day) -> Option<()> {
    (day.world.birth_times != BirthTimes::Absent).then_some(())?;
    let ((path, former), directory) = (day.choose_stored_file(false)?, day.choose_directory());
    let mut file = day.append_word(former.clone());
    let mut new_path = path.replace(get_directory(&path), &directory);
    let is_renamed = day.world.files.contains_key(&new_path) || day.generator.random();
    day.take_file(&path);
    if is_renamed {
        new_path = day.generate_path(get_directory(&path));
        file.labels.retain(|label| label == WALLED_LABEL);
        file.stored = file.stored.filter(|_| !file.labels.is_empty());
        if day.generator.random() {
            day.reuse_path(&path, &former);
        }
    }
    day.write_file(&new_path, file, &former.labels);
    Some(())
}

/// A file leaves the drive, and an unrelated one with its name and its birth time arrives.
fn replace_by_namesake(day: &mut Day) -> Option<()> {
    let ((path, former), directory) =
        (day.choose_file(|_, file| !file.is_deleted)?, day.choose_directory());
    let new_path = path.replace(get_directory(&path), &directory);
    (!day.world.files.contains_key(&new_path)
        && !day.world.store.documents.contains_key(&new_path))
    .then_some(())?;
    day.take_file(&path);
    let file =
        File { birth_time: former.birth_time, ..day.generate_file(former.content.is_mailbox) };
    day.write_file(&new_path, file, &BTreeSet::new());
    Some(())
}

/// A mail program removes the last message, and keeps the former file as a backup.
fn compact_mailbox(day: &mut Day) -> Option<()> {
    let (path, mut file) = day.choose_file(|_, file| {
        file.content.is_mailbox && !file.is_deleted && file.content.words.len() > 2
    })?;
    let (content, birth_time) = (file.content.clone(), file.birth_time);
    file.labeled_messages.remove(&file.content.words.pop()?);
    // With the bytes of another file, it would be that one.
    (!day.world.allowed_labels.contains_key(&file.content)).then_some(())?;
    let backup = File { content, birth_time, ..day.generate_file(true) };
    let backup_path = day.generate_path(get_directory(&path));
    day.write_file(&backup_path, backup, &file.labels);
    (file.birth_time, file.modification_time) = (day.generate_birth_time(), day.generate_number());
    day.write_file(&path, file, &BTreeSet::new());
    Some(())
}

/// Files may have been copied out before, and programs write into the empty mount point.
fn unmount_directory(day: &mut Day) -> Option<()> {
    let is_inside = |path: &&String| path.starts_with(MOUNT_POINT);
    let paths = Vec::from_iter(day.world.files.keys().filter(is_inside).cloned());
    let stored_paths = Vec::from_iter(day.world.store.documents.keys().filter(is_inside).cloned());
    let is_settled = paths.iter().all(|path| day.choose_file(|other, _| other == path).is_some());
    // No file can leave a volume with its birth time, as those of this model do.
    let has_moved = |file: &File| file.is_changed && file.is_deleted;
    (is_settled
        && !day.world.files.values().any(has_moved)
        && !paths.is_empty()
        && paths == stored_paths)
        .then_some(())?;
    for path in &paths {
        let file = day.take_file(path);
        day.world.unmounted_files.insert(path.clone(), file);
    }
    for (index, path) in paths.iter().enumerate() {
        let file = day.world.unmounted_files[path].clone();
        // Plain files that are all recreated look like edits.
        let may_recreate = file.content.is_mailbox || index == 0 && paths.len() > 2;
        match day.generator.random_range(0..3) {
            0 if may_recreate => day.reuse_path(path, &file),
            1 => {
                let copy_path = day.generate_path(RULE_DIRECTORY);
                day.write_copy(&file, &copy_path);
            }
            _ => {}
        }
    }
    Some(())
}

/// Only the record of its failure relates it to its document, so it keeps only its wall or its deletion.
fn rename_failed_file(day: &mut Day) -> Option<()> {
    let is_protected = |file: &File| file.is_deleted || file.labels.contains(WALLED_LABEL);
    let failed = day.world.files.iter().filter(|(_, file)| file.has_failed && is_protected(file));
    let path = failed.map(|(path, _)| path.clone()).choose(&mut day.generator)?;
    let (mut file, new_path) = (day.take_file(&path), day.generate_path(get_directory(&path)));
    file.labels.retain(|label| label == WALLED_LABEL);
    day.write_file(&new_path, File { stored: None, ..file }, &BTreeSet::new());
    Some(())
}

fn add_label(day: &mut Day, path: &str, label: &str) {
    day.world.log.push(format!("label {path} {label}"));
    day.world.store.add_label(path, label);
    let mut file = day.world.files[path].clone();
    file.labels.insert(label.to_owned());
    day.write_file(path, file, &BTreeSet::new());
    day.world.files.get_mut(path).unwrap().is_changed = false;
}

fn label_document(day: &mut Day) -> Option<()> {
    let (path, _) = day.choose_file(|_, file| !file.is_deleted)?;
    let label = format!("tag{}", day.generate_number());
    add_label(day, &path, &label);
    Some(())
}

fn wall_document(day: &mut Day) -> Option<()> {
    let (path, file) = day.choose_stored_file(false)?;
    (!file.labels.contains(WALLED_LABEL)).then(|| add_label(day, &path, WALLED_LABEL))
}

pub(super) fn hold_document(day: &mut Day) -> Option<()> {
    let (path, _) = day.choose_file(|_, file| !file.is_deleted)?;
    day.world.log.push(format!("hold {path}"));
    day.world.store.documents.get_mut(&path)?.is_held = true;
    Some(())
}

fn label_message(day: &mut Day) -> Option<()> {
    let (path, _) = day.choose_stored_file(true)?;
    let members = &mut day.world.store.documents.get_mut(&path)?.members;
    let (word, is_labeled) = members.iter_mut().choose(&mut day.generator)?;
    *is_labeled = true;
    day.world.log.push(format!("label the message {word} of {path}"));
    day.world.files.get_mut(&path)?.labeled_messages.insert(*word);
    Some(())
}

/// Deletes a plain file's document, or the second message of a mailbox wherever it is stored.
fn delete_document(day: &mut Day) -> Option<()> {
    let (path, file) = day.choose_file(|_, file| !file.is_deleted)?;
    let World { store, files, log, deleted_contents, .. } = &mut *day.world;
    log.push(format!("delete in {path}"));
    if file.content.is_mailbox {
        let word = file.content.words[1];
        store.deleted_messages.insert(word);
        for document in store.documents.values_mut() {
            document.deleted_members.extend(document.members.remove(&word).map(|_| word));
        }
        files.values_mut().for_each(|file| _ = file.labeled_messages.remove(&word));
    } else {
        store.documents.remove(&path);
        deleted_contents.insert(file.content.clone());
        files.insert(path, File { is_deleted: true, stored: None, ..file });
    }
    Some(())
}
