//! Selects the passages of a text that best show why it matches a query.
//!
//! The tokenizer is too slow for whole contracts. So a substring search finds the query's words,
//! those *occurrences* rank the passages, and only the best are tokenized for their exact matches
//! (`journal/decisions/search/excerpts.md`).

use std::ops::Range;

use foldhash::HashSet;
use indexmap::IndexSet;
use memchr::memmem;

use super::highlight::{build_highlight_pattern, find_pattern_matches, split_spans};
use super::pattern::Pattern;
use super::tree::Query;
use crate::fold::{is_letter_or_digit, is_unspaced};
use crate::term::{Term, is_internal};

const PASSAGE_BYTES: usize = 280;
/// A passage has this much text before its first match.
const LEADING_BYTES: usize = 70;
/// Repeats within this distance after a passage's first match show that it is about its terms.
const TOPIC_BYTES: usize = 1000;
/// A generous size of a token with its separator, which turns a distance into bytes.
const TOKEN_BYTES: usize = 16;
/// Bounds the text around a passage in which a match that reaches into it may lie.
const MAX_MARGIN_BYTES: usize = 16 << 10;
/// After this many passages without an exact match, the whole text is tokenized instead.
const MAX_FALSE_PASSAGES: usize = 24;
/// The whole text is tokenized in windows of this size, plus the margin.
const WINDOW_BYTES: usize = 256 << 10;
/// Later occurrences of a word start no passage.
const MAX_OCCURRENCES: usize = 2048;
/// More words are not searched as substrings, because tokenizing the text would be as fast.
const MAX_SEARCHED_WORDS: usize = 256;
/// The most bytes between two words of a phrase that count as adjacent.
const MAX_SEPARATOR_BYTES: usize = 3;

/// A word or prefix of the query.
#[derive(PartialEq, Eq, Hash)]
struct Word {
    term: Term,
    is_prefix: bool,
}

impl Word {
    fn is_among(&self, words: &[String]) -> bool {
        let term = self.term.as_str();
        words.iter().any(|word| word == term || self.is_prefix && word.starts_with(term))
    }
}

/// A possible match.
struct Occurrence {
    range: Range<usize>,
    /// Equal for the occurrences of one word.
    word_index: usize,
}

/// Selects excerpts for one query.
pub struct Excerpter {
    pattern: Pattern,
    words: IndexSet<Word>,
    /// The indexes in `words` of neighbors in a phrase.
    phrase_pairs: HashSet<(usize, usize)>,
    margin_bytes: usize,
}

impl Excerpter {
    /// Prepares the search for the words, prefixes, phrases and proximities of `query`.
    pub fn new(query: &Query) -> Self {
        let pattern = build_highlight_pattern(query);
        let (mut words, mut phrase_pairs) = Default::default();
        collect_words(&pattern, &mut words, &mut phrase_pairs);
        let margin_bytes = count_max_tokens(&pattern).saturating_mul(TOKEN_BYTES);
        let margin_bytes = margin_bytes.min(MAX_MARGIN_BYTES);
        Self { pattern, words, phrase_pairs, margin_bytes }
    }

    /// Whether a text with `indexed_words` can have a match.
    pub fn may_match(&self, indexed_words: &[String]) -> bool {
        self.words.len() > MAX_SEARCHED_WORDS
            || self.words.iter().any(|word| word.is_among(indexed_words))
    }

    /// Returns up to `max_count` disjoint passages of `text` that have a match, the best first. Each
    /// is unmatched and matched strings in turn. `indexed_words` are those of the document.
    pub fn select_excerpts(
        &self,
        text: &str,
        indexed_words: &[String],
        max_count: usize,
    ) -> Vec<Vec<String>> {
        if let Some(occurrences) = self.search_words(text, indexed_words) {
            let passages = self.mark_best_passages(text, &occurrences, max_count);
            if !passages.is_empty() || occurrences.is_empty() {
                return passages;
            }
        }
        self.mark_best_passages(text, &self.tokenize_text(text), max_count)
    }

    /// Returns the occurrences by their start, or `None` if `text` may spell one of the words in
    /// another way, such as with an accent.
    fn search_words(&self, text: &str, indexed_words: &[String]) -> Option<Vec<Occurrence>> {
        if self.words.len() > MAX_SEARCHED_WORDS {
            return None;
        }
        let is_spaced = |next| is_letter_or_digit(next) && !is_unspaced(next);
        let (lowercase, mut occurrences) = (text.to_ascii_lowercase(), Vec::new());
        for (word_index, word) in self.words.iter().enumerate() {
            let starts = memmem::find_iter(lowercase.as_bytes(), word.term.as_bytes());
            let ranges = starts.map(|start| start..start + word.term.len()).filter(|range| {
                !word.term.starts_with(is_spaced)
                    || !text[..range.start].ends_with(is_spaced)
                        && (word.is_prefix || !text[range.end..].starts_with(is_spaced))
            });
            let previous_count = occurrences.len();
            let ranges = ranges.take(MAX_OCCURRENCES);
            occurrences.extend(ranges.map(|range| Occurrence { range, word_index }));
            if occurrences.len() == previous_count && word.is_among(indexed_words) {
                return None;
            }
        }
        occurrences.sort_by_key(|occurrence| occurrence.range.start);
        Some(occurrences)
    }

