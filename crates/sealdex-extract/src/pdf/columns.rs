//! Pairs the cells of a table row that continues on the next page.

use super::lines::Line;

/// The lines at the edge of a page that are searched.
const MAX_SEARCHED_LINES: usize = 200;
/// In font sizes. A cell that ends farther from the edge of the body does not continue.
const MAX_EDGE_DISTANCE: f64 = 4.0;

/// The lines before and after a page break.
pub(super) type LinePair = [Vec<Line>; 2];

/// Returns the horizontal `lines` from top to bottom.
pub(super) fn order_by_row(lines: &[Line]) -> Vec<Line> {
    let mut rows = Vec::from_iter(lines.iter().filter(|line| line.bounds.direction == 0).cloned());
    rows.sort_by_key(|line| line.bounds.baseline.round() as i64);
    rows
}

/// Returns the last `line_count` lines of each column at the end of `tail`, and the first of
/// the column in the same position at the start of `head`. Both are in the order of their rows.
pub(super) fn pair_columns(tail: &[Line], head: &[Line], line_count: usize) -> Vec<LinePair> {
    let heads = list_edge_columns(head.iter(), line_count);
    let mut pairs = Vec::new();
    for tail in list_edge_columns(tail.iter().rev(), line_count) {
        // A column of numbers has no phrases.
        if tail.iter().any(|line| line.text.primary.contains(char::is_alphabetic)) {
            let head = heads.iter().find(|head| is_same_column(tail[0], head[0]));
            let tail = Vec::from_iter(tail.iter().rev().copied().cloned());
            pairs.extend(head.map(|head| [tail, head.iter().copied().cloned().collect()]));
        }
    }
    pairs
}

/// Returns the columns that reach the edge at which `lines` begin, each from that edge inward.
fn list_edge_columns<'a>(
    lines: impl Iterator<Item = &'a Line>,
    line_count: usize,
) -> Vec<Vec<&'a Line>> {
    let lines = Vec::from_iter(lines.take(MAX_SEARCHED_LINES));
    let is_at_edge = |&(index, line): &(usize, &&Line)| {
        (line.bounds.baseline - lines[0].bounds.baseline).abs()
            < MAX_EDGE_DISTANCE * line.bounds.size
            && !lines[..index].iter().any(|outer| is_same_column(outer, line))
    };
    let collect_column = |(index, first): (usize, &&'a Line)| {
        let column = lines[index..].iter().filter(|line| is_same_column(first, line));
        column.take(line_count).copied().collect()
    };
    lines.iter().enumerate().filter(is_at_edge).map(collect_column).collect()
}

fn is_same_column(Line { bounds, .. }: &Line, Line { bounds: other, .. }: &Line) -> bool {
    bounds.start <= other.end && other.start <= bounds.end
}
