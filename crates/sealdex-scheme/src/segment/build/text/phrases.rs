//! Lists the positions of each word, each pair of adjacent words, and each phrase that extends a
//! common one by a word. No phrase of a query then needs the positions of a common pair.

use foldhash::HashMap;
use rayon::prelude::*;
use smallvec::SmallVec;

use super::encoder::{ListEncoder, PostingBuffer};
use super::tokens::{Side, Tokens};
use crate::segment::text::copies::COPY_NAMES;
use crate::segment::text::dictionary::{ListKind, MAX_PHRASE_WORDS, TextCiphers, digest_name};
use crate::segment::text::directory::TextDirectory;
use crate::segment::text::postings::Posting;

/// The neighbors of this many postings are loaded together, so that their cache misses overlap.
const BATCH_POSTINGS: usize = 64;

pub(super) struct Phrases<'a> {
    pub ciphers: &'a TextCiphers,
    pub directory: &'a TextDirectory,
    pub tokens: &'a Tokens<'a>,
    pub min_common_count: u32,
    /// The words with lists of distances, whose positions have no copies.
    pub common_words: &'a [usize],
}

impl Phrases<'_> {
    /// Encodes all lists, given the positions of each word.
    pub fn encode_lists(&self, word_positions: Vec<PostingBuffer>) -> Vec<ListEncoder> {
        // Common words have low numbers, so the threads take the longest lists first.
        let words = (0..).zip(word_positions).filter(|(_, postings)| postings.count > 0);
        let encoders =
            words.par_bridge().fold(ListEncoder::default, |mut encoder, (word, postings)| {
                self.encode_phrase(&[word], postings, &mut encoder);
                encoder
            });
        encoders.collect()
    }

    /// Encodes the lists of `phrase` and of its extensions. A phrase that extends two common ones
    /// is encoded twice.
    fn encode_phrase(&self, phrase: &[u32], postings: PostingBuffer, encoder: &mut ListEncoder) {
        let Self { ciphers, directory, tokens, .. } = *self;
        let words = phrase.iter().map(|&word| tokens.words[word as usize]);
        let words = SmallVec::<[_; MAX_PHRASE_WORDS]>::from_iter(words);
        let digest = digest_name(&ciphers.keys, ListKind::Positions, &words);
        let position_count = directory.count_positions();
        if matches!(*phrase, [word] if !self.common_words.contains(&(word as usize))) {
            let digests = COPY_NAMES.map(|name| ciphers.digest_copy(words[0], name));
            encoder.add_copies(ciphers, digest, &digests, &postings, position_count, 1);
        } else {
            encoder.add_postings(ciphers, digest, &postings, position_count, words.len());
        }
        let is_common = words.len() > 1 && postings.count >= self.min_common_count;
        if is_common {
            encoder.common_phrases.push(digest.0);
            let digest = digest_name(&ciphers.keys, ListKind::Documents, &words);
            let documents = self.list_documents(&postings);
            encoder.add_postings(ciphers, digest, &documents, directory.document_count, 0);
        }
        let sides: &[_] = match words.len() {
            1 => &[Side::Right],
            ..MAX_PHRASE_WORDS if is_common => &[Side::Left, Side::Right],
            _ => &[],
        };
        for &side in sides {
            for (word, postings) in self.extend_phrase(&postings, words.len(), side) {
                let mut extended = SmallVec::<[_; MAX_PHRASE_WORDS]>::from_slice(phrase);
                extended.insert(if let Side::Left = side { 0 } else { phrase.len() }, word);
                self.encode_phrase(&extended, postings, encoder);
            }
        }
    }

    fn list_documents(&self, postings: &PostingBuffer) -> PostingBuffer {
        let mut documents = PostingBuffer::default();
        let mut part_index = 0;
        for posting in postings.iter_postings() {
            part_index = self.directory.find_part(posting.value, part_index);
            documents.add_document(self.directory.part_ordinals[part_index]);
        }
        documents
    }

    /// Returns for each word on one `side` of `postings` the positions of the extended phrase.
    fn extend_phrase(
        &self,
        postings: &PostingBuffer,
        word_count: usize,
        side: Side,
    ) -> HashMap<u32, PostingBuffer> {
        let locate_neighbor = |posting: &Posting| match side {
            Side::Left => posting.value.wrapping_sub(1),
            Side::Right => {
                let shapes = posting.shapes[..word_count].iter();
                posting.value + shapes.map(|shape| shape.count_tokens()).sum::<u32>()
            }
        };
        let mut lists = HashMap::<u32, PostingBuffer>::default();
        // A joined word inside another occurrence of itself is out of order. That needs words that
        // are cut at their limit.
        let mut unordered = HashMap::<u32, Vec<Posting>>::default();
        let mut postings = postings.iter_postings().peekable();
        let mut batch = Vec::new();
        while postings.peek().is_some() {
            let next = postings.by_ref().take(BATCH_POSTINGS);
            batch.extend(next.map(|posting| (posting, locate_neighbor(&posting), 0)));
            for (_, position, token) in &mut batch {
                *token = self.tokens.get_token(*position);
            }
            for (posting, position, token) in batch.drain(..) {
                self.tokens.visit_words(position, token, side, |word, shape| {
                    let mut extended = posting;
                    extended.shapes[word_count] = shape;
                    if let Side::Left = side {
                        extended.shapes[..=word_count].rotate_right(1);
                        extended.value -= shape.count_tokens();
                    }
                    if !lists.entry(word).or_default().try_add_posting(extended) {
                        unordered.entry(word).or_default().push(extended);
                    }
                });
            }
        }
        for (word, postings) in unordered {
            lists.entry(word).or_default().merge_postings(postings);
        }
        lists
    }
}
