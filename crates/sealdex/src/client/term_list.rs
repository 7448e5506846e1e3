//! Reads the file of `sealdex report --terms`: a term a line, or a table with a column of terms.

use std::io::Read;
use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use regex::Regex;

use super::table_input::{DELIMITERS, check_quotes, iter_records, list_column_names, read_text};

const TERM_COLUMNS: [&str; 6] =
    ["term", "terms", "search_term", "search_terms", "query", "search_string"];

/// What a word processor puts before an item of a list.
static ITEM_MARKER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:\d{1,4}[.)]\s|\(\d{1,4}\)\s|\d{1,4}\t|[•◦▪·\uf0b7]|[-–]\s)\s*")
        .expect("the pattern is valid")
});

/// A separator without a space, except in a number such as `1,000`.
static CELL_BOUNDARY: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\D[,;]\S|[,;][^\s\d]").expect("the pattern is valid"));

/// A line that a spreadsheet may have quoted because of its separator, or else a phrase.
static QUOTED_CELL: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#"^"[^"]*[,;][^"]*"$"#).expect("the pattern is valid"));

/// What is an operator in a query, and text or an error in a phrase.
static OPERATOR: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\b(?:AND|OR|NOT)\b|(?i:\s(?:w|pre)?/\d)|[|~]|\s-\w|\w:\w")
        .expect("the pattern is valid")
});

/// More lines than this above a table, and than it has terms, may be terms themselves.
const MAX_TITLE_LINES: usize = 3;

#[derive(Debug, PartialEq)]
pub(super) struct TermList {
    pub terms: Vec<String>,
    /// The leading lines that are taken for a title or a header.
    pub skipped_lines: Vec<String>,
}

pub(super) fn read_term_list(input: impl Read) -> Result<TermList> {
    let text = read_text(input)?;
    ensure!(!text.contains('\0'), "it is not text; save it as \"CSV UTF-8\", or as text in UTF-8");
    let list = match find_header(&text) {
        Some(header) => read_table(&text, header)?,
        None => read_lines(&text)?,
    };
    ensure!(!list.terms.is_empty(), "it has no term");
    Ok(list)
}

/// Returns the delimiter, the index of the header and that of the column of terms, if the header has
/// several cells. A term can have a `|`, and spaces around a comma.
fn find_header(text: &str) -> Option<(u8, usize, usize)> {
    let headers =
        DELIMITERS.iter().filter(|&&delimiter| delimiter != b'|').filter_map(|&delimiter| {
            let records = Vec::from_iter(iter_records(text, delimiter));
            let (index, column) = records.iter().enumerate().find_map(|(index, record)| {
                Some((index, find_term_column(record).filter(|_| record.len() > 1)?))
            })?;
            records
                .get(index + 1)
                .is_none_or(|next| next.len() > 1)
                .then_some((delimiter, index, column))
        });
    headers.min_by_key(|&(_, index, _)| index)
}

fn find_term_column(record: &StringRecord) -> Option<usize> {
    list_column_names(record).iter().position(|name| TERM_COLUMNS.contains(&&**name))
}

fn read_table(
    text: &str,
    (delimiter, header_index, column): (u8, usize, usize),
) -> Result<TermList> {
    let mut records = iter_records(text, delimiter).skip(header_index);
    let header = records.next().expect("the header is a record");
    let start = header.position().map_or(0, |position| position.byte() as usize);
    check_quotes(&text[start..], delimiter).context("the table is invalid")?;
    let (mut terms, mut has_single_cell) = (Vec::new(), false);
    // Concatenated tables repeat their header.
    for record in records.filter(|record| list_column_names(record) != list_column_names(&header)) {
        let term =
            Vec::from_iter(record.get(column).unwrap_or_default().split_whitespace()).join(" ");
        ensure!(
            record.iter().skip(header.len()).all(|cell| cell.trim().is_empty()),
            "the row of {term:?} has more cells than the header; put a term with a separator in quotes"
        );
        has_single_cell |= record.len() == 1 && !record[0].trim().is_empty();
        terms.extend((!term.is_empty()).then_some(term));
    }
    let skipped_lines = Vec::from_iter(list_lines(&text[..start]).map(str::to_owned));
    // No spreadsheet writes a space after a separator, as the term `terms, conditions` has.
    let is_typed = header.iter().skip(1).any(|cell| cell.starts_with(' '));
    let is_ambiguous = is_typed && (has_single_cell || !skipped_lines.is_empty())
        || skipped_lines.len() > MAX_TITLE_LINES.max(terms.len());
    ensure!(
        !is_ambiguous,
        "the line {:?} may be a term or the header of a table; put a term in parentheses, or make \
         the header the first line, with a cell in each row for each of its columns",
        list_lines(&text[start..]).next().unwrap_or_default()
    );
    Ok(TermList { terms, skipped_lines })
}

