//! The words of a segment that start with a prefix.

use sealdex_text::term::Term;

use super::names::{WELL_FORMED, WORD_END};

/// Servers see the number of a prefix's words rounded up to a power of two, at least this.
const MIN_PADDED_EXPANSIONS: usize = 4;

/// The words, and then padding words that have no list.
pub(super) struct Expansions {
    prefix: Term,
    /// What follows `prefix` in each word, concatenated.
    suffixes: String,
    /// The start of each suffix, and then the end of the last.
    bounds: Vec<u32>,
}

impl Expansions {
    /// Selects the words of `prefix` from `list`, which has those of its `stem`.
    pub fn new(prefix: &str, stem: &str, list: &[u8]) -> Self {
        let required = &prefix.as_bytes()[stem.len()..];
        let (mut suffixes, mut bounds) = (String::new(), vec![0]);
        let words = list.rsplit(|&byte| byte == WORD_END).skip(1);
        for suffix in words.filter_map(|word| word.strip_prefix(required)) {
            suffixes.push_str(str::from_utf8(suffix).expect(WELL_FORMED));
            bounds.push(suffixes.len() as u32);
        }
        Self { prefix: prefix.into(), suffixes, bounds }
    }

    /// Includes the padding.
    pub fn count_words(&self) -> usize {
        (self.bounds.len() - 1).next_power_of_two().max(MIN_PADDED_EXPANSIONS)
    }

    pub fn get_word(&self, index: usize) -> Term {
        match self.bounds.get(index..index + 2) {
            Some(&[start, end]) => {
                self.prefix.clone() + &self.suffixes[start as usize..end as usize]
            }
            _ => Term::from(format!("P:{index}:{}", self.prefix)),
        }
    }
}
