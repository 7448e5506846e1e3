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
    assert_eq!(cluster.search_ids("lease").len(), 6);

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
    move_path(&cluster, "d/copy", "d/a");
    cluster.run_command(SYNC).assert_failure(&["failed: d/copy", "`sealdex add d/a`"]);
    assert_eq!(cluster.search_ids("matter:1"), ["d/copy"]);
    run_commands(&cluster, &["add d/a", SYNC]);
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
    run_with_action(&cluster, SYNC, "GET", || move_path(&cluster, "unlisted", "d/b"))
        .assert_failure(&["failed: d/b", "has moved from \"d/a\""]);
    run_commands(&cluster, &[SYNC]);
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
    run_with_action(&cluster, SYNC, "PUT", || run_commands(&cluster, &[relabel]));
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("state:new"), ["d/edited", "d/moved2", "d/reused", "d/reused2"]);
    assert!(cluster.search_ids("state:old").is_empty());
}

#[test]
fn label_changes_on_both_documents_of_a_moved_file_are_kept() {
    let cluster = start_with_files(&["d/other", "d/a"]);
    run_commands(&cluster, &[SYNC, "label d/a --add tag:1 --add tag:2 --add matter:7"]);
    run_commands(&cluster, &["hold create h matter:7"]);
    move_path(&cluster, "d/a", "d/b");
    let changes = ["label d/a --add tag:3 --remove tag:1", "label d/b --add tag:4 --remove tag:2"];
    run_commands(&cluster, &["add d --sync", changes[0], changes[1]]);
    // A hold's label is removed from the old document so that it can be deleted.
    run_commands(
        &cluster,
        &["hold release h", "label d/a --remove matter:7", "hold create i matter:7"],
    );
    move_path(&cluster, "d/b", "d/c");
    cluster.run_command(SYNC).assert_failure(&["deleted: d/a", "failed: d/b"]);
    assert_eq!(cluster.search_ids("tag:3 tag:4 matter:7 -tag:1 -tag:2"), ["d/b", "d/c"]);
}

#[test]
fn moved_file_keeps_its_labels_if_an_upload_fails() {
    let cluster = start_with_files(&["d/a", "d/left", "d/right"]);
    run_commands(&cluster, &[SYNC, "label d/a --add matter:1", "label d/left --add matter:2"]);
    for (old, new) in [("a", "old"), ("left", "t"), ("right", "left"), ("t", "right")] {
        move_path(&cluster, &format!("d/{old}"), &format!("d/{new}"));
    }
    cluster.write_file("d/a", "second draft");
    let is_lost = |request: &str| {
        request.starts_with("PUT") && ["old ", "right "].iter().any(|id| request.contains(id))
    };
    run_through_proxy(&cluster, SYNC, |request| !is_lost(request))
        .assert_failure(&["failed: d/old", "failed: d/right"]);
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("matter:1"), ["d/a", "d/old"]);
    assert_eq!(cluster.search_ids("matter:2"), ["d/left", "d/right"]);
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
fn deleted_id_stays_deleted_if_its_file_has_another_id() {
    let cluster = start_with_files(&["d/a"]);
    run_commands(&cluster, &["add ./d", SYNC, "delete d/a", SYNC]);
    assert_eq!(cluster.search_ids("lease"), ["./d/a"]);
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
    run_in_directory(&cluster, "d", "add . --sync --delete");
    assert_eq!(cluster.search_ids("lease"), ["./a", "./held", "./new", "./readme", "./scan"]);
}

#[test]
fn either_id_of_a_file_stays_deleted() {
    let cluster = start_with_files(&["d/2024/a", "d/2024/b", "d/c"]);
    symlink("2024", cluster.get_path("d/current")).unwrap();
    run_commands(&cluster, &[SYNC, "add ./d/c", "delete d/current/a d/2024/b d/c", SYNC]);
    assert_eq!(cluster.search_ids("lease"), ["./d/c", "d/2024/a", "d/current/b"]);
}

#[test]
fn file_in_a_linked_mount_point_does_not_end_the_refusal() {
    let cluster = start_with_files(&["d/readme", "v/a", "v/b"]);
    symlink("../v", cluster.get_path("d/m")).unwrap();
    run_commands(&cluster, &[SYNC]);
    move_path(&cluster, "v", "unmounted");
    write_files(&cluster, &["v/linked", "v/direct", "v/today/scan"]);
    run_commands(&cluster, &["add d/m/linked", "add v/direct", "add d/m/today"]);
    for _ in 0..2 {
        cluster.run_command(SYNC).assert_failure(&["d/m/\" has lost all", "--expected-count 2"]);
    }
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
fn label_changes_do_not_reach_another_existing_file() {
    let cluster = start_with_files(&["d/other", "d/form", "d/restored", "d/stale"]);
    run_commands(&cluster, &[SYNC, "label d/form d/restored d/stale --add state:open"]);
    for name in ["form", "restored", "stale"] {
        move_path(&cluster, &format!("d/{name}"), &format!("d/beta/{name}"));
    }
    cluster.write_file("d/acme/form", "lease d/form");
    run_commands(&cluster, &["add d --sync"]);
    write_files(&cluster, &["d/restored"]);
    let relabel = "label d/acme/form d/restored d/stale --remove state:open --add state:closed";
    run_commands(&cluster, &["add d --sync", relabel]);
    ["d/acme/form", "d/restored"].iter().for_each(|path| cluster.write_file(path, *path));
    run_commands(&cluster, &["add d --sync"]);
    let expected = ["d/beta/form", "d/beta/restored", "d/beta/stale", "d/form"];
    assert_eq!(cluster.search_ids("state:open -state:closed"), expected);
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("state:open -state:closed"), expected[..2]);
}
