//! Comma-separated values. The analyzer reads a comma between digits as part of one number, so a
//! space follows each that separates two fields, as in `Acme,$40,250`.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::Regex;

/// A line of prose may lack the space after one comma.
const MIN_SEPARATOR_COUNT: usize = 2;

/// A number that is grouped by thousands, after a currency symbol or a space.
static AMOUNT: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"[\p{Sc} ][0-9]{1,3}(?:,[0-9]{3})+(?-u:\b)";
    Regex::new(pattern).expect("the pattern is valid")
});

/// Returns `text` with a space between the adjacent numbers of each record. A record has as many
/// fields as an earlier line of its table, such as the header, in which no comma can be in a number.
/// Also returns the other reading of each line that may be a record or have an amount, as `Total,$48,750`.
pub(super) fn separate_fields(text: &str) -> (Cow<'_, str>, Vec<Cow<'_, str>>) {
    let mut output = String::new();
    let [mut copied_bytes, mut line_start] = [0; 2];
    let mut expected_count = None;
    let mut previous_record = None;
    let mut starts_with_header = false;
    let mut other_readings = Vec::new();
    while line_start < text.len() {
        let line = take_line(&text[line_start..], expected_count.is_some());
        let mut is_quoted = false;
        let commas = Vec::from_iter(line.bytes().enumerate().filter_map(|(index, byte)| {
            is_quoted ^= byte == b'"';
            (byte == b',' && !is_quoted).then_some(index)
        }));
        let is_digit = |next: char| next.is_ascii_digit();
        let is_in_number = |&&index: &&usize| {
            line[..index].ends_with(is_digit) && line[index + 1..].starts_with(is_digit)
        };
        let has_prose = commas.iter().any(|&index| line[index + 1..].starts_with(' '));
        if has_prose || commas.is_empty() && !line.trim().is_empty() {
            expected_count = None;
        } else if expected_count == Some(commas.len()) {
            let amounts = Vec::from_iter(AMOUNT.find_iter(line));
            let amount_comma_count: usize =
                amounts.iter().map(|amount| amount.as_str().matches(',').count()).sum();
            let ends_with_number = line.trim_end().ends_with(is_digit);
            let is_first_record = starts_with_header && previous_record.is_none();
            // All commas are in amounts, as in `We will settle for $1,250,000`.
            let has_only_amounts = amount_comma_count >= commas.len();
            let is_sentence =
                has_only_amounts && line.contains(' ') && !(is_first_record && ends_with_number);
            // The previous record has no number in the column in which the amount begins.
            let is_misplaced = |amount: &regex::Match| {
                let column = commas.partition_point(|&index| index < amount.start());
                let field = previous_record.and_then(|record: &str| record.split(',').nth(column));
                field.is_some_and(|field| !field.contains(is_digit))
            };
            let mut record = String::new();
            let mut field_start = 0;
            for &index in commas.iter().filter(is_in_number) {
                record.extend([&line[field_start..=index], " "]);
                field_start = index + 1;
            }
            record.push_str(&line[field_start..]);
            if is_sentence {
                let may_be_record = previous_record.is_some() || ends_with_number;
                other_readings.extend(may_be_record.then_some(record.into()));
            } else if record.len() > line.len() {
                // A field rarely has a leading zero, as `000` would in `Total,$48,000`.
                let may_have_amount = has_only_amounts
                    || (amounts.iter())
                        .any(|amount| is_misplaced(amount) || amount.as_str().contains(",0"));
                other_readings.extend(may_have_amount.then_some(line.into()));
                output.extend([&text[copied_bytes..line_start], &record]);
                copied_bytes = line_start + line.len();
            }
            previous_record = Some(line);
        } else if commas.len() >= MIN_SEPARATOR_COUNT
            && !commas.iter().any(|index| is_in_number(&index))
        {
            (expected_count, previous_record) = (Some(commas.len()), None);
            starts_with_header = line_start == 0 && !line.contains(' ');
        }
        line_start += line.len();
    }
    let separated =
        if copied_bytes == 0 { text.into() } else { (output + &text[copied_bytes..]).into() };
    (separated, other_readings)
}

/// Returns the first line of `text`. In a table, it continues to the end of a quoted field.
fn take_line(text: &str, is_in_table: bool) -> &str {
    let mut lines = text.split_inclusive(['\n', '\r']);
    let first = lines.next().unwrap_or_default();
    let has_odd_quotes = |line: &str| line.matches('"').count() % 2 == 1;
    if is_in_table && has_odd_quotes(first) && (first.starts_with('"') || first.contains(",\"")) {
        let mut end = first.len();
        for line in lines {
            end += line.len();
            if has_odd_quotes(line) {
                return &text[..end];
            }
        }
    }
    first
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_fields_of_a_record_are_separated() {
        let table =
            "Loans\r\n\r\nloan,months,rate,fee\r\n\r\nAcme,36,5%,\"$1,500\"\r\nBo,$40,250,x";
        let expected = table.replace("36,5", "36, 5").replace("40,250", "40, 250");
        assert_eq!(separate_fields(table).0, expected);
        let table = "note,fee,units\n\"Paid,\nin part\",$40,250\nDue,$7,100\n";
        assert_eq!(separate_fields(table).0, table.replace("0,2", "0, 2").replace("7,1", "7, 1"));
        for text in [
            "payee,amount,date\nAcme,$1,500,2031-03-04\n",
            "payee;rate;fee\nAcme;36,5%;1,50\n",
            "a,b,c\nWe paid\n$1,500,000\n",
            "a,b,c\nIn all, we paid $1,500\n",
        ] {
            assert_eq!(separate_fields(text).0, text);
        }
    }
}
