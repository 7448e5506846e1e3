//! Text that has two plausible readings.
//!
//! `third-⏎party` keeps its hyphen and `main-⏎tenance` loses it, and a file does not say which is
//! meant. A parser writes both readings. The likelier one is displayed, and the passages in which
//! the other differs are indexed too, with enough context for phrases and proximity. The text before all
//! tracked changes is indexed whole.
//!
//! | In the file | Found by |
//! |---|---|
//! | `third-` and `party` on two lines of a PDF | `"third party"`, `thirdparty` |
//! | a sentence that line numbers, another column, or a page's footer and header interrupt, in a PDF, a scan or plain text | the uninterrupted phrase |
//! | a cell of a PDF table that continues on the next page | the uninterrupted phrase |
//! | a line at a page break that may be a header | the phrases with and without it |
//! | `force&nbsp;majeure` in Markdown or other text | `"force majeure"` |
//! | a superscript, as in negligence⁴ and 1ˢᵗ | `negligence`, `1st` |
//! | a change of the underline or color inside a word, also in a PPT | the word, and each part |
//! | undeclared Windows-1250, displayed as `s¹d` | `sąd` |
//! | `From: Roth, Eli <eli@example.com>`, without quotes | `from:"Roth, Eli"` |
//! | a tracked change from "best" to "reasonable" | `"best efforts"`, `"reasonable efforts"` |
//! | the same in a printed or compared redline, where "best" is struck and "reasonable" underlined or colored; in a scan, unless the struck word is very short | `"best efforts"`, `"reasonable efforts"`, `bestreasonable` |

use std::hash::BuildHasher;
use std::mem;
use std::ops::Range;

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use indexmap::IndexSet;

use super::appearance::{Appearance, Spans};
use sealdex_text::PART_SEPARATOR;
use sealdex_text::limits::PASSAGE_CONTEXT_WORDS as CONTEXT_WORDS;
use sealdex_text::term::CUT_MARK;

/// The longest sequence of words that is compared.
const WINDOW_WORDS: usize = 2 * CONTEXT_WORDS + 1;
const HASH_BASE: u64 = 0x9e37_79b9_7f4a_7c15;

// Noncharacters that enclose tracked changes until [`TextBuilder::into_readings`] resolves them.
const INSERTION_START: char = '\u{fdd0}';
const DELETION_START: char = '\u{fdd1}';
const CHANGE_END: char = '\u{fdd2}';
/// Text that was inserted and later deleted, which is in neither the first nor the last version.
const SUPERSEDED_START: char = '\u{fdd3}';
/// Begins a part of an alternative that is indexed whole if it differs, because it is a version of the text.
const VERSION_START: char = '\u{fdd4}';
const CHANGE_MARKERS: [char; 4] = [INSERTION_START, DELETION_START, SUPERSEDED_START, CHANGE_END];

#[derive(Default, Clone)]
pub(super) struct Readings {
    pub primary: String,
    pub alternative: String,
    /// The formatting of `primary`.
    pub spans: Spans,
}

impl Readings {
    pub(super) fn push_text(&mut self, text: &str) {
        self.push_choice(text, text);
    }

    pub(super) fn push_choice(&mut self, primary: &str, alternative: &str) {
        self.primary.push_str(primary);
        self.alternative.push_str(alternative);
    }

    pub(super) fn push_formatted(&mut self, text: &str, appearance: Appearance) {
        self.spans.push_span(self.primary.len()..self.primary.len() + text.len(), appearance);
        self.push_text(text);
    }

    pub(super) fn push_readings(&mut self, other: &Self) {
        self.spans.append_spans(&other.spans, self.primary.len() as isize);
        self.push_choice(&other.primary, &other.alternative);
    }

