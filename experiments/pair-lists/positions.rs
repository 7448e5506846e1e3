//! The encoding of a set of positions in a posting list: Elias-Fano, or a bitmap when dense.

use bytemuck::cast_slice_mut;

use super::bits::{MAX_WIDTH, append_packed, read_bits};

/// The length from which a posting list's pair lists favor decoding speed over size.
pub const LONG_LIST_LENGTH: u32 = 8192;

/// The dimensions of a set of positions, which determine its encoding and its size.
#[derive(Debug, Clone, Copy)]
pub struct PositionCodec {
    position_count: usize,
    list_length: usize,
    encoding: Encoding,
}

#[derive(Debug, Clone, Copy)]
enum Encoding {
    /// The set is empty or holds every position, and takes no space.
    Implicit,
    Bitmap,
    /// The low bits of each position, then the high parts in unary.
    EliasFano {
        low_bits: u32,
    },
}

/// The encoding of a pair list.
#[derive(Debug, Clone, Copy)]
pub struct PairListCodec {
    /// The codec of the stored positions.
    pub positions: PositionCodec,
    /// Whether those are the positions that lack the x-term.
    pub is_complement: bool,
}

impl PairListCodec {
    /// Like [`PositionCodec::new`], but selects the complement where that is sparse enough for
    /// Elias-Fano.
    #[inline]
    pub fn new(position_count: u32, list_length: u32) -> Option<Self> {
        let missing_count = list_length.checked_sub(position_count)?;
        let mut positions = PositionCodec::new(position_count.min(missing_count), list_length)?;
        if let Encoding::Bitmap = positions.encoding {
            positions.position_count = position_count as usize;
            return Some(Self { positions, is_complement: false });
        }
        Some(Self { positions, is_complement: missing_count < position_count })
    }
}

impl PositionCodec {
    /// Returns the codec for `position_count` positions below `list_length`, or `None` if
    /// `position_count` exceeds `list_length`.
    #[inline]
    pub fn new(position_count: u32, list_length: u32) -> Option<Self> {
        let encoding = if position_count > list_length {
            return None;
        } else if position_count == 0 || position_count == list_length {
            Encoding::Implicit
        } else {
            let low_bits = (list_length / position_count).ilog2();
            if is_bitmap_preferred(low_bits, list_length) {
                Encoding::Bitmap
            } else {
                Encoding::EliasFano { low_bits }
            }
        };
        let (position_count, list_length) = (position_count as usize, list_length as usize);
        Some(Self { position_count, list_length, encoding })
    }

    /// Returns the size of the encoded set in bytes.
    #[inline]
    pub fn get_encoded_length(&self) -> usize {
        self.count_encoded_bits().div_ceil(8)
    }

    #[inline]
    fn count_encoded_bits(&self) -> usize {
        match self.encoding {
            Encoding::Implicit => 0,
            Encoding::Bitmap => self.list_length,
            Encoding::EliasFano { low_bits } => {
                self.position_count * (low_bits as usize + 1) + (self.list_length >> low_bits)
            }
        }
    }

    /// Appends the encoding of `positions`, which must ascend and match the codec's dimensions.
    pub fn encode_positions(&self, positions: &[u32], output: &mut Vec<u8>) {
        let start = output.len();
        if let Encoding::EliasFano { low_bits } = self.encoding {
            append_packed(output, low_bits, positions, |position| position);
        }
        output.resize(start + self.get_encoded_length(), 0);
        let encoded = &mut output[start..];
        let mut set_bit = |bit: usize| encoded[bit / 8] |= 1 << (bit % 8);
        match self.encoding {
            Encoding::Implicit => {}
            Encoding::Bitmap => positions.iter().for_each(|&position| set_bit(position as usize)),
            Encoding::EliasFano { low_bits } => {
                let high_start = positions.len() * low_bits as usize;
                for (index, &position) in positions.iter().enumerate() {
                    set_bit(high_start + index + (position >> low_bits) as usize);
                }
            }
        }
    }

