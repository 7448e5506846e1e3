//! `add --sync --delete` loses no document and no label of a file that exists.

use std::fs;
use std::os::unix::fs::symlink;

use crate::drives::{move_path, run_commands, start_with_files, write_files};
use crate::harness::{Cluster, capture_output};
use crate::request_proxy::{run_through_proxy, run_with_action};

const SYNC: &str = "add d --sync --delete";

#[track_caller]
fn run_in_directory(cluster: &Cluster, directory: &str, arguments: &str) {
    let mut command = cluster.build_command(arguments);
    capture_output(command.current_dir(cluster.get_path(directory))).assert_success();
}

#[test]
fn file_in_an_empty_mount_point_does_not_end_the_refusal() {
    let cluster = start_with_files(&["d/readme", "d/m/a", "d/m/b", "d/m/.DS_Store"]);
    run_commands(&cluster, &[SYNC]);
    move_path(&cluster, "d/m", "unmounted");
    cluster.write_file("d/m/.DS_Store", "of the mount point");
    write_files(&cluster, &["d/m/single", "d/m/today/scan", "d/m/nightly"]);
    run_commands(&cluster, &["add d/m/single", "add d/m/today"]);
    for _ in 0..2 {
        cluster.run_command(SYNC).assert_failure(&["d/m/\" has lost all", "--expected-count 2"]);
    }
    assert_eq!(cluster.search_ids("lease").len(), 7);

    run_commands(&cluster, &[&format!("{SYNC} --expected-count 2")]);
    fs::remove_file(cluster.get_path("d/m/single")).unwrap();
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("lease"), ["d/m/nightly", "d/m/today/scan", "d/readme"]);
}

#[test]
fn file_keeps_its_document_when_its_id_had_another_source() {
    let cluster = start_with_files(&["closed/a", "open/b", "open/moved"]);
    ["closed/equal", "open/equal"].iter().for_each(|path| cluster.write_file(path, "form"));
    let synchronize = || {
        for directory in ["closed", "open"] {
            run_in_directory(&cluster, directory, "add . --sync --delete");
        }
    };
    synchronize();
    run_commands(&cluster, &["label ./moved --add matter:1"]);
    move_path(&cluster, "open/moved", "closed/moved");
    fs::remove_file(cluster.get_path("closed/equal")).unwrap();
    synchronize();
    assert_eq!(cluster.search_ids("matter:1"), ["./moved"]);
    assert_eq!(cluster.search_ids("form"), ["./equal"]);

    cluster.write_file("closed/equal", "form");
    synchronize();
    run_commands(&cluster, &["delete ./equal"]);
    synchronize();
    assert!(cluster.search_ids("form").is_empty());
}

#[test]
fn rename_onto_the_path_of_a_deleted_duplicate_keeps_the_document() {
    let cluster = start_with_files(&["d/other", "d/a"]);
    cluster.write_file("d/copy", "lease d/a");
    run_commands(&cluster, &[SYNC, "label d/copy --add matter:1", "delete d/a"]);
    // As between two volumes, the move keeps no birth time.
    cluster.write_file("outside", "lease d/a");
    move_path(&cluster, "outside", "d/a");
    fs::remove_file(cluster.get_path("d/copy")).unwrap();
    for _ in 0..2 {
        cluster.run_command(SYNC).assert_failure(&["`sealdex add d/a --moved-from d/copy`"]);
        assert_eq!(cluster.search_ids("matter:1"), ["d/copy"]);
    }
    run_commands(&cluster, &["add d/a --moved-from d/copy", SYNC]);
    assert_eq!(cluster.search_ids("matter:1"), ["d/a"]);
}

#[test]
fn file_that_returns_with_earlier_bytes_is_stored() {
    let cluster = start_with_files(&["d/other", "d/a"]);
    run_commands(&cluster, &[SYNC]);
    cluster.write_file("d/a", "amended");
    run_commands(&cluster, &["add d/a"]);
    fs::remove_file(cluster.get_path("d/a")).unwrap();
    run_commands(&cluster, &[SYNC]);
    write_files(&cluster, &["d/a"]);
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("lease"), ["d/a", "d/other"]);
}

#[test]
fn file_that_the_listing_missed_keeps_its_labels() {
    let cluster = start_with_files(&["d/other", "d/a"]);
    run_commands(&cluster, &[SYNC, "label d/a --add matter:1"]);
    // The listing sees it at neither path, as it does if the file moves to a listed directory.
    move_path(&cluster, "d/a", "unlisted");
    let return_file = || move_path(&cluster, "unlisted", "d/b");
    run_with_action(&cluster, SYNC, "POST /v1/file-entries/find", return_file).assert_success();
    assert_eq!(cluster.search_ids("matter:1"), ["d/b"]);
}

