//! Outlook's data files (PST). Each item becomes an MSG file.
//!
//! The items come from the index of all nodes, so a damaged folder hides none of them.

mod item;
mod nodes;
mod properties;

use std::io::{self, Cursor, Read, Seek};

use foldhash::HashMap;
use mail_parser::DateTime;

use self::item::read_item;
use self::nodes::{Node, NodeReader, open_nodes};
use self::properties::{Heap, Properties};
use crate::binary::read_u32;
use crate::error::{ExtractError, Result};
use crate::limits::MAX_NESTING_DEPTH;
use crate::mail::outlook::get_charset;
use crate::output::Output;
use crate::plain_text::{decode_labeled, decode_utf16};
use crate::storage::build_compound_file;

const FOLDER_NODE: u32 = 0x02;
const MESSAGE_NODE: u32 = 0x04;
const FOLDER_NAME: u32 = 0x3001;
const STORE_ID: u32 = 0x21;
const NAME_MAP_ID: u32 = 0x61;
const ROOT_FOLDER_ID: u32 = 0x122;
/// In the store: the entry ID of the folder that Outlook shows as the file itself.
const TOP_FOLDER: u32 = 0x35e0_0102;

pub(super) struct PstItem {
    /// An MSG file.
    pub bytes: Vec<u8>,
    pub date: Option<DateTime>,
    /// Equal in all versions of the file.
    pub identity: blake3::Hash,
    /// As `Inbox/Projects`.
    pub folder: String,
    /// Fails if a part of the item is missing.
    pub completeness: Result,
}

/// Yields each item, and an error for whatever may have had further ones.
pub(super) struct PstReader<'a> {
    reader: Box<dyn NodeReader + 'a>,
    messages: std::vec::IntoIter<Node>,
    /// The ID of the parent, and the properties with the name.
    folders: HashMap<u32, (u32, Properties)>,
    name_map: Properties,
    errors: Vec<io::Error>,
}

fn describe_damage(reason: impl ToString) -> ExtractError {
    ExtractError::damaged("PST", reason)
}

impl<'a> PstReader<'a> {
    pub fn open(input: impl Read + Seek + 'a) -> Result<Self> {
        let mut reader = open_nodes(input).map_err(|error| {
            describe_damage(format!("it is unreadable, or an OST file ({error})"))
        })?;
        let (mut nodes, mut errors) = reader.list_nodes(|node| {
            [FOLDER_NODE, MESSAGE_NODE].contains(&node.get_type())
                || [STORE_ID, NAME_MAP_ID].contains(&node.id)
        });
        let (mut folders, mut name_map, mut top_id) = (HashMap::default(), Properties::new(), None);
        for node in nodes.extract_if(.., |node| node.get_type() != MESSAGE_NODE) {
            let heap = Heap::read(&mut *reader, node, &mut errors);
            let properties = heap.and_then(|heap| heap.read_properties(&mut *reader, &mut errors));
            let properties = properties.map_err(|error| errors.push(error)).unwrap_or_default();
            match node.id {
                STORE_ID => {
                    top_id = properties.get(&TOP_FOLDER).and_then(|entry| read_u32(entry, 20))
                }
                NAME_MAP_ID => name_map = properties,
                id => {
                    let names = properties.into_iter().filter(|(tag, _)| tag >> 16 == FOLDER_NAME);
                    folders.insert(id, (node.parent_id, names.collect()));
                }
            }
        }
        folders.retain(|&id, _| id != ROOT_FOLDER_ID && Some(id as usize) != top_id);
        Ok(Self { reader, messages: nodes.into_iter(), folders, name_map, errors })
    }

    /// A folder has no code page of its own, so `code_page` is that of an item in it.
    fn build_folder_path(&self, id: u32, code_page: Option<u16>) -> String {
        let folders = std::iter::successors(self.folders.get(&id), |(parent_id, _)| {
            self.folders.get(parent_id)
        });
        let decode_name = |(_, properties): &(_, _)| decode_folder_name(properties, code_page);
        let mut names = Vec::from_iter(folders.take(MAX_NESTING_DEPTH).map(decode_name));
        names.reverse();
        names.join("/")
    }
}

fn decode_folder_name(properties: &Properties, code_page: Option<u16>) -> String {
    match (properties.get(&0x3001_001f), properties.get(&0x3001_001e)) {
        (Some(name), _) => decode_utf16(name),
        (_, Some(name)) => {
            decode_labeled(name, code_page.and_then(get_charset)).unwrap_or_default()
        }
        _ => "(unnamed)".into(),
    }
}

impl Iterator for PstReader<'_> {
    type Item = Result<PstItem>;

    fn next(&mut self) -> Option<Result<PstItem>> {
        if let Some(error) = self.errors.pop() {
            return Some(Err(describe_damage(format!(
                "a folder or a part of its index is unreadable ({error})"
            ))));
        }
        let node = self.messages.next()?;
        let item = read_item(&mut *self.reader, node, &self.name_map);
        let code_page = item.as_ref().ok().and_then(|item| item.code_page);
        let folder = self.build_folder_path(node.parent_id, code_page);
        let item = item.map_err(|error| {
            describe_damage(format!("an item in {folder:?} is unreadable ({error})"))
        });
        Some(item.and_then(|item| {
            let error = item
                .errors
                .first()
                .map(|error| format!("a part of the item is unreadable ({error})"));
            let completeness = error.map_or(Ok(()), |reason| Err(describe_damage(reason)));
            Ok(PstItem {
                bytes: build_compound_file(&item.streams)?,
                date: item.date,
                identity: item.identity,
                folder,
                completeness,
            })
        }))
    }
}

/// Reads a file that is not split, such as an attached one.
pub(super) fn extract_text(bytes: &[u8], output: &mut Output) -> Result {
    for (index, item) in PstReader::open(Cursor::new(bytes))?.enumerate() {
        match item {
            Ok(PstItem { bytes, completeness, .. }) => {
                output.begin_member();
                output.read_nested(&format!("item {}", index + 1), |output| {
                    output.parse_member("", &bytes).and(completeness)
                });
            }
            Err(error) => {
                output.add_warning(error);
                output.add_unread_members();
            }
        }
    }
    Ok(())
}
