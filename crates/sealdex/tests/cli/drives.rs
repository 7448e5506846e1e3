//! Shared drives: directory rules, protected labels, and deletions.

use std::fs;

use crate::harness::{Cluster, capture_output};
use crate::sync_evidence::wait_for_new_birth_time;

/// Starts a cluster, and writes files with distinct contents that all have the word `lease`.
pub fn start_with_files(paths: &[&str]) -> Cluster {
    let cluster = Cluster::start(1);
    write_files(&cluster, paths);
    cluster
}

pub fn write_files(cluster: &Cluster, paths: &[&str]) {
    paths.iter().for_each(|path| cluster.write_file(path, format!("lease {path}")));
}

pub fn move_path(cluster: &Cluster, old: &str, new: &str) {
    fs::create_dir_all(cluster.get_path(new).parent().unwrap()).unwrap();
    fs::rename(cluster.get_path(old), cluster.get_path(new)).unwrap();
}

#[track_caller]
pub fn run_commands(cluster: &Cluster, commands: &[&str]) {
    for command in commands {
        cluster.run_command(command).assert_success();
    }
}

/// Returns the sorted lines of a dry run of `command`, without its summary, which has a duration.
pub fn list_planned_changes(cluster: &Cluster, command: &str) -> Vec<String> {
    let output = cluster.run_command(&format!("{command} --dry-run"));
    let lines = output.stdout.lines().chain(output.stderr.lines());
    let is_change = |line: &&str| !line.starts_with("Dry run") && !line.ends_with(" added");
    let mut lines = Vec::from_iter(lines.filter(is_change).map(str::to_owned));
    lines.sort_unstable();
    lines
}

/// Creates a key with the scope `write`, and returns the option that uses it.
pub fn create_writer(cluster: &Cluster, arguments: &str) -> String {
    let output = cluster.run_command(&format!("api-key create {arguments} --scope write"));
    format!("--api-key {}", output.assert_success())
}

/// Returns the options with which a command in another cluster's directory reaches `cluster`.
pub fn format_connection_options(cluster: &Cluster) -> String {
    let key = fs::read_to_string(cluster.manifest["api_key_file"].as_str().unwrap()).unwrap();
    format!("--url http://{} --api-key {key}", cluster.get_gateway_address(0))
}

