//! MIME messages, mailboxes and Outlook items.

use base64::prelude::{BASE64_STANDARD, Engine};
use sealdex_extract::Extraction;
use sealdex_text::{DocumentDate, FileDate, PART_SEPARATOR};

use crate::helpers::{
    LEASE_PDF, assert_guessed_phrases, assert_phrases, assert_warns, build_compound_file,
    build_zip, extract_bytes,
};

const MESSAGE: &str = "From: Ada <ada@firm.example>\nBcc: eli@firm.example\nSubject: Offer\n\
    Date: Thu, 1 Aug 2002 22:00:00 -0500\nContent-Transfer-Encoding: quoted-printable\n\n\
    Full settle=\nment if x=y.\nFrom now on, call.\n";

fn extract_part(headers: &str, content: &[u8]) -> Extraction {
    let encoded = BASE64_STANDARD.encode(content);
    // The closing boundary is missing.
    extract_bytes(
        "a.eml",
        format!(
            "Content-Type: multipart/mixed; boundary=b\n\n--b\n{headers}\nContent-Transfer-Encoding: base64\n\n{encoded}\n"
        ),
    )
}

#[test]
fn members_have_their_own_text_and_date_and_attachments_date_nothing() {
    let attachment = r"{\rtf1{\info{\creatim\yr2005\mo3\dy4}}draft}";
    let forwarded = format!(
        "From: bo@firm.example\nSubject: Renewal\nContent-Type: multipart/mixed; boundary=b\n\n\
         --b\nContent-Type: application/rtf\n\n{attachment}\n\
         --b\nContent-Type: message/rfc822\n\n{MESSAGE}\n--b--\n"
    );
    let dated = format!("Date: Mon, 2 Feb 2026 10:00:00 +0000\n{forwarded}");
    let mailbox = format!("From bo 10:00\n{dated}\nFrom ada 22:00\n{MESSAGE}");
    let archive =
        build_zip(&[("a.mbox", mailbox.as_str()), ("b.txt", "notes"), ("c.rtf", attachment)]);
    let expected = ["Renewal 2026-02-02", "Offer 2002-08-01", "b.txt ", "c.rtf 2005-03-04"];
    for (extraction, expected) in [
        (extract_bytes("a.eml", &forwarded), &["Renewal "][..]),
        (extract_bytes("a.eml", &dated), &expected[..1]),
        (extract_bytes("a.mbox", &mailbox), &expected[..2]),
        (extract_bytes("a.zip", archive), &expected),
    ] {
        let parts = Vec::from_iter(extraction.text.split(PART_SEPARATOR));
        let members = extraction.members.iter().map(|member| {
            let own_parts = &parts[member.parts.start as usize..member.parts.end as usize];
            let title = own_parts.iter().find(|part| !part.contains('@')).unwrap();
            let dates = extraction.fields.select_member(member).dates.into_iter();
            format!(
                "{title} {}",
                String::from_iter(dates.map(|date| DocumentDate::from(date).to_string()))
            )
        });
        assert_eq!(Vec::from_iter(members), expected);
    }
}

#[test]
fn message_is_recognized_in_every_form() {
    let utf16: Vec<u8> =
        format!("\u{feff}{MESSAGE}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (name, bytes) in [
        ("1734", MESSAGE.into()),
        ("saved.txt", MESSAGE.replace('\n', "\r\n").into()),
        ("old-mac.eml", MESSAGE.replace('\n', "\r").into()),
        (
            "old-mac",
            format!("From - Thu Aug  1 22:00:00 2002\n{MESSAGE}").replace('\n', "\r").into(),
        ),
        ("wide.eml", utf16),
        (
            "a.emlx",
            format!("{}\n{MESSAGE}<?xml version=\"1.0\"?><plist>flags</plist>", MESSAGE.len())
                .into(),
        ),
        ("Inbox", format!("From - Thu Aug  1 22:00:00 2002\n{MESSAGE}").into()),
    ] {
        let extraction = extract_bytes(name, bytes);
        assert_phrases(
            &extraction,
            &["full settlement if x=y. From now on"],
            &["offer full", "flags"],
        );
        assert_eq!(extraction.fields.from, ["Ada <ada@firm.example>"]);
        assert_eq!(extraction.fields.to, ["eli@firm.example"]);
        assert_eq!(
            extraction.fields.dates,
            [FileDate { unix_seconds: 1_028_257_200, utc_offset_seconds: -18_000 }]
        );
    }
}

