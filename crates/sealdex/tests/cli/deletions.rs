//! A deletion by query takes only the documents that certainly match.

use std::io::{Cursor, Write};

use serde_json::{Value, json};

use crate::harness::{Cluster, capture_output};

const DAMAGED_PDF: &[u8] = b"%PDF-1.4 no objects";

pub fn build_zip(members: &[(&str, &[u8])]) -> Vec<u8> {
    let mut archive = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, content) in members {
        archive.start_file(*name, zip::write::SimpleFileOptions::default()).unwrap();
        archive.write_all(content).unwrap();
    }
    archive.finish().unwrap().into_inner()
}

/// Returns the IDs that a deletion by `query` would take, and those that it would keep.
fn preview_deletion(cluster: &Cluster, query: &str) -> Value {
    let output = capture_output(cluster.build_command("delete --dry-run --query").arg(query));
    let kept =
        output.stderr.lines().filter_map(|line| line.strip_prefix("kept: ")?.split_once(':'));
    let kept_ids = Vec::from_iter(kept.map(|(id, _)| id.to_owned()));
    json!([Vec::from_iter(output.assert_success().lines()), kept_ids])
}

#[test]
fn a_deletion_keeps_a_file_whose_match_depends_on_unread_text() {
    let cluster = Cluster::start(1);
    cluster.write_file("plain.txt", "lease");
    cluster.write_file("unread.pdf", DAMAGED_PDF);
    let head = "From: ann@example.com\nDate: 2 Feb 2005 10:00:00 +0000\nSubject: lease\n";
    let truncated = "Content-Type: multipart/mixed; boundary=b\n\n--b\n\nrent is";
    cluster.write_file("partial.eml", [head, truncated].concat());
    cluster.run_command("add plain.txt unread.pdf partial.eml -k client:acme").assert_success();
    assert_eq!(cluster.search_ids("has:warning"), ["partial.eml", "unread.pdf"]);
    let only_plain = json!([["plain.txt"], ["partial.eml", "unread.pdf"]]);
    for exclusion in ["privileged", "\"work product\"", "privil*", "(a w/5 b)", "to:counsel"] {
        let query = format!("client:acme NOT {exclusion}");
        assert_eq!(preview_deletion(&cluster, &query), only_plain, "{query}");
    }
    let all = json!([["partial.eml", "plain.txt", "unread.pdf"], []]);
    for (query, expected) in [
        ("client:acme NOT date:2020..", json!([["partial.eml", "plain.txt"], ["unread.pdf"]])),
        ("client:acme NOT tag:keep NOT name:keep", all.clone()),
        ("client:acme OR (lease NOT privileged)", all),
        ("\"lease.\" date:2005", json!([["partial.eml"], []])),
        ("has:warning", json!([["partial.eml", "unread.pdf"], []])),
    ] {
        assert_eq!(preview_deletion(&cluster, query), expected, "{query}");
    }
    let mut command = cluster.build_command("delete --expected-count 1 --query");
    capture_output(command.arg("client:acme NOT privileged")).assert_success();
    assert_eq!(cluster.search_ids("client:acme"), ["partial.eml", "unread.pdf"]);
}

#[test]
fn a_deletion_credits_no_member_with_the_name_or_the_warning_of_another() {
    let cluster = Cluster::start(1);
    let nested = build_zip(&[("lease.txt", b"lease of Acme"), ("notice.txt", b"notice to Acme")]);
    cluster.write_file("mixed.zip", build_zip(&[("pay.txt", b"salaries"), ("acme.zip", &nested)]));
    cluster.write_file("whole.zip", build_zip(&[("pay.txt", b"Acme"), ("acme.zip", &nested)]));
    cluster.write_file("damaged.zip", build_zip(&[("a.txt", b"rent"), ("b.pdf", DAMAGED_PDF)]));
    cluster.run_command("add mixed.zip whole.zip damaged.zip").assert_success();
    assert_eq!(preview_deletion(&cluster, "has:warning"), json!([["damaged.zip!/b.pdf"], []]));
    let expected_ids = [
        "mixed.zip!/acme.zip/lease.txt",
        "mixed.zip!/acme.zip/notice.txt",
        "whole.zip!/acme.zip/lease.txt",
        "whole.zip!/acme.zip/notice.txt",
        "whole.zip!/pay.txt",
    ];
    assert_eq!(preview_deletion(&cluster, "acme"), json!([expected_ids, []]));
}
