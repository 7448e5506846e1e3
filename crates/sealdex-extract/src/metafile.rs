//! The text and bitmaps in EMF and WMF pictures, as which Office pastes tables and drawings.

use super::binary::{read_slice, read_u16, read_u32};
use super::error::Result;
use super::output::Output;
use super::plain_text::{decode_file, decode_utf16};
use super::readings::Readings;

const EMR_COMMENT: usize = 70;
const EMR_BITBLT: usize = 76;
const EMR_STRETCHBLT: usize = 77;
const EMR_SETDIBITSTODEVICE: usize = 80;
const EMR_STRETCHDIBITS: usize = 81;
const EMR_EXTTEXTOUTA: usize = 83;
const EMR_EXTTEXTOUTW: usize = 84;
const EMR_SMALLTEXTOUT: usize = 108;
const EMR_ALPHABLEND: usize = 114;
const EMR_TRANSPARENTBLT: usize = 116;
const EMF_PLUS_OBJECT: usize = 0x4008;
const EMF_PLUS_DRAW_STRING: usize = 0x401c;
const EMF_PLUS_DRAW_DRIVER_STRING: usize = 0x4036;
const EMF_PLUS_IMAGE_TYPE: usize = 5;
/// The flag of an object that continues in the next record.
const EMF_PLUS_CONTINUED: usize = 0x8000;
const ETO_GLYPH_INDEX: usize = 0x10;
const ETO_NO_RECT: usize = 0x100;
const ETO_SMALL_CHARS: usize = 0x200;
const META_DIBBITBLT: usize = 0x0940;
const META_SETDIBTODEV: usize = 0x0d33;
const META_TEXTOUT: usize = 0x0521;
const META_EXTTEXTOUT: usize = 0x0a32;
const META_DIBSTRETCHBLT: usize = 0x0b41;
const META_STRETCHDIB: usize = 0x0f43;
/// `ETO_OPAQUE | ETO_CLIPPED`: a rectangle precedes the text.
const RECTANGLE_OPTIONS: usize = 6;
const WMF_HEADER_BYTES: usize = 18;
const PLACEABLE_HEADER_BYTES: usize = 22;
const BITMAP_FILE_HEADER_BYTES: usize = 14;

