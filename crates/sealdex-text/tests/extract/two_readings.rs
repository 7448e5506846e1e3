//! Lines that can be read in two ways: before the headers of a message, and in a table.

use crate::helpers::{assert_warns, extract_bytes};

fn format_message(sender: &str, day: u8, body: &str) -> String {
    format!(
        "From: {sender}@firm.example\nTo: ann@firm.example\nDate: {day} Mar 2014 10:00 +0000\n\
         Message-ID: <{day}@firm.example>\n\n{body}\n"
    )
}

#[test]
fn an_exported_message_keeps_its_fields_after_a_colon() {
    let message = format_message("bob", 9, "Agreed.");
    for leading in [
        format_message("eli", 4, "Attached are the drafts:\n"),
        format_message("eli", 4, "Please see these two changes:\n"),
        format_message("eli", 20, "Attached are the drafts:\n\x0c"),
        format_message("eli", 20, "Thanks.\n\nDocument ACME0002 (native):"),
        "Custodian: Ann Lee\nOriginal Path:\n\n".to_owned(),
        "Custodian: Ann Lee\nAll Other Custodians:\n\n".to_owned(),
    ] {
        let extraction = extract_bytes("a.txt", format!("{leading}{message}"));
        let senders = &extraction.fields.from;
        assert!(senders.contains(&"bob@firm.example".into()), "{leading}: {extraction:?}");
        assert_eq!(extraction.fields.dates.len(), senders.len(), "{leading}");
        assert_eq!(extraction.warning, None, "{leading}");
    }
}

#[test]
fn a_message_that_may_be_a_quotation_gives_a_warning() {
    let message = format_message("bob", 9, "Agreed.");
    for leading in [format_message("eli", 20, "Oto jej wiadomość:"), "For the file again:\n".into()]
    {
        let extraction = extract_bytes("a.txt", format!("{leading}{message}"));
        assert!(!extraction.fields.from.contains(&"bob@firm.example".into()), "{leading}");
        assert_warns(&extraction, "read as a quotation");
    }
    let reply = format_message("eli", 20, "On Sunday, Bob wrote:") + &message;
    assert_eq!(extract_bytes("a.txt", reply).warning, None);
}

#[test]
fn a_record_that_resembles_a_sentence_has_its_fields() {
    let first = extract_bytes("a.csv", "item,hours,rate\r\nDeposit $700,110,250\r\n").text;
    assert!(first.contains("$700, 110, 250") && !first.contains("700,110"), "{first}");
    for line in ["Deposit $700,110,250", "Deposit $700,110,250 net"] {
        let later = extract_bytes("a.csv", format!("item,hours,rate\nFee,2,90\n{line}\n")).text;
        assert!(later.contains("$700, 110, 250") && later.contains("$700,110,250"), "{later}");
    }
}
