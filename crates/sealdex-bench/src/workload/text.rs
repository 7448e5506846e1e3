//! The `text` mix: documents that are synthesized from passages of real text, and their queries.
//!
//! A document is 16 random passages of 200 words, about 1,000 distinct words, with a date and a
//! title of three of those words. Its text is stored.
//!
//! | Class | Share | Query |
//! |---|--:|---|
//! | `words` | 56% | 1 to 4 words of a passage |
//! | `phrase` | 22% | 2 to 4 adjacent words of a passage |
//! | `prefix` | 10% | the first 5 letters of a word |
//! | `proximity` | 4% | `w/5` of two nearby words |
//! | `rare` | 2% | the title of one document, as a phrase |
//! | `empty` | 2% | a phrase of three unrelated words |
//! | `unrelated` | 2% | `w/5` of two unrelated words |
//! | `sorted` | 2% | as `words`, newest first |

use std::path::Path;

use foldhash::HashMap;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use super::{WorkloadRng, create_rng};
use crate::BenchError;

/// Number of IDs that a `text` search requests, without a count.
pub const TEXT_LIMIT: usize = 20;

/// With English prose, a document then has about 1,000 distinct words.
const PASSAGES_PER_DOCUMENT: usize = 16;
const WORDS_PER_PASSAGE: usize = 200;
/// The random streams below this one select the passages of each version.
const TITLE_STREAM: u64 = 256;
const PROXIMITY: usize = 5;
const PREFIX_LENGTH: usize = 5;
/// Has [`PROXIMITY`] words that no query uses, so that no match spans two passages.
const PASSAGE_SEPARATOR: &str = "\n0x0 0x0 0x0 0x0 0x0\n";

/// Passages of lower-case ASCII words, and a plaintext index of them.
pub struct Passages {
    passages: Vec<Vec<Box<str>>>,
    /// The ascending indexes of the passages with a word that has this [`get_stem`].
    indexes_by_stem: HashMap<Box<str>, Vec<usize>>,
}

/// A part of a query that one passage satisfies.
#[derive(Debug)]
pub enum TextClause {
    /// One word, or several in this order.
    Phrase(Vec<Box<str>>),
    /// A word that starts with this.
    Prefix(Box<str>),
    /// Two different words that are at most 5 apart.
    Near(Box<str>, Box<str>),
}

/// A class of queries whose latency is reported separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TextForm {
    /// 1 to 4 words of a passage.
    Words,
    /// 2 to 4 adjacent words of a passage.
    Phrase,
    /// The first 5 letters of a word.
    Prefix,
    /// Two nearby words of a passage.
    Proximity,
    /// The title of one document, as a phrase.
    Rare,
    /// A phrase of words from three passages, which almost never has a match.
    Empty,
    /// The proximity of words from two passages.
    Unrelated,
    /// Like `Words`, newest first.
    Sorted,
}

impl Passages {
    /// Reads the `text` fields of the JSONL file at `path`.
    pub fn read_file(path: &Path) -> Result<Self, BenchError> {
        #[derive(Deserialize)]
        struct Line {
            text: String,
        }
        let bytes = std::fs::read(path).map_err(BenchError::for_file(path))?;
        let mut passages = Vec::new();
        for line in serde_json::Deserializer::from_slice(&bytes).into_iter::<Line>() {
            let text = line.map_err(BenchError::for_file(path))?.text.to_ascii_lowercase();
            let words = text.split(|character: char| !character.is_ascii_alphanumeric());
            let words = Vec::from_iter(words.filter(|word| !word.is_empty()).map(Box::<str>::from));
            passages.extend(words.chunks_exact(WORDS_PER_PASSAGE).map(Vec::from));
        }
        passages.retain(|words| {
            (2..=PROXIMITY + 1).all(|length| list_spans(words, length).next().is_some())
        });
        if passages.is_empty() {
            return Err(BenchError::for_file(path)("no text has a passage of 200 words of prose"));
        }
        let mut indexes_by_stem = HashMap::<_, Vec<_>>::default();
        for (index, words) in passages.iter().enumerate() {
            for word in words {
                indexes_by_stem.entry(get_stem(word).into()).or_default().push(index);
            }
        }
        indexes_by_stem.values_mut().for_each(Vec::dedup);
        Ok(Self { passages, indexes_by_stem })
    }

    /// Returns the number of passages.
    pub fn count_passages(&self) -> usize {
        self.passages.len()
    }

    /// Returns the indexes of the passages of one version of document `number`.
    pub fn list_indexes(&self, number: u32, version: u8) -> [usize; PASSAGES_PER_DOCUMENT] {
        let mut rng = create_rng(number.into(), version.into());
        std::array::from_fn(|_| rng.random_range(0..self.passages.len()))
    }

    /// Returns the title of a document version: one word from each of its first passages. Passages
    /// repeat in a large corpus, but a title is a rare phrase.
    pub fn generate_title(&self, number: u32, version: u8) -> [Box<str>; 3] {
        let indexes = self.list_indexes(number, version);
        let mut rng = create_rng(number.into(), TITLE_STREAM + u64::from(version));
        std::array::from_fn(|index| choose_word(&self.passages[indexes[index]], &mut rng))
    }

