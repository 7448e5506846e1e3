//! The parts that BXT, BDXT and OXT share. Keys are fixed: this code is for timing only.

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use foldhash::HashMap;
use rayon::prelude::*;

use crate::dataset::{Dataset, PaddedId};

/// A 96-bit cross-tag.
pub type Tag = [u32; 3];

const TAGS_PER_BUCKET: usize = 4;

#[derive(Clone, Copy)]
pub enum Purpose {
    Label,
    Postings,
    CrossTags,
    Blinding,
    Ids,
}

/// AES-128 as a pseudorandom function of integers, evaluated in batches.
pub struct Prf(Aes128Enc);

/// Encrypted posting lists by label, the encrypted ID table, and the client's keyword counts.
pub struct EncryptedLists {
    lists: HashMap<[u8; 16], Vec<u8>>,
    encrypted_ids: Vec<PaddedId>,
    id_prf: Prf,
    keyword_counts: HashMap<&'static str, usize>,
}

/// Sorted tags, with the offset of each equal range of their first word.
pub struct TagSet {
    tags: Vec<Tag>,
    bucket_offsets: Vec<u32>,
}

pub fn derive_key<const LENGTH: usize>(purpose: Purpose, input: &[u8]) -> [u8; LENGTH] {
    let mut key = [0; LENGTH];
    blake3::Hasher::new_keyed(&[purpose as u8; 32]).update(input).finalize_xof().fill(&mut key);
    key
}

/// Takes the first 96 bits of `bytes`.
pub fn truncate_to_tag(bytes: &[u8]) -> Tag {
    std::array::from_fn(|index| u32::from_le_bytes(bytes.as_chunks().0[index]))
}

impl Prf {
    pub fn new(purpose: Purpose, keyword: &str) -> Self {
        Self(Aes128Enc::new(&derive_key(purpose, keyword.as_bytes()).into()))
    }

    pub fn evaluate_inputs(&self, inputs: impl Iterator<Item = u32>) -> Vec<Block> {
        let mut blocks: Vec<Block> =
            inputs.map(|input| u128::from(input).to_le_bytes().into()).collect();
        self.0.encrypt_blocks(&mut blocks);
        blocks
    }

    fn apply_keystream(&self, bytes: &mut [u8]) {
        xor_blocks(bytes, &self.evaluate_inputs(0..bytes.len().div_ceil(16) as u32));
    }

    /// Encrypts or decrypts the `ids` of the documents `numbers`.
    fn mask_ids(&self, ids: &mut [PaddedId], numbers: impl Iterator<Item = u32>) {
        let masks = self.evaluate_inputs(numbers.flat_map(|number| [2 * number, 2 * number + 1]));
        ids.iter_mut().zip(masks.chunks_exact(2)).for_each(|(id, mask)| xor_blocks(id, mask));
    }
}

impl EncryptedLists {
    pub fn build(dataset: &Dataset) -> Self {
        let lists = dataset.postings.par_iter().map(|(keyword, numbers)| {
            let mut bytes: Vec<u8> =
                numbers.iter().flat_map(|number| number.to_le_bytes()).collect();
            Prf::new(Purpose::Postings, keyword).apply_keystream(&mut bytes);
            (derive_key(Purpose::Label, keyword.as_bytes()), bytes)
        });
        let (id_prf, mut encrypted_ids) = (Prf::new(Purpose::Ids, ""), dataset.ids.clone());
        id_prf.mask_ids(&mut encrypted_ids, 0..dataset.ids.len() as u32);
        let counts = dataset.postings.iter().map(|(&keyword, numbers)| (keyword, numbers.len()));
        Self { lists: lists.collect(), encrypted_ids, id_prf, keyword_counts: counts.collect() }
    }

    /// Returns the rarest keyword, and the others from rare to common.
    pub fn select_s_term<'a>(&self, keywords: &[&'a str]) -> (&'a str, Vec<&'a str>) {
        let mut sorted = keywords.to_vec();
        sorted.sort_by_cached_key(|&keyword| self.keyword_counts.get(keyword).copied());
        (sorted.remove(0), sorted)
    }

    pub fn decrypt_list(&self, keyword: &str) -> Vec<u32> {
        let list = self.lists.get(&derive_key(Purpose::Label, keyword.as_bytes()));
        let mut bytes = list.cloned().unwrap_or_default();
        Prf::new(Purpose::Postings, keyword).apply_keystream(&mut bytes);
        bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word)).collect()
    }

    /// Decrypts the IDs of the first `limit` of `numbers` and appends them to `ids`.
    pub fn append_ids(&self, numbers: &[u32], limit: usize, ids: &mut Vec<PaddedId>) {
        let (first_index, numbers) = (ids.len(), numbers.iter().copied().take(limit));
        ids.extend(numbers.clone().map(|number| self.encrypted_ids[number as usize]));
        self.id_prf.mask_ids(&mut ids[first_index..], numbers);
    }

    pub fn count_bytes(&self) -> usize {
        let list_bytes = self.lists.iter().map(|(label, list)| label.len() + list.len());
        list_bytes.sum::<usize>() + size_of_val(&self.encrypted_ids[..])
    }
}

impl TagSet {
    pub const BYTES_PER_TAG: usize = size_of::<Tag>() + size_of::<u32>() / TAGS_PER_BUCKET;

    pub fn build(mut tags: Vec<Tag>) -> Self {
        tags.par_sort_unstable();
        let bucket_count = tags.len() / TAGS_PER_BUCKET + 1;
        let mut bucket_offsets = Vec::with_capacity(bucket_count + 1);
        for (offset, tag) in (0..).zip(&tags) {
            bucket_offsets.resize(get_bucket(tag, bucket_count) + 1, offset);
        }
        bucket_offsets.resize(bucket_count + 1, tags.len() as u32);
        Self { tags, bucket_offsets }
    }

    /// Keeps each of `items` whose entry in `tags` is in the set.
    pub fn retain_present(&self, items: &mut Vec<u32>, tags: &[Tag]) {
        let mut is_present = Vec::with_capacity(tags.len());
        let mut buckets = Vec::new();
        // Separate passes without data-dependent branches let the cache misses of a chunk overlap.
        for chunk in tags.chunks(256) {
            buckets.extend(chunk.iter().map(|tag| {
                let bucket = get_bucket(tag, self.bucket_offsets.len() - 1);
                self.bucket_offsets[bucket] as usize..self.bucket_offsets[bucket + 1] as usize
            }));
            for index in buckets.iter().flat_map(|bucket| [bucket.start, bucket.end]) {
                std::hint::black_box(self.tags.get(index).map(|tag| tag[0]));
            }
            is_present.extend(
                buckets.drain(..).zip(chunk).map(|(bucket, tag)| self.tags[bucket].contains(tag)),
            );
        }
        let mut flags = is_present.into_iter();
        items.retain(|_| flags.next() == Some(true));
    }
}

fn get_bucket(tag: &Tag, bucket_count: usize) -> usize {
    ((u64::from(tag[0]) * bucket_count as u64) >> 32) as usize
}

fn xor_blocks(bytes: &mut [u8], blocks: &[Block]) {
    bytes.iter_mut().zip(Block::slice_as_flattened(blocks)).for_each(|(byte, mask)| *byte ^= mask);
}
