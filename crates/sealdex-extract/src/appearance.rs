//! The readings that the formatting of a text suggests.
//!
//! A printed or compared redline has no tracked changes: its deletions are struck, its insertions
//! are underlined or colored, and no space separates the two.

use std::hash::{BuildHasher, Hash};
use std::ops::Range;

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};

/// The noncharacters with which a text builder encloses tracked changes.
const MARKERS: Range<char> = '\u{fdd0}'..'\u{fdf0}';

#[derive(Default, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Appearance {
    pub is_struck: bool,
    pub is_underlined: bool,
    /// Equal for equal colors, and 0 for the default.
    pub color: u32,
    /// Identifies other properties that can set a note marker apart, such as a character style.
    pub variant: u32,
}

/// Returns a value for [`Appearance::color`] or [`Appearance::variant`].
pub(super) fn hash_property(value: impl Hash) -> u32 {
    FixedState::default().hash_one(value) as u32
}

/// Like [`hash_property`], for a color in XML or CSS.
pub(super) fn hash_color(color: &str) -> u32 {
    let color = color.trim().trim_start_matches('#').to_ascii_lowercase();
    let is_default = ["", "auto", "black", "000000", "ff000000"].contains(&color.as_str());
    if is_default { 0 } else { hash_property(color) }
}

type Span = (Range<usize>, Appearance);

/// The byte ranges of a text that do not have the default appearance, in ascending order.
#[derive(Default, Clone)]
pub(super) struct Spans(Vec<Span>);

impl Spans {
    pub(super) fn push_span(&mut self, range: Range<usize>, appearance: Appearance) {
        match self.0.last_mut() {
            _ if range.is_empty() || appearance == Appearance::default() => {}
            Some(last) if last.0.end == range.start && last.1 == appearance => {
                last.0.end = range.end
            }
            _ => self.0.push((range, appearance)),
        }
    }

    /// Appends the spans of a text that is moved by `offset` bytes.
    pub(super) fn append_spans(&mut self, other: &Self, offset: isize) {
        for (range, appearance) in &other.0 {
            let [start, end] =
                [range.start, range.end].map(|index| index.saturating_add_signed(offset));
            self.push_span(start..end, *appearance);
        }
    }

    /// Ends the spans at `length` bytes.
    pub(super) fn truncate_spans(&mut self, length: usize) {
        while self.0.pop_if(|(range, _)| range.start >= length).is_some() {}
        if let Some((range, _)) = self.0.last_mut() {
            range.end = range.end.min(length);
        }
    }

    /// Returns `text` with a space where the appearance changes inside a word, and its versions
    /// after and before a redline. Those that equal `text` are omitted.
    pub(super) fn list_readings(&self, text: &str) -> Vec<String> {
        if self.0.is_empty() {
            return Vec::new();
        }
        let runs = self.split_runs(text);
        let mut readings = vec![separate_runs(&runs)];
        if runs.iter().any(|(run, appearance)| appearance.is_struck && !run.trim().is_empty()) {
            let insertions = find_insertions(&runs);
            readings.push(omit_runs(&runs, |appearance| appearance.is_struck));
            readings.push(omit_runs(&runs, |appearance| insertions.contains(appearance)));
        }
        readings.retain(|reading| reading != text);
        readings
    }

    fn split_runs<'a>(&self, text: &'a str) -> Vec<(&'a str, Appearance)> {
        let mut runs = Vec::new();
        let mut offset = 0;
        for (range, appearance) in &self.0 {
            runs.push((&text[offset..range.start], Appearance::default()));
            runs.push((&text[range.clone()], *appearance));
            offset = range.end;
        }
        runs.push((&text[offset..], Appearance::default()));
        runs.retain(|(run, _)| !run.is_empty());
        runs
    }
}

fn separate_runs(runs: &[(&str, Appearance)]) -> String {
    let is_marker = |character| MARKERS.contains(&character);
    let mut text = String::new();
    let mut follows_struck = false;
    for (run, appearance) in runs {
        let mut before = text.chars().rev().take(16).filter(|&character| !is_marker(character));
        let next = run.trim_start_matches(is_marker).chars().next().unwrap_or(' ');
        let is_joined = match before.next().unwrap_or(' ') {
            last if last.is_whitespace() || next.is_whitespace() => false,
            _ if follows_struck != appearance.is_struck => true,
            // A note marker after `2019.` would be a decimal.
            '.' | ',' => next.is_alphanumeric() && before.next().is_some_and(char::is_alphanumeric),
            last => last.is_alphanumeric() && next.is_alphanumeric(),
        };
        text.extend([if is_joined { " " } else { "" }, run]);
        follows_struck = appearance.is_struck;
    }
    text
}

/// Returns the appearances that are underlined or not in the usual color, and that follow or
/// precede struck text somewhere. Those that are both underlined and colored always count.
fn find_insertions(runs: &[(&str, Appearance)]) -> HashSet<Appearance> {
    let runs = Vec::from_iter(runs.iter().filter(|(run, _)| !run.trim().is_empty()));
    let mut byte_counts: HashMap<u32, usize> = HashMap::default();
    for (run, appearance) in &runs {
        if !appearance.is_struck && !appearance.is_underlined {
            *byte_counts.entry(appearance.color).or_default() += run.len();
        }
    }
    let usual_color = byte_counts.into_iter().max_by_key(|&(color, count)| (count, color));
    let usual_color = usual_color.map_or(0, |(color, _)| color);
    let is_struck = |index: usize| runs.get(index).is_some_and(|run| run.1.is_struck);
    let is_insertion = |&(index, appearance): &(usize, Appearance)| {
        let is_colored = ![0, usual_color].contains(&appearance.color);
        let is_adjacent = is_struck(index.wrapping_sub(1)) || is_struck(index + 1);
        let cues = [is_colored, appearance.is_underlined, is_adjacent];
        !appearance.is_struck && cues.into_iter().filter(|&cue| cue).count() >= 2
    };
    let appearances = runs.iter().map(|run| run.1).enumerate();
    appearances.filter(is_insertion).map(|(_, appearance)| appearance).collect()
}

/// The ends of lines and cells in an omitted run still separate words.
fn omit_runs(runs: &[(&str, Appearance)], is_omitted: impl Fn(&Appearance) -> bool) -> String {
    let mut text = String::new();
    for (run, appearance) in runs {
        match is_omitted(appearance) {
            true => text.extend(run.chars().filter(|character| character.is_control())),
            false => text.push_str(run),
        }
    }
    text
}