#[test]
fn label_changes_during_a_command_are_kept() {
    let cluster = start_with_files(&["d/other", "d/edited", "d/moved", "d/reused"]);
    run_commands(&cluster, &[SYNC, "label d/edited d/moved d/reused --add state:old"]);
    move_path(&cluster, "d/moved", "d/moved2");
    move_path(&cluster, "d/reused", "d/reused2");
    cluster.write_file("d/edited", "amended");
    cluster.write_file("d/reused", "another");
    let relabel = "label d/edited d/moved d/reused --remove state:old --add state:new";
    run_with_action(&cluster, SYNC, "PUT", || run_commands(&cluster, &[relabel])).assert_success();
    assert_eq!(cluster.search_ids("state:new"), ["d/edited", "d/moved2", "d/reused", "d/reused2"]);
    assert!(cluster.search_ids("state:old").is_empty());
}

#[test]
fn moved_file_keeps_its_labels_if_an_upload_fails() {
    let cluster = start_with_files(&["d/a", "d/left", "d/right"]);
    run_commands(&cluster, &[SYNC, "label d/a --add matter:1", "label d/left --add matter:2"]);
    for (old, new) in [("a", "a.old"), ("left", "t"), ("right", "left"), ("t", "right")] {
        move_path(&cluster, &format!("d/{old}"), &format!("d/{new}"));
    }
    cluster.write_file("d/a", "second draft");
    run_through_proxy(&cluster, SYNC, |request| {
        !(request.starts_with("PUT") && request.contains("old "))
    })
    .assert_failure(&["failed: d/a.old", "failed: d/a:"]);
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("matter:1"), ["d/a", "d/a.old"]);
    assert_eq!(cluster.search_ids("matter:2"), ["d/right"]);
}

#[test]
fn equal_files_that_move_together_keep_their_own_labels() {
    let cluster = start_with_files(&["d/other"]);
    ["d/new/a/terms", "d/new/b/terms"].iter().for_each(|path| cluster.write_file(path, "terms"));
    run_commands(&cluster, &[SYNC, "label d/new/a/terms --add matter:1"]);
    run_commands(&cluster, &["label d/new/b/terms --add matter:2"]);
    run_commands(&cluster, &["wall set w --deny matter:1 --person ann"]);
    move_path(&cluster, "d/new", "d/old");
    run_commands(&cluster, &[&format!("{SYNC} --expected-count 2")]);
    assert_eq!(cluster.search_ids("matter:1"), ["d/old/a/terms"]);
    assert_eq!(cluster.search_ids("matter:2"), ["d/old/b/terms"]);
}

#[test]
fn linked_directory_has_one_state_through_either_root() {
    let cluster = start_with_files(&["d/other", "v/deleted", "v/vanished", "v/edited"]);
    symlink("../v", cluster.get_path("d/hr")).unwrap();
    run_commands(&cluster, &["add d/hr -k team:hr", "delete d/hr/deleted"]);
    fs::remove_file(cluster.get_path("v/vanished")).unwrap();
    write_files(&cluster, &["v/nightly"]);
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("team:hr"), ["d/hr/edited", "d/hr/nightly"]);
    for (path, command) in [("v/edited", SYNC), ("v/nightly", "add d/hr --sync")] {
        cluster.write_file(path, format!("amended {path}"));
        run_commands(&cluster, &[command]);
    }
    assert_eq!(cluster.search_ids("amended"), ["d/hr/edited", "d/hr/nightly"]);
}

#[test]
fn file_whose_path_is_now_a_directory_has_vanished() {
    let cluster = start_with_files(&["d/other", "d/minutes"]);
    run_commands(&cluster, &[SYNC, "label d/minutes --add matter:1"]);
    move_path(&cluster, "d/minutes", "t");
    move_path(&cluster, "t", "d/minutes/2026");
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("matter:1"), ["d/minutes/2026"]);
}

#[test]
fn new_link_deletes_no_document_of_its_target() {
    let cluster = start_with_files(&["d/a", "d/b", "inbox/readme", "inbox/scan", "inbox/held"]);
    run_in_directory(&cluster, "d", "add .");
    run_in_directory(&cluster, "inbox", "add .");
    run_commands(&cluster, &["label ./held --add matter:7", "hold create h matter:7"]);
    for path in ["d/b", "inbox/scan", "inbox/held"] {
        fs::remove_file(cluster.get_path(path)).unwrap();
    }
    write_files(&cluster, &["d/new"]);
    symlink("../inbox", cluster.get_path("d/link")).unwrap();
    fs::remove_file(cluster.get_path("inbox/readme")).unwrap();
    run_in_directory(&cluster, "d", "add . --sync --delete --public");
    assert_eq!(cluster.search_ids("lease"), ["./a", "./held", "./new", "./readme", "./scan"]);
}

