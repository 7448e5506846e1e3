//! A delete stays with its file, whatever happens at its old and its new path, until that file is stored again.

use std::fs;
use std::os::unix::fs::symlink;

use crate::drives::{create_writer, move_path, run_commands, start_with_files};
use crate::harness::Cluster;
use crate::sync_evidence::{interrupt_after_first_upload, set_modification_time};

const SYNC: &str = "add d --sync --delete";

/// All these files have the same bytes and the same modification time.
fn write_copy(cluster: &Cluster, path: &str) {
    cluster.write_file(path, "terms");
    set_modification_time(cluster, path, 1);
}

/// Starts with the file `d/a`, whose document is deleted.
fn start_with_deleted_file() -> Cluster {
    let cluster = start_with_files(&["d/b", "d/fixed", "d/sub/fixed"]);
    write_copy(&cluster, "d/a");
    run_commands(&cluster, &[SYNC, "delete d/a"]);
    cluster
}

#[track_caller]
fn assert_refusal(cluster: &Cluster, expected: &str) {
    for _ in 0..2 {
        cluster.run_command(SYNC).assert_failure(&[expected]);
        assert!(cluster.search_ids("terms").is_empty());
    }
}

/// Gives `path` a new inode, as a restore does.
fn replace_with_copy(cluster: &Cluster, path: &str) {
    write_copy(cluster, "outside");
    move_path(cluster, "outside", path);
}

/// Checks that `path` fails beside the documents `other_ids`, and that both advised commands end that.
#[track_caller]
fn assert_doubt_until_advice(cluster: &Cluster, path: &str, other_ids: &[&str]) {
    for _ in 0..2 {
        cluster.run_command(SYNC).assert_failure(&[&format!("{path}: it is either a new copy")]);
        assert_eq!(cluster.search_ids("terms"), other_ids);
    }
    run_commands(cluster, &[&format!("add {path}"), SYNC]);
    assert_eq!(cluster.search_ids("terms"), [other_ids, &[path]].concat());
    run_commands(cluster, &[&format!("delete {path}"), SYNC]);
    move_path(cluster, path, "d/closed");
    run_commands(cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("terms"), other_ids);
}

#[test]
fn deleted_file_at_the_path_of_a_document_is_refused() {
    for (command, expected_ids) in [("add d/b", &["d/b"][..]), ("delete d/b", &[])] {
        let cluster = start_with_deleted_file();
        move_path(&cluster, "d/b", "d/c");
        move_path(&cluster, "d/a", "d/b");
        assert_refusal(&cluster, &format!("`sealdex {command}`"));
        assert_eq!(cluster.search_ids("lease"), ["d/b", "d/c", "d/fixed", "d/sub/fixed"]);
        run_commands(&cluster, &[command, SYNC]);
        assert_eq!(cluster.search_ids("terms"), expected_ids);
        assert_eq!(cluster.search_ids("lease"), ["d/c", "d/fixed", "d/sub/fixed"]);
    }
}

#[test]
fn copy_of_a_deleted_file_replaces_a_document() {
    for deleted_path in ["d/a", "d/moved"] {
        let cluster = start_with_deleted_file();
        move_path(&cluster, "d/a", deleted_path);
        write_copy(&cluster, "d/b");
        run_commands(&cluster, &[SYNC]);
        assert_eq!(cluster.search_ids("terms"), ["d/b"]);
    }
}

#[test]
fn deleted_file_of_an_interrupted_command_is_refused_at_the_path_of_a_document() {
    let cluster = start_with_files(&["d/b", "d/fixed"]);
    run_commands(&cluster, &[SYNC]);
    write_copy(&cluster, "d/a");
    cluster.write_file("d/new", "memo");
    interrupt_after_first_upload(&cluster, SYNC);
    run_commands(&cluster, &["delete d/a"]);
    move_path(&cluster, "d/a", "d/b");
    assert_refusal(&cluster, "d/b: an interrupted command may have stored it at another path");
}

