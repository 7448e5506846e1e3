//! The members of mailboxes and archives as files of their own.

use std::io::Write;
use std::ops::ControlFlow;

use sealdex_extract::{ExtractOptions, SplitSummary, is_container, split_container};

use super::archives::merge_names;
use super::helpers::{LEASE_DOCX, assert_phrases, build_zip, extract_bytes};

#[derive(Debug, PartialEq)]
struct Member {
    key: String,
    bytes: Vec<u8>,
    warning: Option<String>,
}

fn split_bytes(name: &str, bytes: impl AsRef<[u8]>) -> Option<(Vec<Member>, SplitSummary)> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("input");
    std::fs::write(&path, bytes).unwrap();
    let (options, mut members) = (ExtractOptions::default(), Vec::new());
    let summary = split_container(&path, name, &options, directory.path(), |member| {
        let bytes = std::fs::read(member.content.path()).unwrap();
        assert_eq!(member.size_bytes, bytes.len() as u64);
        members.push(Member { key: member.key, bytes, warning: member.warning });
        ControlFlow::Continue(())
    });
    let summary = summary.unwrap();
    assert_eq!(is_container(&path, name, false, &options).unwrap(), summary.is_some());
    Some((members, summary?))
}

fn list_keys(name: &str, bytes: impl AsRef<[u8]>) -> Vec<String> {
    let (members, summary) = split_bytes(name, bytes).unwrap();
    let expected = SplitSummary { member_count: members.len(), is_complete: true, warning: None };
    assert_eq!(summary, expected);
    members.into_iter().map(|member| member.key).collect()
}

const ENVELOPE: &str = "From ida@quenby.example Tue Mar  4 14:12:00 2031\n";

fn build_message(body: &str) -> String {
    let headers = "From: ida@quenby.example\nDate: Mon, 3 Mar 2031 09:12:00 -0500";
    format!("{headers}\nMessage-ID: <1@quenby.example>\nSubject: Terms\n\n{body}\n")
}

fn build_mailbox(bodies: &[&str]) -> String {
    bodies.iter().map(|body| format!("{ENVELOPE}{}\n", build_message(body))).collect()
}

fn compress_bytes(bytes: impl AsRef<[u8]>) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes.as_ref()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn a_message_has_its_original_bytes() {
    let (members, _) = split_bytes("Inbox", build_mailbox(&["one\n>From here", "two"])).unwrap();
    let texts = Vec::from_iter(members.iter().map(|member| str::from_utf8(&member.bytes).unwrap()));
    assert_eq!(texts, [build_message("one\nFrom here"), build_message("two")]);
}

