//! Pads, shuffles, encrypts and tags a posting list, and computes its filter columns.

use bytemuck::{cast_slice, cast_slice_mut};
use fixedbitset::FixedBitSet;
use sealdex_segment::format::blocks::{prefetch_element, prefetch_value};
use sealdex_segment::format::list::{
    LIST_HEADER_BYTES, ListShape, MAX_COLUMN_COUNT, MIN_FILTERED_LENGTH, POSTING_BYTES,
    TAGGED_POSTING_BYTES, encode_header, expand_token, get_mask_input,
};
use sealdex_segment::format::modular::TAG_BYTES;

use super::inverted_index::StoredLists;
use super::partition::Rows;
use crate::segment::ciphers::{IS_PADDING, Keyword, SegmentCiphers};
use crate::segment::columns::{BLOCK_CLASSES, CLASS_COUNT, rotate_column, select_column};
use crate::segment::random::{Domain, RandomStream};
use crate::segment::tags::{TagSum, encode_posting_statement, write_chunk_tags};

/// The number of documents that are prefetched ahead of the one being read.
const PREFETCH_DISTANCE: usize = 12;
/// After this many draws, a padding posting may repeat a document of its list.
const MAX_PADDING_DRAWS: usize = 8;
/// A document with more keywords for each column is in all columns, which bounds its cost.
const MAX_KEYWORDS_PER_COLUMN: usize = 2;

/// Writes lists. The vectors are buffers that are reused between them.
pub(super) struct ListWriter<'a> {
    ciphers: &'a SegmentCiphers,
    stored: &'a StoredLists,
    random: RandomStream<'a>,
    /// The ordinal at each position, with its [`IS_PADDING`] flag.
    postings: Vec<u32>,
    /// The documents of `postings`, while the padding is drawn.
    is_listed: FixedBitSet,
    /// The masked blocks of each column.
    columns: Vec<u128>,
    choices: Vec<u128>,
    tokens: Vec<u128>,
    blocks: Vec<u128>,
}

impl<'a> ListWriter<'a> {
    pub fn new(ciphers: &'a SegmentCiphers, stored: &'a StoredLists) -> Self {
        Self {
            ciphers,
            stored,
            random: RandomStream::new(&ciphers.randomness, Domain::PostingOrder, 0),
            postings: Vec::new(),
            is_listed: FixedBitSet::with_capacity(stored.classes.offsets.len()),
            columns: Vec::new(),
            choices: Vec::new(),
            tokens: Vec::new(),
            blocks: Vec::new(),
        }
    }

    /// Makes the next lists draw from the random stream `stream_index`, which no others may use.
    pub fn select_stream(&mut self, stream_index: usize) {
        self.random =
            RandomStream::new(&self.ciphers.randomness, Domain::PostingOrder, stream_index);
    }

    /// Prefetches for later lists. `get_index` returns the index of the one that is so many ahead.
    pub fn prefetch_lists(&self, get_index: impl Fn(usize) -> Option<usize>) {
        let StoredLists { keywords, postings, .. } = self.stored;
        if let Some(index) = get_index(4) {
            prefetch_element(keywords, index);
            prefetch_element(&postings.offsets, index);
        }
        if let Some(index) = get_index(2) {
            prefetch_element(&postings.values, postings.offsets[index] as usize);
        }
    }

    /// Fills `output` with the stored list at `index`.
    pub fn write_list(&mut self, index: usize, shape: ListShape, output: &mut [u8]) {
        let ciphers = self.ciphers;
        let keyword = self.stored.keywords[index];
        self.draw_postings(index, shape.length as usize);
        let token = ciphers.token.encrypt_block(keyword.get_list_input());
        let [_, header_mask] = expand_token(&ciphers.public_hash, token);
        output[..LIST_HEADER_BYTES].copy_from_slice(&encode_header(header_mask, shape));
        let mut tags = TagSum::new(&ciphers.tag);
        tags.add_length(keyword, shape.length);
        output[LIST_HEADER_BYTES..][..TAG_BYTES].copy_from_slice(&tags.take_tag().to_le_bytes());
        if shape.column_count > 0 {
            self.compute_columns(keyword, shape.column_count);
            self.write_chunks(keyword, shape, output);
        }
        self.write_postings(keyword, &mut output[shape.locate_postings()]);
    }

    /// Sets `postings` to the list at `index` and its padding, in random order. The padding draws
    /// documents in proportion to their keywords, as a real list does.
    fn draw_postings(&mut self, index: usize, length: usize) {
        let Self { stored, random, postings, is_listed, .. } = self;
        let pool = &stored.padding_pool[..];
        postings.clear();
        postings.extend_from_slice(stored.postings.get_row(index));
        let member_count = postings.len();
        postings.resize_with(length, || {
            let pool_index = random.generate_below(pool.len());
            prefetch_element(pool, pool_index);
            pool_index as u32
        });
        let (members, padding) = postings.split_at_mut(member_count);
        is_listed.extend(members.iter().map(|&ordinal| ordinal as usize));
        for posting in padding {
            let mut ordinal = pool[*posting as usize];
            let mut draw_count = 1;
            while is_listed.put(ordinal as usize) && draw_count < MAX_PADDING_DRAWS {
                ordinal = pool[random.generate_below(pool.len())];
                draw_count += 1;
            }
            *posting = ordinal | IS_PADDING;
        }
        for ordinal in postings.iter().map(|posting| (posting % IS_PADDING) as usize) {
            is_listed.remove(ordinal);
            prefetch_element(&stored.classes.offsets, ordinal);
        }
        random.shuffle_values(postings);
        if length >= MIN_FILTERED_LENGTH as usize {
            let first_postings = postings.iter().take(PREFETCH_DISTANCE);
            first_postings.for_each(|&posting| prefetch_classes(&stored.classes, posting));
        }
    }