    /// Reduces each reading to the suffix that `trim` returns.
    pub(super) fn trim_readings(&mut self, trim: impl Fn(&str) -> &str) {
        let [primary, alternative] =
            [&self.primary, &self.alternative].map(|reading| trim(reading).to_owned());
        let mut spans = Spans::default();
        spans.append_spans(&self.spans, primary.len() as isize - self.primary.len() as isize);
        *self = Self { primary, alternative, spans };
    }

    /// See [`Spans::list_readings`].
    pub(super) fn list_format_readings(&self) -> Vec<String> {
        self.spans.list_readings(&self.primary)
    }

    /// Precedes `next`, which begins or ends a superscript or subscript. A note mark is a word of
    /// its own, but `1st` and `H2O` are single words.
    pub(super) fn push_script_boundary(&mut self, next: &str) {
        let is_between_digits =
            self.primary.trim_end_matches(CHANGE_END).ends_with(char::is_numeric)
                && next.starts_with(char::is_numeric);
        self.push_choice(" ", if is_between_digits { " " } else { "" });
    }
}

/// Builds running text, and moves asides (notes, comments, text boxes) behind it as separate parts.
#[derive(Default)]
pub(super) struct TextBuilder {
    pub current: Readings,
    is_script: bool,
    deletion_group: u64,
    suspended: Vec<Readings>,
    asides: Readings,
}

#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub(super) struct RunStyle {
    /// A superscript or subscript.
    pub is_script: bool,
    /// A tracked insertion. The text before all tracked changes is an alternative reading.
    pub is_inserted: bool,
    pub is_deleted: bool,
    /// Differs between deletions that may be of different versions, such as those of two authors.
    pub deletion_group: u64,
    pub appearance: Appearance,
}

impl TextBuilder {
    pub(super) fn push_run(&mut self, text: &str, style: RunStyle) {
        if mem::replace(&mut self.is_script, style.is_script) != style.is_script {
            self.current.push_script_boundary(text);
        }
        // Not every program records that deleted text was an insertion.
        if style.is_deleted
            && mem::replace(&mut self.deletion_group, style.deletion_group) != style.deletion_group
            && self.current.primary.ends_with(CHANGE_END)
        {
            self.push_styled("", " ", style);
        }
        self.push_styled(text, text, style);
    }

    /// Inserts text that a tracked change deleted, and that the file stores elsewhere.
    pub(super) fn push_deletion(&mut self, deletion: &Readings, is_inserted: bool) {
        let style = RunStyle { is_deleted: true, is_inserted, ..RunStyle::default() };
        // Adjacent deletions can be of different versions, so each is also a word of its own.
        self.push_styled(&deletion.primary, &format!(" {} ", deletion.alternative), style);
    }

    fn push_styled(&mut self, primary: &str, alternative: &str, style: RunStyle) {
        let marker = match style {
            RunStyle { is_deleted: true, is_inserted: true, .. } => Some(SUPERSEDED_START),
            RunStyle { is_deleted: true, .. } => Some(DELETION_START),
            RunStyle { is_inserted: true, .. } => Some(INSERTION_START),
            _ => None,
        };
        let current = &mut self.current;
        let start = current.primary.len();
        for (reading, text) in
            [(&mut current.primary, primary), (&mut current.alternative, alternative)]
        {
            reading.extend(marker);
            reading.extend(text.split(CHANGE_MARKERS));
            reading.extend(marker.and(Some(CHANGE_END)));
        }
        current.spans.push_span(start..current.primary.len(), style.appearance);
    }

    pub(super) fn begin_aside(&mut self) {
        self.suspended.push(mem::take(&mut self.current));
    }

    /// Ends an aside, and returns its text instead of keeping it.
    pub(super) fn take_aside(&mut self) -> Option<Readings> {
        let outer = self.suspended.pop()?;
        Some(mem::replace(&mut self.current, outer))
    }

    pub(super) fn end_aside(&mut self) {
        let Some(aside) = self.take_aside() else { return };
        self.asides.push_text(PART_SEPARATOR.encode_utf8(&mut [0; 4]));
        self.asides.push_readings(&aside);
    }