    /// Returns the exact matches in the first window of `text` that has any.
    fn tokenize_text(&self, text: &str) -> Vec<Occurrence> {
        let windows = (0..text.len()).step_by(WINDOW_BYTES);
        let mut results = windows.map(|start| self.find_matches(text, start..start + WINDOW_BYTES));
        let matches = results.find(|matches| !matches.is_empty()).unwrap_or_default();
        let mut spellings = IndexSet::new();
        let occurrences = matches.into_iter().take(MAX_OCCURRENCES).map(|range| Occurrence {
            // These indexes follow those of `words`, so they are in no phrase pair.
            word_index: self.words.len()
                + spellings.insert_full(text[range.clone()].to_lowercase()).0,
            range,
        });
        occurrences.collect()
    }

    /// Returns the exact matches in `range` of `text`, and possibly some near it.
    fn find_matches(&self, text: &str, range: Range<usize>) -> Vec<Range<usize>> {
        let start = find_boundary_before(text, range.start.saturating_sub(self.margin_bytes));
        let end = find_boundary_after(text, range.end + self.margin_bytes);
        let matches = find_pattern_matches(&self.pattern, &text[start..end]).into_iter();
        matches.map(|found| start + found.start..start + found.end).collect()
    }

    fn mark_best_passages(
        &self,
        text: &str,
        occurrences: &[Occurrence],
        max_count: usize,
    ) -> Vec<Vec<String>> {
        let counts = count_by_word(occurrences);
        // The rarer word of a document says more about a passage.
        let weights = Vec::from_iter(counts.iter().map(|&count| 1.0 + 1.0 / (count as f32).sqrt()));
        let mut ranked = Vec::from_iter((0..occurrences.len()).map(|index| {
            (
                self.score_passage(text, &occurrences[index..], &weights),
                occurrences[index].range.start,
            )
        }));
        ranked.sort_by(|left, right| right.0.total_cmp(&left.0));
        let (mut excerpts, mut tried) = (Vec::new(), Vec::<Range<usize>>::new());
        for (_, first_offset) in ranked {
            if excerpts.len() == max_count || tried.len() - excerpts.len() == MAX_FALSE_PASSAGES {
                break;
            }
            let passage = locate_passage(text, first_offset);
            let overlaps =
                |other: &Range<usize>| other.start < passage.end && passage.start < other.end;
            if tried.iter().any(overlaps) {
                continue;
            }
            let matches = self.find_matches(text, passage.clone());
            if matches.iter().any(|found| found.start >= passage.start && overlaps(found)) {
                excerpts.push(format_passage(text, passage.clone(), &matches));
            }
            tried.push(passage);
        }
        excerpts
    }

    /// Scores the passage whose first match is the first of `occurrences`. Distinct words count
    /// most, then phrases, and then what sets a clause apart from a reference to it.
    fn score_passage(&self, text: &str, occurrences: &[Occurrence], weights: &[f32]) -> f32 {
        let start = occurrences[0].range.start;
        let count_within = |byte_count: usize| {
            let nearest = &occurrences[..occurrences.len().min(byte_count / 2)];
            nearest.partition_point(|next| next.range.end <= start + byte_count).max(1)
        };
        let shown = &occurrences[..count_within(PASSAGE_BYTES - LEADING_BYTES)];
        let is_phrase = |left: &Occurrence, right: &Occurrence| {
            right.range.start <= left.range.end + MAX_SEPARATOR_BYTES
                && self.phrase_pairs.contains(&(left.word_index, right.word_index))
        };
        let mut score = 0.0;
        for (index, next) in shown.iter().enumerate() {
            let is_same = |other: &Occurrence| other.word_index == next.word_index;
            if !shown[..index].iter().any(is_same) {
                score += weights[next.word_index];
                let mut pairs = shown.windows(2);
                score +=
                    f32::from(pairs.any(|pair| is_same(&pair[1]) && is_phrase(&pair[0], &pair[1])));
            }
        }
        let repeat_score = 0.4 * (1.0 - 1.0 / count_within(TOPIC_BYTES) as f32);
        let phrase_length =
            1 + shown.windows(2).take_while(|pair| is_phrase(&pair[0], &pair[1])).count();
        let is_heading = is_heading(text, start..shown[phrase_length - 1].range.end);
        score + repeat_score + 0.5 * f32::from(is_heading)
    }
}

