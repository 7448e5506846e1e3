//! Messages as chat programs export them in JSON, XML and CSV.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::helpers::{LEASE_PDF, assert_phrases, assert_warns, extract_bytes};

#[test]
fn utf8_that_is_escaped_bytewise_is_decoded() {
    let text = "Die Kündigung. Don’t tell Пётр";
    let escaped = String::from_iter(text.bytes().map(|byte| format!("\\u{byte:04x}")));
    let extraction =
        extract_bytes("a.json", format!(r#"{{"a": "{escaped}", "b": "Gr\u00f6\u00dfe"}}"#));
    assert_phrases(&extraction, &[text, "Größe"], &[]);
    assert!(extraction.text[..extraction.readable_bytes].contains(text));
}

#[test]
fn a_lone_surrogate_hides_no_letters() {
    let json = r#"{"text": ["\u0434\u0430\ud83d ", {"type": "bold", "text": "wire"}, " it"]}"#;
    assert_phrases(&extract_bytes("a.json", json), &["да wire it"], &[]);
}

#[test]
fn formatted_runs_are_joined() {
    for runs in [
        r#"["Please ", {"type": "bold", "text": "destroy"}, " the ledger"]"#,
        r#"["Please des", {"type": "bold", "text": "troy"}, " the ledger"]"#,
        r#"[{"type": "text", "text": "Please "}, {"type": "emoji", "name": "fire"},
            {"type": "text", "text": "destroy", "style": {"bold": true}}, {"text": " the ledger"}]"#,
        r#"[{"textRun": {"content": "Please "}}, {"textRun": {"content": "destroy the ledger"}}]"#,
        r#"[{"value": "Please "}, {"type": "strong", "children": [{"value": "destroy"}]}, {"value": " the ledger"}]"#,
    ] {
        let lines = format!("{{\"id\": 1}}\n{{\"id\": 2, \"text\": {runs}}}\n");
        for prefix in ["", "// exported\n", "var chat = "] {
            let extraction = extract_bytes("a.jsonl", format!("{prefix}{lines}"));
            assert_phrases(&extraction, &["please destroy the ledger"], &[]);
        }
    }
}

#[test]
fn messages_and_items_are_not_joined() {
    let json = r#"{"messages": [{"from": "Ida", "text": "Please "}, {"from": "Eli", "text": "destroy"}],
        "answers": [{"text": "yes"}, {"text": "no"}]}"#;
    assert_phrases(&extract_bytes("a.json", json), &[], &["please destroy", "yesno"]);
}

#[test]
fn html_inside_a_value_breaks_no_phrase() {
    let html = r#"<p>Please <span class="x">des</span>troy<br/>the&nbsp;ledger</p>"#;
    let escaped = html.replace('&', "&amp;").replace('<', "&lt;").replace('"', "&quot;");
    for (name, content) in [
        ("a.json", serde_json::json!({ "content": html }).to_string().replace('<', "\\u003c")),
        ("a.xml", format!("<chat><message body=\"{escaped}\"/></chat>")),
        ("a.csv", format!("id,body\n1,\"{}\"\n", html.replace('"', "\"\""))),
    ] {
        assert_phrases(&extract_bytes(name, content), &["please destroy the ledger"], &[]);
    }
}

#[test]
fn irregular_character_references_are_decoded() {
    for reference in ["&#55357;&#56832;", "&#xD83D;&#xde00;", "&#55357;", "&#13;", "&#151;"] {
        let xml = format!("<smses><sms body=\"Wire it {reference} tonight\"/></smses>");
        assert_phrases(&extract_bytes("a.xml", xml), &["wire it tonight"], &[]);
    }
}

#[test]
fn base64_attachments_are_read_or_reported() {
    let extract_in_each_format = |bytes: &[u8]| {
        let encoded = BASE64_STANDARD.encode(bytes);
        let lines = encoded.as_bytes().chunks(76).map(|line| str::from_utf8(line).unwrap());
        [
            ("a.xml", format!("<mms><part name=\"a\" data=\"{encoded}\"/></mms>")),
            (
                "a.xml",
                format!("<a>\n <file>\n  {}\n </file></a>", Vec::from_iter(lines).join("\n  ")),
            ),
            ("a.json", format!("{{\"contentBytes\": \"{}\"}}", encoded.replace('/', "\\/"))),
        ]
        .map(|(name, content)| extract_bytes(name, content))
    };
    for extraction in extract_in_each_format(b"BEGIN:VCARD\r\nFN:Harlow Pruitt\r\nEND:VCARD\r\n") {
        assert_phrases(&extraction, &["Harlow Pruitt"], &[]);
    }
    for extraction in extract_in_each_format(LEASE_PDF) {
        assert_phrases(&extraction, &["Indemnification"], &[]);
    }
    let binary = Vec::from_iter((0..20_000_u32).map(|index| (index * 7 % 251) as u8));
    for extraction in extract_in_each_format(&binary) {
        assert_warns(&extraction, "base64 value: the file type is not supported");
    }
    for extraction in extract_in_each_format(&binary[..512]) {
        assert_eq!(extraction.warning, None);
    }
}
