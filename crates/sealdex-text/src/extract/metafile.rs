//! The text and bitmaps in EMF and WMF pictures, as which Office pastes tables and drawings.

use super::binary::{read_slice, read_u16, read_u32};
use super::error::Result;
use super::output::Output;
use super::plain_text::{decode_file, decode_utf16};
use super::readings::Readings;

const EMR_STRETCHDIBITS: usize = 81;
const EMR_EXTTEXTOUTA: usize = 83;
const EMR_EXTTEXTOUTW: usize = 84;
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
    while let Some(record) = read_record(offset) {
        offset += record.len();
        match if is_enhanced { parse_emf_record(record) } else { parse_wmf_record(record) } {
            Some(Content::Text(run)) => {
                text.push_text(&run);
                // Some programs draw one letter at a time.
                text.push_choice(" ", if run.chars().count() == 1 { "" } else { " " });
            }
            Some(Content::Bitmap(bitmap)) => {
                output.add_picture(&build_bitmap_file(bitmap).unwrap_or_default());
            }
            None => {}
        }
    }
    output.add_readings(&text);
    Ok(())
}

fn parse_emf_record(record: &[u8]) -> Option<Content<'_>> {
    let read_text =
        |unit: usize| read_slice(record, read_u32(record, 48)?, unit * read_u32(record, 44)?);
    match read_u32(record, 0)? {
        EMR_EXTTEXTOUTW => Some(Content::Text(decode_utf16(read_text(2)?))),
        EMR_EXTTEXTOUTA => decode_file(read_text(1)?).ok().map(Content::Text),
        EMR_STRETCHDIBITS => record.get(read_u32(record, 48)?..).map(Content::Bitmap),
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
