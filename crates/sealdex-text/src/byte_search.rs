//! Finds the bytes that satisfy a predicate, 64 at a time and without a branch for each.

use wide::{i8x16, u8x16};

const BLOCK_BYTES: usize = u64::BITS as usize;

/// Sixteen bytes, or as the result of a test a mask with all bits of the matching bytes.
pub(crate) type ByteVector = i8x16;

/// Returns the ascending offsets in `bytes`, from `start` on, at which `predicate` holds for the
/// previous byte, the byte itself and the next one. Bytes outside `bytes` are 0.
#[inline]
pub(crate) fn iter_offsets(
    bytes: &[u8],
    start: usize,
    predicate: impl Fn([ByteVector; 3]) -> ByteVector,
) -> impl Iterator<Item = usize> {
    let (mut block_end, mut mask) = (start, 0_u64);
    std::iter::from_fn(move || {
        while mask == 0 {
            if block_end >= bytes.len() {
                return None;
            }
            mask = test_block(bytes, block_end, &predicate);
            block_end += BLOCK_BYTES;
        }
        let offset = block_end - BLOCK_BYTES + mask.trailing_zeros() as usize;
        mask &= mask - 1;
        Some(offset)
    })
}

/// Returns the offset of the first byte of `text` that is not ASCII, or its length.
pub(crate) fn measure_ascii_prefix(text: &[u8]) -> usize {
    iter_offsets(text, 0, |[_, bytes, _]| match_non_ascii(bytes)).next().unwrap_or(text.len())
}

#[inline]
pub(crate) fn match_byte(bytes: ByteVector, byte: u8) -> ByteVector {
    bytes.simd_eq(ByteVector::splat(byte as i8))
}

/// Matches the bytes from the printable ASCII character `first` to `last`.
#[inline]
pub(crate) fn match_range(bytes: ByteVector, first: u8, last: u8) -> ByteVector {
    bytes.simd_gt(ByteVector::splat(first as i8 - 1))
        & bytes.simd_lt(ByteVector::splat(last as i8 + 1))
}

#[inline]
pub(crate) fn match_alphanumeric(bytes: ByteVector) -> ByteVector {
    match_range(bytes | ByteVector::splat(0x20), b'a', b'z') | match_range(bytes, b'0', b'9')
}

#[inline]
pub(crate) fn match_non_ascii(bytes: ByteVector) -> ByteVector {
    bytes.simd_lt(ByteVector::ZERO)
}

/// Returns one bit for each of the 64 bytes from `start`.
#[inline]
fn test_block(
    bytes: &[u8],
    start: usize,
    predicate: impl Fn([ByteVector; 3]) -> ByteVector,
) -> u64 {
    let padded;
    let window = match start.checked_sub(1).and_then(|offset| bytes[offset..].first_chunk()) {
        Some(window) => window,
        None => {
            padded = pad_window(bytes, start);
            &padded
        }
    };
    let load_vector = |offset: usize| {
        let bytes = window[offset..].first_chunk().expect("the window has 66 bytes");
        u8x16::from_array(*bytes).cast_signed()
    };
    let mask = [0, 16, 32, 48].into_iter().fold(0, |mask, offset| {
        let vectors = [load_vector(offset), load_vector(offset + 1), load_vector(offset + 2)];
        mask | u64::from(predicate(vectors).to_bitmask()) << offset
    });
    mask & u64::MAX >> BLOCK_BYTES.saturating_sub(bytes.len() - start)
}

/// Returns the 64 bytes from `start`, with one more on each side.
#[cold]
fn pad_window(bytes: &[u8], start: usize) -> [u8; BLOCK_BYTES + 2] {
    let mut window = [0; BLOCK_BYTES + 2];
    let source = &bytes[start.saturating_sub(1)..bytes.len().min(start + BLOCK_BYTES + 1)];
    window[usize::from(start == 0)..][..source.len()].copy_from_slice(source);
    window
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn offsets_are_those_of_a_scan_for_every_length() {
        let mut random = StdRng::seed_from_u64(1);
        for length in 0..300 {
            let bytes = Vec::from_iter((0..length).map(|_| random.random_range(0..3)));
            let padded = [&[0], &bytes[..], &[0]].concat();
            for start in [0, 1, length / 2] {
                let actual = iter_offsets(&bytes, start, |[previous, byte, next]| {
                    (previous + byte).simd_eq(next)
                });
                let expected = (start..length)
                    .filter(|&offset| padded[offset] + padded[offset + 1] == padded[offset + 2]);
                assert!(actual.eq(expected), "length = {length}, start = {start}");
            }
        }
    }
}
