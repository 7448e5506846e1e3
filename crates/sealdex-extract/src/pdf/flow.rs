//! Joins lines into running text, across hyphens, columns and pages.
//!
//! The displayed text follows the drawing order. A second order leaves out line numbers, running
//! headers and footnotes, and reads column by column. Where it differs, it is indexed too.

use std::mem;

use foldhash::HashSet;
use hayro_interpret::kurbo::Rect;
use indexmap::IndexSet;

use super::columns::{LinePair, order_by_row, pair_columns};
use super::footnotes::{FootnoteFinder, TextSizes};
use super::lines::{Line, PageLines, is_unspaced};
use super::margins::{list_footer_cuts, list_header_cuts, remove_margin_lines};
use super::numbered_rows::NumberedRows;
use crate::output::Output;
use crate::pagination::ends_sentence;
use crate::readings::Readings;
use sealdex_text::PART_SEPARATOR;

const HYPHENS: [char; 4] = ['-', '‐', '‑', '\u{ad}'];
/// Lines of one page that are repeated before the next, for phrases that span both.
const CARRIED_LINES: usize = 3;
/// Lines after a hyphen among which the rest of the word is sought.
const MAX_INTERVENING_LINES: usize = 6;
/// Lines whose sizes differ by less are in one font size.
const SIZE_TOLERANCE_POINTS: f64 = 0.2;

/// The lines in the header row of a table.
const MAX_HEADER_CELLS: usize = 40;
/// In lower case and of four or more letters, these resemble the last word of a sentence.
const ABBREVIATIONS: [&str; 12] = [
    "approx", "attn", "cert", "dept", "excl", "incl", "para", "paras", "subd", "subpara", "subsec",
    "supp",
];

const MIN_DROP_CAPITAL_POINTS: f64 = 20.0;

#[derive(Default)]
pub(super) struct TextFlow {
    /// The unbroken words so far, in lower case.
    vocabulary: HashSet<String>,
    carried_lines: Vec<Line>,
    footnote_finder: FootnoteFinder,
    /// The signatures of the lines of the last page, and of the one before it.
    previous_signatures: [HashSet<(String, i64)>; 2],
    /// The previous page's body, without and with the lines that may be headers, footers or notes.
    previous_bodies: [Vec<Line>; 4],
    /// The same without the lines in its margins, in drawing order.
    previous_drawn_body: Vec<Line>,
    numbered_rows: NumberedRows,
    previous_footnotes: Vec<Line>,
    /// See [`TextSizes::has_unmarked_footnotes`].
    has_unmarked_footnotes: bool,
}

