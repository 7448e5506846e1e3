//! Locates and unmasks pair lists.

use bytemuck::{cast_slice_mut, pod_read_unaligned};

use crate::IndexError;
use crate::dictionary::List;
use crate::format::bits::get_packed_length;
use crate::format::list::{FOLD_COUNT, MatrixKind, get_mask_input, mask_selector};
use crate::format::positions::PositionCodec;
use crate::format::wire::{MalformedMessage, PairTerm};
use crate::segment::SegmentView;

pub(crate) const INVALID_PAIR_LIST: IndexError =
    IndexError::MalformedRequest(MalformedMessage("a pair token belongs to another posting list"));

/// Lists are unmasked together until they fill this many AES blocks, which fit the L1 cache.
const UNMASKED_BLOCKS: usize = 256;

/// The location of a term's masked positions.
pub(crate) struct PairList {
    pub codec: PositionCodec,
    pub offset: usize,
    pub length: usize,
    /// Whether the list holds the positions that lack the x-term.
    pub is_complement: bool,
    /// Whether the list is a column that must be repeated to cover the posting list.
    pub is_folded: bool,
}

/// An x-term, and its pair list if it has one.
pub(crate) type OpenTerm = (PairTerm, Option<PairList>);

impl PairList {
    /// Returns the number of AES blocks that the list occupies once it is unmasked and unfolded.
    #[inline]
    fn count_blocks(&self) -> usize {
        (self.length * if self.is_folded { FOLD_COUNT } else { 1 }).div_ceil(16)
    }
}

#[inline]
pub(crate) fn open_list(postings: List, list: List) -> Result<PairList, IndexError> {
    let (codec, is_complement) =
        PositionCodec::for_pair_list(list.entry_count, postings.entry_count)
            .ok_or(INVALID_PAIR_LIST)?;
    let (offset, length) = (list.offset, codec.get_encoded_length());
    Ok(PairList { codec, offset, length, is_complement, is_folded: false })
}

/// Locates the column of `term` in the pair matrix that `postings` must have.
#[inline]
pub(crate) fn open_column(
    view: &SegmentView,
    postings: List,
    term: PairTerm,
    selector_mask: u128,
) -> Option<PairList> {
    let List { entry_count, offset, matrix } = postings;
    // A folded column is a superset, so excluding it would lose matches.
    if term.is_excluded && matrix == MatrixKind::Folded {
        return None;
    }
    let column = u8::try_from(mask_selector(term.selector, selector_mask)).ok()?;
    let (codec, length) =
        (PositionCodec::for_column(entry_count), matrix.count_column_bytes(entry_count));
    let matrix_offset = offset + get_packed_length(entry_count as usize, view.layout.slot_bits);
    let offset = matrix_offset + usize::from(column) * length;
    let is_folded = length < codec.get_encoded_length();
    Some(PairList { codec, offset, length, is_complement: false, is_folded })
}

/// Unmasks the pair lists of many terms together, because each call of AES has a fixed cost.
#[derive(Default)]
pub(crate) struct PairListReader {
    /// The index of the first term in `first_blocks`.
    first_term: usize,
    /// The index in `blocks` at which the list of each consecutive term starts.
    first_blocks: Vec<usize>,
    inputs: Vec<u128>,
    blocks: Vec<u128>,
}

impl PairListReader {
    /// Discards the lists of the previous batch of terms.
    pub fn clear(&mut self) {
        self.first_blocks.clear();
    }

    /// Returns the encoded positions of `terms[index]`, followed by arbitrary blocks.
    #[inline]
    pub fn read_list(
        &mut self,
        view: &mut SegmentView,
        terms: &[OpenTerm],
        index: usize,
    ) -> Result<&[u128], IndexError> {
        if index.wrapping_sub(self.first_term) >= self.first_blocks.len() {
            self.first_term = index;
            self.unmask_lists(view, &terms[index..])?;
        }
        Ok(&self.blocks[self.first_blocks[index - self.first_term]..])
    }

    /// Unmasks the lists of a non-empty prefix of `terms`.
    #[inline(never)]
    fn unmask_lists(
        &mut self,
        view: &mut SegmentView,
        terms: &[OpenTerm],
    ) -> Result<(), IndexError> {
        let Self { first_blocks, inputs, blocks, .. } = self;
        first_blocks.clear();
        inputs.clear();
        for (term, list) in terms {
            first_blocks.push(inputs.len());
            let block_count = list.as_ref().map_or(0, PairList::count_blocks);
            inputs.extend((0..block_count).map(|index| get_mask_input(term.token, index)));
            if inputs.len() >= UNMASKED_BLOCKS {
                break;
            }
        }
        // One more block keeps the decoder of the last list on its whole-word path.
        inputs.push(0);
        view.hash.hash_inputs(inputs, blocks);
        for ((_, list), &first_block) in terms.iter().zip(&*first_blocks) {
            let &Some(PairList { offset, length, is_folded, .. }) = list else { continue };
            let masked = view.file.read_padded(offset, length)?.chunks_exact(16);
            for (block, masked) in
                blocks[first_block..][..length.div_ceil(16)].iter_mut().zip(masked)
            {
                *block ^= pod_read_unaligned::<u128>(masked);
            }
            if is_folded {
                let bytes: &mut [u8] = cast_slice_mut(&mut blocks[first_block..]);
                (1..FOLD_COUNT).for_each(|fold| bytes.copy_within(..length, fold * length));
            }
        }
        Ok(())
    }
}
