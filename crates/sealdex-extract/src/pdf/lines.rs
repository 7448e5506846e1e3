//! Groups the glyphs of a page into lines. A wide gap, as between columns, also ends a line.

use super::words::{Glyph, join_glyphs};
use crate::readings::Readings;

// Distances as fractions of the font size.
const MAX_GAP: f64 = 1.1;
const MAX_OVERLAP: f64 = 0.7;
const MAX_BASELINE_OFFSET: f64 = 0.7;
/// The gaps across which pieces of a line that were drawn at different times are merged.
const MERGED_GAPS: std::ops::Range<f64> = -0.2..0.65;
/// How far the starts of two lines of a cell can differ, and their baselines.
const MAX_CELL_INDENT: f64 = 0.1;
const CELL_LINE_SPACINGS: std::ops::Range<f64> = 0.8..2.6;

#[derive(Clone)]
pub(super) struct Line {
    pub follows_space: bool,
    pub text: Readings,
    pub bounds: Bounds,
}

/// In the coordinates of [`Glyph`].
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub direction: i16,
    pub start: f64,
    pub end: f64,
    pub baseline: f64,
    pub size: f64,
}

/// Glyphs that are drawn in succession on one baseline.
#[derive(Clone)]
struct Piece {
    glyphs: Vec<Glyph>,
    bounds: Bounds,
    drawing_index: usize,
    /// Whether the piece that is drawn before or after it is an adjacent line with the same start.
    is_aligned: bool,
}

impl Piece {
    fn is_continued_by(&self, glyph: &Glyph) -> bool {
        let Bounds { direction, start, end, .. } = self.bounds;
        let Some(last) = self.glyphs.last() else { return false };
        let size = last.size.max(glyph.size);
        let is_near = glyph.direction == direction
            && (glyph.baseline - last.baseline).abs() < MAX_BASELINE_OFFSET * size
            && glyph.start < end + MAX_GAP * size
            && glyph.end > start - MAX_GAP * size;
        let may_overlap = |glyph: &Glyph| glyph.is_right_to_left() || glyph.get_mark().is_some();
        is_near
            && (glyph.start > last.start.min(last.end - MAX_OVERLAP * size)
                || may_overlap(glyph)
                || may_overlap(last))
    }

    fn is_adjacent_to(&self, next: &Self) -> bool {
        // Vertical text is often drawn one ideograph at a time, beside the next column.
        let is_ideograph = |piece: &Self| matches!(&piece.glyphs[..], [glyph] if glyph.text.starts_with(is_unspaced));
        self.get_row() == next.get_row()
            && MERGED_GAPS.contains(&((next.bounds.start - self.bounds.end) / self.bounds.size))
            && !is_ideograph(next)
    }

    fn is_aligned_above(&self, next: &Self) -> bool {
        let Bounds { direction, start, baseline, size, .. } = self.bounds;
        direction == next.bounds.direction
            && (next.bounds.start - start).abs() < MAX_CELL_INDENT * size
            && CELL_LINE_SPACINGS.contains(&((next.bounds.baseline - baseline) / size))
    }

    /// Whether `next` is adjacent, and either piece may be a line of a cell with several.
    fn is_beside_cell(&self, next: &Self) -> bool {
        (self.is_aligned || next.is_aligned) && self.is_adjacent_to(next)
    }

    fn get_row(&self) -> (i16, i64) {
        (self.bounds.direction, self.bounds.baseline.round() as i64)
    }
}

/// Whether `character` is of a script that has no spaces: Chinese, Japanese, Thai, Lao or Khmer.
pub(super) fn is_unspaced(character: char) -> bool {
    matches!(character, '\u{e00}'..='\u{eff}' | '\u{1780}'..='\u{17ff}' | '\u{2e80}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{ff66}'..='\u{ff9f}' | '\u{20000}'..='\u{3ffff}')
}

/// The lines of a page, in the order in which their drawing began.
pub(super) struct PageLines {
    pub lines: Vec<Line>,
    /// The same without merging the cells of a table that are a word gap apart, if that differs.
    pub cell_lines: Option<Vec<Line>>,
}

pub(super) fn build_lines(glyphs: Vec<Glyph>) -> PageLines {
    let mut pieces: Vec<Piece> = Vec::new();
    for glyph in glyphs {
        let Glyph { direction, start, end, baseline, size, .. } = glyph;
        match pieces.last_mut().filter(|piece| piece.is_continued_by(&glyph)) {
            Some(piece) => {
                piece.bounds.start = piece.bounds.start.min(start);
                piece.bounds.end = piece.bounds.end.max(end);
                piece.bounds.size = piece.bounds.size.max(size);
                piece.glyphs.push(glyph);
            }
            None => {
                let bounds = Bounds { direction, start, end, baseline, size };
                let drawing_index = pieces.len();
                pieces.push(Piece {
                    glyphs: vec![glyph],
                    bounds,
                    drawing_index,
                    is_aligned: false,
                });
            }
        }
    }
    for index in 1..pieces.len() {
        if pieces[index - 1].is_aligned_above(&pieces[index]) {
            (pieces[index - 1].is_aligned, pieces[index].is_aligned) = (true, true);
        }
    }
    pieces.sort_by(|left, right| {
        left.get_row().cmp(&right.get_row()).then(left.bounds.start.total_cmp(&right.bounds.start))
    });
    let has_near_cells = pieces.windows(2).any(|pair| pair[0].is_beside_cell(&pair[1]));
    let cell_lines = has_near_cells.then(|| merge_pieces(pieces.clone(), true));
    PageLines { lines: merge_pieces(pieces, false), cell_lines }
}

/// `pieces` are in the order of their rows and positions.
fn merge_pieces(mut pieces: Vec<Piece>, separates_cells: bool) -> Vec<Line> {
    pieces.dedup_by(|next, piece| {
        let is_adjacent =
            piece.is_adjacent_to(next) && !(separates_cells && piece.is_beside_cell(next));
        if is_adjacent {
            next.glyphs[0].follows_space = false;
            piece.glyphs.append(&mut next.glyphs);
            piece.bounds.end = next.bounds.end;
            piece.drawing_index = piece.drawing_index.min(next.drawing_index);
        }
        is_adjacent
    });
    pieces.sort_by_key(|piece| piece.drawing_index);
    pieces
        .into_iter()
        .map(|piece| Line {
            follows_space: piece.glyphs[0].follows_space,
            text: join_glyphs(piece.glyphs),
            bounds: piece.bounds,
        })
        .collect()
}