#[test]
fn reads_every_message_of_a_mailbox() {
    let second = "From: bo@firm.example\nContent-Transfer-Encoding: base64\n\nbGllbg==\n";
    let separator = "From a@b Thu Aug  1 22:00:00 2002\n";
    let extraction =
        extract_bytes("a.mbox", [separator, MESSAGE, "\n", separator, second].concat());
    assert_phrases(&extraction, &["settlement", "lien"], &[]);
    assert_eq!(extraction.fields.from.len(), 2);
}

#[test]
fn content_overrides_a_wrong_label() {
    for charset in ["", "; charset=us-ascii", "; charset=utf-8", "; charset=unknown-8bit"] {
        let extraction =
            extract_part(&format!("Content-Type: text/plain{charset}"), b"Le d\xe9lai expire");
        assert_guessed_phrases(&extraction, &["le délai expire"]);
    }
    assert_phrases(
        &extract_part("Content-Type: text/plain; charset=iso-8859-1", "délai".as_bytes()),
        &["délai"],
        &[],
    );
    assert_phrases(
        &extract_part("Content-Type: text/html", b"<meta charset=koi8-r>\xc9\xd3\xcb"),
        &["иск"],
        &[],
    );
    assert_phrases(
        &extract_part("Content-Type: text/plain", LEASE_PDF),
        &["landlord"],
        &["endobj"],
    );
}

#[test]
fn headers_are_decoded_across_encoded_words() {
    let message =
        b"Subject: =?UTF-8?Q?cr=C3?=\n =?utf-8?B?qWFuY2U=?= due\nTo: Ren\xe9e <r@firm.example>\n\n";
    assert_guessed_phrases(&extract_bytes("a.eml", message), &["créance due", "renée"]);
}

#[test]
fn only_a_whole_line_is_a_boundary() {
    let message = "Content-Type: multipart/mixed; boundary=end\n\n--end\n\nthe term--ending soon\n--endorsed here\n--end--\n";
    assert_phrases(&extract_bytes("a.eml", message), &["term ending soon endorsed here"], &[]);
}

#[test]
fn decodes_calendars_and_uuencoded_files() {
    let calendar =
        b"BEGIN:VCALENDAR\r\nSUMMARY:Voir d\r\n ire\\nwith Zo\xc3\r\n \xab\r\nEND:VCALENDAR\r\n";
    assert_phrases(
        &extract_part("Content-Type: text/calendar", calendar),
        &["voir dire with zoë"],
        &[],
    );
    let message = "Subject: a\n\nbefore\nbegin 600 b.txt\n(=&%X(&QI96X`\n`\nend\nafter\n";
    for line_end in ["\n", "\r\n"] {
        assert_phrases(
            &extract_bytes("a.eml", message.replace('\n', line_end)),
            &["before", "tax lien", "after"],
            &[],
        );
    }
}

#[test]
fn reports_parts_that_cannot_be_read() {
    assert_warns(&extract_part("Content-Type: application/pkcs7-mime", b"secret"), "encrypted");
    let extraction = extract_part("Content-Type: application/ms-tnef; name=winmail.dat", &[1; 99]);
    assert_warns(&extraction, "attachment \"winmail.dat\": the file type is not supported");
}

