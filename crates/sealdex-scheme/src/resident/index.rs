//! Reads an encoded resident index.

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use foldhash::HashMap;

use super::encode::split_directory;
use super::field::{FieldName, LabelField};
use super::list::ResidentList;
use super::samples::{KeywordSamples, Sample, get_set_key};
use crate::keys::KeywordDigest;

/// The resident lists, the label fields and the estimated counts of one run.
pub struct ResidentIndex {
    document_count: u32,
    /// The length and the offset in `data` of each list, by digest.
    lists: HashMap<u128, (u32, u32)>,
    /// `None` if every keyword is resident.
    samples: Option<KeywordSamples>,
    /// The commonest come first.
    fields: Vec<(FieldName, Option<LabelField>)>,
    has_all_field_names: bool,
    data: Bytes,
    appendix: Bytes,
}

/// What an index knows of a label field.
pub(crate) enum FieldCoverage<'a> {
    Array(&'a LabelField),
    /// No document has a label of the field.
    Absent,
}

impl ResidentIndex {
    /// Returns what follows the directory in the encoded index `bytes`. It has no name or word.
    pub fn get_data(bytes: &[u8]) -> &[u8] {
        split_directory(bytes).1
    }

    /// Opens the authenticated output of [`super::encode_resident_index`], and its appendix.
    pub fn open(bytes: &Bytes) -> Self {
        Self::open_with_data(bytes, bytes.slice_ref(split_directory(bytes).1))
    }

    /// Like [`Self::open`], but keeps `data`, a copy of what follows the directory in `bytes`.
    pub fn open_with_data(bytes: &[u8], data: Bytes) -> Self {
        let (directory, _) = split_directory(bytes);
        let get_section = |[start, end]: [u32; 2]| data.slice(start as usize..end as usize);
        let lists = directory.lists.into_iter();
        let lists = lists
            .map(|(digest, length, offset)| (KeywordDigest(digest).to_integer(), (length, offset)));
        let fields = directory.fields.into_iter().map(|(name, sections)| {
            (name.into(), sections.map(|sections| LabelField::open(sections.map(get_section))))
        });
        Self {
            document_count: directory.document_count,
            lists: lists.collect(),
            samples: KeywordSamples::open(get_section(directory.samples)),
            fields: fields.collect(),
            has_all_field_names: directory.has_all_field_names,
            appendix: data.slice(directory.data_bytes as usize..),
            data,
        }
    }

    /// Returns the number of documents, which is one more than the highest ordinal.
    #[inline]
    pub fn document_count(&self) -> u32 {
        self.document_count
    }

    /// Estimates the number of documents with `keyword`. It is exact for a resident one.
    #[inline]
    pub fn estimate_count(&self, keyword: KeywordDigest) -> u32 {
        match self.lists.get(&keyword.to_integer()) {
            Some(&(length, _)) => length,
            None => self.find_sample(keyword).map_or(0, |sample| sample.count),
        }
    }

    /// Returns the bytes that follow the encoded index.
    pub(crate) fn get_appendix(&self) -> &[u8] {
        &self.appendix
    }

    /// Numbers the keywords that are not resident, from 0. Returns `None` if `keyword` is not one.
    #[inline]
    pub(crate) fn find_keyword_number(&self, keyword: KeywordDigest) -> Option<u32> {
        self.find_sample(keyword).map(|sample| sample.number)
    }

    /// Returns one document that has `keyword`, unless that is resident or absent.
    pub fn find_sample_ordinal(&self, keyword: KeywordDigest) -> Option<u32> {
        self.find_sample(keyword).map(|sample| sample.ordinal)
    }

    fn find_sample(&self, keyword: KeywordDigest) -> Option<Sample> {
        self.samples.as_ref()?.find_sample(keyword)
    }

    /// Whether servers hold a list of `keyword`. Otherwise it is resident, or no document has it.
    #[inline]
    pub fn is_stored(&self, keyword: KeywordDigest) -> bool {
        self.find_sample(keyword).is_some()
    }

    /// Whether the index has a list of `keyword`.
    #[inline]
    pub fn has_list(&self, keyword: KeywordDigest) -> bool {
        self.lists.contains_key(&keyword.to_integer())
    }

    /// Whether the index has every document with `keyword`.
    #[inline]
    pub fn is_resident(&self, keyword: KeywordDigest) -> bool {
        self.samples.is_none() || self.has_list(keyword)
    }

    /// Iterates over the [set key](get_set_key) and the count of each resident keyword, except those
    /// whose documents are all `deleted`.
    pub(super) fn iter_live_counts(
        &self,
        deleted: &FixedBitSet,
    ) -> impl Iterator<Item = (u32, u32)> {
        let deleted_count = deleted.count_ones(..);
        self.lists.iter().filter_map(move |(&digest, &(length, _))| {
            let keyword = KeywordDigest(digest.to_le_bytes());
            let has_live_document = length as usize > deleted_count || {
                let members = self.get_list(keyword)?.decode_ordinals(self.document_count);
                members.iter_from(0).any(|ordinal| !deleted.contains(ordinal as usize))
            };
            has_live_document.then_some((get_set_key(keyword), length))
        })
    }

    /// Iterates over the set key and the estimated count of each keyword that is not resident.
    pub(super) fn iter_stored_counts(&self) -> impl Iterator<Item = (u32, u32)> {
        self.samples.iter().flat_map(KeywordSamples::iter_counts)
    }

    /// Returns the number of documents in the resident list of `keyword`, or 0.
    #[inline]
    pub(crate) fn count_listed_documents(&self, keyword: KeywordDigest) -> usize {
        self.lists.get(&keyword.to_integer()).map_or(0, |&(length, _)| length as usize)
    }

    /// Returns the list of `keyword`, if it is resident and not empty.
    #[inline]
    pub(crate) fn get_list(&self, keyword: KeywordDigest) -> Option<ResidentList<'_>> {
        let &(length, offset) = self.lists.get(&keyword.to_integer())?;
        Some(ResidentList::open(
            &self.data[offset as usize..],
            length as usize,
            self.document_count,
        ))
    }

    /// Returns `None` if only lists can tell which documents have the labels of the field `name`.
    #[inline]
    pub(crate) fn get_field(&self, name: &FieldName) -> Option<FieldCoverage<'_>> {
        match self.fields.iter().find(|(other, _)| other == name) {
            Some((_, field)) => field.as_ref().map(FieldCoverage::Array),
            None => self.has_all_field_names.then_some(FieldCoverage::Absent),
        }
    }
}
