//! Turns the glyphs of one line into words: accents, spaces and right-to-left order.

use icu_normalizer::ComposingNormalizer;
use unicode_bidi::{BidiClass, Level, ParagraphBidiInfo, bidi_class};

use crate::appearance::Appearance;
use crate::readings::Readings;

// Distances as fractions of the font size.
const MIN_WORD_GAP: f64 = 0.13;
const MIN_LETTER_SPACING: f64 = 0.06;
const MIN_SCRIPT_OFFSET: f64 = 0.2;

/// Accents that typesetters draw as separate glyphs, and the equivalent combining marks.
const ACCENTS: [(char, char); 15] = [
    ('`', '\u{300}'),
    ('´', '\u{301}'),
    ('ˆ', '\u{302}'),
    ('^', '\u{302}'),
    ('˜', '\u{303}'),
    ('~', '\u{303}'),
    ('¯', '\u{304}'),
    ('˘', '\u{306}'),
    ('˙', '\u{307}'),
    ('¨', '\u{308}'),
    ('˚', '\u{30a}'),
    ('˝', '\u{30b}'),
    ('ˇ', '\u{30c}'),
    ('¸', '\u{327}'),
    ('˛', '\u{328}'),
];

/// Positions are in points, along and across the glyph's own direction of writing.
#[derive(Clone)]
pub(super) struct Glyph {
    pub text: String,
    /// In degrees.
    pub direction: i16,
    pub start: f64,
    pub end: f64,
    pub baseline: f64,
    pub size: f64,
    pub follows_space: bool,
    pub appearance: Appearance,
}

impl Glyph {
    pub(super) fn is_adjacent_to(&self, next: &Self) -> bool {
        self.measure_gap(next).abs() < MIN_WORD_GAP
    }

    pub(super) fn is_right_to_left(&self) -> bool {
        matches!(self.get_bidi_class(), BidiClass::R | BidiClass::AL)
    }

    /// Returns the combining mark that the glyph is or stands for.
    pub(super) fn get_mark(&self) -> Option<char> {
        let character = self
            .text
            .parse::<char>()
            .ok()
            .filter(|character| !character.is_ascii_alphanumeric())?;
        let accent = ACCENTS.iter().find(|(accent, _)| *accent == character);
        accent
            .map(|(_, mark)| *mark)
            .or((bidi_class(character) == BidiClass::NSM).then_some(character))
    }

    fn get_bidi_class(&self) -> BidiClass {
        match self.text.chars().next() {
            Some(character) if character.is_ascii_alphabetic() => BidiClass::L,
            character => bidi_class(character.unwrap_or(' ')),
        }
    }

    fn measure_gap(&self, next: &Self) -> f64 {
        (next.start - self.end) / self.size.max(next.size)
    }
}

pub(super) fn join_glyphs(mut glyphs: Vec<Glyph>) -> Readings {
    attach_marks(&mut glyphs);
    if glyphs.iter().any(Glyph::is_right_to_left) {
        return join_bidirectional_glyphs(glyphs);
    }
    let gaps: Vec<f64> = glyphs.windows(2).map(|pair| pair[0].measure_gap(&pair[1])).collect();
    let mut text = Readings::default();
    for (index, glyph) in glyphs.iter().enumerate() {
        let gap_start = text.primary.len();
        if let Some(gap_index) = index.checked_sub(1) {
            let previous = &glyphs[gap_index];
            let offset = (glyph.baseline - previous.baseline).abs() / glyph.size.max(previous.size);
            if glyph.follows_space || gaps[gap_index] > MIN_WORD_GAP {
                let is_between_letters = (gap_index == 0 || previous.follows_space)
                    && glyphs.get(index + 1).is_none_or(|next| {
                        next.follows_space || !next.text.starts_with(char::is_alphanumeric)
                    });
                match (is_letter_spacing(&gaps, gap_index), glyph.follows_space) {
                    (true, false) => text.push_choice("", " "),
                    (true, true) if is_between_letters => text.push_choice(" ", ""),
                    _ => text.push_text(" "),
                }
            } else if offset > MIN_SCRIPT_OFFSET {
                text.push_script_boundary(&glyph.text);
            }
            if previous.appearance == glyph.appearance {
                text.spans.push_span(gap_start..text.primary.len(), glyph.appearance);
            }
        }
        text.push_formatted(&glyph.text, glyph.appearance);
    }
    text
}

