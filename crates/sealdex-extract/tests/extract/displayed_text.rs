//! Text that an Office program displays, but does not store in a run of text.

use crate::helpers::{assert_phrases, assert_warns, build_zip, extract_bytes, read_office_fixture};

fn build_docx(runs: &str, other_parts: &[(&str, &str)]) -> Vec<u8> {
    let document = format!("<document><p>{runs}</p></document>");
    build_zip(&[&[("word/document.xml", document.as_str())], other_parts].concat())
}

fn encode_utf16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[test]
fn the_caption_of_a_button_field_is_text() {
    let complex = "<t>Dear </t><fldChar fldCharType='begin'/><instrText> MACROBUTTON No</instrText>\
        <instrText>Macro Eli Roth </instrText><fldChar fldCharType='end'/><t>, hello</t>";
    let simple = "<t>Dear </t><fldSimple instr='GOTOBUTTON NoMacro Eli Roth'/><t>, hello</t>";
    let rtf =
        r"{\rtf1 Dear {\field{\*\fldinst {MACROBUTTON NoMacro }{Eli Roth}}{\fldrslt }}, hello}";
    let mut doc = read_office_fixture("clauses.doc");
    let field = encode_utf16("Dear \x13MACROBUTTON NoMacro Eli Roth\x15");
    let offset = memchr::memmem::find(&doc, &encode_utf16("MACROBUTTON_PLACEHOLDER")).unwrap();
    doc[offset..offset + field.len()].copy_from_slice(&field);
    for file in [build_docx(complex, &[]), build_docx(simple, &[]), rtf.into(), doc] {
        assert_phrases(&extract_bytes("a", file), &["dear eli roth"], &["nomacro"]);
    }
}

#[test]
fn letters_of_the_symbol_font_are_greek() {
    for letter in [
        "<r><sym font='Symbol' char='F06D'/></r>",
        "<r><rPr><rFonts ascii='Symbol'/></rPr><t>m</t></r>",
        r"<fldSimple instr='SYMBOL 109 \f Symbol'/>",
    ] {
        let file = build_docx(&format!("<r><t>take 5 </t></r>{letter}<r><t>g daily</t></r>"), &[]);
        assert_phrases(&extract_bytes("a.docx", file), &["take 5 μg daily"], &["mg"]);
    }
    let rtf = r"{\rtf1{\fonttbl{\f0 Arial;}{\f1\fcharset2{\*\panose 05}Symbol;}}\f0 take 5 {\f1 m}g daily}";
    let xml = "<office:document><style:style style:name='T'><style:text-properties style:font-name='Symbol'/>\
        </style:style><text:p>take 5 <text:span text:style-name='T'>\u{f06d}</text:span>g daily</text:p></office:document>";
    for file in [rtf, xml] {
        assert_phrases(&extract_bytes("a", file), &["take 5 μg daily"], &["mg"]);
    }
}

#[test]
fn a_content_control_has_its_bound_value() {
    let data = "<d:deal xmlns:d='urn:d'><d:party>Acme</d:party><d:party id='Vale'>Roth &amp; Lee</d:party></d:deal>";
    for (xpath, expected) in
        [("/n:deal[1]/n:party[2]", "Roth & Lee"), ("/deal/party[2]/@id", "Vale")]
    {
        let runs = format!(
            "<t>Sold to </t><sdt><sdtPr><dataBinding xpath='{xpath}'/></sdtPr>\
             <sdtContent><t>Buyer</t></sdtContent></sdt><t> today</t>"
        );
        let file = build_docx(&runs, &[("customXml/item1.xml", data)]);
        let expected = [&format!("sold to {expected} today"), "sold to buyer today"];
        assert_phrases(&extract_bytes("a.docx", file), &expected, &["acme"]);
    }
}

#[test]
fn an_activex_control_gives_a_warning() {
    let file = build_docx("<t>Name</t>", &[("word/activeX/activeX1.xml", "<ocx/>")]);
    assert_warns(&extract_bytes("a.docx", file), "ActiveX");
}

#[test]
fn the_text_of_a_shape_is_a_part_of_its_own() {
    for shape in ["rect", "ellipse", "line", "polygon", "caption"] {
        let xml = format!(
            "<office:document><text:p>The lease<draw:{shape}><text:p>Draft</text:p></draw:{shape}> \
             ends</text:p></office:document>"
        );
        assert_phrases(&extract_bytes("a.fodt", xml), &["the lease ends", "draft"], &[]);
    }
}

#[test]
fn open_document_footers_and_form_values_are_text() {
    let xml = "<office:document><presentation:footer-decl>Privileged</presentation:footer-decl>\
        <form:listbox><form:option form:label='Ohio'/><form:option form:label='Utah' \
        form:current-selected='true'/></form:listbox><form:date form:current-value='2031-03-04'/>\
        </office:document>";
    assert_phrases(&extract_bytes("a.fodp", xml), &["privileged", "utah", "2031-03-04"], &["ohio"]);
}

#[test]
fn the_footer_of_a_ppt_slide_is_text() {
    let build_record = |header: &[u8], content: &[u8]| {
        [header, &(content.len() as u32).to_le_bytes(), content].concat()
    };
    let string = build_record(b"\x20\0\xba\x0f", &encode_utf16("Privileged draft"));
    let mut file =
        cfb::CompoundFile::open(std::io::Cursor::new(read_office_fixture("hearing.ppt"))).unwrap();
    let mut stream = file.open_stream("PowerPoint Document").unwrap();
    std::io::Seek::seek(&mut stream, std::io::SeekFrom::End(0)).unwrap();
    std::io::Write::write_all(&mut stream, &build_record(b"\x0f\0\xd9\x0f", &string)).unwrap();
    drop(stream);
    assert_phrases(
        &extract_bytes("a.ppt", file.into_inner().into_inner()),
        &["privileged draft"],
        &[],
    );
}

#[test]
fn a_stored_result_replaces_the_caption_of_a_field() {
    let runs =
        "<t>Dear </t><fldSimple instr='MACROBUTTON NoMacro Eli'><t>Eli</t></fldSimple><t> Roth</t>";
    let rtf = r"{\rtf1 Dear {\field{\*\fldinst MACROBUTTON NoMacro Eli}{\fldrslt Eli}} Roth}";
    for file in [build_docx(runs, &[]), rtf.into()] {
        assert_phrases(&extract_bytes("a", file), &["dear eli roth"], &[]);
    }
}
