//! The file of a deleted document is skipped or fails, wherever it and its copies go, until someone stores it.

use std::fs;

use crate::drives::{
    create_writer, format_connection_options, move_path, run_commands, start_with_files,
    write_files,
};
use crate::harness::Cluster;
use crate::sync_evidence::{interrupt_after_first_upload, wait_for_new_birth_time};

const SYNC: &str = "add d --sync --delete";

/// Starts with the file `d/a`, which has the text `terms` and whose document is deleted.
fn start_with_deleted_file() -> Cluster {
    let cluster = start_with_files(&["d/b", "d/fixed", "d/sub/fixed"]);
    wait_for_new_birth_time();
    cluster.write_file("d/a", "terms");
    run_commands(&cluster, &[SYNC, "delete d/a"]);
    cluster
}

#[track_caller]
fn assert_refusal(cluster: &Cluster, expected: &[&str], stored_ids: &[&str]) {
    for _ in 0..2 {
        cluster.run_command(SYNC).assert_failure(expected);
        assert_eq!(cluster.search_ids("terms"), stored_ids);
    }
}

#[track_caller]
fn assert_skipped(cluster: &Cluster, path: &str, stored_ids: &[&str]) {
    for _ in 0..2 {
        let output = cluster.run_command(SYNC);
        assert!(
            output.succeeded && output.stderr.contains(&format!("skipped: {path}:")),
            "{}",
            output.stderr
        );
        assert_eq!(cluster.search_ids("terms"), stored_ids);
    }
}

/// Gives `path` a new inode and a new birth time, as a restore does.
fn restore_file(cluster: &Cluster, path: &str) {
    fs::copy(cluster.get_path(path), cluster.get_path("outside")).unwrap();
    move_path(cluster, "outside", path);
}

#[test]
fn file_is_skipped_after_moves_restores_copies_and_an_absence() {
    let cluster = start_with_deleted_file();
    move_path(&cluster, "d/a", "d/sub/moved");
    assert_skipped(&cluster, "d/sub/moved", &[]);
    restore_file(&cluster, "d/sub/moved");
    move_path(&cluster, "d/sub/moved", "d/restored");
    assert_skipped(&cluster, "d/restored", &[]);
    cluster.write_file("d/a", "terms");
    assert_skipped(&cluster, "d/a", &[]);
    ["d/a", "d/restored"].iter().for_each(|path| fs::remove_file(cluster.get_path(path)).unwrap());
    run_commands(&cluster, &[SYNC, "compact"]);
    cluster.write_file("other/returned", "terms");
    run_commands(&cluster, &["add other --sync"]);
    assert!(cluster.search_ids("terms").is_empty());
}

#[test]
fn deleted_bytes_at_the_path_of_a_document_fail_until_either_advice() {
    for (command, expected_ids) in [("add d/b", &["d/b"][..]), ("delete d/b", &[])] {
        let cluster = start_with_deleted_file();
        match expected_ids.is_empty() {
            true => move_path(&cluster, "d/a", "d/b"),
            false => cluster.write_file("d/b", "terms"),
        }
        assert_refusal(&cluster, &[&format!("`sealdex {command}`")], &[]);
        assert_eq!(cluster.search_ids("lease"), ["d/b", "d/fixed", "d/sub/fixed"]);
        run_commands(&cluster, &[command, SYNC]);
        assert_eq!(cluster.search_ids("terms"), expected_ids);
        assert_eq!(cluster.search_ids("lease"), ["d/fixed", "d/sub/fixed"]);
    }
}

#[test]
fn deleted_file_takes_the_path_of_a_moved_document() {
    let cluster = start_with_deleted_file();
    move_path(&cluster, "d/b", "d/c");
    move_path(&cluster, "d/a", "d/b");
    assert_skipped(&cluster, "d/b", &[]);
    assert_eq!(cluster.search_ids("lease"), ["d/c", "d/fixed", "d/sub/fixed"]);
}

#[test]
fn deleted_file_that_returns_to_its_reused_path_fails() {
    let cluster = start_with_deleted_file();
    move_path(&cluster, "d/a", "d/moved");
    cluster.write_file("d/a", "memo");
    assert_refusal(
        &cluster,
        &["failed: d/a: it may be an edited version", "skipped: d/moved"],
        &[],
    );
    run_commands(&cluster, &["add d/a", SYNC]);
    move_path(&cluster, "d/moved", "d/a");
    assert_refusal(&cluster, &["d/a: it now has the bytes of a deleted document"], &[]);
}

#[test]
fn edited_version_fails_until_it_is_stored_or_skipped() {
    for (path, is_in_place) in [("d/a", false), ("d/sub/a", false), ("d/renamed", true)] {
        let cluster = start_with_deleted_file();
        if is_in_place && cluster.get_path("d/a").metadata().unwrap().created().is_err() {
            continue;
        }
        move_path(&cluster, "d/a", path);
        cluster.write_file(path, "amended terms");
        if !is_in_place {
            restore_file(&cluster, path);
        }
        assert_refusal(&cluster, &[&format!("`sealdex add {path} --skip`")], &[]);
        run_commands(&cluster, &[&format!("add {path} --skip")]);
        cluster.write_file(path, "final terms");
        assert_skipped(&cluster, path, &[]);
        run_commands(&cluster, &[&format!("add {path}"), SYNC]);
        assert_eq!(cluster.search_ids("terms"), [path]);
        cluster.run_command(&format!("add {path} --skip")).assert_failure(&["it has a document"]);
    }
}

