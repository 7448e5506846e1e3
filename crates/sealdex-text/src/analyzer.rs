//! Turns a document's text into its index terms and its token stream.
//!
//! | Text | Is found by |
//! |---|---|
//! | `Nestlé`, `Łódź`, `Straße`, `İzmir`, `ﬁling`, `Acme™` | `nestle`, `lodz`, `strasse`, `izmir`, `filing`, `acme` |
//! | `O’Brien’s`, `bob@acme.com` | `o'brien`, `brien`, `acme.com`, `bob` |
//! | `U.S.C.`, `U. S. C.` or `USC` | any of these spellings |
//! | `U.S.`, `U. S.` | `US` or `U.S.`; but `U.S.` does not find `us` |
//! | `$500`, `$ 500.00`, `5 %`, `20 €` | `$500`, `5%`, `€20`, or the bare number. `$500` does not find `500` or `$500,000`, nor `5%` `2.5%` or `5.0%` |
//! | `§1983` | `1983` or `§1983`: other symbols are punctuation |
//! | `mis-`, a line end, `statement` | `misstatement`, `mis-statement`; a proximity counts it as one word. A soft hyphen reads alike if the text uses it as a hyphen, as in `30-day`; otherwise only the whole word matches: with or without the hyphen |
//! | `damages² and` | `"damages and"`, `"damages² and"` |
//! | `client:acme` | `"client acme"`; text cannot assign a label |
//!
//! In the `keywords`, `any_of` and `exclude` fields of the API, a string is one label or one word,
//! with no operators. Words that are joined by one of `- ' . _ & / @`, or by a comma between
//! digits, count as one word there: `non-compete` finds `non‑compete`, but not `non compete`.
//! `force majeure`, `12(b)(6)`, `2A:14-1` or `4Q:2001` also matches the phrase, but a label such as
//! `matter no:1042` or `10k:2019` does not.

use std::ops::Range;

use crate::PART_SEPARATOR;
use crate::address::list_addresses;
use crate::compound::{is_word_or_compound, visit_broken_compounds, visit_compounds};
use crate::fold::{
    Rules, fold_for_tokenizer, fold_soft_hyphenated_words, fold_words, is_unspaced,
    locate_soft_hyphens,
};
use crate::joined_words::{list_joined_words, spell_soft_hyphens};
use crate::limits::{MAX_FIELD_WORDS, MAX_STREAM_BYTES, MAX_TERM_BYTES};
use crate::stream::{Symbol, iter_symbols};
use crate::term::{Field, WORD_BREAK, has_label_term};
use crate::tokenizer::{SpanReader, Token, join_group};
use crate::word_set::WordSet;

/// Version of the analyzer and its Unicode data. It changes whenever a text would give other terms.
pub const ANALYZER_VERSION: u8 = 5;

/// The words and the token stream of one document, as its parts are added.
pub struct Analyzer {
    words: WordSet,
    stream: Vec<u8>,
    max_words: usize,
    remaining_word_bytes: usize,
    max_stream_bytes: usize,
    has_skipped_words: bool,
    version: u8,
}

impl Default for Analyzer {
    fn default() -> Self {
        Self::with_limits(usize::MAX, usize::MAX)
    }
}

impl Analyzer {
    /// Skips new words of the text after `max_words` distinct ones, or `max_word_bytes` of them.
    pub fn with_limits(max_words: usize, max_word_bytes: usize) -> Self {
        Self {
            words: WordSet::default(),
            stream: Vec::new(),
            max_words,
            remaining_word_bytes: max_word_bytes,
            max_stream_bytes: MAX_STREAM_BYTES,
            has_skipped_words: false,
            version: ANALYZER_VERSION,
        }
    }

    /// Derives no term that came after `version`. An earlier backup lacks the terms of its texts,
    /// on which its holds depend.
    pub fn with_version(self, version: u8) -> Self {
        Self { version, ..self }
    }

    /// Adds `text` to `field`. No phrase spans two calls or a [`PART_SEPARATOR`].
    pub fn add_text(&mut self, field: Field, text: &str) {
        self.words.reserve((text.len() / 10).min(2048));
        self.stream.reserve((text.len() / 3).min(1 << 16));
        for part in text.strip_suffix(PART_SEPARATOR).unwrap_or(text).split(PART_SEPARATOR) {
            let mut folded = fold_for_tokenizer(part, self.get_rules());
            let has_compounds = field == Field::Text && self.get_rules() == Rules::Current;
            let hyphen_offsets =
                if has_compounds { locate_soft_hyphens(part, &folded) } else { Vec::new() };
            self.add_tokens(field, &folded, &hyphen_offsets);
            self.append_symbol(Symbol::PartEnd);
            folded.make_ascii_lowercase();
            self.add_compounds(field, &folded);
            if has_compounds {
                // Any soft hyphen may be the hyphen of a compound, even if it splits no token.
                for word in fold_soft_hyphenated_words(part) {
                    visit_broken_compounds(&word, |compound| _ = self.insert_word(compound));
                }
            }
        }
    }

