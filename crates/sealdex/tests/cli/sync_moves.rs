//! Moves that are followed by an edit, are interrupted, or form a cycle.

use std::fs;

use crate::drives::{move_path, run_commands, start_with_files, write_files};
use crate::harness::Cluster;
use crate::request_proxy::{run_through_proxy, run_with_action};
use crate::sync_evidence::wait_for_new_birth_time;

const SYNC: &str = "add d --sync --delete";
const COMMIT: &str = "POST /v1/file-entries/commit";

pub fn format_mailbox(words: &[&str]) -> String {
    String::from_iter(words.iter().map(|word| {
            format!("From a@x.example Mon Jan  1 00:00:00 2024\nFrom: a@x.example\nMessage-ID: <{word}@x.example>\nSubject: memo\n\n{word}\n\n")
        }))
}

#[test]
fn moved_file_has_one_document_whose_labels_survive_edits() {
    let cluster = start_with_files(&["d/fixed", "d/a", "d/b", "d/c"]);
    run_commands(&cluster, &[SYNC, "label d/a d/b d/c --add draft"]);
    ["a", "b", "c"]
        .iter()
        .for_each(|name| move_path(&cluster, &format!("d/{name}"), &format!("d/{name}2")));
    run_commands(&cluster, &["add d --sync"]);
    write_files(&cluster, &["d/a2", "d/c2"]);
    run_commands(&cluster, &["add d --sync", "label d/a2 d/b2 d/c2 --add final --remove draft"]);
    write_files(&cluster, &["d/b2"]);
    move_path(&cluster, "d/c2", "d/c3");
    run_commands(&cluster, &["add d/b2", SYNC]);
    assert_eq!(cluster.search_ids("final -draft"), ["d/a2", "d/b2", "d/c3"]);
    assert_eq!(cluster.search_ids("lease -final"), ["d/fixed"]);
}

#[test]
fn interrupted_move_removes_no_label_through_a_later_copy() {
    let cluster = start_with_files(&["d/fixed", "d/a"]);
    run_commands(&cluster, &[SYNC, "label d/a --add privileged"]);
    move_path(&cluster, "d/a", "d/stray");
    assert!(!run_through_proxy(&cluster, SYNC, |request| !request.starts_with(COMMIT)).succeeded);
    write_files(&cluster, &["d/a"]);
    run_commands(&cluster, &[SYNC]);
    fs::remove_file(cluster.get_path("d/stray")).unwrap();
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("privileged"), ["d/a"]);
}

#[test]
fn cycle_with_a_held_document_keeps_its_ids_until_the_release() {
    let cluster = start_with_files(&["d/x", "d/y"]);
    let words = [("falcon", "first"), ("harbor", "second"), ("vega", "third")];
    words.iter().for_each(|(name, word)| cluster.write_file(&format!("d/{name}"), word));
    run_commands(&cluster, &[SYNC, "hold create h first"]);
    for cycle in [&["t", "d/falcon", "d/harbor", "d/vega", "t"][..], &["t", "d/x", "d/y", "t"]] {
        cycle.windows(2).for_each(|pair| move_path(&cluster, pair[1], pair[0]));
    }
    run_commands(&cluster, &[SYNC, SYNC]);
    for (name, word) in words {
        assert_eq!(cluster.search_ids(word), [format!("d/{name}")]);
    }
    assert_eq!(cluster.run_command("get d/x").assert_success(), "lease d/y");
    cluster.write_file("d/vega", "amended");
    cluster.run_command(SYNC).assert_failure(&["failed: d/vega", "hold"]);
    run_commands(&cluster, &["hold release h", SYNC, SYNC]);
    for (id, word) in [("d/vega", "amended"), ("d/falcon", "second"), ("d/harbor", "third")] {
        assert_eq!(cluster.search_ids(word), [id]);
    }
}

#[test]
fn rename_that_changes_only_the_case_is_a_move_without_an_upload() {
    let cluster = start_with_files(&["d/fixed", "d/lease"]);
    run_commands(&cluster, &[SYNC, "label d/lease --add matter:1"]);
    move_path(&cluster, "d/lease", "d/Lease");
    let plan = cluster.run_command(&format!("{SYNC} --dry-run")).assert_success();
    assert!(plan.contains("would move d/lease to: d/Lease (matter:1)"), "{plan}");
    run_through_proxy(&cluster, SYNC, |request| !request.starts_with("PUT")).assert_success();
    assert_eq!(cluster.search_ids("matter:1"), ["d/Lease"]);
}

#[test]
fn equal_files_keep_the_labels_of_their_birth_times() {
    let cluster = start_with_files(&["d/fixed"]);
    for path in ["d/draft", "d/final"] {
        cluster.write_file(path, "terms");
        wait_for_new_birth_time();
    }
    run_commands(&cluster, &[SYNC, "label d/final --add signed"]);
    move_path(&cluster, "d/draft", "d/closed/final");
    move_path(&cluster, "d/final", "d/closed/original");
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("signed"), ["d/closed/original"]);
}

