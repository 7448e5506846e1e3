//! A wrong guess of `add` costs a duplicate or a refusal, and never a document, a label or a deletion.

use std::fs;

use crate::deletions::build_zip;
use crate::drives::{move_path, run_commands, start_with_files, write_files};
use crate::harness::{Cluster, capture_output};
use crate::request_proxy::{run_through_proxy, run_with_action};
use crate::sync_evidence::wait_for_new_birth_time;
use crate::sync_moves::format_mailbox;

const SYNC: &str = "add d --sync --delete";
const SET_WALL: &str = "wall set w --deny team:hr --person ann";

/// Gives `path` new content and a new birth time, as a word processor does.
fn save_file(cluster: &Cluster, path: &str, content: &str) {
    cluster.write_file("outside", content);
    move_path(cluster, "outside", path);
}

/// Returns the IDs of the mailboxes with a message that matches `terms`.
fn search_mailboxes(cluster: &Cluster, terms: &str) -> Vec<String> {
    let ids = cluster.search_ids(terms);
    ids.iter().map(|id| id.split("!/").next().unwrap().to_owned()).collect()
}

/// An unrelated file with the name and the birth time of a removed one looks like this edited move.
#[test]
fn name_and_birth_time_alone_replace_no_content_and_carry_no_label() {
    let cluster = start_with_files(&["intake/a/letter", "d/a/fixed", "d/a/labeled", "d/a/plain"]);
    run_commands(&cluster, &["add intake/a/letter", SYNC, "label d/a/labeled --add client:acme"]);
    for path in ["intake/a/letter", "d/a/labeled", "d/a/plain"] {
        move_path(&cluster, path, &path.replace("/a/", "/b/"));
        cluster.write_file(&path.replace("/a/", "/b/"), format!("amended {path}"));
    }
    run_commands(&cluster, &["add intake/b/letter"]);
    let command = "add d/b/labeled --moved-from d/a/labeled";
    cluster.run_command("add d --sync").assert_failure(&[command, "1 file could"]);
    assert_eq!(cluster.search_ids("lease").len(), 4);
    assert_eq!(cluster.search_ids("amended"), ["d/b/plain", "intake/b/letter"]);
    run_commands(&cluster, &[command, SYNC]);
    assert_eq!(cluster.search_ids("amended client:acme"), ["d/b/labeled"]);
}

#[test]
fn mount_that_is_lost_during_the_command_loses_no_document() {
    let cluster = start_with_files(&["d/fixed", "d/m/a", "d/m/b", "d/m/c"]);
    run_commands(&cluster, &[SYNC]);
    // The first listing has found the other files before the loss.
    move_path(&cluster, "d/m/a", "volume/a");
    let unmount = || {
        ["b", "c"]
            .iter()
            .for_each(|name| move_path(&cluster, &format!("d/m/{name}"), &format!("volume/{name}")))
    };
    run_with_action(&cluster, SYNC, "POST /v1/file-entries/find", unmount)
        .assert_failure(&["has lost all"]);
    assert_eq!(cluster.search_ids("lease").len(), 4);
}

#[test]
fn neither_copies_nor_deliveries_take_the_documents_of_unmounted_files() {
    let cluster = start_with_files(&["d/samples/fixed", "d/m/a", "d/m/b"]);
    cluster.write_file("d/mail/inbox", format_mailbox(&["advice", "invoice"]));
    run_commands(&cluster, &[SYNC, "label --query advice|lease --add tag:1"]);
    cluster.write_file("d/samples/copy", "lease d/m/a");
    for name in ["m", "mail"] {
        move_path(&cluster, &format!("d/{name}"), &format!("volumes/{name}"));
        fs::create_dir(cluster.get_path(&format!("d/{name}"))).unwrap();
    }
    cluster.write_file("d/mail/inbox", format_mailbox(&["delivery"]));
    cluster.run_command(SYNC).assert_failure(&["failed: d/mail/inbox", "m/\" has lost all"]);
    fs::remove_file(cluster.get_path("d/mail/inbox")).unwrap();
    ["m", "mail"]
        .iter()
        .for_each(|name| move_path(&cluster, &format!("volumes/{name}"), &format!("d/{name}")));
    run_commands(&cluster, &[SYNC]);
    assert_eq!(
        search_mailboxes(&cluster, "tag:1 -name:copy"),
        ["d/m/a", "d/m/b", "d/mail/inbox", "d/samples/fixed"]
    );
}

