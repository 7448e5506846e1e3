//! ZIP files whose directory or names could hide a member.

use sealdex_text::Member;

use crate::helpers::{assert_phrases, assert_warns, build_zip, extract_bytes};

/// The writer refuses a repeated name, so each name ends in a digit that this replaces.
pub fn merge_names(mut archive: Vec<u8>, stem: &str) -> Vec<u8> {
    for offset in 0..archive.len() {
        if archive[offset..].starts_with(stem.as_bytes()) {
            archive[offset + stem.len()] = b'0';
        }
    }
    archive
}

#[test]
fn every_member_of_one_name_is_read() {
    let members =
        [("note1", "easement"), ("other", "rent"), ("note2", "lien"), ("note3", "waiver")];
    let extraction = extract_bytes("a.zip", merge_names(build_zip(&members), "note"));
    assert_phrases(&extraction, &["easement", "rent", "lien", "waiver"], &[]);
    assert_eq!(extraction.members.len(), 4);
    let parts = [("word/document.xml", "<t>a</t>"), ("word/h1.xml", ""), ("word/h2.xml", "")];
    assert_warns(&extract_bytes("a.docx", merge_names(build_zip(&parts), "word/h")), "one name");
}

#[test]
fn members_beyond_the_stated_count_are_read() {
    let mut archive = build_zip(&[("a.txt", "easement"), ("b.txt", "lien")]);
    let end = archive.len() - 22;
    (archive[end + 8], archive[end + 10]) = (1, 1);
    assert_phrases(&extract_bytes("a.zip", archive), &["easement", "lien"], &[]);
}

#[test]
fn concatenated_archives_are_read_or_reported() {
    let [first, second, third] =
        ["easement", "lien", "waiver"].map(|text| build_zip(&[("a.txt", text)]));
    let extraction = extract_bytes("a.zip", [&first[..], &second, &third].concat());
    assert_phrases(&extraction, &["easement", "lien", "waiver"], &[]);
    assert_eq!(extraction.members.len(), 3);
    let extraction = extract_bytes("a.zip", [&first[..40], &second].concat());
    assert_warns(&extraction, "omits the first members");
    assert_eq!(extraction.members.last(), Some(&Member::default()));
    assert_warns(&extract_bytes("a.zip", [&first[..], &second[..40]].concat()), "archive 2");
}

#[test]
fn names_like_those_of_a_package_hide_no_member() {
    for names in [
        ["Word/Documents.txt", "Word/Theme/b.txt"],
        ["word/document.xml", "Fonts/b.txt"],
        ["content.xml.bak", "mimetypes.txt"],
        ["content.xml", "META-INF/manifest.xml"],
        ["[Content_Types].xml", "XL/sizes.txt"],
    ] {
        let members = [(names[0], "<a>easement</a>"), (names[1], "lien"), ("Media/c.txt", "rent")];
        let extraction = extract_bytes("a.zip", build_zip(&members));
        assert_phrases(&extraction, &["easement", "lien", "rent", names[1]], &[]);
        assert_eq!(extraction.members.len(), 3, "{names:?}");
    }
}

#[test]
fn files_beside_the_parts_of_a_package_are_read() {
    let archive = build_zip(&[
        ("[Content_Types].xml", "<Types/>"),
        ("word/document.xml", "<t>easement</t>"),
        ("word/media/b.txt", "waiver"),
        ("Worksheets/c.xml", "<debt>lien</debt>"),
    ]);
    assert_phrases(&extract_bytes("a.zip", archive), &["easement", "waiver", "lien", "c.xml"], &[]);
}
