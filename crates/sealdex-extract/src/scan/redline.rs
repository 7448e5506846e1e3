//! Draws the two versions of a scanned redline.
//!
//! tesseract reports no strike-through, misreads struck letters, and joins them to their replacement.

use std::borrow::Cow;
use std::cmp;
use std::ops::Range;

use image::{GrayImage, Luma, imageops};

/// A shorter line is a part of a letter at any legible resolution.
const MIN_LENGTH_PIXELS: usize = 20;
const MAX_THICKNESS_PIXELS: u32 = 10;
/// The bounds of [`Strike::depth`], which is 14 for 12 points at 300 dpi.
const DEPTH_PIXELS: Range<u32> = 5..60;
/// The bar of a letter or of a ligature is shorter than this multiple of [`Strike::depth`].
const MIN_LENGTH_PER_DEPTH: u32 = 3;
/// Letters that touch each other can form a shorter line than this multiple.
const CERTAIN_LENGTH_PER_DEPTH: u32 = 5;
/// The strokes that a line crosses, counted above and below it.
const MIN_STROKES: usize = 5;
/// A page with more is a pattern or a photograph.
const MAX_STRIKES: usize = 20_000;

/// A thin horizontal line through letters. A tilted line is several of them.
struct Strike {
    columns: Range<u32>,
    rows: Range<u32>,
    /// The distance from the line's center to the baseline, which is about 0.28 of the font size.
    depth: u32,
}

impl Strike {
    /// Returns the line through `columns` of row `y`, if letters continue on both of its sides.
    fn measure_line(page: &GrayImage, columns: Range<u32>, y: u32) -> Option<Self> {
        let length = columns.len();
        let count_ink =
            |y| get_row(page, &columns, y).iter().filter(|&&value| is_ink(value)).count();
        let is_edge = |&y: &u32| 4 * count_ink(y) < 3 * length;
        let above = (y.saturating_sub(MAX_THICKNESS_PIXELS)..y).rev().find(is_edge)?;
        let below = (y + 1..=above + 1 + MAX_THICKNESS_PIXELS).find(is_edge)?;
        let rows = above + 1..below;
        let center = above.midpoint(below);
        // Few letters descend below the baseline.
        let min_ink = (length / 10).max(count_ink(below + 2) / 3);
        let baseline = (below..center + DEPTH_PIXELS.end).find(|&y| count_ink(y) < min_ink)?;
        let depth = baseline - center;
        let stroke_counts = [above.checked_sub(depth / 5)?, below + depth / 3]
            .map(|y| count_strokes(page, &columns, y));
        if !DEPTH_PIXELS.contains(&depth) || 2 * rows.len() > depth as usize {
            return None;
        }
        let crosses_word = length >= (MIN_LENGTH_PER_DEPTH * depth) as usize
            && stroke_counts.iter().sum::<usize>() >= MIN_STROKES
            && stroke_counts.iter().all(|&count| count >= 2.max(length / (3 * depth as usize)));
        let crosses_letter = 2 * length >= 3 * depth as usize && !stroke_counts.contains(&0);
        // The stroke of an ideograph is no longer than its character is high.
        let is_longer_than_text = || {
            let has_text = |&y: &u32| count_ink(y) > length / 50;
            let max_height = (length * 5 / 6).min(8 * depth as usize);
            let upper = (0..center).rev().take(max_height).take_while(has_text);
            upper.count() + (center..).take(max_height).take_while(has_text).count()
                < length * 5 / 6
        };
        let strike = Self { columns: columns.clone(), rows, depth };
        let is_strike = crosses_word && is_longer_than_text()
            || crosses_letter && strike.precedes_underline(page);
        is_strike.then_some(strike)
    }

    /// Whether a row just below the baseline has ink in all of `columns`.
    fn has_underline(&self, page: &GrayImage, columns: Range<u32>) -> bool {
        let baseline = self.rows.end + self.depth;
        (baseline..baseline + self.depth).any(|y| columns.clone().all(|x| has_ink_at(page, x, y)))
    }

    /// Whether an underline begins where the line ends.
    fn precedes_underline(&self, page: &GrayImage) -> bool {
        // The line is longer than its depth.
        let end = self.columns.end;
        self.has_underline(page, end + 2..end + self.depth * 5 / 3)
            && !self.has_underline(page, end - self.depth..end - self.depth / 2)
    }