#[test]
fn rules_label_the_files_of_any_later_add_until_an_admin_removes_them() {
    let cluster =
        start_with_files(&["d/acme/a", "d/acme2/b", "p/Beta/7/mail/c", "p/Beta/d", "p/e"]);
    run_commands(&cluster, &["add d/acme -k client:acme", "add p --path-labels {client}/{matter}"]);
    write_files(&cluster, &["d/acme/new/f", "p/gamma/8/g"]);
    run_commands(&cluster, &["add --sync d", "add p/gamma/8/g"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/acme/a", "d/acme/new/f"]);
    assert_eq!(cluster.search_ids("client:beta -matter:7"), ["p/Beta/d"]);
    assert_eq!(cluster.search_ids("client:gamma matter:8"), ["p/gamma/8/g"]);

    // A rule of this key would give it every later file of the drive.
    let limited = create_writer(&cluster, "limited --require team:x");
    write_files(&cluster, &["q/h"]);
    run_commands(&cluster, &[&format!("add q -k team:x {limited}")]);
    assert_eq!(cluster.get_json("rule list --json")["rules"].as_array().unwrap().len(), 2);
    cluster.run_command(&format!("rule list {limited}")).assert_failure(&["not available"]);

    let writer = create_writer(&cluster, "writer");
    cluster.run_command(&format!("rule remove d/acme {writer}")).assert_failure(&["admin"]);
    write_files(&cluster, &["d/acme/i"]);
    run_commands(&cluster, &["rule remove d/acme", "add --sync d"]);
    assert_eq!(cluster.search_ids("client:acme").len(), 2);
    cluster.run_command("add p --path-labels client").assert_failure(&["{name}"]);
}

#[test]
fn file_without_the_walled_or_held_label_of_its_directory_is_refused() {
    let cluster =
        start_with_files(&["d/acme/1/a", "d/acme/2/b", "d/held/c", "d/held/x/d", "d/open/e"]);
    let writer = create_writer(&cluster, "writer");
    run_commands(
        &cluster,
        &[
            "add d",
            "label d/acme/1/a d/acme/2/b --add client:acme",
            "label d/held/c --add matter:7",
            "label d/open/e --add client:open",
            "wall set w --deny client:acme --person writer",
            "hold create h matter:7",
        ],
    );
    write_files(&cluster, &["d/acme/3/deep/f", "d/held/g", "d/open/h"]);
    let expected = ["failed: d/acme/3/deep/f", "--keyword client:acme", "--keyword matter:7"];
    cluster.run_command("add --sync d").assert_failure(&expected);
    cluster.run_command("add d/acme/3/deep/f").assert_failure(&expected[..2]);
    cluster.run_command("add d/acme/1 --replace").assert_failure(&expected[1..2]);
    let output = cluster.run_command(&format!("add d/acme/3 {writer}"));
    output.assert_failure(&expected[..1]);
    assert!(!output.stderr.contains("client:acme"), "{}", output.stderr);
    assert_eq!(cluster.search_ids("lease").len(), 6);

    run_commands(&cluster, &["add d/acme -k client:acme", "add d/held/g --allow-missing-labels"]);
    assert_eq!(cluster.search_ids("lease").len(), 8);
}

#[test]
fn first_walled_directory_does_not_block_other_directories() {
    let cluster = start_with_files(&["d/acme/a", "other/b", "p/c1/m1/c", "p/c1/m2/d"]);
    run_commands(
        &cluster,
        &[
            "wall set w --deny client:acme --deny client:c1 --everyone",
            "add d/acme -k client:acme",
            "add other",
        ],
    );
    write_files(&cluster, &["d/public/e"]);
    run_commands(&cluster, &["add --sync d", "add p --path-labels {client}"]);
    write_files(&cluster, &["p/c2/m3/f"]);
    run_commands(&cluster, &["add --sync p"]);
}

#[test]
fn file_without_the_walled_label_of_a_vanished_file_is_refused() {
    let cluster = start_with_files(&["d/acme/edited", "d/acme/moved", "d/acme/a", "d/beta/b"]);
    run_commands(
        &cluster,
        &["add d --path-labels {client}", "wall set w --deny client:acme --everyone"],
    );
    fs::remove_file(cluster.get_path("d/acme/edited")).unwrap();
    fs::rename(cluster.get_path("d/acme/moved"), cluster.get_path("d/beta/renamed")).unwrap();
    write_files(&cluster, &["d/version2", "d/beta/unrelated"]);
    let output = cluster.run_command("add --sync --delete d");
    output.assert_failure(&["failed: d/version2", "--keyword client:acme", "1 file could not"]);
    assert_eq!(cluster.search_ids("lease -client:acme"), ["d/beta/b", "d/beta/unrelated"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/acme/a", "d/acme/edited", "d/beta/renamed"]);
}

#[test]
fn emptied_directory_needs_the_expected_count_and_a_dry_run_changes_nothing() {
    let cluster = start_with_files(&["d/mount/a", "d/mount/x/b", "d/c", "d/e"]);
    run_commands(&cluster, &["add d"]);
    fs::rename(cluster.get_path("d/mount"), cluster.get_path("unmounted")).unwrap();
    fs::create_dir(cluster.get_path("d/mount")).unwrap();
    cluster
        .run_command("add --sync --delete d")
        .assert_failure(&["d/mount/\"", "--expected-count 2"]);
    cluster.run_command("add --sync --delete d --expected-count 3").assert_failure(&["is 2"]);

    write_files(&cluster, &["d/new"]);
    let plan = cluster.run_command("add --sync --delete --dry-run d -k k:1").assert_success();
    for expected in ["would add: d/new (k:1)", "would relabel: d/c", "would delete: d/mount/x/b"] {
        assert!(plan.contains(expected), "{plan}");
    }
    assert_eq!(cluster.search_ids("lease -k:1").len(), 4);
    run_commands(&cluster, &["add --sync --delete d --expected-count 2"]);
    assert_eq!(cluster.search_ids("lease -k:1"), ["d/c", "d/e", "d/new"]);

    fs::rename(cluster.get_path("unmounted"), cluster.get_path("d/mount")).unwrap();
    fs::remove_file(cluster.get_path("d/e")).unwrap();
    run_commands(&cluster, &["add --sync --delete d"]);
    assert_eq!(cluster.search_ids("lease"), ["d/c", "d/mount/a", "d/mount/x/b", "d/new"]);
}

#[test]
fn sync_by_any_user_leaves_a_deleted_document_deleted() {
    let cluster = start_with_files(&["d/acme/changed", "d/acme/again", "d/kept"]);
    // Enough for several pages of entries.
    for range in [0..150, 150..160] {
        range.for_each(|index| cluster.write_file(&format!("d/acme/{index}"), "lease"));
        run_commands(&cluster, &["add --sync d/acme -k client:acme"]);
    }
    run_commands(
        &cluster,
        &["delete --query client:acme --expected-count 162", "compact", "verify"],
    );
    cluster.write_file("d/acme/changed", "amended lease");
    let mut command =
        cluster.build_command("add --sync ./d --cluster-dir .local/share/sealdex/local");
    let output = capture_output(command.env("HOME", cluster.get_path("other-user")));
    output.assert_failure(&["skipped: ./d/acme/again", "failed: ./d/acme/changed"]);
    assert!(output.stdout.contains("Skipped 161 files whose document was deleted"));
    run_commands(&cluster, &["add d/acme/again"]);
    assert_eq!(cluster.search_ids("lease -client:acme"), ["./d/kept"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/acme/again"]);
}

#[test]
fn import_does_not_erase_content_and_a_table_adds_labels() {
    let cluster = start_with_files(&["a.txt", "b.txt"]);
    let walled = create_writer(&cluster, "walled --deny x:y");
    run_commands(&cluster, &["add a.txt b.txt -k k:1"]);
    let lines = "{\"id\": \"new\"}\n{\"id\": \"a.txt\", \"keywords\": [\"k:2\"]}\n";
    cluster.write_file("small", lines);
    cluster.write_file("large", lines.to_owned() + &"\n".repeat(100_000));
    for arguments in ["small", &format!("large {walled}"), "large", "small"] {
        let output = cluster.run_command(&format!("import {arguments}"));
        output.assert_failure(&["line 2", "a.txt", "label --csv", "--replace"]);
    }
    cluster.write_file("t.csv", "ID;Client;Matter\r\na.txt;Acme;7\r\nabsent;x;\r\nb.txt;Acme;\r\n");
    cluster.run_command("label --csv t.csv").assert_failure(&["failed: absent", "1 row failed"]);
    assert_eq!(cluster.search_ids("lease k:1 client:acme"), ["a.txt", "b.txt"]);
    assert_eq!(cluster.search_ids("matter:7"), ["a.txt"]);
    run_commands(&cluster, &["import large --replace", "import small"]);
    assert_eq!(cluster.search_ids("k:2 -lease"), ["a.txt"]);
}

#[test]
fn walled_file_stays_walled_when_it_is_linked_copied_or_moved_after_its_deletion() {
    let cluster = start_with_files(&["d/acme/a", "d/beta/b", "o/c"]);
    run_commands(
        &cluster,
        &[
            "add d/acme -k client:acme",
            "add d/beta -k client:beta",
            "wall set w --deny client:acme --person ann",
        ],
    );
    std::os::unix::fs::symlink("../d/acme", cluster.get_path("o/link")).unwrap();
    std::os::unix::fs::symlink("../d/acme/a", cluster.get_path("o/shortcut")).unwrap();
    run_commands(&cluster, &["add o"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/acme/a", "o/shortcut"]);

    cluster.write_file("d/copy", "lease d/acme/a");
    cluster.write_file("d/beta/form", "lease d/acme/a");
    run_commands(&cluster, &["add d --sync", "delete d/acme/a"]);
    fs::rename(cluster.get_path("d/acme"), cluster.get_path("d/closed")).unwrap();
    run_commands(&cluster, &["add d --sync"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/copy", "o/shortcut"]);
    run_commands(&cluster, &["add d"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/closed/a", "d/copy", "o/shortcut"]);
    assert_eq!(cluster.search_ids("lease -client:acme"), ["d/beta/b", "d/beta/form", "o/c"]);
}

#[test]
fn file_of_a_deleted_or_hidden_document_needs_the_labels_that_no_rule_gives() {
    let cluster = start_with_files(&["d/moved", "d/edited", "d/late", "d/hidden", "d/open"]);
    let writer = create_writer(&cluster, "writer");
    run_commands(
        &cluster,
        &[
            "add d",
            "label d/moved d/edited d/hidden --add client:acme",
            "wall set w --deny client:acme --person writer",
            "add --sync d",
            "label d/late --add client:acme",
            "delete d/moved",
            "delete d/edited",
            "delete d/late",
        ],
    );
    fs::rename(cluster.get_path("d/moved"), cluster.get_path("d/renamed")).unwrap();
    cluster.write_file("d/edited", "amended lease");
    cluster.write_file("d/late", "extended lease");
    let expected = ["skipped: d/renamed", "failed: d/edited", "failed: d/late"];
    cluster.run_command("add --sync d").assert_failure(&expected);
    cluster
        .run_command("add d")
        .assert_failure(&["add d/edited --keyword", "add d/late --keyword"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/hidden", "d/renamed"]);
    cluster.write_file("d/copy", "lease d/hidden");
    let output = cluster.run_command(&format!("add d/copy {writer}"));
    output.assert_failure(&["failed: d/copy", "behind a wall"]);
    assert!(!output.stderr.contains("client:acme"), "{}", output.stderr);
    run_commands(&cluster, &["add d/renamed d/edited d/late -k client:acme"]);
    assert_eq!(cluster.search_ids("lease -client:acme"), ["d/open"]);
}

#[test]
fn moved_file_of_a_deleted_document_is_walled_or_refused_under_a_later_wall() {
    let cluster = start_with_files(&["d/a/moved", "d/a/edited", "d/late", "d/late2", "d/open"]);
    run_commands(
        &cluster,
        &[
            "add d/a/moved d/a/edited -k client:acme",
            "add d/open -k client:open",
            "add --sync d",
            "label d/late d/late2 --add client:acme",
            "delete --query client:acme --expected-count 4",
            "wall set w --deny client:acme --person ann",
        ],
    );
    write_files(&cluster, &["e/edited", "d/b/late2"]);
    for (old, new) in [("d/a/moved", "e/renamed"), ("d/late", "d/b/renamed")] {
        fs::rename(cluster.get_path(old), cluster.get_path(new)).unwrap();
    }
    for path in ["d/a/edited", "d/late2"] {
        fs::remove_file(cluster.get_path(path)).unwrap();
    }
    cluster.run_command("add e").assert_failure(&["add e/edited --keyword client:acme"]);
    cluster
        .run_command("add --sync d")
        .assert_failure(&["skipped: d/b/renamed", "failed: d/b/late2"]);
    cluster.run_command("add d").assert_failure(&["add d/b/late2 --keyword client:acme"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/b/renamed", "e/renamed"]);
    write_files(&cluster, &["d/b/edited"]);
    cluster.run_command("add d/b/edited -k year:2020").assert_failure(&["--keyword client:acme"]);
    assert_eq!(cluster.search_ids("lease -client:acme"), ["d/open"]);
}

#[test]
fn walled_content_stays_walled_at_a_stored_path() {
    let cluster = start_with_files(&["d/a/seen", "d/a/late"]);
    // A hidden file with an equal birth time would be another reason to refuse these.
    wait_for_new_birth_time();
    write_files(&cluster, &["d/first", "d/second", "d/third"]);
    let writer = create_writer(&cluster, "writer");
    run_commands(
        &cluster,
        &[
            "add d",
            "add d/a/seen -k client:acme",
            "label d/a/late --add client:acme",
            "wall set w --deny client:acme --person writer",
        ],
    );
    cluster.write_file("d/first", "lease d/a/seen");
    cluster.write_file("d/second", "lease d/a/late");
    cluster.write_file("d/third", "amended lease");
    let output = cluster.run_command(&format!("add d/first d/second d/third {writer}"));
    output.assert_failure(&["failed: d/first", "failed: d/second"]);
    assert_eq!(cluster.search_ids("amended"), ["d/third"]);
    assert_eq!(cluster.search_ids("seen|late"), ["d/a/late", "d/a/seen"]);
    run_commands(&cluster, &["add d/first", "add --sync d"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/a/late", "d/a/seen", "d/first", "d/second"]);
    assert_eq!(cluster.search_ids("amended"), ["d/third"]);
}

#[test]
fn content_of_a_deleted_document_keeps_a_label_that_it_got_after_the_last_add() {
    let cluster = start_with_files(&["d/copied", "d/returned", "d/open"]);
    run_commands(
        &cluster,
        &[
            "add d",
            "label d/copied d/returned --add client:acme",
            "wall set w --deny client:acme --person ann",
            "delete d/copied",
        ],
    );
    fs::remove_file(cluster.get_path("d/returned")).unwrap();
    run_commands(&cluster, &["add --sync --delete d"]);
    cluster.write_file("d/first", "lease d/copied");
    cluster.write_file("d/second", "lease d/returned");
    run_commands(&cluster, &["add --sync d"]);
    assert_eq!(cluster.search_ids("lease"), ["d/open", "d/second"]);
    run_commands(&cluster, &["add d/first"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/first", "d/second"]);
}

#[test]
fn directory_requires_its_label_after_all_its_documents_were_deleted() {
    let cluster = start_with_files(&["d/acme/a", "d/acme/b", "d/mixed/c", "d/mixed/e", "d/open"]);
    run_commands(
        &cluster,
        &[
            "add d/acme/a d/acme/b d/mixed/c -k client:acme",
            "add --sync d",
            "wall set w --deny client:acme --person ann",
            "delete d/acme/a d/acme/b d/mixed/c d/mixed/e",
        ],
    );
    write_files(&cluster, &["d/acme/f", "d/acme/new/g", "d/mixed/h", "d/new/i"]);
    cluster.run_command("add --sync d").assert_failure(&["failed: d/acme/f", "nearest directory"]);
    assert_eq!(cluster.search_ids("lease"), ["d/mixed/h", "d/new/i", "d/open"]);
}
