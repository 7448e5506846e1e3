//! Tells the footnotes of a page from its body, and from quotations in smaller text.

use foldhash::HashMap;
use hayro_interpret::kurbo::Rect;

use super::lines::Line;
use super::margins::WIDE_MARGIN_FRACTION;

/// Text that is smaller than this fraction of the usual size may be a footnote.
const MIN_BODY_SIZE_FRACTION: f64 = 0.93;
/// The same, if only a gap separates it from the body. 11 points below 12 are no footnote.
const MAX_UNMARKED_SIZE_FRACTION: f64 = 0.87;
/// Shorter lines are often headings, cells or numbers, and do not decide the usual size.
const MIN_PROSE_BYTES: usize = 21;
/// The lines of body text on a page that is mostly footnotes.
const MIN_BODY_LINES: usize = 3;
/// The distance between baselines, in font sizes, that exceeds the gap before a paragraph.
const MIN_FOOTNOTE_GAP: f64 = 3.0;
/// Word processors draw about two inches.
const MAX_SHORT_RULE_POINTS: f64 = 200.0;
const MAX_TRIED_SIZES: usize = 4;
const MAX_FOOTER_LINES: usize = 3;
const NOTE_SYMBOLS: [char; 5] = ['*', '∗', '†', '‡', '⁎'];

#[derive(Default)]
pub(super) struct FootnoteFinder {
    /// The bytes of text so far in each size, in tenths of a point.
    byte_counts: HashMap<i64, usize>,
}

pub(super) struct TextSizes {
    min_body_size: f64,
    /// The height on the page at which the footnotes begin.
    footnote_top: Option<f64>,
    /// Whether the footnotes have neither a rule nor a note mark, and so may be body text.
    pub(super) has_unmarked_footnotes: bool,
}

impl TextSizes {
    pub(super) fn is_small(&self, line: &Line) -> bool {
        line.bounds.size < self.min_body_size
    }

    pub(super) fn is_footnote(&self, line: &Line) -> bool {
        line.bounds.direction == 0
            && self.footnote_top.is_some_and(|top| line.bounds.baseline > top)
    }
}

impl FootnoteFinder {
    pub(super) fn measure_page(
        &mut self,
        lines: &[Line],
        rules: &[Rect],
        height: f64,
    ) -> TextSizes {
        let get_size = |line: &Line| (line.bounds.size * 10.0).round() as i64;
        let mut sizes = Vec::new();
        for line in lines.iter().filter(|line| is_prose(line)) {
            sizes.push(get_size(line));
            *self.byte_counts.entry(get_size(line)).or_default() += line.text.primary.len();
        }
        sizes.sort_unstable();
        let usual_size = self.byte_counts.iter().map(|(&size, &count)| (count, size)).max();
        let usual_size = (usual_size.map(|(_, size)| size))
            .filter(|usual| sizes.iter().filter(|&size| size == usual).count() >= MIN_BODY_LINES);
        let body_size = sizes.get(sizes.len() / 2).copied().max(usual_size).unwrap_or(0);
        let min_body_size = body_size as f64 / 10.0 * MIN_BODY_SIZE_FRACTION;
        let find_top =
            |min_size, is_strict| find_footnote_top(lines, rules, height, min_size, is_strict);
        let build_sizes = |min_body_size, found: Option<(f64, bool)>| TextSizes {
            min_body_size,
            footnote_top: found.map(|(top, _)| top),
            has_unmarked_footnotes: found.is_some_and(|(_, is_unmarked)| is_unmarked),
        };
        if let found @ Some(_) = find_top(min_body_size, false) {
            return build_sizes(min_body_size, found);
        }
        // Most of the page may be footnotes, or a quotation that is hardly larger than they are.
        let frequent_sizes = sizes.chunk_by(i64::eq).filter(|run| run.len() >= MIN_BODY_LINES);
        let find_sizes = |run: &[i64]| {
            let min_body_size = (run[0] as f64 - 2.0) / 10.0;
            Some(build_sizes(min_body_size, Some(find_top(min_body_size, true)?)))
        };
        (frequent_sizes.take(MAX_TRIED_SIZES).find_map(find_sizes))
            .unwrap_or(build_sizes(min_body_size, None))
    }
}

