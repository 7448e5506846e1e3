//! Workbooks that exceed a limit of the parser library.

use crate::helpers::{
    assert_phrases, assert_warns, build_zip, contains_phrase, extract_bytes, read_office_fixture,
};

/// Returns the fixture with `rows` as its first sheet, and the offset of that sheet's directory entry.
fn build_workbook(rows: &str) -> (Vec<u8>, usize) {
    const SHEET: &str = "xl/worksheets/sheet1.xml";
    let fixture = std::io::Cursor::new(read_office_fixture("rent.xlsx"));
    let mut fixture = zip::ZipArchive::new(fixture).unwrap();
    let mut members = Vec::new();
    for index in 0..fixture.len() {
        let member = fixture.by_index(index).unwrap();
        let name = member.name().unwrap().into_owned();
        let content = match name.as_str() {
            SHEET => format!("<worksheet><sheetData>{rows}</sheetData></worksheet>"),
            "xl/sharedStrings.xml" => {
                "<sst><si><t/></si><si><r><t>tax li</t></r><r><t>en</t></r></si></sst>".into()
            }
            _ => std::io::read_to_string(member).unwrap(),
        };
        members.push((name, content));
    }
    let file =
        build_zip(&Vec::from_iter(members.iter().map(|(name, content)| (name.as_str(), content))));
    let name_offset = file.windows(SHEET.len()).rposition(|name| name == SHEET.as_bytes());
    (file, name_offset.unwrap() - 46)
}

const LAST_ROW: &str = "<row r='5001'><c r='A5001' t='s'><v>1</v></c><c r='B5001' t='inlineStr'><is><t>waiver</t></is></c></row>";

#[test]
fn empty_cells_count_against_no_limit() {
    let rows = (1..=5000).map(|row| format!("<row r='{row}'><c r='XFC{row}'><v>7</v></c></row>"));
    let extraction =
        extract_bytes("a.xlsx", build_workbook(&(String::from_iter(rows) + LAST_ROW)).0);
    assert!(extraction.text.len() < 100_000);
    assert_phrases(&extraction, &["7 7 tax lien waiver"], &["truncated"]);
}

#[test]
fn an_oversized_workbook_yields_its_first_cells() {
    let (mut file, entry_offset) = build_workbook(LAST_ROW);
    // The stated size decides, so the test needs no sheet of that size.
    file[entry_offset + 24..][..4].copy_from_slice(&(600_u32 << 20).to_le_bytes());
    let extraction = extract_bytes("a.xlsx", file);
    assert_warns(&extraction, "exceeds the extraction limit");
    assert!(contains_phrase(&extraction, "tax lien waiver"), "{extraction:?}");
}
