//! Messages and mailboxes with stray lines, and address lists with wrong commas.

use crate::helpers::{assert_phrases, assert_warns, extract_bytes};

const ENVELOPE: &str = "From bo@firm.example Thu Aug  1 22:00:00 2002\n";
const MESSAGE: &str = "From: bo@firm.example\nDate: 1 Aug 2002 22:00 +0000\n\
    Content-Transfer-Encoding: base64\n\nbGllbg==\n\n";

#[test]
fn lines_before_the_headers_hide_nothing() {
    for (leading, expected) in [
        ("Exported by Ostrel\n", "exported by ostrel"),
        ("Exhibit 12\n\n-----\n", "exhibit 12"),
        ("Custodian: Ostrel\n\n", "custodian ostrel"),
        (&format!(">{ENVELOPE}"), "lien"),
    ] {
        for name in ["a.eml", "a.txt", "1734"] {
            let extraction = extract_bytes(name, format!("{leading}{MESSAGE}"));
            assert_phrases(&extraction, &["lien", expected], &[]);
            assert_eq!(extraction.fields.from, ["bo@firm.example"], "{leading} {name}");
            assert_eq!(extraction.fields.dates.len(), 1);
        }
    }
    let obsolete = extract_bytes("a.eml", "From : bo@firm.example\nTo: ada\n\nText");
    assert_eq!(obsolete.fields.from, ["bo@firm.example"]);
    assert_warns(&extract_bytes("a.eml", "Dear Bo,\nbGllbg==\n"), "no headers");
}

#[test]
fn every_form_of_envelope_separates_messages() {
    let first = "From: ada@firm.example\nMessage-ID: <1>\n\nrent\n\n";
    let separators = [
        format!("{ENVELOPE}>{ENVELOPE}"),
        format!("{ENVELOPE}\n"),
        format!("{ENVELOPE}Exported by Ostrel\n"),
        "From bo@firm.example Thu Aug  1 2002\n".to_owned(),
        "From bo@firm.example 2002-08-01\n".to_owned(),
    ];
    let mut files = Vec::from_iter(separators.map(|line| format!("{line}{first}{line}{MESSAGE}")));
    files.push(format!("{first}{ENVELOPE}{MESSAGE}"));
    for file in files {
        for line_end in ["\n", "\r\n"] {
            let extraction = extract_bytes("Inbox", file.replace('\n', line_end));
            assert_phrases(&extraction, &["rent", "lien"], &[]);
            assert_eq!(extraction.fields.from, ["ada@firm.example", "bo@firm.example"], "{file}");
            assert_eq!(extraction.members.len(), 2, "{file}");
        }
    }
}

#[test]
fn an_attached_mailbox_does_not_split_its_message() {
    let message = format!(
        "From: ada@firm.example\nContent-Type: multipart/mixed; boundary=b\n\n--b\n\
         Content-Type: application/mbox\n\n{ENVELOPE}{MESSAGE}--b\n\
         Content-Transfer-Encoding: base64\n\ncmVudA==\n--b--\n"
    );
    assert_phrases(&extract_bytes("a.eml", message), &["lien", "rent"], &[]);
}

#[test]
fn typed_lines_that_resemble_headers_are_indexed() {
    let heading = "To: Bo\nFrom: Ada\nDate: 1 August 2002\nMatter: Ostrel Bank\n\nCall back.\n";
    for first_line in ["From the office of Judge Amsel", "From Amsel", "7"] {
        let memo = format!("{first_line}\n{heading}");
        let message = format!("MIME-Version: 1.0\n\n{memo}");
        let mailbox = format!("{ENVELOPE}{message}");
        for (name, file) in
            [("a.txt", &memo), ("memo", &memo), ("a.eml", &message), ("a.mbox", &mailbox)]
        {
            let expected = [first_line, "matter ostrel bank", "1 August 2002", "call back"];
            assert_phrases(&extract_bytes(name, file), &expected, &[]);
        }
    }
    let mailbox = format!("{ENVELOPE}To: bo\n\nFrom 9:15 in court\nWitness: Amsel\n\nBye\n");
    assert_phrases(&extract_bytes("a.mbox", mailbox), &["15 in court witness amsel"], &[]);
    let part = "Content-Type: multipart/mixed; boundary=b\nX-Mailer: zmail\n\n--b\n\
        Content-Type: text/plain\nDear Bo,\nWitness: Amsel\n\nBye\n--b--\n";
    assert_phrases(&extract_bytes("a.eml", part), &["dear bo witness amsel"], &["zmail", "plain"]);
}

#[test]
fn mailboxes_are_found_whatever_their_commas() {
    for (value, expected) in [
        ("Bo <bo@a.example> Eli <eli@b.example>", ["Bo <bo@a.example>", "Eli <eli@b.example>"]),
        ("bo@a.example\n eli@b.example", ["bo@a.example", "eli@b.example"]),
        (
            "Amsel, Bo <bo@a.example>, Roth, Eli <eli@b.example>",
            ["Amsel, Bo <bo@a.example>", "Roth, Eli <eli@b.example>"],
        ),
        (
            "Amsel, =?utf-8?q?Zo=C3=AB?= <z@a.example>; Roth, Eli",
            ["Amsel, Zoë <z@a.example>", "Roth, Eli"],
        ),
    ] {
        let recipients = extract_bytes("a.eml", format!("Cc: {value}\n\nText")).fields.to;
        for mailbox in expected {
            assert!(recipients.iter().any(|other| other == mailbox), "{mailbox}: {recipients:?}");
        }
    }
    let message = "To: \"Amsel, Bo (bo@a.example)\" <bo@a.example>, eli@b.example (Eli)\n\nText";
    assert_eq!(extract_bytes("a.eml", message).fields.to.len(), 2);
}
