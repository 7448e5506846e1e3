//! The own headers of a message whose header section is in a regular subset of the syntax.
//!
//! This runs in the gateway, as the detection of formats does. So it decodes nothing, calls no mail
//! library, and takes linear time on a bounded prefix. Every other message goes to a parser process
//! (`journal/decisions/files/plain-headers.md`).

use std::sync::LazyLock;

use regex::Regex;

use super::own_headers::{MessageHeaders, format_mailbox};
use crate::mail_syntax::{get_header_name, has_mail_headers, is_envelope, split_lines};

const MAX_SECTION_BYTES: usize = 64 << 10;
/// The first four are in the order of [`MessageHeaders::mailboxes`].
const NAMES: [&str; 5] = ["from", "to", "cc", "bcc", "subject"];

/// One mailbox with the comma after it. The groups are its name, which may be absent, and its address.
static MAILBOX: LazyLock<Regex> = LazyLock::new(|| {
    let (address, word) = (r"[\w.+'=/-]+@[\w.-]+", r"[\w.'-]+");
    let quoted_word = r"[!#-\[\]-~]+";
    let name = format!(r#"(?:"({quoted_word}(?: {quoted_word})*)"|({word}(?: {word})*))[ \n]?"#);
    Regex::new(&format!(r"(?-u)\A(?:(?:{name})?<({address})>|({address}))(?:,[ \n]?|\z)"))
        .expect("the pattern is valid")
});

/// Returns `None` unless `bytes` begin with such a section, after at most one envelope line.
pub(crate) fn match_plain_headers(bytes: &[u8]) -> Option<MessageHeaders> {
    let mut section = &bytes[..bytes.len().min(MAX_SECTION_BYTES)];
    let first_line = split_lines(section).next()?;
    if first_line.starts_with(b"From ") && get_header_name(first_line).is_none() {
        section = Some(&section[first_line.len()..]).filter(|_| is_envelope(first_line))?;
    }
    let [from, to, cc, bcc, subject] =
        list_values(section).filter(|_| has_mail_headers(section, 1))?;
    let [from, to, cc, bcc] = [from, to, cc, bcc].map(|value| list_mailboxes(&value));
    let mailboxes = [from?, to?, cc?, bcc?];
    Some(MessageHeaders { mailboxes, subject: subject.replace('\n', " ") })
}

/// Returns the value of each of [`NAMES`] in `section`, with a line feed between its trimmed lines.
/// Returns `None` unless each occurs at most once and has no encoded word.
fn list_values(section: &[u8]) -> Option<[String; NAMES.len()]> {
    let mut values = [const { None::<String> }; NAMES.len()];
    let mut current_index = None;
    for (line_index, line) in split_lines(section).enumerate() {
        let line = line.strip_suffix(b"\n")?;
        let line = str::from_utf8(line.strip_suffix(b"\r").unwrap_or(line)).ok()?;
        if line.is_empty() {
            return Some(values.map(Option::unwrap_or_default));
        } else if line.trim_ascii().is_empty()
            || !line.bytes().all(|byte| matches!(byte, b'\t' | b' '..=b'~'))
        {
            return None;
        }
        let mut text = line;
        if line_index == 0 || !line.starts_with([' ', '\t']) {
            let name;
            (name, text) = line.split_once(':')?;
            if name.is_empty()
                || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
            {
                return None;
            }
            current_index = NAMES.iter().position(|known| known.eq_ignore_ascii_case(name));
            if current_index.is_some_and(|index| values[index].is_some()) {
                return None;
            }
        }
        if let Some(index) = current_index {
            if text.contains("=?") {
                return None;
            }
            let value = values[index].get_or_insert_default();
            value.extend([if value.is_empty() { "" } else { "\n" }, text.trim_ascii()]);
        }
    }
    None
}

fn list_mailboxes(mut value: &str) -> Option<Vec<String>> {
    let mut mailboxes = Vec::new();
    while !value.is_empty() {
        let captures = MAILBOX.captures(value)?;
        let get_either = |index| captures.get(index).or(captures.get(index + 1));
        let [name, address] =
            [1, 3].map(|index| get_either(index).map_or("", |part| part.as_str()));
        mailboxes.extend(format_mailbox(name, address));
        value = &value[captures.get_match().end()..];
    }
    Some(mailboxes)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::super::{own_headers::read_mime_headers, strip_emlx_framing};
    use super::*;

    const MAILBOXES: [&str; 7] = [
        "ann@a.example",
        "<bob+x@a.example>",
        "Cy O'Neil <cy@b.example>",
        "\"Ray, Dee (Legal)\" <d.ray@b.example>",
        "\"eli@a.example\" <eli@a.example>",
        "J. Fox-Lee<f@c.example>",
        "\"'Gus'\"\n <g@c.example>",
    ];
    const OTHER_LINES: [&str; 6] = [
        "Received: from a (b; c)\n\tby d; Tue, 4 Mar 2031 10:00:00 +0000",
        "Content-Type: multipart/mixed;\n boundary=\"a b\"",
        "Date: Tue, 4 Mar 2031 10:00:00 +0000",
        "Message-ID: <1@a.example>",
        "X-Note: =?utf-8?q?Zo=C3=AB?=",
        "Delivered-To: z@a.example",
    ];
    const SUBJECTS: [&str; 4] = ["", " Re:  'Acme', -5%", " a long\n\tfolded  one", "\n next line"];

    fn generate_message(rng: &mut StdRng) -> String {
        let mut lines = Vec::from_iter(OTHER_LINES.map(str::to_owned));
        for name in ["From", "TO", "Cc", "bcc"] {
            let count = rng.random_range(0..4);
            let mailboxes = Vec::from_iter(MAILBOXES.choose_multiple(rng, count).copied());
            lines.push(format!(
                "{name}: {}",
                mailboxes.join([",", ", ", ",\n\t"].choose(rng).unwrap())
            ));
        }
        lines.push(format!("Subject:{}", SUBJECTS.choose(rng).unwrap()));
        let count = rng.random_range(8..=lines.len());
        let lines = Vec::from_iter(lines.choose_multiple(rng, count).cloned());
        let envelope = ["", "From a@a.example Tue Mar  4 10:00:00 2031\n"].choose(rng).unwrap();
        let message = format!("{envelope}{}\n\nTo: body@a.example\n", lines.join("\n"));
        message.replace('\n', ["\n", "\r\n"].choose(rng).unwrap())
    }

    #[test]
    fn plain_headers_equal_those_of_the_parser() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut mutated_count = 0;
        for _ in 0..30_000 {
            let mut message = generate_message(rng).into_bytes();
            let mutation_count = rng.random_range(0..4);
            for _ in 0..mutation_count {
                let offset = rng.random_range(0..message.len());
                match rng.random_ratio(1, 4) {
                    true => _ = message.remove(offset),
                    false => message.insert(
                        offset,
                        *b" \t\n\r\"\\(),.:;<>=?@[]'a\xe9\x1b\0".choose(rng).unwrap(),
                    ),
                }
            }
            let actual = match_plain_headers(&message);
            if actual.is_some() || mutation_count == 0 {
                let expected = read_mime_headers(&message[..], strip_emlx_framing);
                assert_eq!(actual, expected, "{}", message.escape_ascii());
                mutated_count += mutation_count.min(1);
            }
        }
        assert!(mutated_count > 3000, "mutated_count = {mutated_count}");
    }
}
