//! Locates pair lists, applies them to a scan, and copies them for its reply.

use crate::IndexError;
use crate::dictionary::List;
use crate::format::bits::read_word;
use crate::format::filter::PositionFilter;
use crate::format::list::{count_posting_bytes, mask_positions};
use crate::format::matrix::{Matrix, mask_selector};
use crate::format::modular::TAG_BYTES;
use crate::format::positions::PairListCodec;
use crate::format::wire::{MalformedMessage, PairTerm, write_varint};
use crate::view::{SegmentView, check_reply_length};

const INVALID_PAIR_LIST: IndexError =
    IndexError::MalformedRequest(MalformedMessage("a pair token belongs to another posting list"));

/// The location of the tagged bytes that hold an x-term's masked positions.
#[derive(Clone, Copy)]
pub(crate) struct PairList {
    pub offset: usize,
    /// Without the tag.
    pub length: usize,
    form: Form,
}

#[derive(Clone, Copy)]
enum Form {
    Separate { codec: PairListCodec, position_count: u32 },
    Column { matrix: Matrix, column: u8 },
}

/// An x-term, and its pair list if it has one.
pub(crate) type OpenTerm = (PairTerm, Option<PairList>);

#[inline]
pub(crate) fn open_list(postings: List, list: List) -> Result<PairList, IndexError> {
    let position_count = list.entry_count;
    let codec =
        PairListCodec::new(position_count, postings.entry_count).ok_or(INVALID_PAIR_LIST)?;
    let length = codec.positions.get_encoded_length();
    Ok(PairList { offset: list.offset, length, form: Form::Separate { codec, position_count } })
}

/// Locates the column of `term` in the pair matrix of `postings`.
#[inline]
pub(crate) fn open_column(
    view: &SegmentView,
    postings: List,
    term: PairTerm,
    selector_mask: u128,
) -> Option<PairList> {
    if !postings.matrix.allows_clause(term.is_excluded) {
        return None;
    }
    let column = u8::try_from(mask_selector(term.selector, selector_mask)).ok()?;
    let matrix = Matrix::new(postings.matrix, postings.entry_count)?;
    let length = matrix.count_chunk_bytes();
    let start = postings.offset + count_posting_bytes(postings.entry_count, view.layout.unit_bytes);
    let offset = start + matrix.locate_column(column).0 * (length + TAG_BYTES);
    Some(PairList { offset, length, form: Form::Column { matrix, column } })
}

/// Returns the clauses of `terms` whose pair lists all exist.
#[inline]
pub(crate) fn list_applicable_clauses(terms: &[OpenTerm]) -> impl Iterator<Item = &[OpenTerm]> {
    let clauses = terms.chunk_by(|(left, _), (right, _)| left.clause == right.clause);
    clauses.filter(|clause| clause.iter().all(|(_, list)| list.is_some()))
}

/// The fields are buffers that are reused between scans.
#[derive(Default)]
pub(crate) struct PairListReader {
    pub filter: PositionFilter,
    /// The applied lists of a batch of scans, as their replies encode them.
    pub copies: Vec<u8>,
    keystream: Vec<u128>,
}

impl PairListReader {
    /// Filters `list_length` positions through each clause of `terms` whose pair lists all exist.
    /// Returns the mask of those clauses and the sum of their lists' tags.
    #[inline(never)]
    pub fn apply_clauses(
        &mut self,
        view: &mut SegmentView,
        terms: &[OpenTerm],
        list_length: u32,
    ) -> Result<(u32, u128), IndexError> {
        let (mut applied_clauses, mut tag_sum) = (0, 0);
        for clause in list_applicable_clauses(terms) {
            if applied_clauses == 0 {
                self.filter.begin_scan(list_length);
            }
            for (term, list) in clause {
                let list = list.as_ref().expect("each list of the clause exists");
                tag_sum += u128::from(self.add_list(view, term.token, list)?);
            }
            let (first_term, _) = &clause[0];
            self.filter.end_clause(first_term.is_excluded);
            applied_clauses |= 1 << first_term.clause;
        }
        Ok((applied_clauses, tag_sum))
    }

    /// Adds `list` to the current clause and to `copies`, and returns its tag.
    #[inline]
    fn add_list(
        &mut self,
        view: &mut SegmentView,
        token: u128,
        list: &PairList,
    ) -> Result<u64, IndexError> {
        let Self { filter, copies, keystream } = self;
        check_reply_length(copies.len() + list.length)?;
        let tagged = view.file.read_bytes(list.offset, list.length + TAG_BYTES)?;
        let masked = &tagged[..list.length];
        match list.form {
            Form::Column { matrix, column } => {
                copies.extend_from_slice(masked);
                let (_, range) = matrix.locate_column(column);
                filter.add_column(view.hash, matrix, token, &masked[range]);
            }
            Form::Separate { codec, position_count } => {
                write_varint(position_count, copies);
                let start = copies.len();
                // The tag keeps the decoder on its whole-word path.
                copies.extend_from_slice(tagged);
                mask_positions(view.hash, token, &mut copies[start..][..list.length], keystream);
                if !filter.add_list(codec, &copies[start..]) {
                    return Err(INVALID_PAIR_LIST);
                }
                copies.truncate(start + list.length);
            }
        }
        Ok(read_word(tagged, list.length))
    }
}