/// Returns the start of `text` as an excerpt without a match, unless it is blank.
pub fn format_opening(text: &str) -> Option<Vec<String>> {
    let text = text.trim_start();
    (!text.is_empty()).then(|| format_passage(text, locate_passage(text, 0), &[]))
}

/// Adds the words of `pattern` to `words`, and those that follow each other to `phrase_pairs`.
fn collect_words(
    pattern: &Pattern,
    words: &mut IndexSet<Word>,
    phrase_pairs: &mut HashSet<(usize, usize)>,
) -> Option<usize> {
    let mut previous_index = None;
    for part in pattern.get_matched_parts() {
        let index = collect_words(part, words, phrase_pairs);
        if matches!(pattern, Pattern::Sequence(_)) {
            phrase_pairs.extend(previous_index.zip(index));
        }
        previous_index = index;
    }
    let term = pattern.get_term().filter(|term| !is_internal(term.as_bytes()))?.clone();
    Some(words.insert_full(Word { term, is_prefix: matches!(pattern, Pattern::Prefix(_)) }).0)
}

/// Returns about the most tokens that a match of `pattern` spans.
fn count_max_tokens(pattern: &Pattern) -> usize {
    let part_counts = pattern.get_parts().iter().map(count_max_tokens);
    match pattern {
        Pattern::Any(_) => part_counts.max().unwrap_or(0),
        Pattern::Near { distance, .. } | Pattern::NotNear { distance, .. } => {
            *distance as usize + part_counts.sum::<usize>()
        }
        _ => part_counts.sum::<usize>().max(1),
    }
}

fn count_by_word(occurrences: &[Occurrence]) -> Vec<usize> {
    let word_count = occurrences.iter().map(|next| next.word_index + 1).max();
    let mut counts = vec![0; word_count.unwrap_or(0)];
    occurrences.iter().for_each(|next| counts[next.word_index] += 1);
    counts
}

/// Whether the words at `range` stand by themselves and prose follows, as in `12.3 Force Majeure.
/// Neither party` or `"Affiliate" means`, but not in a table of contents.
fn is_heading(text: &str, range: Range<usize>) -> bool {
    const PROSE_BYTES: usize = 120;
    let is_blank = |next: char| next == ' ' || next == '\t' || next == '\u{a0}';
    let (before, after) = (&text[..range.start], &text[range.end..]);
    let before = &before[before.ceil_char_boundary(before.len().saturating_sub(PROSE_BYTES))..];
    let after = &after[..after.floor_char_boundary(PROSE_BYTES)];
    let is_word_part = |next: char| next.is_alphabetic() || next == ',' || next == '(';
    let is_prose = || {
        let lowercase_count = after.bytes().filter(u8::is_ascii_lowercase).count();
        2 * lowercase_count > PROSE_BYTES && after.bytes().filter(u8::is_ascii_digit).count() < 6
    };
    !before.trim_end_matches(is_blank).ends_with(is_word_part)
        && !after
            .trim_start_matches(is_blank)
            .starts_with(|next: char| next.is_lowercase() || next == ',')
        && is_prose()
}

/// Returns the passage whose first match starts at `first_offset`.
fn locate_passage(text: &str, first_offset: usize) -> Range<usize> {
    let start = match first_offset.saturating_sub(LEADING_BYTES) {
        0 => 0,
        offset => find_boundary_after(text, offset).min(first_offset),
    };
    start..find_boundary_after(text, first_offset.saturating_sub(LEADING_BYTES) + PASSAGE_BYTES)
}

/// Returns the first white space at or after `offset`, or about `offset` if none is near.
fn find_boundary_after(text: &str, offset: usize) -> usize {
    let offset = text.ceil_char_boundary(offset);
    let nearby = &text[offset..text.floor_char_boundary(offset + LEADING_BYTES)];
    let is_last = offset + nearby.len() == text.len();
    offset + nearby.find(char::is_whitespace).unwrap_or(if is_last { nearby.len() } else { 0 })
}

/// Like [`find_boundary_after`], toward the start of `text`.
fn find_boundary_before(text: &str, offset: usize) -> usize {
    let offset = text.floor_char_boundary(offset);
    let start = text.ceil_char_boundary(offset.saturating_sub(LEADING_BYTES));
    let found = text[start..offset].rfind(char::is_whitespace);
    found.map_or(if start == 0 { 0 } else { offset }, |index| start + index)
}

