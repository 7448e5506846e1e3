//! Tells headers and footers from body lines that are as near to the edge of the page.

use super::lines::{Bounds, Line};
use crate::pagination::{continues_sentence, ends_sentence};

/// The fraction of the page height, at the top and at the bottom, that can hold headers and footers.
pub(super) const MARGIN_FRACTION: f64 = 0.085;
/// The same, for the wide margins of books and of court opinions.
pub(super) const WIDE_MARGIN_FRACTION: f64 = 0.2;
/// A header or footer is this many times farther from the body than its lines are from each other.
const MIN_HEADER_GAP: f64 = 1.4;
/// As a fraction of the adjacent line of the body.
const MAX_HEADER_WIDTH: f64 = 0.75;
const MAX_HEADER_LINES: usize = 6;
/// Browsers round positions to pixels, which are 0.75 points.
const TOLERANCE_POINTS: f64 = 1.0;
/// The largest distance between the baselines of single-spaced lines, as a fraction of their size.
const MAX_SINGLE_SPACING: f64 = 1.3;

/// Returns `lines` without those near the edge that do not continue the layout of the others.
pub(super) fn remove_margin_lines(lines: &[Line], page_height: f64) -> Vec<Line> {
    let heights = MARGIN_FRACTION * page_height..(1.0 - MARGIN_FRACTION) * page_height;
    let horizontal = lines.iter().map(|line| line.bounds).filter(|bounds| bounds.direction == 0);
    let (mut inner, mut outer): (Vec<_>, Vec<_>) =
        horizontal.partition(|bounds| heights.contains(&bounds.baseline));
    inner.sort_by(|left, right| left.baseline.total_cmp(&right.baseline));
    let Some((&(mut top), &(mut bottom))) = inner.first().zip(inner.last()) else {
        return lines.iter().filter(|line| line.bounds.direction != 0).cloned().collect();
    };
    let is_near = |left: f64, right: f64| (left - right).abs() <= TOLERANCE_POINTS;
    let get_distance = |bounds: &Bounds| (bounds.baseline - page_height / 2.0).abs();
    outer.sort_by(|left, right| get_distance(left).total_cmp(&get_distance(right)));
    // The body grows by each line that has a size, an indent and a spacing that it has too.
    for bounds in outer {
        let edge = if bounds.baseline < heights.start { &mut top } else { &mut bottom };
        let gap = (bounds.baseline - edge.baseline).abs();
        let has_spacing =
            inner.windows(2).any(|pair| is_near(gap, pair[1].baseline - pair[0].baseline));
        let has_style = inner
            .iter()
            .any(|other| is_near(other.start, bounds.start) && is_near(other.size, bounds.size));
        let is_next_line =
            is_near(edge.size, bounds.size) && gap <= MAX_SINGLE_SPACING * bounds.size;
        // Headers and footers begin with a capital or a digit.
        let is_prose = is_near(edge.size, bounds.size)
            && lines.iter().any(|line| {
                line.bounds.baseline == bounds.baseline
                    && line.bounds.start == bounds.start
                    && continues_sentence(&line.text.primary)
            });
        if is_next_line || is_prose || has_spacing && has_style {
            *edge = bounds;
        }
    }
    let is_body = |Line { bounds, .. }: &&Line| {
        bounds.direction != 0 || (top.baseline..=bottom.baseline).contains(&bounds.baseline)
    };
    lines.iter().filter(is_body).cloned().collect()
}

/// Returns `body`, and its suffixes after each group of first lines that may be a header although
/// it does not recur. `tail` is the end of the previous page.
pub(super) fn list_header_cuts<'a>(
    body: &'a [Line],
    tail: &[Line],
    page_height: f64,
) -> Vec<&'a [Line]> {
    let mut cuts = vec![body];
    let Some(last) = tail.last() else { return cuts };
    let min_gap = MIN_HEADER_GAP * measure_spacing(body);
    for (index, pair) in body.windows(2).enumerate().take(MAX_HEADER_LINES) {
        let (line, next) = (&pair[0], &pair[1]);
        if line.bounds.baseline > WIDE_MARGIN_FRACTION * page_height
            || continues_sentence(&line.text.primary)
        {
            break;
        }
        let is_interruption = continues_sentence(&next.text.primary)
            || !ends_sentence(&last.text.primary) && !ends_sentence(&line.text.primary);
        let is_apart = next.bounds.baseline - line.bounds.baseline > min_gap
            || continues_sentence(&next.text.primary) && is_short_row(line, next);
        if is_interruption && is_apart {
            cuts.push(&body[index + 1..]);
        }
    }
    cuts
}

/// Returns `body`, and its prefixes that end inside a sentence, before a possible footer.
pub(super) fn list_footer_cuts(body: &[Line], page_height: f64) -> Vec<&[Line]> {
    let mut cuts = vec![body];
    let min_gap = MIN_HEADER_GAP * measure_spacing(body);
    for (index, pair) in body.windows(2).enumerate().rev().take(MAX_HEADER_LINES) {
        let (previous, line) = (&pair[0], &pair[1]);
        if line.bounds.baseline < (1.0 - WIDE_MARGIN_FRACTION) * page_height
            || continues_sentence(&line.text.primary)
        {
            break;
        }
        let is_apart = line.bounds.baseline - previous.bounds.baseline > min_gap
            || line.text.primary.ends_with(char::is_alphanumeric) && is_short_row(line, previous);
        if is_apart && !ends_sentence(&previous.text.primary) {
            cuts.push(&body[..=index]);
        }
    }
    cuts
}

/// Whether `line` is too short to be wrapped like `other`, and more than single-spaced from it.
fn is_short_row(Line { bounds, .. }: &Line, Line { bounds: other, .. }: &Line) -> bool {
    bounds.end - bounds.start < MAX_HEADER_WIDTH * (other.end - other.start)
        && (bounds.baseline - other.baseline).abs() > MIN_HEADER_GAP * other.size
}

/// Returns the usual distance between the baselines of a paragraph: the lower quartile of all.
fn measure_spacing(lines: &[Line]) -> f64 {
    let gaps = lines.windows(2).map(|pair| pair[1].bounds.baseline - pair[0].bounds.baseline);
    let mut gaps = Vec::from_iter(gaps.filter(|&gap| gap > 4.0 * TOLERANCE_POINTS));
    gaps.sort_by(f64::total_cmp);
    // A single gap may be that of the header.
    gaps.get(gaps.len() / 4).filter(|_| gaps.len() > 1).copied().unwrap_or(0.0)
}
