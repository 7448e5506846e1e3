//! Reads a transcript row by row, like plain text. The text after `Q.` is no column of its own.

use super::footnotes::TextSizes;
use super::lines::Line;
use crate::line_numbers::list_unnumbered_readings;
use crate::pagination::join_wrapped_lines;

/// Rows of one page that are repeated before the next: numbered lines, and a footer.
const CARRIED_ROWS: usize = 10;

#[derive(Default)]
pub(super) struct NumberedRows {
    rows: Vec<String>,
}

impl NumberedRows {
    /// Returns the readings of `lines` without line numbers, if they have any.
    pub(super) fn add_page(&mut self, lines: &[Line], sizes: &TextSizes) -> Vec<String> {
        let body = Vec::from_iter(lines.iter().filter(|line| !sizes.is_footnote(line)));
        let is_same_row = |left: &&Line, right: &&Line| {
            (left.bounds.baseline - right.bounds.baseline).abs() < left.bounds.size / 2.0
                && left.bounds.start < right.bounds.start
        };
        self.rows.extend(body.chunk_by(is_same_row).map(|row| {
            Vec::from_iter(row.iter().map(|line| line.text.primary.as_str())).join("  ")
        }));
        let readings = list_unnumbered_readings(&self.rows.join("\n"));
        self.rows.drain(..self.rows.len().saturating_sub(CARRIED_ROWS));
        readings.iter().flat_map(|text| join_wrapped_lines(text)).collect()
    }
}