enum Content<'a> {
    Text(String),
    /// A device-independent bitmap.
    Bitmap(&'a [u8]),
    /// Text as indexes into a font that the file does not contain.
    GlyphIndexes,
    /// A sequence of EMF+ records.
    PlusRecords(&'a [u8]),
}

pub(super) fn extract_text(bytes: &[u8], output: &mut Output) -> Result {
    let is_enhanced = bytes.starts_with(&[1, 0, 0, 0]);
    let mut offset = match bytes {
        _ if is_enhanced => 0,
        [0xd7, ..] => PLACEABLE_HEADER_BYTES + WMF_HEADER_BYTES,
        _ => WMF_HEADER_BYTES,
    };
    let read_record = |offset| {
        let length =
            if is_enhanced { read_u32(bytes, offset + 4)? } else { 2 * read_u32(bytes, offset)? };
        read_slice(bytes, offset, length).filter(|record| !record.is_empty())
    };
    let mut text = Readings::default();
    let mut plus = PlusContent::default();
    let mut has_glyph_indexes = false;
    while let Some(record) = read_record(offset) {
        offset += record.len();
        match if is_enhanced { parse_emf_record(record) } else { parse_wmf_record(record) } {
            Some(Content::Text(run)) => push_run(&mut text, &run),
            Some(Content::GlyphIndexes) => has_glyph_indexes = true,
            Some(Content::PlusRecords(records)) => plus.read_records(records, output),
            Some(Content::Bitmap(bitmap)) => {
                output.add_picture(&build_bitmap_file(bitmap).unwrap_or_default());
            }
            None => {}
        }
    }
    // Most files repeat their EMF+ records as EMF records, for older programs.
    if text.primary.is_empty() {
        output.add_readings(&plus.text);
        has_glyph_indexes |= plus.has_glyph_indexes;
    } else {
        output.add_readings(&text);
        output.add_new_passages(&text.primary, &[&plus.text.primary, &plus.text.alternative]);
    }
    if has_glyph_indexes {
        output.add_warning("text that is stored as glyph indexes cannot be read");
    }
    Ok(())
}

fn push_run(text: &mut Readings, run: &str) {
    text.push_text(run);
    // Some programs draw one letter at a time.
    text.push_choice(" ", if run.chars().count() == 1 { "" } else { " " });
}

#[derive(Default)]
struct PlusContent {
    text: Readings,
    has_glyph_indexes: bool,
    /// The data so far of an image that spans several records.
    image: Vec<u8>,
}

impl PlusContent {
    fn read_records(&mut self, mut records: &[u8], output: &mut Output) {
        while let Some(length @ 12..) = read_u32(records, 4)
            && let Some((record, rest)) = records.split_at_checked(length)
        {
            self.read_record(record, output);
            records = rest;
        }
    }

    fn read_record(&mut self, record: &[u8], output: &mut Output) -> Option<()> {
        let read_text = |offset, count_offset| {
            Some(decode_utf16(read_slice(record, offset, 2 * read_u32(record, count_offset)?)?))
        };
        let flags = read_u16(record, 2)?;
        match read_u16(record, 0)? {
            EMF_PLUS_DRAW_STRING => push_run(&mut self.text, &read_text(40, 20)?),
            // The option says that the values are characters.
            EMF_PLUS_DRAW_DRIVER_STRING if read_u32(record, 16)? & 1 == 1 => {
                push_run(&mut self.text, &read_text(28, 24)?);
            }
            EMF_PLUS_DRAW_DRIVER_STRING => self.has_glyph_indexes = true,
            EMF_PLUS_OBJECT if flags >> 8 & 0x7f == EMF_PLUS_IMAGE_TYPE => {
                let is_continued = flags & EMF_PLUS_CONTINUED != 0;
                self.image.extend(record.get(if is_continued { 16 } else { 12 }..)?);
                if !is_continued || self.image.len() >= read_u32(record, 12)? {
                    let image = std::mem::take(&mut self.image);
                    // A metafile or a compressed bitmap is a file. Other bitmaps are also in EMF records.
                    match (read_u32(&image, 4)?, read_u32(&image, 24)?) {
                        (2, _) => output.add_picture(image.get(16..)?),
                        (1, 1) => output.add_picture(image.get(28..)?),
                        _ => {}
                    }
                }
            }
            _ => {}
        }
        Some(())
    }
}

fn parse_emf_record(record: &[u8]) -> Option<Content<'_>> {
    let read_text =
        |unit: usize| read_slice(record, read_u32(record, 48)?, unit * read_u32(record, 44)?);
    // The offset is that of the field which locates the bitmap. A mere fill has none.
    let read_bitmap = |offset| {
        record.get(read_u32(record, offset).filter(|&start| start > 0)?..).map(Content::Bitmap)
    };
    match read_u32(record, 0)? {
        EMR_EXTTEXTOUTW if read_u32(record, 52)? & ETO_GLYPH_INDEX != 0 => {
            (read_u32(record, 44)? > 0).then_some(Content::GlyphIndexes)
        }
        EMR_EXTTEXTOUTW => Some(Content::Text(decode_utf16(read_text(2)?))),
        EMR_EXTTEXTOUTA => decode_file(read_text(1)?).ok().map(Content::Text),
        EMR_SMALLTEXTOUT => {
            let (count, options) = (read_u32(record, 16)?, read_u32(record, 20)?);
            let offset = if options & ETO_NO_RECT == 0 { 52 } else { 36 };
            Some(match (options & ETO_GLYPH_INDEX, options & ETO_SMALL_CHARS) {
                (0, 0) => Content::Text(decode_utf16(read_slice(record, offset, 2 * count)?)),
                (0, _) => {
                    let codes = read_slice(record, offset, count)?;
                    Content::Text(codes.iter().copied().map(char::from).collect())
                }
                _ => Content::GlyphIndexes,
            })
        }
        EMR_STRETCHDIBITS | EMR_SETDIBITSTODEVICE => read_bitmap(48),
        EMR_BITBLT | EMR_STRETCHBLT | EMR_ALPHABLEND | EMR_TRANSPARENTBLT => read_bitmap(84),
        EMR_COMMENT => record.get(12..)?.strip_prefix(b"EMF+").map(Content::PlusRecords),
        _ => None,
    }
}

fn parse_wmf_record(record: &[u8]) -> Option<Content<'_>> {
    let text = match read_u16(record, 4)? {
        META_TEXTOUT => read_slice(record, 8, read_u16(record, 6)?)?,
        META_EXTTEXTOUT => {
            let offset = if read_u16(record, 12)? & RECTANGLE_OPTIONS == 0 { 14 } else { 22 };
            read_slice(record, offset, read_u16(record, 10)?)?
        }
        META_DIBBITBLT => return record.get(22..).map(Content::Bitmap),
        META_SETDIBTODEV => return record.get(24..).map(Content::Bitmap),
        META_DIBSTRETCHBLT => return record.get(26..).map(Content::Bitmap),
        META_STRETCHDIB => return record.get(28..).map(Content::Bitmap),
        _ => return None,
    };
    decode_file(text).ok().map(Content::Text)
}

/// Prepends the header that makes a device-independent bitmap a BMP file.
pub(super) fn build_bitmap_file(bitmap: &[u8]) -> Option<Vec<u8>> {
    const BI_BITFIELDS: usize = 3;
    let palette_entries = match (read_u32(bitmap, 32)?, read_u16(bitmap, 14)?) {
        (0, bit_count @ 1..=8) => 1 << bit_count,
        (0, _) if read_u32(bitmap, 16)? == BI_BITFIELDS => 3,
        (color_count, _) => color_count,
    };
    let pixel_offset = BITMAP_FILE_HEADER_BYTES + read_u32(bitmap, 0)? + 4 * palette_entries;
    let fields = [BITMAP_FILE_HEADER_BYTES + bitmap.len(), 0, pixel_offset];
    let header = fields.map(|field| (field as u32).to_le_bytes());
    Some([b"BM", header.as_flattened(), bitmap].concat())
}
