//! Word processing documents, spreadsheets and presentations.

use std::io::Cursor;

use sealdex_extract::Extraction;

use crate::helpers::{
    LEASE_DOCX, assert_phrases, assert_warns, build_compound_file, build_zip, extract_bytes,
    read_office_fixture,
};

fn extract_docx(body: &str, other_parts: &[(&str, &[u8])]) -> Extraction {
    let document = format!("<document><body>{body}</body></document>");
    extract_bytes(
        "a.docx",
        build_zip(&[other_parts, &[("word/document.xml", document.as_bytes())]].concat()),
    )
}

#[test]
fn reads_each_format_without_its_file_name() {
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
            let bytes = read_office_fixture(&format!("{stem}.{extension}"));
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

#[test]
fn drop_caps_and_plain_creation_dates_are_read() {
    let body = r#"<p><pPr><framePr dropCap="drop"/></pPr><t>W</t></p><p><t>hereas</t></p><p><t>the</t></p>"#;
    let extraction = extract_docx(body, &[("docProps/core.xml", b"<created>1970-01-03</created>")]);
    assert_phrases(&extraction, &["whereas the"], &[]);
    assert_eq!(extraction.fields.dates[0].unix_seconds, 2 * 86_400);
    let rtf = r"{\rtf1\dropcapli3\dropcapt1 W\par\pard hereas\par the}";
    assert_phrases(&extract_bytes("a.rtf", rtf), &["whereas the"], &[]);
}

#[test]
fn rtf_code_pages_and_drop_down_fields_are_read() {
    let rtf = r"{\rtf1\pca{\fonttbl{\f1\cpg852 Courier;}}d\'82lai {\f1 s\'a5d} {\field{\*\fldinst FORMDROPDOWN
        {\*\formfield{\ffres25\ffdefres1{\*\ffl Kent}{\*\ffl Essex}}}}{\fldrslt}} county}";
    assert_phrases(
        &extract_bytes("a.rtf", rtf),
        &["délai sąd essex county"],
        &["kent", "formdropdown"],
    );
    assert_warns(&extract_bytes("a.rtf", r"{\rtf1\ansicpg1361 a\'88\'61}"), "code page 1361");
}

#[test]
fn open_document_and_slide_lists_are_numbered() {
    let styles = r#"<styles><outline-style><outline-level-style level="1" num-format="I" num-prefix="Article "/></outline-style>
        <list-style name="L"><list-level-style-number level="1" num-format="1" start-value="4"/>
        <list-level-style-number level="2" num-format="a" display-levels="2"/></list-style></styles>"#;
    let content = r#"<body><h>Rent</h><list style-name="L"><list-item><p>Amount</p><p>Net</p>
        <list><list-item><p>Interest</p></list-item></list></list-item></list><h>Term</h>
        <list style-name="L" continue-numbering="true"><list-item><p>Renewal</p></list-item></list>
        <list style-name="L"><list-item><p>Annex</p></list-item></list></body>"#;
    let file = build_zip(&[("mimetype", ""), ("content.xml", content), ("styles.xml", styles)]);
    let expected = "Article I Rent 4 Amount Net 4.a Interest Article II Term 5 Renewal 4 Annex";
    assert_phrases(&extract_bytes("a.odt", file), &[expected], &[]);

    let items = r#"<a:pPr><a:buAutoNum type="romanUcPeriod" startAt="3"/></a:pPr><a:r><a:t>Relief</a:t></a:r></a:p><a:p>"#;
    let mut archive =
        zip::ZipArchive::new(Cursor::new(read_office_fixture("hearing.pptx"))).unwrap();
    let names: Vec<String> = archive.file_names().map(|name| name.unwrap().into()).collect();
    let members = names.iter().map(|name| {
        let xml = std::io::read_to_string(archive.by_name(name).unwrap()).unwrap();
        (name.as_str(), xml.replacen("<a:p>", &format!("<a:p>{items}{items}"), 1))
    });
    let file = build_zip(&members.collect::<Vec<_>>());
    assert_phrases(&extract_bytes("a.pptx", file), &["III Relief IV Relief"], &[]);
}