fn is_prose(line: &Line) -> bool {
    line.text.primary.len() >= MIN_PROSE_BYTES
}

/// Footnotes are smaller lines below the body that follow a rule, a note mark or a wide gap.
/// With `is_strict`, only a short rule or a note mark counts. Also returns whether only a gap does.
fn find_footnote_top(
    lines: &[Line],
    rules: &[Rect],
    height: f64,
    min_size: f64,
    is_strict: bool,
) -> Option<(f64, bool)> {
    let mut rows = Vec::from_iter(lines.iter().filter(|line| line.bounds.direction == 0));
    rows.sort_by(|left, right| left.bounds.baseline.total_cmp(&right.bounds.baseline));
    let is_small = |line: &&Line| line.bounds.size < min_size;
    let is_body = |&index: &usize| !is_small(&rows[index]) && is_prose(rows[index]);
    // The last lines in the size of the body can be a footer.
    let body_ends = (0..rows.len()).rev().filter(is_body);
    let is_footer =
        |index: &usize| rows[*index].bounds.baseline > (1.0 - WIDE_MARGIN_FRACTION) * height;
    let footer_count = body_ends.clone().take(MAX_FOOTER_LINES).take_while(is_footer).count();
    let body_end = body_ends.take(footer_count + 1).last()?;
    let body_starts = rows.iter().filter(|line| !is_small(line) && is_prose(line));
    let left_edge = body_starts.map(|line| line.bounds.start).reduce(f64::min)?;
    let body_size = rows[body_end].bounds.size;
    let find_top = |accepts_gap: bool| {
        (body_end + 1..rows.len()).find_map(|index| {
            let (previous, line) = (rows[index - 1].bounds, rows[index]);
            let top = line.bounds.baseline - line.bounds.size;
            // A table has further rules, and an underline is close to its line.
            let is_below = |rule: &&Rect| rule.y0 > previous.baseline + previous.size / 4.0;
            let has_rule = rules.iter().filter(is_below).any(|rule| {
                rule.y0 < line.bounds.baseline - line.bounds.size / 2.0
                    && (!is_strict || rule.width() < MAX_SHORT_RULE_POINTS)
                    && !rules.iter().any(|other| other.y0 > top && (other.x1 - rule.x1).abs() < 1.0)
            });
            // The first line of a footnote may be indented, and all lines of a quotation are.
            let mut notes = rows[index..].iter().take(2).take_while(|line| is_small(line));
            let has_gap = line.bounds.baseline - previous.baseline > MIN_FOOTNOTE_GAP * body_size
                && line.bounds.size < MAX_UNMARKED_SIZE_FRACTION * body_size
                && notes.any(|line| line.bounds.start < left_edge + body_size);
            let is_first = is_small(&line) && top > previous.baseline;
            (is_first && (has_rule || has_gap && accepts_gap || starts_with_mark(line)))
                .then_some((top, accepts_gap))
        })
    };
    find_top(false).or_else(|| find_top(!is_strict))
}

/// A raised number is a word of its own in only one reading.
fn starts_with_mark(line: &Line) -> bool {
    let [primary, alternative] = [&line.text.primary, &line.text.alternative]
        .map(|text| text.trim_start_matches(char::is_numeric));
    let is_raised = primary.len() < line.text.primary.len()
        && primary.starts_with(' ')
        && !alternative.starts_with(' ');
    // Spaced asterisks are an ellipsis in a quotation.
    is_raised
        || line.text.primary.starts_with(NOTE_SYMBOLS)
            && !line.text.primary.starts_with("* *")
            && !line.text.primary.starts_with("***")
}
