//! The sorted words of a run, from which prefixes are expanded.

use fst::automaton::{Automaton, Str};
use fst::{IntoStreamer, Set, Streamer};

use crate::amount::is_currency_symbol;
use crate::term::Term;

/// A set of words that can be listed by prefix.
pub struct Vocabulary(Set<Vec<u8>>);

impl Vocabulary {
    /// Whether a prefix can stand for `term`. A compound is found through its first word.
    pub fn accepts_term(term: &[u8]) -> bool {
        term.iter().all(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii())
            || str::from_utf8(term).is_ok_and(|term| term.starts_with(is_currency_symbol))
    }

    /// Encodes `words`, which may repeat. The result is empty if they are.
    pub fn build<'a>(words: impl Iterator<Item = &'a [u8]>) -> Vec<u8> {
        let mut distinct = Vec::from_iter(foldhash::HashSet::from_iter(words));
        if distinct.is_empty() {
            return Vec::new();
        }
        distinct.sort_unstable();
        let set = Set::from_iter(distinct).expect("the words are sorted and distinct");
        set.into_fst().into_inner()
    }

    /// Returns `None` unless `bytes` is a result of [`Self::build`].
    pub fn open(bytes: Vec<u8>) -> Option<Self> {
        if bytes.is_empty() { Some(Set::default()) } else { Set::new(bytes).ok() }.map(Self)
    }

    pub(crate) fn iter_prefixed(&self, prefix: &str) -> impl Iterator<Item = Term> {
        let mut stream = self.0.search(Str::new(prefix).starts_with()).into_stream();
        std::iter::from_fn(move || stream.next().map(Term::from_utf8_lossy))
    }

    pub(crate) fn contains_term(&self, term: &str) -> bool {
        self.0.contains(term)
    }
}
