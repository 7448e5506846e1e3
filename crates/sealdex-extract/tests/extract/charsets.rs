//! Declared character sets and code pages.

use sealdex_extract::Extraction;

use crate::helpers::{
    assert_guessed_phrases, assert_phrases, assert_warns, build_compound_file, extract_bytes,
};

fn extract_body(charset: &str, body: &[u8]) -> Extraction {
    let heading = format!("Content-Type: text/plain; charset={charset}\n\n");
    extract_bytes("a.eml", [heading.as_bytes(), body].concat())
}

#[test]
fn aliases_of_character_sets_are_applied() {
    for (charset, body, expected) in [
        ("unicode-1-1-utf-7", &b"d+AOk-lai"[..], "délai"),
        ("ISO-2022-JP-MS", b"\x1b$BF|K\\\x1b(B", "日本"),
        ("cp50221", b"\x1b$BF|K\\\x1b(B", "日本"),
        ("IBM437", b"d\x82lai", "délai"),
        ("cp852", b"s\xa5d", "sąd"),
    ] {
        assert_phrases(&extract_body(charset, body), &[expected], &[]);
    }
}

#[test]
fn a_character_set_that_cannot_be_applied_is_reported() {
    for (charset, body) in [
        ("hz-gb-2312", &b"~{:OM,~}"[..]),
        ("iso-2022-kr", b"\x1b$)C\x0e0h>`\x0f is the word for a contract, and this line has enough text to be text, with no other control character."),
        ("iso-2022-jp-2", b"\x1b$(C0h>`\x1b(B"),
        ("x-mac-greek", b"\xe4\xdd\xeb\xe8"),
    ] {
        assert_warns(&extract_body(charset, body), charset);
    }
    assert_warns(&extract_bytes("a.eml", "Subject: =?x-other?q?=E4=DD?=\n\nText"), "x-other");
    assert_warns(&extract_bytes("a.html", b"<meta charset=x-other>\xe4\xdd"), "x-other");
    assert_phrases(&extract_body("x-other", b"plain words"), &["plain words"], &[]);
}

#[test]
fn a_stray_byte_leaves_the_rest_of_its_line_in_utf8() {
    let subject = extract_bytes("a.eml", "Subject: =?utf-8?q?d=C3=A9lai_=AE?=\n\nText");
    let card =
        "BEGIN:VCARD\nNOTE;CHARSET=UTF-8;ENCODING=QUOTED-PRINTABLE:d=C3=A9lai =AE\nEND:VCARD";
    for extraction in [subject, extract_bytes("a.vcf", card)] {
        assert_guessed_phrases(&extraction, &["délai"]);
    }
    let long = "исковое заявление ".repeat(3);
    for text in ["délai", "иск", &long] {
        let line = [text.as_bytes(), b" \x93Ren\xe9e\x94 \xae"].concat();
        for (name, prefix) in [
            ("a.html", "<meta charset=utf-8>"),
            ("a.html", "\u{feff}<p>"),
            ("a.csv", "\u{feff}"),
            ("a.xml", "<a>"),
            ("a.eml", "Content-Type: text/plain; charset=utf-8\n\n"),
        ] {
            let extraction = extract_bytes(name, [prefix.as_bytes(), &line].concat());
            assert_guessed_phrases(&extraction, &[text, "renée"]);
        }
    }
}

#[test]
fn an_ansi_font_in_rtf_has_both_code_pages() {
    let file =
        r"{\rtf1\ansi\ansicpg1253{\fonttbl{\f0\fcharset0 A;}}\f0 the \'e4\'df\'ea\'e7 of d\'e9lai}";
    assert_phrases(&extract_bytes("a.rtf", file), &["the δίκη of", "of délai"], &[]);
}

#[test]
fn outlook_strings_are_in_the_windows_code_page() {
    for (internet_code_page, locale, subject, expected) in [
        (28595_u64, None, &b"\xe8\xf1\xea"[..], "иск"),
        (50220, None, b"\x93\xfa\x96\x7b", "日本"),
        (28591, Some(0x408), b"\xe4\xdf\xea\xe7", "δίκη"),
        (20866, Some(0x419), b"\xc9\xd3\xcb", "иск"),
    ] {
        let mut properties = vec![0; 32];
        for (tag, value) in [(0x3fde_0003_u64, Some(internet_code_page)), (0x3ff1_0003, locale)] {
            properties.extend(
                value.into_iter().flat_map(|value| [tag, value]).flat_map(u64::to_le_bytes),
            );
        }
        let streams =
            [("__properties_version1.0", properties), ("__substg1.0_0037001E", subject.to_vec())];
        assert_phrases(&extract_bytes("a.msg", build_compound_file(&streams)), &[expected], &[]);
    }
}
