//! Senders, recipients, subjects and dates, as real programs write them.

use sealdex_extract::Extraction;
use sealdex_text::{DocumentDate, ExtractedText};

use crate::helpers::{assert_phrases, assert_warns, build_compound_file, extract_bytes};

fn extract_headers(headers: &str) -> Extraction {
    extract_bytes("a.eml", format!("{headers}\nMessage-ID: <1@firm.example>\n\nPlease sign.\n"))
}

/// Returns the local day and the day in UTC of the first date.
fn get_days(extraction: Extraction, time_zone: &str) -> [String; 2] {
    let mut extracted = ExtractedText::from(extraction);
    // A later zone must replace an earlier one.
    for name in ["Asia/Tokyo", time_zone] {
        extracted.apply_time_zone(&name.parse().unwrap());
    }
    let date = DocumentDate::from(extracted.fields.dates[0]);
    [date, date.to_utc()].map(|date| date.to_string())
}

#[test]
fn subjects_and_copies_are_fields() {
    let extraction = extract_headers(
        "To: a@x.example\nCc: b@x.example\nBcc: c@x.example\nX-bcc: d@x.example\nSubject: Terms",
    );
    assert_eq!(extraction.fields.to, ["a@x.example", "b@x.example", "c@x.example", "d@x.example"]);
    assert_eq!(extraction.mail.cc, ["b@x.example"]);
    assert_eq!(extraction.mail.bcc, ["c@x.example", "d@x.example"]);
    assert_eq!(extraction.mail.subjects, ["Terms"]);
}

#[test]
fn an_outlook_message_has_a_subject_and_copies() {
    let encode_text = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let encode_type =
        |value| [&[0; 8][..], &[3, 0, 0x15, 0x0c, 0, 0, 0, 0, value], &[0; 7]].concat();
    let message = build_compound_file(&[
        ("/__properties_version1.0", vec![0; 32]),
        ("/__substg1.0_0037001F", encode_text("Terms")),
        ("/__recip_version1.0_#00000000/__properties_version1.0", encode_type(2)),
        ("/__recip_version1.0_#00000000/__substg1.0_3001001F", encode_text("Nia")),
        ("/__recip_version1.0_#00000001/__properties_version1.0", encode_type(3)),
        ("/__recip_version1.0_#00000001/__substg1.0_3001001F", encode_text("Eli")),
    ]);
    let Extraction { fields, mail, .. } = extract_bytes("a.msg", message);
    assert_eq!([mail.subjects, mail.cc, mail.bcc], [["Terms"], ["Nia"], ["Eli"]]);
    assert_eq!(fields.to, ["Nia", "Eli"]);
}

#[test]
fn every_spelling_of_a_sender_is_indexed() {
    for (written, expected) in [
        ("Ida <ida@xn--mller-recht-thb.example>", "ida@müller-recht.example"),
        ("ida@müller-recht.example", "ida@xn--mller-recht-thb.example"),
        ("ida at quenby.example (Ida Quenby)", "ida@quenby.example"),
        ("Ida <ida[at]quenby.example>", "ida@quenby.example"),
        ("Ida M=?ISO-8859-1?B?9g==?=hring <i@q.example>", "Ida Möhring <i@q.example>"),
        ("G=?utf-8?q?=C3=BC?=lbah=?iso-8859-1?q?=E7?=e <i@q.example>", "Gülbahçe <i@q.example>"),
    ] {
        let senders = extract_headers(&format!("From: {written}")).fields.from;
        assert!(senders.iter().any(|sender| sender == expected), "{senders:?}");
    }
}

#[test]
fn a_recipient_that_only_a_relay_names_is_indexed() {
    for name in ["Delivered-To", "x-original-to", "Envelope-To"] {
        let extraction = extract_headers(&format!("{name}: nia@holt.example\nTo: list@x.example"));
        assert_eq!(extraction.fields.to, ["nia@holt.example", "list@x.example"]);
    }
    let extraction = extract_headers("Delivered-To: nia@holt.example\nTo: Nia <nia@holt.example>");
    assert_eq!(extraction.fields.to, ["Nia <nia@holt.example>"]);
}

#[test]
fn the_labels_of_a_message_are_words() {
    let extraction =
        extract_headers("X-Gmail-Labels: Inbox,Wexcombe Merger,=?utf-8?q?K=C3=BCndigung?=");
    assert_phrases(&extraction, &["Wexcombe Merger", "Kündigung"], &["Inbox Wexcombe"]);
}

