//! Builds the text lists of a segment.

mod distances;
mod encoder;
mod groups;
mod inversion;
mod phrases;
mod placement;
mod prefixes;
mod spill;
mod store;
mod tokens;
mod words;
mod writer;

use self::phrases::Phrases;
use self::spill::Spill;
pub use self::spill::SpillOptions;
pub(super) use self::store::TextStore;
use self::tokens::Tokens;
use self::words::Words;
use self::writer::ListCollector;
use super::inverted_index::InvertedIndex;
use super::source::SegmentSource;
use crate::segment::text::dictionary::Dictionary;
use crate::segment::text::directory::TextDirectory;
use crate::segment::text::names::TextCiphers;

/// A common phrase has at least one of this many tokens. So the lists of their extensions take the
/// same share of every large segment, and a count reads as much of a collection however it is divided.
const TOKENS_PER_COMMON_PHRASE: u32 = 4096;

/// Returns the encoded directory and the lists of `source`.
pub(super) fn build_text_lists(
    ciphers: &TextCiphers,
    source: &impl SegmentSource,
    index: &InvertedIndex,
    min_common_phrase_count: u32,
    spill_options: Option<SpillOptions>,
) -> (Vec<u8>, TextStore) {
    let (document_count, vocabulary) = (source.document_count(), index.vocabulary);
    let mut directory = TextDirectory { document_count, ..TextDirectory::default() };
    let tokens = Tokens::new(source, vocabulary, &mut directory);
    let irregular_records = tokens.invert_irregular_tokens();
    let words = &Words::new(ciphers, vocabulary, &tokens, &irregular_records);
    let min_common_count =
        min_common_phrase_count.max(directory.count_positions() / TOKENS_PER_COMMON_PHRASE);
    let common_words = &distances::select_words(&directory, words, min_common_count);

    // The lists that need the most temporary memory come first, while few others exist.
    let word_count = words.token_counts.iter().filter(|&&count| count > 0).count();
    let mut collector = ListCollector::new(
        directory.count_positions(),
        word_count,
        Spill::new(&ciphers.keys, spill_options),
    );
    prefixes::encode_prefixes(&collector, source, index, words);
    distances::encode_distances(&collector, &directory, words, &tokens, common_words);
    Phrases {
        collector: &collector,
        directory: &directory,
        words,
        tokens: &tokens,
        min_common_count,
        common_words,
    }
    .encode_lists(&irregular_records);
    drop((tokens, irregular_records));

    directory.common_phrases = collector.list_common_phrases();
    encode_directory(directory, collector, Some(words))
}

/// Like [`build_text_lists`], without any list. The directory has only the documents' dates.
pub(super) fn build_date_directory(
    ciphers: &TextCiphers,
    source: &impl SegmentSource,
) -> (Vec<u8>, TextStore) {
    let document_count = source.document_count();
    let mut directory = TextDirectory { document_count, ..TextDirectory::default() };
    for ordinal in 0..document_count {
        let Some(text) = source.get_text(ordinal) else { continue };
        for (dates, days) in directory.dates.iter_mut().zip([text.own_days, text.file_days]) {
            dates.extend(days.into_iter().map(|day| (day, ordinal)));
        }
    }
    for dates in &mut directory.dates {
        dates.sort_unstable();
        dates.dedup();
    }
    encode_directory(directory, ListCollector::new(0, 0, Spill::new(&ciphers.keys, None)), None)
}

fn encode_directory(
    directory: TextDirectory,
    collector: ListCollector,
    words: Option<&Words>,
) -> (Vec<u8>, TextStore) {
    let store = TextStore::new(collector);
    let dictionary = Dictionary {
        shape: store.get_shape(),
        numbered_words: words.map(Words::list_numbered_words).unwrap_or_default(),
        stash: store.create_stash(),
    };
    (postcard::to_stdvec(&(directory, dictionary)).expect("a directory is serializable"), store)
}
