//! Binary Office records that the parser library omits, inserted into the fixtures.

use std::io::{Cursor, Read, Write};

use sealdex_extract::Extraction;

use crate::helpers::{
    assert_phrases, assert_warns, build_compound_file, extract_bytes, read_office_fixture,
};

fn extract_edited(fixture: &str, stream_name: &str, edit: impl FnOnce(&mut Vec<u8>)) -> Extraction {
    let mut file = cfb::CompoundFile::open(Cursor::new(read_office_fixture(fixture))).unwrap();
    let mut bytes = Vec::new();
    if let Ok(mut stream) = file.open_stream(stream_name) {
        stream.read_to_end(&mut bytes).unwrap();
    }
    edit(&mut bytes);
    file.create_stream(stream_name).unwrap().write_all(&bytes).unwrap();
    extract_bytes(fixture, file.into_inner().into_inner())
}

fn encode_utf16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn build_record(header: u16, kind: u16, content: &[u8]) -> Vec<u8> {
    let fields = [header, kind, content.len() as u16, 0].map(u16::to_le_bytes);
    [fields.as_flattened(), content].concat()
}

#[test]
fn xls_footers_and_text_boxes_are_read() {
    let records: [(u16, &[u8]); 4] = [
        (0x15, b"\x1c\0\0&L&\"Arial\"&12Under &Bseal&RX"),
        (0x1b6, b"\0\0\0\0\0\0\0\0\0\0\x08\0\0\0\0\0\0\0"),
        (0x3c, b"\0Tax li"),
        (0x3c, b"\x01e\0n\0"),
    ];
    let extraction = extract_edited("rent.xls", "Workbook", |stream| {
        let end_record = stream.split_off(stream.len() - 4);
        for (kind, content) in records {
            stream.extend([&kind.to_le_bytes(), &[content.len() as u8, 0], content].concat());
        }
        stream.extend(end_record);
    });
    assert_phrases(&extraction, &["under seal", "tax lien"], &["arial", "seal x"]);
}

#[test]
fn doc_drop_down_fields_and_word_art_are_read() {
    let extraction = extract_edited("lease.doc", "Data", |stream| {
        stream.extend(b"\0\xff\xff\xff\xff\x06\x80");
        stream.extend([0; 30]);
        stream.extend(encode_utf16("\u{ffff}\x02\0\x04Kent\x05Essex"));
    });
    assert_phrases(&extraction, &["essex"], &["kent"]);
    let properties = [b"\xc0\xc0\x10\0\0\0", &encode_utf16("SPECIMEN")[..]].concat();
    let record = build_record(0x13, 0xf00b, &properties);
    assert_phrases(
        &extract_edited("lease.doc", "1Table", |stream| stream.extend(record)),
        &["specimen"],
        &[],
    );
}

#[test]
fn ppt_outline_text_is_read_without_its_placeholder() {
    let slide_list = build_record(15, 4080, &build_record(0, 4008, b"Closing argument"));
    let extraction = extract_edited("hearing.ppt", "PowerPoint Document", |stream| {
        stream.extend(build_record(15, 1000, &slide_list));
    });
    assert_phrases(&extraction, &["opening statement", "closing argument"], &[]);
}

#[test]
fn word_95_text_is_read_in_the_charset_of_its_font() {
    let mut stream = vec![0; 4096];
    for (offset, bytes) in [
        (0, &b"\xdc\xa5\x65\0\0\0\x09\x04"[..]),
        (0x18, b"\0\x03\0\0\x04\x03"),
        (0x34, b"\x04"),
        (0xd0, b"\0\x04\0\0\x0a"),
        (0x300, b"\xe8\xf1\xea\r"),
        (0x400, b"\x0a\0\x07\0\0\0\xcc\0A\0"),
    ] {
        stream[offset..][..bytes.len()].copy_from_slice(bytes);
    }
    let file = build_compound_file(&[("WordDocument", stream)]);
    assert_phrases(&extract_bytes("a.doc", file), &["иск"], &[]);
}

#[test]
fn ppt_comments_are_read() {
    let strings = [(0, "Bo Amsel"), (0x10, "Cite the\rlien"), (0x20, "QZ")];
    let atoms = strings.map(|(header, text)| build_record(header, 4026, &encode_utf16(text)));
    let tags = build_record(0, 5003, &build_record(15, 12000, &atoms.concat()));
    let extraction =
        extract_edited("hearing.ppt", "PowerPoint Document", |stream| stream.extend(tags));
    assert_phrases(&extraction, &["bo amsel", "cite the lien"], &["qz"]);
}

#[test]
fn floating_pictures_are_passed_to_ocr() {
    let mut picture = Cursor::new(Vec::new());
    image::GrayImage::new(400, 200).write_to(&mut picture, image::ImageFormat::Png).unwrap();
    let blip = build_record(0x6e00, 0xf01e, &[&[0; 17], &picture.get_ref()[..]].concat());
    assert_warns(&extract_edited("lease.doc", "WordDocument", |stream| stream.extend(blip)), "OCR");
    let digits = String::from_iter(picture.get_ref().iter().map(|byte| format!("{byte:02x}")));
    let shape =
        format!(r"{{\shp{{\*\shpinst{{\sp{{\sn pib}}{{\sv {{\pict\pngblip {digits}}}}}}}}}}}");
    assert_warns(&extract_bytes("a.rtf", format!(r"{{\rtf1 Exhibit{shape}}}")), "OCR");
}