/// Returns `passage` as one line, with an ellipsis where text is left out.
fn format_passage(text: &str, passage: Range<usize>, matches: &[Range<usize>]) -> Vec<String> {
    let mut spans = split_spans(text, passage.clone(), matches);
    for span in &mut spans {
        let mut characters = Vec::from_iter(
            span.chars()
                .map(|next| if next.is_whitespace() || next.is_control() { ' ' } else { next }),
        );
        characters.dedup_by(|next, previous| *next == ' ' && *previous == ' ');
        *span = characters.into_iter().collect();
    }
    let format_ellipsis = |omitted: &str| if omitted.trim_start().is_empty() { "" } else { "…" };
    spans[0] = [format_ellipsis(&text[..passage.start]), spans[0].trim_start()].concat();
    let last = spans.last_mut().expect("there is one more span than twice the matches");
    *last = [last.trim_end(), format_ellipsis(&text[passage.end..])].concat();
    spans
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::extract_words;
    use crate::query::{find_matches, parse_query};

    const FILLER: &str = "The parties agree to the following terms and to no others. ";

    /// Returns each excerpt with its matches in brackets.
    fn select_excerpts(query: &str, text: &str, max_count: usize) -> Vec<String> {
        let words = Vec::from_iter(extract_words(text).iter().map(ToString::to_string));
        let excerpter = Excerpter::new(&parse_query(query).unwrap());
        let excerpts = excerpter.select_excerpts(text, &words, max_count).into_iter();
        let join_spans = |spans: Vec<String>| {
            let spans = spans.iter().enumerate();
            spans
                .map(
                    |(index, span)| if index % 2 == 1 { format!("[{span}]") } else { span.clone() },
                )
                .collect()
        };
        excerpts.map(join_spans).collect()
    }

    fn join_with_filler(parts: &[&str]) -> String {
        parts.join(&FILLER.repeat(40))
    }

    #[test]
    fn best_passage_comes_first_for_every_query_form() {
        let text = join_with_filler(&[
            "Contents. 11 Rent 4 12 Force Majeure 5 13 Notices 6 14 Assignment 7 15 Waiver 8 ",
            "A lease is no force and no majeure, subject to Force Majeure as in section 12. ",
            "12. Force Majeure. Neither party is liable for delays. ",
            "NESTLÉ signs the lease and indem-\nnifies the L.L.C. for $500. ",
            "The rent of the lease is due to the third-party agent. 秘密保持契約. ",
        ]);
        for (query, expected) in [
            ("\"force majeure\"", "12. [Force Majeure]. Neither"),
            ("lease rent", "The [rent] of the [lease] is"),
            ("lease nestle", "[NESTLÉ] signs the [lease] and"),
            ("indemnifies", "and [indem- nifies] the"),
            ("nest* -rent", "[NESTLÉ] signs the lease"),
            ("rent w/3 lease", "The [rent of the lease] is"),
            ("absent OR llc", "the [L.L.C]. for"),
            ("$500", "for $[500]."),
            ("\"third party\" client:acme", "the [third-party] agent"),
            ("契約", "秘密保持[契約]."),
        ] {
            let excerpts = select_excerpts(query, &text, 3);
            assert!(excerpts[0].contains(expected), "{query}: {excerpts:?}");
        }
        assert_eq!(select_excerpts("\"force majeure\"", &text, 9).len(), 3);
        assert_eq!(select_excerpts("\"force majeure\"", &text, 2).len(), 2);
        assert!(select_excerpts("client:acme \"majeure force\"", &text, 2).is_empty());
    }

    #[test]
    fn match_is_found_after_many_passages_that_only_have_its_words() {
        let decoys = ["lease rent. "; 3 * MAX_FALSE_PASSAGES];
        let text = join_with_filler(&[&decoys[..], &["rent and lease"]].concat()).repeat(2);
        let text = [&FILLER.repeat(WINDOW_BYTES / FILLER.len()), &*text].concat();
        let excerpts = select_excerpts("rent pre/2 lease", &text, 1);
        assert!(excerpts[0].contains("[rent and lease]"), "{excerpts:?}");
    }

    #[test]
    fn text_has_an_excerpt_exactly_if_it_has_a_match() {
        const PIECES: [&str; 12] =
            ["Lease", "rent", "é", "leasé", "契", "約", " ", " ", "\n", "\u{1e}", "-", FILLER];
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..400 {
            let length = rng.random_range(0..150);
            let text = String::from_iter((0..length).map(|_| *PIECES.choose(rng).unwrap()));
            for query in ["lease", "ren*", "\"lease rent\"", "rent w/9 lease", "契約"] {
                let has_match = !find_matches(&parse_query(query).unwrap(), &text).is_empty();
                let excerpts = select_excerpts(query, &text, 2);
                assert_eq!(!excerpts.is_empty(), has_match, "{query}: {text:?}");
            }
        }
    }

    #[test]
    fn opening_is_one_line() {
        assert_eq!(format_opening(" A\n\nlease.\u{1e}\u{1b}[2J\n").unwrap(), ["A lease. [2J"]);
        assert!(format_opening(&FILLER.repeat(9)).unwrap()[0].ends_with('…'));
        assert_eq!(format_opening(" \n"), None);
    }
}
