//! The Windows, DOS and Macintosh code pages that RTF and Word 95 files name.

/// Returns `None` if `code_page` is unknown.
pub(crate) fn decode_code_page(bytes: &[u8], code_page: u16) -> Option<String> {
    match codepage::to_encoding(code_page) {
        Some(encoding) => Some(encoding.decode_without_bom_handling(bytes).0.into_owned()),
        None => {
            let table = oem_cp::code_table::DECODING_TABLE_CP_MAP.get(&code_page)?;
            Some(table.decode_string_lossy(bytes))
        }
    }
}

/// Converts the character set of a font. Returns `None` if the document's code page applies.
pub(super) fn get_font_code_page(charset: i32) -> Option<u16> {
    Some(match charset {
        0 => 1252,
        77 => 10000,
        78 | 128 => 932,
        79 | 129 => 949,
        80 | 134 => 936,
        81 | 136 => 950,
        83 => 10005,
        84 => 10004,
        85 => 10006,
        86 => 10081,
        87 => 10021,
        88 => 10029,
        89 => 10007,
        130 => 1361,
        161 => 1253,
        162 => 1254,
        163 => 1258,
        177 | 181 => 1255,
        178..=180 => 1256,
        186 => 1257,
        204 => 1251,
        222 => 874,
        238 => 1250,
        254 => 437,
        255 => 850,
        _ => return None,
    })
}
