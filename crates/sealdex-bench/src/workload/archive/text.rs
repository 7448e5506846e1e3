//! One text of the archive.

use super::format::format_words;
use super::labels::{Labels, sample_labels, sample_matter};
use super::language::{generate_words, revise_words};
use super::random::KeyedRng;
use super::word::Word;

/// The share of the texts that are a revision of a recent one.
const NEAR_DUPLICATES_PER_MILLE: usize = 120;

/// One version of a text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveText {
    /// The labels, which all versions share.
    pub labels: Labels,
    /// The words in order.
    pub words: Vec<Word>,
    format_key: u64,
}

/// The first draft from which a text derives.
struct Original {
    number: u32,
    labels: Labels,
    length: usize,
    matter_key: u64,
    rng: KeyedRng,
}

impl ArchiveText {
    /// Generates a version of text `number`. Later versions are revisions of the first.
    pub fn generate_version(seed: u64, number: u32, version: u8) -> Self {
        let mut original = Original::find_for_text(seed, number);
        let mut words = generate_words(&mut original.rng, original.matter_key, original.length);
        let format_key = original.rng.sample_key();
        if original.number != number || version > 0 {
            let revision = u64::from(number) << 8 | u64::from(version);
            revise_words(&mut words, &mut KeyedRng::new(format_key, revision));
        }
        Self { labels: original.labels, words, format_key }
    }

    /// Returns the labels of text `number` without generating its words.
    pub fn generate_labels(seed: u64, number: u32) -> Labels {
        Original::find_for_text(seed, number).labels
    }

    /// Returns the labels as they are sent.
    pub fn format_labels(&self) -> [String; 6] {
        self.labels.map(|label| label.to_string())
    }

    /// Returns the text as it is sent.
    pub fn format_text(&self) -> String {
        format_words(&self.words, &mut KeyedRng::new(self.format_key, u64::MAX))
    }
}

impl Original {
    fn find_for_text(seed: u64, mut number: u32) -> Self {
        loop {
            let mut rng = KeyedRng::new(seed ^ 1 << 63, number.into());
            let distance = 1 + rng.sample_bounded_rank(50.0, 10_000) as u32;
            if rng.sample_chance(NEAR_DUPLICATES_PER_MILLE) && distance <= number {
                number -= distance;
                continue;
            }
            let matter = sample_matter(number, &mut rng);
            let matter_key = KeyedRng::new(seed ^ 1 << 62, matter.into()).sample_key();
            let (labels, length) = sample_labels(matter, matter_key, &mut rng);
            return Self { number, labels, length, matter_key, rng };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn text_depends_only_on_seed_number_and_version() {
        let text = ArchiveText::generate_version(1, 5, 0);
        assert_eq!(text, ArchiveText::generate_version(1, 5, 0));
        assert_ne!(text.words, ArchiveText::generate_version(2, 5, 0).words);
        let revision = ArchiveText::generate_version(1, 5, 1);
        assert!(text.words != revision.words && text.labels == revision.labels);
    }

    #[test]
    fn texts_have_the_stated_lengths_and_a_growing_vocabulary() {
        let (mut token_count, mut distinct_count) = (0, 0);
        let mut vocabulary = HashSet::new();
        let vocabulary_sizes = Vec::from_iter((0..4000).map(|index| {
            let words = ArchiveText::generate_version(1, index * 37, 0).words;
            token_count += words.len();
            let words = HashSet::<Word>::from_iter(words);
            distinct_count += words.len();
            vocabulary.extend(words);
            vocabulary.len()
        }));
        assert!((950..1050).contains(&(token_count / 4000)), "token_count = {token_count}");
        assert!((340..375).contains(&(distinct_count / 4000)), "distinct_count = {distinct_count}");
        assert!(vocabulary_sizes[3999] > 2 * vocabulary_sizes[999]);
    }
}
