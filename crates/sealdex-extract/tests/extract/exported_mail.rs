//! Several messages in one text, and rare forms of mail, cards and markup.

use sealdex_extract::Extraction;

use crate::helpers::{assert_phrases, assert_warns, extract_bytes};

const ENVELOPE: &str = "From bob@firm.example Mon Aug  5 10:00:00 2002\n";

fn build_message(sender: &str, headers: &str, body: &str) -> String {
    let day = sender.len();
    format!(
        "Message-ID: <1@firm.example>\nFrom: {sender}@firm.example\n\
         Date: {day} Aug 2002 10:00 +0000\n{headers}\n{body}\n\n"
    )
}

#[test]
fn each_message_of_an_export_supplies_its_fields() {
    let [first, second] = ["ada", "boris"].map(|sender| build_message(sender, "", "Signed."));
    for banner in ["Exported mail\n", "Message 1 of 2:\n", "These are my messages:\n\n", ""] {
        let Extraction { fields, members, .. } =
            extract_bytes("a.txt", format!("{banner}{first}-----\n{second}"));
        assert_eq!(Vec::from_iter(members.iter().map(|member| &member.from[..])), [[0], [1]]);
        assert_eq!(fields.from, ["ada@firm.example", "boris@firm.example"], "{banner}");
        assert_eq!(fields.list_own_dates(&members).len(), 2, "{banner}");
    }
    let fields = extract_bytes("a.txt", format!("Message 1 of 20:\n{first}")).fields;
    assert_eq!(fields.from, ["ada@firm.example"]);
    let fields = extract_bytes("a.txt", format!("Inbox\n{first}He sent this:\n\n{second}")).fields;
    assert_eq!(fields.from, ["ada@firm.example"]);
}

#[test]
fn an_unreadable_part_of_a_later_message_gives_a_warning() {
    let first = build_message("ada", "", "Signed.");
    for (media_type, expected) in [("zip", "damaged"), ("pkcs7-mime", "encrypted")] {
        let headers =
            format!("Content-Type: application/{media_type}\nContent-Transfer-Encoding: base64\n");
        let second = build_message("bob", &headers, "UEsDBAAAAAA=");
        assert_warns(
            &extract_bytes("a.txt", format!("We met.\nI left.\n{first}{second}")),
            expected,
        );
        assert_warns(&extract_bytes("a.eml", format!("{first}{ENVELOPE}{second}")), expected);
    }
}

#[test]
fn a_later_message_is_read_in_its_own_format() {
    let second = build_message("bob", "", "If price<cap then lot=41 is sold.");
    for headers in ["Content-Type: text/html\n", "Content-Transfer-Encoding: quoted-printable\n"] {
        let file = build_message("ada", headers, "<p>Signed.</p>") + ENVELOPE + &second;
        assert_phrases(&extract_bytes("a.eml", file), &["price cap then lot 41 is sold"], &[]);
    }
}

#[test]
fn an_invalid_time_or_zone_keeps_the_day() {
    for time in ["24:00:00 +0000", "10:00:00 +2500", "10:75 +0000"] {
        let file = format!("From: ada@firm.example\nDate: 2 Jan 1970 {time}\n\nSigned.");
        let dates = extract_bytes("a.eml", file).fields.dates;
        assert_eq!(Vec::from_iter(dates.iter().map(|date| date.unix_seconds / 86_400)), [1]);
    }
}

#[test]
fn rare_forms_of_mail_are_decoded() {
    let extract_message =
        |rest: &[u8]| extract_bytes("a.eml", [b"From: ada@firm.example\n", rest].concat());
    let flowed =
        b"Content-Type: text/plain; format=flowed; delsp=yes\n\n>> inden \n>> ture \n> lien\n";
    assert_phrases(&extract_message(flowed), &["indenture lien"], &[]);
    assert_phrases(&extract_message(b"Subject: \x1b$BF|K\\\x1b(B\n\nlien"), &["日本"], &[]);
    for label in ["us-ascii", "iso-8859-1"] {
        let headers = format!("Content-Type: text/html; charset={label}\n\n");
        let page = b"<meta charset='koi8-r'><p>\xc9\xd3\xcb";
        assert_phrases(&extract_message(&[headers.as_bytes(), page].concat()), &["иск"], &[]);
    }
    let part = b"Content-Type: multipart/mixed; boundary=b\n\n--b\nContent-Disposition: inline\n\nlien\n--b--\n";
    assert_phrases(&extract_message(part), &["lien"], &["disposition"]);
}

#[test]
fn card_properties_are_decoded_by_their_parameters() {
    let card = b"BEGIN:VCARD\r\nVERSION:2.1\r\nNOTE;ENCODING=QUOTED-PRINTABLE:quiet=\r\n enjoy=\r\nment\r\n\
        FN;QUOTED-PRINTABLE;CHARSET=UTF-8:J=C3=B6rg\r\nORG;CHARSET=koi8-r:\xc9\xd3\xcb\r\n\
        TITLE:general\r\n counsel\r\nADR;LABEL=\"Suite 4:^nMill Road\":;;\r\n\
        ATTENDEE;CN=\"Roth; Eli\";ROLE=CHAIR:mailto:er@firm.example\r\nEND:VCARD\r\n";
    let expected =
        ["quiet enjoyment", "jörg", "иск", "general counsel", "suite 4 mill road", "roth eli"];
    assert_phrases(&extract_bytes("a.vcf", card), &expected, &["chair", "c3"]);
}

#[test]
fn xml_with_the_root_of_an_html_element_keeps_its_attributes() {
    let escaped = "<table><row client='Globex'><![CDATA[<html><p>lien</p></html>]]></row></table>";
    let nested = "<table><row client='Globex'><html><p>lien</p></html></row></table>";
    for (name, file) in [("a.xml", escaped), ("export", escaped), ("a.xml", nested)] {
        assert_phrases(&extract_bytes(name, file), &["globex", "lien"], &[]);
    }
}

#[test]
fn titles_and_option_labels_are_text() {
    let page = "<html><title>Ada <ada@firm.example></title><select><option label='Lease'>";
    assert_phrases(&extract_bytes("a.html", page), &["ada firm example", "lease"], &[]);
    assert_phrases(&extract_bytes("a.html", "<title>Ada<div>lien</div>"), &["lien"], &["div"]);
}

#[test]
fn json_in_a_json_string_is_decoded() {
    let file = r#"{"a": "{\"b\": \"J\\u00f6rg\\nsigned\"}", "path": "[1] C:\\tenders"}"#;
    assert_phrases(&extract_bytes("a.json", file), &["jörg signed", "tenders"], &["nsigned"]);
}