#[test]
fn files_that_vanished_on_earlier_nights_block_no_edit() {
    let cluster = start_with_files(&["d/a", "d/b", "d/edited"]);
    run_commands(&cluster, &["add d --sync"]);
    ["d/a", "d/b"].iter().for_each(|path| fs::remove_file(cluster.get_path(path)).unwrap());
    run_commands(&cluster, &["add d --sync"]);
    save_file(&cluster, "d/edited", "amended");
    run_commands(&cluster, &["add d --sync"]);
    assert_eq!(cluster.search_ids("amended"), ["d/edited"]);
}

#[test]
fn mailbox_follows_its_messages_and_no_advice_deletes_another() {
    let cluster = start_with_files(&["d/fixed"]);
    for (name, words) in [
        ("d/in.2", ["oldest", "menu"]),
        ("d/in.1", ["advice", "agenda"]),
        ("d/in", ["opinion", "erased"]),
    ] {
        cluster.write_file(name, format_mailbox(&words));
        wait_for_new_birth_time();
    }
    run_commands(&cluster, &["add d --public", "label --query advice|opinion --add tag:1"]);
    run_commands(&cluster, &["delete --query erased --expected-count 1"]);
    cluster.write_file("d/in", format_mailbox(&["opinion", "erased", "reminder"]));
    move_path(&cluster, "d/in.1", "d/in.2");
    move_path(&cluster, "d/in", "d/in.1");
    cluster.write_file("d/in", format_mailbox(&["greeting"]));
    cluster
        .run_command("add d/in.1 --moved-from d/in")
        .assert_failure(&["would delete the container"]);
    run_commands(&cluster, &["add d --sync"]);
    assert_eq!(search_mailboxes(&cluster, "tag:1"), ["d/in.1", "d/in.2"]);
    assert_eq!(search_mailboxes(&cluster, "greeting|reminder|oldest|erased"), ["d/in", "d/in.1"]);

    // Only one of two mailboxes with a common message can keep its labels.
    cluster.write_file("d/backup", format_mailbox(&["opinion", "erased"]));
    run_commands(&cluster, &[SYNC]);
    move_path(&cluster, "d/backup", "d/in.1");
    let command = "add d/in.1 --allow-missing-labels --sync";
    cluster.run_command(SYNC).assert_failure(&[&format!("`sealdex {command}`")]);
    run_commands(&cluster, &[command, SYNC]);
    assert_eq!(search_mailboxes(&cluster, "opinion|erased"), ["d/in.1"]);
    assert_eq!(search_mailboxes(&cluster, "tag:1"), ["d/in.1", "d/in.2"]);
}

#[test]
fn swapped_mailboxes_get_their_ids_although_one_has_grown() {
    let cluster = Cluster::start(1);
    ["a", "b"].iter().for_each(|name| {
        cluster.write_file(&format!("d/{name}"), format_mailbox(&[&format!("word{name}")]))
    });
    run_commands(&cluster, &[SYNC, "label --query worda --add tag:1"]);
    ["t", "d/a", "d/b", "t"].windows(2).for_each(|pair| move_path(&cluster, pair[1], pair[0]));
    cluster.write_file("d/a", format_mailbox(&["wordb", "later"]));
    run_commands(&cluster, &[SYNC]);
    assert_eq!(search_mailboxes(&cluster, "tag:1|later"), ["d/a", "d/b"]);
}

#[test]
fn moved_from_keeps_a_skipped_message_deleted() {
    let cluster = start_with_files(&["d/fixed"]);
    cluster.write_file("d/ann", format_mailbox(&["erased", "agenda"]));
    run_commands(&cluster, &["add d --public", "delete --query erased --expected-count 1"]);
    cluster.write_file("d/bob", format_mailbox(&["erased", "invoice"]));
    run_commands(&cluster, &[SYNC]);
    move_path(&cluster, "d/bob", "d/old");
    cluster.write_file("d/old", format_mailbox(&["erased", "invoice", "reminder"]));
    run_commands(&cluster, &["add d/old --moved-from d/bob"]);
    assert_eq!(cluster.search_ids("erased|reminder").len(), 1);
}

