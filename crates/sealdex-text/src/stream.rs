//! The token stream: a document's words in order, as LEB128 indexes into its list of words.

const PART_END: u32 = 0;
const GAP: u32 = 1;
const JOINED_WORD: u32 = 2;
const FIRST_WORD: u32 = 3;
/// Above the tokens of any joined word that an analyzer has written.
const MAX_JOINED_TOKENS: u32 = 256;

/// An element of a token stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Symbol {
    /// The word with this index takes the next position.
    Word(u32),
    /// The next `token_count` words also read as the word `word_index`. One may lie inside another.
    JoinedWord { word_index: u32, token_count: u32 },
    /// The unspaced characters on either side are not in one word.
    Gap,
    /// No phrase or proximity match spans this symbol.
    PartEnd,
}

impl Symbol {
    #[inline(always)]
    pub(crate) fn append_to(self, stream: &mut Vec<u8>) {
        let mut append_number = |number| append_number(number, stream);
        match self {
            Self::Word(word_index) => append_number(FIRST_WORD + word_index),
            Self::JoinedWord { word_index, token_count } => {
                [JOINED_WORD, word_index, token_count].into_iter().for_each(append_number);
            }
            Self::Gap => append_number(GAP),
            Self::PartEnd => append_number(PART_END),
        }
    }
}

/// Decodes `stream`.
#[inline]
pub fn iter_symbols(mut stream: &[u8]) -> impl Iterator<Item = Symbol> + Clone {
    std::iter::from_fn(move || split_symbol(&mut stream))
}

/// Whether an analyzer with `word_count` words can have written `stream`.
pub fn is_valid_stream(mut stream: &[u8], word_count: usize) -> bool {
    let mut encoded = Vec::new();
    // The positions that joined words cover after the last token. Each costs an index memory.
    let mut uncovered_count = 0;
    let mut overhang_count = 0;
    let max_overhang_count = stream.len() + MAX_JOINED_TOKENS as usize;
    while !stream.is_empty() {
        let start = stream;
        let Some(symbol) = split_symbol(&mut stream) else { return false };
        encoded.clear();
        symbol.append_to(&mut encoded);
        let is_valid = match symbol {
            Symbol::Word(word_index) => {
                uncovered_count = u32::saturating_sub(uncovered_count, 1);
                (word_index as usize) < word_count
            }
            Symbol::JoinedWord { word_index, token_count } => {
                uncovered_count = uncovered_count.max(token_count);
                (word_index as usize) < word_count && (1..=MAX_JOINED_TOKENS).contains(&token_count)
            }
            Symbol::PartEnd => {
                overhang_count += std::mem::take(&mut uncovered_count) as usize;
                overhang_count <= max_overhang_count
            }
            Symbol::Gap => true,
        };
        if !is_valid || encoded != start[..start.len() - stream.len()] {
            return false;
        }
    }
    true
}

/// Like [`iter_symbols`], but skips most words that are not among `word_indexes`. Each symbol comes
/// with the number of words that were skipped before it.
///
/// Decoding mispredicts the length of many numbers, so this tests only their first bytes.
pub(crate) fn iter_selected_symbols(
    mut stream: &[u8],
    word_indexes: impl Iterator<Item = u32>,
) -> impl Iterator<Item = (u64, Symbol)> {
    let mut is_selected = [false; 256];
    for number in (0..FIRST_WORD).chain(word_indexes.map(|word_index| FIRST_WORD + word_index)) {
        is_selected[usize::from(number as u8 | u8::from(number >= 0x80) << 7)] = true;
    }
    std::iter::from_fn(move || {
        let mut skipped_count = 0;
        let mut is_first_byte = true;
        let offset = stream.iter().position(|&byte| {
            if is_first_byte & is_selected[usize::from(byte)] {
                return true;
            }
            is_first_byte = byte < 0x80;
            skipped_count += u64::from(is_first_byte);
            false
        })?;
        stream = &stream[offset..];
        Some((skipped_count, split_symbol(&mut stream)?))
    })
}

/// Returns `stream` in a form that compresses better: a word that follows all earlier ones in the
/// list is 0, and every other number is one higher. Returns `None` if that could not be undone.
pub fn mark_first_occurrences(mut stream: &[u8]) -> Option<Vec<u8>> {
    let mut marked = Vec::with_capacity(stream.len());
    let mut next_word = FIRST_WORD;
    while !stream.is_empty() {
        let length = stream.len();
        let number = split_number(&mut stream).filter(|&number| number < 1 << 28)?;
        if length - stream.len() != (number | 1).ilog2() as usize / 7 + 1 {
            return None;
        }
        append_number(if number == next_word { 0 } else { number + 1 }, &mut marked);
        next_word = next_word.max(number + 1);
    }
    Some(marked)
}

/// Appends to `stream` the input of [`mark_first_occurrences`].
pub fn unmark_first_occurrences(mut marked: &[u8], stream: &mut Vec<u8>) {
    let mut next_word = FIRST_WORD;
    while let Some(code) = split_number(&mut marked) {
        let number = code.checked_sub(1).unwrap_or(next_word);
        append_number(number, stream);
        next_word = next_word.max(number + 1);
    }
}

#[inline(always)]
fn append_number(mut number: u32, stream: &mut Vec<u8>) {
    while number >= 0x4000 {
        stream.push(number as u8 | 0x80);
        number >>= 7;
    }
    // A branch between one and two bytes would often be mispredicted.
    let has_two_bytes = u8::from(number >= 0x80);
    stream.extend_from_slice(&[number as u8 | has_two_bytes << 7, (number >> 7) as u8]);
    stream.truncate(stream.len() - usize::from(1 - has_two_bytes));
}

#[inline]
fn split_symbol(stream: &mut &[u8]) -> Option<Symbol> {
    Some(match split_number(stream)? {
        PART_END => Symbol::PartEnd,
        GAP => Symbol::Gap,
        JOINED_WORD => Symbol::JoinedWord {
            word_index: split_number(stream)?,
            token_count: split_number(stream)?,
        },
        number => Symbol::Word(number - FIRST_WORD),
    })
}

#[inline]
fn split_number(stream: &mut &[u8]) -> Option<u32> {
    // Numbers of one and of two bytes alternate at random, so no branch tells them apart.
    if let [first, second, ..] = **stream
        && first & second < 0x80
    {
        let has_second = first >> 7;
        *stream = &stream[1 + usize::from(has_second)..];
        return Some(u32::from(first & 0x7f) | u32::from(second * has_second) << 7);
    }
    let mut number = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *stream.split_off_first()?;
        number |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    Some(number)
}
