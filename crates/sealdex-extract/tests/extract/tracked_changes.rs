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
    // A browser also displays the deleted text.
    let displayed_page = "The tenant  may must  sub underlet the house";
    for (extraction, displayed) in
        [(doc, VERSIONS[1]), (extract_bytes("a.html", page), displayed_page)]
    {
        assert_phrases(&extraction, &VERSIONS, &MIXTURES);
        assert_eq!(extraction.text[..extraction.readable_bytes].trim(), displayed);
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

#[test]
fn text_that_was_inserted_and_then_deleted_is_a_version_of_its_own() {
    let xml = "<office:document>\
        <text:changed-region text:id='a'><text:deletion><text:p>may</text:p></text:deletion></text:changed-region>\
        <text:changed-region text:id='b'><text:deletion><text:p>should</text:p></text:deletion><text:insertion/></text:changed-region>\
        <text:changed-region text:id='c'><text:insertion/></text:changed-region>\
        <text:p>The tenant <text:change text:change-id='a'/><text:change text:change-id='b'/>\
        <text:change-start text:change-id='c'/>must<text:change-end text:change-id='c'/> pay</text:p></office:document>";
    let word_xml = "<w:wordDocument><p><t>The tenant </t><del><t>may</t></del>\
        <ins><del><t>sho</t></del><del><t>uld</t></del></ins><ins><t>must</t></ins><t> pay</t></p></w:wordDocument>";
    let rtf = r"{\rtf1 The tenant {\deleted may}{\revised\deleted should}{\revised must} pay}";
    let expected = ["tenant may pay", "tenant must pay", "tenant should pay"];
    for (name, file) in [("a.fodt", xml), ("a.xml", word_xml), ("a.rtf", rtf)] {
        assert_phrases(&extract_bytes(name, file), &expected, &["mayshould"]);
    }
    // Word also marks the second deletion as an insertion. Those marks replace its time.
    let mut doc = read_office_fixture("redline-twice.doc");
    let offset = memchr::memmem::find(&doc, b"\x63\x48\x02\0\x64\x68").unwrap() + 4;
    doc[offset..offset + 6].copy_from_slice(&[1, 8, 1, 1, 8, 1]);
    let doc = extract_bytes("a.doc", doc);
    assert_phrases(&doc, &[expected[0], expected[1], "tenant should"], &["mayshould"]);
}

#[test]
fn adjacent_deletions_of_two_authors_are_also_separate_words() {
    let word_xml = "<w:wordDocument><p><t>The tenant </t><del author='a'><t>may</t></del>\
        <del author='b'><t>should</t></del><t> pay</t></p></w:wordDocument>";
    let rtf = r"{\rtf1 The tenant {\deleted\revauthdel1 may}{\deleted\revauthdel2 should} pay}";
    let doc = read_office_fixture("redline-twice.doc");
    for (name, file) in [("a.xml", word_xml.as_bytes()), ("a.rtf", rtf.as_bytes()), ("a.doc", &doc)]
    {
        assert_phrases(&extract_bytes(name, file), &["tenant may", "should pay"], &[]);
    }
}

#[test]
fn text_before_all_changes_is_indexed_whole() {
    let join_words = |name: &str| Vec::from_iter((0..80).map(|n| format!("{name}{n}"))).join(" ");
    let (before, after) = (join_words("b"), join_words("a"));
    let page = format!("<p>{before} <del>best</del><ins>reasonable</ins> {after}</p>");
    let rtf = format!(r"{{\rtf1 {before} {{\deleted best}}{{\revised reasonable}} {after}}}");
    let original = format!("{before} best {after}");
    for extraction in [extract_bytes("a.rtf", rtf), extract_bytes("a.html", page)] {
        assert_phrases(&extraction, &[&original], &[]);
        assert!(!extraction.text.contains('\u{fdd4}'));
    }
}
