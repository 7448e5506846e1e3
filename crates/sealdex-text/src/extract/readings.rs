//! Text that has two plausible readings.
//!
//! `third-⏎party` keeps its hyphen and `main-⏎tenance` loses it, and a file does not say which is
//! meant. A parser writes both readings. The likelier one is displayed, and the passages in which
//! the other differs are indexed too, with enough context for phrases and proximity.

use std::hash::BuildHasher;
use std::mem;
use std::ops::Range;

use foldhash::HashSet;
use foldhash::quality::FixedState;

use crate::PART_SEPARATOR;

/// Words kept on each side of a difference.
const CONTEXT_WORDS: usize = 25;

#[derive(Default, Clone)]
pub(super) struct Readings {
    pub primary: String,
    pub alternative: String,
}

impl Readings {
    pub(super) fn push_text(&mut self, text: &str) {
        self.push_choice(text, text);
    }

    pub(super) fn push_choice(&mut self, primary: &str, alternative: &str) {
        self.primary.push_str(primary);
        self.alternative.push_str(alternative);
    }

    /// Precedes `next`, which begins or ends a superscript or subscript. A note mark is a word of
    /// its own, but `1st` and `H2O` are single words.
    pub(super) fn push_script_boundary(&mut self, next: &str) {
        let is_between_digits =
            self.primary.ends_with(char::is_numeric) && next.starts_with(char::is_numeric);
        self.push_choice(" ", if is_between_digits { " " } else { "" });
    }
}

/// Builds running text, and moves asides (notes, comments, text boxes) behind it as separate parts.
#[derive(Default)]
pub(super) struct TextBuilder {
    pub current: Readings,
    is_script: bool,
    suspended: Vec<Readings>,
    asides: Readings,
}

#[derive(Default, Clone, Copy)]
pub(super) struct RunStyle {
    /// A superscript or subscript.
    pub is_script: bool,
    /// A tracked insertion. The alternative reading is the text before all tracked changes.
    pub is_inserted: bool,
    pub is_deleted: bool,
}

impl TextBuilder {
    pub(super) fn push_run(&mut self, text: &str, style: RunStyle) {
        if mem::replace(&mut self.is_script, style.is_script) != style.is_script {
            self.current.push_script_boundary(text);
        }
        match style {
            RunStyle { is_deleted: true, .. } => self.current.push_choice("", text),
            RunStyle { is_inserted: true, .. } => self.current.push_choice(text, ""),
            _ => self.current.push_text(text),
        }
    }

    pub(super) fn begin_aside(&mut self) {
        self.suspended.push(mem::take(&mut self.current));
    }

    pub(super) fn end_aside(&mut self) {
        let Some(outer) = self.suspended.pop() else { return };
        let aside = mem::replace(&mut self.current, outer);
        self.asides.push_text(PART_SEPARATOR.encode_utf8(&mut [0; 4]));
        self.asides.push_choice(&aside.primary, &aside.alternative);
    }

    pub(super) fn into_readings(mut self) -> Readings {
        while !self.suspended.is_empty() {
            self.end_aside();
        }
        self.current.push_choice(&self.asides.primary, &self.asides.alternative);
        self.current
    }
}

/// The sequences of one to three words in texts that are already indexed.
#[derive(Default)]
pub(super) struct KnownPhrases(HashSet<u64>);

impl KnownPhrases {
    pub(super) fn insert_text(&mut self, text: &str) {
        for part in text.split(PART_SEPARATOR) {
            let mut hashes = [0; 3];
            for word in part.split_whitespace() {
                hashes = extend_hashes(hashes, word);
                self.0.extend(hashes);
            }
        }
    }

    /// Returns the passages of `part` around each unknown sequence that lies within a line.
    pub(super) fn find_new_passages(&self, part: &str) -> Vec<String> {
        let mut words = Vec::new();
        let mut ranges: Vec<Range<usize>> = Vec::new();
        for line in part.lines() {
            let mut hashes = [0; 3];
            for (index, word) in line.split_whitespace().enumerate() {
                hashes = extend_hashes(hashes, word);
                if !self.0.contains(&hashes[index.min(2)]) {
                    let start = words.len().saturating_sub(CONTEXT_WORDS);
                    let end = words.len() + CONTEXT_WORDS + 1;
                    match ranges.last_mut() {
                        Some(last) if last.end >= start => last.end = end,
                        _ => ranges.push(start..end),
                    }
                }
                words.push(word);
            }
        }
        ranges
            .iter()
            .map(|range| words[range.start..range.end.min(words.len())].join(" "))
            .collect()
    }
}

/// Returns the hashes of the last one, two and three words, given those before `word`.
fn extend_hashes(previous: [u64; 3], word: &str) -> [u64; 3] {
    let hasher = FixedState::default();
    let hash = hasher.hash_one(word);
    [hash, hasher.hash_one((previous[0], hash)), hasher.hash_one((previous[1], hash))]
}
