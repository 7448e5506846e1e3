//! Phrases in transcripts, in table rows that span two pages, and in load files.

use crate::helpers::{assert_guessed_phrases, assert_phrases, extract_bytes};
use crate::pdf::{draw_lines, extract_pages};

/// The speaker and the text of each line. The last continues in the first.
const TESTIMONY: [(&str, &str); 7] = [
    ("", "deposit that spring?"),
    ("A.", "Yes."),
    ("Q.", "Was anybody told of the escrow"),
    ("", "account?"),
    ("A.", "No."),
    ("A.", "Nobody at all."),
    ("Q.", "Did your office keep the security"),
];
const PHRASES: [&str; 2] = ["escrow account", "security deposit"];

fn draw_transcript(top: u32, draw_row: impl Fn(u32, u32, &str, &str) -> String) -> String {
    let rows = TESTIMONY.iter().zip(1..);
    rows.map(|((speaker, text), number)| draw_row(top - 24 * number, number, speaker, text))
        .collect()
}

#[test]
fn phrases_span_the_lines_and_pages_of_a_deposition() {
    let draw_spaced = |y, number: u32, speaker: &str, text: &str| {
        let x = if speaker.is_empty() { 100.0 } else { 170.0 };
        draw_lines(&[(72.0, y, &number.to_string()), (130.0, y, speaker), (x, y, text)])
    };
    let draw_dotted = |y, number, speaker: &str, text: &str| {
        draw_lines(&[(72.0, y, &format!("\\267{number}\\267 \\267{speaker} {text}"))])
    };
    let draw_timed = |y, number, speaker: &str, text: &str| {
        draw_spaced(y, number, speaker, text)
            + &draw_lines(&[(480.0, y, &format!("09:41:1{number}"))])
    };
    for pages in [
        [300, 700].map(|top| draw_transcript(top, draw_spaced)),
        [300, 700].map(|top| draw_transcript(top, draw_dotted)),
        [300, 700].map(|top| draw_transcript(top, draw_timed)),
    ] {
        assert_phrases(&extract_pages(&[&pages[0], &pages[1]]), &PHRASES, &[]);
    }
}

#[test]
fn phrases_span_the_times_at_the_ends_of_transcript_lines() {
    for time in [" 09:41:07", "\t09:41:07", "    9:41 AM"] {
        let page = draw_transcript(700, |_, number, speaker, text| {
            format!("{number:>2}   {speaker} {text}{time}\n")
        });
        assert_phrases(&extract_bytes("a.txt", page.repeat(2)), &PHRASES, &[]);
    }
}

#[test]
fn phrase_spans_a_page_break_after_a_long_abbreviation() {
    let draw_body = |top: u32, beginning: &str, ending: &str| {
        String::from_iter(["north", "east", "south", "west"].iter().zip(0..).map(
            |(side, index)| {
                let line = format!("{beginning} a fence stands on the {side} side and {ending}");
                draw_lines(&[(72.0, top - 14 * index, &line)])
            },
        ))
    };
    let draw_small = |y: u32, text: &str| format!("BT /F 9 Tf 72 {y} Td ({text}) Tj ET\n");
    for (ending, beginning) in [("cert.", "denied"), ("illus.", "12"), ("excl.", "Amsel")] {
        let first =
            draw_body(300, "so", ending) + &draw_small(120, "The record has no survey of it");
        let second =
            draw_small(700, "Opinion of the Court of Appeals") + &draw_body(660, beginning, "ends");
        let phrase = format!("{ending} {beginning}");
        assert_phrases(&extract_pages(&[&first, &second]), &[&phrase], &[]);
    }
}

#[test]
fn phrases_span_a_page_break_in_each_cell_of_a_row() {
    let draw_cells = |top: u32, cells: [&[&str]; 3]| {
        let columns = cells.iter().zip([72.0, 250.0, 420.0]);
        String::from_iter(columns.flat_map(|(lines, x)| {
            lines
                .iter()
                .zip(0..)
                .map(move |(line, index)| draw_lines(&[(x, top - 14 * index, line)]))
        }))
    };
    let header: [&[&str]; 3] = [&["Request"], &["Response"], &["Ruling"]];
    let first = draw_cells(156, header)
        + &draw_cells(
            142,
            [
                &["All books of", "the joint"],
                &["We object as", "it is unduly"],
                &["Granted", "only in"],
            ],
        );
    let continuation = draw_cells(
        686,
        [&["Venture and", "its agents"], &["Burdensome", "and vague"], &["Part", "today"]],
    );
    for second in [continuation.clone(), draw_cells(700, header) + &continuation] {
        assert_phrases(
            &extract_pages(&[&first, &second]),
            &["joint venture", "unduly burdensome", "only in part"],
            &["joint burdensome", "unduly venture"],
        );
    }
}

#[test]
fn phrases_span_the_lines_of_cells_that_are_a_word_gap_apart() {
    // The glyphs of `/W` are 4.56 points wide, so the second cell begins 5 points after the first.
    let draw_row = |top: u32, cells: [[&str; 2]; 2]| {
        String::from_iter(cells.iter().zip([72.0, 122.6]).map(|([upper, lower], x)| {
            format!("BT /W 12 Tf {x} {top} Td ({upper}) Tj 0 -14 Td ({lower}) Tj ET\n")
        }))
    };
    let first = draw_row(130, [["All of the", "said joint"], ["We object", "as unduly"]]);
    let second = draw_row(700, [["venture of", "the tenant"], ["burdensome", "and vague"]]);
    assert_phrases(
        &extract_pages(&[&first, &second]),
        &["the said joint venture of the tenant", "object as unduly burdensome and vague"],
        &[],
    );
    let beside_one_line = draw_row(700, [["All of the", "books"], ["Granted", ""]]);
    assert_phrases(&extract_pages(&[&beside_one_line]), &["of the books"], &[]);
}

#[test]
fn qualifiers_of_a_load_file_are_no_part_of_its_words() {
    let records = "þBEGDOCþ\x14þCUSTODIANþ\x14þTITLEþ\r\nþOST000017þ\x14þþ\x14þþorn lease®renewalþ";
    let windows_1252 = Vec::from_iter(records.chars().map(|character| character as u8));
    let utf16 = format!("\u{feff}{records}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let encodings = [format!("\u{feff}{records}").into_bytes(), utf16];
    let expected = ["BEGDOC CUSTODIAN", "OST000017", "þorn lease renewal"];
    assert_guessed_phrases(&extract_bytes("a.dat", windows_1252), &expected);
    for bytes in encodings.into_iter().chain([records.replace('\x14', "¶").into_bytes()]) {
        assert_phrases(&extract_bytes("a.dat", bytes), &expected, &[]);
    }
}
