//! Checks the fixture of `scripts/create_container_fixture.py` against the answers that its release gave.

use std::collections::BTreeMap;
use std::fs;

use sealdex_transport::ReservedPort;
use serde_json::Value;

use crate::fixture::{Fixture, Release};

/// The ID prefix of every mailbox and archive.
const CONTAINER_PREFIX: &str = "containers/";

pub fn read_answers(fixture: &Fixture, section: &str) -> BTreeMap<String, Vec<String>> {
    let mut answers: Value = serde_json::from_str(&fixture.read_file("answers.json")).unwrap();
    serde_json::from_value(answers[section].take()).unwrap()
}

pub fn parse_export(export: &str) -> BTreeMap<String, Value> {
    let documents = export.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    documents.map(|document| (document["id"].as_str().unwrap().into(), document)).collect()
}

fn is_plain(id: &str) -> bool {
    !id.starts_with(CONTAINER_PREFIX)
}

fn assert_documents(fixture: &Fixture) {
    let documents = parse_export(&fixture.run_command(&["export"]));
    let released = parse_export(&fixture.read_file("export.jsonl"));
    assert!(
        documents.keys().filter(|id| is_plain(id)).eq(released.keys().filter(|id| is_plain(id)))
    );
    for (id, expected) in &released {
        if is_plain(id) {
            for pointer in ["/keywords", "/text", "/file/name", "/file/content_base64"] {
                assert_eq!(documents[id].pointer(pointer), expected.pointer(pointer), "{id}");
            }
        } else {
            fixture.run_command(&["get", id, "-o", "download"]);
            let [actual, original] = ["download", id].map(|name| fs::read(fixture.get_path(name)));
            assert_eq!(actual.unwrap(), original.unwrap(), "{id}");
        }
    }
}

fn assert_searches(fixture: &Fixture, options: &[&str]) {
    for (query, expected_ids) in read_answers(fixture, "matching_ids") {
        let output = fixture.run_command(&[&["search", "--query", &query], options].concat());
        let mut ids = Vec::from_iter(output.lines().filter(|id| is_plain(id)));
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(expected_ids.iter().filter(|id| is_plain(id))), "{query}");
    }
}

fn assert_protection(fixture: &Fixture) {
    for (wall, hidden_ids) in read_answers(fixture, "hidden_ids") {
        let key = format!("--api-key={}", fixture.read_file(&format!("{wall}.key")).trim());
        let readable = parse_export(&fixture.run_command(&["export", &key]));
        assert!(readable.contains_key("late.txt") && !hidden_ids.is_empty(), "{wall}");
        for hidden_id in hidden_ids {
            assert!(!readable.keys().any(|id| id.starts_with(&hidden_id)), "{wall}: {hidden_id}");
            fixture.assert_failure(&["get", &hidden_id, &key], &hidden_id);
        }
    }
    assert_holds(fixture);
}

pub fn assert_holds(fixture: &Fixture) {
    for (hold, held_ids) in read_answers(fixture, "held_ids") {
        assert!(!held_ids.is_empty(), "{hold}");
        held_ids.iter().for_each(|id| fixture.assert_failure(&["delete", id], &hold));
    }
}

pub fn assert_released_data(fixture: &Fixture) {
    assert_protection(fixture);
    assert_searches(fixture, &[]);
    assert_documents(fixture);
}

#[test]
fn second_released_gateway_opens_its_directory() {
    let mut fixture = Fixture::unpack(Release::Fourth);
    let port = ReservedPort::reserve_any().unwrap();
    fixture.start_processes();
    let url = fixture.start_second_gateway(&port);
    fixture.wait_for_gateway();
    assert_searches(&fixture, &[&url]);
}

#[test]
fn backup_without_an_origin_quarantines_a_document_that_was_deleted_since() {
    let mut fixture = Fixture::unpack(Release::Fourth);
    fixture.start_processes();
    fixture.wait_for_gateway();
    for hold in read_answers(&fixture, "held_ids").keys() {
        fixture.run_command(&["hold", "release", hold]);
    }
    let key = format!("--api-key={}", fixture.read_file("client.key").trim());
    let (_, warnings) = fixture.capture_output(&["restore", "base.backup"]);
    fixture.assert_failure(&["get", "case-100", &key], "case-100");
    fixture.run_command(&["get", "case-101", &key]);
    fixture.wait_for_reindexing();
    let command = warnings.split('`').find_map(|part| part.strip_prefix("sealdex label")).unwrap();
    fixture.run_command(&Vec::from_iter(["label"].into_iter().chain(command.split_whitespace())));
    fixture.run_command(&["get", "case-100", &key]);
}
