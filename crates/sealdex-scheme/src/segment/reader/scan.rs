//! Round 1: sends the tokens of an s-term and of its columns. On the reply it repeats the server's
//! intersection, checks the sum of the tags of all that it used, and only then decrypts postings.

use std::cell::RefCell;

use sealdex_segment::format::bits::decode_integer;
use sealdex_segment::format::cipher::BATCH_BLOCKS;
use sealdex_segment::format::filter::PositionFilter;
use sealdex_segment::format::list::{ListShape, POSTING_BYTES};
use sealdex_segment::format::wire::{
    MalformedMessage, REPLY_LIMIT_UNIT, Selector, decode_reply_limit, opcode, take_bytes,
    take_varint, write_varint,
};
use smallvec::{SmallVec, smallvec};

use super::postings::Postings;
use super::state::SegmentReader;
use crate::keys::KeywordDigest;
use crate::ordinals::Ordinals;
use crate::segment::ciphers::{IS_PADDING, Keyword};
use crate::segment::columns::{BLOCK_CLASSES, extract_choice, rotate_column, select_column};
use crate::segment::error::{FailedCheck, SchemeError};
use crate::segment::scratch::with_scratch_blocks;
use crate::segment::tags::{TagSum, check_tag, encode_posting_statement};

/// A scan request that awaits its reply.
pub(super) struct Scan {
    s_term: Keyword,
    selectors: SmallVec<[[u8; Selector::ENCODED_BYTES]; 4]>,
    /// As in the request.
    reply_limit: u32,
}

thread_local! {
    /// A filter and its survivors' positions, which a thread reuses between replies.
    static SCRATCH: RefCell<(PositionFilter, Vec<u32>)> = RefCell::default();
}