#[test]
fn copy_of_a_reused_form_fails_until_copies_are_allowed() {
    let cluster = start_with_deleted_file();
    cluster.write_file("d/form", "terms");
    run_commands(&cluster, &["add d/form"]);
    cluster.write_file("d/first", "terms");
    assert_refusal(&cluster, &["failed: d/first", "\"d/form\"", "--allow-copies"], &["d/form"]);
    run_commands(&cluster, &["add d/first --allow-copies"]);
    cluster.write_file("d/first", "filled in");
    run_commands(&cluster, &[SYNC]);
    cluster.write_file("d/second", "terms");
    move_path(&cluster, "d/a", "d/sub/a");
    assert_skipped(&cluster, "d/sub/a", &["d/form", "d/second"]);
}

#[test]
fn copy_that_a_hold_would_cover_fails() {
    let cluster = start_with_deleted_file();
    run_commands(&cluster, &["add d/sub -k matter:7", "hold create h matter:7"]);
    cluster.write_file("d/sub/exhibit", "terms");
    assert_refusal(
        &cluster,
        &["failed: d/sub/exhibit", "would get the walled or held label matter:7"],
        &[],
    );
}

#[test]
fn stored_duplicate_and_deleted_file_move_independently() {
    let cluster = start_with_deleted_file();
    cluster.write_file("d/form", "terms");
    run_commands(&cluster, &["add d/form"]);
    move_path(&cluster, "d/a", "d/sub/a");
    move_path(&cluster, "d/form", "d/sub/form");
    ["d/sub/a", "d/sub/form"].iter().for_each(|path| restore_file(&cluster, path));
    assert_skipped(&cluster, "d/sub/a", &["d/sub/form"]);

    // Neither birth times nor paths tell which is which.
    move_path(&cluster, "d/sub/a", "d/sub/x");
    move_path(&cluster, "d/sub/form", "d/sub/y");
    ["d/sub/x", "d/sub/y"].iter().for_each(|path| restore_file(&cluster, path));
    let commands = ["add d/sub/x --skip", "add d/sub/y --moved-from d/sub/form"];
    assert_refusal(&cluster, &commands, &["d/sub/form"]);
    run_commands(&cluster, &commands);
    assert_skipped(&cluster, "d/sub/x", &["d/sub/y"]);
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
    assert_skipped(&cluster, "d/closed", &[]);
}

#[test]
fn moved_file_is_not_skipped_after_a_writer_has_missed_its_hidden_document() {
    let cluster = start_with_files(&["d/fixed"]);
    let writer = create_writer(&cluster, "writer --deny client:acme");
    cluster.write_file("d/a", "terms");
    run_commands(
        &cluster,
        &[SYNC, "label d/a --add client:acme", "wall set w --deny client:acme --person ann"],
    );
    move_path(&cluster, "d/a", "d/moved");
    cluster.write_file("d/a", "terms");
    let command = format!("add d/a --allow-missing-labels {writer}");
    cluster.run_command(&command).assert_failure(&["failed: d/a"]);
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("terms client:acme"), ["d/a", "d/moved"]);
}

#[test]
fn outcome_of_an_interrupted_command_is_exact_for_another_key_after_a_move_and_a_restore() {
    let cluster = start_with_files(&["d/open/a", "d/open/b"]);
    let writer = create_writer(&cluster, "nightly");
    interrupt_after_first_upload(&cluster, "add d");
    run_commands(&cluster, &["delete d/open/a", "backup all.backup"]);
    move_path(&cluster, "d/open", "d/closed");
    write_files(&cluster, &["d/new"]);

    let key_path = cluster.get_path(".local/share/sealdex/local/master.key");
    let restored =
        Cluster::start_with_options(&format!("--servers 3 --master-key {}", key_path.display()));
    let options = format_connection_options(&restored);
    run_commands(&cluster, &[&format!("restore all.backup {options}")]);
    for (target, options) in [(&cluster, writer), (&restored, options)] {
        run_commands(&cluster, &[&format!("{SYNC} {options}")]);
        assert_eq!(target.search_ids("lease"), ["d/closed/b", "d/new"]);
    }
}

#[test]
fn refused_version_also_fails_as_a_copy_and_after_a_move() {
    let cluster = start_with_deleted_file();
    ["d/a", "d/copy"].iter().for_each(|path| cluster.write_file(path, "amended terms"));
    restore_file(&cluster, "d/a");
    assert_refusal(&cluster, &["failed: d/a", "failed: d/copy"], &[]);
    for (old, new) in [("d/a", "d/sub/x"), ("d/copy", "d/sub/y")] {
        move_path(&cluster, old, new);
        restore_file(&cluster, new);
    }
    assert_refusal(&cluster, &["failed: d/sub/x", "failed: d/sub/y"], &[]);
    run_commands(&cluster, &["add d/sub/x --skip", "add d/sub/y"]);
    assert_skipped(&cluster, "d/sub/x", &["d/sub/y"]);
}
