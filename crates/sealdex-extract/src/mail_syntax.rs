//! Finds where a message begins: after an envelope line of a mailbox, or after other lines.

use std::sync::LazyLock;

use regex::bytes::Regex;

/// Headers that a stored message has, but a typed memo does not.
const TRANSPORT_HEADERS: [&str; 7] = [
    "received",
    "return-path",
    "delivered-to",
    "message-id",
    "mime-version",
    "content-type",
    "content-transfer-encoding",
];

/// The header that holds the envelope line of a message outside its mailbox, as in Gnus.
pub(super) const ENVELOPE_HEADER: &str = "X-From-Line";

/// Lines before the headers of a message, such as an export program's banner.
const MAX_LEADING_LINES: usize = 20;
/// Form feeds in those lines. Each costs a scan of the rest of its line.
const MAX_LEADING_PAGES: usize = 100;
const MAX_EXAMINED_HEADER_LINES: usize = 500;

/// `From sender Thu Aug  1 22:00:00 2002`, which no person types.
static ENVELOPE: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i-u)^>*From \S*(?: at \S+)? +(?:mon|tue|wed|thu|fri|sat|sun) [a-z]{3} +\d+ [\d:+ -]+(?:[a-z]{3,4}[\d+ -]*)?\s*$";
    Regex::new(pattern).expect("the pattern is valid")
});

/// A sender alone, an address with other words, or a sender with a time.
static POSSIBLE_ENVELOPE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i-u)^From (?:\S*\s*$|\S*@|\D\S* .*\d:\d\d)").expect("the pattern is valid")
});

pub(super) fn split_lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n')
}

/// Also splits after each form feed, since the first line of a page can be a header.
pub(super) fn split_page_lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|byte| matches!(byte, b'\n' | b'\x0c'))
}

pub(super) fn is_envelope(line: &[u8]) -> bool {
    ENVELOPE.is_match(line)
}

/// Returns the end of an envelope `line`, from the day of the week.
pub(super) fn get_envelope_date(line: &str) -> Option<&str> {
    static WEEKDAY: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?i-u)(?:^|\s)(?:mon|tue|wed|thu|fri|sat|sun),? ")
            .expect("the pattern is valid")
    });
    Some(&line[WEEKDAY.find(line.as_bytes())?.start()..])
}

/// Splits a section of a mailbox into its first envelope line, which may be empty, and its message.
pub(super) fn strip_envelope(section: &[u8]) -> (&[u8], &[u8]) {
    let section = section.trim_ascii_start();
    let line = split_lines(section).next().filter(|_| starts_with_separator(section));
    let (envelope, remainder) = section.split_at(line.map_or(0, <[u8]>::len));
    let is_padding = |line: &&[u8]| line.trim_ascii().is_empty() || is_envelope(line);
    (envelope, &remainder[split_lines(remainder).take_while(is_padding).map(<[u8]>::len).sum()..])
}

/// Whether `message`, a section of a mailbox, is more than envelope lines.
pub(super) fn has_content(message: &[u8]) -> bool {
    split_lines(message).any(|line| !line.trim_ascii().is_empty() && !is_envelope(line))
}

pub(super) fn get_header_name(line: &[u8]) -> Option<&[u8]> {
    let is_name_byte = |byte: &&u8| byte.is_ascii_alphanumeric() || b"-_.$".contains(byte);
    let (name, remainder) = line.split_at(line.iter().take_while(is_name_byte).count());
    remainder
        .iter()
        .find(|byte| !b" \t".contains(byte))
        .is_some_and(|&byte| byte == b':')
        .then_some(name)
}

/// Whether `bytes` begin with header lines that include a transport header, or `min_count` of the
/// headers that a person could also type.
pub(super) fn has_mail_headers(bytes: &[u8], min_count: usize) -> bool {
    let names: Vec<&[u8]> = (split_lines(bytes).take(MAX_EXAMINED_HEADER_LINES).enumerate())
        .filter(|(index, line)| *index == 0 || !matches!(line[0], b' ' | b'\t'))
        .map_while(|(_, line)| get_header_name(line))
        .collect();
    let count_present = |expected: &[&str]| {
        let is_present =
            |name: &&&str| names.iter().any(|other| other.eq_ignore_ascii_case(name.as_bytes()));
        expected.iter().filter(is_present).count()
    };
    count_present(&TRANSPORT_HEADERS) > 0
        || count_present(&["from", "to", "cc", "subject", "date"]) >= min_count
}

/// Returns the offset of the first of the leading lines at which [`has_mail_headers`] holds.
pub(super) fn find_headers(bytes: &[u8], min_count: usize) -> Option<usize> {
    find_leading_line(bytes, |remainder| has_mail_headers(remainder, min_count))
}