#[test]
fn failed_file_keeps_its_evidence_for_later_runs() {
    let cluster = start_with_files(&["d/fixed"]);
    for name in ["reused", "held", "deleted", "form"] {
        wait_for_new_birth_time();
        write_files(&cluster, &[&format!("d/{name}")]);
    }
    run_commands(&cluster, &["add d --public", SET_WALL, "label d/reused d/held --add team:hr"]);
    run_commands(&cluster, &["hold create h held", "delete d/deleted"]);
    cluster.write_file("d/reused", "secret notes");
    move_path(&cluster, "d/reused", "d/renamed");
    cluster.write_file("d/reused", "new notes");
    save_file(&cluster, "d/held", "secret amendment");
    move_path(&cluster, "d/deleted", "d/form");
    cluster.run_command(SYNC).assert_failure(&[
        "failed: d/renamed",
        "failed: d/held",
        "failed: d/form",
    ]);

    move_path(&cluster, "d/held", "d/amendment");
    save_file(&cluster, "d/form", "secret record");
    for _ in 0..2 {
        let expected = ["failed: d/renamed", "failed: d/amendment", "failed: d/form"];
        cluster.run_command("add d --sync").assert_failure(&expected);
        assert!(cluster.search_ids("secret").is_empty());
    }
    run_commands(
        &cluster,
        &["add d/renamed --moved-from d/reused", "add d/reused --allow-missing-labels"],
    );
    run_commands(&cluster, &["add d/amendment --keyword team:hr", "add d/form"]);
    save_file(&cluster, "d/form", "secret record, signed");
    run_commands(&cluster, &["add d --sync"]);
    assert_eq!(cluster.search_ids("secret team:hr"), ["d/amendment", "d/renamed"]);
}

#[test]
fn walled_file_whose_move_has_failed_needs_its_label_after_an_edit() {
    let cluster = start_with_files(&["d/hr/a", "d/open/a"]);
    run_commands(&cluster, &["add d --public", SET_WALL, "label d/hr/a --add team:hr"]);
    // The swap gives both new birth times, and the public one fails in the walled directory.
    save_file(&cluster, "d/hr/a", "lease d/open/a");
    save_file(&cluster, "d/open/a", "lease d/hr/a");
    cluster.run_command(SYNC).assert_failure(&["failed: d/open/a"]);
    cluster.write_file("d/open/a", "secret amendment");
    cluster.run_command(SYNC).assert_failure(&["failed: d/open/a"]);
    assert!(cluster.search_ids("secret").is_empty());
}

#[test]
fn interrupted_rename_of_a_directory_keeps_the_labels_of_its_edited_files() {
    let paths = Vec::from_iter((0..300).map(|index| format!("d/old/{index}")));
    let cluster = start_with_files(&Vec::from_iter(paths.iter().map(String::as_str)));
    run_commands(&cluster, &["add d --public", "label --query lease --add tag:1"]);
    move_path(&cluster, "d/old", "d/new");
    (0..300).step_by(30).for_each(|index| {
        save_file(&cluster, &format!("d/new/{index}"), &format!("lease {index}"))
    });
    let mut commit_count = 0;
    let output = run_through_proxy(&cluster, SYNC, |request| {
        commit_count += usize::from(request.starts_with("POST /v1/file-entries/commit"));
        commit_count <= 1
    });
    let moved_count =
        cluster.search_ids("lease").iter().filter(|id| id.starts_with("d/new/")).count();
    assert!(!output.succeeded && (1..300).contains(&moved_count), "{moved_count}");
    run_commands(&cluster, &[SYNC]);
    assert!(cluster.search_ids("lease -tag:1").is_empty());
}