    /// Sets `columns` to the masked columns of `postings`, before their rotation.
    #[inline(never)]
    fn compute_columns(&mut self, keyword: Keyword, column_count: u32) {
        let Self { ciphers, stored, postings, columns, choices, tokens, blocks: masks, .. } = self;
        let classes = &stored.classes;
        choices.clear();
        choices
            .extend((0..CLASS_COUNT / BLOCK_CLASSES).map(|index| keyword.get_choice_input(index)));
        ciphers.column_choice.encrypt_blocks(choices);
        let class_columns: &mut [u16] = cast_slice_mut(choices);
        class_columns
            .iter_mut()
            .for_each(|choice| *choice = select_column(*choice, column_count as u16 as u32) as u16);
        let class_columns: &[u16; CLASS_COUNT] =
            class_columns.first_chunk().expect("each class has a choice");
        let get_column = |class: u16| {
            usize::from(class_columns[usize::from(class) % CLASS_COUNT]) % MAX_COLUMN_COUNT as usize
        };
        tokens.clear();
        tokens.extend((0..column_count).map(|column| keyword.get_column_input(column)));
        ciphers.token.encrypt_blocks(tokens);

        let block_count = postings.len().div_ceil(u128::BITS as usize);
        columns.resize(tokens.len() * block_count, 0);
        masks.resize(tokens.len(), 0);
        let mut halves = [[0_u64; MAX_COLUMN_COUNT as usize]; 2];
        let mut later_postings = postings.iter().skip(PREFETCH_DISTANCE);
        for (block_index, block) in postings.chunks(u128::BITS as usize).enumerate() {
            for (words, postings) in halves.iter_mut().zip(block.chunks(u64::BITS as usize)) {
                let mut in_all_columns = 0;
                for (bit, &posting) in postings.iter().enumerate() {
                    later_postings.next().inspect(|&&later| prefetch_classes(classes, later));
                    let row = classes.get_row((posting % IS_PADDING) as usize);
                    if row.len() > MAX_KEYWORDS_PER_COLUMN * tokens.len() {
                        in_all_columns |= 1 << bit;
                    } else {
                        row.iter().for_each(|&class| words[get_column(class)] |= 1 << bit);
                    }
                }
                words[..tokens.len()].iter_mut().for_each(|word| *word |= in_all_columns);
                // Without this, the s-term's own column would mark the padding.
                words[get_column(keyword.get_class())] = u64::MAX;
            }
            ciphers
                .public_hash
                .hash_blocks(masks, |column| get_mask_input(tokens[column], block_index));
            let [low, high] = &mut halves;
            for (((column, mask), low), high) in
                columns.chunks_exact_mut(block_count).zip(&*masks).zip(low).zip(high)
            {
                column[block_index] = mask
                    ^ (u128::from(std::mem::take(high)) << 64 | u128::from(std::mem::take(low)));
            }
        }
    }

    /// Copies `columns` to their chunks in the list `output`, and tags those.
    #[inline(never)]
    fn write_chunks(&mut self, keyword: Keyword, shape: ListShape, output: &mut [u8]) {
        let rotation = self.ciphers.token.encrypt_block(keyword.get_rotation_input());
        let block_count = self.columns.len() / shape.column_count as usize;
        let wrapped_count = usize::from(rotate_column(0, rotation, shape.column_count));
        let (first, wrapped) =
            self.columns.split_at(self.columns.len() - wrapped_count * block_count);
        // Whole blocks are copied in the order of the file, so that each write replaces the excess
        // of the previous one. The postings follow the last.
        for (column, blocks) in
            (0..).zip(wrapped.chunks_exact(block_count).chain(first.chunks_exact(block_count)))
        {
            let (chunk_index, range) = shape.locate_column(column);
            let target = &mut output[shape.get_chunk_offset(chunk_index) + range.start..];
            match blocks {
                [block] => target[..16].copy_from_slice(&block.to_le_bytes()),
                _ => target[..size_of_val(blocks)].copy_from_slice(cast_slice(blocks)),
            }
        }
        let chunks = &mut output[shape.get_chunk_offset(0)..shape.locate_postings().start];
        write_chunk_tags(
            &self.ciphers.tag,
            keyword,
            shape.count_chunk_bytes(),
            chunks,
            &mut self.blocks,
        );
    }

    #[inline(never)]
    fn write_postings(&mut self, keyword: Keyword, output: &mut [u8]) {
        let Self { ciphers, postings, blocks, .. } = self;
        blocks.clear();
        blocks.extend((0..postings.len() as u32).map(|position| keyword.get_pad_input(position)));
        ciphers.posting.encrypt_blocks(blocks);
        for ((position, posting), block) in (0..).zip(&mut *postings).zip(&mut *blocks) {
            *posting ^= *block as u32 % (1 << (8 * POSTING_BYTES));
            *block = encode_posting_statement(keyword, position, *posting);
        }
        ciphers.tag.encrypt_blocks(blocks);
        let outputs = output.as_chunks_mut::<TAGGED_POSTING_BYTES>().0;
        for ((output, &posting), tag) in outputs.iter_mut().zip(&*postings).zip(&*blocks) {
            let tagged = tag << (8 * POSTING_BYTES) | u128::from(posting);
            output.copy_from_slice(&tagged.to_le_bytes()[..TAGGED_POSTING_BYTES]);
        }
    }
}

#[inline(always)]
fn prefetch_classes(classes: &Rows<u16>, posting: u32) {
    let row = classes.get_row((posting % IS_PADDING) as usize);
    row.iter().step_by(32).take(8).chain(row.last()).for_each(prefetch_value);
}
