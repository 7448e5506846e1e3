//! The deletion and the walled labels of a member follow it into other files of a drive.

mod copy_model;
mod message_copies;
mod replacements;

use std::fs;

use crate::deletions::build_zip;
use crate::drives::{move_path, run_commands};
use crate::harness::Cluster;

const SYNC: &str = "add d --sync --delete";
const SET_WALL: &str = "wall set w --deny team:hr --person ann";

/// `status` changes the bytes of each message, as a mail program does when it marks them as read.
fn build_mailbox(words: &[&str], status: &str) -> String {
    let build_message = |word| {
        format!(
            "From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nTo: b@a.example\nStatus: {status}\n\
             Message-ID: <{word}@a.example>\nSubject: Note\n\n{word}\n\n"
        )
    };
    words.iter().map(build_message).collect()
}

#[track_caller]
fn assert_protection(cluster: &Cluster, walled_count: usize) {
    assert!(cluster.search_ids("erased").is_empty());
    assert_eq!(cluster.search_ids("walled").len(), walled_count);
    assert!(cluster.search_ids("walled -team:hr").is_empty());
}

#[test]
fn messages_keep_their_deletion_and_their_walled_label_in_other_mailboxes() {
    let cluster = Cluster::start(1);
    let words = ["erased", "walled", "plain"];
    cluster.write_file("d/inbox.mbox", build_mailbox(&words, "O"));
    cluster.write_file("d/other.txt", "other");
    run_commands(&cluster, &["add d --public", SET_WALL]);
    run_commands(&cluster, &["label --query walled --add team:hr"]);
    run_commands(&cluster, &["delete --query erased --expected-count 1"]);

    cluster.write_file("d/copy.mbox", build_mailbox(&words, "O"));
    cluster.write_file("d/archive.mbox", build_mailbox(&["old", "erased", "walled"], "RO"));
    run_commands(&cluster, &[SYNC]);
    assert_protection(&cluster, 3);
    assert_eq!(cluster.search_ids("plain -team:hr").len(), 2);
    cluster.run_command("get d/copy.mbox").assert_failure(&["deleted with one of its members"]);

    move_path(&cluster, "d/inbox.mbox", "d/2031.mbox");
    cluster.write_file("d/inbox.mbox", build_mailbox(&["fresh"], "O"));
    run_commands(&cluster, &[SYNC]);
    assert_protection(&cluster, 3);

    for name in ["2031", "copy", "archive"] {
        fs::remove_file(cluster.get_path(&format!("d/{name}.mbox"))).unwrap();
    }
    run_commands(&cluster, &[SYNC, "compact"]);
    cluster.write_file("d/inbox.mbox", build_mailbox(&words, "R"));
    run_commands(&cluster, &[SYNC]);
    assert_protection(&cluster, 1);

    // Both end by a decision: a removal of the label, and an `add` without `--sync`.
    run_commands(&cluster, &["label --query walled --remove team:hr"]);
    cluster.write_file("d/last.mbox", build_mailbox(&words, "A"));
    run_commands(&cluster, &["add d/last.mbox"]);
    assert_eq!(cluster.search_ids("erased|walled -team:hr").len(), 3);
}

#[test]
fn messages_of_a_mailbox_stay_deleted_only_if_a_user_has_deleted_it() {
    let cluster = Cluster::start(1);
    for word in ["erased", "retired", "moved"] {
        cluster.write_file(&format!("d/{word}.mbox"), build_mailbox(&[word], "O"));
    }
    run_commands(&cluster, &["add d --public", "delete d/erased.mbox"]);
    fs::remove_file(cluster.get_path("d/retired.mbox")).unwrap();
    move_path(&cluster, "d/moved.mbox", "d/renamed.mbox");
    run_commands(&cluster, &[SYNC]);
    assert!(cluster.search_ids("erased|retired").is_empty());

    cluster.write_file("d/all.mbox", build_mailbox(&["erased", "retired", "moved", "new"], "RO"));
    run_commands(&cluster, &[SYNC]);
    assert!(cluster.search_ids("erased").is_empty());
    assert_eq!(cluster.search_ids("retired|moved|new").len(), 4);
    run_commands(&cluster, &["add d/erased.mbox", SYNC]);
    assert_eq!(cluster.search_ids("erased").len(), 1);
}

#[test]
fn messages_that_have_returned_no_longer_count_as_deleted() {
    for recovery in ["restore full.backup", "add d/inbox.mbox"] {
        let cluster = Cluster::start(1);
        cluster.write_file("d/inbox.mbox", build_mailbox(&["advice", "invoice"], "O"));
        run_commands(&cluster, &["add d --public", "backup full.backup", "delete d/inbox.mbox"]);
        run_commands(&cluster, &[recovery, "add d --sync"]);
        cluster.write_file("d/archive.mbox", build_mailbox(&["advice", "agenda", "memo"], "O"));
        run_commands(&cluster, &["add d --sync"]);
        assert_eq!(cluster.search_ids("advice").len(), 2, "{recovery}");
    }
}

#[test]
fn files_keep_their_deletion_and_their_walled_label_when_they_are_zipped_or_unzipped() {
    for is_zipped_first in [false, true] {
        let cluster = Cluster::start(1);
        let write_archive = || {
            let members: [(_, &[u8]); 3] = [("a", b"erased"), ("b", b"walled"), ("c", b"plain")];
            cluster.write_file("d/bundle.zip", build_zip(&members));
        };
        let write_files = || {
            for (name, word) in [("a", "erased"), ("b", "walled"), ("c", "plain")] {
                cluster.write_file(&format!("d/{name}"), word);
            }
        };
        let mut steps: [&dyn Fn(); 2] = [&write_files, &write_archive];
        steps.rotate_left(is_zipped_first.into());
        steps[0]();
        run_commands(&cluster, &["add d --public", SET_WALL]);
        run_commands(&cluster, &["label --query walled --add team:hr"]);
        run_commands(&cluster, &["delete --query erased --expected-count 1"]);
        steps[1]();
        run_commands(&cluster, &[SYNC, SYNC]);
        assert_protection(&cluster, 2);
        assert_eq!(cluster.search_ids("plain -team:hr").len(), 2);
    }
}

#[test]
fn message_keeps_the_wall_of_its_mailbox_and_reaches_another_custodian_on_hold() {
    let cluster = Cluster::start(1);
    cluster.write_file("d/hr/ann.mbox", build_mailbox(&["erased", "walled", "shared"], "O"));
    for name in ["d/bob/other.txt", "d/open/other.txt"] {
        cluster.write_file(name, name);
    }
    run_commands(&cluster, &["add d/hr -k team:hr", "add d/bob -k team:tax", "add d --public"]);
    run_commands(&cluster, &[SET_WALL, "hold create suit team:tax"]);
    run_commands(&cluster, &["delete --query erased --expected-count 1"]);
    cluster.write_file("d/open/all.mbox", build_mailbox(&["walled", "plain"], "RO"));
    run_commands(&cluster, &[SYNC]);
    assert_protection(&cluster, 2);

    cluster.write_file("d/bob/bob.mbox", build_mailbox(&["erased", "shared"], "O"));
    run_commands(&cluster, &[SYNC, "get d/bob/bob.mbox"]);
    assert_eq!(cluster.search_ids("erased team:tax").len(), 1);
    assert_eq!(cluster.search_ids("shared team:tax -team:hr").len(), 1);
}
