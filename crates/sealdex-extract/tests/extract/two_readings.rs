//! Lines that can be read in two ways: before the headers of a message, and in a table.

use crate::helpers::{assert_phrases, assert_warns, extract_bytes};

const ENVELOPE: &str = "From bob@firm.example Sun Mar  9 10:00:00 2014\n";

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
    let (displayed, alternative) = first.split_once("$700, 110, 250").expect("fields are separate");
    assert!(!displayed.contains("700,110") && alternative.contains("$700,110,250"), "{first}");
    let record = extract_bytes("a.csv", "item,hours,rate\r\nDeposit,$700,110\r\n").text;
    assert!(record.contains("$700, 110") && !record.contains("700,110"), "{record}");
    for line in ["Deposit $700,110,250", "Deposit $700,110,250 net"] {
        let later = extract_bytes("a.csv", format!("item,hours,rate\nFee,2,90\n{line}\n")).text;
        assert!(later.contains("$700, 110, 250") && later.contains("$700,110,250"), "{later}");
    }
}

#[test]
fn an_amount_after_a_first_line_with_commas_is_kept() {
    for (text, amount) in [
        ("a@x.example,b@x.example,c@x.example\n\nWe settle for $1,250,375\nif so.\n", "$1,250,375"),
        ("item,debit,credit\n$1,250,375\n", "$1,250,375"),
        ("item,debit,credit\nTotal,$48,000\n", "$48,000"),
    ] {
        let extracted = extract_bytes("a.txt", text).text;
        assert!(extracted.contains(amount), "{extracted}");
    }
}

#[test]
fn a_heading_that_names_an_original_or_forwarded_message_keeps_its_fields() {
    let message = format_message("bob", 9, "Agreed.");
    for heading in
        ["Original Message 2 of 20:", "Original message source:", "Forwarded mail, from Inbox:"]
    {
        for leading in
            [format!("{heading}\n"), format_message("eli", 20, &format!("Thanks.\n\n{heading}"))]
        {
            let senders = extract_bytes("a.txt", format!("{leading}\n{message}")).fields.from;
            assert!(senders.contains(&"bob@firm.example".into()), "{leading}");
        }
    }
    let export = format_message("eli", 4, "The following messages were exported:") + &message;
    assert_eq!(extract_bytes("a.txt", export).fields.from.len(), 2);
}

#[test]
fn a_message_directly_after_a_form_feed_has_its_fields() {
    let (first, message) = (format_message("eli", 20, "Thanks."), format_message("bob", 9, "Yes."));
    for leading in ["", "Cover sheet\n", &first, first.trim_end(), &format!("{first}\n\x0c")] {
        let extraction = extract_bytes("a.txt", format!("{leading}\x0c{message}"));
        let senders = &extraction.fields.from;
        assert!(senders.contains(&"bob@firm.example".into()), "{leading}: {extraction:?}");
        assert_eq!(extraction.fields.dates.len(), senders.len(), "{leading}");
    }
}

#[test]
fn a_time_that_ends_a_transcript_line_is_part_of_its_phrases() {
    let extract_transcript = |lines: &[&str]| {
        let lines = lines.iter().cycle().zip(1..10);
        let text = String::from_iter(lines.map(|(line, number)| format!("{number}  {line}\n")));
        extract_bytes("a.txt", text)
    };
    let spoken = extract_transcript(&["Q. When?", "A. It came at 10:42:15", "in the evening."]);
    assert_phrases(&spoken, &["10:42:15 in the evening"], &["at in the evening"]);
    let sparse = extract_transcript(&["Q. Which?", "A. The call 10:42:15", "of the evening."]);
    assert_phrases(&sparse, &["10:42:15 of the evening", "call of the evening"], &[]);
    let dense = extract_transcript(&["and one came at 10:42:15"]);
    assert_phrases(&dense, &["10:42:15 and one", "at and one"], &[]);
}

