//! Copies one item of a PST file into an MSG file (MS-OXMSG), which keeps its properties as they are.

use std::io;
use std::path::{Path, PathBuf};

use indexmap::IndexSet;
use mail_parser::DateTime;

use super::nodes::{Node, NodeReader};
use super::properties::{Heap, Properties, get_fixed_size};
use crate::binary::{read_slice, read_u32};
use crate::limits::MAX_NESTING_DEPTH;
use crate::mail::outlook::{
    ATTACHED_STORAGE, MESSAGE_HEADER_BYTES, NAME_MAP_STORAGE, PROPERTIES_STREAM, TIME,
    convert_file_time,
};
use crate::storage::Streams;

const ATTACHMENT_NODE: u32 = 0x05;
const RECIPIENT_TABLE_NODE: u32 = 0x12;
const ATTACHED_OBJECT: u32 = 0x3701_000d;
const ATTACHED_BYTES: u32 = 0x3701_0102;
const ATTACHMENT_METHOD: u32 = 0x3705_0003;
const MESSAGE_CODE_PAGE: u32 = 0x3ffd_0003;
const METHOD_BY_VALUE: u32 = 1;
const METHOD_MESSAGE: u32 = 5;
/// The GUIDs, the entries and the strings of the names of properties.
const NAME_MAP_TAGS: [u32; 3] = [0x0002_0102, 0x0003_0102, 0x0004_0102];
const FIRST_NAMED_PROPERTY: u32 = 0x8000;
/// These identify an item: the subject, the time of sending, the sender, the recipients, the bodies,
/// the message ID and the attachments. Outlook changes others, such as the flags.
const IDENTITY_PROPERTIES: [u32; 11] =
    [0x0037, 0x0039, 0x0c1f, 0x0e02, 0x0e03, 0x0e04, 0x1000, 0x1009, 0x1013, 0x1035, 0x3701];

pub(super) struct Item {
    pub streams: Streams,
    pub date: Option<DateTime>,
    pub identity: blake3::Hash,
    /// That of its strings that are not in Unicode.
    pub code_page: Option<u16>,
    /// Those of the parts that it lacks.
    pub errors: Vec<io::Error>,
}

struct ItemWriter<'a> {
    reader: &'a mut dyn NodeReader,
    streams: Streams,
    hasher: blake3::Hasher,
    code_page: Option<u16>,
    /// The identifiers in the PST file of the named properties, in the order of their new ones.
    named_properties: IndexSet<u32>,
    errors: Vec<io::Error>,
}

/// `name_map` has the names of the file's properties.
pub(super) fn read_item(
    reader: &mut dyn NodeReader,
    node: Node,
    name_map: &Properties,
) -> io::Result<Item> {
    let (streams, hasher, code_page, named_properties, errors) = Default::default();
    let mut writer = ItemWriter { reader, streams, hasher, code_page, named_properties, errors };
    let date = writer.write_message(node, Path::new(""), 0)?;
    writer.write_name_map(name_map);
    Ok(Item {
        streams: writer.streams,
        date,
        identity: writer.hasher.finalize(),
        code_page: writer.code_page,
        errors: writer.errors,
    })
}

