//! Splits a TIFF file into pages, because tesseract stops silently at one that it cannot decode.

use foldhash::HashSet;

use crate::binary::read_slice;
use crate::error::{ExtractError, Result};

/// Returns a copy of the file for each page, with that page's directory as the only one.
pub(crate) fn split_pages(file: &[u8]) -> impl Iterator<Item = Result<Vec<u8>>> {
    let is_big_tiff = file[2..4].contains(&43);
    let (count_bytes, entry_bytes, pointer_bytes) =
        if is_big_tiff { (8, 20, 8) } else { (2, 12, 4) };
    let read_number = |offset, length| {
        let mut digits = read_slice(file, offset, length)?.to_vec();
        if file[0] == b'I' {
            digits.reverse();
        }
        let number = digits.iter().fold(0, |number, &digit| number << 8 | usize::from(digit));
        (number < file.len()).then_some(number)
    };
    let mut visited = HashSet::default();
    // The header's pointer is at an offset equal to its size.
    let mut next_pointer = Some(pointer_bytes);
    std::iter::from_fn(move || {
        let pointer = next_pointer.take()?;
        let mut copy_page = || {
            let directory =
                read_number(pointer, pointer_bytes).filter(|&offset| visited.insert(offset))?;
            let end = directory + count_bytes + entry_bytes * read_number(directory, count_bytes)?;
            let mut page = file.to_vec();
            page.get_mut(end..end + pointer_bytes)?.fill(0);
            page[pointer_bytes..][..pointer_bytes]
                .copy_from_slice(&file[pointer..][..pointer_bytes]);
            next_pointer = (read_number(end, pointer_bytes) != Some(0)).then_some(end);
            Some(page)
        };
        Some(
            copy_page()
                .ok_or(ExtractError::damaged("TIFF", "this page and any later ones are missing")),
        )
    })
}
