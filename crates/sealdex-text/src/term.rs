//! Index terms. Labels and words are case-folded, so terms that start with an ASCII capital are
//! free for internal use: no document and no query can spell one.

use compact_str::CompactString;

use crate::amount::is_currency_symbol;
use crate::limits::MAX_TERM_BYTES;
use crate::time_zone::TimeZone;

/// A string under which documents are indexed.
pub type Term = CompactString;

/// The document has text or a file.
pub const HAS_TEXT: &str = "M:text";
/// Part of the document's content is not indexed.
pub const HAS_WARNING: &str = "M:warning";
/// Some of the document's text came from OCR.
pub const HAS_OCR: &str = "M:ocr";
/// Its file has a date that states no time zone. See [`build_time_zone_term`].
pub const HAS_ZONELESS_DATES: &str = "M:zoneless-dates";
/// The document has further dates besides the one that it is sorted by.
pub const HAS_SEVERAL_DATES: &str = "M:dates";
/// Its file has dates that are not the document's own, such as those of attachments.
pub const HAS_FOREIGN_DATES: &str = "M:foreign-dates";
/// The document is a mailbox or archive that may have several members.
pub const HAS_MEMBERS: &str = "M:members";
/// One of its labels is no date, but has a [variant](crate::list_label_variants) that is one.
pub const HAS_VARIANT_DATE: &str = "M:variant-date";
/// The document has the terms of analyzer 5. A later version adds its own marker, so no run has to be
/// rewritten to find the documents that lack it.
pub const HAS_ANALYSIS_5: &str = "M:analyzer-5";
/// A [version](crate::previous_version) of the analyzer before 4 indexed the content with positions.
pub const HAS_PREVIOUS_ANALYSIS: &str = "M:previous-analyzer";
/// Only the words of the document's content are known, without positions or fields.
pub const IS_OUTDATED: &str = "M:outdated";
/// A word of the token stream, at each token that continues a word after a hyphenated line end or
/// an invisible character. A proximity does not count that token.
pub const WORD_BREAK: &str = "B-";
/// A word at both ends of each passage of a file's other readings, where the text may go on. It
/// consists of letters, so that every analyzer indexes it. Stored texts have it, so it must not change.
pub const CUT_MARK: &str = "ǁǁ";
/// No part of the document repeats a passage of another. Only its record decides this: no index has
/// the term, so a query must be the safer one where it is false.
pub const HAS_ONE_READING: &str = "M:one-reading";
const FIELD_TAGS: [char; 6] = ['F', 'T', 'N', 'J', 'D', 'E'];
/// The hexadecimal digits of the hash that ends the term of a longer word than [`MAX_TERM_BYTES`].
const HASH_DIGITS: usize = 32;

/// The part of a document that a word comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Field {
    /// The content.
    Text,
    /// The senders of its messages.
    From,
    /// The recipients of its messages.
    To,
    /// The file name.
    Name,
    /// The subjects of its messages.
    Subject,
    /// The recipients of copies, who are also in [`Self::To`].
    Cc,
    /// The recipients of blind copies, who are also in [`Self::To`].
    Bcc,
}

impl Field {
    pub(crate) fn build_term(self, word: &str) -> Term {
        let tag = match self {
            Self::Text => "",
            Self::From => "F",
            Self::To => "T",
            Self::Name => "N",
            Self::Subject => "J",
            Self::Cc => "D",
            Self::Bcc => "E",
        };
        if tag.len() + word.len() <= MAX_TERM_BYTES {
            return build_tagged_term(tag, word);
        }
        let mut term = Term::from(truncate_to_stem(&build_tagged_term(tag, word)));
        term.push_str(&blake3::hash(word.as_bytes()).to_hex()[..HASH_DIGITS]);
        term
    }
}