fn find_leading_line(bytes: &[u8], is_match: impl Fn(&[u8]) -> bool) -> Option<usize> {
    let mut offset = 0;
    let lines = split_lines(bytes).take(MAX_LEADING_LINES).flat_map(split_page_lines);
    for line in lines.take(MAX_LEADING_LINES + MAX_LEADING_PAGES) {
        if is_match(&bytes[offset..]) {
            return Some(offset);
        }
        offset += line.len();
    }
    None
}

/// Whether `bytes` begin with the headers that Outlook prints above a message, and above each one
/// that it quotes.
pub(super) fn has_outlook_headers(bytes: &[u8]) -> bool {
    has_mail_headers(bytes, 3) && has_sender(bytes) && has_header(bytes, "sent")
}

/// Whether Outlook's headers are among the leading lines, and the text before them may be a cover sheet.
pub(super) fn may_begin_outlook_message(bytes: &[u8]) -> bool {
    find_leading_line(bytes, has_outlook_headers).map(|offset| &bytes[..offset]).is_some_and(
        |leading| {
            !is_quoting_text(leading) && classify_leading_lines(leading) != Introduction::Certain
        },
    )
}

/// Classifies the `leading` lines before the first `headers` of a text. Outlook quotes a message below
/// any sentence, without an introduction.
pub(super) fn classify_cover(leading: &[u8], headers: &[u8]) -> Introduction {
    let page = leading.rsplit(|&byte| byte == b'\x0c').next().unwrap_or_default();
    let may_be_reply = count_sentences(page) > 0
        && has_outlook_headers(headers)
        && !has_mail_headers(headers, usize::MAX);
    let least = if may_be_reply { Introduction::Possible } else { Introduction::Absent };
    classify_leading_lines(leading).max(least)
}

/// Whether any line of `text` is a header that names a sender or a recipient.
pub(super) fn has_party(text: &[u8]) -> bool {
    let is_party = |name: &[u8]| {
        ["from", "to", "cc"].iter().any(|party| name.eq_ignore_ascii_case(party.as_bytes()))
    };
    split_page_lines(text).filter_map(get_header_name).any(is_party)
}

/// Whether the header lines at the start of `bytes` include `From`.
pub(super) fn has_sender(bytes: &[u8]) -> bool {
    has_header(bytes, "from")
}

fn has_header(bytes: &[u8], expected: &str) -> bool {
    let lines = split_lines(bytes).filter(|line| !matches!(line[0], b' ' | b'\t'));
    lines.map_while(get_header_name).any(|name| name.eq_ignore_ascii_case(expected.as_bytes()))
}

/// How the text before some headers relates to their message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Introduction {
    /// The message is a document of an export.
    Absent,
    /// A sentence in any language ends with a colon, but need not announce a message.
    Possible,
    /// The message is a quotation.
    Certain,
}

/// Classifies the last line of `text`, which precedes some headers. A heading such as
/// `Message 1 of 20:` and an empty field of a cover sheet introduce nothing. A line of an earlier
/// page is at most a possible introduction.
pub(super) fn classify_introduction(text: &[u8]) -> Introduction {
    static PATTERNS: LazyLock<[Regex; 9]> = LazyLock::new(|| {
        let speech = "wrote|writes|said|says|reads|quoted?|schrieb|schreef|skrev";
        let pointers = "this|these|following|follows|here|had|got|i|we|he|she|they|below|see";
        let forwarded = "forwarded|weitergeleitet|urspr|transf[eé]r[eé]|reenvi|inoltrat|encaminhad|doorgestuurd|oorspronk|пересл|перенаправ|исходное|転送|元のメ|转发|原始邮件";
        let original = r"origin\w* (?:message|e?-?mail)|(?:mess|mensa)\w* (?:d.{1,3})?origin";
        [
            format!(r"(?i)(?-u:\b)(?:{speech})(?-u:\b)(?-u:.*):\s*$|^\s*--(?-u:.*)(?:{forwarded}|origin)(?-u:.*)--\s*$"),
            format!(r"(?i)(?:{forwarded}|{original})(?-u:.*):\s*$"),
            format!(r"(?i-u)\b(?:{pointers})\b.*:\s*$"),
            r"(?i-u)mail|message|sent|received|replied|reply|answer|respon|note".to_owned(),
            r"(?-u:\S\s+\S+\s+[^\s:].*):\s*$|：\s*$".to_owned(),
            // A Bates number is the name of a document.
            r"(?i-u)export|archiv|mailbox|inbox|folder|postfach|\bsource|\b[a-z]{2,}[-_]?\d{4,}\b[^@]*$".to_owned(),
            // A counter, as in `Message 1 of 20:` and `Next message (3):`.
            r"(?-u)^\D*\d+(?:\D{1,8}\d+)?[\s)\]=*-]*(?::|\xef\xbc\x9a)\s*$".to_owned(),
            // Unlike a date, a reference or `my inbox`, these do not occur in a forwarding banner.
            r"(?i-u)^\D*\d+ (?:of|von|sur|de|di|van) \d+\W*$|exported|exportiert|(?:message|mail) source|^\W*(?:source|folder)\b|, from (?:inbox|mailbox|folder|archive)".to_owned(),
            r"(?-u)^(?:[A-Z][\w/#.]* ?){1,4}:(?:\s|$)".to_owned(),
        ]
        .map(|pattern| Regex::new(&pattern).expect("the pattern is valid"))
    });
    let [quotation, forwarding, pointer, mail, sentence, export, counter, certain_heading, field] =
        &*PATTERNS;
    let (content, padding) = text.split_at(text.trim_ascii_end().len());
    let mut lines = content.rsplit(|&byte| byte == b'\n');
    let [line, previous] = [lines.next(), lines.next()].map(Option::unwrap_or_default);
    let is_empty_field =
        field.is_match(previous) && field.find(line).is_some_and(|name| name.end() == line.len());
    let is_heading = export.is_match(line) || counter.is_match(line);
    let may_forward = forwarding.is_match(line) && !certain_heading.is_match(line);
    let announces_mail = forwarding.is_match(line) || pointer.is_match(line) && mail.is_match(line);
    if padding.contains(&b'\x0c') {
        if quotation.is_match(line) { Introduction::Possible } else { Introduction::Absent }
    } else if quotation.is_match(line) || announces_mail && !is_heading {
        Introduction::Certain
    } else if may_forward
        || pointer.is_match(line)
        || sentence.is_match(line) && !(is_heading || is_empty_field)
    {
        Introduction::Possible
    } else {
        Introduction::Absent
    }
}

