//! `add` stores no walled bytes without their label.

use std::fs;
use std::os::unix::fs::symlink;

use crate::drives::{
    create_writer, list_planned_changes, move_path, run_commands, start_with_files, write_files,
};
use crate::harness::capture_output;
use crate::request_proxy::run_with_action;

const SET_WALL: &str = "wall set w --deny client:acme --person ann";

#[test]
fn copy_of_a_file_that_is_new_in_the_same_command_is_walled_or_refused_with_it() {
    let cluster = start_with_files(&["d/acme/edited", "d/manual/a", "d/open/b"]);
    run_commands(&cluster, &["add d/acme -k client:acme", "add d"]);
    run_commands(&cluster, &["label d/manual/a --add client:acme", SET_WALL]);
    for (directory, name) in [("acme", "edited"), ("acme", "new"), ("manual", "refused")] {
        for directory in [directory, "open"] {
            cluster.write_file(&format!("d/{directory}/{name}"), format!("secret {name}"));
        }
    }
    cluster
        .run_command("add d --sync")
        .assert_failure(&["failed: d/manual/refused", "failed: d/open/refused"]);
    assert_eq!(
        cluster.search_ids("secret"),
        ["d/acme/edited", "d/acme/new", "d/open/edited", "d/open/new"]
    );
    assert!(cluster.search_ids("secret -client:acme").is_empty());
}

#[test]
fn rules_apply_through_every_spelling_of_a_path() {
    let cluster = start_with_files(&["c/beta/a", "v1/old", "d/b", "v2/policy", "v3/salaries"]);
    for (target, link) in [("../v1", "c/acme"), ("../v2", "d/hr")] {
        symlink(target, cluster.get_path(link)).unwrap();
    }
    run_commands(&cluster, &["add c --path-labels {client}", "add d/hr -k team:hr"]);
    symlink("../v3", cluster.get_path("v2/payroll")).unwrap();
    write_files(&cluster, &["v1/new", "v1/2027/memo", "v1/relative"]);
    run_commands(&cluster, &["add c/acme/new", "add c/acme/2027", "add d --sync"]);
    let directory = cluster.get_path("c/acme/2027");
    let mut command = cluster.build_command("add ../relative");
    capture_output(command.current_dir(&directory).env("PWD", &directory)).assert_success();
    let expected = ["c/acme/2027/memo", "c/acme/new", "c/acme/old", "c/acme/relative"];
    assert_eq!(cluster.search_ids("client:acme"), expected);
    assert_eq!(cluster.search_ids("team:hr"), ["d/hr/payroll/salaries", "d/hr/policy"]);
}

