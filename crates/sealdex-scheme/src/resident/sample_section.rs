//! The [samples](super::samples) as an attachment stores them.
//!
//! An attachment is padded to the size that it would have if all labels were distinct, and a sample
//! takes 12 bytes. So a keyword is stored by its name where that is shorter, or is in the facet
//! section already, and a client hashes it again (`journal/decisions/index/label-padding.md`).

use foldhash::HashMap;
use sealdex_segment::format::bits::decode_integer;
use sealdex_segment::format::wire::{take_varint, write_varint};

use super::field::KeywordList;
use super::samples::{ENTRY_BYTES, KeywordSamples, count_groups, encode_count, encode_entry};
use crate::facets::iter_new_labels;
use crate::keys::LookupKeys;

/// With its length, its count and its document, a longer name would exceed a sample.
const MAX_NAME_BYTES: usize = ENTRY_BYTES - 3;
/// Stands for the count of a facet's label that gives no sample.
const NO_SAMPLE: u8 = 0;
const WELL_FORMED: &str = "a section of samples was encoded here or authenticated";

/// Encodes the samples of `lists`, given the `facet_section` of their run.
///
/// ```text
/// section = varint(keywords) varint(names) count* name* group*
/// count   = the count code of each distinct label of the facet section, or NO_SAMPLE
/// name    = varint(ordinal - previous ordinal) count:u8 length:u8 text
/// group   = varint(entries) entry[12]*     the other keywords of each group of the hash table
/// ```
pub(crate) fn encode_sample_section<'a>(
    lists: impl ExactSizeIterator<Item = KeywordList<'a>>,
    facet_section: &[u8],
) -> Vec<u8> {
    let (keyword_count, group_count) = (lists.len(), count_groups(lists.len()));
    let labels = iter_new_labels(facet_section).zip(0_u32..);
    let labels =
        HashMap::from_iter(labels.map(|((ordinal, label), number)| (label, (ordinal, number))));
    let mut facet_counts = vec![NO_SAMPLE; labels.len()];
    let (mut names, mut entries) = (Vec::new(), Vec::new());
    for KeywordList { keyword, digest, ordinals } in lists {
        let (ordinal, count_code) = (ordinals[0], encode_count(ordinals.len() as u32));
        match labels.get(keyword) {
            Some(&(first_ordinal, number)) if first_ordinal == ordinal => {
                facet_counts[number as usize] = count_code;
            }
            _ if keyword.len() <= MAX_NAME_BYTES => names.push((ordinal, count_code, keyword)),
            _ => entries.push(encode_entry(group_count, digest, count_code, ordinal)),
        }
    }
    names.sort_unstable_by_key(|&(ordinal, ..)| ordinal);
    entries.sort_unstable();

    let mut section = Vec::new();
    write_varint(keyword_count as u32, &mut section);
    write_varint(names.len() as u32, &mut section);
    section.extend(facet_counts);
    let mut previous = 0;
    for (ordinal, count_code, name) in names {
        write_varint(ordinal - std::mem::replace(&mut previous, ordinal), &mut section);
        section.extend([count_code, name.len() as u8]);
        section.extend_from_slice(name);
    }
    let mut entries = &entries[..];
    for group in 0..group_count as u128 {
        let count = entries.iter().take_while(|&entry| entry >> (8 * ENTRY_BYTES) == group).count();
        write_varint(count as u32, &mut section);
        for entry in entries.split_off(..count).expect("they were counted") {
            section.extend_from_slice(&entry.to_le_bytes()[..ENTRY_BYTES]);
        }
    }
    section
}

/// Returns the hash table of the samples in `section`.
pub(crate) fn expand_sample_section(
    keys: &LookupKeys,
    mut section: &[u8],
    facet_section: &[u8],
) -> Vec<u8> {
    let input = &mut section;
    let take_number = |input: &mut &[u8]| take_varint(input).expect(WELL_FORMED);
    let take_byte = |input: &mut &[u8]| *input.split_off_first().expect(WELL_FORMED);
    let (keyword_count, name_count) = (take_number(input) as usize, take_number(input));
    let group_count = count_groups(keyword_count);
    let mut entries = Vec::with_capacity(keyword_count);
    let mut add_name = |name: &[u8], count_code, ordinal| {
        entries.push(encode_entry(group_count, keys.digest_keyword(name), count_code, ordinal));
    };
    for (ordinal, label) in iter_new_labels(facet_section) {
        match take_byte(input) {
            NO_SAMPLE => {}
            count_code => add_name(label, count_code, ordinal),
        }
    }
    let mut ordinal = 0;
    for _ in 0..name_count {
        ordinal += take_number(input);
        let [count_code, length] = [(); 2].map(|()| take_byte(input));
        add_name(input.split_off(..length.into()).expect(WELL_FORMED), count_code, ordinal);
    }
    for group in 0..group_count as u128 {
        let length = take_number(input) as usize * ENTRY_BYTES;
        let stored = input.split_off(..length).expect(WELL_FORMED).as_chunks::<ENTRY_BYTES>().0;
        entries
            .extend(stored.iter().map(|&entry| group << (8 * ENTRY_BYTES) | decode_integer(entry)));
    }
    KeywordSamples::encode_entries(entries)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::facets::encode_facet_section;
    use crate::keys::{Keys, MasterKey};

    #[test]
    fn section_expands_to_the_samples_and_has_no_name_twice() {
        let keys = &Keys::new(&MasterKey::from_bytes([5; 32]), [6; 16]);
        for document_count in [0, 1, 3000] {
            let mut keywords = Vec::<(String, Vec<u32>)>::new();
            for ordinal in 0..document_count {
                let ordinals = Vec::from_iter((ordinal..document_count).step_by(200));
                let names = ["bates:", "late:", "s", "a long word "].map(String::from);
                keywords.extend(names.map(|name| (format!("{name}{ordinal}"), ordinals.clone())));
            }
            // The labels of `late` are in other documents than their keywords, and `year` has none.
            let facet_section = encode_facet_section(document_count, |ordinal, visit| {
                [format!("bates:{ordinal}"), format!("late:{}", ordinal + 1), "year:1".into()]
                    .iter()
                    .for_each(|label| visit(label));
            });
            let lists = keywords.iter().map(|(keyword, ordinals)| KeywordList {
                keyword: keyword.as_bytes(),
                digest: keys.digest_keyword(keyword.as_bytes()),
                ordinals,
            });
            let section = encode_sample_section(lists.clone(), &facet_section);
            assert!(!section.windows(6).any(|window| window == b"bates:"));
            let expanded = expand_sample_section(keys, &section, &facet_section);
            assert!(expanded == KeywordSamples::encode(lists), "document_count = {document_count}");
        }
    }
}
