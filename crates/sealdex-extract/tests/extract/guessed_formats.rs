//! A format that is only guessed adds to the plain reading.

use crate::helpers::{assert_phrases, extract_bytes};

#[test]
fn text_that_resembles_json_keeps_its_backslashes() {
    let text = r#"[CAUTION] "Path": \\files\rent\notice caf\u00e9"#;
    for (name, file) in [("a.log", text.to_owned()), ("a.eml", format!("To: bo\n\n{text}"))] {
        assert_phrases(&extract_bytes(name, file), &["files rent notice", "café"], &[]);
    }
    assert_phrases(&extract_bytes("a", r#"{"a": "due\nrent"} {"b"#), &["due rent"], &["nrent"]);
}

#[test]
fn a_part_that_resembles_markup_keeps_its_character_set() {
    for start in ["<1>", "[\"a\": 1]", "<html>"] {
        for parameter in ["", "; name=notes"] {
            let heading =
                format!("Content-Type: text/plain; charset=koi8-r{parameter}\n\n{start} ");
            let message = [heading.as_bytes(), b"\xc9\xd3\xcb"].concat();
            assert_phrases(&extract_bytes("a.eml", message), &["иск"], &[]);
        }
    }
    let message = "To: bo\n\n<html> is the tag, says <amsel@firm.example>";
    assert_phrases(&extract_bytes("a.eml", message), &["says amsel firm example"], &[]);
}

#[test]
fn text_after_a_pasted_card_is_whole() {
    let text = "BEGIN:VCARD\nFN:Bo\nEND:VCARD\nNote for Amsel: call\nback\n";
    assert_phrases(&extract_bytes("a.txt", text), &["note for amsel call back"], &[]);
}

#[test]
fn the_root_element_decides_the_kind_of_markup() {
    for inner in ["<html><b>a</b></html>", "<svg/>", "<!DOCTYPE html>", "<w:wordDocument/>"] {
        let xml = format!(
            "<?xml version='1.0'?><!-- <html> --><case party='Ostrel'><![CDATA[lien]]>{inner}rent</case>"
        );
        assert_phrases(&extract_bytes("a.xml", xml), &["ostrel", "lien", "rent"], &[]);
    }
    let page = "<!-- saved --><html lang='xx'><script>//<![CDATA[\nhidden</script>\
        <p>due <![CDATA[if a<b & c]]> holds</p></html>";
    assert_phrases(&extract_bytes("a.xml", page), &["due"], &["xx", "hidden"]);
    let page =
        "<html><script><![CDATA[hidden]]></script><p>due <![CDATA[if a<b]]> holds</p></html>";
    assert_phrases(&extract_bytes("a.xhtml", page), &["due if a b holds"], &["hidden"]);
}