#[test]
fn a_sparse_timestamp_after_a_preposition_does_not_break_a_phrase() {
    let text = "1 A. We drove to 10:14:15\n2 the warehouse.\n3 Q. Who was 10:14:20\n\
                4 present then?\n5 A. My lawyer. 10:14:25\n";
    assert_phrases(&extract_bytes("a.txt", text), &["drove to the warehouse", "was present"], &[]);
}

#[test]
fn a_forwarding_banner_with_a_date_or_a_reference_introduces_a_quotation() {
    let message = format_message("bob", 9, "Agreed.");
    for (banner, is_ambiguous) in [
        ("Forwarded from Human Resources:", false),
        ("Forwarded message of March 9, 2014:", true),
        ("Forwarded at 10:42:", true),
        ("-----Original Message-----\n\x0c", true),
        ("Forwarded message about INV-20431:", true),
        ("Forwarded from my inbox:", true),
    ] {
        let extraction = extract_bytes("a.txt", format_message("eli", 20, banner) + &message);
        assert!(!extraction.fields.from.contains(&"bob@firm.example".into()), "{banner}");
        assert_eq!(extraction.warning.is_some(), is_ambiguous, "{banner}");
    }
}

#[test]
fn a_date_or_subject_of_a_cover_sheet_does_not_hide_the_message() {
    let message = format_message("bob", 9, "Agreed.");
    let expected = extract_bytes("a.txt", message.clone()).fields;
    for cover in [
        "Cover\nDate: 1 Jan 2024\nPage one\n\x0c",
        "Cover\n\x0cSubject: production\n\n",
        "Date: 1 Jan 2024\nSubject: production\n\n",
    ] {
        let fields = extract_bytes("a.txt", format!("{cover}{message}")).fields;
        let cover_dates = extract_bytes("a.eml", cover).fields.dates;
        assert_eq!(cover_dates.len(), cover.matches("Date:").count(), "{cover}");
        assert_eq!(fields.from, expected.from, "{cover}");
        assert_eq!(fields.dates, [cover_dates, expected.dates.clone()].concat(), "{cover}");
    }
    let memo = extract_bytes("a.txt", format!("Date: 1 Jan 2024\n\nBob wrote:\n{message}")).fields;
    assert!(memo.from.is_empty() && memo.dates.len() == 1, "{memo:?}");
}

#[test]
fn a_lone_timestamp_does_not_break_a_phrase() {
    for verb in ["parked at", "entered"] {
        let text = format!(
            "1 A. We {verb} 10:14:15\n2 the warehouse.\n3 Q. Who was there?\n4 A. Nobody.\n"
        );
        let phrases = ["", " 10:14:15"].map(|time| format!("{verb}{time} the warehouse"));
        assert_phrases(&extract_bytes("a.txt", text), &[&phrases[0], &phrases[1]], &[]);
    }
}

#[test]
fn an_addressed_cover_sheet_and_its_message_both_have_their_fields() {
    let message = format_message("bob", 9, "Agreed.");
    for cover in
        ["Cover\nTo: Counsel\n\nPage one\n", "From: Clerk\nTo: Counsel\nSubject: Box 4\n\n"]
    {
        let extract_after = |text: &str| extract_bytes("a.txt", format!("{cover}{text}{message}"));
        let extraction = extract_after("\x0c");
        assert_phrases(&extraction, &["Counsel", "Agreed"], &[]);
        assert_eq!(extraction.fields.to, ["Counsel", "ann@firm.example"], "{cover}");
        assert_eq!(extraction.fields.from.last().unwrap(), "bob@firm.example", "{cover}");
        assert_eq!(extraction.fields.dates.len(), 1, "{cover}");
        for (text, is_ambiguous) in [("Bob wrote:\n", false), ("For the file.\n\n", true)] {
            let extraction = extract_after(text);
            assert_eq!(extraction.fields.to, ["Counsel"], "{cover}{text}");
            assert_eq!(extraction.warning.is_some(), is_ambiguous, "{cover}{text}");
        }
    }
}