    /// Adds the file `name`, as text and as a field, and the mailboxes `from` and `to`. They have a
    /// limit of their own, so that a text at its limit does not displace them.
    pub fn add_file_fields(&mut self, name: &str, from: &[String], to: &[String]) {
        self.max_words = self.max_words.saturating_add(MAX_FIELD_WORDS);
        self.remaining_word_bytes = usize::MAX;
        self.max_stream_bytes = usize::MAX;
        self.add_text(Field::Text, name);
        self.add_text(Field::Name, name);
        from.iter().for_each(|mailbox| self.add_text(Field::From, mailbox));
        to.iter().for_each(|mailbox| self.add_text(Field::To, mailbox));
    }

    /// Adds the values of `subject:`, `cc:` and `bcc:`, after [`Self::add_file_fields`]. They came
    /// with version 5.
    pub fn add_mail_fields(&mut self, subjects: &[String], cc: &[String], bcc: &[String]) {
        if self.version >= 5 {
            self.max_words = self.max_words.saturating_add(MAX_FIELD_WORDS);
            for (field, values) in [(Field::Subject, subjects), (Field::Cc, cc), (Field::Bcc, bcc)]
            {
                values.iter().for_each(|value| self.add_text(field, value));
            }
        }
    }

    /// Adds a normalized `keyword` whose position in the text is unknown. The limits do not apply.
    pub fn add_unordered_word(&mut self, keyword: &str) {
        // Out of its context, a compound could give terms that the text does not have.
        if self.contains_word(keyword) {
            return;
        }
        // A record has no searchable term for such a keyword, since that would be a label's.
        if has_label_term(keyword) {
            self.add_text(Field::Text, keyword);
            extract_words(keyword).iter().for_each(|word| self.words.insert_word(word));
            self.words.insert_word(keyword);
            return;
        }
        if keyword.bytes().all(|byte| byte.is_ascii_alphanumeric())
            || !is_word_or_compound(&fold_words(keyword))
        {
            self.words.insert_word(keyword);
            return;
        }
        extract_words(keyword).iter().for_each(|word| self.words.insert_word(word));
        // Without positions, only its own term finds a word of several unspaced characters.
        if keyword.contains(is_unspaced) {
            self.words.insert_word(keyword);
        }
    }

    /// Adds exactly `word`, which an analyzer has derived. The limits do not apply.
    pub fn add_stored_word(&mut self, word: &str) {
        self.words.insert_word(word);
    }

    /// Appends the `symbols` of another token stream, whose indexes refer to `words`.
    pub fn add_stored_symbols(&mut self, words: &[&str], symbols: impl Iterator<Item = Symbol>) {
        for symbol in symbols {
            let mut insert_word = |index: u32| self.insert_word(words[index as usize]);
            let symbol = match symbol {
                Symbol::Word(index) => insert_word(index).map_or(Symbol::PartEnd, Symbol::Word),
                Symbol::JoinedWord { word_index, token_count } => {
                    let Some(word_index) = insert_word(word_index) else { continue };
                    Symbol::JoinedWord { word_index, token_count }
                }
                Symbol::Gap | Symbol::PartEnd => symbol,
            };
            self.append_symbol(symbol);
        }
    }

    /// Whether `word` is one of the terms.
    pub fn contains_word(&self, word: &str) -> bool {
        self.words.contains_word(word)
    }

    /// Returns the distinct terms in the order by which the token stream numbers them.
    pub fn iter_words(&self) -> impl ExactSizeIterator<Item = &str> {
        self.words.iter_words()
    }

    /// Returns the token stream.
    pub fn get_stream(&self) -> &[u8] {
        &self.stream
    }

    /// Describes what the limits have left out, if anything.
    pub fn describe_omission(&self) -> Option<String> {
        if self.has_skipped_words {
            let word_count = self.words.count_words().min(self.max_words);
            return Some(format!("only the first {word_count} distinct words are indexed"));
        }
        (self.stream.len() >= self.max_stream_bytes).then(|| {
            let word_count = iter_symbols(&self.stream).count();
            format!("phrases are indexed only for about the first {word_count} words")
        })
    }

    fn get_rules(&self) -> Rules {
        if self.version >= 4 { Rules::Current } else { Rules::Previous }
    }