impl TextFlow {
    /// `rules` are the horizontal lines of the page.
    pub(super) fn add_page(
        &mut self,
        PageLines { mut lines, cell_lines }: PageLines,
        rules: &[Rect],
        page_height: f64,
        output: &mut Output,
    ) {
        attach_drop_capitals(&mut lines);
        self.extend_vocabulary(&lines);
        let signatures: HashSet<_> = lines.iter().map(get_signature).collect();
        let unnumbered = remove_numbers(&lines);
        let sizes = self.footnote_finder.measure_page(&unnumbered, rules, page_height);
        let select_lines = |is_selected: &dyn Fn(&Line) -> bool| {
            Vec::from_iter(unnumbered.iter().filter(|line| is_selected(line)).cloned())
        };
        let footnotes = select_lines(&|line| sizes.is_footnote(line) && sizes.is_small(line));
        // Smaller text above the footnotes is a quotation, or the footnote of another column.
        let [large, all] = [
            select_lines(&|line| !sizes.is_small(line)),
            select_lines(&|line| !sizes.is_footnote(line)),
        ];
        let [inner_large, inner] =
            [&large, &all].map(|body| remove_margin_lines(body, page_height));
        let mut cells = remove_numbers(&cell_lines.unwrap_or_default());
        cells.retain(|line| !sizes.is_footnote(line));
        let drawn_body =
            if cells.is_empty() { inner.clone() } else { remove_margin_lines(&cells, page_height) };
        let bodies = [inner_large, large, inner, all].map(order_by_column);
        // A line that recurs at the same height on a nearby page is a running header or footer.
        let nearby_signatures = [&signatures, &self.previous_signatures[1]];
        let mut tails =
            self.previous_bodies.each_ref().map(|body| remove_footer(body, &nearby_signatures));
        let heads = bodies.each_ref().map(|body| self.remove_header(body));
        let mut other_joins = IndexSet::new();
        let mut add_join = |tail: &[Line], head: &[Line]| {
            let lines = [get_last_lines(tail), &head[..head.len().min(CARRIED_LINES)]].concat();
            other_joins.extend(self.list_joins(&lines));
        };
        // Smaller text that continues in the body of this page was no footnote.
        let small_tail = remove_footer(&self.previous_footnotes, &nearby_signatures);
        let small_heads = list_header_cuts(heads[2], small_tail, page_height).into_iter();
        let is_continuation = |head: &&[Line]| {
            self.has_unmarked_footnotes && have_same_size(small_tail.first(), head.first())
        };
        let is_complete = |tail: &[Line]| {
            let next = heads[0].first().filter(|&next| have_same_size(tail.last(), Some(next)));
            is_sentence_boundary(tail.last(), next)
        };
        for head in small_heads.filter(is_continuation) {
            add_join(&self.previous_bodies[2], small_tail);
            add_join(&remove_margin_lines(small_tail, page_height), head);
            for tail in list_footer_cuts(small_tail, page_height) {
                add_join(tail, head);
            }
            if is_complete(tails[2]) {
                tails = [&[]; 4];
            }
        }
        if have_same_size(tails[2].last(), heads[2].first())
            && !have_same_size(tails[2].last(), tails[0].last())
            && is_complete(tails[0])
        {
            tails[..2].fill(&[]);
        }
        for tail in tails.iter().flat_map(|tail| list_footer_cuts(tail, page_height)) {
            for head in heads.iter().flat_map(|head| list_header_cuts(head, tail, page_height)) {
                add_join(tail, head);
            }
        }
        if !self.previous_footnotes.is_empty() && !footnotes.is_empty() {
            add_join(&self.previous_footnotes, &footnotes);
            add_join(small_tail, &footnotes);
        }
        // Line numbers can interrupt these too.
        let other_orders =
            self.join_other_orders(&drawn_body, &bodies[2], &nearby_signatures, page_height);
        for lines in
            [&footnotes, heads[2], &cells].into_iter().chain(other_orders.iter().map(Vec::as_slice))
        {
            other_joins.extend(self.list_joins(lines));
        }

        let drawn = self.join_parts(&lines, &sizes);
        let reordered = self.join_lines(&[get_last_lines(tails[0]), heads[0]].concat());
        other_joins.extend(drawn.list_format_readings().iter().map(|text| text.replace('\n', " ")));
        other_joins.extend(self.numbered_rows.add_page(&lines, &sizes));
        self.carried_lines.extend(lines);
        let distant = join_distant_halves(&self.carried_lines);
        let alternatives = [
            &drawn.alternative,
            &reordered.primary.replace('\n', " "),
            &reordered.alternative,
            &distant,
            &Vec::from_iter(other_joins).join(&PART_SEPARATOR.to_string()),
        ];
        output.add_text_with_alternatives(
            &(drawn.primary + "\n\n"),
            &alternatives.map(String::as_str),
        );
        self.carried_lines.drain(..self.carried_lines.len().saturating_sub(MAX_INTERVENING_LINES));
        self.previous_signatures = [signatures, mem::take(&mut self.previous_signatures[0])];
        self.previous_bodies = bodies;
        self.previous_drawn_body = drawn_body;
        self.previous_footnotes = footnotes;
        self.has_unmarked_footnotes = sizes.has_unmarked_footnotes;
    }

    /// Returns the lines of the last page, without its footnotes and those in its margins.
    pub(super) fn format_last_body(&self) -> String {
        let lines = self.previous_bodies[2].iter().map(|line| line.text.primary.as_str());
        Vec::from_iter(lines).join("\n")
    }

