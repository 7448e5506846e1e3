//! The tags that authenticate lists, dictionary buckets and pages.
//!
//! Each stored fact is encoded as a *statement* of one AES block: its subject, XORed with a kind, an
//! index and 96 bits of data. A tag is the sum of the PRF values of some statements, so tags can be
//! added up. A false reply implies a statement that the builder never made, whose value is unknown.

use bytemuck::{cast, pod_read_unaligned};
use sealdex_segment::format::bits::read_word;
use sealdex_segment::format::cipher::{BATCH_BLOCKS, BlockCipher, xor_blocks};
use sealdex_segment::format::layout::PAGE_BYTES;
use sealdex_segment::format::matrix::MAX_CHUNK_BYTES;
use sealdex_segment::format::modular::{TAG_PRIME, reduce_value};
use sealdex_segment::format::table::BUCKET_BYTES;
use wide::u32x4;

use super::ciphers::Keyword;

const DATA_BYTES: usize = 12;
const INDEX_BITS: u32 = 29;

/// What a statement asserts. The discriminants are part of the stored format.
#[derive(Clone, Copy)]
enum Kind {
    /// A posting list has a length, and a unit at an index.
    Unit = 0,
    /// A pair list has a number of positions, of a posting list of a length.
    PairDimensions = 1,
    PairBytes = 2,
    /// A posting list with a pair matrix has a length.
    MatrixLength = 3,
    ChunkBytes = 4,
    BucketBytes = 5,
    PageBytes = 6,
}

#[inline(always)]
fn encode_statement(subject: u128, kind: Kind, index: u32, [low, middle, high]: [u32; 3]) -> u128 {
    xor_blocks(subject, cast([low, middle, high, (kind as u32) << INDEX_BITS | index]))
}

/// Returns the statement that the list of `s_term` has `list_length` postings, and the encrypted
/// `unit` at `index`. Its tag is the low half of its encryption.
#[inline(always)]
pub(super) fn encode_unit_statement(
    s_term: Keyword,
    list_length: u32,
    index: u32,
    unit: u64,
) -> u128 {
    encode_statement(s_term.0, Kind::Unit, index, [unit as u32, (unit >> 32) as u32, list_length])
}

/// Adds up the PRF values of statements.
pub(super) struct TagSum<'a> {
    cipher: &'a BlockCipher,
    /// Starts with `queued_count` statements that are not in `sum` yet.
    queue: [u128; BATCH_BLOCKS],
    queued_count: usize,
    sum: u128,
}

impl<'a> TagSum<'a> {
    #[inline]
    pub fn new(cipher: &'a BlockCipher) -> Self {
        Self { cipher, queue: [0; _], queued_count: 0, sum: 0 }
    }

    /// Adds each of `statements`.
    #[inline(always)]
    pub fn add_statements(&mut self, mut statements: impl ExactSizeIterator<Item = u128>) {
        while statements.len() > 0 {
            let free = &mut self.queue[self.queued_count..];
            self.queued_count += free.len().min(statements.len());
            free.iter_mut().zip(&mut statements).for_each(|(block, statement)| *block = statement);
            if self.queued_count == BATCH_BLOCKS {
                self.flush_queue();
            }
        }
    }

    /// Adds the pair list of `s_term` and `x_term`, whose unmasked positions are `encoded`.
    #[inline]
    pub fn add_pair_list(
        &mut self,
        (s_term, x_term): (Keyword, Keyword),
        list_length: u32,
        position_count: u32,
        encoded: &[u8],
    ) {
        let pair = s_term.get_pair_input(x_term);
        let dimensions =
            encode_statement(pair, Kind::PairDimensions, 0, [list_length, position_count, 0]);
        self.add_statements(std::iter::once(dimensions));
        self.add_bytes(pair, Kind::PairBytes, 0, encoded);
    }

    /// Adds the masked `chunk` at `index` of the pair matrix of `s_term`.
    #[inline]
    pub fn add_chunk(&mut self, s_term: Keyword, list_length: u32, index: usize, chunk: &[u8]) {
        let length = encode_statement(s_term.0, Kind::MatrixLength, 0, [list_length, 0, 0]);
        self.add_statements(std::iter::once(length));
        self.add_bytes(
            s_term.0,
            Kind::ChunkBytes,
            index * MAX_CHUNK_BYTES.div_ceil(DATA_BYTES),
            chunk,
        );
    }

    /// Returns the tag of the dictionary `bucket` at `index`. The sum must be empty.
    #[inline]
    pub fn compute_bucket_tag(&mut self, index: usize, bucket: &[u8; BUCKET_BYTES]) -> u64 {
        self.add_bytes(0, Kind::BucketBytes, index * BUCKET_BYTES.div_ceil(DATA_BYTES), bucket);
        self.take_tag()
    }

    /// Returns the tag of the `page` at `index`. The sum must be empty.
    pub fn compute_page_tag(&mut self, index: usize, page: &[u8; PAGE_BYTES]) -> u64 {
        self.add_bytes(0, Kind::PageBytes, index * PAGE_BYTES.div_ceil(DATA_BYTES), page);
        self.take_tag()
    }

    /// Returns the tag of all that was added, and empties the sum.
    #[inline]
    pub fn take_tag(&mut self) -> u64 {
        self.flush_queue();
        reduce_value::<TAG_PRIME>(std::mem::take(&mut self.sum))
    }

    /// Adds a statement for every [`DATA_BYTES`] of `bytes`, whose length the caller must fix.
    #[inline(never)]
    fn add_bytes(&mut self, subject: u128, kind: Kind, first_index: usize, bytes: &[u8]) {
        let mut fields: u32x4 = cast(encode_statement(0, kind, first_index as u32, [0; 3]));
        self.add_statements((0..bytes.len().div_ceil(DATA_BYTES)).map(|index| {
            let data = read_block(&bytes[index * DATA_BYTES..]) & u32x4::from([!0, !0, !0, 0]);
            let statement = xor_blocks(subject, cast(data | fields));
            fields += u32x4::from([0, 0, 0, 1]);
            statement
        }));
    }

    #[inline(never)]
    fn flush_queue(&mut self) {
        let blocks = &mut self.queue[..std::mem::take(&mut self.queued_count)];
        self.cipher.encrypt_blocks(blocks);
        self.sum += blocks.iter().map(|&block| u128::from(block as u64)).sum::<u128>();
    }
}

/// Returns the first 16 of `bytes`, zero-extended.
#[inline(always)]
fn read_block(bytes: &[u8]) -> u32x4 {
    match bytes.get(..16) {
        Some(block) => pod_read_unaligned(block),
        None => cast([read_word(bytes, 0), read_word(bytes, 8)]),
    }
}
