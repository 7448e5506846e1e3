//! Splits folded text into tokens. Documents and queries both go through it.

use crate::fold::{
    is_hangul, is_invisible, is_letter, is_letter_or_digit, is_mark, is_mark_of, is_unspaced,
};

/// The most tokens that are also indexed as one word.
const MAX_GROUP_TOKENS: usize = 64;

/// A run of letters and digits, or one character of an unspaced script with its marks.
#[derive(Clone, Copy)]
pub(crate) struct Token<'text> {
    /// What stands between the previous token and this one.
    pub separator: &'text str,
    pub word: &'text str,
    pub is_unspaced: bool,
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

    /// Whether a reader can take `previous` and this token for one word.
    fn continues_word(&self, previous: &Token) -> bool {
        let has_letters = |word: &str, max_count| {
            word.chars().all(is_letter) && word.chars().nth(max_count).is_none()
        };
        match self.separator {
            " " => false,
            _ if self.is_unspaced || previous.is_unspaced => false,
            "." => has_letters(self.word, 1) && has_letters(previous.word, 2),
            separator if is_hyphenated_line_end(separator) => {
                previous.word.ends_with(is_letter) && self.word.starts_with(is_letter)
            }
            separator => separator.chars().all(is_invisible),
        }
    }
}

/// Whether `separator` is a hyphen, a line end and any indentation.
fn is_hyphenated_line_end(separator: &str) -> bool {
    let spaces = separator.strip_prefix(['-', '\u{ad}', '\u{2010}']);
    spaces.is_some_and(|spaces| spaces.contains('\n') && spaces.trim_ascii().is_empty())
}

/// Calls `on_group` for each token of `folded`, or for several that also read as one word:
/// `l.l.c`, or a word with a zero-width space or a hyphenated line end inside.
pub(crate) fn visit_token_groups<'text>(
    mut folded: &'text str,
    mut on_group: impl FnMut(&[Token<'text>]),
) {
    let mut group: Vec<Token> = Vec::new();
    while let Some(token) = split_token(&mut folded) {
        if group.len() == MAX_GROUP_TOKENS
            || group.last().is_some_and(|previous| !token.continues_word(previous))
        {
            on_group(&group);
            group.clear();
        }
        group.push(token);
    }
    if !group.is_empty() {
        on_group(&group);
    }
}

/// Returns the one word that the tokens of `group` read as.
pub(crate) fn join_group(group: &[Token]) -> String {
    group.iter().map(|token| token.word).collect()
}

fn split_token<'text>(text: &mut &'text str) -> Option<Token<'text>> {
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
    let (word, rest) = rest.split_at(end.map_or(rest.len(), |(index, _)| index));
    *text = rest;
    Some(Token { separator, word, is_unspaced: starts_unspaced })
}
