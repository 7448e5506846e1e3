//! The text before and after tracked changes, and other readings that differ only slightly.

use crate::helpers::{assert_phrases, build_zip, extract_bytes, read_office_fixture};

const VERSIONS: [&str; 2] =
    ["The tenant may sublet the house", "The tenant must underlet the house"];
const MIXTURES: [&str; 3] = ["maymust", "may underlet", "must sublet"];

#[test]
fn doc_and_html_have_both_versions() {
    let doc = extract_bytes("a.doc", read_office_fixture("redline.doc"));
    let page = "<p>The tenant <del>may</del><ins>must</ins> <span><del>sub</del></span>\
        <span><ins>under</ins></span>let the house</p>";
    for extraction in [doc, extract_bytes("a.html", page)] {
        assert_phrases(&extraction, &VERSIONS, &MIXTURES);
        assert_eq!(extraction.text[..extraction.readable_bytes].trim(), VERSIONS[1]);
    }
}

#[test]
fn open_document_has_both_versions_wherever_it_stores_deletions() {
    let declare = |id: &str, kind: &str, content: &str| {
        format!(
            "<text:changed-region text:id='{id}'><text:{kind}>{content}</text:{kind}></text:changed-region>"
        )
    };
    let enclose = |id: &str, text: &str| {
        format!(
            "<text:change-start text:change-id='{id}'/>{text}<text:change-end text:change-id='{id}'/>"
        )
    };
    let regions = [
        declare("a", "deletion", "<text:p>may</text:p>"),
        declare("b", "insertion", ""),
        declare("c", "deletion", ""),
        declare("d", "insertion", ""),
        declare("e", "deletion", "<text:p>unplaced</text:p>"),
    ];
    let xml = format!(
        "<office:document>{}<text:p>The tenant <text:change text:change-id='a'/>{} \
         <text:span>{}</text:span>{}let the house</text:p></office:document>",
        regions.concat(),
        enclose("b", "must"),
        enclose("c", "sub"),
        enclose("d", "under"),
    );
    let package = build_zip(&[
        ("mimetype", "application/vnd.oasis.opendocument.text"),
        ("content.xml", &xml),
    ]);
    for extraction in [extract_bytes("a.fodt", &xml), extract_bytes("a.odt", package)] {
        assert_phrases(&extraction, &[VERSIONS[0], VERSIONS[1], "unplaced"], &MIXTURES);
    }
}

#[test]
fn a_reading_is_indexed_although_its_short_sequences_occur_elsewhere() {
    let words = Vec::from_iter((0..48).map(|index| format!("w{index}")));
    for length in [2, 3, 5, 12, 24] {
        let (before, after) = (words[..length].join(" "), words[length..2 * length].join(" "));
        // Each decoy lacks only the first or the last word of the earlier version.
        let earlier = format!("x {before} not {after} y");
        let decoys = format!(r"z {before} not {after} y\par x {before} not {after} z\par");
        let file = format!(r"{{\rtf1 {decoys} x {before} {{\deleted not }}{after} y}}");
        assert_phrases(&extract_bytes("a.rtf", file), &[&earlier], &[]);
    }
}
