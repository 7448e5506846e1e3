//! The endless, deterministic sequence of updates: 45% adds, 10% replacements and 45% deletes.
//!
//! Documents form a queue: the imported ones in a scattered order, then the added ones. Adds append
//! to it, deletes remove its head, and replacements target its middle. So every update changes a
//! live document, the corpus keeps its size, and updates of one document are far apart.
//! The sequence numbers that would target the document of a held client have no update.

use super::{Corpus, Document, list_held_clients};

/// Updates `0..18` of a block alternate between add and delete; the last two are replacements.
const BLOCK_LENGTH: u64 = 20;
const ADDS_PER_BLOCK: u64 = 9;
/// A prime above every corpus size, so that multiplying by it permutes the document numbers.
const SCATTER_MULTIPLIER: u64 = 2_654_435_761;

/// One update of the sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Update {
    /// The number of the updated document.
    pub number: u32,
    /// The version that is put, or `None` for a delete.
    pub version: Option<u8>,
    /// The version that is replaced or deleted, or `None` for an add.
    pub previous_version: Option<u8>,
}

impl Corpus {
    /// Returns the update with the given sequence number, or `None` if its client is held.
    pub fn get_update(&self, sequence: u64) -> Option<Update> {
        let queue_length = u64::from(self.document_count);
        let (head, offset) = (sequence / BLOCK_LENGTH * ADDS_PER_BLOCK, sequence % BLOCK_LENGTH);
        let (position, previous_version, version) = if offset >= 2 * ADDS_PER_BLOCK {
            (head + queue_length / 2 + offset % 2, Some(0), Some(1))
        } else if offset % 2 == 0 {
            (head + queue_length + offset / 2, None, Some(0))
        } else {
            let position = head + offset / 2;
            let distance = position.checked_sub(queue_length / 2);
            let was_replaced = distance.is_some_and(|distance| distance % ADDS_PER_BLOCK < 2);
            (position, Some(u8::from(was_replaced)), None)
        };
        let is_imported = position < queue_length;
        let number =
            if is_imported { position * SCATTER_MULTIPLIER % queue_length } else { position };
        let client = self.get_client(number as u32);
        let is_held =
            sequence >= self.holds_start_sequence && list_held_clients().any(|held| held == client);
        (!is_held).then_some(Update { number: number as u32, version, previous_version })
    }

    /// A lower bound on the difference between the sequence numbers of one document's updates.
    pub fn get_update_spacing(&self) -> u64 {
        u64::from(self.document_count / 2)
    }

    /// Generates the document versions that update `sequence` removes or puts.
    pub fn generate_updated_versions(&self, sequence: u64) -> impl Iterator<Item = Document> {
        self.get_update(sequence).into_iter().flat_map(move |update| {
            let versions = update.previous_version.into_iter().chain(update.version);
            versions.map(move |version| self.generate_version(update.number, version))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn updates_have_the_stated_proportions_and_spacing_and_name_the_live_version() {
        for document_count in [1000, 1001, 4096] {
            let corpus = Corpus { holds_start_sequence: 20_000, ..Corpus::new(1, document_count) };
            let mut versions: HashMap<u32, u8> =
                (0..document_count).zip(std::iter::repeat(0)).collect();
            let mut last_sequences = HashMap::new();
            let (mut add_count, mut delete_count) = (0, 0);
            for sequence in 0..40_000 {
                if sequence == corpus.holds_start_sequence {
                    assert_eq!((add_count, delete_count), (9000, 9000));
                }
                let Some(update) = corpus.get_update(sequence) else { continue };
                let live_version = match update.version {
                    Some(version) => versions.insert(update.number, version),
                    None => versions.remove(&update.number),
                };
                assert_eq!(live_version, update.previous_version);
                assert_ne!(live_version, update.version);
                if let Some(last_sequence) = last_sequences.insert(update.number, sequence) {
                    assert!(sequence - last_sequence >= corpus.get_update_spacing());
                }
                add_count += u32::from(live_version.is_none());
                delete_count += u32::from(update.version.is_none());
            }
            assert!((17_700..17_850).contains(&add_count), "add_count = {add_count}");
        }
    }
}