    /// Generates the text of one version of document `number`.
    pub fn generate_text(&self, number: u32, version: u8) -> String {
        let passages =
            self.list_indexes(number, version).map(|index| self.passages[index].join(" "));
        let title = self.generate_title(number, version).join(" ");
        [title, passages.join(PASSAGE_SEPARATOR)].join(PASSAGE_SEPARATOR)
    }

    /// Generates a query of `form` for a corpus of `document_count` documents.
    pub fn generate_query(
        &self,
        form: TextForm,
        document_count: u32,
        rng: &mut WorkloadRng,
    ) -> Vec<TextClause> {
        let choose_passage = |rng: &mut _| self.passages.choose(rng).expect("there is a passage");
        let choose_any_word = |rng: &mut _| choose_word(choose_passage(rng), rng);
        let words = choose_passage(rng);
        let clause = match form {
            TextForm::Words | TextForm::Sorted => {
                let indexes = 0..rng.random_range(1..=4);
                return indexes
                    .map(|_| TextClause::Phrase(vec![choose_word(words, rng)]))
                    .collect();
            }
            TextForm::Phrase => {
                TextClause::Phrase(choose_span(words, rng.random_range(2..=4), rng).into())
            }
            TextForm::Prefix => TextClause::Prefix(get_stem(&choose_word(words, rng)).into()),
            TextForm::Proximity => {
                let span = choose_span(words, rng.random_range(2..=PROXIMITY + 1), rng);
                TextClause::Near(span[0].clone(), span[span.len() - 1].clone())
            }
            TextForm::Rare => TextClause::Phrase(
                self.generate_title(rng.random_range(0..document_count), 0).into(),
            ),
            TextForm::Empty => TextClause::Phrase((0..3).map(|_| choose_any_word(rng)).collect()),
            TextForm::Unrelated => {
                let first = choose_any_word(rng);
                let span = choose_span(words, 2, rng);
                let second = span[usize::from(span[0] == first)].clone();
                TextClause::Near(first, second)
            }
        };
        vec![clause]
    }

    /// Whether one version of document `number` satisfies all of `clauses`.
    pub fn matches_document(&self, clauses: &[TextClause], number: u32, version: u8) -> bool {
        let indexes = self.list_indexes(number, version);
        clauses.iter().all(|clause| {
            indexes.iter().any(|&index| clause.matches_words(&self.passages[index]))
                || clause.matches_words(&self.generate_title(number, version))
        })
    }

    /// Returns passage indexes of which each document that satisfies all `clauses` has one,
    /// unless it needs two words of its title for that.
    pub fn find_candidates(&self, clauses: &[TextClause]) -> impl Iterator<Item = usize> {
        let get_indexes = |clause: &TextClause| match clause {
            TextClause::Phrase(words) => &self.indexes_by_stem[get_stem(&words[0])],
            TextClause::Prefix(word) | TextClause::Near(word, _) => {
                &self.indexes_by_stem[get_stem(word)]
            }
        };
        let rarest = clauses
            .iter()
            .min_by_key(|clause| get_indexes(clause).len())
            .expect("a query has a clause");
        get_indexes(rarest)
            .iter()
            .copied()
            .filter(|&index| rarest.matches_words(&self.passages[index]))
    }
}

impl TextClause {
    /// Returns the clause in the query syntax.
    pub fn format_syntax(&self) -> String {
        match self {
            Self::Phrase(words) => format!("\"{}\"", words.join(" ")),
            Self::Prefix(prefix) => format!("{prefix}*"),
            Self::Near(first, second) => format!("{first} w/{PROXIMITY} {second}"),
        }
    }

    fn matches_words(&self, words: &[Box<str>]) -> bool {
        match self {
            Self::Phrase(phrase) => words.windows(phrase.len()).any(|span| span == phrase),
            Self::Prefix(prefix) => words.iter().any(|word| word.starts_with(&**prefix)),
            Self::Near(first, second) => words
                .windows(words.len().min(PROXIMITY + 1))
                .any(|span| span.contains(first) && span.contains(second)),
        }
    }
}

/// Returns the first [`PREFIX_LENGTH`] letters of `word`.
fn get_stem(word: &str) -> &str {
    &word[..word.len().min(PREFIX_LENGTH)]
}

/// Lists the spans of `length` words that a person might type: no short word starts or ends them.
fn list_spans(words: &[Box<str>], length: usize) -> impl Iterator<Item = &[Box<str>]> {
    words.windows(length).filter(move |span| {
        span[0].len() >= PREFIX_LENGTH && span[length - 1].len() > 3 && span[0] != span[length - 1]
    })
}

fn choose_span<'a>(words: &'a [Box<str>], length: usize, rng: &mut WorkloadRng) -> &'a [Box<str>] {
    Vec::from_iter(list_spans(words, length)).choose(rng).expect("a passage has such a span")
}

fn choose_word(words: &[Box<str>], rng: &mut WorkloadRng) -> Box<str> {
    choose_span(words, 2, rng)[0].clone()
}
