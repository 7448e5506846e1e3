//! The quantized inputs of a score. Segments store them, so a change needs a new format.

use std::hash::Hash;

use sealdex_text::stream::{Symbol, iter_symbols};
use sealdex_text::term::Term;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// An *occurrence code* is a [`Location`] above a frequency class. It is 0 for a word that is not prominent.
pub(super) const CODE_BITS: u32 = 5;
pub(super) const CODE_MASK: u32 = (1 << CODE_BITS) - 1;
const FREQUENCY_BITS: u32 = 3;
pub(super) const FREQUENCY_MASK: u8 = (1 << FREQUENCY_BITS) - 1;
/// The least number of occurrences in each frequency class.
pub(super) const MIN_FREQUENCIES: [u32; 1 << FREQUENCY_BITS] = [1, 2, 3, 4, 6, 10, 18, 36];
pub(super) const LOCATION_COUNT: usize = 1 << (CODE_BITS - FREQUENCY_BITS);
const HEADING_TOKENS: u32 = 32;
const OPENING_TOKENS: u32 = 64;
/// A length code is the exponent of an `f32` and this many bits of its fraction.
const LENGTH_FRACTION_BITS: u32 = 3;
const LENGTH_SHIFT: u32 = f32::MANTISSA_DIGITS - 1 - LENGTH_FRACTION_BITS;
const LENGTH_BIAS: u32 = (1_f32.to_bits() >> LENGTH_SHIFT) - 1;

const FREQUENCY_CLASSES: [u8; MIN_FREQUENCIES[FREQUENCY_MASK as usize] as usize + 1] = {
    let mut classes = [0; _];
    let mut count = 2;
    while count < classes.len() {
        let previous = classes[count - 1];
        classes[count] = previous + (count as u32 == MIN_FREQUENCIES[previous as usize + 1]) as u8;
        count += 1;
    }
    classes
};

/// The best location of a word in a text, in ascending order.
#[derive(Clone, Copy)]
enum Location {
    Opening = 1,
    Heading,
    /// The file name or a subject.
    Title,
}

/// A word, its forms or a prefix of a query, which adds to the score. Several words of a text count
/// with the highest frequency and the best location among them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RankedTerm {
    pub words: SmallVec<[Term; 1]>,
    pub is_prefix: bool,
    /// Whether it is one alternative in a phrase or a proximity. A match may lack it, so it counts
    /// only where it is prominent.
    pub is_alternative: bool,
    /// Whether it shares the bonus for the worst location of all such terms.
    pub is_joint: bool,
}

/// Returns the index of the [`Location`] in `code`, or 0 for the rest of the text.
#[inline]
pub(super) fn get_location(code: u8) -> u8 {
    (code >> FREQUENCY_BITS) % LOCATION_COUNT as u8
}

/// Returns the code with the higher frequency and the better location of both.
#[inline]
pub(super) fn combine_codes(left: u8, right: u8) -> u8 {
    (left & FREQUENCY_MASK).max(right & FREQUENCY_MASK) | left.max(right) & !FREQUENCY_MASK
}

/// Rounds `token_count` down by less than an eighth. Only 0 has the code 0.
fn encode_length(token_count: u32) -> u8 {
    ((token_count as f32).to_bits() >> LENGTH_SHIFT).saturating_sub(LENGTH_BIAS) as u8
}

#[inline]
pub(super) fn decode_length(code: u8) -> f32 {
    f32::from_bits((u32::from(code) + LENGTH_BIAS) << LENGTH_SHIFT)
}

/// Computes the codes of one text after another, and reuses its buffers. `W` identifies a word.
#[derive(Default)]
pub(super) struct CodeAnalyzer<W> {
    counts: Vec<u32>,
    locations: Vec<u8>,
    title_words: foldhash::HashSet<W>,
    prominent: Vec<(W, u8)>,
}

impl<W: Copy + Default + Eq + Hash> CodeAnalyzer<W> {
    /// Returns the length code of the token `stream` over `words`, and its prominent words with their
    /// codes. `strip_title` returns the word that a term of the file name or of a subject stands for.
    pub fn analyze_text(
        &mut self,
        words: &[W],
        stream: &[u8],
        strip_title: impl Fn(W) -> Option<W>,
    ) -> (u8, &[(W, u8)]) {
        let token_count = self.count_occurrences(words.len(), stream);
        self.title_words.clear();
        self.title_words.extend(words.iter().copied().filter_map(strip_title));
        if !self.title_words.is_empty() {
            for (word, location) in words.iter().zip(&mut self.locations) {
                if self.title_words.contains(word) {
                    *location = Location::Title as u8;
                }
            }
        }
        // About two words in five are prominent, so a branch on that would be mispredicted.
        self.prominent.resize(words.len().max(self.prominent.len()), Default::default());
        let mut prominent_count = 0;
        for (&word, &count, &location) in itertools::izip!(words, &self.counts, &self.locations) {
            let class = FREQUENCY_CLASSES[(count as usize).min(FREQUENCY_CLASSES.len() - 1)];
            let code = location << FREQUENCY_BITS | class;
            self.prominent[prominent_count] = (word, code);
            prominent_count += usize::from(code != 0);
        }
        (encode_length(token_count), &self.prominent[..prominent_count])
    }

    /// Fills `counts` and `locations`, and returns the number of tokens.
    fn count_occurrences(&mut self, word_count: usize, stream: &[u8]) -> u32 {
        self.counts.clear();
        self.counts.resize(word_count, 0);
        self.locations.clear();
        self.locations.resize(word_count, 0);
        let (counts, locations) = (&mut self.counts[..], &mut self.locations[..]);
        let mut position = 0;
        for symbol in iter_symbols(stream) {
            let (word_index, step) = match symbol {
                Symbol::Word(word_index) => (word_index as usize, 1),
                Symbol::JoinedWord { word_index, .. } => (word_index as usize, 0),
                Symbol::Gap | Symbol::PartEnd => continue,
            };
            if position < OPENING_TOKENS {
                let location =
                    if position < HEADING_TOKENS { Location::Heading } else { Location::Opening };
                locations[word_index] = locations[word_index].max(location as u8);
            }
            counts[word_index] += 1;
            position += step;
        }
        position
    }
}
