//! What `add` knows about a file whose path, document or command is gone.

use std::fs;
use std::os::unix::fs::symlink;

use crate::drives::{create_writer, move_path, run_commands, start_with_files, write_files};
use crate::harness::Cluster;
use crate::request_proxy::{run_through_proxy, run_with_action};

const SET_WALL: &str = "wall set w --deny client:acme --person ann";

/// Loses every request after the first upload, so that the command cannot record it.
pub fn interrupt_after_first_upload(cluster: &Cluster, arguments: &str) {
    let mut has_uploaded = false;
    let output = run_through_proxy(cluster, &format!("{arguments} --jobs 1"), |request| {
        let is_forwarded = !has_uploaded;
        has_uploaded |= request.starts_with("PUT");
        is_forwarded
    });
    output.assert_failure(&["stopped after 1 of"]);
}

/// File systems take birth times from a clock that advances every few milliseconds.
pub fn wait_for_new_birth_time() {
    std::thread::sleep(std::time::Duration::from_millis(25));
}

pub fn set_modification_time(cluster: &Cluster, path: &str, seconds: u64) {
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(seconds);
    fs::File::open(cluster.get_path(path)).unwrap().set_modified(time).unwrap();
}

#[test]
fn document_of_an_interrupted_command_stays_deleted() {
    // A new label makes the repeated upload a different request.
    for options in ["", "-k year:2020"] {
        let cluster = start_with_files(&["d/a", "d/b"]);
        interrupt_after_first_upload(&cluster, "add d");
        run_commands(&cluster, &["delete d/a"]);
        for _ in 0..2 {
            let output = cluster.run_command(&format!("add d --sync --delete {options}"));
            assert!(
                output.succeeded && output.stderr.contains("skipped: d/a"),
                "{}",
                output.stderr
            );
            assert_eq!(cluster.search_ids("lease"), ["d/b"]);
        }
        run_commands(&cluster, &["add d"]);
        assert_eq!(cluster.search_ids("lease"), ["d/a", "d/b"]);
    }
}

#[test]
fn file_of_an_interrupted_command_is_stored_when_it_returns() {
    let cluster = start_with_files(&["d/a", "d/b"]);
    interrupt_after_first_upload(&cluster, "add d");
    move_path(&cluster, "d/a", "outside");
    run_commands(&cluster, &["add d --sync --delete --expected-count 1"]);
    move_path(&cluster, "outside", "d/a");
    run_commands(&cluster, &["add d --sync --delete"]);
    assert_eq!(cluster.search_ids("lease"), ["d/a", "d/b"]);
}

#[test]
fn moved_file_stays_deleted_beside_its_moved_duplicate() {
    let cluster = start_with_files(&["d/fixed"]);
    ["d/open/acme/form", "d/open/beta/form"]
        .iter()
        .for_each(|path| cluster.write_file(path, "terms"));
    run_commands(&cluster, &["add d", "delete d/open/acme/form"]);
    move_path(&cluster, "d/open", "d/closed");
    run_commands(&cluster, &["add d --sync --delete --expected-count 1", "add d --sync --delete"]);
    assert_eq!(cluster.search_ids("terms"), ["d/closed/beta/form"]);
}

#[test]
fn moved_deleted_file_does_not_continue_the_document_of_a_removed_copy() {
    let cluster = start_with_files(&["d/fixed"]);
    for path in ["d/acme/form", "d/beta/form"] {
        cluster.write_file(path, "terms");
        wait_for_new_birth_time();
    }
    run_commands(&cluster, &["add d", "delete d/acme/form"]);
    move_path(&cluster, "d/acme/form", "d/acme/renamed");
    run_commands(&cluster, &["add d --sync --delete"]);
    move_path(&cluster, "d/beta/form", "trash/form");
    run_commands(&cluster, &["add d --sync"]);
    assert_eq!(cluster.search_ids("terms"), ["d/beta/form"]);
}

#[test]
fn earlier_version_that_nobody_deleted_is_stored_at_another_path() {
    let cluster = start_with_files(&["d/fixed", "d/edited", "d/vanished"]);
    run_commands(&cluster, &["add d"]);
    move_path(&cluster, "d/edited", "backup/first");
    move_path(&cluster, "d/vanished", "backup/second");
    cluster.write_file("d/edited", "amended");
    run_commands(&cluster, &["add d --sync --delete"]);
    move_path(&cluster, "backup", "d/restored");
    run_commands(&cluster, &["add d --sync --delete"]);
    assert_eq!(cluster.search_ids("lease"), ["d/fixed", "d/restored/first", "d/restored/second"]);
}

