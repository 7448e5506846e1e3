//! The nodes and blocks of a PST file (MS-PST, section 2.2), which `outlook-pst` verifies and decodes.

use std::io::{self, Cursor, Read, Seek};

use outlook_pst::ndb::block::{Block, DataTree, SubNodeTree};
use outlook_pst::ndb::block_id::BlockId;
use outlook_pst::ndb::header::Header;
use outlook_pst::ndb::page::{BTreePage, BTreePageEntry, NodeBTreeEntry, RootBTreePage};
use outlook_pst::ndb::root::Root;
use outlook_pst::{AnsiPstFile, PstFile, UnicodePstFile};

const HEADER_BYTES: u64 = 564;
/// Of 512 bytes each. The library would keep every page that it has read.
const MAX_CACHED_PAGES: usize = 16_384;

/// A folder, a message, an attachment, a table or a long value.
#[derive(Clone, Copy)]
pub(super) struct Node {
    pub id: u32,
    /// The folder of a folder or a message.
    pub parent_id: u32,
    pub data_block: u64,
    pub subnode_block: Option<u64>,
}

impl Node {
    pub fn get_type(self) -> u32 {
        self.id & 0x1f
    }
}

pub(super) trait NodeReader {
    /// Returns the nodes that `is_selected` accepts, ascending, and the error of each unreadable page.
    fn list_nodes(&mut self, is_selected: fn(Node) -> bool) -> (Vec<Node>, Vec<io::Error>);

    fn read_blocks(&mut self, node: Node) -> io::Result<Vec<Vec<u8>>>;

    fn list_subnodes(&mut self, node: Node) -> io::Result<Vec<Node>>;
}

/// The library's methods have bounds that only its two formats can name.
macro_rules! open_format {
    ($format:ty, $key:ty, $file:expr, $input:expr) => {{
        type BlockIndex = <$format as PstFile>::BlockBTree;
        type NodeIndex = <$format as PstFile>::NodeBTree;

        struct Reader<R> {
            input: R,
            file: $format,
            blocks: BlockIndex,
            pages: std::collections::BTreeMap<<$format as PstFile>::PageId, BlockIndex>,
        }

        impl<R: Read + Seek> Reader<R> {
            fn find_block(&mut self, id: u64) -> io::Result<<$format as PstFile>::BlockBTreeEntry> {
                if self.pages.len() > MAX_CACHED_PAGES {
                    self.pages.clear();
                }
                let key = <$format as PstFile>::BlockId::from(id as $key).search_key();
                self.blocks.find_entry(&mut self.input, key, &mut self.pages)
            }
        }

        impl<R: Read + Seek> NodeReader for Reader<R> {
            fn list_nodes(&mut self, is_selected: fn(Node) -> bool) -> (Vec<Node>, Vec<io::Error>) {
                let (mut nodes, mut errors) = (Vec::new(), Vec::new());
                let mut pending = vec![(*self.file.header().root().node_btree(), u8::MAX)];
                while let Some((page, parent_level)) = pending.pop() {
                    match NodeIndex::read(&mut self.input, page) {
                        Ok(RootBTreePage::Intermediate(page, ..))
                            if page.level() < parent_level =>
                        {
                            let children = page.entries().iter().rev();
                            pending.extend(children.map(|entry| (entry.block(), page.level())));
                        }
                        Ok(RootBTreePage::Leaf(page)) => {
                            let all = page.entries().iter().map(|entry| Node {
                                id: entry.node().into(),
                                parent_id: entry.parent().map_or(0, u32::from),
                                data_block: entry.data().into_u64(),
                                subnode_block: entry.sub_node().map(BlockId::into_u64),
                            });
                            nodes.extend(all.filter(|&node| is_selected(node)));
                        }
                        Ok(_) => errors.push(io::Error::other("the index of nodes has a cycle")),
                        Err(error) => errors.push(error),
                    }
                }
                (nodes, errors)
            }

            fn read_blocks(&mut self, node: Node) -> io::Result<Vec<Vec<u8>>> {
                if node.data_block == 0 {
                    return Ok(Vec::new());
                }
                let entry = self.find_block(node.data_block)?;
                let Self { input, file, blocks, pages } = self;
                let (encoding, mut cache) = (file.header().crypt_method(), Default::default());
                let tree = DataTree::<$format>::read(input, encoding, &entry)?;
                let leaves = tree.blocks(input, encoding, blocks, pages, &mut cache)?;
                Ok(leaves.map(|leaf| leaf.data().to_vec()).collect())
            }

            fn list_subnodes(&mut self, node: Node) -> io::Result<Vec<Node>> {
                let Some(id) = node.subnode_block else { return Ok(Vec::new()) };
                let entry = self.find_block(id)?;
                let tree = SubNodeTree::<$format>::read(&mut self.input, &entry)?;
                let entries = tree.entries(&mut self.input, &self.blocks, &mut self.pages)?;
                let nodes = entries.map(|entry| Node {
                    id: entry.node().into(),
                    parent_id: node.id,
                    data_block: entry.block().into_u64(),
                    subnode_block: entry.sub_node().map(BlockId::into_u64),
                });
                Ok(nodes.collect())
            }
        }

        let (file, mut input) = ($file, $input);
        let blocks = BlockIndex::read(&mut input, *file.header().root().block_btree())?;
        Box::new(Reader { input, file, blocks, pages: Default::default() })
    }};
}

pub(super) fn open_nodes<'a>(
    mut input: impl Read + Seek + 'a,
) -> io::Result<Box<dyn NodeReader + 'a>> {
    let mut header = Vec::new();
    input.rewind()?;
    input.by_ref().take(HEADER_BYTES).read_to_end(&mut header)?;
    // The version of a file with 32-bit offsets is 14 or 15.
    let is_ansi = header.get(10).is_some_and(|version| [14, 15].contains(version));
    let header = Box::new(Cursor::new(header));
    Ok(match is_ansi {
        true => open_format!(AnsiPstFile, u32, AnsiPstFile::read_from(header)?, input),
        false => open_format!(UnicodePstFile, u64, UnicodePstFile::read_from(header)?, input),
    })
}
