//! Words that only their formatting separates: redlines without tracked changes, and note markers.

use sealdex_extract::Extraction;

use crate::helpers::{assert_phrases, build_zip, extract_bytes, read_office_fixture};
use crate::pdf::{draw_lines, extract_pages};

const VERSIONS: [&str; 2] = [
    "tenant may sublet the house for 400 monthly",
    "tenant must underlet the house for 650 monthly",
];

fn extract_fixture(extension: &str) -> Extraction {
    let name = format!("compared.{extension}");
    extract_bytes(&name, read_office_fixture(&name))
}

fn extract_docx(body: &str) -> Extraction {
    let document = format!("<w:document><w:body><w:p>{body}</w:p></w:body></w:document>");
    extract_bytes("a.docx", build_zip(&[("word/document.xml", document)]))
}

#[test]
fn compared_document_has_both_versions_and_the_plain_reading() {
    for extension in ["doc", "docx", "rtf", "odt", "pptx", "xls", "xlsx", "ods"] {
        let extraction = extract_fixture(extension);
        assert_phrases(&extraction, &VERSIONS, &["may underlet", "must sublet"]);
        // In a text document, character styles format these names.
        assert_phrases(&extraction, &["Ostrel signs", "Amsel signs", "maymust"], &[]);
    }
}

#[test]
fn underlined_insertion_of_a_ppt_is_a_word_of_its_own() {
    let expected = ["tenant may", "must", "400", "650 monthly", "Ostrel", "Amsel signs", "maymust"];
    assert_phrases(&extract_fixture("ppt"), &expected, &[]);
}

#[test]
fn note_marker_in_a_cell_or_a_character_style_is_a_word_of_its_own() {
    for extension in ["doc", "docx", "xls", "xlsx"] {
        assert_phrases(&extract_fixture(extension), &["arrears", "2,300", "excludes"], &[]);
    }
}

#[test]
fn compared_web_page_has_both_versions() {
    for (deletion, insertion) in [
        (["<s>", "</s>"], ["<u>", "</u>"]),
        (
            ["<span style='text-decoration: line-through'>", "</span>"],
            ["<font color=blue>", "</font>"],
        ),
    ] {
        let replace = |old: &str, new: &str| deletion.join(old) + &insertion.join(new);
        let page = format!(
            "<p>The tenant {} {}let the house for ${} monthly.</p>",
            replace("may", "must"),
            replace("sub", "under"),
            replace("400", "650")
        );
        assert_phrases(&extract_bytes("a.html", page), &VERSIONS, &["may underlet"]);
    }
}

/// Draws `runs` in `/W`, whose glyphs are 4.56 points wide. `-` marks a deletion, and `+` an insertion.
fn draw_redline(y: u32, runs: &[&str], has_colors: bool) -> String {
    let mut x = 72.0;
    String::from_iter(runs.iter().map(|run| {
        let text = run.trim_start_matches(['-', '+']);
        let (start, width) = (x, 4.56 * text.len() as f32);
        x += width;
        let (color, rule) = match &run[..1] {
            "-" => ("1 0 0", format!("{start} {} {width} 0.6 re f", y + 3)),
            "+" => ("0 0 1", format!("{start} {} {width} 0.6 re f", y - 2)),
            _ => ("0 0 0", String::new()),
        };
        let color = if has_colors { color } else { "0 0 0" };
        format!("{color} rg BT /W 12 Tf {start} {y} Td ({text}) Tj ET {rule}\n")
    }))
}

#[test]
fn printed_redline_has_both_versions_across_lines_and_pages() {
    for has_colors in [true, false] {
        let first = draw_redline(200, &["The tenant ", "-may", "+must"], has_colors)
            + &draw_redline(186, &["-sub", "+under", "let the house"], has_colors);
        let second = draw_redline(700, &["for $", "-400", "+650", " monthly."], has_colors);
        assert_phrases(&extract_pages(&[&first, &second]), &VERSIONS, &["may underlet"]);
    }
}

#[test]
fn color_alone_separates_words_of_a_pdf() {
    let page = "BT /F 12 Tf 72 600 Td 1 0 0 rg (Ostrel) Tj 0 0 1 rg (Amsel) Tj ET ".to_owned()
        + &draw_lines(&[(72.0, 586, "signs")]);
    assert_phrases(&extract_pages(&[&page]), &["Ostrel", "Amsel signs", "OstrelAmsel"], &[]);
}

#[test]
fn underlined_word_without_a_deletion_is_no_insertion() {
    let body = "<w:r><w:t>It is </w:t></w:r><w:r><w:rPr><w:color w:val='FF0000'/><w:u w:val='single'/>\
        </w:rPr><w:t>not</w:t></w:r><w:r><w:t> waived</w:t></w:r>";
    assert_phrases(&extract_docx(body), &["is not waived"], &["is waived"]);
}

#[test]
fn plain_text_control_continues_its_word() {
    let body = "<w:r><w:t>Due in 20</w:t></w:r><w:sdt><w:sdtPr><w:text/></w:sdtPr>\
        <w:sdtContent><w:r><w:t>31</w:t></w:r></w:sdtContent></w:sdt>";
    assert_phrases(&extract_docx(body), &["due in 2031", "31"], &[]);
}
