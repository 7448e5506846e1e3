//! Reads a facet index: counts the values and the fields of some documents.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use foldhash::HashSet;
use itertools::Itertools;
use smallvec::SmallVec;

use super::packed::PackedArray;
use crate::ordinals::OrdinalSet;

/// Up to this many counters for each document, clearing all costs less than sorting the documents' entries.
const MAX_COUNTERS_PER_DOCUMENT: usize = 32;
/// The rows of this many documents are located before any is read, so that their cache misses overlap.
const CHUNK_DOCUMENTS: usize = 32;

/// Encrypts or decrypts the bytes at an offset of the names' text.
pub type NameCipher = Box<dyn Fn(usize, &mut [u8]) + Send + Sync>;

/// The labels of each document of one run.
pub struct FacetIndex {
    /// The start in `rows` of each ordinal's row, and then the end of the last.
    row_starts: PackedArray,
    rows: PackedArray,
    /// The index of each field's name, and then the number of names.
    field_starts: PackedArray,
    /// The start in `text` of each name, and then the end of the last.
    name_offsets: PackedArray,
    text: Bytes,
    cipher: Option<NameCipher>,
}

impl FacetIndex {
    /// Opens the output of [`super::expand_facet_section`], or with `cipher` that of
    /// [`Self::encrypt_names`].
    pub fn open(mut bytes: Bytes, cipher: Option<NameCipher>) -> Self {
        let [row_starts, rows, field_starts, name_offsets] =
            [(); _].map(|()| PackedArray::split_from(&mut bytes));
        Self { row_starts, rows, field_starts, name_offsets, text: bytes, cipher }
    }

    /// Returns a copy of the encoded index `bytes` that has no name in plaintext.
    pub fn encrypt_names(bytes: &Bytes, cipher: &NameCipher) -> Vec<u8> {
        let text_start = bytes.len() - Self::open(bytes.clone(), None).text.len();
        let mut copy = bytes.to_vec();
        cipher(0, &mut copy[text_start..]);
        copy
    }

    /// Keeps the `ordinals` whose documents have a label of the field `name`.
    pub fn retain_with_field(&self, name: &str, ordinals: &mut OrdinalSet) {
        let values = self.find_values(name);
        if values.is_empty() {
            *ordinals = OrdinalSet::default();
        }
        ordinals.retain_ordinals(|ordinal| {
            let mut row = self.row_starts.get_range(ordinal);
            row.any(|position| values.contains(&self.rows.get_value(position)))
        });
    }

