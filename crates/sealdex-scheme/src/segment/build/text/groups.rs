//! Groups the occurrences of a phrase by the word beside each.

use super::encoder::Occurrences;
use super::tokens::{RARE, SPECIAL, Side, Tokens};
use crate::segment::text::postings::Posting;

/// A word, and the occurrences of the phrase that it completes.
pub(super) type Group<'a> = (u32, Occurrences<'a>);

/// The occurrences of all phrases that extend one by a word.
pub(super) struct WordGroups {
    /// The ascending words that have plain postings, each with the end of those in `plain`.
    plain_ends: Vec<(u16, u32)>,
    plain: Vec<u32>,
    /// The word of each irregular posting, and those postings. They ascend by word and value.
    irregular: (Vec<u32>, Vec<Posting>),
}

impl WordGroups {
    pub fn list_groups(&self) -> Vec<Group<'_>> {
        let mut start = 0;
        let plain = self.plain_ends.iter().map(|&(word, end)| {
            let plain = &self.plain[std::mem::replace(&mut start, end) as usize..end as usize];
            (word.into(), Occurrences { plain, ..Occurrences::default() })
        });
        Self::merge_groups(plain, &self.irregular)
    }

    /// Returns a group for each word with `plain` or `irregular` postings. Both ascend by word.
    pub fn merge_groups<'a>(
        plain: impl Iterator<Item = Group<'a>>,
        (irregular_words, irregular): &'a (Vec<u32>, Vec<Posting>),
    ) -> Vec<Group<'a>> {
        let mut groups = Vec::with_capacity(plain.size_hint().1.unwrap_or(0));
        let mut plain = plain.filter(|(_, group)| !group.plain.is_empty()).peekable();
        let mut remaining = &irregular[..];
        for words in irregular_words.chunk_by(u32::eq) {
            while let Some(group) = plain.next_if(|&(word, _)| word < words[0]) {
                groups.push(group);
            }
            let plain = plain.next_if(|&(word, _)| word == words[0]).unwrap_or_default().1;
            let irregular = remaining.split_off(..words.len()).expect("each posting has a word");
            groups.push((words[0], Occurrences { irregular, ..plain }));
        }
        groups.extend(plain);
        groups
    }
}

/// The buffers of one task.
pub(super) struct Grouper {
    /// By frequent word. All are 0 between calls.
    counts: Vec<u32>,
}

impl Grouper {
    pub fn new(frequent_word_count: usize) -> Self {
        Self { counts: vec![0; frequent_word_count] }
    }

    /// Extends the `occurrences` of a phrase of `word_count` words by each word on `side` whose rank
    /// is below `word_bound`.
    pub fn extend_phrase(
        &mut self,
        tokens: &Tokens,
        occurrences: Occurrences,
        word_count: usize,
        side: Side,
        word_bound: u32,
    ) -> WordGroups {
        let (neighbor_offset, shift) = match side {
            Side::Left => (u32::MAX, 1),
            Side::Right => (word_count as u32, 0),
        };
        // No branch between two loads depends on a token, so their cache misses overlap.
        let load_neighbor =
            |value: &u32| tokens.get_short_token(value.wrapping_add(neighbor_offset));
        let mut neighbors: Vec<_> = match occurrences.neighbors {
            [] => occurrences.plain.iter().map(load_neighbor).collect(),
            known => known.iter().map(|neighbors| neighbors[side as usize]).collect(),
        };

        let mut irregular = Vec::new();
        let mut extend_posting = |posting: Posting| {
            visit_extensions(tokens, posting, word_count, side, |word, extended| {
                irregular.extend((word < word_bound).then_some((word, extended)));
            });
        };
        occurrences.irregular.iter().copied().for_each(&mut extend_posting);
        let short_bound = word_bound.min(RARE.into()) as u16;
        let min_irregular = if word_bound > RARE.into() { RARE } else { SPECIAL };
        let mut values = vec![0; neighbors.len()];
        let mut count = 0;
        for (index, &value) in occurrences.plain.iter().enumerate() {
            let word = neighbors[index];
            if word >= min_irregular {
                extend_posting(Posting::from_value(value));
            }
            (neighbors[count], values[count]) = (word, value.wrapping_sub(shift));
            count += usize::from(word < short_bound);
        }
        irregular.sort_unstable_by_key(|&(word, posting)| (word, posting.value));
        let (plain_ends, plain) = self.sort_values(&neighbors[..count], &values[..count]);
        WordGroups { plain_ends, plain, irregular: irregular.into_iter().unzip() }
    }

    /// Sorts `values` stably by their `words`. Returns each distinct word with the end of its values.
    fn sort_values(&mut self, words: &[u16], values: &[u32]) -> (Vec<(u16, u32)>, Vec<u32>) {
        let mut distinct = vec![0; words.len().min(self.counts.len() + 1)];
        let mut distinct_count = 0;
        for &word in words {
            let count = &mut self.counts[usize::from(word)];
            distinct[distinct_count] = word;
            distinct_count += usize::from(*count == 0);
            *count += 1;
        }
        distinct.truncate(distinct_count);
        distinct.sort_unstable();
        distinct.iter().fold(0, |start, &word| {
            start + std::mem::replace(&mut self.counts[usize::from(word)], start)
        });
        let mut sorted = vec![0; values.len()];
        for (&word, &value) in words.iter().zip(values) {
            let index = &mut self.counts[usize::from(word)];
            sorted[*index as usize] = value;
            *index += 1;
        }
        let take_end = |word: u16| (word, std::mem::take(&mut self.counts[usize::from(word)]));
        (distinct.into_iter().map(take_end).collect(), sorted)
    }
}

/// Calls `visit` with each word on `side` of `posting`, and the posting that includes it.
fn visit_extensions(
    tokens: &Tokens,
    posting: Posting,
    word_count: usize,
    side: Side,
    mut visit: impl FnMut(u32, Posting),
) {
    let position = match side {
        Side::Left => posting.value.wrapping_sub(1),
        Side::Right => {
            let shapes = posting.shapes[..word_count].iter();
            posting.value + shapes.map(|shape| shape.count_tokens()).sum::<u32>()
        }
    };
    tokens.visit_words(position, tokens.get_token(position), side, |word, shape| {
        let mut extended = posting;
        extended.shapes[word_count] = shape;
        if let Side::Left = side {
            extended.shapes[..=word_count].rotate_right(1);
            extended.value -= shape.count_tokens();
        }
        visit(word, extended);
    });
}