#[test]
fn a_mailbox_supplies_what_the_headers_lack() {
    for (envelope, headers) in [
        ("bounce@relay.example Tue Mar  4 14:12:00 2031", ">From: ida@quenby.example\nTo: Eli"),
        ("- Tue Mar 04 14:12:00 +0000 2031", "To: Eli\n>From: ida@quenby.example"),
        ("ida@quenby.example Tue Mar  4 14:12:00 2031", "To: Eli"),
    ] {
        let extraction = extract_bytes(
            "a.mbox",
            format!("From {envelope}\n{headers}\nSubject: Escrow\n\nText\n"),
        );
        assert_eq!(extraction.fields.from, ["ida@quenby.example"], "{headers}");
        assert_eq!(get_days(extraction, "UTC")[0], "2031-03-04");
    }
}

#[test]
fn the_first_of_repeated_dates_counts() {
    for date in [
        "Wed, 24 Oct 2001 10:19:37 -0700 (PDT),Wed, 24 Oct 2001 10:19:37 -0400",
        "Wed Oct 24 10:19:37 2001, Wed Oct 24 10:19:37 2001",
        "24 Oct 2001 10:19:37 -0700; by relay 7",
    ] {
        assert_eq!(get_days(extract_headers(&format!("Date: {date}")), "UTC")[0], "2001-10-24");
    }
}

#[test]
fn a_message_directly_below_a_dated_cover_sheet_has_its_date() {
    let message =
        "From: kim@firm.example\nDate: 9 Mar 2014 10:00 +0000\nMessage-ID: <1@a>\n\nAgreed.\n";
    let extraction =
        extract_bytes("a.txt", format!("COVER SHEET\nDate: 2 Feb 2023\nBox 7\n{message}"));
    let dates = extraction.fields.list_own_dates(&extraction.members);
    let days = Vec::from_iter(dates.into_iter().map(|date| DocumentDate::from(date).to_string()));
    assert_eq!(days, ["2023-02-02", "2014-03-09"]);
    assert_warns(&extract_bytes("a.txt", format!("Date: 2 Feb 2023\n{message}")), "several dates");
}

#[test]
fn only_a_date_without_a_zone_uses_that_of_the_cluster() {
    for (date, expected) in [
        ("5 Mar 2031 02:00 +0000", ["2031-03-05", "2031-03-05"]),
        ("5 Mar 2031 02:00 GMT", ["2031-03-05", "2031-03-05"]),
        ("5 Mar 2031 02:00 -0000", ["2031-03-04", "2031-03-05"]),
        ("2031-03-05T04:30:00Z", ["2031-03-04", "2031-03-05"]),
        ("2031-07-05T04:30:00Z", ["2031-07-05", "2031-07-05"]),
        ("4 Mar 2031 22:00", ["2031-03-04", "2031-03-05"]),
    ] {
        let extraction = extract_headers(&format!("Date: {date}"));
        assert_eq!(get_days(extraction, "america/new_york"), expected, "{date}");
    }
}

#[test]
fn a_removed_attachment_gives_a_warning() {
    for headers in [
        "Content-Type: text/plain; name=terms.txt\nX-Apple-Content-Length: 73783",
        "Content-Disposition: attachment; filename=terms.txt; size=73783",
        "Content-Type: text/plain; name=terms.txt\nX-Mozilla-Altered: AttachmentDetached",
        "Content-Type: message/external-body; access-type=URL; name=terms.txt",
    ] {
        let message = format!(
            "Content-Type: multipart/mixed; boundary=b\n\n--b\n\nSee it.\n--b\n{headers}\n\n\n--b--\n"
        );
        assert_warns(
            &extract_bytes("a.eml", message),
            "\"terms.txt\": the message does not contain it",
        );
    }
}

#[test]
fn only_a_guessed_encoding_gives_a_warning() {
    let extract_word = |name, template: &str, word: &[u8]| {
        let (start, end) = template.split_once('*').unwrap();
        extract_bytes(name, [start.as_bytes(), word, end.as_bytes()].concat())
    };
    for (name, template) in [
        ("a.txt", "die * 5\n"),
        ("a.json", "{\"a\": \"*\"}"),
        ("a.xml", "<a>*</a>"),
        ("a.html", "<p>*</p>"),
        ("a.vcf", "BEGIN:VCARD\nFN:*\nEND:VCARD\n"),
        ("a.eml", "Subject: a\n\n* 5\n"),
        ("a.eml", "Subject: * 5\n\na\n"),
        ("a.eml", "Content-Type: text/plain; charset=utf-8\n\n* 5\n"),
    ] {
        assert_warns(&extract_word(name, template, b"Stra\xe1e"), "was guessed");
        assert_phrases(&extract_word(name, template, "Straße".as_bytes()), &["Straße"], &[]);
    }
    for (name, template) in [
        ("a.xml", "<?xml version=\"1.0\" encoding=\"ISO-8859-1\"?><a>*</a>"),
        ("a.html", "<meta charset=windows-1252><p>*</p>"),
        ("a.eml", "Content-Type: text/plain; charset=iso-8859-1\n\n* 5\n"),
    ] {
        assert_phrases(&extract_word(name, template, b"Stra\xdfe"), &["Straße"], &[]);
    }
}