/// Returns the strongest introduction among the `leading` lines of a text.
pub(super) fn classify_leading_lines(leading: &[u8]) -> Introduction {
    let page = leading.rsplit(|&byte| byte == b'\x0c').next().unwrap_or_default();
    let ends = memchr::memchr_iter(b'\n', page);
    ends.map(|end| classify_introduction(&page[..end])).max().unwrap_or(Introduction::Absent)
}

/// Whether the `leading` lines before some headers quote them, unlike the banner of an export: they
/// are several sentences, or leave a quotation mark open, as in a CSV field.
pub(super) fn is_quoting_text(leading: &[u8]) -> bool {
    count_sentences(leading) > 1 || memchr::memchr_iter(b'"', leading).count() % 2 == 1
}

/// Counts the lines of `text` that end a sentence.
fn count_sentences(text: &[u8]) -> usize {
    let last_bytes = split_lines(text).filter_map(|line| line.trim_ascii_end().last());
    last_bytes.filter(|byte| b".?!".contains(byte)).count()
}

/// Whether `bytes` begin with the line that separates the messages of a mailbox. Not every program
/// escapes `From ` in a body, so the less the line resembles an envelope, the more must follow it.
pub(super) fn starts_with_separator(bytes: &[u8]) -> bool {
    let has_keyword = bytes.get(..5).is_some_and(|word| word.eq_ignore_ascii_case(b"From "));
    let Some(line) = split_lines(bytes).next().filter(|_| has_keyword) else { return false };
    let remainder = &bytes[line.len()..];
    let is_padding = |line: &&[u8]| line.starts_with(b">From ") || line.trim_ascii().is_empty();
    let padding = split_lines(remainder).take(MAX_LEADING_LINES).take_while(is_padding);
    let headers = &remainder[padding.map(<[u8]>::len).sum()..];
    if is_envelope(line) {
        get_header_name(headers).is_some() || find_headers(headers, 2).is_some()
    } else if POSSIBLE_ENVELOPE.is_match(line) {
        has_mail_headers(headers, 2)
    } else {
        has_mail_headers(remainder, usize::MAX)
    }
}

/// Returns the offset of each line at which [`starts_with_separator`] holds.
pub(super) fn find_separators(bytes: &[u8]) -> impl Iterator<Item = usize> {
    let offsets = memchr::memmem::find_iter(bytes, b"\nFrom ").map(|offset| offset + 1);
    offsets.filter(|&offset| starts_with_separator(&bytes[offset..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_for_headers_examines_a_bounded_number_of_pages() {
        let find_after_pages = |page_count: usize| {
            find_headers(("word\x0c".repeat(page_count) + "Message-ID: <a@b>\n").as_bytes(), 1)
        };
        assert_eq!(find_after_pages(MAX_LEADING_PAGES), Some(MAX_LEADING_PAGES * 5));
        assert_eq!(find_after_pages(MAX_LEADING_PAGES + MAX_LEADING_LINES), None);
    }
}