    fn add_compounds(&mut self, field: Field, folded: &str) {
        let rules = self.get_rules();
        let mut add_compound = |compound: &str| _ = self.insert_word(&field.build_term(compound));
        match field {
            Field::Text => {
                visit_compounds(folded, &mut add_compound);
                if rules == Rules::Current {
                    visit_broken_compounds(folded, add_compound);
                }
            }
            Field::From | Field::To | Field::Cc | Field::Bcc => {
                list_addresses(folded).iter().for_each(|address| add_compound(address));
            }
            Field::Name | Field::Subject => {}
        }
    }

    /// `hyphen_offsets` are those of the soft hyphens that `folded` has lost.
    fn add_tokens(&mut self, field: Field, folded: &str, hyphen_offsets: &[usize]) {
        let mut previous: Option<Token> = None;
        let rules = self.get_rules();
        let mut reader = SpanReader::new(folded, rules);
        loop {
            let add_word = |range| self.add_word(field, folded, range);
            if reader.read_plain_words(hyphen_offsets, add_word) {
                previous = None;
            }
            let Some((span, term)) = reader.read_span() else { break };
            // Amounts and abbreviations with spaces came with version 3.
            let term = term.as_deref().filter(|_| self.version >= 3);
            let mut words = list_joined_words(span, term, rules).into_iter().peekable();
            for (index, &token) in span.iter().enumerate() {
                while let Some((range, word)) = words.next_if(|(range, _)| range.start == index) {
                    // Only the text has proximities.
                    if field == Field::Text || word != WORD_BREAK {
                        self.add_joined_word(&field.build_term(&word), range.len() as u32);
                    }
                }
                if term.is_none()
                    && let Some(compound) = spell_soft_hyphens(folded, token, hyphen_offsets)
                {
                    let digit_count = token.count_footnote_digits() as u32;
                    if digit_count > 0 {
                        self.add_joined_word(&compound, 1 + digit_count);
                    }
                    self.add_joined_word(&compound, 1);
                }
                self.add_token(field, previous, token);
                // The unspaced characters around a footnote number may be in one word.
                if !token.is_superscript() {
                    previous = Some(token);
                }
            }
        }
    }

    fn add_joined_word(&mut self, word: &str, token_count: u32) {
        if let Some(word_index) = self.insert_word(word) {
            self.append_symbol(Symbol::JoinedWord { word_index, token_count });
        }
    }

    fn add_token(&mut self, field: Field, previous: Option<Token>, token: Token) {
        match previous.filter(|previous| previous.is_unspaced && token.is_unspaced) {
            Some(previous)
                if token.is_attached()
                    || token.is_wrapped() && self.get_rules() == Rules::Current =>
            {
                self.insert_word(&field.build_term(&join_group(&[previous, token])));
            }
            Some(_) => self.append_symbol(Symbol::Gap),
            None => {}
        }
        self.add_word(field, token.word, 0..token.word.len());
    }

    /// Gives the next position to the word `text[range]`.
    #[inline(always)]
    fn add_word(&mut self, field: Field, text: &str, range: Range<usize>) {
        let word_index = match field {
            Field::Text if range.len() <= MAX_TERM_BYTES => self.insert_range(text, range),
            _ => self.insert_word(&field.build_term(&text[range])),
        };
        self.append_symbol(word_index.map_or(Symbol::PartEnd, Symbol::Word));
    }

    fn insert_word(&mut self, word: &str) -> Option<u32> {
        self.insert_range(word, 0..word.len())
    }

    /// Returns the index of the term `text[range]`, unless it is new and exceeds a limit.
    #[inline(always)]
    fn insert_range(&mut self, text: &str, range: Range<usize>) -> Option<u32> {
        if let Some(word_index) = self.words.find_index(text, range.clone()) {
            return Some(word_index);
        }
        self.push_range(text, range)
    }

    fn push_range(&mut self, text: &str, range: Range<usize>) -> Option<u32> {
        if self.words.count_words() >= self.max_words || range.len() > self.remaining_word_bytes {
            self.has_skipped_words = true;
            return None;
        }
        self.remaining_word_bytes -= range.len();
        Some(self.words.push_word(text, range))
    }

    #[inline]
    fn append_symbol(&mut self, symbol: Symbol) {
        if self.stream.len() < self.max_stream_bytes {
            symbol.append_to(&mut self.stream);
        }
    }
}

/// Returns the distinct words of `text`, as index terms.
pub fn extract_words(text: &str) -> Vec<String> {
    let mut analyzer = Analyzer::default();
    analyzer.add_text(Field::Text, text);
    analyzer.iter_words().filter(|&word| word != WORD_BREAK).map(String::from).collect()
}
