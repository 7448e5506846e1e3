//! Chooses the label fields of a run, and encodes its resident index.

use std::cmp::Reverse;

use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::field::{KeywordList, LabelField, SECTION_COUNT, get_field_name};
use super::list::ResidentList;
use super::samples::KeywordSamples;

/// The label fields of a run take at most this many bytes for each document, plus the constant.
const FIELD_BYTES_PER_DOCUMENT: usize = 24;
const FIELD_BYTES_PER_RUN: usize = 256 << 10;
/// The most field names in an index. With more, no field is known to be absent.
const MAX_NAMED_FIELDS: usize = 256;
/// Starts the names of the fields that are derived from others for ranges.
const RANGE_FIELD_TAG: &[u8] = b"R";

/// The start of an encoded index. Offsets count from its end.
#[derive(Serialize, Deserialize)]
pub(super) struct Directory<'a> {
    pub document_count: u32,
    /// The digest, length and offset of each resident list.
    pub lists: Vec<([u8; 16], u32, u32)>,
    /// The range of the samples, which is empty if every keyword is resident. Since segment format 9
    /// they are the last section.
    pub samples: [u32; 2],
    /// Names, each with the ranges of its sections if the field has an array.
    #[serde(borrow)]
    pub fields: Vec<(&'a [u8], Option<FieldSections>)>,
    /// Whether `fields` names every field of the run.
    pub has_all_field_names: bool,
    /// The end of the last section.
    pub data_bytes: u32,
}

type FieldSections = [[u32; 2]; SECTION_COUNT];

/// Returns the most bytes that the label fields of a run take.
pub(crate) fn get_max_field_bytes(document_count: usize) -> usize {
    FIELD_BYTES_PER_RUN + FIELD_BYTES_PER_DOCUMENT * document_count
}

/// Encodes the index of a run with the keywords `lists`, of which the first `resident_count` keep
/// their lists.
pub fn encode_resident_index<'a>(
    document_count: u32,
    lists: impl ExactSizeIterator<Item = KeywordList<'a>> + Clone,
    resident_count: usize,
) -> Vec<u8> {
    let mut data = Vec::new();
    let resident_lists = lists.clone().take(resident_count).map(|list| {
        let offset = data.len() as u32;
        ResidentList::encode(list.ordinals, document_count, &mut data);
        (list.digest.0, list.ordinals.len() as u32, offset)
    });
    let resident_lists = Vec::from_iter(resident_lists);
    let resident_digests = HashSet::from_iter(resident_lists.iter().map(|&(digest, ..)| digest));
    let mut append_section = |section: Vec<u8>| {
        data.extend_from_slice(&section);
        [data.len() - section.len(), data.len()].map(|offset| offset as u32)
    };

    let labels_by_field = group_labels(lists.clone());
    let mut free_bytes = get_max_field_bytes(document_count as usize);
    let mut encode_field = |labels: &[KeywordList]| {
        free_bytes.checked_sub(LabelField::count_min_bytes(labels.len(), document_count))?;
        let resident_count =
            labels.partition_point(|label| resident_digests.contains(&label.digest.0));
        let sections = LabelField::encode(labels, resident_count, document_count);
        free_bytes = free_bytes.checked_sub(sections.iter().map(Vec::len).sum())?;
        Some(sections.map(&mut append_section))
    };
    let named_fields = labels_by_field.iter().take(MAX_NAMED_FIELDS);
    let fields = Vec::from_iter(named_fields.map(|(name, labels)| (*name, encode_field(labels))));

    let samples = append_section(KeywordSamples::encode(lists.skip(resident_count)));
    let has_all_field_names = fields.len() == labels_by_field.len();
    let directory = Directory {
        document_count,
        lists: resident_lists,
        samples,
        fields,
        has_all_field_names,
        data_bytes: data.len() as u32,
    };
    let mut bytes = postcard::to_stdvec(&directory).expect("a directory is serializable");
    bytes.append(&mut data);
    bytes
}

/// Returns the encoded `index` with `samples` as its last section, and with its appendix.
pub(crate) fn replace_samples(index: &[u8], samples: &[u8]) -> Vec<u8> {
    let (mut directory, data) = split_directory(index);
    let [start, end] = directory.samples;
    directory.data_bytes = start + samples.len() as u32;
    directory.samples[1] = directory.data_bytes;
    let directory = postcard::to_stdvec(&directory).expect("a directory is serializable");
    [&directory, &data[..start as usize], samples, &data[end as usize..]].concat()
}

/// Returns the directory, which has the names of fields, and the data, which has only digests.
pub(super) fn split_directory(bytes: &[u8]) -> (Directory<'_>, &[u8]) {
    postcard::take_from_bytes(bytes).expect("a resident index was encoded here or authenticated")
}

/// Returns the labels of each field. Fields whose labels are shared by the most documents come
/// first, because rules name those, and not a field with a serial number. Derived fields come last.
fn group_labels<'a>(
    lists: impl Iterator<Item = KeywordList<'a>>,
) -> Vec<(&'a [u8], Vec<KeywordList<'a>>)> {
    let mut labels_by_field = HashMap::<_, Vec<_>>::default();
    for list in lists {
        if let Some(name) = get_field_name(list.keyword) {
            labels_by_field.entry(name).or_default().push(list);
        }
    }
    let mut fields = Vec::from_iter(labels_by_field);
    fields.sort_by_cached_key(|(name, labels)| {
        let shared_count: usize = labels.iter().map(|label| label.ordinals.len() - 1).sum();
        (name.starts_with(RANGE_FIELD_TAG), Reverse(shared_count), *name)
    });
    fields
}