#[test]
fn deleted_file_that_returns_to_its_reused_path_is_refused() {
    for is_interrupted in [false, true] {
        let cluster = start_with_deleted_file();
        move_path(&cluster, "d/a", "d/moved");
        cluster.write_file("d/a", "memo");
        cluster.write_file("d/new", "letter");
        match is_interrupted {
            true => interrupt_after_first_upload(&cluster, SYNC),
            false => run_commands(&cluster, &[SYNC]),
        }
        move_path(&cluster, "d/moved", "d/a");
        assert_refusal(&cluster, "d/a: it has returned");
    }
}

#[test]
fn moved_file_stays_deleted_if_a_copy_is_stored_at_its_old_path() {
    let cluster = start_with_deleted_file();
    move_path(&cluster, "d/a", "d/moved");
    write_copy(&cluster, "d/a");
    run_commands(&cluster, &["add d/a"]);
    assert_doubt_until_advice(&cluster, "d/moved", &["d/a"]);
}

#[test]
fn skipped_file_stays_skipped_if_the_same_command_stores_a_copy_at_its_old_path() {
    let cluster = start_with_deleted_file();
    move_path(&cluster, "d/a", "d/moved");
    cluster.write_file("d/a", "memo");
    run_commands(&cluster, &[SYNC]);
    cluster.write_file("d/a", "terms");
    run_commands(&cluster, &[SYNC, SYNC]);
    assert_eq!(cluster.search_ids("terms"), ["d/a"]);
}

#[test]
fn moved_file_is_stored_if_a_copy_at_its_old_path_gets_a_second_id() {
    let cluster = start_with_files(&["d/fixed"]);
    write_copy(&cluster, "d/a");
    run_commands(&cluster, &[SYNC]);
    move_path(&cluster, "d/a", "d/moved");
    write_copy(&cluster, "d/a");
    run_commands(&cluster, &["add ./d/a", SYNC]);
    assert_eq!(cluster.search_ids("terms"), ["./d/a", "d/a", "d/moved"]);
}

#[test]
fn moved_file_is_not_skipped_after_a_writer_has_missed_its_hidden_document() {
    let cluster = start_with_files(&["d/fixed"]);
    let writer = create_writer(&cluster, "writer --deny client:acme");
    write_copy(&cluster, "d/a");
    run_commands(&cluster, &[SYNC, "label d/a --add client:acme"]);
    move_path(&cluster, "d/a", "d/moved");
    write_copy(&cluster, "d/a");
    let command = format!("add d/a --allow-missing-labels {writer}");
    cluster.run_command(&command).assert_failure(&["failed: d/a"]);
    cluster.run_command(SYNC).assert_failure(&["failed: d/moved"]);
    run_commands(&cluster, &["add d/moved -k client:acme", SYNC]);
    assert_eq!(cluster.search_ids("terms"), ["d/a", "d/moved"]);
}

#[test]
fn deleted_file_on_another_volume_is_refused_after_a_copy_to_its_old_path() {
    let cluster = start_with_deleted_file();
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    symlink(volume.path(), cluster.get_path("d/archive")).unwrap();
    write_copy(&cluster, "d/archive/a");
    fs::remove_file(cluster.get_path("d/a")).unwrap();
    write_copy(&cluster, "d/a");
    assert_refusal(&cluster, "d/archive/a: it is either a new copy");
}

#[test]
fn file_that_was_stored_again_after_its_delete_is_stored_after_an_absence() {
    let cluster = start_with_deleted_file();
    move_path(&cluster, "d/a", "d/sub/a");
    run_commands(&cluster, &[SYNC, "add d/sub/a"]);
    move_path(&cluster, "d/sub/a", "outside");
    run_commands(&cluster, &["add d/sub --sync --delete"]);
    move_path(&cluster, "outside", "d/returned");
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("terms"), ["d/returned"]);

    run_commands(&cluster, &["delete d/returned"]);
    move_path(&cluster, "d/returned", "d/closed");
    run_commands(&cluster, &[SYNC]);
    assert!(cluster.search_ids("terms").is_empty());
}

#[test]
fn copy_of_a_deleted_file_that_was_added_after_a_move_is_stored() {
    let cluster = start_with_deleted_file();
    move_path(&cluster, "d/a", "d/moved");
    run_commands(&cluster, &["add d/moved", "delete d/moved"]);
    write_copy(&cluster, "d/copy");
    fs::remove_file(cluster.get_path("d/moved")).unwrap();
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("terms"), ["d/copy"]);
}

