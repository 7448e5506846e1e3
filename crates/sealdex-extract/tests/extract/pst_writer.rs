//! Writes small Unicode PST files, by MS-PST and without the product's code.

/// A tag and its value. A value of over [`MAX_HEAP_ITEM_BYTES`] goes into a subnode.
pub type Property = (u32, Vec<u8>);

const MAX_HEAP_ITEM_BYTES: usize = 1000;
const MAX_BLOCK_BYTES: usize = 8176;

/// The IDs of a node's data and of its subnodes.
#[derive(Clone, Copy)]
pub struct Blocks(u64, u64);

pub struct PstWriter {
    bytes: Vec<u8>,
    block_entries: Vec<Vec<u8>>,
    node_entries: Vec<Vec<u8>>,
}

pub fn encode_string(identifier: u32, text: &str) -> Property {
    (identifier << 16 | 0x1f, text.encode_utf16().flat_map(u16::to_le_bytes).collect())
}

fn compute_crc(bytes: &[u8]) -> [u8; 4] {
    let shift_bit = |crc: u32, _| (crc >> 1) ^ ((crc & 1) * 0xedb8_8320);
    bytes.iter().fold(0, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), shift_bit)).to_le_bytes()
}

fn encode_numbers(numbers: &[u64]) -> Vec<u8> {
    numbers.iter().flat_map(|number| number.to_le_bytes()).collect()
}

/// The first of `items` is the root, and has the ID 32.
fn encode_heap(signature: u8, items: &[Vec<u8>]) -> Vec<u8> {
    let mut heap = vec![0, 0, 0xec, signature, 32, 0, 0, 0, 0, 0, 0, 0];
    let mut map = vec![items.len() as u16, 0, heap.len() as u16];
    for item in items {
        heap.extend(item);
        map.push(heap.len() as u16);
    }
    heap.resize(heap.len().next_multiple_of(2), 0);
    let map_offset = heap.len() as u16;
    heap[..2].copy_from_slice(&map_offset.to_le_bytes());
    heap.extend(map.into_iter().flat_map(u16::to_le_bytes));
    heap
}

impl PstWriter {
    pub fn new() -> Self {
        Self { bytes: vec![0; 1024], block_entries: Vec::new(), node_entries: Vec::new() }
    }

    fn write_block(&mut self, data: &[u8], is_internal: bool) -> u64 {
        let id = 4 * (self.block_entries.len() as u64 + 1) + 2 * u64::from(is_internal);
        let offset = self.bytes.len();
        self.block_entries.push(encode_numbers(&[id, offset as u64, data.len() as u64 | 2 << 16]));
        self.bytes.extend(data);
        self.bytes.resize(offset + (data.len() + 16).next_multiple_of(64) - 16, 0);
        self.bytes.extend(
            [&(data.len() as u32).to_le_bytes()[..], &compute_crc(data), &id.to_le_bytes()]
                .concat(),
        );
        id
    }

    fn write_data(&mut self, data: &[u8]) -> u64 {
        match &Vec::from_iter(
            data.chunks(MAX_BLOCK_BYTES).map(|chunk| self.write_block(chunk, false)),
        )[..]
        {
            [id] => *id,
            ids => {
                let header = 0x0101 | (ids.len() as u64) << 16 | (data.len() as u64) << 32;
                self.write_block(&encode_numbers(&[&[header], ids].concat()), true)
            }
        }
    }

    pub fn write_properties(
        &mut self,
        mut properties: Vec<Property>,
        mut subnodes: Vec<(u32, Blocks)>,
    ) -> Blocks {
        properties.sort();
        let mut items = vec![vec![0xb5, 2, 6, 0, 64, 0, 0, 0], Vec::new()];
        for (tag, value) in properties {
            let reference = if tag & 0xffff == 3 {
                u32::from_le_bytes(value.try_into().unwrap())
            } else if value.len() > MAX_HEAP_ITEM_BYTES {
                subnodes.push((tag >> 11 | 0x1f, Blocks(self.write_data(&value), 0)));
                tag >> 11 | 0x1f
            } else {
                items.push(value);
                32 * items.len() as u32
            };
            items[1].extend([tag.rotate_left(16), reference].map(u32::to_le_bytes).concat());
        }
        let data_id = self.write_data(&encode_heap(0xbc, &items));
        subnodes.sort_by_key(|(id, _)| *id);
        let entries =
            subnodes.iter().flat_map(|&(id, Blocks(data, nested))| [id.into(), data, nested]);
        let index = Vec::from_iter([2 | (subnodes.len() as u64) << 16].into_iter().chain(entries));
        Blocks(
            data_id,
            if subnodes.is_empty() { 0 } else { self.write_block(&encode_numbers(&index), true) },
        )
    }

    /// Each of `recipients` is a type and an address.
    pub fn write_recipients(&mut self, recipients: &[(u32, &str)]) -> (u32, Blocks) {
        let mut header = vec![0x7c, 2, 8, 0, 8, 0, 8, 0, 9, 0, 0, 0, 0, 0, 64, 0, 0, 0, 0, 0, 0, 0];
        header.extend([3, 0, 0x15, 0x0c, 0, 0, 4, 0, 0x1f, 0, 0x03, 0x30, 4, 0, 4, 1]);
        let mut items = vec![header, Vec::new()];
        for (recipient_type, address) in recipients {
            items.push(encode_string(0, address).1);
            let cells = [*recipient_type, 32 * items.len() as u32].map(u32::to_le_bytes).concat();
            items[1].extend(cells.into_iter().chain([0xc0]));
        }
        (0x692, Blocks(self.write_data(&encode_heap(0x7c, &items)), 0))
    }

    /// The IDs must ascend.
    pub fn add_node(&mut self, id: u32, parent_id: u32, Blocks(data, subnodes): Blocks) {
        self.node_entries.push(encode_numbers(&[id.into(), data, subnodes, parent_id.into()]));
    }

    /// Returns the ID and the offset of the root page.
    fn write_tree(&mut self, entries: Vec<Vec<u8>>, page_type: u8, level: u8) -> Vec<u8> {
        let max_count = 488 / entries[0].len();
        let pages = Vec::from_iter(entries.chunks(max_count).map(|chunk| {
            let mut page = chunk.concat();
            page.resize(488, 0);
            page.extend([
                chunk.len() as u8,
                max_count as u8,
                chunk[0].len() as u8,
                level,
                0,
                0,
                0,
                0,
            ]);
            self.bytes.resize(self.bytes.len().next_multiple_of(512), 0);
            let offset = (self.bytes.len() as u64).to_le_bytes();
            self.bytes.extend(
                [&page[..], &[page_type, page_type, 0, 0], &compute_crc(&page), &offset].concat(),
            );
            [&chunk[0][..8], &offset, &offset].concat()
        }));
        if let [root] = &pages[..] {
            root[8..].into()
        } else {
            self.write_tree(pages, page_type, level + 1)
        }
    }

    pub fn finish(mut self) -> Vec<u8> {
        let nodes = self.write_tree(self.node_entries.clone(), 0x81, 0);
        let blocks = self.write_tree(self.block_entries.clone(), 0x80, 0);
        let mut bytes = self.bytes;
        bytes[..16].copy_from_slice(b"!BDN\0\0\0\0SM\x17\0\x13\0\x01\x01");
        bytes[216..248].copy_from_slice(&[nodes, blocks].concat());
        bytes[512] = 0x80;
        for (offset, length) in [(4, 471), (524, 516)] {
            let crc = compute_crc(&bytes[8..8 + length]);
            bytes[offset..offset + 4].copy_from_slice(&crc);
        }
        bytes
    }
}
