//! Moves and deletions of which an earlier release has left no record.

use crate::drives::{format_connection_options, move_path, run_commands, start_with_files};
use crate::harness::Cluster;

const SYNC: &str = "add d --sync --delete";

/// Returns a cluster in which each `d/old-NAME` has moved to `d/new-NAME` and has both documents. They
/// come from an export, so nothing is recorded about their files.
fn start_with_unlinked_moves(names: &[&str]) -> Cluster {
    let (cluster, earlier) = (start_with_files(&["d/fixed"]), Cluster::start(1));
    let options = format_connection_options(&earlier);
    names.iter().for_each(|name| cluster.write_file(&format!("d/old-{name}"), name));
    run_commands(&cluster, &[&format!("add d {options}")]);
    for name in names {
        move_path(&cluster, &format!("d/old-{name}"), &format!("d/new-{name}"));
    }
    let [add, export] =
        ["add d --sync", "export all.jsonl"].map(|start| format!("{start} {options}"));
    run_commands(&cluster, &[&add, &export, "import all.jsonl"]);
    cluster
}

#[test]
fn unlinked_move_keeps_its_label_after_an_edit_a_copy_or_another_move() {
    let cluster = start_with_unlinked_moves(&["edited", "copied", "single", "moved"]);
    cluster.write_file("d/new-single", "revised single");
    cluster.write_file("d/new-moved", "revised moved");
    run_commands(&cluster, &["add d/new-single d/new-moved"]);
    move_path(&cluster, "d/new-moved", "d/last");
    run_commands(&cluster, &["add d --sync", "delete d/new-moved"]);
    cluster.write_file("d/new-edited", "revised edited");
    cluster.write_file("d/copy", "copied");
    let old_ids = ["d/old-copied", "d/old-edited", "d/old-moved", "d/old-single"];
    let new_ids = ["d/new-copied", "d/new-edited", "d/last", "d/new-single"];
    run_commands(&cluster, &[&format!("label {} --add secret", old_ids.join(" "))]);
    let hints = new_ids.map(|id| format!("label {id} --add secret"));
    for _ in 0..2 {
        cluster.run_command(SYNC).assert_failure(&hints.each_ref().map(String::as_str));
        assert_eq!(cluster.search_ids("secret")[1..], old_ids);
    }
    run_commands(&cluster, &hints.each_ref().map(String::as_str));
    run_commands(&cluster, &[SYNC]);
    let expected = ["d/copy", "d/last", "d/new-copied", "d/new-edited", "d/new-single"];
    assert_eq!(cluster.search_ids("secret"), expected);
}

#[test]
fn second_id_that_may_have_been_deleted_is_refused_but_a_new_spelling_is_stored() {
    let (cluster, earlier) = (start_with_files(&["d/a/deleted", "d/b/kept"]), Cluster::start(1));
    let commands = ["add d", "add ./d", "delete ./d/a/deleted", "export all.jsonl"];
    let options = format_connection_options(&earlier);
    commands.iter().for_each(|start| run_commands(&cluster, &[&format!("{start} {options}")]));
    cluster.write_file("d/a/new", "lease");
    run_commands(&cluster, &["import all.jsonl", SYNC]);
    for _ in 0..2 {
        let expected = ["./d/a/deleted: an earlier release may have stored it", "1 file could not"];
        cluster.run_command("add ./d --sync").assert_failure(&expected);
    }
    let expected = ["./d/a/new", "./d/b/kept", "d/a/deleted", "d/a/new", "d/b/kept"];
    assert_eq!(cluster.search_ids("lease"), expected);
    run_commands(&cluster, &["add ././d --sync"]);
    assert_eq!(cluster.search_ids("lease").len(), expected.len() + 3);
}