#[test]
fn file_has_one_id_through_every_link_and_spelling() {
    let cluster = start_with_files(&["d/2024/a", "d/2024/b", "d/c"]);
    symlink("2024", cluster.get_path("d/current")).unwrap();
    run_commands(&cluster, &[SYNC, "add ./d/c", "add d/current"]);
    assert_eq!(cluster.search_ids("lease"), ["d/2024/a", "d/2024/b", "d/c"]);
    run_commands(&cluster, &["delete d/2024/b d/c", SYNC, "add ./d/current --sync"]);
    assert_eq!(cluster.search_ids("lease"), ["d/2024/a"]);
}

#[test]
fn file_in_a_linked_mount_point_does_not_end_the_refusal() {
    let cluster = start_with_files(&["d/readme", "v/a", "v/b"]);
    symlink("../v", cluster.get_path("d/m")).unwrap();
    run_commands(&cluster, &[SYNC]);
    move_path(&cluster, "v", "unmounted");
    write_files(&cluster, &["v/linked", "v/direct", "v/today/scan"]);
    for command in ["add d/m/linked", "add v/direct", "add d/m/today", SYNC, SYNC] {
        cluster.run_command(command).assert_failure(&["v/ has no marker"]);
    }
    assert_eq!(cluster.search_ids("lease"), ["d/m/a", "d/m/b", "d/readme"]);
}

#[test]
fn synchronization_of_a_subdirectory_does_not_end_the_refusal() {
    let cluster = start_with_files(&["d/readme", "d/m/a", "d/m/b"]);
    run_commands(&cluster, &[SYNC]);
    move_path(&cluster, "d/m", "unmounted");
    write_files(&cluster, &["d/m/today/first", "d/m/today/second.tmp"]);
    let expected = ["d/m/\" has lost all", "--expected-count 2"];
    cluster.run_command(SYNC).assert_failure(&expected);
    move_path(&cluster, "d/m/today/second.tmp", "d/m/today/second");
    run_commands(&cluster, &["add d/m/today --sync --delete"]);
    write_files(&cluster, &["d/m/today/third"]);
    run_commands(&cluster, &["add d/m/today --sync --delete"]);
    cluster.run_command(SYNC).assert_failure(&expected);
    // All files of the subdirectory are replaced, and its own job confirms that.
    fs::remove_dir_all(cluster.get_path("d/m/today")).unwrap();
    write_files(&cluster, &["d/m/today/fourth"]);
    run_commands(&cluster, &["add d/m/today --sync --delete --expected-count 3"]);
    cluster.run_command(SYNC).assert_failure(&expected);
}

#[test]
fn failed_file_keeps_only_the_documents_that_may_be_its_own() {
    let cluster = start_with_files(&["d/fixed", "d/acme/terms", "d/acme/fixed", "d/removed"]);
    run_commands(&cluster, &[SYNC, "label d/acme/terms --add client:acme"]);
    run_commands(&cluster, &["wall set w --deny client:acme --person ann"]);
    cluster.write_file("d/terms", "amended");
    ["d/acme/terms", "d/removed"]
        .iter()
        .for_each(|path| fs::remove_file(cluster.get_path(path)).unwrap());
    for _ in 0..2 {
        cluster.run_command(SYNC).assert_failure(&["failed: d/terms", "vanished: d/acme/terms"]);
        assert_eq!(cluster.search_ids("lease"), ["d/acme/fixed", "d/acme/terms", "d/fixed"]);
    }
    run_commands(&cluster, &["add d/terms --moved-from d/acme/terms", SYNC]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/terms"]);
    assert_eq!(cluster.search_ids("amended"), ["d/terms"]);
}

#[test]
fn unreadable_path_stops_every_deletion() {
    let cluster = start_with_files(&["d/fixed", "d/a"]);
    run_commands(&cluster, &[SYNC]);
    fs::remove_file(cluster.get_path("d/a")).unwrap();
    symlink("../unmounted", cluster.get_path("d/archive")).unwrap();
    cluster.run_command(SYNC).assert_failure(&["failed: d/archive", "could not be read"]);
    assert_eq!(cluster.search_ids("lease"), ["d/a", "d/fixed"]);
}
