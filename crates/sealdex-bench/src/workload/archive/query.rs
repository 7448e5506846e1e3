//! The searches of the `archive` mix. Each is taken from one text, so it has a match.
//!
//! Half are from 200 busy matters. A word is the rarest of 1 to 3 random occurrences, and never a
//! function word.
//!
//! | Class | Share | Labels beside the words |
//! |---|--:|---|
//! | `matter` | 35% | the matter, and in a fifth the type |
//! | `client` | 25% | the client, and in half the year |
//! | `custodian` | 10% | the custodian, and in two fifths the year |
//! | `category` | 10% | the type or the year |
//! | `unlabeled` | 20% | none |
//!
//! Positional searches are a phrase of 2 to 4 words, a prefix of 5 letters or `w/5`, as 3 : 1 : 1.
//! Half have the matter too.

use std::fmt;

use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::labels::{Field, Label, get_matter_window};
use super::language::is_function_word;
use super::random::KeyedRng;
use super::text::ArchiveText;
use super::word::Word;

/// Number of IDs that an `archive` search requests.
pub const ARCHIVE_LIMIT: usize = 100;
/// The largest number of words in a phrase.
pub const MAX_PHRASE_LENGTH: usize = 4;
/// The number of letters in a prefix.
pub const PREFIX_LENGTH: usize = 5;
/// The largest distance between the words of a proximity.
pub const PROXIMITY: usize = 5;
/// The fields whose facets a ranked search requests.
pub const FACET_FIELDS: [Field; 3] = [Field::Client, Field::Type, Field::Year];

/// The share of the searches that are about one of the busy matters.
const BUSY_FRACTION: f64 = 0.5;
const BUSY_MATTER_COUNT: usize = 200;
/// A text of a matter's window is in that matter with a probability of 1 in 130 or more.
const MAX_SAMPLING_ATTEMPTS: usize = 2000;

/// The labels of a conjunction, with their percentage of the conjunctions.
const SCOPES: [(ArchiveClass, &[Field], u32); 9] = [
    (ArchiveClass::Matter, &[Field::Matter], 28),
    (ArchiveClass::Matter, &[Field::Matter, Field::Type], 7),
    (ArchiveClass::Client, &[Field::Client], 13),
    (ArchiveClass::Client, &[Field::Client, Field::Year], 12),
    (ArchiveClass::Custodian, &[Field::Custodian], 6),
    (ArchiveClass::Custodian, &[Field::Custodian, Field::Year], 4),
    (ArchiveClass::Category, &[Field::Type], 6),
    (ArchiveClass::Category, &[Field::Year], 4),
    (ArchiveClass::Unlabeled, &[], 20),
];

/// A class of conjunctions whose latency is reported separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveClass {
    /// With a matter.
    Matter,
    /// With a client.
    Client,
    /// With a custodian.
    Custodian,
    /// With only a type or a year.
    Category,
    /// With words only.
    Unlabeled,
}

/// A condition on one text. A query is a conjunction of them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Clause {
    /// The text has this label.
    Label(Label),
    /// The text has this word.
    Word(Word),
    /// Adjacent words, followed by empty ones.
    Phrase([Word; MAX_PHRASE_LENGTH]),
    /// A word starts with these [`PREFIX_LENGTH`] letters.
    Prefix(Word),
    /// Two different words in ascending order, at most [`PROXIMITY`] apart.
    Near(Word, Word),
}

impl Clause {
    /// Creates the phrase of 2 to [`MAX_PHRASE_LENGTH`] `words`.
    pub fn new_phrase(words: &[Word]) -> Self {
        Self::Phrase(std::array::from_fn(|index| words.get(index).copied().unwrap_or_default()))
    }

    /// Creates the proximity of two words in either order.
    pub fn new_near(first: Word, second: Word) -> Self {
        Self::Near(first.min(second), first.max(second))
    }
}

