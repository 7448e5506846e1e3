//! Builds the text lists of a segment.

mod encoder;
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
    let (mut encoders, expansions) = {
        let has_positions = Vec::from_iter(word_positions.iter().map(|list| list.count > 0));
        let phrases = phrases::Phrases {
            ciphers,
            directory: &directory,
            tokens: &tokens,
            min_common_count: min_common_phrase_count,
        };
        rayon::join(
            || phrases.encode_lists(word_positions),
            || prefixes::encode_expansions(ciphers, &tokens.words, &has_positions),
        )
    };
    drop(tokens);
    encoders.extend([prefix_lists, expansions]);
    let store = TextStore::new(encoders, &mut directory);
    (postcard::to_stdvec(&directory).expect("a directory is serializable"), store)
}