#[test]
fn moved_empty_files_keep_their_own_labels() {
    let cluster = start_with_files(&["d/fixed"]);
    for (index, path) in ["d/a", "d/b", "d/removed"].into_iter().enumerate() {
        cluster.write_file(path, "");
        set_modification_time(&cluster, path, index as u64);
        run_commands(&cluster, &["add d", &format!("label {path} --add matter:{index}")]);
    }
    move_path(&cluster, "d/a", "d/x");
    move_path(&cluster, "d/b", "d/y");
    fs::remove_file(cluster.get_path("d/removed")).unwrap();
    cluster.write_file("d/new", "");
    run_commands(&cluster, &["label d/a --add late", "add d --sync --delete"]);
    assert_eq!(cluster.search_ids("matter:0 late"), ["d/x"]);
    assert_eq!(cluster.search_ids("matter:1"), ["d/y"]);
    assert!(cluster.search_ids("matter:2").is_empty());
}

#[test]
fn file_that_is_moved_edited_and_renamed_needs_its_walled_label() {
    let cluster = start_with_files(&["a/fixed", "a/kept", "a/late", "a/synced", "b/fixed"]);
    wait_for_new_birth_time();
    write_files(&cluster, &["a/open"]);
    let writer = create_writer(&cluster, "ann");
    run_commands(&cluster, &[SET_WALL, "add a b", "add a/kept -k client:acme"]);
    run_commands(&cluster, &["label a/late a/synced --add client:acme"]);
    let move_and_edit = |name: &str| {
        move_path(&cluster, &format!("a/{name}"), &format!("b/{name}2"));
        cluster.write_file(&format!("b/{name}2"), format!("signed {name}"));
    };
    ["kept", "late", "synced", "open"].into_iter().for_each(move_and_edit);
    let expected = ["failed: b/kept2", "failed: b/late2", "failed: b/synced2"];
    for options in ["--sync", &writer] {
        cluster.run_command(&format!("add b {options}")).assert_failure(&expected);
    }
    run_commands(&cluster, &["add a --sync --delete"]);
    cluster.run_command("add b --sync").assert_failure(&expected);
    assert_eq!(cluster.search_ids("signed"), ["b/open2"]);
}

#[test]
fn directory_needs_its_walled_label_without_files_and_through_a_link_target() {
    let cluster = start_with_files(&["d/beta/a", "e/fixed", "e/gone/b", "v/acme/c"]);
    symlink("../v/acme", cluster.get_path("d/acme")).unwrap();
    run_commands(&cluster, &[SET_WALL, "add d --path-labels {client}", "add e"]);
    run_commands(&cluster, &["label e/gone/b --add client:acme", "add e --sync"]);
    fs::remove_file(cluster.get_path("e/gone/b")).unwrap();
    run_commands(&cluster, &["add e --sync --delete --expected-count 1"]);
    write_files(&cluster, &["d/beta/new", "e/gone/new", "v/acme/2027/new"]);
    run_commands(&cluster, &["add v/acme/2027/new"]);
    assert_eq!(cluster.search_ids("new client:acme"), ["d/acme/2027/new"]);
    cluster.run_command("add d e --sync").assert_failure(&["failed: e/gone/new"]);
    assert_eq!(cluster.search_ids("new -client:acme"), ["d/beta/new"]);
}

#[test]
fn file_of_a_command_that_cannot_see_the_lost_mount_does_not_end_the_refusal() {
    let shared = ["d/share/a", "d/share/b", "d/share/c", "d/share/reports/docket"];
    for is_restricted in [false, true] {
        let cluster = start_with_files(&["d/other/memo"]);
        write_files(&cluster, &shared);
        let scanner = create_writer(&cluster, "scanner --require source:scanner");
        run_commands(&cluster, &["add d --sync --delete"]);
        move_path(&cluster, "d/share", "unmounted");
        if is_restricted {
            cluster.write_file("d/share/scan", "scan");
            run_commands(&cluster, &[&format!("add d/share -k source:scanner {scanner}")]);
        } else {
            cluster.write_file("d/share/reports/docket", "next lease");
            run_commands(&cluster, &["add d/share/reports --sync"]);
        }
        for _ in 0..2 {
            cluster.run_command("add d --sync --delete").assert_failure(&["has lost all"]);
        }
        assert_eq!(cluster.search_ids("lease").len(), shared.len() + 1);
    }
}

