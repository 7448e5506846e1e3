//! The cells of a workbook, as a spreadsheet program displays them.

use sealdex_extract::Extraction;

use crate::helpers::{assert_phrases, assert_warns, build_zip, extract_bytes, read_office_fixture};

const RELATIONSHIPS: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";

/// The styles 1 to 3 are a duration, a time and a text with a prefix.
fn extract_xlsx(cells: &str, other_parts: &[(&str, &str)]) -> Extraction {
    let build_relationships = |targets: &[(&str, &str)]| {
        let entries = String::from_iter(targets.iter().map(|(kind, target)| {
            format!("<Relationship Id='{kind}' Type='{RELATIONSHIPS}/{kind}' Target='{target}'/>")
        }));
        format!("<Relationships>{entries}</Relationships>")
    };
    let workbook = format!(
        "<workbook xmlns:r='{RELATIONSHIPS}'><sheets><sheet name='Rent' sheetId='1' r:id='worksheet'/>\
         </sheets><calcPr fullCalcOnLoad=\"1\"/></workbook>"
    );
    let styles = "<styleSheet><numFmts><numFmt numFmtId='164' formatCode='[h]:mm'/>\
        <numFmt numFmtId='165' formatCode='&quot;Exhibit &quot;@&quot;:&quot;'/></numFmts><cellXfs><xf numFmtId='0'/>\
        <xf numFmtId='164'/><xf numFmtId='20'/><xf numFmtId='165'/></cellXfs></styleSheet>";
    let sheet = format!("<worksheet><sheetData><row r='1'>{cells}</row></sheetData></worksheet>");
    let package_links = build_relationships(&[("officeDocument", "xl/workbook.xml")]);
    let workbook_links =
        build_relationships(&[("worksheet", "worksheets/sheet1.xml"), ("styles", "styles.xml")]);
    let parts = [
        ("[Content_Types].xml", "<Types/>"),
        ("_rels/.rels", &package_links),
        ("xl/workbook.xml", &workbook),
        ("xl/_rels/workbook.xml.rels", &workbook_links),
        ("xl/styles.xml", styles),
        ("xl/worksheets/sheet1.xml", &sheet),
    ];
    extract_bytes("a.xlsx", build_zip(&[&parts, other_parts].concat()))
}

#[test]
fn an_empty_line_in_a_cell_ends_no_phrase() {
    let cell = "<c r='A1' t='inlineStr'><is><t>quiet\n\nenjoyment</t></is></c>";
    assert_phrases(&extract_xlsx(cell, &[]), &["quiet enjoyment"], &[]);
}

#[test]
fn times_and_texts_are_in_their_formats() {
    let cells = "<c r='A1' s='1'><v>2.5</v></c><c r='B1' s='2'><v>0.75</v></c>\
        <c r='C1' s='3' t='inlineStr'><is><t>K</t></is></c>";
    assert_phrases(&extract_xlsx(cells, &[]), &["60:00 18:00 Exhibit K"], &["1900", "1899", "K K"]);
}

#[test]
fn charts_and_controls_supply_only_their_own_words() {
    let parts = [
        (
            "xl/charts/chart1.xml",
            "<chartSpace><chart><title><tx><rich><p><r><t>Arrears</t></r></p></rich></tx></title></chart></chartSpace>",
        ),
        (
            "xl/chartsheets/sheet1.xml",
            "<chartsheet><oddHeader>&amp;CPrivileged</oddHeader></chartsheet>",
        ),
        (
            "xl/drawings/vmlDrawing1.vml",
            "<xml><v:textbox style='x'><div>Submit<br>claim</div></v:textbox></xml>",
        ),
    ];
    let expected = ["arrears", "privileged", "submit claim"];
    assert_phrases(&extract_xlsx("", &parts), &expected, &["title", "style"]);
}

#[test]
fn a_formula_without_a_result_gives_a_warning() {
    for result in ["", "<v/>", "<v></v>", "<v>0</v>"] {
        let extraction = extract_xlsx(&format!("<c r='A1'><f>SUM(B1:B9)</f>{result}</c>"), &[]);
        assert_warns(&extraction, "no stored result");
    }
    let cells = "<c r='A1' t='str'><f>TRIM(C1)</f><v/></c><c r='B1'><f>SUM(C1:C9)</f><v>42</v></c>";
    assert_phrases(&extract_xlsx(cells, &[]), &["42"], &["trim"]);
    let extract_cell = |content: &str| {
        let cell =
            format!("<table:table-cell table:formula='of:=1+1'>{content}</table:table-cell>");
        extract_bytes("a.fods", format!("<office:document>{cell}</office:document>"))
    };
    assert_warns(&extract_cell(""), "no stored result");
    assert_phrases(&extract_cell("<text:p>2</text:p>"), &["2"], &[]);
}

#[test]
fn a_wrong_checksum_of_the_cells_gives_a_warning() {
    let original = read_office_fixture("rent.xlsx");
    assert_phrases(&extract_bytes("a.xlsx", &original), &["page"], &["page page"]);
    for name in ["xl/sharedStrings.xml", "xl/worksheets/sheet1.xml"] {
        let mut file = original.clone();
        // In the central directory, the checksum is 30 bytes before the name.
        let offset = memchr::memmem::rfind(&file, name.as_bytes()).unwrap() - 30;
        file[offset] ^= 1;
        assert_warns(&extract_bytes("a.xlsx", file), name);
    }
}
