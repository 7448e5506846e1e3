//! Word processing documents, spreadsheets and presentations.

use std::io::{Cursor, Read};

use sealdex_text::Extraction;

use crate::helpers::{
    LEASE_DOCX, assert_phrases, assert_warns, build_compound_file, build_zip, extract_bytes,
};

const OFFICE_FILES: &[u8] = include_bytes!("../fixtures/office.zip");

fn extract_docx(body: &str, other_parts: &[(&str, &[u8])]) -> Extraction {
    let document = format!("<document><body>{body}</body></document>");
    extract_bytes(
        "a.docx",
        build_zip(&[other_parts, &[("word/document.xml", document.as_bytes())]].concat()),
    )
}

#[test]
fn reads_each_format_without_its_file_name() {
    let mut archive = zip::ZipArchive::new(Cursor::new(OFFICE_FILES)).unwrap();
    for (stem, extensions, expected, absent) in [
        (
            "lease",
            ["doc", "rtf", "odt"],
            ["quiet enjoyment of the café", "see the rider", "draft only"],
            "enjoyment see",
        ),
        (
            "rent",
            ["xls", "xlsx", "ods"],
            ["base rent", "$12,500.00", "March 4, 2031"],
            "2031 deposits",
        ),
        (
            "hearing",
            ["ppt", "pptx", "odp"],
            ["opening statement", "expert report", "mention the delay"],
            "statement expert",
        ),
    ] {
        for extension in extensions {
            let mut bytes = Vec::new();
            archive
                .by_name(&format!("{stem}.{extension}"))
                .unwrap()
                .read_to_end(&mut bytes)
                .unwrap();
            let extraction = extract_bytes("unnamed", bytes);
            assert_eq!(
                Some(extraction.media_type.as_str()),
                mime_guess::from_ext(extension).first_raw()
            );
            assert_phrases(&extraction, &expected, &[absent, "click to edit"]);
        }
    }
}

#[test]
fn docx_runs_are_joined_as_they_are_displayed() {
    let body = r#"<p><r><t>wil</t></r><r><t>ful breach</t></r><r><rPr><vertAlign val="superscript"/></rPr><t>7</t></r></p>
        <p><r><t>the 1</t></r><r><rPr><vertAlign val="superscript"/></rPr><t>st</t></r><r><t> lien</t></r></p>
        <p><r><ruby><rt><r><t>ちん</t></r></rt><rubyBase><r><t>賃</t></r></rubyBase></ruby></r><r><t>貸</t></r></p>
        <p><r><t>Venue: </t></r><r><ddList><result val="1"/><listEntry val="Kent"/><listEntry val="Essex"/></ddList></r></p>
        <p><r><t>use </t></r><del><r><delText>best</delText></r></del><ins><r><t>reasonable</t></r></ins><r><t> efforts</t></r></p>"#;
    assert_phrases(
        &extract_docx(
            body,
            &[("word/header2.xml", br#"<hdr><textpath string="DO NOT COPY"/></hdr>"#)],
        ),
        &[
            "wilful breach",
            "the 1st lien",
            "賃貸",
            "ちん",
            "venue essex",
            "use best efforts",
            "use reasonable efforts",
            "do not copy",
        ],
        &["kent", "bestreasonable", "efforts do"],
    );
}

#[test]
fn docx_clause_numbers_are_computed() {
    let numbering = br#"<numbering><abstractNum abstractNumId="0">
        <lvl ilvl="0"><start val="4"/><numFmt val="upperRoman"/><lvlText val="Article %1"/></lvl>
        <lvl ilvl="1"><start val="1"/><isLgl/><numFmt val="decimal"/><lvlText val="Section %1.%2"/></lvl>
        </abstractNum><num numId="1"><abstractNumId val="0"/></num></numbering>"#;
    let styles = br#"<styles><style styleId="A"><numId val="1"/></style>
        <style styleId="S"><basedOn val="A"/><ilvl val="1"/></style></styles>"#;
    let body = [("A", "Rent"), ("S", "Amount"), ("S", "Interest"), ("A", "Term"), ("S", "Renewal")]
        .map(|(style, text)| {
            format!(r#"<p><pPr><pStyle val="{style}"/></pPr><r><t>{text}</t></r></p>"#)
        });
    assert_phrases(
        &extract_docx(
            &body.concat(),
            &[("word/numbering.xml", numbering), ("word/styles.xml", styles)],
        ),
        &[
            "Article IV Rent Section 4.1 Amount Section 4.2 Interest Article V Term Section 5.1 Renewal",
        ],
        &[],
    );
}

#[test]
fn every_part_of_a_docx_is_read_or_reported() {
    let packaged = b"\0\0\0\0\x02\0note.txt\0c:\\note.txt\0\0\0\x03\0\x02\0\0\0t\0\x06\0\0\0escrow";
    let object = build_compound_file(&[("\u{1}Ole10Native", packaged.to_vec())]);
    let parts: [(&str, &[u8]); 4] = [
        ("word/afchunk.rtf", br"{\rtf1 inserted clause}"),
        ("word/diagrams/data2.xml", b"<dataModel><p><t>parent company</t></p></dataModel>"),
        ("word/embeddings/lease.docx", LEASE_DOCX),
        ("word/embeddings/oleObject1.bin", &object),
    ];
    assert_phrases(
        &extract_docx("", &parts),
        &["inserted clause", "parent company", "landlord", "escrow"],
        &[],
    );
    assert_warns(
        &extract_docx("<p><t>a</t></p>", &[("word/embeddings/plan.dwg", &[1; 99])]),
        "plan.dwg",
    );
}

#[test]
fn rtf_escapes_and_destinations_are_decoded() {
    let rtf = r"{\rtf1\ansi{\fonttbl{\f1\fcharset204 Arial;}}{\*\generator Writer}caf\'e9 {\f1\'e8\'f1\'ea}
 \u26085?\u26412? in\-demnity{\footnote See below} clause {\field{\*\fldinst REF x}{\fldrslt nine}}}";
    assert_phrases(
        &extract_bytes("a.doc", rtf),
        &["café иск 日本 indemnity clause nine", "see below"],
        &["arial", "writer", "ref"],
    );
    assert_warns(&extract_bytes("a.rtf", &rtf[..90]), "truncated");
}
