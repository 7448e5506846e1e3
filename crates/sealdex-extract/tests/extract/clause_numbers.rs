//! Automatic numbers of clauses, and the tracked changes of Word 95.

use sealdex_extract::Extraction;

use crate::helpers::{
    assert_phrases, assert_warns, build_compound_file, build_zip, extract_bytes,
    read_office_fixture,
};

fn extract_docx(levels: &str, body: &str, styles: &str) -> Extraction {
    let numbering = format!(
        "<numbering><abstractNum abstractNumId='0'>{levels}</abstractNum>\
         <num numId='1'><abstractNumId val='0'/></num></numbering>"
    );
    let members = [
        ("word/styles.xml", format!("<styles>{styles}</styles>")),
        ("word/numbering.xml", numbering),
        ("word/document.xml", format!("<document>{body}</document>")),
    ];
    extract_bytes("a.docx", build_zip(&members))
}

fn build_level(index: u32, start: u32, format: &str, properties: &str) -> String {
    format!(
        "<lvl ilvl='{index}'><start val='{start}'/><numFmt val='{format}'/>{properties}\
         <lvlText val='Part %{}'/></lvl>",
        index + 1
    )
}

fn build_clause(level: u32, mark: &str, runs: &str) -> String {
    format!(
        "<p><pPr><numPr><ilvl val='{level}'/><numId val='1'/></numPr><rPr>{mark}</rPr></pPr>{runs}</p>"
    )
}

#[test]
fn a_doc_has_the_numbers_of_its_clauses_and_headings() {
    let expected = [
        "Article I Premises Section 7 Rent",
        "Section 7.b Interest of Müller",
        "Article II Default",
        "Section 8 Notices",
    ];
    assert_phrases(&extract_bytes("a.doc", read_office_fixture("clauses.doc")), &expected, &[]);
}

#[test]
fn each_version_of_a_docx_has_its_own_numbers() {
    let level = build_level(0, 1, "decimal", "");
    let last = build_clause(0, "", "<t>Notices</t>");
    let deleted = build_clause(0, "<del/>", "<del><delText>Rent</delText></del>") + &last;
    let expected = ["Part 1 Notices", "Part 1 Rent Part 2 Notices"];
    assert_phrases(&extract_docx(&level, &deleted, ""), &expected, &["Part 3"]);
    // A clause that is typed at the end of another gets the existing paragraph mark.
    let inserted = build_clause(0, "<ins/>", "<t>Rent</t>")
        + &build_clause(0, "", "<ins><t>Deposit</t></ins>")
        + &last;
    let expected = ["Part 1 Rent Part 2 Deposit Part 3 Notices", "Part 1 Rent Part 2 Notices"];
    assert_phrases(&extract_docx(&level, &inserted, ""), &expected, &[]);
}

#[test]
fn a_level_can_continue_after_an_outer_item() {
    let body = [(0, "Lease"), (1, "Rent"), (0, "Sale"), (1, "Price")]
        .map(|(level, text)| build_clause(level, "", &format!("<t>{text}</t>")));
    for (properties, expected) in [("<lvlRestart val='0'/>", "Part 2 Price"), ("", "Part 1 Price")]
    {
        let levels =
            build_level(0, 1, "upperRoman", "") + &build_level(1, 1, "decimal", properties);
        assert_phrases(&extract_docx(&levels, &body.concat(), ""), &[expected], &[]);
    }
}

#[test]
fn numbers_are_written_in_their_format() {
    let clause = build_clause(0, "", "<t>Rent</t>");
    for (format, number, expected) in [
        ("ordinalText", 42, "Forty-Second"),
        ("ordinalText", 130, "One Hundred Thirtieth"),
        ("cardinalText", 21, "Twenty-One"),
        ("chineseCounting", 12, "十二"),
        ("chineseCountingThousand", 105, "一百零五"),
        ("japaneseCounting", 120, "百二十"),
        ("russianLower", 9, "и"),
        ("hebrew1", 15, "טו"),
        ("ganada", 3, "다"),
    ] {
        let extraction = extract_docx(&build_level(0, number, format, ""), &clause, "");
        assert_phrases(&extraction, &[&format!("Part {expected} Rent")], &[]);
    }
    let unknown = extract_docx(&build_level(0, 1, "bahtText", ""), &clause, "");
    assert_warns(&unknown, "list numbers");
    let german =
        extract_docx(&build_level(0, 1, "ordinalText", ""), &clause, "<lang val='de-DE'/>");
    assert_warns(&german, "list numbers");
}

#[test]
fn open_document_numbers_are_written_in_their_format() {
    for (format, expected) in
        [("一, 二, 三, ...", "二十八"), ("First", "Twenty-Eighth"), ("a", "ab")]
    {
        let xml = format!(
            "<office:document><text:list-style style:name='L'><text:list-level-style-number \
             style:num-format='{format}' text:start-value='28'/></text:list-style>\
             <text:list text:style-name='L'><text:list-item><text:p>Rent</text:p></text:list-item>\
             </text:list></office:document>"
        );
        assert_phrases(&extract_bytes("a.fodt", xml), &[&format!("{expected} Rent")], &[]);
    }
}