    /// Calls `visit` with each position that `encoded` starts with, and returns whether the
    /// encoding is valid. Even if it is not, every visited position is below the list length.
    #[inline]
    #[must_use]
    pub fn decode_positions(&self, encoded: &[u8], mut visit: impl FnMut(u32)) -> bool {
        let mut is_in_range = true;
        let mut check_and_visit = |position: usize| match position < self.list_length {
            true => visit(position as u32),
            false => is_in_range = false,
        };
        let end = self.count_encoded_bits();
        let decoded_count = match self.encoding {
            Encoding::Implicit => {
                (0..self.position_count).for_each(check_and_visit);
                self.position_count
            }
            Encoding::Bitmap => visit_set_bits(encoded, 0, end, |_, bit| check_and_visit(bit)),
            Encoding::EliasFano { low_bits } => {
                let high_start = self.position_count * low_bits as usize;
                visit_set_bits(encoded, high_start, end, |index, bit| {
                    let low = read_bits(encoded, index * low_bits as usize, low_bits);
                    check_and_visit((bit - index) << low_bits | low as usize);
                })
            }
        };
        is_in_range && decoded_count == self.position_count
    }

    /// Sets the bit of each encoded position in `bitmap`, which must cover the list. It may also
    /// set bits past the end of the list. Returns whether the encoding is valid.
    #[inline]
    #[must_use]
    pub(crate) fn add_to_bitmap(&self, encoded: &[u8], bitmap: &mut [u128]) -> bool {
        if let Encoding::Bitmap = self.encoding {
            let bytes: &mut [u8] = cast_slice_mut(bitmap);
            bytes.iter_mut().zip(encoded).for_each(|(byte, bits)| *byte |= bits);
            return true;
        }
        self.decode_to_bitmap(encoded, cast_slice_mut(bitmap))
    }

    /// A function of its own keeps the state of the loop in registers.
    #[inline(never)]
    fn decode_to_bitmap(&self, encoded: &[u8], bitmap: &mut [u32]) -> bool {
        self.decode_positions(encoded, |bit| bitmap[bit as usize / 32] |= 1 << (bit % 32))
    }
}

/// Returns whether a set with one position in about `2^low_bits` is stored as a bitmap.
///
/// Above a density of 1/4 a bitmap is the smaller encoding. For long lists, where decoding time
/// dominates a search, it is used down to 1/16, at up to 2.7 times the size.
#[inline]
pub fn is_bitmap_preferred(low_bits: u32, list_length: u32) -> bool {
    low_bits < if list_length >= LONG_LIST_LENGTH { 4 } else { 2 }
}

/// Calls `visit(index, bit - start)` for each set bit in `start..end`, and returns their number.
#[inline]
fn visit_set_bits(
    bytes: &[u8],
    start: usize,
    end: usize,
    mut visit: impl FnMut(usize, usize),
) -> usize {
    let mut index = 0;
    for offset in (start..end).step_by(MAX_WIDTH as usize) {
        let mut word = read_bits(bytes, offset, (end - offset).min(MAX_WIDTH as usize) as u32);
        while word != 0 {
            visit(index, offset - start + word.trailing_zeros() as usize);
            index += 1;
            word &= word - 1;
        }
    }
    index
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn decoding_reverses_encoding(
            list_length in prop_oneof![1..200_u32, 200..20_000_u32, Just(1 << 23)],
            values in prop::collection::vec(any::<u32>(), 0..1500),
        ) {
            let mut positions: Vec<_> = values.iter().map(|value| value % list_length).collect();
            positions.sort_unstable();
            positions.dedup();
            let codec = PositionCodec::new(positions.len() as u32, list_length).unwrap();
            let (mut encoded, mut decoded) = (Vec::new(), Vec::new());
            codec.encode_positions(&positions, &mut encoded);
            prop_assert_eq!(encoded.len(), codec.get_encoded_length());
            encoded.extend([0xff; 8]);
            prop_assert!(codec.decode_positions(&encoded, |position| decoded.push(position)));
            prop_assert_eq!(decoded, positions);
        }
    }
}
