//! Page breaks, footnotes, dates and damage in PDF files.

use std::io::Write;

use flate2::Compression;
use flate2::write::ZlibEncoder;

use crate::helpers::{assert_phrases, assert_warns, extract_bytes};
use crate::pdf::{build_pdf, draw_lines, extract_pages};

/// Draws five lines from the height `top`. The last ends with `ending`.
fn draw_body(top: u32, beginning: &str, ending: &str) -> String {
    let lines = ["north", "east", "south", "west", "upper"]
        .map(|side| format!("{beginning} a fence stands on the {side} side and {ending}"));
    draw_lines(&Vec::from_iter(
        lines.iter().zip(0..).map(|(line, index)| (72.0, top - 14 * index, line.as_str())),
    ))
}

fn draw_small_line(size: u32, x: u32, y: u32, text: &str) -> String {
    format!("BT /F {size} Tf {x} {y} Td ({text}) Tj ET\n")
}

#[test]
fn phrase_spans_a_page_break_inside_a_quotation() {
    let first = draw_body(300, "so", "it reads:")
        + &draw_small_line(10, 108, 220, "No lessee may assign or")
        + &draw_lines(&[(300.0, 40, "1")]);
    let second = draw_small_line(10, 108, 680, "sublet the unit.") + &draw_body(650, "now", "ends");
    assert_phrases(
        &extract_pages(&[&first, &second]),
        &["reads no lessee", "assign or sublet"],
        &[],
    );
}

#[test]
fn long_quotation_is_no_column_and_no_footnote() {
    let quotation = (0..9)
        .map(|index| draw_small_line(11, 108, 500 - 13 * index, "as the statute puts it in full"));
    let first = draw_body(600, "so", "it reads")
        + &String::from_iter(quotation)
        + &draw_lines(&[(72.0, 370, "The claim is therefore barred by")])
        + &draw_lines(&[(72.0, 90, "Confidential treatment requested")]);
    let second = draw_lines(&[(72.0, 690, "Syllabus")]) + &draw_body(666, "laches", "ends");
    assert_phrases(&extract_pages(&[&first, &second]), &["reads as the", "barred by laches"], &[]);
}

#[test]
fn phrases_span_headers_and_footers_that_do_not_recur() {
    let draw_page = |header, beginning, ending, footer| {
        draw_lines(&[(72.0, 690, header)])
            + &draw_body(650, beginning, ending)
            + &draw_lines(&[(72.0, 110, footer)])
    };
    let pages = [
        draw_page("OSTREL v. AMSEL", "first", "is held in", "Slip Opinion"),
        draw_page("Syllabus", "trust", "has the", "October Term"),
        draw_page("OSTREL v. AMSEL", "burden", "ends", "Slip Opinion"),
    ];
    let extraction = extract_pages(&pages.each_ref().map(String::as_str));
    assert_phrases(&extraction, &["held in trust", "has the burden"], &[]);
}

#[test]
fn continued_sentence_near_the_edge_is_no_header() {
    let first = draw_body(300, "so", "is owed");
    let second =
        draw_lines(&[(90.0, 760, "only if demanded.")]) + &draw_body(723, "Interest", "ends");
    assert_phrases(&extract_pages(&[&first, &second]), &["owed only if"], &["owed interest"]);
}

#[test]
fn footnotes_are_a_part_of_their_own() {
    let second = draw_body(700, "waived", "ends.")
        + "72 112 144 0.5 re f "
        + &draw_small_line(9, 72, 100, "annex of the first lease.");
    for (y, rule, mark) in [(224, "", "* "), (224, "72 236 144 0.5 re f ", ""), (150, "", "")] {
        let note = draw_small_line(9, 72, y, &format!("{mark}Barred claims are listed in the"));
        assert_phrases(
            &extract_pages(&[&(draw_body(300, "so", "it is not") + rule + &note), &second]),
            &["it is not waived", "listed in the annex"],
            &["not barred", "in the waived", "ends annex"],
        );
    }
}

#[test]
fn creation_date_is_read_in_any_form_or_reported() {
    let page = draw_lines(&[(72.0, 600, "Cover")]);
    let extract_date = |date: &str, xmp: &str| {
        let file = build_pdf(&[&page], &format!("/Metadata 3 0 R {date}"), "", xmp);
        // The catalog serves as the information dictionary too.
        extract_bytes("a.pdf", file.replace("/Root 1 0 R", "/Root 1 0 R /Info 1 0 R"))
    };
    // 2029-07-15 00:00 UTC.
    let midnight = 1_878_768_000;
    for (date, xmp, seconds) in [
        ("D:20290715103000-05'00'", "", 55_800),
        ("D:20290715103000Z00'00'", "", 37_800),
        ("20290715103000+02'00", "", 30_600),
        ("D:191290715103000", "", 37_800),
        ("D:20290715", "", 0),
        ("D:2029-07-15", "", 0),
        ("2029-07-15T10:30:00Z", "", 37_800),
        ("Sun Jul 15 10:30:00 2029", "", 37_800),
        ("", "<xmp:CreateDate>2029-07-15T10:30:00+02:00</xmp:CreateDate>", 30_600),
        ("D:20291915", "<rdf:Description xmp:CreateDate='2029-07-15'/>", 0),
    ] {
        let extraction = extract_date(&format!("/CreationDate ({date})"), xmp);
        let actual = Vec::from_iter(extraction.fields.dates.iter().map(|date| date.unix_seconds));
        assert_eq!((actual, extraction.warning), (vec![midnight + seconds], None), "{date}");
    }
    for date in ["D:20291915", "7/5/2029"] {
        let extraction = extract_date(&format!("/CreationDate ({date})"), "");
        assert_warns(&extraction, "invalid or ambiguous");
        assert_eq!(extraction.fields.dates, []);
    }
}

#[test]
fn corruption_is_reported() {
    let mut encoder = ZlibEncoder::new(Vec::new(), Compression::none());
    encoder.write_all(draw_lines(&[(72.0, 600, "surety")]).as_bytes()).unwrap();
    let hex = String::from_iter(encoder.finish().unwrap().iter().map(|byte| format!("{byte:02x}")));
    let length = format!("/Length {} ", hex.len());
    let file = build_pdf(&[&hex], "", "", "")
        .replace(&length, &format!("{length}/Filter [/ASCIIHexDecode /FlateDecode] "));
    assert_phrases(&extract_bytes("a.pdf", &file), &["surety"], &[]);
    for (original, replacement, warning) in [
        ("737572657479", "737572657478", "a compressed stream is corrupt"),
        ("/Contents 7 0 R", "/Contents 9 0 R", "the content of a page is missing"),
        ("/Count 1", "/Count 2", "pages are missing"),
    ] {
        assert_warns(&extract_bytes("a.pdf", file.replace(original, replacement)), warning);
    }
}

#[test]
fn one_unmapped_glyph_among_many_words_needs_ocr() {
    let words = "one two six ten ".repeat(4);
    let lines = Vec::from_iter((0..20).map(|index| (72.0, 700 - 14 * index, words.as_str())));
    let extract_word = |word: &str| {
        let page = draw_lines(&lines) + &format!("BT /H 12 Tf 72 200 Td ({word}) Tj ET");
        let file = build_pdf(&[&page], "", "", "").replace("<47> <501f>", "<47> <e001>");
        extract_bytes("a.pdf", file)
    };
    assert_warns(&extract_word("conGdential"), "OCR");
    assert_phrases(&extract_word("G bullet"), &["bullet"], &[]);
}
