//! Tells headers and footers from body lines that are as near to the edge of the page.

use super::lines::{Bounds, Line};

/// The fraction of the page height, at the top and at the bottom, that can hold headers and footers.
const MARGIN_FRACTION: f64 = 0.085;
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
        if is_next_line || has_spacing && has_style {
            *edge = bounds;
        }
    }
    let is_body = |Line { bounds, .. }: &&Line| {
        bounds.direction != 0 || (top.baseline..=bottom.baseline).contains(&bounds.baseline)
    };
    lines.iter().filter(is_body).cloned().collect()
}
