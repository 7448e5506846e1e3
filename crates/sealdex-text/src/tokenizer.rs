//! Splits folded text into tokens. Documents and queries both go through it.

use std::ops::Range;

use crate::amount::{find_symbol, find_wrapped_symbol, format_amount};
use crate::byte_search::{iter_offsets, match_alphanumeric, measure_ascii_prefix};
use crate::fold::{
    Rules, SOFT_HYPHEN, SUPERSCRIPT_MARK, is_digit, is_hangul, is_invisible, is_letter,
    is_letter_or_digit, is_line_end, is_mark, is_mark_of, is_unspaced, split_at_line_end,
};
use crate::label::QUOTES;

/// The most tokens that are also indexed as one word.
const MAX_GROUP_TOKENS: usize = 64;
/// The most white space after a period inside an abbreviation.
const MAX_ABBREVIATION_SPACE_BYTES: usize = 3;
/// The most initials `V.` in an abbreviation. Each multiplies its readings.
const MAX_CAPITAL_V_COUNT: usize = 3;
/// The most superscript digits after a word that a phrase skips.
const MAX_FOOTNOTE_DIGITS: usize = 12;

/// A run of letters and digits, or one character of an unspaced script with its marks.
#[derive(Clone, Copy)]
pub(crate) struct Token<'text> {
    /// What stands between the previous token and this one.
    pub separator: &'text str,
    pub word: &'text str,
    /// All text after the token.
    pub following: &'text str,
    pub is_unspaced: bool,
    /// Whether `word` is `v`, and was written in upper case.
    is_capital_v: bool,
    /// Whether a reader can take the previous token and this one for one word.
    pub continues_group: bool,
}

impl Token<'_> {
    /// Whether this unspaced token can be in one word with an unspaced predecessor. Lines break
    /// anywhere in such scripts, and only Korean gives spaces a meaning.
    pub fn is_attached(&self) -> bool {
        self.separator.chars().all(|character| {
            is_invisible(character)
                || character.is_ascii_whitespace() && !self.word.starts_with(is_hangul)
        })
    }

    /// Whether only a line end precedes the token, which in Korean may be a space or inside a word.
    pub fn is_wrapped(&self) -> bool {
        self.separator.chars().all(is_blank) && split_at_line_end(self.separator).is_some()
    }

    /// Whether the token continues a word after a hyphenated line end or an invisible character.
    pub fn follows_word_break(&self) -> bool {
        self.continues_group && self.separator != "."
    }

    /// Whether the token is one superscript digit.
    pub fn is_superscript(&self) -> bool {
        self.separator.ends_with(SUPERSCRIPT_MARK)
    }

    /// Returns the number of superscript digits that follow the token, and may number a footnote.
    pub fn count_footnote_digits(&self) -> usize {
        // Nearly every token is followed by a space and a letter.
        if matches!(self.following.as_bytes(), [_, next, ..] if next.is_ascii_alphanumeric())
            || self.is_superscript()
        {
            return 0;
        }
        let tokens =
            std::iter::successors(read_token(self.following), |next| read_token(next.following));
        tokens.take(MAX_FOOTNOTE_DIGITS).take_while(Token::is_superscript).count()
    }

    /// Whether the token is a prefix in a query: it ends with `*` or `!`.
    pub fn has_wildcard(&self) -> bool {
        let rest = self.following.trim_start_matches(QUOTES).strip_prefix(['*', '!']);
        !self.is_unspaced && rest.is_some_and(|rest| !rest.starts_with(is_letter_or_digit))
    }

    /// Whether a reader can take `previous` and this token for one word.
    fn continues_word(&self, previous: &Token, rules: Rules) -> bool {
        let has_letters = |word: &str, max_count| {
            word.chars().all(is_letter) && word.chars().nth(max_count).is_none()
        };
        match self.separator {
            " " => false,
            _ if self.is_unspaced || previous.is_unspaced => false,
            "." => has_letters(self.word, 1) && has_letters(previous.word, 2),
            separator if is_hyphenated_line_end(separator, rules) => {
                previous.word.ends_with(is_letter) && self.word.starts_with(is_letter)
            }
            separator => separator.chars().all(is_invisible),
        }
    }
}

fn is_blank(character: char) -> bool {
    character.is_whitespace() || is_invisible(character)
}

/// Whether `separator` is a hyphen, a line end and any indentation.
pub(crate) fn is_hyphenated_line_end(separator: &str, rules: Rules) -> bool {
    separator.strip_prefix(['-', SOFT_HYPHEN, '\u{2010}']).is_some_and(|spaces| match rules {
        Rules::Previous => spaces.contains('\n') && spaces.trim_ascii().is_empty(),
        Rules::Current => spaces.contains(is_line_end) && spaces.chars().all(is_blank),
    })
}

/// The tokens of a text, with one of lookahead.
#[derive(Clone, Copy)]
struct Tokens<'text> {
    previous: Option<Token<'text>>,
    next: Option<Token<'text>>,
    rules: Rules,
}