/// Writes the query syntax, which for a label or a word is also the keyword.
impl fmt::Display for Clause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Label(label) => write!(formatter, "{label}"),
            Self::Word(word) => write!(formatter, "{word}"),
            Self::Phrase(words) => {
                write!(formatter, "\"{}\"", words.map(|word| word.to_string()).join(" ").trim_end())
            }
            Self::Prefix(prefix) => write!(formatter, "{prefix}*"),
            Self::Near(first, second) => {
                write!(formatter, "\"{first}\" w/{PROXIMITY} \"{second}\"")
            }
        }
    }
}

impl fmt::Debug for Clause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Chooses the text that a search is about. Half are in 200 busy matters, the busiest of which gets
/// a twelfth of all searches.
pub fn choose_searched_number(seed: u64, document_count: u32, rng: &mut impl Rng) -> u32 {
    if !rng.random_bool(BUSY_FRACTION) {
        return rng.random_range(0..document_count);
    }
    let rank = KeyedRng::new(0, rng.random()).sample_bounded_rank(5.0, BUSY_MATTER_COUNT);
    let anchor = KeyedRng::new(!seed, rank as u64).sample_below(document_count as usize) as u32;
    let get_matter = |number| ArchiveText::generate_labels(seed, number)[Field::Matter as usize];
    let matter = get_matter(anchor);
    let window = get_matter_window(matter);
    let numbers = (0..MAX_SAMPLING_ATTEMPTS)
        .map(|_| rng.random_range(window.start..window.end.min(document_count)));
    numbers.into_iter().find(|&number| get_matter(number) == matter).unwrap_or(anchor)
}

impl ArchiveText {
    /// Generates a conjunction of 3 or 4 of the text's labels and words.
    pub fn generate_conjunction(&self, rng: &mut impl Rng) -> (ArchiveClass, Vec<Clause>) {
        let &(class, fields, _) =
            SCOPES.choose_weighted(rng, |scope| scope.2).expect("weights are positive");
        let mut clauses = Vec::from_iter(fields.iter().map(|&field| self.get_label_clause(field)));
        let length = rng.random_range(3..=4);
        for _ in 0..MAX_SAMPLING_ATTEMPTS {
            let clause = Clause::Word(self.words[self.choose_position(0, rng)]);
            if !clauses.contains(&clause) {
                clauses.push(clause);
            }
            if clauses.len() == length {
                break;
            }
        }
        (class, clauses)
    }

    /// Generates a phrase, a prefix or a proximity in the ratio 6 : 2 : 2. Half have the matter too.
    pub fn generate_positional_query(&self, rng: &mut impl Rng) -> Vec<Clause> {
        let words = &self.words[self.choose_position(PROXIMITY, rng)..];
        let is_partner = |word: &&Word| **word != words[0] && !is_function_word(**word);
        let partner = words[1..=PROXIMITY].iter().rfind(is_partner);
        let clause = match (rng.random_range(0..10), partner) {
            (0..2, _) if words[0].get_length() >= PREFIX_LENGTH => {
                Clause::Prefix(words[0].get_prefix(PREFIX_LENGTH))
            }
            (2..4, Some(&partner)) => Clause::new_near(words[0], partner),
            _ => Clause::new_phrase(&words[..rng.random_range(2..=MAX_PHRASE_LENGTH)]),
        };
        let matter = rng.random_bool(0.5).then(|| self.get_label_clause(Field::Matter));
        matter.into_iter().chain([clause]).collect()
    }

    fn get_label_clause(&self, field: Field) -> Clause {
        Clause::Label(self.labels[field as usize])
    }

    /// Chooses the rarest of 1 to 3 random occurrences of content words, as people search for words
    /// that are frequent in a text and rare elsewhere. At least `margin` words follow it.
    fn choose_position(&self, margin: usize, rng: &mut impl Rng) -> usize {
        let candidate_count = rng.random_range(1..=3);
        (0..MAX_SAMPLING_ATTEMPTS)
            .map(|_| rng.random_range(0..self.words.len() - margin))
            .filter(|&position| !is_function_word(self.words[position]))
            .take(candidate_count)
            .max_by_key(|&position| self.words[position].estimate_rank())
            .unwrap_or(0)
    }
}