    /// Returns `body` without the running header at its start.
    fn remove_header<'a>(&self, body: &'a [Line]) -> &'a [Line] {
        let is_header = |line: &&Line| {
            self.previous_signatures.iter().any(|others| others.contains(&get_signature(line)))
        };
        &body[body.iter().take_while(is_header).count()..]
    }

    /// Returns each reading of `lines` as one line.
    fn list_joins(&self, lines: &[Line]) -> Vec<String> {
        let join = self.join_lines(lines);
        let format_readings = join.list_format_readings();
        let readings = [join.primary, join.alternative].into_iter().chain(format_readings);
        readings.map(|reading| reading.replace('\n', " ")).collect()
    }

    /// Returns the lines around the page break in drawing order and in each cell of a table, if either
    /// page has columns. `ordered_body` is `drawn_body` in the order of its columns.
    fn join_other_orders(
        &self,
        drawn_body: &[Line],
        ordered_body: &[Line],
        footer_signatures: &[&HashSet<(String, i64)>],
        page_height: f64,
    ) -> Vec<Vec<Line>> {
        let is_one_column = |lines: &[Line]| {
            lines.is_sorted_by(|upper, lower| upper.bounds.baseline < lower.bounds.baseline)
        };
        let mut joins = Vec::new();
        let previous_body = &self.previous_drawn_body;
        let [previous_rows, rows] = [previous_body, drawn_body].map(order_by_row);
        if [&self.previous_bodies[2], ordered_body, &previous_rows, &rows]
            .into_iter()
            .all(is_one_column)
        {
            return joins;
        }
        let mut visit_cuts =
            |tail: &[Line], head: &[Line], join: fn(&[Line], &[Line]) -> Vec<LinePair>| {
                for tail in list_footer_cuts(remove_footer(tail, footer_signatures), page_height) {
                    let head = self.remove_header(head);
                    // A table repeats its header row, which is elsewhere on the page where it begins.
                    let is_repeated = |line: &&Line| {
                        previous_body.iter().any(|other| other.text.primary == line.text.primary)
                    };
                    let header_count =
                        head.iter().take(MAX_HEADER_CELLS).take_while(is_repeated).count();
                    let mut cuts = list_header_cuts(head, tail, page_height);
                    cuts.extend((header_count > 0).then(|| &head[header_count..]));
                    let pairs = cuts.into_iter().flat_map(|head| join(tail, head));
                    let pairs = pairs
                        .filter(|[tail, head]| !is_sentence_boundary(tail.last(), head.first()));
                    joins.extend(pairs.map(|pair| pair.concat()));
                }
            };
        visit_cuts(previous_body, drawn_body, |tail, head| {
            vec![
                [get_last_lines(tail), &head[..head.len().min(CARRIED_LINES)]]
                    .map(<[Line]>::to_vec),
            ]
        });
        visit_cuts(&previous_rows, &rows, |tail, head| pair_columns(tail, head, CARRIED_LINES));
        joins
    }

    /// Like [`Self::join_lines`], with the footnotes as a part of their own.
    fn join_parts(&self, lines: &[Line], sizes: &TextSizes) -> Readings {
        let mut text = Readings::default();
        for part in
            lines.chunk_by(|left, right| sizes.is_footnote(left) == sizes.is_footnote(right))
        {
            let separator =
                String::from_iter(sizes.is_footnote(&part[0]).then_some(PART_SEPARATOR));
            text.push_text(&separator);
            text.push_readings(&self.join_lines(part));
            text.push_text(&separator);
        }
        text
    }

    fn extend_vocabulary(&mut self, lines: &[Line]) {
        for line in lines {
            // The first word may be the second half of a broken one.
            let words =
                line.text.primary.split(' ').skip(1).filter(|word| !word.ends_with(HYPHENS));
            self.vocabulary.extend(words.map(normalize_word));
        }
    }

    /// The alternative reading has no line ends, and takes the other choice at each hyphen.
    fn join_lines(&self, lines: &[Line]) -> Readings {
        let mut text = Readings::default();
        let mut previous = "";
        for Line { text: line, follows_space, .. } in lines {
            let tail = get_first_word(&line.primary);
            let is_hangul = |character| ('가'..='힣').contains(&character);
            if let Some(head) =
                get_broken_word(previous).filter(|_| tail.starts_with(char::is_alphabetic))
            {
                text.primary.pop();
                text.spans.truncate_spans(text.primary.len());
                text.alternative.truncate(text.alternative.trim_end_matches(HYPHENS).len());
                match self.is_compound(head, tail) {
                    true => text.push_choice("-", ""),
                    false => text.push_choice("", "-"),
                }
            } else if previous.ends_with(is_unspaced) && tail.starts_with(is_unspaced) {
                // A line of these scripts can end anywhere in a word.
            } else if previous.ends_with(is_hangul) && tail.starts_with(is_hangul)
                || is_letter(previous) && is_letter(&line.primary) && !follows_space
            {
                text.push_choice("\n", "");
            } else if !previous.is_empty() {
                text.push_choice("\n", " ");
            }
            text.push_readings(line);
            previous = &line.primary;
        }
        text
    }

    /// Guesses from the rest of the document whether the hyphen after `head` belongs to the word.
    fn is_compound(&self, head: &str, tail: &str) -> bool {
        let is_known = |word: &str| self.vocabulary.contains(&normalize_word(word));
        let is_name = head.ends_with(char::is_lowercase) && tail.starts_with(char::is_uppercase);
        !is_known(&format!("{head}{tail}"))
            && (is_name
                || is_known(&format!("{head}-{tail}"))
                || head.len() > 2 && is_known(head) && is_known(tail))
    }
}