#[test]
fn interrupted_swap_of_equal_files_loses_no_label() {
    let cluster = start_with_files(&["d/fixed"]);
    let pairs = [["d/a1", "d/b1"], ["d/a2", "d/b2"]];
    for [first, second] in pairs {
        cluster.write_file(first, "first");
        cluster.write_file(second, "second");
    }
    run_commands(&cluster, &[SYNC]);
    for commit_limit in 0.. {
        let mut expected = Vec::new();
        for [first, second] in pairs {
            for (old, new) in [(first, second), (second, first)] {
                let label = format!("round{commit_limit}:{}", &old[2..]);
                run_commands(&cluster, &[&format!("label {old} --add {label}")]);
                expected.push((label, new.to_owned()));
            }
            ["t", first, second, "t"].windows(2).for_each(|to| move_path(&cluster, to[1], to[0]));
        }
        let mut commit_count = 0;
        let output = run_through_proxy(&cluster, &format!("{SYNC} --jobs 1"), |request| {
            commit_count += usize::from(request.starts_with(COMMIT));
            commit_count <= commit_limit
        });
        run_commands(&cluster, &[SYNC]);
        assert_eq!(cluster.search_ids("first|second").len(), 4);
        for (label, id) in expected {
            assert_eq!(cluster.search_ids(&label), [id]);
        }
        if output.succeeded {
            break;
        }
    }
}

#[test]
fn hold_that_starts_during_a_swap_keeps_both_documents() {
    let cluster = start_with_files(&["d/a", "d/b"]);
    run_commands(&cluster, &[SYNC]);
    ["t", "d/a", "d/b", "t"].windows(2).for_each(|pair| move_path(&cluster, pair[1], pair[0]));
    let create_hold = || run_commands(&cluster, &["hold create h lease"]);
    run_with_action(&cluster, SYNC, COMMIT, create_hold);
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.run_command("get d/a").assert_success(), "lease d/a");
    assert_eq!(cluster.run_command("get d/b").assert_success(), "lease d/b");
    run_commands(&cluster, &["hold release h", SYNC]);
    assert_eq!(cluster.run_command("get d/a").assert_success(), "lease d/b");
    assert_eq!(cluster.search_ids("lease"), ["d/a", "d/b"]);
}

#[test]
fn refused_move_does_not_regain_a_label_that_the_advised_keyword_replaces() {
    for path in ["d/beta", "d/beta/memo"] {
        let cluster = start_with_files(&["d/acme/fixed", "d/acme/draft", "d/beta/fixed"]);
        run_commands(&cluster, &["add d/acme -k client:acme", "add d/beta/fixed -k client:beta"]);
        run_commands(&cluster, &["label d/acme/draft --add review:1", SYNC]);
        run_commands(&cluster, &["wall set w --deny client:beta --person ann"]);
        move_path(&cluster, "d/acme/draft", "d/beta/memo");
        cluster.run_command(SYNC).assert_failure(&["d/beta/memo", "--keyword client:beta"]);
        run_commands(&cluster, &[&format!("add {path} -k client:beta"), SYNC]);
        assert_eq!(cluster.search_ids("review:1 client:beta -client:acme"), ["d/beta/memo"]);
    }
}

#[test]
fn renamed_directory_keeps_its_rules_its_walled_template_label_and_its_edited_files() {
    let cluster = start_with_files(&["d/acme/7/a", "d/acme/7/b", "d/acme/7/edited", "d/beta/c"]);
    run_commands(&cluster, &["add d --path-labels {client}", "add d/acme/7 -k matter:7"]);
    run_commands(
        &cluster,
        &["label d/acme/7/edited --add tag:1", "wall set w --deny client:acme --person ann"],
    );
    move_path(&cluster, "d/acme", "d/acme-corp");
    move_path(&cluster, "d/beta", "d/gamma");
    fs::remove_file(cluster.get_path("d/acme-corp/7/edited")).unwrap();
    write_files(&cluster, &["d/acme-corp/7/edited", "d/acme-corp/7/new"]);
    run_commands(&cluster, &[SYNC]);
    write_files(&cluster, &["d/acme-corp/8/later"]);
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("client:acme client:acme-corp").len(), 5);
    assert_eq!(cluster.search_ids("matter:7").len(), 4);
    assert_eq!(cluster.search_ids("tag:1 corp"), ["d/acme-corp/7/edited"]);
    assert_eq!(cluster.search_ids("lease -client:acme client:gamma -client:beta"), ["d/gamma/c"]);
}

