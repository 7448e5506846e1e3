//! Content that only resembles a header, a footnote, a record or an exported message.

use sealdex_extract::ExtractOptions;
use sealdex_text::DocumentDate;

use crate::helpers::{
    assert_guessed_phrases, assert_phrases, assert_warns, build_compound_file, build_zip,
    contains_phrase, extract_bytes, extract_with_options,
};
use crate::pdf::extract_pages;

const OUTER: &str =
    "Message-ID: <2@firm.example>\nFrom: ada@firm.example\nDate: 7 Mar 2031 10:00 +0000\n\n";
const QUOTED: &str =
    "Message-ID: <1@rival.example>\nFrom: eve@rival.example\nDate: 4 Mar 2014 10:00 +0000\n";

#[test]
fn a_phrase_skips_no_paragraph_at_a_page_number() {
    let first = "The Distributor keeps complete records of all sales in the Territory. ".repeat(4);
    for paragraph in [
        "(a) Defects that are reported within ninety days; and it shall in no event be liable for:",
        "It is never liable for:",
        "There is no limit.",
        "It shall in no event be liable for",
    ] {
        let text = format!("{first}\n\nThe Supplier owes\n\n{paragraph}\n\n7\n\nlost profits.\n");
        let expected = format!("{paragraph} lost profits");
        assert_phrases(&extract_bytes("a.txt", text), &[&expected], &["owes lost"]);
    }
}

#[test]
fn smaller_body_text_continues_on_the_next_page() {
    let draw_paragraph = |size: u32, top: u32, beginning: &str, ending: &str| {
        String::from_iter(["north", "east", "south", "west"].iter().zip(0..).map(
            |(side, index)| {
                let line = format!("{beginning} a fence stands on the {side} side and {ending}");
                format!("BT /F {size} Tf 72 {} Td ({line}) Tj ET\n", top - 14 * index)
            },
        ))
    };
    for size in [11, 10] {
        let first = draw_paragraph(12, 256, "Here", "it is high.")
            + &draw_paragraph(12, 200, "Here", "it is white.")
            + &draw_paragraph(size, 118, "There", "is held in");
        let second = draw_paragraph(size, 700, "trust", "it ends.");
        let expected = ["held in trust", "is white there"];
        assert_phrases(&extract_pages(&[&first, &second]), &expected, &["white trust"]);
    }
}

#[test]
fn a_forwarded_message_supplies_no_fields_in_any_language() {
    for line in [
        "See the email below:",
        "Begin forwarded message:",
        "-----Original Message-----",
        "-------- Forwarded Message --------",
        "-----Ursprüngliche Nachricht-----",
        "Am 04.03.2014 um 10:00 schrieb Eve:",
        "Voici le courriel reçu hier :",
        "Oto jej wiadomość:",
        "以下のメールをご覧ください：",
    ] {
        for (leading, expected) in [(OUTER, &["ada@firm.example"][..]), ("Note\n\n", &[])] {
            let fields = extract_bytes("a.txt", format!("{leading}{line}\n{QUOTED}\nRent")).fields;
            assert_eq!(fields.from, expected, "{line}");
            assert_eq!(fields.dates.len(), expected.len(), "{line}");
        }
    }
    for line in ["Nachricht 2 von 20:", "Next message:", "Exported from the mail server:", "-----"]
    {
        let fields = extract_bytes("a.txt", format!("{OUTER}Hi\n{line}\n{QUOTED}\nRent")).fields;
        assert_eq!(fields.from.len(), 2, "{line}");
    }
}

#[test]
fn an_attachment_of_a_quoted_message_is_read_once() {
    let file = format!(
        "{OUTER}Hi\n\nFrom eve@rival.example Thu Aug  1 22:00:00 2002\n{QUOTED}\
         Content-Type: multipart/mixed; boundary=b\n\n--b\nContent-Type: text/plain; name=a.txt\n\
         Content-Transfer-Encoding: base64\n\nZWFzZW1lbnQ=\n--b--\n"
    );
    for name in ["a.eml", "1734"] {
        assert_eq!(extract_bytes(name, &file).text.matches("easement").count(), 1, "{name}");
    }
    let archive = build_zip(&[("a.eml", &file), ("b.eml", &file)]);
    assert_eq!(extract_bytes("a.zip", archive).text.matches("easement").count(), 2);
}