#[test]
fn new_inode_is_a_move_only_on_another_volume() {
    let cluster = start_with_deleted_file();
    write_copy(&cluster, "d/copy");
    fs::remove_file(cluster.get_path("d/a")).unwrap();
    assert_refusal(&cluster, "d/copy: it is either a new copy");

    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    symlink(volume.path(), cluster.get_path("d/archive")).unwrap();
    write_copy(&cluster, "d/archive/a");
    fs::remove_file(cluster.get_path("d/copy")).unwrap();
    run_commands(&cluster, &[SYNC]);
    assert!(cluster.search_ids("terms").is_empty());
}

#[test]
fn new_inode_at_the_path_of_a_skipped_file_is_refused() {
    for other_ids in [&[][..], &["d/copy"]] {
        let cluster = start_with_deleted_file();
        move_path(&cluster, "d/a", "d/moved");
        other_ids.iter().for_each(|path| write_copy(&cluster, path));
        run_commands(&cluster, &[SYNC]);
        replace_with_copy(&cluster, "d/moved");
        assert_doubt_until_advice(&cluster, "d/moved", other_ids);
    }
}

#[test]
fn restored_deleted_file_does_not_return_after_a_rename() {
    let cluster = start_with_deleted_file();
    move_path(&cluster, "d/a", "d/moved");
    write_copy(&cluster, "d/copy");
    run_commands(&cluster, &[SYNC]);
    replace_with_copy(&cluster, "d/moved");
    cluster.run_command(SYNC).assert_failure(&["failed: d/moved"]);
    move_path(&cluster, "d/moved", "d/renamed");
    assert_doubt_until_advice(&cluster, "d/renamed", &["d/copy"]);
}

#[test]
fn restored_deleted_file_does_not_continue_the_document_of_an_equal_file() {
    let cluster = start_with_deleted_file();
    move_path(&cluster, "d/a", "d/sub/copy");
    write_copy(&cluster, "d/copy");
    run_commands(&cluster, &[SYNC]);
    move_path(&cluster, "d/copy", "d/form");
    run_commands(&cluster, &["add d --sync"]);
    ["d/form", "d/sub/copy"].iter().for_each(|path| replace_with_copy(&cluster, path));
    cluster.run_command(SYNC).assert_failure(&["d/sub/copy: it is either a new copy"]);
    assert_eq!(cluster.search_ids("terms"), ["d/copy", "d/form"]);
}

#[test]
fn copy_of_a_stored_file_is_stored_after_the_restore_of_an_equal_deleted_file() {
    let cluster = start_with_deleted_file();
    write_copy(&cluster, "d/form");
    run_commands(&cluster, &[SYNC]);
    replace_with_copy(&cluster, "d/a");
    run_commands(&cluster, &[SYNC]);
    write_copy(&cluster, "d/copy");
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("terms"), ["d/copy", "d/form"]);
}

#[test]
fn file_that_was_edited_under_another_spelling_stays_deleted_after_a_move() {
    let cluster = start_with_files(&["d/fixed", "v/fixed", "v/a"]);
    symlink("../v", cluster.get_path("d/link")).unwrap();
    run_commands(&cluster, &["add d/link"]);
    write_copy(&cluster, "v/a");
    run_commands(&cluster, &[SYNC, "delete d/link/a"]);
    move_path(&cluster, "v/a", "v/moved");
    run_commands(&cluster, &[SYNC]);
    assert!(cluster.search_ids("terms").is_empty());
}

#[test]
fn returning_link_of_a_deleted_file_is_refused() {
    let cluster = start_with_files(&["d/fixed"]);
    write_copy(&cluster, "d/a");
    fs::hard_link(cluster.get_path("d/a"), cluster.get_path("d/link")).unwrap();
    run_commands(&cluster, &[SYNC, "delete d/link"]);
    fs::remove_file(cluster.get_path("d/link")).unwrap();
    move_path(&cluster, "d/a", "outside");
    run_commands(&cluster, &[SYNC]);
    move_path(&cluster, "outside", "d/a");
    assert_refusal(&cluster, "d/a: it has returned");
}
