//! Which filter column of an s-term holds an x-term.
//!
//! The collisions depend on the two keywords and the cluster's key, and not on the segment. Noise
//! that differed between segments would average out, and reveal how often the keywords occur
//! together. Each segment rotates a list's columns by a secret offset, and has its own tokens.

use super::ciphers::Keyword;

/// Keywords form this many secret classes. Those of one class share their column in every list.
pub(super) const CLASS_COUNT: usize = 4096;
/// An AES block holds the 16-bit choices of this many classes.
pub(super) const BLOCK_CLASSES: usize = 8;

impl Keyword {
    #[inline]
    pub fn get_class(self) -> u16 {
        (self.0 >> 64) as u16 % CLASS_COUNT as u16
    }

    /// Returns the factor by which this keyword's lists are padded. It is log-uniform from 1 to 2,
    /// and the same in every segment, so that many segments do not reveal the keyword's frequency.
    pub fn get_padding_factor(self) -> f64 {
        (f64::from((self.0 >> 80) as u16) / 65_536.0).exp2()
    }

    /// Returns a digest whose padding factor is the geometric mean of this one's and a `random` one.
    pub fn blend_padding(self, random: u16) -> Self {
        let exponent = (self.0 >> 80) as u16;
        Self(self.0 ^ u128::from(exponent ^ exponent.midpoint(random)) << 80)
    }
}

/// Returns the choice of `class`, given the block that holds it.
#[inline]
pub(super) fn extract_choice(block: u128, class: u16) -> u16 {
    (block >> (16 * (usize::from(class) % BLOCK_CLASSES))) as u16
}

/// Returns the column of a class with `choice`, before the rotation.
#[inline(always)]
pub(super) fn select_column(choice: u16, column_count: u32) -> u32 {
    (u32::from(choice) * column_count) >> u16::BITS
}

/// Returns the index in the list of `column`, given the list's pseudorandom `rotation`.
#[inline]
pub(super) fn rotate_column(column: u32, rotation: u128, column_count: u32) -> u16 {
    let sum = column + ((u64::from(rotation as u32) * u64::from(column_count)) >> 32) as u32;
    sum.checked_sub(column_count).unwrap_or(sum) as u16
}