/// Moves each large initial into the first line beside it.
fn attach_drop_capitals(lines: &mut Vec<Line>) {
    for index in (0..lines.len()).rev() {
        let capital = lines[index].bounds;
        if capital.size < MIN_DROP_CAPITAL_POINTS || !is_letter(&lines[index].text.primary) {
            continue;
        }
        let is_beside = |Line { bounds, .. }: &Line| {
            bounds.size * 1.5 < capital.size
                && (bounds.start - capital.end).abs() < bounds.size
                && (0.0..capital.size).contains(&(capital.baseline - bounds.baseline))
        };
        if let Some(first) = lines.iter().position(is_beside) {
            let mut text = lines[index].text.clone();
            text.push_choice("", " ");
            text.push_readings(&lines[first].text);
            lines[first].text = text;
            lines.remove(index);
        }
    }
}

/// Whether a sentence certainly ends with `last`, and another begins with `next`.
fn is_sentence_boundary(last: Option<&Line>, next: Option<&Line>) -> bool {
    let starts_sentence = |line: &Line| {
        line.text.primary.trim_start_matches(['"', '“']).starts_with(char::is_uppercase)
    };
    last.is_some_and(|line| certainly_ends_sentence(&line.text.primary))
        && next.is_none_or(starts_sentence)
}

/// A phrase can continue after an abbreviation, which is short or has a capital or another period.
fn certainly_ends_sentence(line: &str) -> bool {
    let last_word = line.split_whitespace().next_back().unwrap_or_default();
    let letters = last_word.trim_matches(|character: char| !character.is_alphanumeric());
    ends_sentence(line)
        && letters.chars().all(char::is_lowercase)
        && letters.chars().count() > 3
        && !ABBREVIATIONS.contains(&letters)
}

fn have_same_size(left: Option<&Line>, right: Option<&Line>) -> bool {
    let difference = left.zip(right).map(|(left, right)| left.bounds.size - right.bounds.size);
    difference.is_some_and(|points| points.abs() < SIZE_TOLERANCE_POINTS)
}

fn normalize_word(word: &str) -> String {
    word.trim_matches(|character: char| !character.is_alphanumeric()).to_lowercase()
}