impl<'text> Tokens<'text> {
    /// Appends the next group to `span`.
    fn read_group(&mut self, span: &mut Vec<Token<'text>>) {
        let start = span.len();
        while let Some(token) = self.next
            && (span.len() == start || token.continues_group)
        {
            span.push(token);
            self.previous = Some(token);
            self.next = read_token(token.following).map(|next| Token {
                continues_group: span.len() < MAX_GROUP_TOKENS
                    && next.continues_word(&token, self.rules),
                ..next
            });
        }
    }

    /// Appends the rest of the number that `span` starts, and returns its term if it is an amount.
    fn read_amount(
        &mut self,
        span: &mut Vec<Token<'text>>,
        previous_word: Option<&str>,
    ) -> Option<String> {
        let mut lookahead = *self;
        let group_length = span.len();
        while span.len() < MAX_GROUP_TOKENS && lookahead.is_between_digits(&[".", ","]) {
            lookahead.read_group(span);
        }
        let [preceding, following] = [span[0].separator, span[span.len() - 1].following];
        let symbol = find_symbol(preceding, following, self.rules).or_else(|| {
            let follows_number = previous_word.is_some_and(|word| word.ends_with(is_digit));
            find_wrapped_symbol(preceding, following, follows_number)
                .filter(|_| self.rules == Rules::Current)
        });
        let Some(symbol) = symbol else {
            span.truncate(group_length);
            return None;
        };
        *self = lookahead;
        // The period of `.5%` is a decimal point, unless it ends a word or a row of periods.
        let has_point = preceding.strip_suffix('.').is_some_and(|rest| {
            !rest.ends_with('.') && (previous_word.is_none() || !rest.is_empty())
        });
        let number = [if has_point { "." } else { "" }, &join_number(span)].concat();
        Some(format_amount(&number, symbol, self.rules))
    }

    /// Appends the initials that follow those of `span`, and returns all letters if there are any.
    fn read_abbreviation(&mut self, span: &mut Vec<Token<'text>>) -> Option<String> {
        let group_length = span.len();
        while span.len() < MAX_GROUP_TOKENS
            && let Some(spaces) = self.next.and_then(|next| next.separator.strip_prefix('.'))
            && spaces.len() <= MAX_ABBREVIATION_SPACE_BYTES
            && spaces.trim().is_empty()
        {
            let mut lookahead = *self;
            let start = span.len();
            lookahead.read_group(span);
            let capital_v_count = span.iter().filter(|token| token.is_capital_v).count();
            if !are_initials(&span[start..]) || capital_v_count > MAX_CAPITAL_V_COUNT {
                span.truncate(start);
                break;
            }
            *self = lookahead;
        }
        (span.len() > group_length).then(|| join_group(span))
    }

    fn is_between_digits(&self, separators: &[&str]) -> bool {
        self.previous.as_ref().zip(self.next.as_ref()).is_some_and(|(previous, next)| {
            next.word.starts_with(is_digit)
                && separators.contains(&next.separator)
                && previous.word.ends_with(is_digit)
        })
    }
}

pub(crate) fn is_single_letter(word: &str) -> bool {
    word.strip_prefix(|first| is_letter(first) && !is_unspaced(first)) == Some("")
}

/// Whether `group` is like `u.` or `u.s.`, and not the `v.` of a case name or the end of `it's.`.
fn are_initials(group: &[Token]) -> bool {
    let [first, last] = [&group[0], &group[group.len() - 1]];
    let is_one_of = |words: &str| group.len() == 1 && words.contains(first.word);
    group.iter().all(|token| is_single_letter(token.word))
        && (!is_one_of("v") || first.is_capital_v && last.following.starts_with('.'))
        && !matches!(first.separator, "'" | "’")
        && (last.following.starts_with('.')
            || !is_one_of("aiAI") && !last.following.starts_with(['\'', '’', '-']))
}

/// Calls `on_span` for each group of `folded`, or with their term for the groups of an amount or of
/// an abbreviation such as `u. s. c.`. A group is one token, or several that also read as one word:
/// `l.l.c`, or a word with a zero-width space or a hyphenated line end inside.
pub(crate) fn visit_token_spans<'text>(
    folded: &'text str,
    rules: Rules,
    mut on_span: impl FnMut(&[Token<'text>], Option<&str>),
) {
    let mut reader = SpanReader::new(folded, rules);
    while let Some((span, term)) = reader.read_span() {
        on_span(span, term.as_deref());
    }
}

/// Reads the spans of [`visit_token_spans`].
pub(crate) struct SpanReader<'text> {
    folded: &'text str,
    tokens: Tokens<'text>,
    span: Vec<Token<'text>>,
    /// If it follows the last token, the text between them is ASCII.
    ascii_end: usize,
}

impl<'text> SpanReader<'text> {
    pub fn new(folded: &'text str, rules: Rules) -> Self {
        let tokens = Tokens { previous: None, next: read_token(folded), rules };
        Self { folded, tokens, span: Vec::new(), ascii_end: 0 }
    }