#[test]
fn replace_keeps_a_walled_label_unless_told_otherwise() {
    let cluster = start_with_files(&["d/open", "d/same", "d/edited"]);
    run_commands(&cluster, &["add d", "label d/same d/edited --add client:acme", SET_WALL]);
    cluster.write_file("d/edited", "amended lease");
    for command in ["add d --replace", "add d --replace --sync", "add d/same d/edited --replace"] {
        let expected = ["failed: d/same", "failed: d/edited", "--keyword client:acme"];
        cluster.run_command(command).assert_failure(&expected);
    }
    assert_eq!(cluster.search_ids("client:acme"), ["d/edited", "d/same"]);
    run_commands(&cluster, &["add d/same --replace --allow-missing-labels"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/edited"]);
}

#[test]
fn file_that_changes_after_its_check_is_not_stored() {
    let cluster = start_with_files(&["d/acme/a", "d/open"]);
    run_commands(&cluster, &["add d/acme -k client:acme", SET_WALL, "add d"]);
    cluster.write_file("d/notes", "other contents");
    let copy_walled_file = || cluster.write_file("d/notes", "lease d/acme/a");
    run_with_action(&cluster, "add d --sync", "POST /v1/file-entries/find", copy_walled_file)
        .assert_failure(&["failed: d/notes: it has changed"]);
    assert_eq!(cluster.search_ids("lease -client:acme"), ["d/open"]);
}

#[test]
fn replaced_version_leaves_its_labels_as_evidence() {
    let cluster = start_with_files(&["d/a", "d/open"]);
    run_commands(&cluster, &["add d", "label d/a --add client:acme", SET_WALL]);
    cluster.write_file("d/a", "second draft");
    run_commands(&cluster, &["add d/a"]);
    cluster.write_file("d/first", "lease d/a");
    run_commands(&cluster, &["add d --sync"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/a", "d/first"]);
}

#[test]
fn file_that_moves_to_another_client_stays_walled() {
    let cluster = start_with_files(&["d/acme/reused", "d/acme/over", "d/acme/deleted", "d/beta/b"]);
    run_commands(&cluster, &["add d --path-labels {client}", SET_WALL, "delete d/acme/deleted"]);
    for (old, new) in [("reused", "a"), ("over", "b"), ("deleted", "c")] {
        move_path(&cluster, &format!("d/acme/{old}"), &format!("d/beta/{new}"));
    }
    cluster.write_file("d/acme/reused", "second draft");
    let output = cluster.run_command("add d --sync");
    assert!(output.succeeded && output.stderr.contains("skipped: d/beta/c"), "{}", output.stderr);
    run_commands(&cluster, &["add d"]);
    assert_eq!(cluster.search_ids("client:acme client:beta"), ["d/beta/a", "d/beta/b", "d/beta/c"]);
    assert!(cluster.search_ids("acme -client:acme").is_empty());
}

#[test]
fn file_from_outside_the_given_directories_keeps_the_labels_of_its_document() {
    let cluster = start_with_files(&["d/moved", "d/renamed", "d/edited", "d/form", "e/a"]);
    run_commands(&cluster, &["add d e", "label d/edited --add client:acme", "add d --sync"]);
    run_commands(&cluster, &["label d/moved d/renamed --add client:acme", SET_WALL]);
    move_path(&cluster, "d/moved", "e/moved");
    move_path(&cluster, "d/renamed", "e/second");
    cluster.write_file("e/edited", "amended lease");
    fs::remove_file(cluster.get_path("d/edited")).unwrap();
    fs::copy(cluster.get_path("d/form"), cluster.get_path("e/form")).unwrap();
    for command in ["add d --sync --delete", "add d --sync"] {
        cluster.run_command("add e --sync").assert_failure(&["failed: e/edited", "1 file could"]);
        run_commands(&cluster, &[command]);
    }
    assert_eq!(cluster.search_ids("lease -client:acme"), ["d/form", "e/a", "e/form"]);
    assert_eq!(cluster.search_ids("client:acme"), ["e/moved", "e/second"]);
}

#[test]
fn file_with_the_name_of_an_existing_walled_file_is_stored() {
    let cluster = start_with_files(&["d/notes.txt", "e/notes.txt"]);
    run_commands(&cluster, &["add d -k client:acme", SET_WALL, "add e"]);
    assert_eq!(cluster.search_ids("lease -client:acme"), ["e/notes.txt"]);
}

#[test]
fn writer_behind_a_wall_cannot_test_the_name_of_a_walled_file() {
    let cluster = start_with_files(&["d/merger", "e/a"]);
    let writer = create_writer(&cluster, "ann");
    run_commands(&cluster, &["add d -k client:acme", "add e", SET_WALL]);
    write_files(&cluster, &["e/merger", "e/divorce"]);
    let probe_name = |name: &str| {
        let output = cluster.run_command(&format!("add e/{name} --dry-run {writer}"));
        (output.succeeded, output.stderr.replace(name, "NAME"))
    };
    assert_eq!(probe_name("merger"), probe_name("divorce"));
    fs::remove_file(cluster.get_path("d/merger")).unwrap();
    assert_eq!(probe_name("merger"), probe_name("divorce"));
    cluster.run_command("add e/merger").assert_failure(&["--keyword client:acme"]);
}

#[test]
fn moved_drive_keeps_each_client_of_files_with_one_name() {
    let cluster = start_with_files(&["old/acme/letter", "old/beta/letter", "old/gamma/letter"]);
    for client in ["acme", "beta", "gamma"] {
        cluster.write_file(&format!("old/{client}/form"), "blank form");
    }
    run_commands(&cluster, &["add old --path-labels {client}", SET_WALL]);
    run_commands(&cluster, &["hold create h client:beta"]);
    move_path(&cluster, "old", "new");
    cluster.write_file("new/gamma/letter", "amended lease");
    run_commands(&cluster, &["add new --sync --delete"]);
    assert_eq!(cluster.search_ids("client:acme"), ["old/acme/form", "old/acme/letter"]);
    assert_eq!(cluster.search_ids("amended client:gamma"), ["old/gamma/letter"]);
}

#[test]
fn single_file_needs_the_walled_label_of_a_directory_whose_documents_were_deleted() {
    let cluster = start_with_files(&["d/acme/a", "d/acme/b", "d/beta/c"]);
    run_commands(&cluster, &["add d", "label --query acme --add client:acme", SET_WALL]);
    run_commands(&cluster, &["delete d/acme/a d/acme/b"]);
    write_files(&cluster, &["d/acme/new"]);
    cluster.run_command("add d/acme/new --sync").assert_failure(&["--keyword client:acme"]);
    assert_eq!(cluster.search_ids("lease"), ["d/beta/c"]);
}

#[test]
fn new_text_fails_beside_a_vanished_walled_file_unless_its_directory_is_public() {
    let cluster = start_with_files(&["d/deals/terms", "d/deals/agenda", "d/general/menu"]);
    run_commands(&cluster, &["add d", "label d/deals/terms --add client:acme", SET_WALL]);
    write_files(&cluster, &["d/general/v2"]);
    fs::remove_file(cluster.get_path("d/deals/terms")).unwrap();
    for _ in 0..2 {
        cluster.run_command("add d --sync --delete").assert_failure(&["failed: d/general/v2"]);
        assert_eq!(cluster.search_ids("client:acme"), ["d/deals/terms"]);
    }
    run_commands(&cluster, &["add d/general --public"]);
    write_files(&cluster, &["d/general/v3"]);
    run_commands(&cluster, &["add d --sync --delete"]);
    assert_eq!(
        cluster.search_ids("lease"),
        ["d/deals/agenda", "d/general/menu", "d/general/v2", "d/general/v3"]
    );
}

#[test]
fn ambiguous_keyword_is_refused() {
    let cluster = start_with_files(&["d/a"]);
    let output = capture_output(cluster.build_command("add d").args(["-k", "client: omega"]));
    assert!(!output.succeeded && output.stderr.contains("client:omega"), "{}", output.stderr);
    assert!(cluster.search_ids("lease").is_empty());
}

#[test]
fn renamed_directory_keeps_its_rule_after_an_earlier_add_and_at_a_former_path() {
    let cluster = start_with_files(&["d/hr/a", "d/hr/b", "d/people/old", "d/other"]);
    let writer = create_writer(&cluster, "ann");
    run_commands(&cluster, &["add d/hr -k client:acme", "add d --sync", SET_WALL]);
    fs::remove_dir_all(cluster.get_path("d/people")).unwrap();
    run_commands(&cluster, &["add d --sync --delete --expected-count 1"]);
    move_path(&cluster, "d/hr", "d/people");
    write_files(&cluster, &["d/people/2027/urgent", "d/people/forced"]);
    cluster
        .run_command(&format!("add d/people/2027/urgent {writer}"))
        .assert_failure(&["failed: "]);
    // With its marker, an unrestricted command would follow the rename at once.
    fs::remove_file(cluster.get_path("d/people/.sealdex-drive")).unwrap();
    cluster.run_command("add d/people/2027/urgent").assert_failure(&["failed: "]);
    run_commands(
        &cluster,
        &["add d/people/forced --allow-missing-labels", "add d --sync --delete"],
    );
    write_files(&cluster, &["d/people/later"]);
    run_commands(&cluster, &["add d --sync --delete"]);
    assert_eq!(cluster.search_ids("client:acme").len(), 5);
    assert_eq!(cluster.search_ids("lease -client:acme"), ["d/other"]);
}

#[test]
fn edited_file_of_a_copied_walled_directory_fails() {
    let cluster = start_with_files(&["d/hr/a", "d/hr/b", "d/other"]);
    run_commands(&cluster, &["add d", "add d/hr -k client:acme", SET_WALL]);
    ["a", "b"].iter().for_each(|name| {
        cluster.write_file(&format!("d/copy/{name}.old"), format!("lease d/hr/{name}"))
    });
    cluster.write_file("d/copy/b", "amended lease");
    cluster.run_command("add d --sync").assert_failure(&["add d/copy/b --keyword client:acme"]);
    assert_eq!(cluster.search_ids("lease -client:acme"), ["d/other"]);
}

#[test]
fn single_moved_file_stays_walled_if_its_path_was_reused() {
    let cluster = start_with_files(&["d/acme/draft", "d/beta/b"]);
    run_commands(&cluster, &["add d --path-labels {client}", SET_WALL]);
    move_path(&cluster, "d/acme/draft", "d/beta/draft");
    cluster.write_file("d/acme/draft", "second draft");
    run_commands(&cluster, &["add d/beta/draft", "add d --sync"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/acme/draft", "d/beta/draft"]);
}

#[test]
fn emptied_public_directory_takes_no_rule_of_the_files_that_move_there() {
    let cluster = start_with_files(&["d/beta/a", "d/outbox/old", "d/other"]);
    run_commands(&cluster, &["add d", "add d/beta -k client:beta", "add d/outbox --public"]);
    move_path(&cluster, "d/outbox/old", "d/old");
    move_path(&cluster, "d/beta", "d/outbox");
    write_files(&cluster, &["d/outbox/new"]);
    run_commands(&cluster, &["add d --sync"]);
    assert_eq!(cluster.search_ids("client:beta"), ["d/outbox/a"]);
}

#[test]
fn file_that_is_saved_with_a_backup_in_a_renamed_directory_needs_its_walled_label() {
    let cluster = start_with_files(&["d/old/memo", "d/old/a", "d/old/b"]);
    run_commands(&cluster, &["add d --public", "label d/old/memo --add client:acme", SET_WALL]);
    move_path(&cluster, "d/old/memo", "d/old/memo.bak");
    cluster.write_file("d/old/memo", "amended");
    move_path(&cluster, "d/old", "d/new");
    for _ in 0..2 {
        cluster
            .run_command("add d --sync")
            .assert_failure(&["add d/new/memo --keyword client:acme"]);
    }
}

#[test]
fn files_in_different_partitions_get_the_labels_and_refusals_of_one_plan() {
    let cluster = start_with_files(&["d/acme/a", "d/acme/b", "d/manual/a", "d/old/a", "d/open/a"]);
    run_commands(&cluster, &["add d/acme -k client:acme", "add d/open --public", "add d --sync"]);
    run_commands(&cluster, &["label d/manual/a d/old/a --add client:acme", SET_WALL]);
    for (directory, name) in [("acme", "copied"), ("manual", "refused")] {
        for directory in [directory, "open"] {
            cluster.write_file(&format!("d/{directory}/{name}"), format!("secret {name}"));
        }
    }
    // Two walled copies decide for a new directory only if they are half of its files.
    for (directory, count) in [("few", 1), ("many", 3)] {
        for name in ["a", "b"] {
            cluster
                .write_file(&format!("d/open/{directory}/{name}"), format!("lease d/acme/{name}"));
        }
        (0..count)
            .for_each(|index| write_files(&cluster, &[&format!("d/open/{directory}/n{index}")]));
    }
    fs::remove_file(cluster.get_path("d/old/a")).unwrap();
    write_files(&cluster, &["d/unruled", "d/open/new", "d/open/linked/new"]);

    let command = "add d --sync --max-planned-files 1";
    assert_eq!(
        list_planned_changes(&cluster, command),
        list_planned_changes(&cluster, "add d --sync")
    );
    // Either spelling of a linked file may be printed.
    symlink("../open/linked", cluster.get_path("d/acme/link")).unwrap();
    let failures = ["d/manual/refused", "d/open/refused", "d/open/few/n0", "d/unruled"];
    let failures = failures.map(|path| format!("failed: {path}"));
    cluster.run_command(command).assert_failure(&failures.each_ref().map(String::as_str));
    let public = ["d/open/a", "d/open/many/n0", "d/open/many/n1", "d/open/many/n2", "d/open/new"];
    assert_eq!(cluster.search_ids("(lease OR secret) -client:acme"), public);
    assert_eq!(cluster.search_ids("secret"), ["d/acme/copied", "d/open/copied"]);
}
