//! Messages that another message or a text quotes.

use crate::helpers::{assert_phrases, extract_bytes};

const QUOTED: &str = "From eve@rival.example Thu Aug  1 22:00:00 2002\n\
    From: eve@rival.example\nDate: 1 Aug 2002 22:00 +0000\n";
const HEADERS: &str = "From: ada@firm.example\nDate: 4 Mar 2025 10:00 +0000\nMIME-Version: 1.0\n";

#[test]
fn text_after_a_quoted_envelope_keeps_the_encoding_of_its_message() {
    let message = format!(
        "{HEADERS}Content-Type: text/plain; charset=iso-8859-15\n\
         Content-Transfer-Encoding: quoted-printable\n\nThe log\n\n{QUOTED}\nthe =BDuvre is for=\nged\n"
    );
    let attached = format!("Content-Type: message/rfc822\n\n{message}");
    for file in [&message, &attached] {
        let extraction = extract_bytes("a.eml", file);
        assert_phrases(&extraction, &["the œuvre is forged"], &["bduvre"]);
        assert_eq!(extraction.fields.from, ["ada@firm.example"]);
        assert_eq!(extraction.fields.dates.len(), 1);
    }
    assert_phrases(&extract_bytes("1734", message), &["the œuvre is forged"], &[]);
}

#[test]
fn a_message_after_a_quoted_envelope_is_also_decoded() {
    let file =
        format!("{HEADERS}\nrent\n\n{QUOTED}Content-Transfer-Encoding: base64\n\nbGllbg==\n");
    assert_phrases(&extract_bytes("a.eml", file), &["rent", "lien"], &[]);
}

#[test]
fn a_series_of_quoted_messages_is_indexed_once() {
    let series = String::from_iter((0..60).map(|index| {
        let body = format!("The forecast {index} is attached. ").repeat(20);
        format!("Item {index}\n\n{HEADERS}Subject: forecast {index}\n\n{body}\n\n")
    }));
    let japanese = "Content-Type: text/plain; charset=iso-2022-jp\n\n\x1b$BF|K\\\x1b(B\n";
    for (name, file) in [
        ("a.txt", series.clone()),
        ("a.eml", format!("{HEADERS}\n{series}")),
        ("a.eml", format!("{HEADERS}{japanese}{series}")),
    ] {
        let extraction = extract_bytes(name, &file);
        assert!(extraction.text.len() < file.len() * 5 / 4, "{}", extraction.text.len());
        assert_phrases(&extraction, &["forecast 59 is attached"], &[]);
    }
}

#[test]
fn quoted_headers_add_no_fields_and_no_warning() {
    for leading in ["She received this:\n\n", "We met.\nShe was late.\n\n", "id,message\n1,\"Raw\n"]
    {
        for (last_lines, expected) in [
            ("Content-Type: multipart/mixed; boundary=b\n\nlien\n", "lien"),
            ("Content-Transfer-Encoding: base64\n\ncmVudA==\n", "rent"),
        ] {
            let extraction = extract_bytes("a.txt", format!("{leading}{HEADERS}{last_lines}"));
            assert_phrases(&extraction, &[expected], &[]);
            assert_eq!(extraction.fields, Default::default(), "{leading}");
        }
    }
}

#[test]
fn every_message_of_a_series_is_decoded() {
    let single = format!("{HEADERS}Content-Transfer-Encoding: quoted-printable\n\nd=C3=A9lai\n\n");
    let multipart = format!(
        "{HEADERS}Content-Type: multipart/mixed; boundary=b\n\n--b\nContent-Type: message/rfc822\n\n\
         {single}--b\nContent-Transfer-Encoding: base64\n\ncmVudA==\n--b--\n\n"
    );
    let last = format!("{HEADERS}Content-Transfer-Encoding: base64\n\nbGllbg==\n");
    let file = format!("Topics:\n\n{multipart}{}{last}", single.repeat(40));
    assert_phrases(&extract_bytes("a.txt", file), &["délai", "rent", "lien"], &[]);
}