/// Whether the gap at `index` is no wider than most gaps around it, as in a spaced heading.
fn is_letter_spacing(gaps: &[f64], index: usize) -> bool {
    // Kerning can close one gap, but two closed gaps are an ordinary word.
    let is_word = |start: usize| {
        gaps.get(start..start + 2)
            .is_some_and(|pair| pair.iter().all(|gap| gap.abs() < MIN_LETTER_SPACING / 2.0))
    };
    if is_word(index + 1) || index.checked_sub(2).is_some_and(is_word) {
        return false;
    }
    let windows =
        [index.saturating_sub(3)..index + 4, index..index + 3, index.saturating_sub(2)..index + 1];
    windows.into_iter().any(|window| {
        let nearby = &gaps[window.start..window.end.min(gaps.len())];
        let threshold = MIN_LETTER_SPACING.max(gaps[index] - MIN_WORD_GAP);
        let similar_count = nearby.iter().filter(|&&gap| gap > threshold).count();
        similar_count >= 3 && similar_count * 3 > nearby.len() * 2
    })
}

/// Moves each accent or mark into the nearby letter over which it is drawn.
fn attach_marks(glyphs: &mut Vec<Glyph>) {
    let mut is_attached = vec![false; glyphs.len()];
    for index in 0..glyphs.len() {
        let Some(mark) = glyphs[index].get_mark() else { continue };
        let center = glyphs[index].start.midpoint(glyphs[index].end);
        let is_combining = glyphs[index].text.starts_with(mark);
        let measure_distance = |base: &Glyph| (base.start.midpoint(base.end) - center).abs();
        let nearby = index.saturating_sub(3)..glyphs.len().min(index + 4);
        let base = (glyphs[nearby].iter_mut())
            .filter(|base| base.text.starts_with(char::is_alphabetic) && base.get_mark().is_none())
            // In left-to-right text, a combining mark already follows its letter.
            .filter(|base| {
                if is_combining {
                    base.is_right_to_left()
                } else {
                    (base.start..base.end).contains(&center)
                }
            })
            .min_by(|left, right| measure_distance(left).total_cmp(&measure_distance(right)));
        if let Some(base) = base {
            let accented = format!("{}{mark}", base.text.replace('ı', "i"));
            base.text = ComposingNormalizer::new_nfc().normalize(&accented).into_owned();
            let follows_space = glyphs[index].follows_space;
            if let Some(next) = glyphs.get_mut(index + 1) {
                next.follows_space |= follows_space;
            }
            is_attached[index] = true;
        } else if is_combining && let Some(base) = (0..index).rfind(|&base| !is_attached[base]) {
            glyphs[base].text.push(mark);
            glyphs[base].end = glyphs[base].end.max(glyphs[index].end);
            is_attached[index] = true;
        }
    }
    let mut is_attached = is_attached.into_iter();
    glyphs.retain(|_| is_attached.next() == Some(false));
}

/// Converts from visual to logical order, for which the bidirectional algorithm is its own inverse.
/// The alternative reading assumes the opposite paragraph direction.
fn join_bidirectional_glyphs(mut glyphs: Vec<Glyph>) -> Readings {
    let is_visual_order = glyphs.is_sorted_by(|left, right| left.start <= right.start);
    glyphs.sort_by(|left, right| left.start.total_cmp(&right.start));
    let mut clusters = Vec::new();
    for (index, glyph) in glyphs.iter().enumerate() {
        if index > 0
            && (glyphs[index - 1].measure_gap(glyph) > MIN_WORD_GAP
                || is_visual_order && glyph.follows_space)
        {
            clusters.push((" ", Appearance::default()));
        }
        clusters.push((&glyph.text, glyph.appearance));
    }
    clusters.retain(|cluster| !cluster.0.is_empty());
    let initials: String = clusters.iter().filter_map(|cluster| cluster.0.chars().next()).collect();
    let reorder = |is_right_to_left| {
        let level = if is_right_to_left { Level::rtl() } else { Level::ltr() };
        let levels = ParagraphBidiInfo::new(&initials, Some(level))
            .reordered_levels_per_char(0..initials.len());
        let mut text = Readings::default();
        for index in ParagraphBidiInfo::reorder_visual(&levels) {
            text.push_formatted(clusters[index].0, clusters[index].1);
        }
        text
    };
    let left_to_right_count =
        glyphs.iter().filter(|glyph| glyph.get_bidi_class() == BidiClass::L).count();
    let is_right_to_left =
        glyphs.iter().filter(|glyph| glyph.is_right_to_left()).count() >= left_to_right_count;
    Readings { alternative: reorder(!is_right_to_left).primary, ..reorder(is_right_to_left) }
}