#[test]
fn the_symbol_font_ends_with_its_run() {
    let run = "<r><rPr><rFonts ascii='Symbol'/></rPr><t>a</t></r>";
    let members = [
        ("word/document.xml", format!("<document><p>{run}</p></document>")),
        ("word/charts/chart1.xml", "<chartSpace><v>Royalties</v></chartSpace>".to_owned()),
    ];
    assert_phrases(&extract_bytes("a.docx", build_zip(&members)), &["α", "royalties"], &[]);
}

#[test]
fn other_readings_do_not_displace_the_text() {
    let rows = String::from_iter((0..100).map(|index| format!("row {index} of Smith &amp; Co\n")));
    let last = "final settlement reached";
    let archive = build_zip(&[("a.txt", rows.as_str()), ("b.txt", last)]);
    let options = ExtractOptions { max_text_bytes: rows.len() + 100, ..ExtractOptions::default() };
    let extraction = extract_with_options("a.zip", &archive, &options);
    assert_phrases(&extraction, &[last, "row 99 of smith co"], &[]);

    // Two other readings of each row exceed their own limit, but take nothing from the text.
    let rows = rows.replace(" of ", " of \x1b[1m").replace("Co", "C\x1b[0mo");
    let archive = build_zip(&[("a.txt", rows.as_str()), ("b.txt", last)]);
    let extraction = extract_with_options("a.zip", &archive, &options);
    assert!(contains_phrase(&extraction, last), "{extraction:?}");
    assert_warns(&extraction, "only in the first");
}

#[test]
fn an_amount_after_a_list_with_commas_stays_whole() {
    let memo = "Copies to ann,bob,carl\n\nWe will settle for $1,250,000 if they sign.\n";
    assert_eq!(extract_bytes("a.txt", memo).text, memo);
    let ledger = extract_bytes("a.csv", "Invoice,Client,Amount\nA1,Acme,$900\nTotal,$48,750\n");
    assert!(ledger.text.contains("$48,750") && ledger.text.contains("$48, 750"), "{ledger:?}");
}

#[test]
fn json_with_comments_has_no_false_words() {
    let file = r#"{ // from C:\tenders
        "url": "http://a.example", /* "a */ "text": "first\nsecond", }"#;
    assert_phrases(&extract_bytes("a.json", file), &["first second", "tenders"], &["nsecond"]);
}

#[test]
fn a_final_capital_with_an_accent_is_no_truncation() {
    assert_guessed_phrases(&extract_bytes("a.txt", b"Signed by JOS\xc9"), &["josé"]);
}

#[test]
fn an_unclosed_title_in_mixed_case_adds_no_markup() {
    assert_phrases(&extract_bytes("a.html", "<Title>Ada<div>lien</div>"), &["lien"], &["div"]);
}

#[test]
fn a_sent_outlook_message_has_its_day_in_the_time_zone_of_the_cluster() {
    // 1970-01-02 01:00 UTC, which was 1 January in New York.
    let ticks = 116_444_736_000_000_000_u64 + 25 * 3600 * 10_000_000;
    let properties = [&[0; 32][..], &[0x40, 0, 0x39, 0, 0, 0, 0, 0], &ticks.to_le_bytes()].concat();
    let file = build_compound_file(&[("__properties_version1.0", properties)]);
    let mut extracted = sealdex_text::ExtractedText::from(extract_bytes("a.msg", file));
    extracted.apply_time_zone(&"America/New_York".parse().unwrap());
    let date = extracted.fields.dates[0];
    let day = DocumentDate::new(date.unix_seconds, date.utc_offset_seconds).to_string();
    assert_eq!(day, "1970-01-01");
}
