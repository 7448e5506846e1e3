//! A hash table of the common keywords' counts. Unlike those of a `HashMap`, its entries can be
//! prefetched (`journal/search-cpu.md`).

use sealdex_segment::format::blocks::prefetch_value;
use serde::{Deserialize, Serialize};

use super::ciphers::Keyword;

/// The count of an unused entry. A keyword in the table is in at least one document.
const UNUSED_COUNT: u32 = 0;

/// What a reader knows about a keyword.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Estimate {
    /// An upper bound.
    pub count: u32,
    /// 0 for the commonest keyword, and `u32::MAX` if `count` is not exact.
    pub rank: u32,
}

impl Estimate {
    #[inline]
    pub fn is_exact(self) -> bool {
        self.rank != u32::MAX
    }
}

/// Uses linear probing, and is at most half full. It is encoded as a sequence of its used entries.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Vec<(Keyword, Estimate)>", into = "Vec<(Keyword, Estimate)>")]
pub(super) struct ExactCounts(Vec<Entry>);

/// The alignment keeps an entry in one cache line.
#[repr(align(32))]
#[derive(Clone, Copy)]
struct Entry(Keyword, Estimate);

impl ExactCounts {
    pub fn count_keywords(&self) -> usize {
        self.0.len() / 2
    }

    #[inline]
    pub fn prefetch_count(&self, keyword: Keyword) {
        prefetch_value(&self.0[self.get_first_index(keyword)]);
    }

    #[inline]
    pub fn get_count(&self, keyword: Keyword) -> Option<Estimate> {
        Some(self.0[self.find_index(keyword)].1).filter(|exact| exact.count != UNUSED_COUNT)
    }

    /// A keyword is a secret, uniformly random digest, so it needs no further hash.
    #[inline]
    fn get_first_index(&self, keyword: Keyword) -> usize {
        (((keyword.0 >> 96) as u64 * self.0.len() as u64) >> 32) as usize
    }

    /// Returns the index of the entry of `keyword`, or of the unused entry that it would take.
    #[inline]
    fn find_index(&self, keyword: Keyword) -> usize {
        let mut index = self.get_first_index(keyword);
        while self.0[index].0 != keyword && self.0[index].1.count != UNUSED_COUNT {
            index = if index + 1 < self.0.len() { index + 1 } else { 0 };
        }
        index
    }
}

impl From<Vec<(Keyword, Estimate)>> for ExactCounts {
    fn from(counts: Vec<(Keyword, Estimate)>) -> Self {
        let unused = Entry(Keyword::default(), Estimate { count: UNUSED_COUNT, rank: u32::MAX });
        let mut table = Self(vec![unused; 2 * counts.len() + 1]);
        for (keyword, exact) in counts {
            let index = table.find_index(keyword);
            table.0[index] = Entry(keyword, exact);
        }
        table
    }
}

impl From<ExactCounts> for Vec<(Keyword, Estimate)> {
    fn from(table: ExactCounts) -> Self {
        let counts = table.0.into_iter().map(|Entry(keyword, exact)| (keyword, exact));
        counts.filter(|(_, exact)| exact.count != UNUSED_COUNT).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn colliding_keywords_wrap_around_and_are_encoded_as_a_map() {
        let get_keyword = |count: u32| Keyword(u128::MAX - u128::from(count));
        let map = BTreeMap::from_iter((1..=5).map(|count| (get_keyword(count), (count, 0_u32))));
        let table: ExactCounts = postcard::from_bytes(&postcard::to_stdvec(&map).unwrap()).unwrap();
        assert_eq!(table.count_keywords(), 5);
        for count in 1..=6 {
            let found = table.get_count(get_keyword(count)).map(|exact| exact.count);
            assert_eq!(found, (count <= 5).then_some(count));
        }
        assert!(map == postcard::from_bytes(&postcard::to_stdvec(&table).unwrap()).unwrap());
    }
}