impl ItemWriter<'_> {
    /// Returns the message's date.
    fn write_message(
        &mut self,
        node: Node,
        storage: &Path,
        depth: usize,
    ) -> io::Result<Option<DateTime>> {
        if depth > MAX_NESTING_DEPTH {
            return Err(io::Error::other("attached messages are nested too deeply"));
        }
        let heap = Heap::read(self.reader, node, &mut self.errors)?;
        let mut properties = heap.read_properties(self.reader, &mut self.errors)?;
        if depth == 0 {
            let value = properties.get(&MESSAGE_CODE_PAGE).and_then(|value| read_u32(value, 0));
            self.code_page = value.map(|value| value as u16);
        }
        // Two characters may precede the subject, and give the length of a prefix such as `Re: `.
        for (tag, width) in [(0x0037_001e, 1), (0x0037_001f, 2)] {
            let subject =
                properties.get_mut(&tag).filter(|text| text.starts_with(&[1, 0][..width]));
            subject.map(|text| text.drain(..text.len().min(2 * width)));
        }
        // The named properties of mail repeat its headers, and each needs the map of all names.
        let class = [0x001a_001e, 0x001a_001f].iter().find_map(|tag| properties.get(tag));
        if class
            .is_some_and(|class| class.iter().filter(|&&byte| byte != 0).take(8).eq(b"IPM.Note"))
        {
            properties.retain(|tag, _| tag >> 16 < FIRST_NAMED_PROPERTY);
        }
        let date = TIME.iter().find_map(|&identifier| {
            properties.get(&(u32::from(identifier) << 16 | 0x40))?.first_chunk()
        });
        let date = date.map(|ticks| convert_file_time(i64::from_le_bytes(*ticks)));

        let (mut recipient_count, mut attachment_count) = (0_u32, 0_u32);
        for &subnode in &heap.subnodes {
            let result = match subnode.get_type() {
                RECIPIENT_TABLE_NODE => Heap::read(self.reader, subnode, &mut self.errors)
                    .and_then(|table| {
                        for row in table.read_rows(self.reader)? {
                            self.write_properties(
                                &storage.join(format!("__recip_version1.0_#{recipient_count:08X}")),
                                vec![0; 8],
                                row,
                            );
                            recipient_count += 1;
                        }
                        Ok(())
                    }),
                ATTACHMENT_NODE => {
                    let storage =
                        storage.join(format!("__attach_version1.0_#{attachment_count:08X}"));
                    self.write_attachment(subnode, &storage, depth).map(|()| attachment_count += 1)
                }
                _ => Ok(()),
            };
            self.errors.extend(result.err());
        }
        let counts = [0, 0, recipient_count, attachment_count, recipient_count, attachment_count];
        let mut header = counts.map(u32::to_le_bytes).concat();
        if depth == 0 {
            header.resize(MESSAGE_HEADER_BYTES, 0);
        }
        self.write_properties(storage, header, properties);
        Ok(date)
    }

    fn write_attachment(&mut self, node: Node, storage: &Path, depth: usize) -> io::Result<()> {
        let heap = Heap::read(self.reader, node, &mut self.errors)?;
        let mut properties = heap.read_properties(self.reader, &mut self.errors)?;
        if let Some(id) = properties.get(&ATTACHED_OBJECT).and_then(|value| read_u32(value, 0)) {
            let object = heap.find_subnode(id)?;
            if properties
                .get(&ATTACHMENT_METHOD)
                .is_some_and(|method| *method == METHOD_MESSAGE.to_le_bytes())
            {
                self.write_message(object, &storage.join(ATTACHED_STORAGE), depth + 1)?;
            } else {
                // An OLE object is a compound file.
                properties.remove(&ATTACHED_OBJECT);
                properties.insert(ATTACHED_BYTES, self.reader.read_blocks(object)?.concat());
                properties.insert(ATTACHMENT_METHOD, METHOD_BY_VALUE.to_le_bytes().into());
            }
        }
        self.write_properties(storage, vec![0; 8], properties);
        Ok(())
    }

    /// Omits the properties with several values.
    fn write_properties(&mut self, storage: &Path, mut entries: Vec<u8>, properties: Properties) {
        const READABLE_AND_WRITABLE: u32 = 6;
        for (mut tag, mut value) in properties {
            let terminator_bytes = match tag & 0xffff {
                0x1e => 1,
                0x1f => 2,
                0x48 | 0x102 => 0,
                _ if get_fixed_size(tag).is_some() || tag == ATTACHED_OBJECT => 0,
                _ => continue,
            };
            if IDENTITY_PROPERTIES.contains(&(tag >> 16)) && tag != ATTACHED_OBJECT {
                self.hasher
                    .update(&tag.to_le_bytes())
                    .update(&value.len().to_le_bytes())
                    .update(&value);
            } else if tag >> 16 >= FIRST_NAMED_PROPERTY {
                let index = self.named_properties.insert_full(tag >> 16).0 as u32;
                tag = (FIRST_NAMED_PROPERTY + index) << 16 | tag & 0xffff;
            }
            if tag == ATTACHED_OBJECT {
                value = [u32::MAX, 1].map(u32::to_le_bytes).concat();
            } else if get_fixed_size(tag).is_none() {
                let size = (value.len() as u32 + terminator_bytes).to_le_bytes().into();
                self.streams
                    .insert(build_stream_path(storage, tag), std::mem::replace(&mut value, size));
            }
            value.resize(8, 0);
            entries.extend(
                [&tag.to_le_bytes()[..], &READABLE_AND_WRITABLE.to_le_bytes(), &value].concat(),
            );
        }
        self.streams.insert(storage.join(PROPERTIES_STREAM), entries);
    }

    fn write_name_map(&mut self, name_map: &Properties) {
        let mut values = NAME_MAP_TAGS.map(|tag| {
            name_map
                .get(&tag)
                .filter(|_| !self.named_properties.is_empty())
                .cloned()
                .unwrap_or_default()
        });
        // An entry has 8 bytes, and ends with its own index.
        let entries = (0_u16..).zip(&self.named_properties).flat_map(|(index, identifier)| {
            let offset = 8 * (identifier - FIRST_NAMED_PROPERTY) as usize;
            [read_slice(&values[1], offset, 6).unwrap_or(&[0; 6]), &index.to_le_bytes()].concat()
        });
        values[1] = entries.collect();
        for (tag, value) in NAME_MAP_TAGS.into_iter().zip(values) {
            self.streams.insert(build_stream_path(Path::new(NAME_MAP_STORAGE), tag), value);
        }
    }
}

fn build_stream_path(storage: &Path, tag: u32) -> PathBuf {
    storage.join(format!("__substg1.0_{tag:08X}"))
}
