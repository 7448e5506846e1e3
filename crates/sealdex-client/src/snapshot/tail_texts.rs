//! The latest texts of the tail, in the order of their hashes, with the codes that rank them.

use std::sync::OnceLock;

use rpds::RedBlackTreeMapSync;
use sealdex_scheme::keys::DocumentHash;
use sealdex_scheme::ranking::TextCodes;

use crate::record::Record;

/// A clone takes constant time, so a search reads it after it has released the snapshot.
#[derive(Clone, Default)]
pub(crate) struct TailTexts(RedBlackTreeMapSync<DocumentHash, TailText>);

pub(crate) struct TailText {
    log_index: u64,
    /// Upgraded to the current format.
    pub record: Record,
    /// Computed by the first ranked search that needs them.
    codes: OnceLock<TextCodes>,
}

impl TailText {
    pub fn get_codes(&self) -> &TextCodes {
        self.codes.get_or_init(|| {
            let text = self.record.get_words_and_stream();
            text.map(|(words, stream)| TextCodes::new(words, stream)).unwrap_or_default()
        })
    }
}

impl TailTexts {
    /// Records that the update at `log_index` wrote the upgraded `record`, or deleted the document.
    pub(super) fn apply_write(
        &mut self,
        log_index: u64,
        hash: DocumentHash,
        record: Option<&Record>,
    ) {
        match record.filter(|record| record.get_words_and_stream().is_some()) {
            Some(record) => {
                let text = TailText { log_index, record: record.clone(), codes: OnceLock::new() };
                self.0.insert_mut(hash, text);
            }
            None if self.0.contains_key(&hash) => _ = self.0.remove_mut(&hash),
            None => {}
        }
    }

    /// Removes the texts that were written up to `sealed_index`, and returns the previous value.
    pub(super) fn remove_sealed(&mut self, sealed_index: u64) -> Self {
        let previous = std::mem::take(self);
        for (&hash, text) in previous.0.iter().filter(|(_, text)| text.log_index > sealed_index) {
            self.apply_write(text.log_index, hash, Some(&text.record));
        }
        previous
    }

    pub fn find_text(&self, hash: DocumentHash) -> Option<&TailText> {
        self.0.get(&hash)
    }

    /// Iterates in ascending order of the hashes.
    pub fn iter_texts(&self) -> impl Iterator<Item = (DocumentHash, &TailText)> {
        self.0.iter().map(|(&hash, text)| (hash, text))
    }
}