    /// Whether the line is too long for touching letters or precedes an underline, and the text
    /// around it extends neither much higher nor much lower than its depth implies.
    fn is_certain(&self, page: &GrayImage) -> bool {
        let text_rows = self.get_text_rows(page);
        let [top_count, middle_count, bottom_count] =
            [text_rows.start, self.rows.end + self.depth / 3, text_rows.end]
                .map(|y| count_strokes(page, &self.widen_columns(page, 10), y));
        let is_long = self.columns.len() >= (CERTAIN_LENGTH_PER_DEPTH * self.depth) as usize
            && middle_count >= MIN_STROKES;
        2 * top_count.max(bottom_count) < middle_count && (is_long || self.precedes_underline(page))
    }

    /// Returns the columns of the line, and `factor` times its depth on each side.
    fn widen_columns(&self, page: &GrayImage, factor: u32) -> Range<u32> {
        let margin = factor * self.depth;
        self.columns.start.saturating_sub(margin)..page.width().min(self.columns.end + margin)
    }

    /// Returns the rows of the line of text, with its ascenders, descenders and underlines.
    fn get_text_rows(&self, page: &GrayImage) -> Range<u32> {
        let center = self.rows.start.midpoint(self.rows.end);
        let extent = self.depth * 9 / 4;
        center.saturating_sub(extent)..page.height().min(center + extent)
    }

    /// Returns the last of `columns` before the next space that no line crosses.
    fn find_word_edge(&self, page: &GrayImage, columns: impl Iterator<Item = u32>) -> Option<u32> {
        let (mut edge, mut blank_count) = (None, 0);
        for x in columns {
            if self.get_text_rows(page).any(|y| has_ink_at(page, x, y)) {
                (edge, blank_count) = (Some(x), 0);
            } else {
                blank_count += 1;
            }
            if 3 * blank_count >= 2 * self.depth {
                break;
            }
        }
        edge
    }

    /// If `columns` begin with an underline of `min_length`, or with one space and such an
    /// underline, returns its last column. It may be tilted.
    fn trace_underline(
        &self,
        page: &GrayImage,
        columns: impl Iterator<Item = u32> + Clone,
        min_length: u32,
    ) -> Option<u32> {
        let is_blank = |&x: &u32| !self.get_text_rows(page).any(|y| has_ink_at(page, x, y));
        let space = columns.clone().skip(2).take(3 * self.depth as usize).take_while(is_blank);
        let columns = columns.skip(match space.count() {
            0 => 2,
            blank_count => blank_count + 4,
        });
        let baseline = self.rows.end + self.depth;
        let mut y = (baseline..baseline + self.depth).rfind(|&y| {
            columns.clone().take(min_length as usize).all(|x| has_ink_at(page, x, y))
        })?;
        let underlined = columns.map_while(|x| {
            y = [y, y + 1, y.saturating_sub(1)].into_iter().find(|&y| has_ink_at(page, x, y))?;
            Some(x)
        });
        underlined.last()
    }

    /// Returns the columns of the underlined text before the line.
    fn find_preceding_replacement(&self, page: &GrayImage) -> Option<Range<u32>> {
        let end = self.columns.start;
        Some(self.trace_underline(page, (0..end).rev(), 2 * self.depth - 2)?..end)
    }

    /// Returns the columns of the underlined text after the line. If there is none, and `is_expected`
    /// is set, the replacement may be colored, so it extends to the next space.
    fn find_following_replacement(&self, page: &GrayImage, is_expected: bool) -> Range<u32> {
        let start = self.columns.end;
        let underline_end = self.trace_underline(page, start..page.width(), self.depth * 5 / 4);
        let remainder = underline_end.unwrap_or(start)..page.width();
        let word_end =
            self.find_word_edge(page, remainder.clone()).map_or(remainder.start, |x| x + 1);
        let end = match underline_end {
            // Noise can interrupt an underline, and a letter can overhang it.
            Some(x)
                if x + self.depth / 2 < word_end
                    && !self.has_underline(page, x + 3..x + 3 + self.depth * 3 / 2) =>
            {
                x + 1
            }
            None if !is_expected => start,
            _ => word_end,
        };
        start..end
    }

