//! Text that begins with headers which a person could type. Its reading as mail only adds to it.

use crate::helpers::{assert_phrases, assert_warns, extract_bytes};

const HEADERS: &str = "From: Eve Moss <eve@firm.example>\nSent: Monday, June 2, 2014 9:00 AM\n\
                       To: Raj Patel\nSubject: Merger\n";
const STORED: &str = "From: kim@firm.example\nTo: eve@firm.example\nDate: 9 Mar 2014 10:00 +0000\n\
                      Message-ID: <1@firm.example>\n\nAgreed.\n";

#[test]
fn typed_headers_keep_the_readings_of_plain_text() {
    for (remainder, phrase) in [
        ("Cc: Joan\nAlvarez\n\nPlease sign.\n", "Joan Alvarez"),
        ("We start at\n11:15 with the due\ndiligence report.\n", "due diligence"),
        ("Note: it needs an arbi-\ntration clause.\n", "an arbi-tration clause"),
        ("Re: the co\x1eowner\n\nPlease sign.\n", "co-owner"),
        ("Cc: Smith&nbsp;Jones\n\nPlease sign.\n", "Smith Jones"),
        ("\nPlease sign.\n", "Merger Please sign"),
    ] {
        for name in ["memo.txt", "memo"] {
            let text = format!("{HEADERS}{remainder}");
            let extraction = extract_bytes(name, text.clone());
            assert_phrases(&extraction, &[phrase], &[]);
            assert!(extraction.text.starts_with(HEADERS), "{extraction:?}");
            assert_eq!(extraction.fields.from, ["Eve Moss <eve@firm.example>"], "{text}");
            assert_eq!(extraction.fields.dates.len(), 1, "{text}");
        }
    }
}

#[test]
fn a_quotation_without_an_empty_line_supplies_no_fields() {
    let expected = extract_bytes("a.txt", HEADERS).fields;
    for quotation in [
        "Yes.\n-----Original Message-----\nFrom: kim@firm.example\nTo: Eve\n\nAgreed.\n",
        "Yes.\n-----Forwarded Message-----\nTo: Eve\nFrom: kim@firm.example\n\nAgreed.\n",
        "From: kim@firm.example\nTo: Eve\n\nAgreed.\n",
        &format!("Kim wrote:\n{STORED}"),
    ] {
        let extraction = extract_bytes("a.txt", format!("{HEADERS}{quotation}"));
        assert_phrases(&extraction, &["kim@firm.example", "Agreed"], &[]);
        assert_eq!(extraction.fields, expected, "{quotation}");
    }
}

#[test]
fn a_cover_sheet_without_an_empty_line_does_not_hide_the_date() {
    let message_date = extract_bytes("a.txt", STORED).fields.dates[0];
    for cover in ["Date: 2 Feb 2023\nBox 7\n  of 9\n", "From: Clerk\nDate: 2 Feb 2023\nBox 7\n"] {
        let extraction = extract_bytes("a.txt", format!("{cover}{STORED}"));
        assert_phrases(&extraction, &["Box 7", "Agreed"], &[]);
        let dates = extraction.fields.list_own_dates(&extraction.members);
        assert!(dates.len() == 2 && dates.contains(&message_date), "{extraction:?}");
        assert_eq!(extraction.fields.from.last().unwrap(), "kim@firm.example");
    }
}

#[test]
fn an_ambiguous_date_of_sending_gives_a_warning() {
    let text = HEADERS.replace("Monday, June 2, 2014", "6/2/2014");
    assert_warns(&extract_bytes("a.txt", text), "invalid or ambiguous");
}

#[test]
fn an_outlook_text_without_an_address_has_its_fields() {
    let fields = extract_bytes("a.txt", HEADERS.replace(" <eve@firm.example>", "")).fields;
    assert_eq!([fields.from, fields.to], [["Eve Moss"], ["Raj Patel"]]);
    assert_eq!(fields.dates.len(), 1);
}

#[test]
fn an_outlook_text_below_a_cover_sheet_has_its_fields() {
    let message = HEADERS.replace(" <eve@firm.example>", "") + "\nPlease sign.\n";
    let expected = extract_bytes("a.txt", message.clone()).fields;
    for cover in ["", "COVER SHEET\nBox 7\n", "Produced under seal.\n\x0c"] {
        for name in ["a.txt", "a"] {
            let extraction = extract_bytes(name, format!("{cover}{message}"));
            assert_eq!(extraction.fields, expected, "{name} {cover:?}");
        }
    }
    let reply = extract_bytes("a.txt", format!("Agreed.\n\n{message}"));
    assert!(reply.fields.from.is_empty());
    assert_warns(&reply, "read as a quotation");
}

#[test]
fn an_outlook_text_on_a_new_page_has_its_fields_unless_it_may_be_quoted() {
    let build_text = |date| {
        let second = HEADERS.replace("Eve Moss", "Kim Lee").replace("Monday, June 2", date);
        format!("{HEADERS}\nPlease sign.\n\x0c{second}\nAgreed.\n")
    };
    let later = extract_bytes("a.txt", build_text("Tuesday, June 3"));
    assert_eq!((later.fields.from.len(), later.fields.dates.len()), (2, 2), "{later:?}");
    let earlier = extract_bytes("a.txt", build_text("Sunday, June 1"));
    assert_eq!(earlier.fields.from, ["Eve Moss <eve@firm.example>"]);
    assert_warns(&earlier, "read as a quotation");
}
