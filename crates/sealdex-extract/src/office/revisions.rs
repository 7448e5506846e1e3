//! Rejects the tracked changes of a DOC. `office_oxide` can only accept them, or keep both texts.

use std::io::{Cursor, Read, Write};

use cfb::CompoundFile;

use crate::binary::{read_slice, read_u16, read_u32};

const FLAGS_OFFSET: usize = 0x0a;
const IS_FAST_SAVED: usize = 1 << 2;
const IS_ENCRYPTED: usize = 1 << 8;
const USES_SECOND_TABLE: usize = 1 << 9;
const WORD_97_VERSION: usize = 0xc0;
/// `fcPlcfBteChpx`: the location of the list of pages with character properties.
const PAGE_LIST_OFFSET: usize = 0xfa;
const PAGE_BYTES: usize = 512;
/// `sprmCFRMarkDel` and `sprmCFRMarkIns`, which differ only in their first byte.
const DELETION_PROPERTY: usize = 0x0800;
const INSERTION_PROPERTY: usize = 0x0801;
/// `sprmCIbstRMarkDel`: the index of a deletion's author.
const DELETION_AUTHOR_PROPERTY: usize = 0x4863;
/// `sprmCIss`, which has the size of a deletion's mark: normal text (0), a superscript or a subscript.
const SCRIPT_PROPERTY: u16 = 0x2a48;

pub(super) enum Revisions {
    /// The copies of the file that show its earlier versions, if it has any.
    Rejected(Vec<Vec<u8>>),
    /// The file is of Word 95, encrypted or damaged, or it may keep changes in its piece table.
    Unknown(Vec<Vec<u8>>),
}

pub(super) fn reject_changes(bytes: &[u8]) -> Revisions {
    rewrite_file(bytes).unwrap_or(Revisions::Unknown(Vec::new()))
}

fn rewrite_file(bytes: &[u8]) -> Option<Revisions> {
    let mut file = CompoundFile::open(Cursor::new(bytes)).ok()?;
    let mut read_stream = |name| {
        let mut stream = Vec::new();
        file.open_stream(name).ok()?.read_to_end(&mut stream).ok().map(|_| stream)
    };
    let original = read_stream("WordDocument")?;
    let flags = read_u16(&original, FLAGS_OFFSET).filter(|flags| flags & IS_ENCRYPTED == 0)?;
    read_u16(&original, 2).filter(|&version| version >= WORD_97_VERSION)?;
    let table = read_stream(if flags & USES_SECOND_TABLE == 0 { "0Table" } else { "1Table" })?;
    let [offset, length] = [0, 4].map(|field| read_u32(&original, PAGE_LIST_OFFSET + field));
    let page_list = read_slice(&table, offset?, length?)?;
    let mut streams = [original.clone(), original.clone()];
    let mut first_author = None;
    // The list has one more text offset than page numbers.
    for number in page_list.get((page_list.len() / 8 + 1) * 4..)?.chunks_exact(4) {
        let start = (read_u32(number, 0)? & 0x3f_ffff) * PAGE_BYTES;
        let page = read_slice(&original, start, PAGE_BYTES)?;
        let run_count = usize::from(page[PAGE_BYTES - 1]);
        for &word_offset in read_slice(page, 4 * (run_count + 1), run_count)? {
            let offset = 2 * usize::from(word_offset);
            if offset > 0 {
                let properties = read_slice(page, offset + 1, page[offset].into())?;
                swap_marks(
                    properties,
                    &mut first_author,
                    streams.each_mut().map(|stream| &mut stream[start + offset + 1..]),
                );
            }
        }
    }
    let mut copies = Vec::new();
    for stream in streams.iter().filter(|&stream| *stream != original) {
        let mut file = CompoundFile::open(Cursor::new(bytes.to_vec())).ok()?;
        file.open_stream("WordDocument").ok()?.write_all(stream).ok()?;
        file.flush().ok()?;
        copies.push(file.into_inner().into_inner());
    }
    Some(match flags & IS_FAST_SAVED {
        0 => Revisions::Rejected(copies),
        _ => Revisions::Unknown(copies),
    })
}

/// Edits two copies that begin with the same bytes as the `properties` of a run. In `first_version`,
/// insertions count as deleted, and deletions do not. In `intermediate_version`, text that was
/// inserted and then deleted is a superscript, which is read both as a word and as part of one.
/// LibreOffice omits the mark of that insertion, so other authors' deletions are set apart likewise.
fn swap_marks(
    properties: &[u8],
    first_author: &mut Option<u8>,
    [first_version, intermediate_version]: [&mut [u8]; 2],
) {
    let mut offset = 0;
    let mut author = 0;
    let (mut insertion_offset, mut deletion_offset) = (None, None);
    while let Some((code, &operand)) = read_u16(properties, offset).zip(properties.get(offset + 2))
    {
        match code {
            INSERTION_PROPERTY if operand & 1 == 1 => insertion_offset = Some(offset),
            DELETION_PROPERTY if operand & 1 == 1 => deletion_offset = Some(offset),
            DELETION_AUTHOR_PROPERTY => author = operand,
            _ => {}
        }
        // The highest three bits select the size of the operand.
        offset += 2 + [1, 1, 2, 4, 2, 2, 1 + usize::from(operand), 3][code >> 13];
    }
    let set_script = |property: &mut [u8], operand| {
        property[..2].copy_from_slice(&SCRIPT_PROPERTY.to_le_bytes());
        property[2] = operand;
    };
    match (deletion_offset, insertion_offset) {
        (Some(offset), Some(_)) => set_script(&mut intermediate_version[offset..], 1 + author % 2),
        (Some(offset), None) if *first_author.get_or_insert(author) != author => {
            set_script(&mut first_version[offset..], 1 + author % 2)
        }
        (Some(offset), None) => first_version[offset + 2] = 0,
        (None, Some(offset)) => first_version[offset] = DELETION_PROPERTY.to_le_bytes()[0],
        (None, None) => {}
    }
}
