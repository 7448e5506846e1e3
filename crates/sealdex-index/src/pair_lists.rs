//! Locates, unmasks and intersects the pair lists of one posting list.

use crate::IndexError;
use crate::dictionary::List;
use crate::format::bits::get_packed_length;
use crate::format::list::{MATRIX_SALT_BYTES, MatrixKind, mask_positions, mask_selector};
use crate::format::positions::PositionCodec;
use crate::format::wire::{MalformedMessage, PairTerm};
use crate::segment::SegmentView;

pub(crate) const INVALID_PAIR_LIST: IndexError =
    IndexError::MalformedRequest(MalformedMessage("a pair token belongs to another posting list"));

/// The location of a term's masked positions.
pub(crate) struct PairList {
    codec: PositionCodec,
    pub offset: usize,
    /// Less than the codec's length for a folded column, which is repeated to fill that.
    pub length: usize,
}

pub(crate) fn open_list(postings: List, list: List) -> Result<PairList, IndexError> {
    let codec =
        PositionCodec::new(list.entry_count, postings.entry_count).ok_or(INVALID_PAIR_LIST)?;
    Ok(PairList { codec, offset: list.offset, length: codec.get_encoded_length() })
}

/// Locates the column of `term` in the pair matrix that `postings` must have.
pub(crate) fn open_column(
    view: &SegmentView,
    postings: List,
    term: PairTerm,
) -> Result<Option<PairList>, IndexError> {
    let List { entry_count, offset, matrix } = postings;
    // A folded column is a superset, so excluding it would lose matches.
    if term.is_excluded && matrix == MatrixKind::Folded {
        return Ok(None);
    }
    let salt = u128::from_le_bytes(view.file.read_array(offset - MATRIX_SALT_BYTES)?);
    let Ok(column) = u8::try_from(mask_selector(view.hash, term.token, salt, term.selector)) else {
        return Ok(None);
    };
    let length = matrix.count_column_bytes(entry_count);
    let matrix_offset = offset + get_packed_length(entry_count as usize, view.layout.slot_bits);
    let offset = matrix_offset + usize::from(column) * length;
    Ok(Some(PairList { codec: PositionCodec::for_column(entry_count), offset, length }))
}

/// Intersects pair lists as bitmaps over the positions of one posting list.
#[derive(Default)]
pub(crate) struct PositionFilter {
    survivors: Vec<u64>,
    clause: Vec<u64>,
    pair_list: Vec<u8>,
    keystream: Vec<u128>,
}

impl PositionFilter {
    /// Computes `survivors` from the clauses whose pair lists all exist, if there are any. Returns
    /// the mask of those without a folded column.
    pub(crate) fn apply_clauses(
        &mut self,
        view: &mut SegmentView,
        terms: &[(PairTerm, Option<PairList>)],
        list_length: u32,
    ) -> Result<Option<u32>, IndexError> {
        let Self { survivors, clause, pair_list, keystream } = self;
        let mut settled_clauses = None;
        for alternatives in terms.chunk_by(|(left, _), (right, _)| left.clause == right.clause) {
            if alternatives.iter().any(|(_, list)| list.is_none()) {
                continue;
            }
            if settled_clauses.is_none() {
                survivors.clear();
                survivors.resize(list_length as usize / 64, u64::MAX);
                survivors.push((1 << (list_length % 64)) - 1);
            }
            let (first_term, _) = &alternatives[0];
            let mut is_settled = true;
            clause.clear();
            clause.resize(survivors.len(), 0);
            for (term, list) in alternatives {
                let Some(PairList { codec, offset, length }) = list else { continue };
                view.file.read_bytes(*offset, *length)?.clone_into(pair_list);
                mask_positions(view.hash, term.token, pair_list, keystream);
                while pair_list.len() < codec.get_encoded_length() {
                    pair_list.extend_from_within(..);
                    is_settled = false;
                }
                // Padding keeps the decoder on its whole-word path.
                pair_list.extend_from_slice(&[0; 8]);
                if !codec.add_to_bitmap(pair_list, clause) {
                    return Err(INVALID_PAIR_LIST);
                }
            }
            let inversion = if first_term.is_excluded { u64::MAX } else { 0 };
            survivors.iter_mut().zip(&*clause).for_each(|(word, mask)| *word &= mask ^ inversion);
            *settled_clauses.get_or_insert(0) |= u32::from(is_settled) << first_term.clause;
        }
        Ok(settled_clauses)
    }

    pub(crate) fn append_survivors(&self, positions: &mut Vec<u32>) {
        for (index, mut word) in self.survivors.iter().copied().enumerate() {
            while word != 0 {
                positions.push(64 * index as u32 + word.trailing_zeros());
                word &= word - 1;
            }
        }
    }
}
