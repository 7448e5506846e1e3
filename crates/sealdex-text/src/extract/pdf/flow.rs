//! Joins lines into running text, across hyphens, columns and pages.
//!
//! The displayed text follows the drawing order. A second order leaves out line numbers, running
//! headers and footnotes, and reads column by column. Where it differs, it is indexed too.

use foldhash::HashSet;

use super::lines::{Line, is_unspaced};
use super::margins::remove_margin_lines;
use crate::PART_SEPARATOR;
use crate::extract::output::Output;
use crate::extract::readings::Readings;

const HYPHENS: [char; 4] = ['-', '‐', '‑', '\u{ad}'];
/// Text that is smaller than this fraction of the usual size is a footnote.
const MIN_BODY_SIZE_FRACTION: f64 = 0.93;
/// Lines of one page that are repeated before the next, for phrases that span both.
const CARRIED_LINES: usize = 3;
/// Lines after a hyphen among which the rest of the word is sought.
const MAX_INTERVENING_LINES: usize = 6;

const MIN_DROP_CAPITAL_POINTS: f64 = 20.0;

#[derive(Default)]
pub(super) struct TextFlow {
    /// The unbroken words so far, in lower case.
    vocabulary: HashSet<String>,
    carried_lines: Vec<Line>,
    /// The signatures of the previous page's lines.
    previous_signatures: HashSet<(String, i64)>,
    /// The previous page's body, without and with the lines that may be headers or footers.
    previous_bodies: [Vec<Line>; 2],
}

impl TextFlow {
    pub(super) fn add_page(&mut self, mut lines: Vec<Line>, page_height: f64, output: &mut Output) {
        attach_drop_capitals(&mut lines);
        self.extend_vocabulary(&lines);
        let signatures: HashSet<_> = lines.iter().map(get_signature).collect();
        let candidates = select_body(&lines);
        let bodies =
            [remove_margin_lines(&candidates, page_height), candidates].map(order_by_column);
        // A line that recurs at the same height on the adjacent page is a running header or footer.
        let tails = self.previous_bodies.each_ref().map(|body| {
            let lines =
                body.iter().rev().skip_while(|line| signatures.contains(&get_signature(line)));
            let mut tail: Vec<Line> = lines.take(CARRIED_LINES).cloned().collect();
            tail.reverse();
            tail
        });
        let heads = bodies.each_ref().map(|body| {
            let is_header = |line: &&Line| self.previous_signatures.contains(&get_signature(line));
            &body[body.iter().take_while(is_header).count()..]
        });
        let continued = [&tails[0], heads[0]].concat();
        let mut other_joins = String::new();
        for (tail, head) in [(0, 1), (1, 0), (1, 1)].map(|(tail, head)| (&tails[tail], heads[head]))
        {
            let join = self.join_lines(&[tail, &head[..head.len().min(CARRIED_LINES)]].concat());
            for reading in [join.primary.replace('\n', " "), join.alternative] {
                other_joins += &format!("{reading}{PART_SEPARATOR}");
            }
        }

        let drawn = self.join_lines(&lines);
        let reordered = self.join_lines(&continued);
        self.carried_lines.extend(lines);
        let distant = join_distant_halves(&self.carried_lines);
        let alternatives = [
            &drawn.alternative,
            &reordered.primary.replace('\n', " "),
            &reordered.alternative,
            &distant,
            &other_joins,
        ];
        output.add_text_with_alternatives(
            &(drawn.primary + "\n\n"),
            &alternatives.map(String::as_str),
        );
        self.carried_lines.drain(..self.carried_lines.len().saturating_sub(MAX_INTERVENING_LINES));
        self.previous_signatures = signatures;
        self.previous_bodies = bodies;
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
            text.push_choice(&line.primary, &line.alternative);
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
            text.push_choice(
                &lines[first].text.primary,
                &format!(" {}", lines[first].text.alternative),
            );
            lines[first].text = text;
            lines.remove(index);
        }
    }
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

/// Leaves out footnotes, page numbers and the line numbers of pleadings and transcripts.
fn select_body(lines: &[Line]) -> Vec<Line> {
    let mut sizes: Vec<f64> = lines
        .iter()
        .filter(|line| line.text.primary.len() > 20)
        .map(|line| line.bounds.size)
        .collect();
    sizes.sort_by(f64::total_cmp);
    let min_size = sizes.get(sizes.len() / 2).map_or(0.0, |size| size * MIN_BODY_SIZE_FRACTION);
    let parse_number =
        |line: &Line| get_first_word(&line.text.primary).parse::<u16>().ok().map(u32::from);
    let numbers: Vec<u32> = lines.iter().filter_map(parse_number).collect();
    let is_numbered =
        numbers.windows(2).filter(|pair| pair[0] + 1 == pair[1]).count() * 2 >= lines.len();
    let mut body = lines.to_vec();
    body.retain_mut(|line| {
        if is_numbered && parse_number(line).is_some() {
            for reading in [&mut line.text.primary, &mut line.text.alternative] {
                *reading = reading.trim_start_matches(char::is_numeric).trim_start().to_owned();
            }
        }
        let is_number = line
            .text
            .primary
            .trim_matches(['-', '–', ' '])
            .bytes()
            .all(|byte| byte.is_ascii_digit());
        !is_number && line.bounds.size >= min_size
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
        .collect();
    lines.sort_by_key(|line| edges.partition_point(|&edge| edge <= get_start(line)).max(1));
    lines
}
