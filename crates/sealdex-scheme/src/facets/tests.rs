use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::ordinals::OrdinalSet;

fn encode_documents(documents: &[Vec<String>]) -> Vec<u8> {
    encode_facet_section(documents.len() as u32, |ordinal, visit| {
        documents[ordinal as usize].iter().for_each(|label| visit(label));
    })
}

/// Has a skewed field, a serial number, a field with several values, and many rare fields.
fn generate_labels(rng: &mut StdRng, ordinal: u32) -> Vec<String> {
    let mut labels = Vec::new();
    if rng.random_ratio(9, 10) {
        labels.push(format!("client:{}", 300f64.powf(rng.random()) as u32));
        labels.push(format!("bates:é{ordinal}"));
    }
    labels.extend((0..rng.random_range(0..4)).map(|_| format!("tag:{}", rng.random_range(0..5))));
    if rng.random_ratio(1, 2) {
        labels.push(format!("client{}:a:b", rng.random_range(0..3000)));
    }
    labels
}

#[test]
fn counts_equal_the_model_with_and_without_encrypted_names() {
    const FIELDS: [&str; 6] = ["tag", "absent", "client", "client7", "bates", "zone"];
    let rng = &mut StdRng::seed_from_u64(1);
    for document_count in [0, 1, 70, 20_000] {
        let documents = Vec::from_iter((0..document_count).map(|next| generate_labels(rng, next)));
        let bytes = Bytes::from(expand_facet_section(&encode_documents(&documents)));
        let cipher: NameCipher = Box::new(|offset, bytes| {
            (offset..).zip(bytes).for_each(|(position, byte)| *byte ^= position as u8 | 0x80);
        });
        let encrypted = FacetIndex::encrypt_names(&bytes, &cipher);
        assert!(!encrypted.windows(6).any(|window| window == b"client"));
        let indexes =
            [FacetIndex::open(bytes, None), FacetIndex::open(encrypted.into(), Some(cipher))];
        for (index, share) in indexes.iter().flat_map(|next| [1, 20, 500].map(|n| (next, n))) {
            let selected =
                Vec::from_iter((0..document_count).filter(|_| rng.random_ratio(1, share)));
            let ordinals = OrdinalSet::from_ordinals(&selected, document_count);
            let (mut expected_values, mut expected_fields) = (BTreeMap::new(), BTreeMap::new());
            for &ordinal in &selected {
                let labels = documents[ordinal as usize].iter();
                let labels = BTreeSet::from_iter(labels.filter_map(|label| label.split_once(':')));
                for &(name, value) in labels.iter().filter(|(name, _)| FIELDS.contains(name)) {
                    *expected_values.entry((name, value.as_bytes().to_vec())).or_insert(0) += 1;
                }
                for name in BTreeSet::from_iter(labels.iter().map(|(name, _)| name)) {
                    *expected_fields.entry(name.as_bytes().to_vec()).or_insert(0) += 1;
                }
            }
            let (mut values, mut fields) = (BTreeMap::new(), BTreeMap::new());
            for name in FIELDS {
                for (value, count) in index.count_values(name, &ordinals) {
                    assert!(values.insert((name, index.get_name(value).to_vec()), count).is_none());
                }
            }
            for (name, count) in index.count_fields(&ordinals) {
                fields.insert(index.get_name(name).to_vec(), count);
            }
            assert_eq!(values, expected_values);
            assert_eq!(fields, expected_fields);
            for name in FIELDS {
                let mut kept = ordinals.clone();
                index.retain_with_field(name, &mut kept);
                let expected = selected.iter().copied().filter(|&ordinal| {
                    let mut labels = documents[ordinal as usize].iter();
                    labels.any(|label| label.starts_with(&format!("{name}:")))
                });
                assert!(kept.iter_from(0).eq(expected), "{name}");
            }
        }
    }
}

#[test]
fn section_exceeds_its_labels_by_at_most_two_bytes_each() {
    for field_count in [1, 20_000, 50_000] {
        let labels = (0..50_000).map(|number| vec![format!("f{:05}:x", number % field_count)]);
        assert!(encode_documents(&Vec::from_iter(labels)).len() <= 50_000 * (8 + 2 + 1));
    }
}
