//! A segment's attachment: the [sections](AttachmentSection) that every client reads whole.
//!
//! Their concatenation is padded and divided into *parts*. Each is authenticated by itself, so that a false reply names its
//! server, and no reply is large.

use std::io;
use std::ops::Range;

use rayon::prelude::*;

use crate::envelope::{AuthenticationError, decrypt_message, encrypt_message, get_message_length};
use crate::keys::{Keys, Purpose};

/// The plaintext of a full part. With its length prefix, it needs no padding.
pub(super) const PART_BYTES: usize = (1 << 20) - 4;

/// The sections of an attachment, in their order. A segment of format 8 has only the first two.
#[derive(Clone, Copy, Debug)]
pub enum AttachmentSection {
    /// The resident index, and the overflow list of the cross-tags as its appendix.
    ResidentIndex,
    /// The directory of the text lists.
    TextDirectory,
    /// The weights and statistics that order matches by relevance.
    Ranking,
    /// The names of the labels that facets count.
    Facets,
    /// The samples of the resident index, which its own section lacks if this one exists.
    Samples,
}

pub(super) const SECTION_COUNT: usize = AttachmentSection::Samples as usize + 1;

/// Concatenates `sections`, and returns the end of each.
pub(super) fn join_sections(
    sections: [Vec<u8>; SECTION_COUNT],
) -> (Vec<u8>, [usize; SECTION_COUNT]) {
    let mut plaintext = Vec::with_capacity(sections.iter().map(Vec::len).sum());
    let ends = sections.map(|section| {
        plaintext.extend(section);
        plaintext.len()
    });
    (plaintext, ends)
}

/// Returns the size of the parts that hold `plaintext_bytes`.
pub(super) fn count_encrypted_bytes(plaintext_bytes: usize) -> usize {
    locate_part(plaintext_bytes, plaintext_bytes.saturating_sub(1) / PART_BYTES).end
}

/// Returns the range in the attachment of the part at `part_index`.
pub(super) fn locate_part(plaintext_bytes: usize, part_index: usize) -> Range<usize> {
    let start = part_index * get_message_length(PART_BYTES);
    start..start + get_message_length(PART_BYTES.min(plaintext_bytes - part_index * PART_BYTES))
}

/// Pads `plaintext` with zeros to `padded_bytes`, and passes each of its parts to `write_part`.
pub(super) fn write_parts(
    keys: &Keys,
    segment_id: &[u8; 16],
    plaintext: Vec<u8>,
    padded_bytes: usize,
    mut write_part: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    const BATCH_PARTS: usize = 16;
    let encrypt_part = |&index: &usize| {
        let mut part = plaintext.chunks(PART_BYTES).nth(index).unwrap_or_default().to_vec();
        part.resize(PART_BYTES.min(padded_bytes - index * PART_BYTES), 0);
        encrypt_message(keys, Purpose::ResidentIndex, &identify_part(segment_id, index), &part)
    };
    for indexes in Vec::from_iter(0..padded_bytes.div_ceil(PART_BYTES)).chunks(BATCH_PARTS) {
        let parts: Vec<_> = indexes.par_iter().map(encrypt_part).collect();
        parts.iter().try_for_each(|part| write_part(part))?;
    }
    Ok(())
}

pub(super) fn decrypt_part(
    keys: &Keys,
    segment_id: &[u8; 16],
    part_index: usize,
    ciphertext: &[u8],
) -> Result<Vec<u8>, AuthenticationError> {
    decrypt_message(
        keys,
        Purpose::ResidentIndex,
        &identify_part(segment_id, part_index),
        ciphertext,
    )
}

fn identify_part(segment_id: &[u8; 16], part_index: usize) -> Vec<u8> {
    [&segment_id[..], &(part_index as u64).to_le_bytes()].concat()
}