#[test]
fn keys_of_messages_survive_changes_of_the_mailbox() {
    let keys = list_keys("a.mbox", build_mailbox(&["one", "two", "three"]));
    // Stored IDs depend on this value.
    assert_eq!(keys[0], "2031-03-03-c111b11f5e0db301.eml");
    let changed = build_mailbox(&["three", "new", "one"])
        .replace("Subject: ", "Status: RO\nX-Mozilla-Status: 0001\nSubject:\n ")
        .replace(ENVELOPE, "From - Wed Mar 05 10:00:00 2031\n");
    let utf16 = Vec::from_iter(changed.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [changed.replace('\n', "\r\n").into(), changed.replace('\n', "\r").into(), utf16] {
        let new_keys = list_keys("a.mbox", bytes);
        assert_eq!([&new_keys[0], &new_keys[2]], [&keys[2], &keys[0]]);
        assert!(!keys.contains(&new_keys[1]));
    }
    let copies = list_keys("a.mbox", build_mailbox(&["one", "one"]));
    assert_eq!(copies, [keys[0].clone(), keys[0].replace(".eml", " (2).eml")]);
}

#[test]
fn concatenated_mailboxes_have_the_messages_of_each() {
    let parts = ["one", "two", "three"].map(|body| build_mailbox(&[body]));
    let expected_keys = list_keys("a.mbox", parts.concat());
    assert_eq!(list_keys("a.mbox", parts.join("\u{feff}")), expected_keys);
    for index in 0..2 {
        let mut parts = parts.clone();
        parts[index] = parts[index].replace('\n', "\r");
        assert_eq!(list_keys("a.mbox", parts.concat()), expected_keys);
    }
}

#[test]
fn messages_across_read_boundaries_are_whole() {
    let bodies = Vec::from_iter((0..60).map(|index| "word\n".repeat(index * index * 13)));
    let mailbox = build_mailbox(&Vec::from_iter(bodies.iter().map(String::as_str)));
    assert!(mailbox.len() > 4 << 20);
    let (members, _) = split_bytes("a.mbox", mailbox).unwrap();
    let expected = bodies.iter().map(|body| build_message(body).into_bytes());
    assert!(members.into_iter().map(|member| member.bytes).eq(expected));
}

#[test]
fn a_message_without_a_date_keeps_that_of_its_envelope() {
    let mailbox = format!("{ENVELOPE}From: ida@quenby.example\nSubject: Escrow\n\nIt closes.\n");
    let (members, _) = split_bytes("a.mbox", mailbox).unwrap();
    assert!(members[0].key.starts_with("undated-"));
    let extraction = extract_bytes(&members[0].key, &members[0].bytes);
    assert_phrases(&extraction, &["escrow", "it closes"], &[]);
    assert_eq!(extraction.fields.dates[0].unix_seconds, 1_930_399_920);
}

#[test]
fn nested_containers_are_split_and_documents_are_not() {
    let mailbox = build_mailbox(&["one"]);
    let message_key = &list_keys("a.mbox.gz", compress_bytes(&mailbox))[0];
    let inner = build_zip(&[("a/lease.docx", LEASE_DOCX), ("__MACOSX/._x", b"fork")]);
    let archive = build_zip(&[
        ("inner.zip", inner),
        ("Inbox.gz", compress_bytes(&mailbox)),
        ("../note.txt.gz", compress_bytes("note")),
    ]);
    let (members, _) = split_bytes("a.zip", archive).unwrap();
    let expected = [
        ("inner.zip/a/lease.docx".to_owned(), LEASE_DOCX.to_vec()),
        (format!("Inbox.gz/{message_key}"), build_message("one").into()),
        ("note.txt.gz".to_owned(), compress_bytes("note")),
    ];
    assert_eq!(members, expected.map(|(key, bytes)| Member { key, bytes, warning: None }));
    for (name, bytes) in [
        ("lease.zip", LEASE_DOCX.to_vec()),
        ("lease.docx.gz", compress_bytes(LEASE_DOCX)),
        ("note.gz", compress_bytes("note")),
        ("message", build_message("one").into()),
        ("damaged.zip", b"PK\x03\x04 and nothing else".to_vec()),
    ] {
        assert_eq!(split_bytes(name, bytes), None, "{name}");
    }
    assert_eq!(list_keys("mail", &build_mailbox(&["one", "two"])[ENVELOPE.len()..]).len(), 2);
}

#[test]
fn every_member_of_an_archive_has_a_unique_key() {
    let first = build_zip(&[("memo1.txt", "one"), ("memo2.txt", "two")]);
    let long_name = "directory/".repeat(100) + "a.txt";
    let second = build_zip(&[("memo0 (2).txt", "three"), (&long_name, "four")]);
    let (members, _) = split_bytes("a.zip", [merge_names(first, "memo"), second].concat()).unwrap();
    let contents = Vec::from_iter(members.iter().map(|member| &member.bytes[..]));
    assert_eq!(contents, [&b"one"[..], b"two", b"three", b"four"]);
    let keys = Vec::from_iter(members.iter().map(|member| &member.key));
    assert_eq!(keys[..3], ["memo0.txt", "memo0 (2).txt", "memo0 (2) (2).txt"]);
    assert!(keys[3].len() <= 400 && keys[3].ends_with("/a.txt"));
}

#[test]
fn damage_is_reported() {
    let mut archive = build_zip(&[("a.txt", "one two three"), ("b.txt", "four")]);
    archive[38] ^= 0x55;
    let (members, summary) = split_bytes("a.zip", archive).unwrap();
    assert!(members[0].warning.as_ref().unwrap().contains("damaged"));
    assert_eq!((&members[1].bytes[..], summary.is_complete), (&b"four"[..], true));

    let bodies = Vec::from_iter((0..2000).map(|index| format!("number {index}")));
    let mailbox = compress_bytes(build_mailbox(&Vec::from_iter(bodies.iter().map(String::as_str))));
    let (members, summary) = split_bytes("a.mbox.gz", &mailbox[..mailbox.len() / 2]).unwrap();
    assert!((1..2000).contains(&members.len()));
    assert!(!summary.is_complete && summary.warning.unwrap().contains("damaged mailbox"));
}

#[test]
fn a_name_in_an_undeclared_code_page_is_guessed_with_a_warning() {
    let name = "Договор аренды склада.txt";
    let encoded = encoding_rs::IBM866.encode(name).0;
    let placeholder = "x".repeat(encoded.len());
    let mut archive = build_zip(&[(&placeholder, "one"), ("b.txt", "two")]);
    while let Some(offset) = memchr::memmem::find(&archive, placeholder.as_bytes()) {
        archive[offset..][..encoded.len()].copy_from_slice(&encoded);
    }
    let directory = tempfile::tempdir().unwrap();
    let (path, mut members) = (directory.path().join("input"), Vec::new());
    std::fs::write(&path, archive).unwrap();
    split_container(&path, "a.zip", &ExtractOptions::default(), directory.path(), |member| {
        members.push((member.file_name, member.warning.is_some()));
        ControlFlow::Continue(())
    })
    .unwrap();
    assert_eq!(members, [(name.to_owned(), true), ("b.txt".to_owned(), false)]);
}

#[test]
fn content_length_delimits_a_body_only_if_it_ends_at_a_separator() {
    let body = format!("They wrote:\n\n{}My advice.\n", build_mailbox(&["quoted"]));
    let rest = build_mailbox(&["second", "third"]);
    for (length, rest, count) in [
        (body.len(), &*rest, 3),
        (body.len(), "", 1),
        (body.len() + 9, &rest, 4),
        (1 << 20, &rest, 4),
    ] {
        let first = format!("{ENVELOPE}From: a@a.example\nContent-Length: {length}\n\n{body}\n");
        assert_eq!(list_keys("Inbox", first + rest).len(), count, "{length}");
    }
}

#[test]
fn document_in_another_zip_format_stays_whole() {
    for part in ["[Content_Types].xml", "Index/Document.iwa"] {
        let package = build_zip(&[(part, b"<a/>"), ("visio/page.xml", b"<b/>")]);
        assert_eq!(list_keys("a.zip", build_zip(&[("a.vsdx", &package)])), ["a.vsdx"]);
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, package).unwrap();
        for was_container in [false, true] {
            let result = is_container(file.path(), "a.vsdx", was_container, &Default::default());
            assert_eq!(result.unwrap(), was_container);
        }
    }
}
