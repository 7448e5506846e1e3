//! Findex over its in-memory store, bulk loaded with one insertion for each keyword.
//!
//! Findex searches one keyword at a time, so the client fetches every list and intersects them.
//! The encoding packs fixed-length values into large words, with no framing for each value.

use std::collections::HashSet;
use std::convert::Infallible;
use std::hash::{Hash, Hasher};

use anyhow::Result;
use cosmian_crypto_core::Secret;
use cosmian_findex::{Findex, IndexADT, MemoryEncryptionLayer, Op};
use cosmian_sse_memories::{ADDRESS_LENGTH, Address, InMemory};
use futures::executor::block_on;

use super::{Engine, Results};
use crate::dataset::{Dataset, ID_LENGTH, pad_bytes};

const WORD_LENGTH: usize = 1024;
/// A word starts with a deletion flag and its number of values.
const HEADER_LENGTH: usize = 2;

type Word = [u8; WORD_LENGTH];
type Memory = MemoryEncryptionLayer<WORD_LENGTH, InMemory<Address<ADDRESS_LENGTH>, Word>>;

/// Stores external IDs if `VALUE_LENGTH` is [`ID_LENGTH`], and 4-byte document numbers otherwise.
pub struct FindexEngine<const VALUE_LENGTH: usize> {
    index: Findex<WORD_LENGTH, Value<VALUE_LENGTH>, Infallible, Memory>,
    word_count: usize,
}

#[derive(PartialEq, Eq)]
struct Value<const LENGTH: usize>([u8; LENGTH]);

/// Omits the length prefix that the derived implementation would also hash.
impl<const LENGTH: usize> Hash for Value<LENGTH> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write(&self.0);
    }
}

impl<const VALUE_LENGTH: usize> FindexEngine<VALUE_LENGTH> {
    const VALUES_PER_WORD: usize = (WORD_LENGTH - HEADER_LENGTH) / VALUE_LENGTH;

    pub fn build(dataset: &Dataset) -> Result<Self> {
        let memory =
            Memory::new(&Secret::from_unprotected_bytes(&mut [7; 32]), InMemory::default());
        let index = Findex::new(memory, Self::encode_values, Self::decode_values);
        let mut word_count = 0;
        for (&keyword, numbers) in &dataset.postings {
            let values = numbers.iter().map(|&number| match VALUE_LENGTH {
                ID_LENGTH => Value(pad_bytes(&dataset.ids[number as usize])),
                _ => Value(pad_bytes(&number.to_le_bytes())),
            });
            block_on(index.insert(keyword, values))?;
            word_count += 1 + numbers.len().div_ceil(Self::VALUES_PER_WORD);
        }
        Ok(Self { index, word_count })
    }

    fn encode_values(
        operation: Op,
        values: HashSet<Value<VALUE_LENGTH>>,
    ) -> Result<Vec<Word>, Infallible> {
        let values: Vec<_> = values.into_iter().map(|value| value.0).collect();
        let words = values.chunks(Self::VALUES_PER_WORD).map(|chunk| {
            let header = [u8::from(operation == Op::Delete), chunk.len() as u8];
            pad_bytes(&[&header, chunk.as_flattened()].concat())
        });
        Ok(words.collect())
    }

    fn decode_values(words: Vec<Word>) -> Result<HashSet<Value<VALUE_LENGTH>>, Infallible> {
        let mut values =
            HashSet::with_capacity(words.iter().map(|word| usize::from(word[1])).sum());
        for [is_deletion, value_count, payload @ ..] in &words {
            for &bytes in &payload.as_chunks().0[..usize::from(*value_count)] {
                match is_deletion {
                    0 => values.insert(Value(bytes)),
                    _ => values.remove(&Value(bytes)),
                };
            }
        }
        Ok(values)
    }
}

impl<const VALUE_LENGTH: usize> Engine for FindexEngine<VALUE_LENGTH> {
    fn run_search(
        &mut self,
        keywords: &[&str],
        limit: usize,
        results: &mut Results,
    ) -> Result<usize> {
        let sets = keywords.iter().map(|keyword| block_on(self.index.search(keyword)));
        let mut sets = sets.collect::<Result<Vec<_>, _>>()?;
        sets.sort_by_key(HashSet::len);
        let mut matches = sets.remove(0);
        matches.retain(|value| sets.iter().all(|set| set.contains(value)));
        for Value(bytes) in matches.iter().take(limit) {
            match VALUE_LENGTH {
                ID_LENGTH => results.ids.push(pad_bytes(bytes)),
                _ => results.numbers.push(u32::from_le_bytes(pad_bytes(bytes))),
            }
        }
        Ok(matches.len())
    }

    fn count_bytes(&self) -> usize {
        self.word_count * (ADDRESS_LENGTH + WORD_LENGTH)
    }
}