/// Returns the start of `term` that the terms of all words with that prefix have, however long.
pub(crate) fn truncate_to_stem(term: &str) -> &str {
    &term[..term.floor_char_boundary(MAX_TERM_BYTES - HASH_DIGITS)]
}

/// Returns the term of the documents with text that have the label `word`, but not that word.
///
/// Labels and words share one term, so that a plain keyword costs one list. This tells them apart.
pub fn build_label_only_term(word: &str) -> Term {
    build_tagged_term("L", word)
}

/// Whether `term` is a result of [`build_label_only_term`].
pub fn is_label_only(term: &str) -> bool {
    term.starts_with('L')
}

/// Whether `term` is a word of a sender, a recipient or a subject.
pub fn is_mail_word(term: &str) -> bool {
    term.starts_with(FIELD_TAGS) && !term.starts_with('N')
}

/// Returns the word of `term`, if that is one of the file name or of a subject.
pub fn strip_title_tag(term: &[u8]) -> Option<&[u8]> {
    if let [b'N' | b'J', word @ ..] = term { Some(word) } else { None }
}

/// Whether `term` is a word of `subject:`, `cc:` or `bcc:`.
pub(crate) fn is_subject_or_copy(term: &str) -> bool {
    term.starts_with(['J', 'D', 'E'])
}

/// Returns the term of the documents whose dates without a zone are read in `time_zone`.
pub fn build_time_zone_term(time_zone: &TimeZone) -> Term {
    build_tagged_term("Z:", time_zone.get_name())
}

/// Returns the term of the documents with text that have the label `word`, whatever their words are.
pub fn build_labeled_term(word: &str) -> Term {
    build_tagged_term("G", word)
}

/// Returns the term of the labels of `name` that lie within the coarser `value`.
pub(crate) fn build_range_term(name: &str, value: &str) -> Term {
    build_tagged_term("R", &[name, ":", value].concat())
}

/// Whether `term` is one of the [terms of ranges](crate::list_range_terms).
pub fn is_range_term(term: &str) -> bool {
    // A label's name is never empty, and `R:` starts the term of a document's role.
    term.starts_with('R') && !term.starts_with("R:")
}

/// Whether `keyword` has a form that a word of a text can have.
pub fn can_be_word(keyword: &str) -> bool {
    !keyword.bytes().any(|byte| matches!(byte, b':' | b' '))
}

/// Whether the imported `word` has a form that only a label can have.
pub fn has_label_term(word: &str) -> bool {
    !can_be_word(word) && !is_internal(word.as_bytes())
}

/// Whether `term` is neither a label nor a word of the text.
pub fn is_internal(term: &[u8]) -> bool {
    term.first().is_some_and(u8::is_ascii_uppercase)
}

/// Whether `term` can be a word of a text or of a field, so that no other term of a record equals it.
pub fn is_valid_word(term: &str) -> bool {
    (1..=MAX_TERM_BYTES).contains(&term.len())
        && (!is_internal(term.as_bytes()) || term.starts_with(FIELD_TAGS) || term == WORD_BREAK)
        && !term.contains(":U")
}

/// Whether a prefix by itself can stand for `word`. A compound is found through its first word.
pub fn can_match_prefix(word: &[u8]) -> bool {
    word.iter().all(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii())
        || str::from_utf8(word)
            .is_ok_and(|word| word.trim_start_matches(FIELD_TAGS).starts_with(is_currency_symbol))
}

/// Whether `term` is of a field, a date or a warning, which an outdated document lacks.
pub(crate) fn is_extracted(term: &str) -> bool {
    term.starts_with(FIELD_TAGS)
        || [HAS_WARNING, HAS_OCR, HAS_SEVERAL_DATES, HAS_FOREIGN_DATES].contains(&term)
}

fn build_tagged_term(tag: &str, word: &str) -> Term {
    let mut term = Term::new(tag);
    term.push_str(&word[..word.floor_char_boundary(MAX_TERM_BYTES - tag.len())]);
    term
}
