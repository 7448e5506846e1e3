//! Finds where a query matches in readable text.

use std::ops::Range;

use foldhash::HashSet;
use indexmap::IndexSet;

use super::check::{Condition, DocumentText, find_token_ranges};
use super::pattern::Pattern;
use super::tree::Query;
use crate::PART_SEPARATOR;
use crate::amount::is_amount_symbol;
use crate::compound::is_word_or_compound;
use crate::fold::{Rules, fold_words};
use crate::folded_text::FoldedText;
use crate::joined_words::list_joined_words;
use crate::stream::Symbol;
use crate::term::{Field, Term, WORD_BREAK, is_internal};
use crate::tokenizer::visit_token_spans;

/// Returns the ascending, disjoint byte ranges of `text` that match a word, prefix, phrase or
/// proximity of `query`. Labels and exclusions are not marked.
pub fn find_matches(query: &Query, text: &str) -> Vec<Range<usize>> {
    find_pattern_matches(&build_highlight_pattern(query), text)
}

/// Splits the `window` of `text` into unmatched and matched strings in turn.
pub fn split_spans(text: &str, window: Range<usize>, matches: &[Range<usize>]) -> Vec<String> {
    let visible =
        matches.iter().filter(|range| range.end > window.start && range.start < window.end);
    let mut offsets = vec![window.start];
    offsets.extend(
        visible.flat_map(|range| [range.start.max(window.start), range.end.min(window.end)]),
    );
    offsets.push(window.end);
    offsets.windows(2).map(|pair| text[pair[0]..pair[1]].replace(PART_SEPARATOR, "\n\n")).collect()
}

/// Returns the alternatives that [`find_matches`] marks.
pub(super) fn build_highlight_pattern(query: &Query) -> Pattern {
    let mut patterns = Vec::new();
    collect_patterns(query, &mut patterns);
    Pattern::Any(patterns)
}

/// Like [`find_matches`], given the result of [`build_highlight_pattern`].
pub(super) fn find_pattern_matches(pattern: &Pattern, text: &str) -> Vec<Range<usize>> {
    // A word of another part is no neighbor.
    if has_negation(pattern) && text.contains(PART_SEPARATOR) {
        let mut start = 0;
        let parts = text.split(PART_SEPARATOR).flat_map(|part| {
            let offset = start;
            start += part.len() + PART_SEPARATOR.len_utf8();
            let matches = find_pattern_matches(pattern, part).into_iter();
            matches.map(move |range| offset + range.start..offset + range.end)
        });
        return parts.collect();
    }
    if pattern.get_parts().is_empty() {
        return Vec::new();
    }
    let folded = FoldedText::new(text);
    let tokens = LocatedTokens::from_text(&folded.text);
    let words = Vec::from_iter(tokens.words.iter().map(|word| word.as_bytes()));
    let document =
        DocumentText { words: &words, stream: &tokens.stream, dates: &[], file_dates: &[] };
    let mut matches: Vec<Range<usize>> = Vec::new();
    for span in find_token_ranges(pattern, document) {
        let range = tokens.ranges[span.start].start..tokens.ranges[span.end - 1].end;
        let range = folded.get_original_range(range);
        match matches.last_mut() {
            _ if text[range.clone()].contains(PART_SEPARATOR) => {}
            Some(last) if last.end >= range.start => last.end = last.end.max(range.end),
            _ => matches.push(range),
        }
    }
    matches
}

fn has_negation(pattern: &Pattern) -> bool {
    matches!(pattern, Pattern::NotNear { .. }) || pattern.get_parts().iter().any(has_negation)
}

fn collect_patterns(query: &Query, patterns: &mut Vec<Pattern>) {
    match query {
        Query::Term(term)
            if !is_internal(term.as_bytes())
                && is_word_or_compound(term.trim_matches(is_amount_symbol)) =>
        {
            patterns.extend(Pattern::from_text(Field::Text, term).map(|(pattern, _)| pattern));
        }
        Query::Prefix(prefix) => patterns.push(Pattern::Prefix(prefix.clone())),
        Query::Any(parts) => parts.iter().for_each(|part| collect_patterns(part, patterns)),
        Query::All(parts) => {
            // The words that select a phrase's candidates are not matches by themselves.
            let mut phrase_terms = HashSet::default();
            for pattern in parts.iter().filter_map(get_pattern) {
                collect_terms(pattern, &mut phrase_terms);
                patterns.push(pattern.clone());
            }
            let is_independent = |leaf: &Query| match leaf {
                Query::Term(term) | Query::Prefix(term) => !phrase_terms.contains(term),
                _ => true,
            };
            for part in parts.iter().filter(|part| part.has_leaf(is_independent)) {
                collect_patterns(part, patterns);
            }
        }
        _ => {}
    }
}

