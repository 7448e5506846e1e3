//! The members of mailboxes and archives, by which a deletion decides.

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use sealdex_extract::{ExtractOptions, Extraction};
use sealdex_text::{Member, PART_SEPARATOR};

use crate::helpers::{assert_warns, build_zip, extract_bytes, extract_with_options};

fn list_member_texts(extraction: &Extraction) -> Vec<String> {
    let parts = Vec::from_iter(extraction.text.split(PART_SEPARATOR));
    let ranges = extraction.members.iter().map(|member| member.parts.clone());
    ranges.map(|range| parts[range.start as usize..range.end as usize].join(" ")).collect()
}

#[test]
fn the_name_of_a_nested_archive_belongs_to_no_member() {
    let nested = build_zip(&[("b.txt", "lease"), ("c.txt", "notice")]);
    let archive = build_zip(&[("a.txt", &b"pay"[..]), ("acme.zip", &nested), ("d.txt", b"rent")]);
    assert_eq!(
        list_member_texts(&extract_bytes("all.zip", archive)),
        ["a.txt pay", "b.txt lease", "c.txt notice", "d.txt rent"]
    );
}

#[test]
fn a_mailbox_that_ends_early_has_an_unknown_member() {
    let message = "From a 10:00\nFrom: a@example.com\nDate: 2 Feb 2005 10:00:00 +0000\n\nlease\n\n";
    let mut encoder = GzEncoder::new(Vec::new(), Compression::none());
    encoder.write_all(message.repeat(3).as_bytes()).unwrap();
    let whole = encoder.finish().unwrap();
    assert_eq!(extract_bytes("a.mbox.gz", &whole).members.len(), 3);
    for missing_count in [1, 2] {
        // The trailer of a gzip file has 8 bytes.
        let truncated = &whole[..whole.len() - 8 - missing_count * message.len()];
        let archive = build_zip(&[("a.mbox.gz", truncated), ("b.eml", message.as_bytes())]);
        for (extraction, read_count) in [
            (extract_bytes("a.mbox.gz", truncated), 3 - missing_count),
            (extract_bytes("a.zip", archive), 4 - missing_count),
        ] {
            assert_eq!(extraction.members[read_count..], [Member::default()], "{extraction:?}");
        }
    }
    // An unreadable member is known, and hides no other.
    let archive = build_zip(&[("a.txt", "rent"), ("b.pdf", "%PDF-1.4 no objects")]);
    assert_eq!(list_member_texts(&extract_bytes("a.zip", archive)), ["a.txt rent", "b.pdf"]);
}

#[test]
fn an_archive_whose_parser_crashes_has_an_unknown_member() {
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/crashing-worker.sh").into();
    let options = ExtractOptions { worker_program: Some(program), ..ExtractOptions::default() };
    let extraction = extract_with_options("a.zip", &build_zip(&[("a.txt", "lease")]), &options);
    assert_warns(&extraction, "the parser failed");
    assert_eq!(list_member_texts(&extraction), ["lease", ""]);
}
