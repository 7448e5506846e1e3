//! The tags that authenticate lists and cross-tags.
//!
//! Each stored fact is encoded as a *statement* of one AES block: its subject, XORed with a kind, an
//! index and 96 bits of data. A tag is the sum of the PRF values of some statements, so tags can be
//! added up. A false reply implies a statement that the builder never made, whose value is unknown.

use bytemuck::{cast, pod_read_unaligned};
use sealdex_segment::format::bits::read_word;
use sealdex_segment::format::cipher::{BATCH_BLOCKS, BlockCipher, xor_blocks};
use sealdex_segment::format::modular::{TAG_BYTES, reduce_tag};
use sealdex_segment::format::wire::take_array;
use wide::u32x4;

use super::ciphers::Keyword;
use super::error::{FailedCheck, SchemeError};

const DATA_BYTES: usize = 12;
const INDEX_BITS: u32 = 30;

/// What a statement asserts. The discriminants are part of the stored format.
#[derive(Clone, Copy)]
enum Kind {
    /// At index 0, a posting list's length. At a position plus 1, its encrypted posting.
    List = 0,
    /// Without a subject, a bucket of the cross-tag table.
    ChunkBytes = 1,
}

#[inline(always)]
fn encode_statement(subject: u128, kind: Kind, index: u32, [low, middle, high]: [u32; 3]) -> u128 {
    xor_blocks(subject, cast([low, middle, high, (kind as u32) << INDEX_BITS | index]))
}

/// Returns the statement that the list of `s_term` has the encrypted `posting` at `position`. Its
/// tag is the low half of its encryption.
#[inline(always)]
pub(super) fn encode_posting_statement(s_term: Keyword, position: u32, posting: u32) -> u128 {
    encode_statement(s_term.0, Kind::List, position + 1, [posting, 0, 0])
}

/// Returns a statement for every [`DATA_BYTES`] of `bytes`, which is the item at `index` among
/// items of equal length.
#[inline(always)]
fn encode_byte_statements(
    subject: u128,
    kind: Kind,
    index: usize,
    bytes: &[u8],
) -> impl ExactSizeIterator<Item = u128> {
    let statement_count = bytes.len().div_ceil(DATA_BYTES);
    let mut fields: u32x4 =
        cast(encode_statement(0, kind, (index * statement_count) as u32, [0; 3]));
    (0..statement_count).map(move |index| {
        let data = read_block(&bytes[index * DATA_BYTES..]) & u32x4::from([!0, !0, !0, 0]);
        let statement = xor_blocks(subject, cast(data | fields));
        fields += u32x4::from([0, 0, 0, 1]);
        statement
    })
}

#[inline(always)]
fn sum_values(encrypted_statements: &[u128]) -> u128 {
    encrypted_statements.iter().map(|&block| u128::from(block as u64)).sum()
}

/// Writes the tag that follows each chunk of `chunk_bytes` in `tagged_chunks`. Unlike a [`TagSum`]
/// for each, it encrypts all `statements` in one call.
pub(super) fn write_chunk_tags(
    cipher: &BlockCipher,
    s_term: Keyword,
    chunk_bytes: usize,
    tagged_chunks: &mut [u8],
    statements: &mut Vec<u128>,
) {
    statements.clear();
    for (index, tagged) in tagged_chunks.chunks_exact(chunk_bytes + TAG_BYTES).enumerate() {
        statements.extend(encode_byte_statements(
            s_term.0,
            Kind::ChunkBytes,
            index,
            &tagged[..chunk_bytes],
        ));
    }
    cipher.encrypt_blocks(statements);
    let values = statements.chunks_exact(chunk_bytes.div_ceil(DATA_BYTES));
    for (tagged, values) in tagged_chunks.chunks_exact_mut(chunk_bytes + TAG_BYTES).zip(values) {
        tagged[chunk_bytes..].copy_from_slice(&reduce_tag(sum_values(values)).to_le_bytes());
    }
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

    /// Adds the statement that the list of `s_term` has `length` postings. That fixes the size of
    /// its chunks.
    #[inline]
    pub fn add_length(&mut self, s_term: Keyword, length: u32) {
        self.add_statements(std::iter::once(encode_statement(
            s_term.0,
            Kind::List,
            0,
            [length, 0, 0],
        )));
    }

    /// Adds the masked `chunk` at `index` of the columns of `s_term`.
    #[inline]
    pub fn add_chunk(&mut self, s_term: Keyword, index: usize, chunk: &[u8]) {
        self.add_bytes(s_term.0, Kind::ChunkBytes, index, chunk);
    }

    /// Adds the encrypted `bucket` at `index` of the cross-tag table.
    #[inline]
    pub fn add_cross_tags(&mut self, index: u32, bucket: &[u8]) {
        self.add_bytes(0, Kind::ChunkBytes, index as usize, bucket);
    }

    /// Returns the tag of all that was added, and empties the sum.
    #[inline]
    pub fn take_tag(&mut self) -> u64 {
        self.flush_queue();
        reduce_tag(std::mem::take(&mut self.sum))
    }

    #[inline(never)]
    fn add_bytes(&mut self, subject: u128, kind: Kind, index: usize, bytes: &[u8]) {
        self.add_statements(encode_byte_statements(subject, kind, index, bytes));
    }

    #[inline(never)]
    fn flush_queue(&mut self) {
        let blocks = &mut self.queue[..std::mem::take(&mut self.queued_count)];
        self.cipher.encrypt_blocks(blocks);
        self.sum += sum_values(blocks);
    }
}

/// Consumes a tag from `reply`, and fails with `check` unless it is `expected`.
#[inline]
pub(super) fn check_tag(
    reply: &mut &[u8],
    expected: u64,
    check: FailedCheck,
) -> Result<(), SchemeError> {
    if u64::from_le_bytes(take_array(reply)?) != expected {
        return Err(check.into());
    }
    Ok(())
}

/// Returns the first 16 of `bytes`, zero-extended.
#[inline(always)]
fn read_block(bytes: &[u8]) -> u32x4 {
    match bytes.get(..16) {
        Some(block) => pod_read_unaligned(block),
        None => cast([read_word(bytes, 0), read_word(bytes, 8)]),
    }
}
