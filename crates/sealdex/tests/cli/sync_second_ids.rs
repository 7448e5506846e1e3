//! Earlier releases gave a file one ID for each spelling of its path. Those stay up to date.

use std::fs;
use std::os::unix::fs::symlink;

use serde_json::{Value, json};

use crate::drives::{run_commands, start_with_files, write_files};

const SYNC: &str = "add d --sync --delete";

#[test]
fn second_ids_follow_edits_and_deletions_but_no_new_file_gets_one() {
    let cluster = start_with_files(&["d/2024/a", "d/2024/b", "d/2024/fixed"]);
    symlink("2024", cluster.get_path("d/current")).unwrap();
    run_commands(&cluster, &["add d"]);
    let mut lines = String::new();
    for line in cluster.run_command("export").assert_success().lines() {
        let mut document: Value = serde_json::from_str(line).unwrap();
        document.as_object_mut().unwrap().remove("analysis");
        let id = document["id"].as_str().unwrap().to_owned();
        document["id"] = json!(format!("./{id}"));
        document["keywords"] = json!(["tag:second"]);
        lines += &format!("{document}\n");
        document["id"] = json!(id);
        lines += &format!("{document}\n").replace("d/2024/", "d/current/");
    }
    cluster.write_file("second.jsonl", lines);
    run_commands(&cluster, &["import second.jsonl", SYNC]);
    assert_eq!(cluster.search_ids("lease").len(), 9);

    run_commands(&cluster, &["delete ./d/2024/fixed"]);
    cluster.write_file("d/2024/a", "amended");
    fs::remove_file(cluster.get_path("d/2024/b")).unwrap();
    write_files(&cluster, &["d/2024/new"]);
    run_commands(&cluster, &[SYNC, SYNC]);
    assert_eq!(cluster.search_ids("amended tag:second"), ["./d/2024/a", "d/current/a"]);
    assert_eq!(cluster.search_ids("amended -tag:second"), ["d/2024/a"]);
    assert_eq!(cluster.search_ids("lease"), ["d/2024/fixed", "d/2024/new", "d/current/fixed"]);
}

#[test]
fn old_document_of_an_unfinished_move_stays_until_the_new_one_has_its_walled_label() {
    let cluster = start_with_files(&["d/new", "d/fixed"]);
    run_commands(&cluster, &["add d", "wall set w --deny client:acme --person ann"]);
    let export = cluster.run_command("export").assert_success();
    let line = export.lines().find(|line| line.contains("\"d/new\"")).unwrap();
    let mut document: Value = serde_json::from_str(&line.replace("d/new\"", "d/old\"")).unwrap();
    document.as_object_mut().unwrap().remove("analysis");
    document["keywords"] = json!(["client:acme"]);
    cluster.write_file("old.jsonl", document.to_string());
    run_commands(&cluster, &["import old.jsonl"]);
    let command = "label d/new --add client:acme";
    cluster.run_command(SYNC).assert_failure(&[command]);
    run_commands(&cluster, &[command, SYNC]);
    assert_eq!(cluster.search_ids("lease"), ["d/fixed", "d/new"]);
}