/// Builds a Word 95 file of one paragraph from `runs` of text and character properties.
fn build_word_95(runs: &[(&str, &[u8])], paragraph_properties: [u8; 2]) -> Vec<u8> {
    const TEXT: usize = 0x300;
    const CHARACTER_PAGE: usize = 0x400;
    const PARAGRAPH_PAGE: usize = 0x600;
    let mut stream = vec![0; 0x800];
    let mut write_bytes =
        |offset: usize, bytes: &[u8]| stream[offset..][..bytes.len()].copy_from_slice(bytes);
    let encode_offset = |offset: usize| (offset as u32).to_le_bytes();
    write_bytes(0, &[0xdc, 0xa5, 104, 0, 0, 0, 0x09, 0x04]);
    let mut end = TEXT;
    for (index, (text, properties)) in runs.iter().enumerate() {
        write_bytes(end, text.as_bytes());
        end += text.len();
        write_bytes(CHARACTER_PAGE + 4 * index + 4, &encode_offset(end));
        write_bytes(CHARACTER_PAGE + 4 * runs.len() + 4 + index, &[100 + 8 * index as u8]);
        write_bytes(
            CHARACTER_PAGE + 200 + 16 * index,
            &[&[properties.len() as u8], *properties].concat(),
        );
    }
    for (offset, value) in [
        (0x18, TEXT),
        (0x1c, end),
        (0x34, end - TEXT),
        (CHARACTER_PAGE, TEXT),
        (PARAGRAPH_PAGE, TEXT),
        (PARAGRAPH_PAGE + 4, end),
        (PARAGRAPH_PAGE + 8, 100),
    ] {
        write_bytes(offset, &encode_offset(value));
    }
    write_bytes(PARAGRAPH_PAGE + 200, &[[2, 0, 0].as_slice(), &paragraph_properties].concat());
    write_bytes(CHARACTER_PAGE + 511, &[runs.len() as u8]);
    write_bytes(PARAGRAPH_PAGE + 511, &[1]);
    // The first page of each kind, and then their counts.
    write_bytes(0x18a, &[2, 0, 3, 0, 1, 0, 1, 0]);
    build_compound_file(&[("WordDocument", stream)])
}

#[test]
fn word_95_has_the_text_before_and_after_a_tracked_change() {
    let runs: [(&str, &[u8]); 4] = [
        ("Use ", &[]),
        ("best", &[65, 1, 69, 1, 0]),
        ("reasonable", &[93, 1, 0, 66, 1]),
        (" efforts.\r", &[]),
    ];
    let extraction = extract_bytes("a.doc", build_word_95(&runs, [5, 0]));
    assert_phrases(&extraction, &["use best efforts", "use reasonable efforts"], &[]);
}

#[test]
fn word_95_reports_its_list_numbers_but_not_its_bullets() {
    let extract_level =
        |level| extract_bytes("a.doc", build_word_95(&[("Rent\r", &[])], [13, level]));
    assert_warns(&extract_level(10), "list numbers");
    assert_phrases(&extract_level(11), &["rent"], &[]);
}

#[test]
fn a_deleted_heading_of_an_open_document_is_not_counted() {
    let xml = "<office:document><text:outline-style><text:outline-level-style style:num-format='1'/>\
        </text:outline-style><text:tracked-changes><text:changed-region text:id='a'><text:deletion>\
        <text:h>Rent</text:h></text:deletion></text:changed-region></text:tracked-changes>\
        <text:h>Notices</text:h></office:document>";
    assert_phrases(&extract_bytes("a.fodt", xml), &["1 Notices", "rent"], &[]);
}

#[test]
fn only_a_drop_cap_of_a_doc_joins_the_next_paragraph() {
    assert_phrases(
        &extract_bytes("a.doc", read_office_fixture("drop-cap.doc")),
        &["whereas"],
        &["atypical"],
    );
}

#[test]
fn each_version_of_an_open_document_has_its_own_numbers() {
    let build_list = |items: &[&str]| {
        let items = items.iter().map(|item| format!("<list-item><p>{item}</p></list-item>"));
        format!("<list style-name='L'>{}</list>", String::from_iter(items))
    };
    let extract_changed = |change: &str, items: &[&str]| {
        let xml = format!(
            "<office:document><list-style name='L'><list-level-style-number num-format='1'/>\
             </list-style><tracked-changes><changed-region id='a'>{change}</changed-region>\
             </tracked-changes>{}</office:document>",
            build_list(items)
        );
        extract_bytes("a.fodt", xml)
    };
    let expected = ["1 Term 2 Notices", "1 Term 2 Rent 3 Notices"];
    for (deleted, items) in [
        (["Rent", ""], ["Term", "<change change-id='a'/>Notices"]),
        (["", "Rent"], ["Term<change change-id='a'/>", "Notices"]),
    ] {
        let deletion = format!("<text:deletion>{}</text:deletion>", build_list(&deleted));
        assert_phrases(&extract_changed(&deletion, &items), &expected, &["4"]);
    }
    let items = ["Term", "<change-start change-id='a'/>Rent", "<change-end change-id='a'/>Notices"];
    assert_phrases(&extract_changed("<insertion/>", &items), &expected, &["4"]);
}