impl SegmentReader {
    /// Sends a selector for each keyword of `clauses` even if the list is too short for columns.
    /// Omitting it would reveal a bound on an estimated count.
    pub(super) fn begin_scan<'a>(
        &self,
        s_term: Keyword,
        clauses: impl Iterator<Item = &'a [KeywordDigest]>,
        max_reply_bytes: Option<u32>,
        request: &mut Vec<u8>,
    ) -> Scan {
        let mut x_terms = SmallVec::<[_; 4]>::new();
        for clause in clauses {
            let classes = clause.iter().map(|&keyword| Keyword::from(keyword).get_class());
            x_terms.extend(classes.enumerate().map(|(index, class)| (class, index > 0)));
        }
        let mut selectors = SmallVec::new();
        let list_token = self.derive_tokens(s_term, &x_terms, &mut selectors).to_le_bytes();
        // The order of the clauses would show servers which x-term is rarer.
        let mut clauses =
            SmallVec::<[_; 4]>::from_iter(selectors.chunk_by(|_, next| next.is_alternative));
        clauses.sort_unstable_by_key(|clause| clause[0].column);
        let selectors =
            SmallVec::from_iter(clauses.into_iter().flatten().map(|selector| selector.encode()));

        request.push(opcode::SCAN);
        request.extend_from_slice(&list_token);
        let reply_limit = max_reply_bytes.map_or(0, |limit| (limit / REPLY_LIMIT_UNIT).max(1));
        write_varint(reply_limit, request);
        request.push(selectors.len().try_into().expect("a scan has at most 255 selectors"));
        request.extend_from_slice(selectors.as_flattened());
        Scan { s_term, selectors, reply_limit }
    }

    /// Returns the list token, and adds a selector for each class and `is_alternative` of `x_terms`.
    #[inline]
    fn derive_tokens(
        &self,
        s_term: Keyword,
        x_terms: &[(u16, bool)],
        selectors: &mut SmallVec<[Selector; 4]>,
    ) -> u128 {
        let column_count = self.summary.dimensions.column_count;
        with_scratch_blocks(2 + 2 * x_terms.len(), |blocks| {
            let (columns, tokens) = blocks.split_at_mut(x_terms.len());
            for (block, &(class, _)) in columns.iter_mut().zip(x_terms) {
                *block = s_term.get_choice_input(usize::from(class) / BLOCK_CLASSES);
            }
            self.ciphers.column_choice.encrypt_blocks(columns);
            tokens[0] = s_term.get_list_input();
            tokens[1] = s_term.get_rotation_input();
            for ((token, block), &(class, _)) in
                tokens[2..].iter_mut().zip(&mut *columns).zip(x_terms)
            {
                let column = select_column(extract_choice(*block, class), column_count);
                *block = column.into();
                *token = s_term.get_column_input(column);
            }
            self.ciphers.token.encrypt_blocks(tokens);
            for ((&token, &column), &(_, is_alternative)) in
                tokens[2..].iter().zip(&*columns).zip(x_terms)
            {
                let column = rotate_column(column as u32, tokens[1], column_count);
                selectors.push(Selector { token, column, is_alternative });
            }
            tokens[0]
        })
    }

    pub(super) fn read_survivors(
        &self,
        scan: &Scan,
        reply: &mut &[u8],
    ) -> Result<Option<Postings>, SchemeError> {
        let length = take_varint(reply)?;
        if length == 0 {
            return Err(FailedCheck::Absence.into());
        } else if length > 2 * self.summary.document_count + 8 {
            return Err(MalformedMessage("a list length exceeds that of any padded list").into());
        }
        let shape = ListShape::new(length, self.summary.dimensions.column_count);
        let selectors = shape.get_applied_selectors(&scan.selectors).iter().map(Selector::decode);
        let mut tags = TagSum::new(&self.ciphers.tag);
        tags.add_length(scan.s_term, length);
        let max_reply_bytes = decode_reply_limit(scan.reply_limit);
        if shape.count_min_reply_bytes(selectors.len()) > max_reply_bytes {
            return check_tag(reply, tags.take_tag(), FailedCheck::ScanTag).map(|()| None);
        }
        let chunks = take_bytes(reply, selectors.len() * shape.count_chunk_bytes())?;
        for (selector, chunk) in selectors.clone().zip(chunks.chunks(shape.count_chunk_bytes())) {
            tags.add_chunk(scan.s_term, shape.locate_column(selector.column).0, chunk);
        }
        SCRATCH.with_borrow_mut(|(filter, positions)| {
            positions.clear();
            filter.append_survivors(&self.ciphers.public_hash, shape, selectors, chunks, positions);
            if chunks.len() + positions.len() * POSTING_BYTES > max_reply_bytes {
                return check_tag(reply, tags.take_tag(), FailedCheck::ScanTag).map(|()| None);
            }
            let encrypted = take_bytes(reply, positions.len() * POSTING_BYTES)?.as_chunks().0;
            tags.add_statements(positions.iter().zip(encrypted).map(|(&position, &posting)| {
                encode_posting_statement(scan.s_term, position, decode_integer(posting) as u32)
            }));
            check_tag(reply, tags.take_tag(), FailedCheck::ScanTag)?;
            Ok(Some(self.decrypt_postings(scan.s_term, positions, encrypted)))
        })
    }

    fn decrypt_postings(
        &self,
        s_term: Keyword,
        positions: &[u32],
        encrypted: &[[u8; POSTING_BYTES]],
    ) -> Postings {
        let mut ordinals: Ordinals = smallvec![0; positions.len()];
        // Members fill `ordinals` from its start and padding from its end, without a branch.
        let mut unfilled = 0..ordinals.len();
        let output = &mut ordinals[..];
        with_scratch_blocks(BATCH_BLOCKS, |pads| {
            for (positions, encrypted) in
                positions.chunks(BATCH_BLOCKS).zip(encrypted.chunks(BATCH_BLOCKS))
            {
                let pads = &mut pads[..positions.len()];
                for (pad, &position) in pads.iter_mut().zip(positions) {
                    *pad = s_term.get_pad_input(position);
                }
                self.ciphers.posting.encrypt_blocks(pads);
                for (&pad, &posting) in pads.iter().zip(encrypted) {
                    let posting = (decode_integer(posting) ^ pad) as u32;
                    output[unfilled.start] = posting % IS_PADDING;
                    output[unfilled.end - 1] = posting % IS_PADDING;
                    unfilled.start += usize::from(posting & IS_PADDING == 0);
                    unfilled.end -= usize::from(posting & IS_PADDING != 0);
                }
            }
        });
        Postings::new(ordinals, unfilled.start)
    }
}