#[test]
fn equal_file_takes_no_document_from_a_directory_that_is_not_synchronized() {
    let cluster = Cluster::start(1);
    for (path, argument) in
        [("staging/a", "staging"), ("staging/b", "staging"), ("x", "x"), ("y", "y")]
    {
        cluster.write_file(path, "terms");
        run_commands(&cluster, &[&format!("add {argument}")]);
        fs::remove_file(cluster.get_path(path)).unwrap();
    }
    assert_eq!(cluster.search_ids("terms"), ["staging/a", "staging/b", "x", "y"]);
}

#[test]
fn messages_keep_their_labels_when_their_mailboxes_grow_swap_and_move() {
    let cluster = start_with_files(&["d/fixed"]);
    cluster.write_file("d/a.mbox", format_mailbox(&["falcon", "harbor"]));
    cluster.write_file("d/b.mbox", format_mailbox(&["vega", "orion"]));
    run_commands(&cluster, &[SYNC, "label --query falcon --add tag:1"]);
    let ids = cluster.search_ids("tag:1");
    cluster.write_file("d/a.mbox", format_mailbox(&["falcon", "harbor", "later"]));
    run_commands(&cluster, &[SYNC, SYNC]);
    assert_eq!(cluster.search_ids("tag:1"), ids);

    ["t", "d/a.mbox", "d/b.mbox", "t"]
        .windows(2)
        .for_each(|pair| move_path(&cluster, pair[1], pair[0]));
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("tag:1"), [ids[0].replace("a.mbox", "b.mbox")]);
    assert!(cluster.search_ids("vega")[0].starts_with("d/a.mbox!/"));
    move_path(&cluster, "d/b.mbox", "d/old/c.mbox");
    fs::remove_file(cluster.get_path("d/a.mbox")).unwrap();
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("tag:1"), [ids[0].replace("a.mbox", "old/c.mbox")]);
    assert_eq!(cluster.search_ids("memo").len(), 3);
}

#[test]
fn rotated_or_rewritten_mailbox_keeps_the_labels_and_deletions_of_its_messages() {
    let cluster = start_with_files(&["d/fixed"]);
    cluster.write_file("d/in.mbox", format_mailbox(&["erased", "falcon", "harbor"]));
    run_commands(&cluster, &[SYNC, "label --query falcon --add tag:1"]);
    run_commands(&cluster, &[&format!("delete {}", cluster.search_ids("erased")[0])]);
    move_path(&cluster, "d/in.mbox", "d/2025.mbox");
    cluster.write_file("d/in.mbox", format_mailbox(&["vega", "orion"]));
    run_commands(&cluster, &[SYNC]);
    assert!(cluster.search_ids("falcon tag:1")[0].starts_with("d/2025.mbox!/"));
    // A mail client keeps a backup when it compacts a mailbox.
    for words in [["erased", "falcon"], ["falcon", "erased"]] {
        move_path(&cluster, "d/2025.mbox", "d/2025.bak");
        cluster.write_file("d/2025.mbox", format_mailbox(&words));
        if words[0] == "erased" {
            cluster.run_command(SYNC).assert_failure(&["add d/2025.bak --skip"]);
            run_commands(&cluster, &["add d/2025.bak --skip"]);
        }
        run_commands(&cluster, &[SYNC]);
    }
    cluster.write_file("d/old/2025.mbox", format_mailbox(&["erased", "falcon", "later"]));
    fs::remove_file(cluster.get_path("d/2025.mbox")).unwrap();
    let command = "add d/old/2025.mbox --moved-from d/2025.mbox";
    cluster.run_command(SYNC).assert_failure(&[command]);
    run_commands(&cluster, &[command, SYNC]);
    assert!(cluster.search_ids("falcon tag:1")[0].starts_with("d/old/2025.mbox!/"));
    assert!(cluster.search_ids("erased").is_empty());
    assert_eq!(cluster.search_ids("memo").len(), 4);
}

#[test]
fn new_file_at_the_former_path_of_a_held_document_gets_its_id_after_the_release() {
    let cluster = start_with_files(&["d/fixed"]);
    cluster.write_file("d/scan", "first");
    run_commands(&cluster, &[SYNC, "hold create h first"]);
    move_path(&cluster, "d/scan", "d/done");
    // Only a file that has not changed for 2 seconds gets a stamp, and is then not read.
    std::thread::sleep(std::time::Duration::from_secs(3));
    run_commands(&cluster, &[SYNC]);
    cluster.write_file("d/scan", "second");
    run_commands(&cluster, &["add d/scan --replace", SYNC]);
    assert_eq!(cluster.search_ids("first"), ["d/scan"]);
    assert!(cluster.search_ids("second")[0].starts_with("d/scan~"));
    run_commands(&cluster, &["hold release h", SYNC]);
    assert_eq!(
        [cluster.search_ids("first"), cluster.search_ids("second")],
        [["d/done"], ["d/scan"]]
    );
}