    /// Returns the next span and its term.
    pub fn read_span(&mut self) -> Option<(&[Token<'text>], Option<String>)> {
        let Self { tokens, span, .. } = self;
        tokens.next?;
        let previous_word = tokens.previous.map(|previous| previous.word);
        let is_inside_number = tokens.is_between_digits(&[".", ",", "/", "⁄"]);
        span.clear();
        tokens.read_group(span);
        let term = if span[0].is_superscript() {
            None
        } else if span[0].word.starts_with(is_digit) && !span[0].is_unspaced {
            (!is_inside_number).then(|| tokens.read_amount(span, previous_word)).flatten()
        } else {
            are_initials(span).then(|| tokens.read_abbreviation(span)).flatten()
        };
        Some((span, term))
    }

    /// Calls `on_word` with the range of each of the next spans that [`is_plain_word`] accepts, and
    /// that has none of the ascending `excluded_offsets` inside. Returns whether there was any.
    ///
    /// It is about five times as fast as [`Self::read_span`], and reads most spans of English text.
    #[inline]
    pub fn read_plain_words(
        &mut self,
        excluded_offsets: &[usize],
        mut on_word: impl FnMut(Range<usize>),
    ) -> bool {
        let Some(next) = self.tokens.next.filter(|next| next.word.is_ascii()) else { return false };
        let start =
            self.folded.len() - next.following.len() - next.word.len() - next.separator.len();
        if self.ascii_end <= start {
            self.ascii_end = start + measure_ascii_prefix(&self.folded.as_bytes()[start..]);
        }
        let excluded = excluded_offsets.get(excluded_offsets.partition_point(|&at| at <= start));
        let end = excluded.map_or(self.ascii_end, |&offset| offset.min(self.ascii_end));
        let (text, mut word_start) = (&self.folded.as_bytes()[..end], start + next.separator.len());
        let mut boundaries = iter_offsets(text, word_start + 1, |[previous, byte, _]| {
            match_alphanumeric(previous) ^ match_alphanumeric(byte)
        });
        let mut last = start..start;
        while let Some(word_end) = boundaries.next()
            && let Some(next_start) = boundaries.next()
            && is_plain_word(text, last.end, word_start..word_end, next_start)
        {
            on_word(word_start..word_end);
            last = std::mem::replace(&mut word_start, next_start)..word_end;
        }
        if !last.is_empty() {
            let (word, following) = self.folded[last.start..].split_at(last.len());
            self.tokens.previous = Some(Token { separator: "", word, following, ..next });
            self.tokens.next = read_token(following);
        }
        !last.is_empty()
    }
}

/// Whether the token `word` of the ASCII `text` is certainly a span by itself, without a term. The
/// previous token ends at `previous_end`, and the next one starts at `next_start`.
#[inline]
fn is_plain_word(text: &[u8], previous_end: usize, word: Range<usize>, next_start: usize) -> bool {
    let (terminator, is_adjacent) = (text[word.end], next_start == word.end + 1);
    let may_be_initial = (terminator == b'.') & (word.len() <= 2);
    let may_be_hyphenated = (terminator == b'-') & !is_adjacent;
    let may_be_amount = || {
        is_adjacent && matches!(terminator, b'.' | b',')
            || text[previous_end..next_start].iter().any(|byte| matches!(byte, b'$' | b'%'))
    };
    !(may_be_initial | may_be_hyphenated || text[word.start].is_ascii_digit() && may_be_amount())
}

/// Splits `span` into its groups.
pub(crate) fn iter_groups<'a, 'text>(
    span: &'a [Token<'text>],
) -> impl Iterator<Item = &'a [Token<'text>]> {
    span.chunk_by(|_, next| next.continues_group)
}

/// Returns the one word that the tokens of `group` read as.
pub(crate) fn join_group(group: &[Token]) -> String {
    group.iter().map(|token| token.word).collect()
}

/// Returns the number of `tokens`, with its commas and periods.
pub(crate) fn join_number(tokens: &[Token]) -> String {
    let mut number = tokens[0].word.to_owned();
    for token in &tokens[1..] {
        number.extend([if token.continues_group { "" } else { token.separator }, token.word]);
    }
    number
}

fn read_token(text: &str) -> Option<Token<'_>> {
    let (start, first) = text.char_indices().find(|&(_, next)| is_letter_or_digit(next))?;
    let (separator, rest) = text.split_at(start);
    let starts_unspaced = is_unspaced(first);
    let continues_token = |next| {
        if starts_unspaced {
            is_mark_of(first, next)
        } else {
            is_letter_or_digit(next) && !is_unspaced(next) || is_mark(next)
        }
    };
    let end = rest.char_indices().skip(1).find(|&(_, next)| !continues_token(next));
    let (word, following) = rest.split_at(end.map_or(rest.len(), |(index, _)| index));
    let is_capital_v = word == "V";
    Some(Token {
        separator,
        word: if is_capital_v { "v" } else { word },
        following,
        is_unspaced: starts_unspaced,
        is_capital_v,
        continues_group: false,
    })
}
