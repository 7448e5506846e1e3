//! Where each gateway's last commands are in the chain.
//!
//! After any absence, this lets a gateway check that a state includes the commands that it has
//! acknowledged, although the digests of that time are no longer kept.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::head::ChainHead;
use crate::limits::MAX_AUTHORS;
use crate::proposal::Authenticator;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Authors {
    records: BTreeMap<u64, AuthorRecord>,
    /// No author that has left `records` had a later command.
    evicted_index: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct AuthorRecord {
    /// Up to this index, the chain equals the author's own.
    seen_index: u64,
    /// The head after each later command of the author.
    later_commands: VecDeque<ChainHead>,
}

impl Authors {
    pub fn record_command(&mut self, authenticator: &Authenticator, head: ChainHead) {
        let AuthorRecord { seen_index, later_commands } =
            self.records.entry(authenticator.author).or_default();
        *seen_index = authenticator.seen.index.max(*seen_index);
        later_commands.drain(..later_commands.partition_point(|head| head.index <= *seen_index));
        later_commands.push_back(head);
        if self.records.len() > MAX_AUTHORS {
            let last_indexes = self.records.iter().map(|(&author, record)| {
                (record.later_commands.back().map_or(0, |head| head.index), author)
            });
            let (index, author) = last_indexes.min().expect("there are records");
            self.records.remove(&author);
            self.evicted_index = index;
        }
    }

    pub fn get_last_command(&self, author: u64) -> Option<ChainHead> {
        self.records.get(&author)?.later_commands.back().copied()
    }

    /// Whether the chain certainly lacks the command of `author` that led to `head`.
    pub fn lacks_command(&self, author: u64, head: ChainHead) -> bool {
        head.index > self.evicted_index
            && self.records.get(&author).is_none_or(|record| {
                head.index > record.seen_index && !record.later_commands.contains(&head)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::Digest;

    fn create_head(index: u64, branch: u8) -> ChainHead {
        ChainHead { index, digest: Digest([branch; 32]) }
    }

    fn record_command(authors: &mut Authors, author: u64, seen_index: u64, index: u64) {
        let authenticator =
            Authenticator { author, seen: create_head(seen_index, 0), tag: Digest::default() };
        authors.record_command(&authenticator, create_head(index, 0));
    }

    #[test]
    fn command_of_another_branch_is_missing_until_its_author_is_evicted() {
        let mut authors = Authors::default();
        for (seen_index, index) in [(0, 1), (2, 3), (2, 5)] {
            record_command(&mut authors, 0, seen_index, index);
        }
        for index in [1, 3, 5] {
            assert!(!authors.lacks_command(0, create_head(index, 0)));
        }
        // The later command at index 5 was concurrent, so it proves nothing about index 3.
        assert!(authors.lacks_command(0, create_head(3, 1)));
        assert!(authors.lacks_command(1, create_head(3, 0)));

        (1..=MAX_AUTHORS as u64)
            .for_each(|author| record_command(&mut authors, author, 5, 5 + author));
        assert!(!authors.lacks_command(0, create_head(5, 0)));
        assert!(authors.lacks_command(0, create_head(6, 1)));
    }
}