#[test]
fn an_irregular_line_does_not_end_the_headers_of_a_message() {
    let message = "Date: 9 Mar 2014 10:00 +0000\nSubject: =?utf-8?q?=C3=9Cbernahme?= of the\nwarehouse\n\
                   From: bob@firm.example\nMessage-ID: <1@firm.example>\n\nAgreed.\n";
    let mailbox = format!("{ENVELOPE}{message}");
    for (name, file) in [("a.mbox", &*mailbox), ("a.eml", &mailbox), ("a.txt", message)] {
        let extraction = extract_bytes(name, file);
        assert_phrases(&extraction, &["Übernahme"], &[]);
        assert_eq!((extraction.fields.dates.len(), extraction.fields.from.len()), (1, 1), "{name}");
    }
}

#[test]
fn a_note_keeps_its_date_and_gains_no_fields_from_its_quotation() {
    let note = "Date: 5 May 2021\nSubject: notes\n\nHe would settle. His email is below.\n\n";
    let expected = extract_bytes("a.eml", note).fields;
    let text = note.to_owned() + &format_message("bob", 9, "Agreed.");
    for (name, file) in [("a.mbox", format!("{ENVELOPE}{text}")), ("a.txt", text)] {
        let fields = extract_bytes(name, file).fields;
        let envelope_sender = ENVELOPE.split(' ').nth(1).filter(|_| name == "a.mbox");
        assert_eq!(fields.from, Vec::from_iter(envelope_sender), "{name}");
        assert_eq!(fields.dates, expected.dates, "{name}");
    }
}

#[test]
fn a_message_that_was_saved_as_text_has_its_fields() {
    for headers in [
        "From:\tbob@firm.example\nSent:\tSunday, March 9, 2014 10:00 AM\nTo:\tAnn\nSubject:\tLease\n",
        "From: bob@firm.example\nRe Lease\nTo: Ann\nDate: 9 Mar 2014\nMessage-ID: <1@firm.example>\n",
    ] {
        let extraction = extract_bytes("a.txt", format!("{headers}\nAgreed.\n"));
        assert_phrases(&extraction, &["Lease", "2014", "Agreed"], &[]);
        let fields = extraction.fields;
        assert_eq!([fields.from, fields.to], [["bob@firm.example"], ["Ann"]], "{headers}");
        assert_eq!(fields.dates.len(), 1, "{headers}");
    }
}

#[test]
fn a_phrase_continues_after_each_form_of_timestamp_and_line_number() {
    let lines = ["Q. Where?", "A. We drove to", "the warehouse.", "Q. When?", "A. Later."];
    for form in [
        "# 10:14:15  $",
        "#  [10:14] $",
        "[10:14:15] #  $",
        "#  $ (10:14:15)",
        "#  $   10:14 a.m.",
        "#. $",
        "#: $",
    ] {
        let text = String::from_iter(lines.iter().zip(1..).map(|(line, number)| {
            form.replace('#', &number.to_string()).replace('$', line) + "\n"
        }));
        assert_phrases(&extract_bytes("a.txt", text), &["drove to the warehouse"], &[]);
    }
    let list = "1. the first lease\n2. the second lease\n3. the third lease\n";
    assert_phrases(&extract_bytes("a.txt", list), &[], &["lease the second"]);
}

#[test]
fn a_spoken_time_is_kept_at_the_end_of_a_line_that_has_no_timestamps() {
    for (form, first, second, phrase) in [
        ("#  $   09:12:40", "A. It rang at", "11:45 that day.", "rang at 11:45 that day"),
        ("# 09:12:40  $", "A. It rang at 11:45:10", "that day.", "rang at 11:45:10 that day"),
    ] {
        let lines = ["Q. When?", first, second, "Q. Who called?", "A. Nobody."];
        let text = String::from_iter(lines.iter().zip(1..).map(|(line, number)| {
            form.replace('#', &number.to_string()).replace('$', line) + "\n"
        }));
        assert_phrases(&extract_bytes("a.txt", text), &[phrase], &[]);
    }
}
