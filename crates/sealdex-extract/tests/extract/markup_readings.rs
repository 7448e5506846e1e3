//! Pages, cards and legacy text that resemble another format.

use crate::helpers::{assert_guessed_phrases, assert_phrases, extract_bytes};

const MARKUP: &str = "<p class='sealed'>Zo&euml; may <b>n</b>ot sublet</p>";

#[test]
fn markup_in_a_cdata_section_is_rendered() {
    let body = format!("<![CDATA[{MARKUP} to <bo@firm.example>]]></html>");
    let expected = ["zoë may not sublet to bo firm example"];
    assert_phrases(&extract_bytes("a.html", format!("<html>{body}")), &expected, &["sealed"]);
    let xhtml = format!("<html xmlns='http://www.w3.org/1999/xhtml'>{body}");
    assert_phrases(&extract_bytes("a.xhtml", xhtml), &[expected[0], "class sealed"], &[]);
}

#[test]
fn a_page_after_another_element_is_rendered() {
    let page = format!("<html>{MARKUP}<td><b>T</b>enant</td><td>pays</td></html>");
    let expected = ["zoë may not sublet", "tenant pays"];
    for leading in ["<style>p {}</style>", "<title>Rent</title>", "<DOCUMENT>\n<TYPE>EX-10\n<TEXT>"]
    {
        assert_phrases(&extract_bytes("a.doc", format!("{leading}{page}")), &expected, &["sealed"]);
    }
    let xml = format!("<case party='Ostrel'>{page}</case>");
    assert_phrases(&extract_bytes("a", xml), &[expected[1], "ostrel"], &[]);
}

#[test]
fn concatenated_cards_are_decoded() {
    for (mark, line_end) in [("\u{feff}", "\r\n"), ("\u{feff}", ""), ("", "")] {
        let cards = ["FN:Bo", "N;ENCODING=QUOTED-PRINTABLE:Zo=C3=AB"]
            .map(|line| format!("{mark}BEGIN:VCARD\r\n{line}\r\nEND:VCARD{line_end}"));
        assert_phrases(&extract_bytes("a.vcf", cards.concat()), &["zoë"], &["printable", "begin"]);
    }
}

#[test]
fn legacy_text_is_not_also_indexed_as_utf8() {
    for (encoding, line) in [
        (
            encoding_rs::SHIFT_JIS,
            "契約書の当事者はこれを守るものとする。賃貸人が建物について支払う義務を負う",
        ),
        (encoding_rs::GBK, "双方当事人应当按照合同约定全面履行自己的义务，承租人应当支付租金"),
        (encoding_rs::WINDOWS_1251, "Стороны утвердили отчёт, и арендатор вносит плату за «СКЛАД»"),
    ] {
        let text = String::from_iter((0..200).map(|index| format!("{index} {line}\n")));
        let extraction = extract_bytes("a.txt", encoding.encode(&text).0);
        assert!(extraction.text.trim() == text.trim(), "{}", encoding.name());
    }
    let mixed =
        [&b"Ren\xe9e a pay\xe9\n".repeat(100)[..], b"le d\xc3\xa9lai de Ren\xe9e\n"].concat();
    assert_guessed_phrases(&extract_bytes("a.txt", mixed), &["le délai de renée"]);
}
