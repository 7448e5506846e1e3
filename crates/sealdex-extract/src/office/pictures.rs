//! Finds the picture records (`OfficeArtBlip`) among the other data of a stream.

use office_oxide::cfb::{BlipFormat, extract_blip_images};

use super::records::read_records;
use crate::metafile::build_bitmap_file;

/// The type and the even instance of EMF, WMF, PICT, JPEG, PNG, DIB and TIFF records. The library's
/// own scan tests only the type, and skips whatever a chance match seems to contain.
const RECORD_HEADERS: [(usize, usize); 10] = [
    (0xf01a, 0x3d4),
    (0xf01b, 0x216),
    (0xf01c, 0x542),
    (0xf01d, 0x46a),
    (0xf01d, 0x6e2),
    (0xf02a, 0x46a),
    (0xf02a, 0x6e2),
    (0xf01e, 0x6e0),
    (0xf01f, 0x7a8),
    (0xf029, 0x6e4),
];

/// Returns each picture as a file.
pub(super) fn find_pictures(stream: &[u8]) -> Vec<Vec<u8>> {
    let mut pictures = Vec::new();
    let mut end = 0;
    for start in memchr::memchr_iter(0xf0, stream).filter_map(|offset| offset.checked_sub(3)) {
        let is_blip = start >= end && stream[start] & 15 == 0;
        let Some(record) = read_records(&stream[start..]).next().filter(|_| is_blip) else {
            continue;
        };
        if RECORD_HEADERS.contains(&(record.kind, record.instance & !1)) {
            end = start + 8 + record.content.len();
            pictures.extend(extract_blip_images(&stream[start..end]).into_iter().map(|image| {
                let is_bitmap = matches!(image.format, BlipFormat::Dib);
                is_bitmap.then(|| build_bitmap_file(&image.data)).flatten().unwrap_or(image.data)
            }));
        }
    }
    pictures
}
