//! Checks the fixture of `scripts/create_member_fixture.py` against the answers that its release gave.

use std::fs;

use serde_json::Value;

use crate::fixture::{Fixture, Release};
use crate::fourth_release::{assert_holds, parse_export, read_answers};

pub fn assert_released_data(fixture: &Fixture) {
    assert_holds(fixture);
    for (query, expected_ids) in read_answers(fixture, "matching_ids") {
        let output = fixture.run_command(&["search", "--query", &query]);
        let mut ids = Vec::from_iter(output.lines());
        ids.sort_unstable();
        assert_eq!(ids, expected_ids, "{query}");
    }
    let documents = parse_export(&fixture.run_command(&["export"]));
    let released = parse_export(&fixture.read_file("export.jsonl"));
    assert_eq!(Vec::from_iter(documents.keys()), Vec::from_iter(released.keys()));
    for (id, expected) in &released {
        for pointer in ["/keywords", "/text", "/file/name", "/file/content_base64"] {
            assert_eq!(documents[id].pointer(pointer), expected.pointer(pointer), "{id}");
        }
    }
    for (wall, hidden_ids) in read_answers(fixture, "hidden_ids") {
        let key = format!("--api-key={}", fixture.read_file(&format!("{wall}.key")).trim());
        let readable = parse_export(&fixture.run_command(&["export", &key]));
        let actual_ids = released.keys().filter(|&id| !readable.contains_key(id));
        assert_eq!(Vec::from_iter(actual_ids.cloned()), hidden_ids, "{wall}");
    }
    for id in ["containers/held.mbox", "containers/unsealed.zip", "families/expanded.mbox"] {
        fixture.run_command(&["get", id, "-o", "download"]);
        let [actual, original] = ["download", id].map(|name| fs::read(fixture.get_path(name)));
        assert_eq!(actual.unwrap(), original.unwrap(), "{id}");
    }
    fixture.assert_failure(&["get", "pruned.mbox"], "deleted");
}

fn get_cluster_version(fixture: &Fixture) -> Value {
    let status = fixture.run_command(&["status", "--json"]);
    serde_json::from_str::<Value>(&status).unwrap()["cluster_version"].take()
}

#[test]
fn released_cluster_keeps_its_version_and_its_data_until_and_after_finalization() {
    let mut fixture = Fixture::unpack(Release::Fifth);
    let port = sealdex_transport::ReservedPort::reserve_any().unwrap();
    fixture.start_processes();
    fixture.start_second_gateway(&port);
    fixture.wait_for_gateway();
    assert_released_data(&fixture);
    assert_eq!(fixture.run_command(&["saved-search", "new", "leases"]).lines().count(), 5);
    fixture.run_command(&["add", "drive", "--sync", "--delete"]);
    fixture.run_command(&["compact"]);
    assert_released_data(&fixture);
    assert_eq!(get_cluster_version(&fixture), 10);

    crate::process::wait_until("the upgrade is finalized", || {
        fixture.build_command(&["upgrade", "finalize"]).output().unwrap().status.success()
    });
    assert_eq!(get_cluster_version(&fixture), 11);
    fixture.wait_for_reindexing();
    fixture.run_command(&["add", "drive", "--sync", "--delete"]);
    assert_released_data(&fixture);
}

#[test]
fn released_members_keep_their_ids_and_protect_their_copies() {
    let mut fixture = Fixture::unpack(Release::Fifth);
    let port = sealdex_transport::ReservedPort::reserve_any().unwrap();
    fixture.start_processes();
    fixture.start_second_gateway(&port);
    fixture.wait_for_gateway();
    let search = |query| {
        let output = fixture.run_command(&["search", "--query", query]);
        std::collections::BTreeSet::from_iter(output.lines().map(String::from))
    };
    let queries = ["kind:family", "tag:privileged", "affidavit", "subpoena"];
    let released = queries.map(search);
    crate::process::wait_until("the upgrade is finalized", || {
        fixture.build_command(&["upgrade", "finalize"]).output().unwrap().status.success()
    });
    for name in ["families/expanded.mbox", "pruned.mbox"] {
        fs::write(fixture.get_path(name), fixture.read_file(name) + "\n\n").unwrap();
        fixture.run_command(&["add", name, "--replace", "--keep-labels", "--allow-missing-labels"]);
    }
    assert_eq!(queries.map(search), released);

    // Only the adoption has given the released message an entry under its duplicate key.
    fixture.run_command(&["label", "--query=surety", "--include-family", "--add=tag:privileged"]);
    let delivery = format!("Received: by b.example\n{}", fixture.read_file("families/single.eml"));
    fs::write(fixture.get_path("copy.eml"), delivery).unwrap();
    fixture.run_command(&["add", "copy.eml"]);
    assert!(search("tag:privileged").contains("copy.eml"));
}

#[test]
fn cluster_of_a_release_without_versions_needs_no_finalization() {
    let mut fixture = Fixture::unpack(Release::Fourth);
    fixture.start_processes();
    fixture.wait_for_gateway();
    fixture.run_command(&["delete", "late.txt"]);
    assert_eq!(get_cluster_version(&fixture), 11);
}
