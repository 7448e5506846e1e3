//! The `archive` corpus: synthetic mail, memos and contracts with a vocabulary that keeps growing.
//!
//! A text is a pure function of the seed, its number and its version, whatever the corpus size.
//!
//! - Lengths are log-normal for each of 9 types. The mean text has 1,000 words, 360 distinct ones
//!   and 5.9 KB, and the median 560 words.
//! - Words come in recurring phrases, and cluster by matter. Names, numbers and typing errors keep
//!   the vocabulary growing, to 1.7 million words in a million texts. 12% of the texts are
//!   revisions of others.
//! - The labels are `client`, `matter`, `custodian`, `type`, `year` and `date`. All but the last
//!   are skewed: a matter has about 20 to 300,000 texts.
//!
//! | | `archive` | 1,863 court opinions | 510 CUAD contracts |
//! |---|--:|--:|--:|
//! | Bytes a word | 5.9 | 5.8 | 6.5 |
//! | A text's first 1,000 words: distinct words, adjacent pairs, triples | 407, 839, 928 | 375, 774, 910 | 339, 738, 873 |
//! | Its first 6,200 bytes under zstd level 3 | 2,909 | 2,641 | 2,467 |
//! | Distinct words among 100,000, 1,000,000 and 4,000,000, in thousands | 9.0, 31, 67 | 7.9, 25, 53 | 5.5, 16, 31 |
//! | Distinct pairs among them, in thousands | 56, 355, 1,042 | 47, 310, 865 | 39, 207, 551 |
//! | Share of the 100 and the 8,192 commonest words | 52%, 95% | 50%, 95% | 53%, 98% |

mod format;
mod labels;
mod language;
mod query;
mod random;
mod text;
mod word;

pub use labels::{Field, Label, Labels};
pub use query::{
    ARCHIVE_LIMIT, ArchiveClass, Clause, FACET_FIELDS, MAX_PHRASE_LENGTH, PREFIX_LENGTH, PROXIMITY,
    choose_searched_number,
};
pub use text::ArchiveText;
pub use word::Word;
