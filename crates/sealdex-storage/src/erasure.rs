//! Systematic Reed-Solomon coding.
//!
//! Data fragment `i` is the `i`-th contiguous part of the zero-padded object. The code works on
//! each [`ALIGNMENT`]-byte column separately, so an aligned range of any `data_count` fragments
//! restores the same range of the others. With one data fragment, every fragment is a copy of it.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use reed_solomon_simd::Error;

/// The column width. `reed-solomon-simd` keeps its output stable for multiples of this size.
const ALIGNMENT: u64 = 64;

/// Returns the size of each fragment of an object of `object_length` bytes.
pub fn get_fragment_length(object_length: u64, data_count: usize) -> u64 {
    object_length.div_ceil(data_count as u64).max(1).next_multiple_of(ALIGNMENT)
}

/// Returns the smallest range of whole columns that contains `range`.
pub fn align_range(range: &Range<u64>) -> Range<u64> {
    range.start - range.start % ALIGNMENT..range.end.next_multiple_of(ALIGNMENT)
}

/// Splits `object` into `total_count` fragments, of which any `data_count` restore it.
pub fn encode_fragments(
    object: &Bytes,
    data_count: usize,
    total_count: usize,
) -> Result<Vec<Bytes>, Error> {
    let length = get_fragment_length(object.len() as u64, data_count) as usize;
    let get_data_fragment = |index: usize| {
        let rest = object.slice(object.len().min(index * length)..);
        if rest.len() >= length {
            return rest.slice(..length);
        }
        let mut padded = vec![0; length];
        padded[..rest.len()].copy_from_slice(&rest);
        padded.into()
    };
    if data_count == 1 {
        return Ok(vec![get_data_fragment(0); total_count]);
    }
    let mut fragments: Vec<Bytes> = (0..data_count).map(get_data_fragment).collect();
    let parity = reed_solomon_simd::encode(data_count, total_count - data_count, &fragments)?;
    fragments.extend(parity.into_iter().map(Bytes::from));
    Ok(fragments)
}

/// Given the same aligned range of at least `data_count` fragments, by fragment index, returns
/// that range of every data fragment.
pub fn decode_fragments(
    mut fragments: BTreeMap<usize, Bytes>,
    data_count: usize,
    total_count: usize,
) -> Result<Vec<Bytes>, Error> {
    if data_count > 1 {
        let parity = fragments.split_off(&data_count);
        let restored = reed_solomon_simd::decode(
            data_count,
            total_count - data_count,
            fragments.iter().map(|(&index, data)| (index, data)),
            parity.iter().map(|(&index, data)| (index - data_count, data)),
        )?;
        fragments.extend(restored.into_iter().map(|(index, data)| (index, data.into())));
    }
    Ok(fragments.into_values().take(data_count).collect())
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn any_data_count_fragments_restore_any_aligned_range() {
        let mut random = StdRng::seed_from_u64(1);
        for (data_count, total_count) in [(1, 1), (1, 3), (2, 5), (3, 9), (14, 40), (34, 100)] {
            for object_length in [0, 1, 63, 64, 65, 1000, 100_003] {
                let mut object = vec![0; object_length];
                random.fill_bytes(&mut object);
                let fragments =
                    encode_fragments(&object.clone().into(), data_count, total_count).unwrap();
                assert_eq!(fragments[..data_count].concat()[..object_length], object);

                let length = get_fragment_length(object_length as u64, data_count);
                let start = random.random_range(0..length);
                let range = align_range(&(start..random.random_range(start + 1..=length)));
                let get_range =
                    |index: usize| fragments[index].slice(range.start as usize..range.end as usize);
                let indexes = (0..total_count).choose_multiple(&mut random, data_count);
                let subset = indexes.into_iter().map(|index| (index, get_range(index))).collect();
                let expected: Vec<Bytes> = (0..data_count).map(get_range).collect();
                assert_eq!(decode_fragments(subset, data_count, total_count).unwrap(), expected);
            }
        }
    }
}