    /// If the erased `gap` of this line of text is inside a word, moves the word's start across it.
    fn close_gap(&self, page: &mut GrayImage, gap: Range<u32>) {
        let Some(start) = self.find_word_edge(page, (0..gap.start).rev()) else { return };
        // A shorter remainder is punctuation.
        let end = self.find_word_edge(page, gap.end..page.width());
        if end.is_none_or(|end| end < gap.end + self.depth) {
            return;
        }
        let width = page.width() as usize;
        for y in self.get_text_rows(page) {
            let row = &mut page.as_mut()[y as usize * width..];
            row[start as usize..gap.end as usize].rotate_right(gap.len());
        }
    }
}

/// Returns the leftmost and the rightmost piece of each line, from left to right.
/// `strikes` are in the order of their rows.
fn merge_pieces(strikes: &[Strike]) -> Vec<[&Strike; 2]> {
    let mut lines: Vec<(u32, [&Strike; 2])> = Vec::new();
    let mut finished = Vec::new();
    for strike in strikes {
        let is_above = |&mut (bottom, _): &mut (u32, _)| bottom + 2 < strike.rows.start;
        finished.extend(lines.extract_if(.., is_above));
        let mut merged = (strike.rows.end, [strike; 2]);
        let overlaps = |(_, [first, last]): &mut (u32, [&Strike; 2])| {
            first.columns.start <= strike.columns.end && strike.columns.start <= last.columns.end
        };
        for (bottom, [first, last]) in lines.extract_if(.., overlaps) {
            let first = cmp::min_by_key(first, merged.1[0], |piece| piece.columns.start);
            let last = cmp::max_by_key(last, merged.1[1], |piece| piece.columns.end);
            merged = (bottom.max(merged.0), [first, last]);
        }
        lines.push(merged);
    }
    let mut ends = Vec::from_iter(finished.into_iter().chain(lines).map(|(_, ends)| ends));
    ends.sort_by_key(|[first, _]| first.columns.start);
    ends
}

fn is_ink(value: u8) -> bool {
    value < 128
}

fn has_ink_at(page: &GrayImage, x: u32, y: u32) -> bool {
    page.get_pixel_checked(x, y).is_some_and(|pixel| is_ink(pixel[0]))
}

/// Returns the pixels of `columns` in row `y`, or none if that is below the page.
fn get_row<'a>(page: &'a GrayImage, columns: &Range<u32>, y: u32) -> &'a [u8] {
    let start = y as usize * page.width() as usize + columns.start as usize;
    page.as_raw().get(start..start + columns.len()).unwrap_or_default()
}

fn count_strokes(page: &GrayImage, columns: &Range<u32>, y: u32) -> usize {
    let strokes = get_row(page, columns, y).split(|&value| !is_ink(value));
    strokes.filter(|stroke| !stroke.is_empty()).count()
}

/// Returns how much the adjacent rows of `page`, and its adjacent columns, differ in their number
/// of strokes. It is far higher across the lines of text, unless the font is monospaced.
fn measure_contrasts(page: &GrayImage) -> [u64; 2] {
    let rows = page.chunks(page.width() as usize);
    let is_edge = |(&first, &second): (&u8, &u8)| u32::from(is_ink(first) != is_ink(second));
    let row_counts = rows.clone().map(|row| row.iter().zip(&row[1..]).map(is_edge).sum());
    let mut column_counts = vec![0; page.width() as usize];
    for (row, next) in rows.clone().zip(rows.clone().skip(1)) {
        let edges = row.iter().zip(next).map(is_edge);
        column_counts.iter_mut().zip(edges).for_each(|(count, edge)| *count += edge);
    }
    [row_counts.collect(), column_counts].map(|counts: Vec<u32>| {
        counts.windows(2).map(|pair| u64::from(pair[0].abs_diff(pair[1])).pow(2)).sum()
    })
}

/// Returns the mean number of strokes below the baselines of `strikes`. Upside down, those are
/// ascenders, which outnumber descenders.
fn count_descenders(page: &GrayImage, strikes: &[Strike]) -> f32 {
    let counts = strikes.iter().map(|strike| {
        let columns = strike.widen_columns(page, 30);
        count_strokes(page, &columns, strike.rows.start + strike.depth * 3 / 2 + 1) as f32
            / columns.len() as f32
    });
    counts.sum::<f32>() / strikes.len() as f32
}