    pub(super) fn has_format_readings(&self) -> bool {
        [&self.current, &self.asides].iter().any(|text| !text.list_format_readings().is_empty())
    }

    pub(super) fn into_readings(mut self) -> Readings {
        while !self.suspended.is_empty() {
            self.end_aside();
        }
        self.current.push_readings(&self.asides);
        let format_readings = self.current.list_format_readings();
        if !self.current.alternative.contains(CHANGE_END) {
            for reading in format_readings {
                self.current.push_choice("", &format!("{PART_SEPARATOR}{reading}"));
            }
            return self.current;
        }
        // Each version of the text has both readings.
        let Readings { primary, alternative, .. } = &self.current;
        let mut alternatives = IndexSet::from([
            omit_changes(primary, INSERTION_START),
            omit_changes(alternative, INSERTION_START),
            omit_changes(alternative, DELETION_START),
        ]);
        if primary.contains(SUPERSEDED_START) {
            alternatives.extend([false, true].map(|flag| restore_superseded(primary, flag)));
        }
        for reading in &format_readings {
            alternatives.extend(
                [DELETION_START, INSERTION_START].map(|start| omit_changes(reading, start)),
            );
        }
        let mut alternatives = Vec::from_iter(alternatives);
        let mark_part = |part: &str| match part.split_whitespace().nth(CONTEXT_WORDS) {
            Some(_) => format!("{VERSION_START}{part}"),
            None => part.to_owned(),
        };
        let original_parts = Vec::from_iter(alternatives[0].split(PART_SEPARATOR).map(mark_part));
        alternatives[0] = original_parts.join(&PART_SEPARATOR.to_string());
        Readings {
            spans: Spans::default(),
            primary: omit_changes(primary, DELETION_START),
            alternative: alternatives.join(&PART_SEPARATOR.to_string()),
        }
    }
}

/// Removes superseded text, the changes that begin with `start_marker`, and the markers of the others.
fn omit_changes(text: &str, start_marker: char) -> String {
    let sections = text.split(CHANGE_END);
    let kept =
        sections.filter_map(|section| section.split([start_marker, SUPERSEDED_START]).next());
    kept.flat_map(|section| section.split(CHANGE_MARKERS)).collect()
}

/// Returns the last version with its superseded text. With `is_replaced`, that text takes the position
/// of the inserted run after it. Without, each of its runs is a word of its own.
fn restore_superseded(text: &str, is_replaced: bool) -> String {
    let gap = if is_replaced { "" } else { " " };
    let mut restored = String::new();
    let mut follows_superseded = false;
    for section in text.split(CHANGE_END) {
        let superseded = section.split_once(SUPERSEDED_START);
        match superseded {
            Some((unchanged, run)) => restored.extend([unchanged, gap, run, gap]),
            None if is_replaced && follows_superseded && section.starts_with(INSERTION_START) => {}
            None => restored += &omit_changes(section, DELETION_START),
        }
        follows_superseded = superseded.is_some();
    }
    restored
}

/// The polynomial hashes of the prefixes of a sequence of words.
#[derive(Default)]
struct PrefixHashes(Vec<u64>);

impl PrefixHashes {
    fn load_words(&mut self, text: &str) {
        let hasher = FixedState::default();
        self.0.clear();
        self.0.push(0);
        self.0.extend(text.trim_start_matches(VERSION_START).split_whitespace().scan(
            0_u64,
            |hash, word| {
                *hash = hash.wrapping_mul(HASH_BASE).wrapping_add(hasher.hash_one(word));
                Some(*hash)
            },
        ));
    }

    fn count_words(&self) -> usize {
        self.0.len() - 1
    }

    fn hash_window(&self, start: usize, length: usize) -> u64 {
        let shifted = self.0[start].wrapping_mul(HASH_BASE.wrapping_pow(length as u32));
        self.0[start + length].wrapping_sub(shifted)
    }

