//! Decides whether the invisible text of a page is an earlier OCR of its graphics. Signature
//! services and stamping tools also write invisible text.

use hayro_interpret::kurbo::Rect;
use image::GrayImage;

/// Fewer invisible glyphs are never taken for an earlier OCR.
const MIN_LAYER_GLYPHS: usize = 100;
/// Invisible glyphs cover this fraction of a picture with a dozen lines of recognized text.
const MIN_COVERED_FRACTION: f64 = 0.1;
/// The pairs of a graphic and a glyph that are compared. Beyond it, only the rendering decides.
const MAX_COMPARISONS: usize = 10_000_000;
/// Side of the cells in which ink is sought.
const CELL_POINTS: f64 = 4.0;
/// The difference between adjacent gray levels, two pixels apart, at the edge of a stroke.
const MIN_EDGE_CONTRAST: u8 = 24;
/// A short word fills this many adjacent cells. A speck of dust does not.
const MIN_WORD_CELLS: usize = 3;

#[derive(Default)]
pub(super) struct OcrLayer {
    invisible_glyphs: Vec<Rect>,
    visible_glyphs: Vec<Rect>,
    graphics: Vec<Rect>,
}

impl OcrLayer {
    pub(super) fn add_glyph(&mut self, bounds: Rect, is_invisible: bool) {
        if is_invisible { &mut self.invisible_glyphs } else { &mut self.visible_glyphs }
            .push(bounds);
    }

    pub(super) fn add_graphic(&mut self, bounds: Rect) {
        self.graphics.push(bounds);
    }

    /// Whether the page has graphics, and too much invisible text for a signature or a stamp.
    pub(super) fn is_over_graphics(&self) -> bool {
        !self.graphics.is_empty() && self.invisible_glyphs.len() >= MIN_LAYER_GLYPHS
    }

    /// Whether each graphic lies under dense invisible text, or has no ink beside the page's glyphs.
    /// `render` returns the image of the page and its pixels per point.
    pub(super) fn covers_graphics<'a>(
        &self,
        render: impl FnOnce() -> &'a (GrayImage, f64),
    ) -> bool {
        if self.invisible_glyphs.len() < MIN_LAYER_GLYPHS {
            return false;
        }
        let is_comparable = self.graphics.len() * self.invisible_glyphs.len() <= MAX_COMPARISONS;
        let is_dense = |graphic: &Rect| {
            let areas = self.invisible_glyphs.iter().map(|glyph| glyph.intersect(*graphic).area());
            is_comparable && areas.sum::<f64>() >= MIN_COVERED_FRACTION * graphic.area()
        };
        let sparse = Vec::from_iter(self.graphics.iter().filter(|graphic| !is_dense(graphic)));
        if sparse.is_empty() {
            return true;
        }
        let (image, scale) = render();
        let side = ((CELL_POINTS * scale) as u32).max(3);
        let (column_count, row_count) =
            ((image.width() / side) as usize, (image.height() / side) as usize);
        let mut is_unread = vec![vec![false; column_count]; row_count];
        let glyphs = self.invisible_glyphs.iter().chain(&self.visible_glyphs);
        let areas =
            sparse.into_iter().map(|area| (area, true)).chain(glyphs.map(|area| (area, false)));
        for (area, value) in areas {
            let cells = area.scale_from_origin(scale / f64::from(side)).expand();
            for row in is_unread.iter_mut().take(cells.y1 as usize).skip(cells.y0 as usize) {
                row.iter_mut()
                    .take(cells.x1 as usize)
                    .skip(cells.x0 as usize)
                    .for_each(|cell| *cell = value);
            }
        }
        !is_unread.iter().zip(0..).any(|(row, y)| {
            let cells = row.iter().zip(0..);
            let has_ink =
                Vec::from_iter(cells.map(|(&is_unread, x)| {
                    is_unread && has_strokes(image, x * side, y * side, side)
                }));
            has_ink.windows(MIN_WORD_CELLS).any(|cells| !cells.contains(&false))
        })
    }
}

/// Whether the square at `left` and `top` has edges in both directions, unlike a rule.
fn has_strokes(image: &GrayImage, left: u32, top: u32, side: u32) -> bool {
    [(2, 0), (0, 2)].into_iter().all(|(x_step, y_step)| {
        let mut pixels =
            (top..top + side - 2).flat_map(|y| (left..left + side - 2).map(move |x| (x, y)));
        pixels.any(|(x, y)| {
            image[(x, y)][0].abs_diff(image[(x + x_step, y + y_step)][0]) >= MIN_EDGE_CONTRAST
        })
    })
}