#[test]
fn renumbered_files_keep_only_their_own_labels() {
    let cluster = start_with_files(&["d/1", "d/2", "d/3"]);
    run_commands(&cluster, &["add d --public", "wall set w --deny client:2 --person ann"]);
    for number in (1..=3).rev() {
        run_commands(&cluster, &[&format!("label d/{number} --add client:{number}")]);
        move_path(&cluster, &format!("d/{number}"), &format!("d/{}", number + 1));
    }
    cluster.write_file("d/1", "index");
    for _ in 0..2 {
        cluster.run_command(SYNC).assert_failure(&["`sealdex add d/2 --moved-from d/1`"]);
    }
    run_commands(&cluster, &["add d/2 --moved-from d/1", SYNC]);
    assert_eq!(cluster.search_ids("index"), ["d/1"]);
    for number in 1..=3 {
        assert_eq!(cluster.search_ids(&format!("client:{number}")), [format!("d/{}", number + 1)]);
    }
}

#[test]
fn copies_of_a_template_take_neither_the_rule_nor_the_labels_of_a_removed_directory() {
    let cluster = start_with_files(&["d/template/terms", "d/template/checklist", "d/acme/notes"]);
    let copy_template = |directory: &str| {
        for name in ["terms", "checklist"] {
            cluster
                .write_file(&format!("d/{directory}/{name}"), format!("lease d/template/{name}"));
        }
    };
    copy_template("acme");
    run_commands(&cluster, &["add d", "add d/acme -k client:acme", "add d --sync"]);
    move_path(&cluster, "d/acme", "closed");
    copy_template("beta");
    write_files(&cluster, &["d/beta/notes"]);
    run_commands(&cluster, &["add d --sync"]);
    assert_eq!(
        cluster.search_ids("client:acme"),
        ["d/acme/checklist", "d/acme/notes", "d/acme/terms"]
    );
    run_commands(&cluster, &["add d/beta -k client:beta", "add d --sync"]);
    assert_eq!(cluster.search_ids("client:beta -client:acme").len(), 3);
}

#[test]
fn equal_file_with_the_id_of_another_drive_changes_no_label() {
    let cluster = Cluster::start(1);
    let outputs = ["acme", "beta"].map(|client| {
        cluster.write_file(&format!("{client}/intake"), "form");
        let mut command = cluster.build_command(&format!("add . -k client:{client}"));
        capture_output(command.current_dir(cluster.get_path(client)))
    });
    outputs[1].assert_failure(&["an equal document with this ID came from"]);
    assert_eq!(cluster.search_ids("client:acme -client:beta"), ["./intake"]);
}

#[test]
fn edited_and_renamed_archive_fails_where_no_rule_covers_it() {
    let cluster = start_with_files(&["d/fixed"]);
    cluster.write_file("d/deal.zip", build_zip(&[("terms", b"secret draft")]));
    run_commands(&cluster, &["add d", SET_WALL, "label --query secret --add team:hr"]);
    fs::remove_file(cluster.get_path("d/deal.zip")).unwrap();
    cluster.write_file("d/deal2.zip", build_zip(&[("terms", b"secret amendment")]));
    let command = "add d/deal2.zip --moved-from d/deal.zip";
    for _ in 0..2 {
        cluster.run_command(SYNC).assert_failure(&[command]);
    }
    run_commands(&cluster, &[command, SYNC]);
    assert_eq!(cluster.search_ids("secret team:hr"), ["d/deal2.zip!/terms"]);
}

#[test]
fn held_mailbox_that_cannot_be_expanded_fails() {
    let cluster = Cluster::start(1);
    let parts =
        "--b\n\ncover\n--b\nContent-Disposition: attachment; filename=a.txt\n\nadvice\n--b--";
    let header = "Subject: memo\nContent-Type: multipart/mixed; boundary=b\n";
    cluster.write_file(
        "d/ann",
        format_mailbox(&["first"]).replace("Subject: memo\n\nfirst", &format!("{header}\n{parts}")),
    );
    run_commands(&cluster, &["add d -k matter:7", "hold create h matter:7"]);
    cluster
        .run_command("add d --replace --keep-labels --expand-attachments")
        .assert_failure(&["failed: d/ann", "hold"]);
}
