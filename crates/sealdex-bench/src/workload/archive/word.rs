//! Words and their spelling: pronounceable, longer when rarer, and in families of one root.

use std::fmt;
use std::sync::LazyLock;

use super::random::KeyedRng;

const MAX_LENGTH: usize = 16;
const CACHED_RANK_COUNT: u64 = 1 << 15;
const ROOT_DOMAIN: u64 = 1;
const FAMILY_DOMAIN: u64 = 2;

const CONSONANTS: [&str; 40] = [
    "t", "r", "n", "s", "c", "l", "d", "m", "p", "nt", "st", "v", "f", "g", "b", "pr", "ct", "h",
    "ss", "tr", "w", "nd", "ns", "th", "rt", "ll", "ch", "pl", "k", "rm", "sh", "gr", "x", "nc",
    "qu", "j", "mp", "br", "z", "ck",
];
const VOWELS: [&str; 12] = ["e", "i", "a", "o", "u", "ea", "ou", "y", "ia", "ee", "ai", "io"];
const SUFFIXES: [&str; 10] = ["s", "ed", "ing", "ion", "ly", "er", "al", "ment", "ions", "ive"];

static COMMON_WORDS: LazyLock<Vec<Word>> =
    LazyLock::new(|| (0..CACHED_RANK_COUNT).map(spell_rank).collect());

/// Up to 16 lower-case ASCII letters or digits, padded with zeros. A word is its spelling, so two
/// ranks that happen to be spelled alike are one word for the checker too.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Word(u128);

impl Word {
    pub(super) const fn new(text: &str) -> Self {
        let (mut value, mut index) = (0, 0);
        while index < text.len() {
            value |= (text.as_bytes()[index] as u128) << (8 * index);
            index += 1;
        }
        Self(value)
    }

    /// Returns the content word with frequency rank `rank`. Every rank has one.
    pub(super) fn from_rank(rank: u64) -> Self {
        COMMON_WORDS.get(rank as usize).copied().unwrap_or_else(|| spell_rank(rank))
    }

    /// Returns the last 16 decimal digits of `number`.
    pub(super) fn from_number(mut number: u64) -> Self {
        let mut value = 0;
        loop {
            value = value << 8 | u128::from(b'0' + (number % 10) as u8);
            number /= 10;
            if number == 0 {
                return Self(value);
            }
        }
    }

    /// Returns the number of characters.
    pub fn get_length(self) -> usize {
        MAX_LENGTH - self.0.leading_zeros() as usize / 8
    }

    /// Returns the first `length` characters, for a `length` below 16.
    pub fn get_prefix(self, length: usize) -> Self {
        Self(self.0 & ((1 << (8 * length)) - 1))
    }

    /// Returns a number that is higher for rarer words. A number's rank is its value.
    pub(super) fn estimate_rank(self) -> u64 {
        static RANKS: LazyLock<foldhash::HashMap<Word, u64>> = LazyLock::new(|| {
            let spell_both =
                |rank| [(Word::from_rank(rank), rank), (Word::from_number(rank), rank)];
            (0..CACHED_RANK_COUNT).rev().flat_map(spell_both).collect()
        });
        RANKS.get(&self).copied().unwrap_or(CACHED_RANK_COUNT)
    }

    pub(super) fn get_key(self) -> u64 {
        self.0 as u64 ^ ((self.0 >> 64) as u64).rotate_left(29)
    }

    pub(super) fn to_bytes(self) -> [u8; MAX_LENGTH] {
        self.0.to_le_bytes()
    }

    /// Transposes, omits or replaces a character after the first.
    pub(super) fn add_typing_error(self, rng: &mut KeyedRng) -> Self {
        let (mut bytes, length) = (self.to_bytes(), self.get_length());
        if length < 4 {
            return self;
        }
        let index = 1 + rng.sample_below(length - 2);
        match rng.sample_below(3) {
            0 => bytes.swap(index, index + 1),
            1 => {
                bytes.copy_within(index + 1.., index);
                bytes[MAX_LENGTH - 1] = 0;
            }
            _ => bytes[index] = b'a' + rng.sample_below(26) as u8,
        }
        Self(u128::from_le_bytes(bytes))
    }

    fn append_text(self, text: &str) -> Self {
        Self(self.0 | Self::new(text).0.unbounded_shl(8 * self.get_length() as u32))
    }
}

impl fmt::Display for Word {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&String::from_utf8_lossy(&self.to_bytes()[..self.get_length()]))
    }
}

impl fmt::Debug for Word {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Two words in five are a suffixed form of the root of a similar rank.
fn spell_rank(rank: u64) -> Word {
    let mut rng = KeyedRng::new(FAMILY_DOMAIN, rank);
    if !rng.sample_chance(400) {
        return spell_root(rank);
    }
    let root = spell_root(rank / 4 + rng.sample_key() % (rank / 2 + 1));
    root.append_text(rng.choose_skewed(&SUFFIXES, 3.0))
}

fn spell_root(rank: u64) -> Word {
    let mut rng = KeyedRng::new(ROOT_DOMAIN, rank);
    let shortest = 3 + (rank + 1).ilog2().min(28) as usize / 7;
    let length = shortest + rng.sample_below(3) + rng.sample_below(3);
    let mut word = Word::default();
    let mut is_vowel = rng.sample_chance(250);
    while word.get_length() < length {
        word = word.append_text(match is_vowel {
            true => rng.choose_skewed(&VOWELS, 4.0),
            false => rng.choose_skewed(&CONSONANTS, 14.0),
        });
        is_vowel = !is_vowel;
    }
    word
}
