//! Every word that several tokens of a document read as. Where a text is ambiguous, it has the
//! words of all its readings.

use std::cmp::Reverse;
use std::ops::Range;

use crate::amount::{
    find_symbol, format_amount, has_decimal_comma, is_amount_symbol, is_grouped_number,
    is_usually_leading,
};
use crate::fold::{Rules, SOFT_HYPHEN, is_digit};
use crate::term::WORD_BREAK;
use crate::tokenizer::{Token, iter_groups, join_group, join_number};

/// A longer compound with soft hyphens has no position.
pub(crate) const MAX_SOFT_COMPOUND_BYTES: usize = 100;

/// A word, and the indexes of its tokens in their span.
pub(crate) type JoinedWord = (Range<usize>, String);

/// Returns the joined words of `span`, whose own is `term`, by their first token and longest first.
/// Each last word also spans a footnote number after `span`, so that a phrase can skip that.
pub(crate) fn list_joined_words(
    span: &[Token],
    term: Option<&str>,
    rules: Rules,
) -> Vec<JoinedWord> {
    let mut words = list_inner_words(span, term, rules);
    let last = span[span.len() - 1];
    let digit_count = if rules == Rules::Current { last.count_footnote_digits() } else { 0 };
    if digit_count > 0 {
        let last_words =
            words.iter().filter(|(range, word)| range.end == span.len() && word != WORD_BREAK);
        let last_words =
            last_words.cloned().chain([(span.len() - 1..span.len(), last.word.to_owned())]);
        let extended = last_words.map(|(range, word)| (range.start..range.end + digit_count, word));
        words.extend(Vec::from_iter(extended));
        words.sort_by_key(|(range, _)| (range.start, Reverse(range.end)));
    }
    words
}

/// Returns `token` of `folded` with a hyphen at each of the ascending `hyphen_offsets` inside it, if
/// it has any. As a joined word of one token, it lets a phrase find the compound but not its parts.
pub(crate) fn spell_soft_hyphens(
    folded: &str,
    token: Token,
    hyphen_offsets: &[usize],
) -> Option<String> {
    let end = folded.len() - token.following.len();
    let start = end - token.word.len();
    let later = &hyphen_offsets[hyphen_offsets.partition_point(|&offset| offset <= start)..];
    let inner = &later[..later.partition_point(|&offset| offset < end)];
    if inner.is_empty()
        || token.is_unspaced
        || token.word.len() + inner.len() > MAX_SOFT_COMPOUND_BYTES
    {
        return None;
    }
    let mut compound = token.word.to_owned();
    inner.iter().rev().for_each(|offset| compound.insert(offset - start, '-'));
    Some(compound)
}

/// Like [`list_joined_words`], without those that extend beyond `span`.
fn list_inner_words(span: &[Token], term: Option<&str>, rules: Rules) -> Vec<JoinedWord> {
    let mut words = Vec::from_iter(term.map(|term| (0..span.len(), term.to_owned())));
    if span.len() == 1 {
        return words;
    }
    let mut ranges = list_chunk_ranges(iter_groups(span));
    if rules == Rules::Current {
        // The parts of a longer group may have soft hyphens of their own.
        let is_soft = |next: &Token| {
            next.continues_group && next.separator.chars().all(|next| next == SOFT_HYPHEN)
        };
        ranges.extend(list_chunk_ranges(span.chunk_by(|_, next| is_soft(next))));
        match term {
            Some(term) if term.contains(is_amount_symbol) => words.extend(list_field_amounts(span)),
            Some(_) => ranges.extend(list_party_ranges(span)),
            None => {}
        }
        let breaks = (1..span.len()).filter(|&index| span[index].follows_word_break());
        words.extend(breaks.map(|index| (index..index + 1, WORD_BREAK.to_owned())));
    }
    ranges.retain(|range| range.len() > 1);
    words.extend(ranges.into_iter().map(|range| (range.clone(), join_group(&span[range]))));
    words.sort_by_key(|(range, _)| (range.start, Reverse(range.end)));
    words.dedup();
    words
}

fn list_chunk_ranges<'a, T: 'a>(chunks: impl Iterator<Item = &'a [T]>) -> Vec<Range<usize>> {
    let mut end = 0;
    let ranges = chunks.map(|chunk| {
        end += chunk.len();
        end - chunk.len()..end
    });
    ranges.collect()
}

/// Returns the indexes of the initials of the abbreviation `span` that may be the `V.` of a case name.
pub(crate) fn list_versus_indexes(span: &[Token]) -> Vec<usize> {
    let mut groups = list_chunk_ranges(iter_groups(span));
    groups.retain(|group| group.len() == 1 && span[group.start].word == "v");
    groups.into_iter().map(|group| group.start).collect()
}

/// Returns the abbreviations in `span` if some `V.` stands between parties, as in `U. S. V. NIXON`.
fn list_party_ranges(span: &[Token]) -> Vec<Range<usize>> {
    let indexes = list_versus_indexes(span);
    let starts = [0].into_iter().chain(indexes.iter().map(|index| index + 1));
    let ends = || indexes.iter().copied().chain([span.len()]);
    starts.flat_map(|start| ends().map(move |end| start..end)).collect()
}

/// Returns the first and the last amount of `span` if a comma of it may separate fields, as in
/// `$500,2031-03-04` and `Acme,36,5%`.
fn list_field_amounts(span: &[Token]) -> Vec<JoinedWord> {
    let [preceding, following] = [span[0].separator, span[span.len() - 1].following];
    let leading = find_symbol(preceding, "", Rules::Current);
    let trailing = find_symbol("", following, Rules::Current);
    let number = join_number(span);
    let last_width = span[span.len() - 1].word.len();
    let is_in_record = preceding.starts_with(',') && !preceding.contains(char::is_whitespace)
        || following.strip_prefix(['-', '/']).is_some_and(|day| day.starts_with(is_digit))
        || following
            .trim_start_matches(is_amount_symbol)
            .strip_prefix(',')
            .is_some_and(|field| field.starts_with(|first: char| !first.is_whitespace()));
    let is_one_number = is_grouped_number(&number)
        || has_decimal_comma(&number)
            && !is_in_record
            && (last_width <= 3 || !leading.is_some_and(is_usually_leading));
    if is_one_number && (leading.is_none() || trailing.is_none()) || preceding.ends_with('.') {
        return Vec::new();
    }
    let commas = (1..span.len()).filter(|&index| span[index].separator == ",");
    let read_amount = |range: Range<usize>, symbol: Option<char>| {
        let number = Some(join_number(&span[range.clone()])).filter(|n| is_grouped_number(n))?;
        Some((range, format_amount(&number, symbol?, Rules::Current)))
    };
    let first = commas.clone().rev().find_map(|end| read_amount(0..end, leading));
    let last = commas.clone().find_map(|start| read_amount(start..span.len(), trailing));
    first.into_iter().chain(last).collect()
}
