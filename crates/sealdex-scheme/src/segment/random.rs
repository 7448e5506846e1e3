//! Secret pseudorandom streams of a segment: AES in counter mode.

use sealdex_segment::format::cipher::{BATCH_BLOCKS, BlockCipher};

/// The use of a stream.
#[derive(Clone, Copy)]
pub(super) enum Domain {
    PostingOrder,
    HeapOrder,
    HeapFiller,
    DictionaryFiller,
    ListPadding,
    CrossTagFiller,
}

/// Returns the AES input of block `counter` of the stream (`domain`, `stream_index`).
pub(super) fn get_stream_input(domain: Domain, stream_index: usize, counter: u64) -> u128 {
    (domain as u128) << 120 | (stream_index as u128) << 64 | u128::from(counter)
}

pub(super) struct RandomStream<'a> {
    cipher: &'a BlockCipher,
    next_input: u128,
    buffer: [u128; BATCH_BLOCKS],
    remaining_words: usize,
}

impl<'a> RandomStream<'a> {
    pub fn new(cipher: &'a BlockCipher, domain: Domain, stream_index: usize) -> Self {
        let next_input = get_stream_input(domain, stream_index, 0);
        Self { cipher, next_input, buffer: [0; BATCH_BLOCKS], remaining_words: 0 }
    }

    /// Returns a value below `bound`, with a bias of at most `bound / 2^64`.
    #[inline]
    pub fn generate_below(&mut self, bound: usize) -> usize {
        ((u128::from(self.generate_word()) * bound as u128) >> 64) as usize
    }

    pub fn fill_bytes(&mut self, bytes: &mut [u8]) {
        let (words, rest) = bytes.as_chunks_mut();
        words.fill_with(|| self.generate_word().to_le_bytes());
        rest.copy_from_slice(&self.generate_word().to_le_bytes()[..rest.len()]);
    }

    #[inline]
    pub fn generate_word(&mut self) -> u64 {
        if self.remaining_words == 0 {
            self.refill_buffer();
            self.remaining_words = 2 * BATCH_BLOCKS;
        }
        self.remaining_words -= 1;
        bytemuck::cast_slice(&self.buffer)[self.remaining_words]
    }

    /// The Fisher-Yates shuffle.
    pub fn shuffle_values(&mut self, values: &mut [u32]) {
        for index in 1..values.len() {
            values.swap(index, self.generate_below(index + 1));
        }
    }

    fn refill_buffer(&mut self) {
        for block in &mut self.buffer {
            *block = self.next_input;
            self.next_input += 1;
        }
        self.cipher.encrypt_blocks(&mut self.buffer);
    }
}