/// Returns `page` in the orientation in which it has struck text, and the strikes.
fn orient_page(page: &GrayImage) -> Option<(Cow<'_, GrayImage>, Vec<Strike>)> {
    let [row_contrast, column_contrast] = measure_contrasts(page);
    let sideways =
        (8 * column_contrast > row_contrast).then(|| Cow::Owned(imageops::rotate90(page)));
    let upright = (8 * row_contrast > column_contrast).then_some(Cow::Borrowed(page));
    let candidates = sideways.into_iter().chain(upright).map(|page| (find_strikes(&page), page));
    let (strikes, page) =
        candidates.filter(|(strikes, _)| !strikes.is_empty()).max_by_key(|(strikes, _)| {
            strikes.iter().map(|strike| strike.columns.len()).sum::<usize>()
        })?;
    let inverted = imageops::rotate180(&*page);
    let inverted_strikes = find_strikes(&inverted);
    // Pages are seldom upside down, but those on their side are turned either way.
    let factor = if matches!(page, Cow::Owned(_)) { 1.0 } else { 2.0 };
    let is_inverted =
        factor * count_descenders(&inverted, &inverted_strikes) < count_descenders(&page, &strikes);
    Some(if is_inverted { (Cow::Owned(inverted), inverted_strikes) } else { (page, strikes) })
}

/// Returns none unless one of them is certain.
fn find_strikes(page: &GrayImage) -> Vec<Strike> {
    let mut strikes = Vec::new();
    for (y, row) in (0..).zip(page.chunks(page.width() as usize)) {
        let mut start = 0;
        for run in row.chunk_by(|&left, &right| is_ink(left) == is_ink(right)) {
            let columns = start..start + run.len() as u32;
            start = columns.end;
            if run.len() >= MIN_LENGTH_PIXELS && is_ink(run[0]) {
                strikes.extend(Strike::measure_line(page, columns, y));
            }
        }
        if strikes.len() > MAX_STRIKES {
            return Vec::new();
        }
    }
    if strikes.iter().any(|strike| strike.is_certain(page)) { strikes } else { Vec::new() }
}

fn erase_area(page: &mut GrayImage, columns: Range<u32>, rows: Range<u32>) {
    for y in rows {
        columns.clone().for_each(|x| page.put_pixel(x, y, Luma([u8::MAX])));
    }
}

/// If the black-on-white `page` has struck text, returns it without that text, and twice without
/// the replacements: with the lines, and without them, which also removes the bar of an `e`.
pub(super) fn draw_versions(page: &GrayImage) -> Option<[GrayImage; 3]> {
    let (page, strikes) = orient_page(page)?;
    let page = &*page;
    let [mut later, mut earlier] = [page.clone(), page.clone()];
    let lines = merge_pieces(&strikes);
    let mut replacements = Vec::new();
    for &[first, last] in &lines {
        let preceding = first.find_preceding_replacement(page);
        let following = last.find_following_replacement(page, preceding.is_none());
        replacements.extend(preceding.map(|columns| (first, columns)));
        replacements.push((last, following));
    }
    for (strike, columns) in &replacements {
        erase_area(&mut earlier, columns.clone(), strike.get_text_rows(page));
    }
    for strike in &strikes {
        erase_area(&mut later, strike.columns.clone(), strike.get_text_rows(page));
        for y in strike.get_text_rows(page) {
            strike.columns.clone().for_each(|x| earlier[(x, y)] = page[(x, y)]);
        }
    }
    let mut struck = earlier.clone();
    for strike in &strikes {
        let rows = strike.rows.start.saturating_sub(1)..strike.rows.end + 1;
        for x in strike.columns.clone() {
            if !has_ink_at(page, x, rows.start.wrapping_sub(1)) && !has_ink_at(page, x, rows.end) {
                erase_area(&mut earlier, x..x + 1, rows.clone());
            }
        }
    }
    for [first, last] in lines {
        first.close_gap(&mut later, first.columns.start..last.columns.end);
    }
    for (strike, columns) in replacements {
        strike.close_gap(&mut earlier, columns.clone());
        strike.close_gap(&mut struck, columns);
    }
    Some([later, earlier, struck])
}