#[test]
fn file_that_an_overlapping_command_saw_vanish_is_stored_when_it_returns() {
    for returns_early in [false, true] {
        let cluster = start_with_files(&["d/inbox/fixed", "d/inbox/a"]);
        run_commands(&cluster, &["add d"]);
        write_files(&cluster, &["d/new"]);
        let output = run_with_action(&cluster, "add d --sync", "PUT", || {
            move_path(&cluster, "d/inbox/a", "outside");
            run_commands(&cluster, &["add d/inbox --sync --delete"]);
            if returns_early {
                move_path(&cluster, "outside", "d/inbox/a");
            }
        });
        output.assert_success();
        if !returns_early {
            move_path(&cluster, "outside", "d/inbox/a");
        }
        run_commands(&cluster, &["add d --sync"]);
        assert_eq!(cluster.search_ids("lease"), ["d/inbox/a", "d/inbox/fixed", "d/new"]);
    }
}

#[test]
fn returning_file_keeps_its_date_label_within_a_walled_or_held_period() {
    let cluster = start_with_files(&["d/fixed", "d/walled", "d/held", "d/open"]);
    let dates = [("walled", "2019-03-04"), ("held", "2020-03-04"), ("open", "2021-03-04")];
    run_commands(&cluster, &["add d", "wall set w --deny date:2019 --person ann"]);
    for (name, date) in dates {
        run_commands(&cluster, &[&format!("label d/{name} --add date:{date}")]);
        move_path(&cluster, &format!("d/{name}"), &format!("outside/{name}"));
    }
    run_commands(&cluster, &["add d --sync --delete", "hold create h date:2020"]);
    move_path(&cluster, "outside", "d/back");
    run_commands(&cluster, &["add d --sync"]);
    assert_eq!(cluster.search_ids("date:2019-03-04"), ["d/back/walled"]);
    assert_eq!(cluster.search_ids("date:2020-03-04"), ["d/back/held"]);
    assert_eq!(cluster.search_ids("lease -date:2019..2021"), ["d/back/open", "d/fixed"]);
}

#[test]
fn file_that_is_created_again_in_an_empty_mount_point_does_not_end_the_refusal() {
    let cluster = start_with_files(&["d/memo", "d/share/a", "d/share/b", "d/share/desktop.ini"]);
    set_modification_time(&cluster, "d/share/desktop.ini", 1);
    run_commands(&cluster, &["add d --sync --delete"]);
    move_path(&cluster, "d/share", "unmounted");
    write_files(&cluster, &["d/share/desktop.ini"]);
    for _ in 0..2 {
        cluster.run_command("add d --sync --delete").assert_failure(&["has lost all"]);
    }
    assert_eq!(cluster.search_ids("lease").len(), 4);
}

#[test]
fn birth_time_outweighs_a_more_similar_path() {
    let cluster = start_with_files(&["d/fixed"]);
    for path in ["d/acme/form", "d/beta/form"] {
        cluster.write_file(path, "terms");
        wait_for_new_birth_time();
    }
    run_commands(&cluster, &["add d", "delete d/acme/form"]);
    move_path(&cluster, "d/beta/form", "d/closed/letter");
    move_path(&cluster, "d/acme/form", "d/closed/beta/form");
    run_commands(&cluster, &["add d --sync --delete --expected-count 1"]);
    assert_eq!(cluster.search_ids("terms"), ["d/closed/letter"]);
}

#[test]
fn deleted_file_and_deleted_hard_link_stay_deleted_when_they_move() {
    let cluster = start_with_files(&["d/first", "d/link-target"]);
    fs::hard_link(cluster.get_path("d/link-target"), cluster.get_path("d/link")).unwrap();
    run_commands(&cluster, &["add d"]);
    move_path(&cluster, "d/first", "d/second");
    run_commands(&cluster, &["add d --sync", "delete d/second d/link"]);
    move_path(&cluster, "d/second", "d/third");
    for name in ["link", "link-target"] {
        move_path(&cluster, &format!("d/{name}"), &format!("d/closed/{name}"));
    }
    run_commands(&cluster, &["add d --sync --delete"]);
    assert_eq!(cluster.search_ids("lease"), ["d/closed/link-target"]);
}

#[test]
fn file_with_a_later_document_than_its_deleted_one_is_stored_after_a_move() {
    let cluster = start_with_files(&["d/a1", "d/b1"]);
    run_commands(&cluster, &["add d", "delete d/a1"]);
    move_path(&cluster, "d/a1", "d/a2");
    move_path(&cluster, "d/b1", "d/b2");
    run_commands(&cluster, &["add d/a2", "add d --sync"]);
    move_path(&cluster, "d/a2", "d/a3");
    move_path(&cluster, "d/b2", "d/b3");
    run_commands(&cluster, &["add d --sync --delete"]);
    assert_eq!(cluster.search_ids("lease"), ["d/a3", "d/b3"]);
}
