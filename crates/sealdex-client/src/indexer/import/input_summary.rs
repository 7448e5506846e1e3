//! What an import records about its input, so that another one can tell that it is no retry.

use serde::{Deserialize, Serialize};

/// A hash of a sequence of documents.
pub(super) type Fingerprint = [u8; 16];

const PREFIX_COUNT: usize = 12;

/// The first two variants encode like the `Option<Fingerprint>` of earlier releases.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) enum InputSummary {
    #[default]
    Empty,
    FirstDocument(Fingerprint),
    Prefixes(Prefixes),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Prefixes {
    first_document: Fingerprint,
    document_count: u64,
    has_ended: bool,
    /// Of the first 4, 16, 64, ... documents, as far as they were read.
    hashes: [u32; PREFIX_COUNT],
}

fn get_prefix_length(index: usize) -> u64 {
    4 << (2 * index)
}

impl InputSummary {
    pub fn get_first_document(&self) -> Option<Fingerprint> {
        match self {
            Self::Empty => None,
            Self::FirstDocument(hash) | Self::Prefixes(Prefixes { first_document: hash, .. }) => {
                Some(*hash)
            }
        }
    }

    /// Whether both inputs can turn out to be equal.
    pub fn may_equal(&self, other: &Self) -> bool {
        let (Self::Prefixes(own), Self::Prefixes(other)) = (self, other) else {
            return self.get_first_document() == other.get_first_document();
        };
        let common_count = own.document_count.min(other.document_count);
        let mut indexes =
            (0..PREFIX_COUNT).filter(|&index| get_prefix_length(index) <= common_count);
        own.first_document == other.first_document
            && (!own.has_ended || own.document_count >= other.document_count)
            && (!other.has_ended || other.document_count >= own.document_count)
            && indexes.all(|index| own.hashes[index] == other.hashes[index])
    }
}

/// Computes the fingerprint and the summary of an input, however it is divided and published.
#[derive(Default)]
pub(super) struct InputHasher {
    hasher: blake3::Hasher,
    pub summary: InputSummary,
}

impl InputHasher {
    /// Adds the concatenated hashes of documents, which have 32 bytes each.
    pub fn add_hashes(&mut self, mut hashes: &[u8]) {
        if let (InputSummary::Empty, Some(&first_document)) = (self.summary, hashes.first_chunk()) {
            let (document_count, has_ended, hashes) = Default::default();
            self.summary = InputSummary::Prefixes(Prefixes {
                first_document,
                document_count,
                has_ended,
                hashes,
            });
        }
        let InputSummary::Prefixes(prefixes) = &mut self.summary else { return };
        let mut position = prefixes.document_count;
        prefixes.document_count += hashes.len() as u64 / 32;
        for (index, hash) in prefixes.hashes.iter_mut().enumerate() {
            let length = get_prefix_length(index);
            if (position + 1..=prefixes.document_count).contains(&length) {
                let (prefix_end, rest) = hashes.split_at((length - position) as usize * 32);
                let digest = self.hasher.update(prefix_end).finalize();
                *hash = u32::from_le_bytes(digest.as_bytes().as_chunks().0[0]);
                (hashes, position) = (rest, length);
            }
        }
        self.hasher.update(hashes);
    }

    /// Adds what identifies a request that changes more than documents.
    pub fn add_request(&mut self, request: &[u8]) {
        self.hasher.update(request);
    }

    /// Returns the fingerprint of the whole input.
    pub fn end_input(&mut self) -> Fingerprint {
        if let InputSummary::Prefixes(prefixes) = &mut self.summary {
            prefixes.has_ended = true;
        }
        *self.hasher.finalize().as_bytes().first_chunk().expect("32 bytes")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn summarize_input(documents: &[u8], part_length: usize, has_ended: bool) -> InputSummary {
        let mut hasher = InputHasher::default();
        for part in documents.chunks(part_length) {
            hasher.add_hashes(&Vec::from_iter(part.iter().flat_map(|&byte| [byte; 32])));
        }
        if has_ended {
            hasher.end_input();
        }
        hasher.summary
    }

    #[test]
    fn every_prefix_of_an_input_may_equal_it_and_other_inputs_do_not() {
        let documents = Vec::from_iter(0..70);
        let whole = summarize_input(&documents, 70, true);
        for (length, part_length) in (1..=70).flat_map(|a| [1, 3, 4, 17].map(|b| (a, b))) {
            let running = summarize_input(&documents[..length], part_length, false);
            assert!(whole.may_equal(&running) && running.may_equal(&whole));
            let ended = summarize_input(&documents[..length], part_length, true);
            assert_eq!([whole.may_equal(&ended), ended.may_equal(&whole)], [length == 70; 2]);
        }
        let edited = [&documents[..50], &[0; 14]].concat();
        assert!(!whole.may_equal(&summarize_input(&edited, 5, false)));
    }
}