#[test]
fn reads_an_outlook_message_with_nested_attachments() {
    let encode = |text: &str| text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let submission_time =
        [&[0; 32][..], &[0x40, 0, 0x39, 0, 0, 0, 0, 0], &116_444_736_600_000_000_u64.to_le_bytes()]
            .concat();
    let file = build_compound_file(&[
        ("__properties_version1.0", submission_time),
        ("__substg1.0_0037001F", encode("Closing binder")),
        ("__substg1.0_0C1A001F", encode("Zoë")),
        ("__substg1.0_10090102", compressed_rtf::compress_rtf(r"{\rtf1 Funds are wired}").unwrap()),
        ("__recip_version1.0_#00000000/__substg1.0_39FE001E", b"eli@firm.example".to_vec()),
        ("__attach_version1.0_#00000000/__substg1.0_37010102", LEASE_PDF.to_vec()),
        ("__attach_version1.0_#00000001/__substg1.0_3701000D/__properties_version1.0", vec![0; 24]),
        (
            "__attach_version1.0_#00000001/__substg1.0_3701000D/__substg1.0_1000001F",
            encode("forwarded payoff"),
        ),
    ]);
    let extraction = extract_bytes("unnamed", file);
    assert_phrases(
        &extraction,
        &["closing binder", "funds are wired", "landlord", "forwarded payoff"],
        &[],
    );
    assert_eq!(extraction.fields.from, ["Zoë"]);
    assert_eq!(extraction.fields.to, ["eli@firm.example"]);
    assert_eq!(extraction.fields.dates[0].unix_seconds, 60);
}

#[test]
fn typed_memo_keeps_its_heading_lines() {
    let memo = "Received: March 3\nClient: Ostrel Bank\n\nCall back.";
    assert_phrases(&extract_bytes("memo", memo), &["march 3", "ostrel bank", "call back"], &[]);
}

#[test]
fn obsolete_dates_are_read_and_leave_the_next_header() {
    const NOON: i64 = 1_028_203_200;
    for (header, utc_offset_hours) in [
        ("Date: Thu, 1 Aug 2002 12:00:00 Z", 0),
        ("Date: Thu, 1 Aug 2002 12:00:00 UT", 0),
        ("Date: 1 Aug 02 12:00 PDT", -7),
        ("Date: Thu, Aug 01 2002 12:00:00 +0200 (MET DST)", 2),
        ("Date: Thu Aug  1 12:00:00 EDT 2002", -4),
        ("DATE: Thursday, 01-Aug-02\n 12:00:00", 0),
        ("Date: 2002-08-01T12:00:00.5-03:00", -3),
        ("Date: 01.08.2002 12:00 GMT+1", 1),
        ("Sent: Thursday, August 1st, 2002 at 12:00 PM", 0),
        ("Received: by relay; Thu, 1 Aug 2002 12:00:00 UT", 0),
    ] {
        let fields =
            extract_bytes("a.eml", format!("{header}\nTo: bo@firm.example\n\nText")).fields;
        let utc_offset_seconds = utc_offset_hours * 3600;
        let unix_seconds = NOON - i64::from(utc_offset_seconds);
        assert_eq!(fields.dates, [FileDate { unix_seconds, utc_offset_seconds }], "{header}");
        assert_eq!(fields.to, ["bo@firm.example"], "{header}");
    }
    for date in ["8/1/2002 12:00", "mar., 4 avr. 2002 12:00", "31 Feb 2002"] {
        let extraction = extract_bytes("a.eml", format!("Date: {date}\n\nText"));
        assert_warns(&extraction, date);
        assert_eq!(extraction.fields.dates, []);
    }
}

#[test]
fn exchange_names_get_the_smtp_address_of_the_same_person() {
    let file = build_compound_file(&[
        ("__properties_version1.0", vec![0; 32]),
        ("__substg1.0_0C1A001E", b"Ada".to_vec()),
        ("__substg1.0_0C1F001E", b"/O=FIRM/CN=A1".to_vec()),
        ("__substg1.0_3FF8001E", b"Clerk".to_vec()),
        ("__substg1.0_5D0A001E", b"clerk@firm.example".to_vec()),
        ("__substg1.0_3FFA001E", b"Ada".to_vec()),
        ("__substg1.0_5D0B001E", b"ada@firm.example".to_vec()),
    ]);
    assert_eq!(extract_bytes("a.msg", file).fields.from, ["Ada <ada@firm.example>"]);
}

#[test]
fn uncompressed_rtf_body_is_read_whatever_size_it_states() {
    let rtf = br"{\rtf1 The indemnity is capped}";
    let size = (rtf.len() as u32 + 12).to_le_bytes();
    let file = build_compound_file(&[
        ("__properties_version1.0", vec![0; 32]),
        ("__substg1.0_10090102", [&size[..], &size, b"MELA", &[0; 4], rtf].concat()),
    ]);
    assert_phrases(&extract_bytes("a.msg", file), &["indemnity is capped"], &[]);
}
