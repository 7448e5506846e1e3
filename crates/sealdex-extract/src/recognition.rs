//! Reads the TSV output of tesseract.

use super::error::{ExtractError, Result};
use super::limits::MAX_MEMBER_BYTES;

/// On tesseract's scale of 0 to 100.
const MIN_CONFIDENCE: f32 = 60.0;
/// A block without words that is narrower than this is a rule.
const MIN_SKIPPED_SIDE_PIXELS: u64 = 40;
const MAX_SKIPPED_AREAS: usize = 1000;
/// Noise rarely yields a word of this length with this confidence.
const MIN_RELIABLE_LETTERS: usize = 3;
const MIN_RELIABLE_CONFIDENCE: f32 = 80.0;
const MAX_LOGO_LETTERS: usize = 20;

/// Left, top, width and height, in pixels.
type Area = [u64; 4];

#[derive(Default)]
pub(super) struct Recognition {
    pub text: String,
    pub has_page: bool,
    pub word_count: usize,
    pub uncertain_count: usize,
    /// The letters and digits of the words that are hardly noise.
    reliable_letter_count: usize,
    /// Whether a certain word has [`MIN_RELIABLE_LETTERS`], or adjacent reliable ones have them together.
    has_long_certain_word: bool,
    /// The letters and digits of the reliable words that end the current line, however short.
    adjacent_letter_count: usize,
    /// Whether an uncertain word is too long to be an icon or a trade mark sign.
    has_long_uncertain_word: bool,
    /// The blocks that tesseract took for photographs, and did not read.
    skipped_areas: Vec<Area>,
    /// Unless empty, the words outside these areas are ignored, and uncertain words only counted.
    selected_areas: Vec<Area>,
}

impl Recognition {
    /// Level 1 begins a page, level 4 a line, and level 5 is a word or a block without text.
    pub(super) fn add_row(&mut self, row: &[u8]) -> Result {
        if (self.text.len() + row.len()) as u64 > MAX_MEMBER_BYTES {
            return Err(ExtractError::TooLarge { limit_bytes: MAX_MEMBER_BYTES });
        }
        let row = String::from_utf8_lossy(row);
        match row.splitn(12, '\t').map(str::trim).collect::<Vec<_>>()[..] {
            ["1", ..] => self.has_page = true,
            ["4", ..] => {
                self.text.push('\n');
                self.adjacent_letter_count = 0;
            }
            ["5", .., left, top, width, height, confidence, word] => {
                let area = [left, top, width, height]
                    .map(|value| value.parse::<u32>().unwrap_or(0).into());
                let confidence = confidence.parse().unwrap_or(0.0);
                let letter_count = word.matches(char::is_alphanumeric).count();
                if confidence >= MIN_RELIABLE_CONFIDENCE && letter_count >= MIN_RELIABLE_LETTERS {
                    self.reliable_letter_count += letter_count;
                }
                self.adjacent_letter_count = match confidence >= MIN_RELIABLE_CONFIDENCE {
                    true => self.adjacent_letter_count + letter_count,
                    false => 0,
                };
                self.has_long_certain_word |= confidence >= MIN_CONFIDENCE
                    && letter_count.max(self.adjacent_letter_count) >= MIN_RELIABLE_LETTERS;
                self.has_long_uncertain_word |=
                    confidence < MIN_CONFIDENCE && letter_count > MIN_RELIABLE_LETTERS;
                self.add_word(word, area, confidence < MIN_CONFIDENCE);
            }
            _ => {}
        }
        Ok(())
    }

    fn add_word(&mut self, word: &str, area: Area, is_uncertain: bool) {
        if word.is_empty() {
            let is_block = area[2].min(area[3]) >= MIN_SKIPPED_SIDE_PIXELS;
            if is_block && self.skipped_areas.len() < MAX_SKIPPED_AREAS {
                self.skipped_areas.push(area);
            }
            return;
        }
        let is_selective = !self.selected_areas.is_empty();
        if is_selective && !self.selected_areas.iter().any(|outer| contains_center(outer, &area)) {
            return;
        }
        if !(is_selective && is_uncertain) {
            let separator = if self.text.ends_with('\n') { "" } else { " " };
            self.text.extend([separator, word]);
        }
        if word.contains(char::is_alphanumeric) {
            self.word_count += 1;
            self.uncertain_count += usize::from(is_uncertain);
        }
    }

    /// Whether no more than half of the letters are in reliable words.
    pub(super) fn may_be_rotated(&self) -> bool {
        2 * self.reliable_letter_count <= self.text.matches(char::is_alphanumeric).count()
    }

    /// Whether the image has more text than a logo, and a word of it is uncertain.
    pub(super) fn is_uncertain_text(&self) -> bool {
        self.reliable_letter_count > MAX_LOGO_LETTERS && self.has_long_uncertain_word
    }

    /// Discards the text unless it has a certain word, and the warning unless it may have any word.
    pub(super) fn discard_noise(&mut self) {
        if !self.has_long_certain_word {
            self.text.clear();
            self.uncertain_count *= usize::from(self.has_long_uncertain_word);
        }
    }

    pub(super) fn is_clearly_better(&self, other: &Self) -> bool {
        self.reliable_letter_count > 2 * other.reliable_letter_count
    }

    /// Returns a reader for a second pass over the blocks that this one skipped, if there are any.
    pub(super) fn select_skipped_areas(&self) -> Option<Self> {
        let selected_areas = self.skipped_areas.clone();
        (!selected_areas.is_empty()).then(|| Self { selected_areas, ..Self::default() })
    }

    /// Returns the text of the `second` pass. Its words count unless they are a photograph's noise.
    pub(super) fn merge_skipped_areas(&mut self, second: Self) -> String {
        let words = second.text.split_whitespace();
        let long_count =
            words.filter(|word| word.matches(char::is_alphanumeric).count() >= 3).count();
        if long_count > second.uncertain_count {
            self.word_count += second.word_count;
            self.uncertain_count += second.uncertain_count;
        }
        second.text
    }
}

fn contains_center(outer: &Area, inner: &Area) -> bool {
    (0..2).all(|axis| {
        (outer[axis]..=outer[axis] + outer[axis + 2]).contains(&(inner[axis] + inner[axis + 2] / 2))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn recognize_words(words: &[(u8, &str)]) -> Recognition {
        let mut recognition = Recognition::default();
        for (confidence, word) in words {
            let row = format!("5\t1\t1\t1\t1\t1\t0\t0\t9\t9\t{confidence}\t{word}");
            recognition.add_row(row.as_bytes()).unwrap();
        }
        recognition
    }

    #[test]
    fn short_words_are_noise_unless_they_are_reliable_and_adjacent() {
        for (words, expected) in [
            (&[(91, "Ex."), (93, "7")][..], " Ex. 7"),
            (&[(91, "m9")], ""),
            (&[(91, "as"), (40, "y"), (93, "an")], ""),
            (&[(65, "my"), (70, "as")], ""),
        ] {
            let mut recognition = recognize_words(words);
            recognition.discard_noise();
            assert_eq!(recognition.text, expected);
        }
    }

    #[test]
    fn uncertain_word_counts_in_a_sentence_but_not_in_a_logo() {
        let sentence = [(95, "Payment"), (95, "received"), (95, "under"), (95, "protest")];
        assert!(recognize_words(&[&sentence[..], &[(30, "Osfrel")]].concat()).is_uncertain_text());
        assert!(!recognize_words(&[&sentence[..], &[(30, "(R)")]].concat()).is_uncertain_text());
        assert!(!recognize_words(&[(95, "Bank"), (30, "Osfrel")]).is_uncertain_text());
    }
}
