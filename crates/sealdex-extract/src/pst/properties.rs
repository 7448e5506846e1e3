//! The properties and tables in the nodes of a PST file (MS-PST, section 2.3).
//!
//! `outlook-pst` has this layer too, but reads no attached message, and no table or property of an item
//! if one of them is damaged.

use std::collections::BTreeMap;
use std::io;

use super::nodes::{Node, NodeReader};
use crate::binary::{read_slice, read_u16, read_u32};

const PROPERTY_SIGNATURE: u8 = 0xbc;
const TABLE_SIGNATURE: u8 = 0x7c;
/// The trees of a heap have at most this many levels above their leaves.
const MAX_TREE_LEVELS: u8 = 4;

/// The values by their tags: the identifier in the high half, and the type in the low one.
pub(super) type Properties = BTreeMap<u32, Vec<u8>>;

/// Returns the size of each value of the property with `tag`, if that is fixed and at most 8.
pub(super) fn get_fixed_size(tag: u32) -> Option<usize> {
    match tag & 0xffff {
        0x0b => Some(1),
        0x02 => Some(2),
        0x03 | 0x04 | 0x0a => Some(4),
        0x05..=0x07 | 0x14 | 0x40 => Some(8),
        _ => None,
    }
}

fn require<T>(value: Option<T>) -> io::Result<T> {
    value.ok_or_else(|| io::Error::other("a structure exceeds its block"))
}

/// The data of one node.
pub(super) struct Heap {
    blocks: Vec<Vec<u8>>,
    pub subnodes: Vec<Node>,
}

impl Heap {
    /// Appends to `errors` if only the subnodes are unreadable.
    pub fn read(
        reader: &mut dyn NodeReader,
        node: Node,
        errors: &mut Vec<io::Error>,
    ) -> io::Result<Self> {
        let blocks = reader.read_blocks(node)?;
        let subnodes = reader.list_subnodes(node).map_err(|error| errors.push(error));
        Ok(Self { blocks, subnodes: subnodes.unwrap_or_default() })
    }

    /// Omits each value that is unreadable, and appends its error to `errors`.
    pub fn read_properties(
        &self,
        reader: &mut dyn NodeReader,
        errors: &mut Vec<io::Error>,
    ) -> io::Result<Properties> {
        let header = self.get_root(PROPERTY_SIGNATURE)?;
        let level = require(header.get(3).filter(|&&level| level <= MAX_TREE_LEVELS))?;
        let mut pages = vec![require(read_u32(header, 4))?];
        for _ in 0..*level {
            let records =
                io::Result::<Vec<_>>::from_iter(pages.iter().map(|&id| self.get_item(id)))?
                    .concat();
            pages = records.chunks_exact(6).filter_map(|record| read_u32(record, 2)).collect();
        }
        let mut properties = Properties::new();
        for id in pages {
            for record in self.get_item(id)?.chunks_exact(8) {
                let tag = (require(read_u32(record, 0))? as u32).rotate_left(16);
                let value = match get_fixed_size(tag) {
                    Some(size @ ..=4) => Ok(record[4..4 + size].to_vec()),
                    _ => self
                        .read_value(reader, require(read_u32(record, 4))?)
                        .map(|blocks| blocks.concat()),
                };
                properties
                    .extend(value.map(|value| (tag, value)).map_err(|error| errors.push(error)));
            }
        }
        Ok(properties)
    }

    pub fn read_rows(&self, reader: &mut dyn NodeReader) -> io::Result<Vec<Properties>> {
        let header = self.get_root(TABLE_SIGNATURE)?;
        let columns = require(read_slice(header, 22, 8 * usize::from(*require(header.get(1))?)))?;
        let bitmap_offset = require(read_u16(header, 6))?;
        let row_bytes = require(read_u16(header, 8).filter(|&bytes| bytes > 0))?;
        let mut rows = Vec::new();
        // No row spans two blocks.
        for block in self.read_value(reader, require(read_u32(header, 14))?)? {
            for row in block.chunks_exact(row_bytes) {
                let mut properties = Properties::new();
                for column in columns.chunks_exact(8) {
                    let (tag, bit) = (require(read_u32(column, 0))? as u32, usize::from(column[7]));
                    if require(row.get(bitmap_offset + bit / 8))? & 0x80 >> (bit % 8) == 0 {
                        continue;
                    }
                    let cell =
                        require(read_slice(row, require(read_u16(column, 4))?, column[6].into()))?;
                    let value = match get_fixed_size(tag) {
                        Some(_) => cell.to_vec(),
                        None => self.read_value(reader, require(read_u32(cell, 0))?)?.concat(),
                    };
                    properties.insert(tag, value);
                }
                rows.push(properties);
            }
        }
        Ok(rows)
    }

    pub fn find_subnode(&self, id: usize) -> io::Result<Node> {
        let node = self.subnodes.iter().find(|node| node.id as usize == id);
        node.copied().ok_or_else(|| io::Error::other(format!("subnode {id} is missing")))
    }

    fn get_root(&self, signature: u8) -> io::Result<&[u8]> {
        let first = require(
            self.blocks.first().filter(|first| first.get(2..4) == Some(&[0xec, signature])),
        )?;
        self.get_item(require(read_u32(first, 4))?)
    }

    fn get_item(&self, id: usize) -> io::Result<&[u8]> {
        let Some(index) = (id >> 5 & 0x7ff).checked_sub(1) else { return Ok(&[]) };
        require(self.blocks.get(id >> 16).and_then(|block| {
            let map = block.get(read_u16(block, 0)?..)?;
            (index < read_u16(map, 0)?).then_some(())?;
            block.get(read_u16(map, 4 + 2 * index)?..read_u16(map, 6 + 2 * index)?)
        }))
    }

    /// Returns the blocks of the item or the subnode with `id`.
    fn read_value(&self, reader: &mut dyn NodeReader, id: usize) -> io::Result<Vec<Vec<u8>>> {
        match id & 0x1f {
            0 => Ok(vec![self.get_item(id)?.to_vec()]),
            _ => reader.read_blocks(self.find_subnode(id)?),
        }
    }
}
