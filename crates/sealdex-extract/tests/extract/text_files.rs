//! Plain text: its escapes, its pagination, and encodings that it does not declare.

use std::io::Write;

use encoding_rs::{MACINTOSH, WINDOWS_1251, WINDOWS_1254, WINDOWS_1257};
use flate2::Compression;
use flate2::write::GzEncoder;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use sealdex_extract::ExtractOptions;

use crate::helpers::{
    assert_guessed_phrases, assert_phrases, assert_warns, build_zip, contains_phrase,
    extract_bytes, extract_with_options,
};

#[test]
fn escapes_and_control_codes_are_decoded() {
    for (text, expected) in [
        ("an act&nbsp;of God at the Caf&#xe9; Ren&eacute;", "act of god at the café rené"),
        ("state: \x1b[1;31mdefault\x1b[0m notice", "state default notice"),
        ("\x1b[01;31m\x1b[Ksub\x1b[m\x1b[Klease", "sublease"),
        ("due\x1b[0mowing", "due owing"),
        ("an indem\x1fnity for third\x1eparty claims", "indemnity for third party claims"),
    ] {
        let text = format!("{}{text}", "An earlier line of the file.\n".repeat(4));
        assert_phrases(&extract_bytes("a.md", text), &[expected], &["31mdefault"]);
    }
    assert!(extract_bytes("a.md", r"pay 1\.5 percent").text.contains("1.5"));
}

#[test]
fn appended_utf16_is_read() {
    let mut bytes = "An earlier line of the log.\n".repeat(400).into_bytes();
    bytes.extend("Zoë подписала договор\r\n".encode_utf16().flat_map(u16::to_le_bytes));
    assert_guessed_phrases(&extract_bytes("a.log", bytes), &["zoë подписала договор"]);
}

#[test]
fn binary_file_that_starts_like_utf16_gets_a_warning() {
    let mut bytes = vec![0; 20_000];
    StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
    for start in [b"\0h\0i", b"h\0i\0"] {
        bytes[..4].copy_from_slice(start);
        assert_warns(&extract_bytes("a.bin", &bytes), "may be binary");
    }
}

#[test]
fn phrases_span_line_numbers() {
    for text in [
        "23  Q. Who held the\n\n24  escrow funds in\n\n25  the month of\n\nAmsel Reporting\n\x0c\
         Page 8\n 1  May?\n 2  A. The bank.\n 3  Q. Why?\n",
        "7:01 Q. WHO HELD THE\r\n7:02 ESCROW FUNDS IN\r\n7:03 THE MONTH OF MAY?\r\n",
        "·1· · Q.· Who held the\n·2· ·escrow funds in\n·3· ·the month of May?\n",
    ] {
        let expected = "held the escrow funds in the month of may";
        assert_phrases(&extract_bytes("a.txt", text), &[expected], &[]);
        let message = format!("From: ann@example.com\nSubject: Deposition\n\n{text}");
        assert_phrases(&extract_bytes("a.eml", message), &[expected], &[]);
    }
    let table = "1\tred apples\t4\n2\tgreen pears\t9\n3\tblue plums\t2\n";
    assert_phrases(&extract_bytes("a.tsv", table), &[], &["4 green"]);
}

#[test]
fn phrases_span_page_breaks() {
    for separator in [
        "\n\n- 4 -\n\n",
        "\nPage 4 of 9\n\x0cMaster Lease\n\n",
        "\nDraft\n\x0co NO\n3\n4\n5\na\n7\n8\n",
    ] {
        let text = format!(
            "The tenant keeps the premises in good repair and\nmay remove all of its trade{separator}\
             fixtures before the end of the agreed term.\n"
        );
        assert_phrases(&extract_bytes("a.txt", text), &["its trade fixtures"], &["and fixtures"]);
    }
}

#[test]
fn text_that_ends_inside_a_character_is_reported() {
    let extraction = extract_bytes("a.txt", b"her fianc\xc3");
    assert_warns(&extraction, "may be truncated");
    assert_eq!(extraction.text, "her fianc");
    assert_warns(&extract_bytes("a.txt", b"Zo\xc3\xab paid \xe2\x82"), "may be truncated");
    assert_guessed_phrases(&extract_bytes("a.txt", b"her fianc\xe9"), &["fiancé"]);
}

#[test]
fn truncated_office_part_stays_utf8() {
    let part = "<w:document><w:body><w:p><w:r><w:t>Müller</w:t></w:r></w:p><w:p><w:r><w:t>я";
    let members = [
        ("[Content_Types].xml", &b"<Types/>"[..]),
        ("word/document.xml", &part.as_bytes()[..part.len() - 1]),
    ];
    let extraction = extract_bytes("a.docx", build_zip(&members));
    assert_warns(&extraction, "truncated");
    assert!(contains_phrase(&extraction, "müller"), "{extraction:?}");
}

#[test]
fn short_legacy_text_is_indexed_in_each_plausible_encoding() {
    for (encoding, text) in [
        (WINDOWS_1257, "nuomos sutartį"),
        (WINDOWS_1257, "tai yra įmonė"),
        (WINDOWS_1254, "kira borçları"),
        (WINDOWS_1251, "re иск"),
        (MACINTOSH, "herr müller"),
    ] {
        assert_guessed_phrases(&extract_bytes("a.txt", encoding.encode(text).0), &[text]);
    }
    assert_guessed_phrases(&extract_bytes("a.csv", b"name\nM\x81ller,K\x94ln"), &["müller köln"]);
}

#[test]
fn member_with_a_large_nested_file_is_read_last() {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(b"debug trace ").unwrap();
    encoder.write_all(&vec![b' '; 65 << 20]).unwrap();
    let inner = build_zip(&[("trace.log.gz", encoder.finish().unwrap())]);
    let archive = build_zip(&[("logs.zip", &inner[..]), ("memo.txt", b"quiet enjoyment")]);
    let options = ExtractOptions { max_text_bytes: 1000, ..ExtractOptions::default() };
    let text = extract_with_options("a.zip", &archive, &options).text;
    assert!(text.find("quiet enjoyment").unwrap() < text.find("debug").unwrap(), "{text}");
}