/// Very widely spaced or stacked letters are a line each.
fn is_letter(line: &str) -> bool {
    line.parse().is_ok_and(char::is_alphabetic)
}

fn get_first_word(line: &str) -> &str {
    line.split(' ').next().unwrap_or_default()
}

/// Returns the last word of `line` if a hyphen follows it.
fn get_broken_word(line: &str) -> Option<&str> {
    line.strip_suffix(HYPHENS)?
        .rsplit(' ')
        .next()
        .filter(|word| word.ends_with(char::is_alphabetic))
}

fn get_signature(line: &Line) -> (String, i64) {
    (line.text.primary.replace(char::is_numeric, ""), line.bounds.baseline.round() as i64)
}

/// Rejoins broken words whose halves neither order makes adjacent.
fn join_distant_halves(lines: &[Line]) -> String {
    let join_word = |(index, line): (usize, &Line)| {
        let head = get_broken_word(&line.text.primary)?;
        let following = lines[index + 1..]
            .iter()
            .take(MAX_INTERVENING_LINES)
            .map(|line| get_first_word(&line.text.primary));
        let (distance, tail) =
            following.enumerate().find(|(_, word)| word.starts_with(char::is_lowercase))?;
        (distance > 0).then(|| format!("{head}{tail}{PART_SEPARATOR}"))
    };
    lines.iter().enumerate().filter_map(join_word).collect()
}

fn get_last_lines(lines: &[Line]) -> &[Line] {
    &lines[lines.len().saturating_sub(CARRIED_LINES)..]
}

/// Returns `lines` without the running footer at their end, whose lines are in `signatures`.
fn remove_footer<'a>(lines: &'a [Line], signatures: &[&HashSet<(String, i64)>]) -> &'a [Line] {
    let is_footer =
        |line: &&Line| signatures.iter().any(|others| others.contains(&get_signature(line)));
    &lines[..lines.len() - lines.iter().rev().take_while(is_footer).count()]
}

/// Leaves out page numbers, and the line numbers of pleadings and transcripts.
fn remove_numbers(lines: &[Line]) -> Vec<Line> {
    let parse_number =
        |line: &Line| get_first_word(&line.text.primary).parse::<u16>().ok().map(u32::from);
    let numbers: Vec<u32> = lines.iter().filter_map(parse_number).collect();
    let is_numbered =
        numbers.windows(2).filter(|pair| pair[0] + 1 == pair[1]).count() * 2 >= lines.len();
    let mut body = lines.to_vec();
    body.retain_mut(|line| {
        if is_numbered && parse_number(line).is_some() {
            line.text.trim_readings(|text| text.trim_start_matches(char::is_numeric).trim_start());
        }
        let is_number = line
            .text
            .primary
            .trim_matches(['-', '–', ' '])
            .bytes()
            .all(|byte| byte.is_ascii_digit());
        !is_number
    });
    body
}

/// A column begins at a position where several lines start and fewer lines pass through.
fn order_by_column(mut lines: Vec<Line>) -> Vec<Line> {
    let get_start = |line: &Line| line.bounds.start.round() as i64;
    let mut starts: Vec<i64> = lines.iter().map(get_start).collect();
    let mut ends: Vec<i64> = lines.iter().map(|line| line.bounds.end.round() as i64).collect();
    starts.sort_unstable();
    ends.sort_unstable();
    let count_crossing = |position| {
        starts
            .partition_point(|&start| start < position)
            .saturating_sub(ends.partition_point(|&end| end <= position))
    };
    let edges: Vec<i64> = (starts.chunk_by(|left, right| left == right))
        .filter(|aligned| aligned.len() >= 2 && count_crossing(aligned[0]) < aligned.len())
        .map(|aligned| aligned[0])
        // No line ends to the left of an indented quotation.
        .enumerate()
        .filter_map(|(index, edge)| (index == 0 || ends[0] <= edge).then_some(edge))
        .collect();
    lines.sort_by_key(|line| edges.partition_point(|&edge| edge <= get_start(line)).max(1));
    lines
}