/// Returns the lines of `text` that are not empty, without outer spaces and separators.
fn list_lines(text: &str) -> impl Iterator<Item = &str> {
    let lines = text.split(['\r', '\n']).map(|line| {
        line.trim_matches(|next: char| next.is_whitespace() || "\u{feff}\u{1a},;".contains(next))
    });
    lines.filter(|line| !line.is_empty())
}

fn read_lines(text: &str) -> Result<TermList> {
    let lines = Vec::from_iter(list_lines(text));
    let has_cells = |line: &&str| CELL_BOUNDARY.is_match(line);
    ensure!(
        lines.len() < 2 || !lines.iter().all(has_cells),
        "every line has several columns; add a header that names one of them `term`"
    );
    let is_header =
        |line: &str| find_term_column(&StringRecord::from(vec![line.trim_matches('"')])).is_some();
    // Further down, `term` and `query` are words to search for.
    let header_index = lines.iter().take(4).enumerate().position(|(index, line)| {
        is_header(line) && (index == 0 || line.to_lowercase().contains("search"))
    });
    let first_item = lines.iter().position(|line| ITEM_MARKER.is_match(line));
    let first_item = first_item.filter(|&index| {
        lines[index..].iter().all(|line| ITEM_MARKER.is_match(line)) && 2 * index <= lines.len()
    });
    let (skipped, lines) =
        lines.split_at(first_item.or(header_index.map(|index| index + 1)).unwrap_or(0));
    let mut terms = Vec::new();
    for line in lines {
        let term = ITEM_MARKER.replace(line, "");
        if term.contains('\t') {
            bail!(
                "the line {line:?} has several columns; add a header that names one of them `term`"
            );
        }
        ensure!(
            !(QUOTED_CELL.is_match(line) && (header_index.is_some() || OPERATOR.is_match(line))),
            "the line {line} may be a phrase, or a query that a spreadsheet has quoted; put a \
             phrase in parentheses, or give the table a second column"
        );
        terms.push(remove_cell_quotes(&term).unwrap_or_else(|| term.into_owned()));
    }
    Ok(TermList { terms, skipped_lines: skipped.iter().map(|&line| line.to_owned()).collect() })
}

/// Returns the value of a cell with quotes inside, which a spreadsheet doubles. No query does.
fn remove_cell_quotes(line: &str) -> Option<String> {
    let inner = line.strip_prefix('"')?.strip_suffix('"')?;
    (inner.contains("\"\"") && !inner.replace("\"\"", "").contains('"'))
        .then(|| inner.replace("\"\"", "\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_as_people_save_them_give_the_same_terms() {
        let clean = "lease|rent\n\"trade secret\" w/5 st?le\nterm\n";
        let utf16 =
            Vec::from_iter(format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes));
        let lists = [
            clean,
            "\u{feff}Search Terms:\r\n\r\n lease|rent \r\n\"\"\"trade secret\"\" w/5 st?le\"\r\nterm",
            "Exhibit A\r1.\tlease|rent\r2. \"trade secret\" w/5 st?le\r3) term\r",
            "Acme v. Beta;;\nNo.;Search Term;Party\n1;lease|rent;a\n;;\n2;\"\"\"trade secret\"\" w/5\nst?le\";b\n3;term;\n",
        ];
        for list in lists.map(str::as_bytes).into_iter().chain([&utf16[..]]) {
            assert_eq!(read_term_list(list).unwrap().terms, Vec::from_iter(clean.lines()));
        }
    }

    #[test]
    fn ambiguous_list_is_refused_with_its_cause() {
        for (list, expected) in [
            (&b"\n\n"[..], "no term"),
            (b"\x93lease\x94", "UTF-8"),
            (b"lease\tann\nrent\tbob", "names one of them `term`"),
            (b"no,wording\n1,lease", "names one of them `term`"),
            (b"term\nlease\n\"Smith, John\"\n", "\"Smith, John\" may be a phrase"),
            (b"lease\n\"rebate AND $1,000\"\n", "may be a phrase"),
            (b"lease\nterms, conditions\nSmith, John\n", "\"terms, conditions\" may be a term"),
            (b"terms, conditions\nSmith, John\nlease\n", "may be a term"),
            (b"a\nb\nc\nd\nterms,conditions\nSmith,John\n", "may be a term"),
            (b"term,party\nSmith, John,a\n", "more cells"),
            (b"term,party\n\"a b\" w/5 c,a\n", "quote"),
        ] {
            let message = format!("{:#}", read_term_list(list).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