    /// Keeps the `ordinals` whose documents have any of `labels`, each a field's name and a value.
    pub fn retain_with_labels<'a>(
        &self,
        labels: impl Iterator<Item = (&'a str, &'a str)>,
        ordinals: &mut OrdinalSet,
    ) {
        let mut indexes = FixedBitSet::with_capacity(self.name_offsets.len() as usize);
        for (name, values) in labels.into_group_map() {
            let values = HashSet::from_iter(values.into_iter().map(str::as_bytes));
            let found =
                self.find_values(name).filter(|&index| values.contains(&*self.get_name(index)));
            indexes.extend(found.map(|index| index as usize));
        }
        ordinals.retain_ordinals(|ordinal| {
            let mut row = self.row_starts.get_range(ordinal);
            row.any(|position| indexes.contains(self.rows.get_value(position) as usize))
        });
    }

    /// Returns a function that lists the results of `convert` for the values of the field `name` that
    /// one of `ordinals` has. If those outnumber the values, each value is converted only once.
    pub fn convert_values<'a, T: Clone + 'a, F: Fn(&str) -> T + 'a>(
        &'a self,
        name: &str,
        ordinals: &OrdinalSet,
        convert: F,
    ) -> impl Fn(u32) -> SmallVec<[T; 1]> + use<'a, T, F> {
        let values = self.find_values(name);
        let convert_index = move |index| convert(&String::from_utf8_lossy(&self.get_name(index)));
        let converted: Option<Vec<T>> = (values.len() < ordinals.count_ordinals())
            .then(|| values.clone().map(&convert_index).collect());
        move |ordinal| {
            let row = self.row_starts.get_range(ordinal).map(|next| self.rows.get_value(next));
            let results =
                row.filter(|index| values.contains(index)).map(|index| match &converted {
                    Some(converted) => converted[(index - values.start) as usize].clone(),
                    None => convert_index(index),
                });
            results.collect()
        }
    }

    /// Calls `visit` with an index of `field_names`, a value of that field, and the number of
    /// `ordinals` that have it, unless that is 0. The names must be distinct.
    pub fn count_values(
        &self,
        field_names: &[impl AsRef<str>],
        ordinals: &OrdinalSet,
        mut visit: impl FnMut(usize, &[u8], u32),
    ) {
        let fields = field_names.iter().map(|name| self.find_values(name.as_ref())).enumerate();
        let fields = SmallVec::<[_; 8]>::from_iter(fields.filter(|(_, values)| !values.is_empty()));
        if fields.is_empty() {
            return;
        }
        let name_count = self.name_offsets.len() as usize;
        if name_count <= MAX_COUNTERS_PER_DOCUMENT * ordinals.count_ordinals() {
            let mut counts = vec![0; name_count];
            self.visit_rows(ordinals, |row| {
                row.for_each(|position| counts[self.rows.get_value(position) as usize] += 1);
            });
            for (field_index, values) in fields {
                for index in values.filter(|&index| counts[index as usize] > 0) {
                    visit(field_index, &self.get_name(index), counts[index as usize]);
                }
            }
            return;
        }
        let mut entries = SmallVec::<[(u32, u32); 64]>::new();
        self.visit_rows(ordinals, |row| {
            for index in row.map(|position| self.rows.get_value(position)) {
                let field = fields.iter().find(|(_, values)| values.contains(&index));
                entries.extend(field.map(|&(field_index, _)| (index, field_index as u32)));
            }
        });
        entries.sort_unstable_by_key(|&(index, _)| index);
        for equal in entries.chunk_by(|left, right| left.0 == right.0) {
            let (index, field_index) = equal[0];
            visit(field_index as usize, &self.get_name(index), equal.len() as u32);
        }
    }

    /// Calls `visit` with the name of each field that some of `ordinals` have, and their number.
    pub fn count_fields(&self, ordinals: &OrdinalSet, mut visit: impl FnMut(&[u8], u32)) {
        let mut counts = vec![0; self.field_starts.len() as usize - 1];
        self.visit_rows(ordinals, |row| {
            let (mut next_field, mut next_start) = (0, 0);
            for index in row.map(|position| self.rows.get_value(position)) {
                if index < next_start {
                    continue;
                }
                // Most documents have the same fields, so the next one is the likeliest.
                let mut field = next_field;
                if self.field_starts.get_value(field + 1) <= index {
                    field = self.count_fields_while(|start| start <= index) - 1;
                }
                counts[field as usize] += 1;
                (next_field, next_start) = (field + 1, self.field_starts.get_value(field + 1));
            }
        });
        for (field, count) in (0..).zip(counts).filter(|&(_, count)| count > 0) {
            visit(&self.get_name(self.field_starts.get_value(field)), count);
        }
    }

    /// Calls `visit` with the range in `rows` of each of `ordinals`.
    #[inline(always)]
    fn visit_rows(&self, ordinals: &OrdinalSet, mut visit: impl FnMut(Range<u32>)) {
        let OrdinalSet::Sparse(ordinals) = ordinals else {
            let rows = ordinals.iter_from(0).map(|ordinal| self.row_starts.get_range(ordinal));
            return rows.for_each(visit);
        };
        for chunk in ordinals.chunks(CHUNK_DOCUMENTS) {
            let rows = chunk.iter().map(|&ordinal| self.row_starts.get_range(ordinal));
            let rows = SmallVec::<[_; CHUNK_DOCUMENTS]>::from_iter(rows);
            let first_entries = rows.iter().map(|row| self.rows.get_value(row.start));
            std::hint::black_box(first_entries.fold(0, u32::wrapping_add));
            rows.into_iter().for_each(&mut visit);
        }
    }

    /// Returns the indexes of the values of the field `name`.
    fn find_values(&self, name: &str) -> Range<u32> {
        let field = self.count_fields_while(|start| *self.get_name(start) < *name.as_bytes());
        if field + 1 == self.field_starts.len() {
            return 0..0;
        }
        let names = self.field_starts.get_range(field);
        if self.get_name(names.start) == name.as_bytes() {
            names.start + 1..names.end
        } else {
            0..0
        }
    }

    /// Returns the partition point of the fields, given a test of the index of a field's name.
    fn count_fields_while(&self, is_before: impl Fn(u32) -> bool) -> u32 {
        let (mut low, mut high) = (0, self.field_starts.len() - 1);
        while low < high {
            let middle = low.midpoint(high);
            match is_before(self.field_starts.get_value(middle)) {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        low
    }

    #[inline]
    fn get_name(&self, index: u32) -> Cow<'_, [u8]> {
        let range = self.name_offsets.get_range(index);
        let mut name = Cow::from(&self.text[range.start as usize..range.end as usize]);
        if let Some(cipher) = &self.cipher {
            cipher(range.start as usize, name.to_mut());
        }
        name
    }
}
