//! Oblivious cross-tags (OXT) over ristretto255.
//!
//! The tag of a keyword `w` and a document `d` is `g^(x(w) * x(d))`. Posting `c` of `w` stores
//! `x(d) / z(w, c)`. For each posting of the s-term `s` and each x-term, the client sends
//! `g^(z(s, c) * x(w))`, and the server raises it to the stored value to get the tag.
//!
//! The client uses the precomputed basepoint table. The server multiplies in variable time,
//! compresses points in batches and drops a candidate at its first missing tag.

use anyhow::Result;
use curve25519_dalek::{RistrettoPoint, Scalar};
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use super::symmetric::{EncryptedLists, Purpose, Tag, TagSet, derive_key, truncate_to_tag};
use super::{Engine, Results};
use crate::dataset::Dataset;

/// Building costs one group operation a pair, so only the keywords of this many queries of each mix
/// get tags. The smaller tag set can only make searches faster.
const QUERY_LIMIT: usize = 500;
const BUILD_BATCH_LENGTH: usize = 1024;

pub struct OxtEngine {
    lists: EncryptedLists,
    blinded_postings: HashMap<[u8; 16], Vec<Scalar>>,
    tag_set: TagSet,
    pair_count: usize,
}

impl OxtEngine {
    pub fn build(dataset: &Dataset) -> Self {
        let lists = EncryptedLists::build(dataset);
        let (mut s_terms, mut x_terms) = (HashSet::default(), HashSet::default());
        for query in dataset.mixes.iter().flat_map(|mix| mix.queries.iter().take(QUERY_LIMIT)) {
            let (s_term, other_terms) = lists.select_s_term(&query.keywords);
            s_terms.insert(s_term);
            x_terms.extend(other_terms);
        }
        let document_scalars: Vec<_> =
            dataset.ids.par_iter().map(|id| derive_scalar(Purpose::Ids, id)).collect();
        let get_scalar = |number: &u32| document_scalars[*number as usize];
        let blinded_postings = s_terms.par_iter().map(|&keyword| {
            let numbers = &dataset.postings[keyword];
            let mut scalars = derive_blinding_factors(keyword, numbers.len());
            Scalar::invert_batch_alloc(&mut scalars);
            scalars
                .iter_mut()
                .zip(numbers)
                .for_each(|(scalar, number)| *scalar *= get_scalar(number));
            (derive_key(Purpose::Label, keyword.as_bytes()), scalars)
        });
        let tags = x_terms.par_iter().flat_map(|&keyword| {
            let keyword_scalar = derive_scalar(Purpose::CrossTags, keyword.as_bytes());
            dataset.postings[keyword].par_chunks(BUILD_BATCH_LENGTH).flat_map_iter(move |numbers| {
                compress_to_tags(
                    numbers.iter().map(|number| {
                        RistrettoPoint::mul_base(&(keyword_scalar * get_scalar(number)))
                    }),
                )
            })
        });
        let (blinded_postings, tag_set) =
            (blinded_postings.collect(), TagSet::build(tags.collect()));
        Self { lists, blinded_postings, tag_set, pair_count: dataset.count_pairs() }
    }
}

impl Engine for OxtEngine {
    fn run_search(
        &mut self,
        keywords: &[&str],
        limit: usize,
        results: &mut Results,
    ) -> Result<usize> {
        let (s_term, x_terms) = self.lists.select_s_term(keywords);
        let blinded = &self.blinded_postings[&derive_key(Purpose::Label, s_term.as_bytes())];
        let token_count = if x_terms.is_empty() { 0 } else { blinded.len() };
        let blinding_factors = derive_blinding_factors(s_term, token_count);
        let mut positions: Vec<u32> = (0..blinded.len() as u32).collect();
        for x_term in x_terms {
            let keyword_scalar = derive_scalar(Purpose::CrossTags, x_term.as_bytes());
            let client_tokens: Vec<_> = blinding_factors
                .iter()
                .map(|factor| RistrettoPoint::mul_base(&(factor * keyword_scalar)))
                .collect();
            let tags = compress_to_tags(positions.iter().map(|&position| {
                let (scalar, token) =
                    (&blinded[position as usize], &client_tokens[position as usize]);
                RistrettoPoint::vartime_double_scalar_mul_basepoint(scalar, token, &Scalar::ZERO)
            }));
            self.tag_set.retain_present(&mut positions, &tags);
        }
        let numbers = self.lists.decrypt_list(s_term);
        let matches: Vec<_> =
            positions.into_iter().map(|position| numbers[position as usize]).collect();
        self.lists.append_ids(&matches, limit, &mut results.ids);
        Ok(matches.len())
    }

    fn count_bytes(&self) -> usize {
        self.lists.count_bytes() + self.pair_count * (size_of::<Scalar>() + TagSet::BYTES_PER_TAG)
    }

    fn get_query_limit(&self) -> usize {
        QUERY_LIMIT
    }
}

fn derive_scalar(purpose: Purpose, input: &[u8]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&derive_key(purpose, input))
}

fn derive_blinding_factors(keyword: &str, count: usize) -> Vec<Scalar> {
    let inputs = (0..count).map(|position| [&position.to_le_bytes(), keyword.as_bytes()].concat());
    inputs.map(|input| derive_scalar(Purpose::Blinding, &input)).collect()
}

fn compress_to_tags(points: impl Iterator<Item = RistrettoPoint>) -> Vec<Tag> {
    let encodings = RistrettoPoint::double_and_compress_batch(&points.collect::<Vec<_>>());
    encodings.iter().map(|encoding| truncate_to_tag(&encoding.as_bytes()[1..])).collect()
}
