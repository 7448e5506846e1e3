//! Removes the line numbers of a transcript or a pleading from text that has no coordinates.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::Regex;

/// Fewer consecutive numbers are a coincidence.
const MIN_NUMBERED_LINES: usize = 3;
/// The lines with text between two numbers, as for every fifth line or a footer and a header.
const MAX_INTERVENING_LINES: usize = 8;
/// In prose, at least one of this many lines continues a sentence or is a question or an answer.
const MAX_LINES_PER_CUE: usize = 10;

/// A time of day and a page number can precede the number. Some reporters indent with middle dots.
static LINE_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"^(?:[0-9]{1,2}:[0-9]{2}(?::[0-9]{2})?(?:\s?[AP]M)?[\s·]+)?(?:[0-9]{1,5}:)?([0-9]{1,4})(?:[\s·|]+|$)";
    Regex::new(pattern).expect("the pattern is valid")
});

/// A number like that of a list item. It is a line number only in testimony.
static PUNCTUATED_NUMBER: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^([0-9]{1,4})[.:](?:\s+|$)").expect("the pattern is valid"));

const TIME_PATTERN: &str = r"[0-9]{1,2}:[0-9]{2}(?::[0-9]{2})?";
const MERIDIEM_PATTERN: &str = r"(?:\s?(?i:[ap]m|[ap]\.m\.))?";

/// The time of day at the end of a line of a video transcript. Without seconds or brackets, it is padded.
static TRAILING_TIME: LazyLock<Regex> = LazyLock::new(|| {
    let bare = r"[\s·]+[0-9]{1,2}:[0-9]{2}:[0-9]{2}|(?:[\s·]{2,}|\t)[0-9]{1,2}:[0-9]{2}";
    let enclosed = format!(r"[\s·]+[\[(]{TIME_PATTERN}{MERIDIEM_PATTERN}[\])]");
    Regex::new(&format!("(?:(?:{bare}){MERIDIEM_PATTERN}|{enclosed})$"))
        .expect("the pattern is valid")
});

/// The time of day after a line number, which is group 1, or in brackets before it.
static LEADING_TIME: LazyLock<Regex> = LazyLock::new(|| {
    let time = format!(r"{TIME_PATTERN}{MERIDIEM_PATTERN}[\])]?(?:[\s·]+|$)");
    Regex::new(&format!(r"^(?:([0-9:.]{{1,10}}[\s·|]+)[\[(]?|[\[(]){time}"))
        .expect("the pattern is valid")
});

/// A time that continues its sentence, as in `We arrived at 10:51:30`.
static SPOKEN_TIME: LazyLock<Regex> = LazyLock::new(|| {
    let words = "at|about|around|after|before|by|from|to|until|till|since|and|is|was|approximately";
    Regex::new(&format!(r"(?i-u)\b(?:{words}) [0-9:]+(?: ?[AP]M)?$")).expect("the pattern is valid")
});

/// A line that completes the time before it, as in `at 10:51:30`, `7 in the evening`.
static PART_OF_DAY: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"^[0-9\s·|]*in the (?:morning|afternoon|evening)";
    Regex::new(pattern).expect("the pattern is valid")
});

struct NumberedLine<'a> {
    index: usize,
    number: usize,
    text: &'a str,
}

/// Returns the readings of `text` without line numbers, the likeliest first: with the times at each
/// end of its lines, and without those that may be timestamps. Text without line numbers has none.
pub(super) fn list_unnumbered_readings(text: &str) -> Vec<String> {
    let lines = text.split(['\n', '\r', '\x0c']);
    let lines =
        lines.map(|line| line.trim_matches(|item: char| item.is_whitespace() || item == '·'));
    let lines = Vec::from_iter(lines.filter(|line| !line.is_empty()));
    // A time at either end of a line may be spoken, although those at the other end are timestamps.
    let without_trailing = remove_timestamps(&lines);
    let shortened = [&lines, &without_trailing]
        .map(|lines| Vec::from_iter(lines.iter().map(|line| remove_leading_time(line))));
    let [without_leading, untimed] =
        shortened.each_ref().map(|lines| Vec::from_iter(lines.iter().map(|line| &**line)));
    let is_dense = |variant: &[&str]| {
        lines.iter().zip(variant).filter(|(a, b)| a.len() > b.len()).count() * 2 > lines.len()
    };
    let likeliest_index =
        usize::from(is_dense(&without_trailing)) + 2 * usize::from(is_dense(&without_leading));
    let mut variants = vec![lines, without_trailing, without_leading, untimed];
    variants.swap(0, likeliest_index);
    for index in (1..variants.len()).rev() {
        if variants[..index].contains(&variants[index]) {
            variants.remove(index);
        }
    }
    let read_variant = |lines: Vec<&str>| {
        let is_question = |line: &&str| {
            line.contains('Q')
                && PUNCTUATED_NUMBER.find(line).is_some_and(|number| {
                    matches!(
                        line.as_bytes()[number.end()..],
                        [b'Q', b'.' | b':' | b' ' | b'\t', ..]
                    )
                })
        };
        let punctuated = lines.iter().any(is_question).then(|| lines.clone());
        remove_line_numbers(lines, &LINE_NUMBER)
            .or_else(|| remove_line_numbers(punctuated?, &PUNCTUATED_NUMBER))
    };
    variants.into_iter().filter_map(read_variant).collect()
}

