//! Finds the glyphs that a horizontal line strikes through or underlines.

use std::ops::Range;

use hayro_interpret::kurbo::Rect;

use super::words::Glyph;

/// Distances below the baseline, as fractions of the font size.
const STRIKE_OFFSETS: Range<f64> = -0.55..-0.12;
const UNDERLINE_OFFSETS: Range<f64> = -0.02..0.3;
const MAX_THICKNESS_POINTS: f64 = 3.0;
/// The lines of a page that are compared with its glyphs.
const MAX_LINES: usize = 10_000;

#[derive(Default)]
pub(super) struct Decorations(Vec<Rect>);

impl Decorations {
    /// Records the path with `bounds`, if it is a horizontal line.
    pub(super) fn add_path(&mut self, bounds: Rect) {
        let is_line = bounds.height() < MAX_THICKNESS_POINTS.min(bounds.width() / 2.0);
        self.0.extend((is_line && self.0.len() < MAX_LINES).then_some(bounds));
    }

    pub(super) fn mark_glyphs(self, glyphs: &mut [Glyph]) {
        let mut lines = self.0;
        lines.sort_by(|left, right| left.center().y.total_cmp(&right.center().y));
        for glyph in glyphs.iter_mut().filter(|glyph| glyph.direction == 0) {
            let center = glyph.start.midpoint(glyph.end);
            let has_line = |offsets: Range<f64>| {
                let [top, bottom] =
                    [offsets.start, offsets.end].map(|offset| glyph.baseline + offset * glyph.size);
                let first = lines.partition_point(|line| line.center().y < top);
                let mut nearby = lines[first..].iter().take_while(|line| line.center().y < bottom);
                nearby.any(|line| (line.x0..line.x1).contains(&center))
            };
            [glyph.appearance.is_struck, glyph.appearance.is_underlined] =
                [STRIKE_OFFSETS, UNDERLINE_OFFSETS].map(has_line);
        }
    }
}
