//! Builds the text lists of a segment.

mod distances;
mod encoder;
mod inline_lists;
mod phrases;
mod prefixes;
mod store;
mod tokens;

pub(super) use self::store::TextStore;
use self::tokens::Tokens;
use super::source::SegmentSource;
use crate::segment::text::dictionary::TextCiphers;
use crate::segment::text::directory::TextDirectory;

/// Returns the encoded directory and the lists of `source`.
pub(super) fn build_text_lists(
    ciphers: &TextCiphers,
    source: &impl SegmentSource,
    min_common_phrase_count: u32,
) -> (Vec<u8>, TextStore) {
    let document_count = source.document_count();
    let mut directory = TextDirectory { document_count, ..TextDirectory::default() };
    let (tokens, document_words) = Tokens::new(source, &mut directory);
    let (word_positions, prefix_lists) = rayon::join(
        || tokens.invert_words(),
        || prefixes::encode_prefixes(ciphers, &directory, &tokens.words, document_words),
    );
    let (mut encoders, other_lists) = {
        let common_words = distances::select_words(
            &directory,
            &tokens.words,
            &word_positions,
            min_common_phrase_count,
        );
        let has_positions = Vec::from_iter(word_positions.iter().map(|list| list.count > 0));
        let phrases = phrases::Phrases {
            ciphers,
            directory: &directory,
            tokens: &tokens,
            min_common_count: min_common_phrase_count,
            common_words: &common_words,
        };
        // The serial tasks start first, and the other threads take the phrases.
        let (other_lists, encoders) = rayon::join(
            || {
                [
                    distances::encode_distances(ciphers, &directory, &tokens, &common_words),
                    prefixes::encode_expansions(ciphers, &tokens.words, &has_positions),
                ]
            },
            || phrases.encode_lists(word_positions),
        );
        (encoders, other_lists)
    };
    drop(tokens);
    encoders.extend(other_lists.into_iter().chain([prefix_lists]));
    let store = TextStore::new(encoders, &mut directory);
    (postcard::to_stdvec(&directory).expect("a directory is serializable"), store)
}
