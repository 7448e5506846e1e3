//! The text of an HTML page, without markup, scripts and styles.

use html5gum::{DefaultEmitter, Token, Tokenizer};

use super::{ExtractError, TextSink};

/// Elements that can begin or end inside a word. Every other tag separates words.
const INLINE_ELEMENTS: [&str; 17] = [
    "a", "abbr", "b", "big", "cite", "code", "em", "font", "i", "ins", "mark", "small", "span",
    "strong", "tt", "u", "wbr",
];

pub(super) fn extract_text(html: &str, sink: &mut dyn TextSink) -> Result<(), ExtractError> {
    let mut emitter = DefaultEmitter::default();
    emitter.naively_switch_states(true);
    // Only CSS decides whether `<span>a</span><span>b</span>` is one word, so index both readings.
    let (mut joined, mut separated) = (Vec::new(), Vec::new());
    let mut is_hidden = false;
    for Ok(token) in Tokenizer::new_with_emitter(html, emitter) {
        let (name, is_start) = match token {
            Token::StartTag(tag) => (tag.name, true),
            Token::EndTag(tag) => (tag.name, false),
            Token::String(text) if !is_hidden => {
                joined.extend_from_slice(&text);
                separated.extend_from_slice(&text);
                continue;
            }
            _ => continue,
        };
        is_hidden = is_start && matches!(name.as_slice(), b"script" | b"style");
        separated.push(b' ');
        if !INLINE_ELEMENTS.iter().any(|inline| inline.as_bytes() == name.as_slice()) {
            joined.push(b' ');
        }
    }
    sink.add_text(&String::from_utf8_lossy(&joined))?;
    sink.end_part()?;
    sink.add_text(&String::from_utf8_lossy(&separated))
}
