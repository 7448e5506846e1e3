//! Steps of several commands, each of which starts from a synchronized drive.

use std::fs;
use std::os::unix::fs::symlink;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{File, Model};
use crate::drives::{move_path, run_commands, write_files};
use crate::harness::Cluster;

pub(super) const STEPS: [fn(&mut Model); 4] =
    [archive_file, delete_one_of_two_ids, lose_mount, relabel_one_copy];

const MOUNTED_IDS: [&str; 2] = ["d/scans/first", "d/scans/second"];

pub(super) fn create_directories(cluster: &Cluster) {
    write_files(
        cluster,
        &["d/years/2024/fixed", "v/inbox/fixed", "v/scans/first", "v/scans/second"],
    );
    symlink("2024", cluster.get_path("d/years/current")).unwrap();
    symlink("../../v/inbox", cluster.get_path("d/years/inbox")).unwrap();
    symlink("../v/scans", cluster.get_path("d/scans")).unwrap();
}

/// Stores a file of a link's target by a path outside the drive, and removes that file.
fn archive_file(model: &mut Model) {
    let path = model.generate_word("v/inbox/archived");
    write_files(&model.cluster, &[&path]);
    run_commands(&model.cluster, &[&format!("add {path}")]);
    fs::remove_file(model.cluster.get_path(&path)).unwrap();
    model.expected_ids.insert(path, true);
}

fn delete_one_of_two_ids(model: &mut Model) {
    let name = model.generate_word("memo");
    let ids = ["2024", "current"].map(|directory| format!("d/years/{directory}/{name}"));
    write_files(&model.cluster, &[&ids[0]]);
    model.synchronize_completely();
    let deleted_id = ids.choose(&mut model.generator).unwrap();
    run_commands(&model.cluster, &[&format!("delete {deleted_id}")]);
    model.expected_ids.extend(ids.iter().map(|id| (id.clone(), id != deleted_id)));
}

/// Other jobs store files under the empty mount point, until the mount returns.
fn lose_mount(model: &mut Model) {
    model.expected_ids.extend(MOUNTED_IDS.map(|id| (id.to_owned(), true)));
    move_path(&model.cluster, "v/scans", "unmounted");
    fs::create_dir(model.cluster.get_path("v/scans")).unwrap();
    let directory = model.generate_word("d/scans/day");
    write_files(&model.cluster, &[&format!("{directory}/fixed")]);
    run_commands(&model.cluster, &[&format!("add {directory}")]);
    let mut previous_path = None;
    for _ in 0..3 {
        let path = model.generate_word(&format!("{directory}/scan"));
        write_files(&model.cluster, &[&path]);
        if let Some(previous_path) = previous_path.replace(model.cluster.get_path(&path)) {
            fs::remove_file(previous_path).unwrap();
        }
        let command = match model.generator.random_bool(0.5) {
            true => format!("add {path}"),
            false => format!("add {directory} --sync --delete"),
        };
        run_commands(&model.cluster, &[&command]);
        model.run_synchronization("--delete", usize::MAX).assert_failure(&["has lost all"]);
    }
    fs::remove_dir_all(model.cluster.get_path("v/scans")).unwrap();
    move_path(&model.cluster, "unmounted", "v/scans");
    let is_mounted = |id: &String| MOUNTED_IDS.contains(&&**id);
    let mut ids = model.cluster.search_ids("scans");
    ids.retain(|id| !is_mounted(id));
    run_commands(&model.cluster, &[&format!("delete {}", ids.join(" "))]);
}

/// A moved file gets a copy at its old path or at a third one, which is relabeled and edited.
fn relabel_one_copy(model: &mut Model) {
    let content = model.generate_word("body");
    let [original, moved, third] = ["d/open/form"; 3].map(|prefix| model.generate_word(prefix));
    let build_file = |content: &str| File { content: content.to_owned(), ..File::default() };
    model.copied_contents.insert(content.clone());
    model.write_file(original.clone(), build_file(&content));
    model.synchronize_completely();
    model.remove_file(&original);
    model.write_file(moved.clone(), build_file(&content));
    model.run_synchronization("", usize::MAX).assert_success();
    let copy = if model.generator.random_bool(0.5) { original } else { third };
    model.write_file(copy.clone(), build_file(&content));
    model.run_synchronization("", usize::MAX).assert_success();

    let (label, edited_content) = (model.generate_word("tag:"), model.generate_word("body"));
    run_commands(&model.cluster, &[&format!("label {copy} --add {label}")]);
    model.write_file(copy.clone(), build_file(&edited_content));
    for (path, is_present) in [(copy, true), (moved, false)] {
        model.files.get_mut(&path).unwrap().expected_labels.insert(label.clone(), is_present);
    }
    model.synchronize_completely();
}
