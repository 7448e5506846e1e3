//! The token stream: a document's words in order, as LEB128 indexes into its list of words.

const PART_END: u32 = 0;
const GAP: u32 = 1;
const JOINED_WORD: u32 = 2;
const FIRST_WORD: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Symbol {
    /// The word with this index takes the next position.
    Word(u32),
    /// The next `token_count` words also read as the word `word_index`.
    JoinedWord { word_index: u32, token_count: u32 },
    /// The unspaced characters on either side are not in one word.
    Gap,
    /// No phrase or proximity match spans this symbol.
    PartEnd,
}

impl Symbol {
    pub fn append_to(self, stream: &mut Vec<u8>) {
        let mut append_number = |mut number: u32| {
            while number >= 0x80 {
                stream.push(number as u8 | 0x80);
                number >>= 7;
            }
            stream.push(number as u8);
        };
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

pub(crate) fn iter_symbols(mut stream: &[u8]) -> impl Iterator<Item = Symbol> {
    std::iter::from_fn(move || {
        Some(match split_number(&mut stream)? {
            PART_END => Symbol::PartEnd,
            GAP => Symbol::Gap,
            JOINED_WORD => Symbol::JoinedWord {
                word_index: split_number(&mut stream)?,
                token_count: split_number(&mut stream)?,
            },
            number => Symbol::Word(number - FIRST_WORD),
        })
    })
}

#[inline]
fn split_number(stream: &mut &[u8]) -> Option<u32> {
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