fn get_pattern(query: &Query) -> Option<&Pattern> {
    let Query::Check(check) = query else { return None };
    let Condition::Pattern(pattern) = &check.0 else { return None };
    Some(pattern)
}

fn collect_terms(pattern: &Pattern, terms: &mut HashSet<Term>) {
    match pattern {
        Pattern::Word(term) | Pattern::Attached { pair: term, .. } => {
            _ = terms.insert(term.clone())
        }
        Pattern::Prefix(prefix) => _ = terms.insert(prefix.replace('-', "").into()),
        _ => {}
    }
    pattern.get_parts().iter().for_each(|part| collect_terms(part, terms));
}

/// The token stream of a [`FoldedText`], with the byte range of each token.
#[derive(Default)]
struct LocatedTokens {
    words: IndexSet<Term, foldhash::fast::RandomState>,
    stream: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

impl LocatedTokens {
    fn from_text(text: &str) -> Self {
        let mut tokens = Self::default();
        let mut insert_word = |word: &str| {
            let term = match word {
                WORD_BREAK => WORD_BREAK.into(),
                _ => Field::Text.build_term(fold_words(word).trim()),
            };
            tokens.words.insert_full(term).0 as u32
        };
        visit_token_spans(text, Rules::Current, |span, term| {
            let mut words = list_joined_words(span, term, Rules::Current).into_iter().peekable();
            for (index, token) in span.iter().enumerate() {
                while let Some((range, word)) = words.next_if(|(range, _)| range.start == index) {
                    let word_index = insert_word(&word);
                    Symbol::JoinedWord { word_index, token_count: range.len() as u32 }
                        .append_to(&mut tokens.stream);
                }
                let start =
                    tokens.ranges.last().map_or(0, |previous| previous.end) + token.separator.len();
                tokens.ranges.push(start..start + token.word.len());
                Symbol::Word(insert_word(token.word)).append_to(&mut tokens.stream);
            }
        });
        tokens
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::query::parse_query;

    #[test]
    fn marks_text_whose_folding_changes_its_tokens() {
        let decomposed_korean = "\u{1100}\u{1168}\u{110b}\u{1163}\u{11a8}";
        for (query, before, expected, after) in [
            ("ชำระ", "ผู้ซื้อต้อง", "ชำระ", "เงิน"),
            ("acme", "ﬁled by ", "ＡＣＭＥ", " Ltd"),
            ("ガス", "都市", "ｶﾞｽ", "料金"),
            ("계약", "비밀 ", decomposed_korean, "서"),
            ("tel", "Acme", "℡", " 5"),
            ("\"cafe strasse\"", "½ ", "Cafe\u{301} Straße", "."),
            ("indemnity", "É ", "indem\u{ad}nity", " é"),
        ] {
            let text = [before, expected, after].concat();
            let matches = find_matches(&parse_query(query).unwrap(), &text);
            assert_eq!(Vec::from_iter(matches.into_iter().map(|range| &text[range])), [expected]);
        }
    }

    #[test]
    fn marks_what_the_query_matches() {
        let text = "NESTLÉ L.L.C. must force a Force\nMajeure draft; third-party indemnities. 秘密保持契約 $500 of 500 U. S. C. end\u{1e}note";
        for (query, expected) in [
            ("nestle llc", &["NESTLÉ", "L.L.C"][..]),
            ("\"force majeure\" -draft client:must", &["Force\nMajeure"]),
            ("indemn* OR \"third party\"", &["third-party", "indemnities"]),
            ("\"third-part* indemnities\"", &["third-party indemnities"]),
            ("\"force-majeure draft\"", &["Force\nMajeure draft"]),
            ("draft w/2 party", &["draft; third-party"]),
            ("$500 usc", &["500", "U. S. C"]),
            ("契約", &["契約"]),
            ("\"end note\"", &[]),
            ("end NOT w/3 note", &["end"]),
        ] {
            let matches = find_matches(&parse_query(query).unwrap(), text);
            assert_eq!(
                Vec::from_iter(matches.into_iter().map(|range| &text[range])),
                expected,
                "{query}"
            );
        }
    }
}
