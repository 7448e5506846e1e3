//! Joins the pages of text that has no coordinates, across their footers and headers.

use std::sync::LazyLock;

use indexmap::IndexSet;
use regex::Regex;

/// The lines at each end of a page that can be its header or footer.
const MAX_MARGIN_LINES: usize = 6;
/// Fewer numbers in succession are no column of line numbers.
const MIN_COLUMN_NUMBERS: usize = 5;
/// The lines on each side of a page break that are indexed together.
const CONTEXT_LINES: usize = 4;
/// The words of those lines that are kept.
const CONTEXT_WORDS: usize = 25;
/// A line that is longer than this percentage of the longest nearby line is body text.
const MAX_HEADER_WIDTH_PERCENT: usize = 75;
/// The same in characters, for a text in which each paragraph is one line.
const MAX_HEADER_CHARACTERS: usize = 80;
/// A line with more words in lower case is prose, unless it recurs.
const MAX_HEADER_LOWERCASE_WORDS: usize = 3;

static PAGE_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i)^(?:[-–—\[(\s]*(?:page\s*)?[0-9]{1,4}(?:\s*(?:of|/)\s*[0-9]{1,4})?[-–—\])\s]*|<page>\s*[0-9]*)$";
    Regex::new(pattern).expect("the pattern is valid")
});

pub(super) fn ends_sentence(line: &str) -> bool {
    line.trim_end_matches([' ', '"', '”', '’', ')']).ends_with(['.', '?', '!', ':', '。'])
}

/// Whether `line` begins with a word in lower case, and not with an address or a file name.
pub(super) fn continues_sentence(line: &str) -> bool {
    let word = line.split_whitespace().next().unwrap_or_default();
    let word = word.trim_end_matches([',', '.', ';', ':', ')']);
    word.starts_with(char::is_lowercase)
        && word.chars().all(|character| character.is_alphabetic() || "-'’".contains(character))
        && !is_page_number(line)
}

fn is_page_number(line: &str) -> bool {
    line.len() < 30 && PAGE_NUMBER.is_match(line)
}

/// Whether `line` is part of a sentence, unlike a title such as `Amsel Reporting, Inc.`.
fn is_prose(line: &str) -> bool {
    let lowercase_count = line.split_whitespace().filter(|word| continues_sentence(word)).count();
    line.chars().count() > MAX_HEADER_CHARACTERS
        || continues_sentence(line)
        || line.ends_with([';', ':', ','])
        || lowercase_count > if ends_sentence(line) { 0 } else { MAX_HEADER_LOWERCASE_WORDS }
}

/// Returns `text` as one line, with and without the hyphens at the ends of its lines.
pub(super) fn join_wrapped_lines(text: &str) -> [String; 2] {
    [text.replace('\n', " "), text.replace("-\n", "").replace('\n', " ")]
}

/// Returns the passages that span the break between two pages, without a footer or header.
pub(super) fn join_pages(previous: &str, next: &str) -> IndexSet<String> {
    let (previous, next) = (list_lines(previous), list_lines(next));
    let reversed = Vec::from_iter(previous.iter().rev().copied());
    let footer = Vec::from_iter(next.iter().rev().take(MAX_MARGIN_LINES).copied());
    let mut joins = IndexSet::new();
    for (tail_index, tail) in list_body_starts(&reversed, &footer).into_iter().enumerate() {
        for (head_index, head) in list_body_starts(&next, &previous).into_iter().enumerate() {
            let (Some(last), Some(first)) = (tail.first(), head.first()) else { continue };
            let is_guess = tail_index + head_index > 0;
            if is_guess && ends_sentence(last) && !continues_sentence(first) {
                continue;
            }
            let tail = Vec::from_iter(tail.iter().take(CONTEXT_LINES).rev().copied()).join(" ");
            let tail = Vec::from_iter(tail.split_whitespace());
            let head = head.iter().take(CONTEXT_LINES).flat_map(|line| line.split_whitespace());
            joins.extend(join_wrapped_lines(&format!(
                "{}\n{}",
                tail[tail.len().saturating_sub(CONTEXT_WORDS)..].join(" "),
                Vec::from_iter(head.take(CONTEXT_WORDS)).join(" ")
            )));
        }
    }
    joins
}

/// Like [`join_pages`], for each form feed and each page number between empty lines in `text`.
pub(super) fn join_text_pages(text: &str) -> IndexSet<String> {
    let mut pages = Vec::new();
    for sheet in text.split('\x0c') {
        let (mut start, mut offset) = (0, 0);
        // Whether each of the last two lines is empty, and whether the last is a page number.
        let (mut is_empty, mut follows_number) = (false, false);
        let mut has_break = false;
        for line in sheet.split_inclusive('\n') {
            offset += line.len();
            let line = line.trim();
            if follows_number && line.is_empty() {
                pages.push(&sheet[start..offset]);
                (start, has_break) = (offset, true);
            }
            follows_number = is_empty && !line.is_empty() && is_page_number(line);
            is_empty = line.is_empty();
        }
        pages.extend(Some(&sheet[start..]).filter(|rest| !has_break || !rest.trim().is_empty()));
    }
    // A page number can be the only text between two breaks.
    pages.retain(|page| {
        page.lines().map(str::trim).any(|line| !line.is_empty() && !is_page_number(line))
    });
    pages.windows(2).flat_map(|pair| join_pages(pair[0], pair[1])).collect()
}

/// Leaves out a column of line numbers, which tesseract puts first and often reads as letters.
fn list_lines(page: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(page.lines().map(str::trim).filter(|line| !line.is_empty()));
    let has_no_word = |line: &&&str| line.split(' ').all(|word| word.chars().count() <= 3);
    let start = lines.iter().take(MAX_MARGIN_LINES).position(|line| has_no_word(&line));
    let start = start.unwrap_or(0);
    let column = start..start + lines[start..].iter().take_while(has_no_word).count();
    if lines[column.clone()].iter().filter(|line| is_page_number(line)).count()
        >= MIN_COLUMN_NUMBERS
    {
        lines.drain(column);
    }
    lines
}

/// Returns the suffixes of `lines` at which the body may begin. `lines` start at an edge of their
/// page, and `others` at the same edge of the adjacent page.
fn list_body_starts<'a>(lines: &'a [&'a str], others: &[&str]) -> Vec<&'a [&'a str]> {
    let get_signature = |line: &str| line.replace(|item: char| !item.is_alphabetic(), "");
    let recurring =
        Vec::from_iter(others.iter().take(MAX_MARGIN_LINES).map(|line| get_signature(line)));
    let max_width = lines.iter().take(4 * MAX_MARGIN_LINES).map(|line| line.len()).max();
    let mut starts = Vec::new();
    for (index, line) in lines.iter().enumerate() {
        let signature = get_signature(line);
        if is_page_number(line) || index < MAX_MARGIN_LINES && recurring.contains(&signature) {
            continue;
        }
        starts.push(&lines[index..]);
        let is_short = 100 * line.len() <= MAX_HEADER_WIDTH_PERCENT * max_width.unwrap_or(0);
        if !is_short || is_prose(line) || starts.len() > MAX_MARGIN_LINES / 2 {
            break;
        }
    }
    starts
}