fn remove_leading_time(line: &str) -> Cow<'_, str> {
    if line.contains(':') { LEADING_TIME.replace(line, "$1") } else { line.into() }
}

/// Removes the time at the end of each line. If all may be spoken and no two are on adjacent lines,
/// those that the next line completes are kept.
fn remove_timestamps<'a>(lines: &[&'a str]) -> Vec<&'a str> {
    let find_time =
        |line: &&str| Some(line.contains(':').then(|| TRAILING_TIME.find(line))??.start());
    let offsets = Vec::from_iter(lines.iter().map(find_time));
    let has_timestamps = (0..lines.len()).any(|index| {
        let follows_time = index > 0 && offsets[index - 1].is_some();
        offsets[index].is_some() && (follows_time || !SPOKEN_TIME.is_match(lines[index]))
    });
    Vec::from_iter(lines.iter().zip(offsets).enumerate().map(|(index, (&line, offset))| {
        let is_completed = || lines.get(index + 1).is_some_and(|next| PART_OF_DAY.is_match(next));
        offset.filter(|_| has_timestamps || !is_completed()).map_or(line, |offset| &line[..offset])
    }))
}

/// Joins `lines` without the numbers that `pattern` finds, and without the footer and header between two numbered
/// pages. Returns `None` if they have no line numbers.
fn remove_line_numbers(mut lines: Vec<&str>, pattern: &Regex) -> Option<String> {
    let numbered = Vec::from_iter(lines.iter().enumerate().filter_map(|(index, line)| {
        // A row of a table also begins with a number.
        let is_candidate = line.starts_with(|character: char| character.is_ascii_digit());
        let captures = is_candidate.then(|| pattern.captures(line))??;
        let text = &line[captures[0].len()..];
        let is_row = text.chars().skip(3).any(|character| character == '\t');
        (!is_row).then_some(NumberedLine { index, number: captures[1].parse().ok()?, text })
    }));
    let is_next = |line: &NumberedLine, next: &NumberedLine| {
        let distance = next.index - line.index;
        distance <= MAX_INTERVENING_LINES
            && (next.number == line.number + 1 || next.number == line.number + 5 && distance >= 4)
    };
    let runs =
        Vec::from_iter(numbered.chunk_by(is_next).filter(|run| run.len() >= MIN_NUMBERED_LINES));
    let texts = runs
        .iter()
        .flat_map(|run| run.iter().map(|line| line.text))
        .filter(|text| !text.is_empty());
    let cue_count = texts.clone().filter(|text| is_prose(text)).count();
    if cue_count == 0 || cue_count * MAX_LINES_PER_CUE < texts.count() {
        return None;
    }
    for line in runs.iter().copied().flatten() {
        lines[line.index] = line.text;
    }
    for pair in runs.windows(2) {
        let (last, first) = (&pair[0][pair[0].len() - 1], &pair[1][0]);
        if first.number == 1 && first.index - last.index <= MAX_INTERVENING_LINES {
            lines[last.index + 1..first.index].fill("");
        }
    }
    lines.retain(|line| !line.is_empty());
    Some(lines.join("\n"))
}

fn is_prose(line: &str) -> bool {
    let is_testimony = matches!(line.as_bytes(), [b'Q' | b'A', b'.' | b':' | b' ' | b'\t', ..]);
    is_testimony
        || line.starts_with(char::is_lowercase) && line.contains(' ')
        || line.starts_with("THE ")
}