    /// Returns the word indexes of each window: the whole of a short line, or each run of a long one.
    fn list_windows(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let word_count = self.count_words();
        let length = word_count.min(WINDOW_WORDS);
        (0..word_count.min(word_count - length + 1)).map(move |start| start..start + length)
    }
}

/// Returns the hashes of the windows in the lines of `alternative` that no part of `known` contains.
fn find_new_windows(known: &[&str], alternative: &str) -> HashSet<u64> {
    let mut hashes = PrefixHashes::default();
    let mut windows = HashSet::default();
    // For each first word, a bit for each length of window that begins with it.
    let mut length_masks: HashMap<u64, u64> = HashMap::default();
    for line in alternative.split([PART_SEPARATOR, '\n']) {
        hashes.load_words(line);
        for window in hashes.list_windows() {
            windows.insert(hashes.hash_window(window.start, window.len()));
            *length_masks.entry(hashes.hash_window(window.start, 1)).or_default() |=
                1 << window.len();
        }
    }
    for part in known.iter().flat_map(|text| text.split(PART_SEPARATOR)) {
        hashes.load_words(part);
        for start in 0..hashes.count_words() {
            let mut mask = length_masks.get(&hashes.hash_window(start, 1)).copied().unwrap_or(0);
            while mask != 0 && start + mask.trailing_zeros() as usize <= hashes.count_words() {
                windows.remove(&hashes.hash_window(start, mask.trailing_zeros() as usize));
                mask &= mask - 1;
            }
        }
    }
    windows
}

/// Tells a search that the words at the ends of `passage` may have neighbors which it lacks.
pub(super) fn mark_cut_ends(passage: String) -> String {
    match passage.contains(char::is_alphanumeric) {
        true => format!("{CUT_MARK} {passage} {CUT_MARK}"),
        false => passage,
    }
}

/// Returns the passages of `alternative` around each sequence of words that lies within a line,
/// and that no text of `known` contains. Each has the marks of [`mark_cut_ends`], unless it is a whole version.
pub(super) fn find_new_passages(known: &[&str], alternative: &str) -> IndexSet<String> {
    let new_windows = find_new_windows(known, alternative);
    let mut hashes = PrefixHashes::default();
    let mut passages = IndexSet::new();
    for part in alternative.split(PART_SEPARATOR).filter(|_| !new_windows.is_empty()) {
        let mut words = Vec::new();
        let mut ranges: Vec<Range<usize>> = Vec::new();
        for line in part.split('\n') {
            hashes.load_words(line);
            let is_new = |window: &Range<usize>| {
                new_windows.contains(&hashes.hash_window(window.start, window.len()))
            };
            let windows = Vec::from_iter(hashes.list_windows().filter(is_new));
            for run in windows.chunk_by(|left, right| left.start + 1 == right.start) {
                // The more windows contain a difference, the farther it is from both ends of the run.
                // At the ends of a line, the context continues in the adjacent lines.
                let excess = run.len().saturating_sub(CONTEXT_WORDS + 1).min(CONTEXT_WORDS);
                let start = match run[0].start {
                    0 => words.len().saturating_sub(CONTEXT_WORDS),
                    start => words.len() + start + excess,
                };
                let end = match run[run.len() - 1].end {
                    end if end == hashes.count_words() => words.len() + end + CONTEXT_WORDS,
                    end => words.len() + end - excess,
                };
                match ranges.last_mut() {
                    Some(last) if last.end >= start => {
                        *last = last.start.min(start)..last.end.max(end)
                    }
                    _ => ranges.push(start..end),
                }
            }
            words.extend(line.trim_start_matches(VERSION_START).split_whitespace());
        }
        if part.starts_with(VERSION_START) && !ranges.is_empty() {
            passages.insert(words.join(" "));
            continue;
        }
        let join_words = |range: Range<usize>| {
            mark_cut_ends(words[range.start..range.end.min(words.len())].join(" "))
        };
        passages.extend(ranges.into_iter().map(join_words));
    }
    passages
}
