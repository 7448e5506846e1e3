//! Reads a facet index: counts the values and the fields of some documents.

use std::borrow::Cow;
use std::ops::Range;

use bytes::{Buf, Bytes};
use fixedbitset::{Block, FixedBitSet};
use foldhash::HashSet;
use itertools::Itertools;
use smallvec::SmallVec;

use super::expand::{COLUMN_SHIFT, HAS_ROW_ENTRIES};
use super::packed::PackedArray;
use crate::ordinals::OrdinalSet;

/// Up to this many counters for each document, clearing all costs less than sorting the documents' entries.
const MAX_COUNTERS_PER_DOCUMENT: usize = 32;

/// Encrypts or decrypts the bytes at an offset of the names' text.
pub type NameCipher = Box<dyn Fn(usize, &mut [u8]) + Send + Sync>;

/// The labels of each document of one run.
pub struct FacetIndex {
    /// The start in `rows` of each ordinal's row, and then the end of the last.
    row_starts: PackedArray,
    rows: PackedArray,
    /// The index of each field's name, and then the number of names.
    field_starts: PackedArray,
    /// Says for each field which column it has, and whether rows have some of its values.
    field_layouts: PackedArray,
    /// For each ordinal, the index of a value minus that of the field's name, or 0 without one.
    columns: Vec<PackedArray>,
    /// The start in `text` of each name, and then the end of the last.
    name_offsets: PackedArray,
    text: Bytes,
    cipher: Option<NameCipher>,
}

/// One field of an index. The default has no values.
#[derive(Clone, Default)]
struct Field<'a> {
    /// The indexes of the names of its values.
    values: Range<u32>,
    column: Option<&'a PackedArray>,
    has_row_entries: bool,
}

impl FacetIndex {
    /// Opens the output of [`super::expand_facet_section`], or with `cipher` that of
    /// [`Self::encrypt_names`].
    pub fn open(mut bytes: Bytes, cipher: Option<NameCipher>) -> Self {
        let column_count = bytes.get_u32_le();
        let [row_starts, rows, field_starts, field_layouts, name_offsets] =
            [(); _].map(|()| PackedArray::split_from(&mut bytes));
        let columns = (0..column_count).map(|_| PackedArray::split_from(&mut bytes)).collect();
        Self {
            row_starts,
            rows,
            field_starts,
            field_layouts,
            columns,
            name_offsets,
            text: bytes,
            cipher,
        }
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
        match self.find_field(name) {
            Field { column: Some(column), .. } => {
                ordinals.retain_ordinals(|ordinal| column.get_value(ordinal) > 0);
            }
            Field { has_row_entries: false, .. } => *ordinals = OrdinalSet::default(),
            field => {
                ordinals.retain_ordinals(|next| self.iter_values(&field, next).next().is_some())
            }
        }
    }

    /// Keeps the `ordinals` whose documents have any of `labels`, each a field's name and a value.
    pub fn retain_with_labels<'a>(
        &self,
        labels: impl Iterator<Item = (&'a str, &'a str)>,
        ordinals: &mut OrdinalSet,
    ) {
        let mut indexes = FixedBitSet::with_capacity(self.name_offsets.len() as usize);
        let fields = Vec::from_iter(labels.into_group_map().into_iter().map(|(name, values)| {
            let values = HashSet::from_iter(values.into_iter().map(str::as_bytes));
            let field = self.find_field(name);
            let found =
                field.values.clone().filter(|&index| values.contains(&*self.get_name(index)));
            indexes.extend(found.map(|index| index as usize));
            field
        }));
        ordinals.retain_ordinals(|ordinal| {
            fields.iter().any(|field| {
                self.iter_values(field, ordinal).any(|index| indexes.contains(index as usize))
            })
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
        let field = self.find_field(name);
        let convert_index = move |index| convert(&String::from_utf8_lossy(&self.get_name(index)));
        let converted: Option<Vec<T>> = (field.values.len() < ordinals.count_ordinals())
            .then(|| field.values.clone().map(&convert_index).collect());
        move |ordinal| {
            let results = self.iter_values(&field, ordinal).map(|index| match &converted {
                Some(converted) => converted[(index - field.values.start) as usize].clone(),
                None => convert_index(index),
            });
            results.collect()
        }
    }

    /// Returns the index of each value of the field `name` that some of `ordinals` have, and their
    /// number. [`Self::get_name`] gives the value.
    pub fn count_values(&self, name: &str, ordinals: &OrdinalSet) -> Vec<(u32, u32)> {
        let field = self.find_field(name);
        if field.values.is_empty() {
            return Vec::new();
        }
        let first_index = field.values.start;
        if field.values.len() > MAX_COUNTERS_PER_DOCUMENT * ordinals.count_ordinals() {
            let indexes = ordinals.iter_from(0).flat_map(|next| self.iter_values(&field, next));
            let counted = indexes.sorted_unstable().dedup_with_count();
            return counted.map(|(count, index)| (index, count as u32)).collect();
        }
        // The first counter is that of the documents without a value in the column.
        let mut counts = vec![0; 1 + field.values.len()];
        if let Some(column) = field.column {
            visit_ordinals(ordinals, |next| counts[column.get_value(next) as usize] += 1);
        }
        if field.has_row_entries {
            visit_ordinals(ordinals, |next| {
                let indexes = self.iter_row(next).filter(|index| field.values.contains(index));
                indexes.for_each(|index| counts[(1 + index - first_index) as usize] += 1);
            });
        }
        field.values.zip(counts.drain(1..)).filter(|&(_, count)| count > 0).collect()
    }

    /// Like [`Self::count_values`], for the names of the fields.
    pub fn count_fields(&self, ordinals: &OrdinalSet) -> Vec<(u32, u32)> {
        let mut counts = vec![0; self.field_layouts.len() as usize];
        if self.rows.len() > 0 {
            visit_ordinals(ordinals, |ordinal| {
                let find_field = |index| self.count_fields_while(|start| start <= index) - 1;
                let fields = self.iter_row(ordinal).map(find_field).dedup();
                fields.for_each(|field| counts[field as usize] += 1);
            });
        }
        let counted = (0..).zip(counts).map(|(number, mut count)| {
            // A document with such a field in its row has it in the column too.
            if let Some(column) = self.get_field(number).column {
                count = 0;
                visit_ordinals(ordinals, |next| count += u32::from(column.get_value(next) > 0));
            }
            (self.field_starts.get_value(number), count)
        });
        counted.filter(|&(_, count)| count > 0).collect()
    }

    /// Iterates over the indexes of the values of `field` that the document at `ordinal` has.
    #[inline(always)]
    fn iter_values(&self, field: &Field, ordinal: u32) -> impl Iterator<Item = u32> {
        let entry = field.column.and_then(|column| column.get_value(ordinal).checked_sub(1));
        let row = field.has_row_entries.then(|| self.iter_row(ordinal)).into_iter().flatten();
        let first = entry.map(|entry| field.values.start + entry);
        first.into_iter().chain(row.filter(|index| field.values.contains(index)))
    }

    #[inline(always)]
    fn iter_row(&self, ordinal: u32) -> impl Iterator<Item = u32> {
        self.row_starts.get_range(ordinal).map(|position| self.rows.get_value(position))
    }

    fn find_field(&self, name: &str) -> Field<'_> {
        let number = self.count_fields_while(|start| *self.get_name(start) < *name.as_bytes());
        let is_found = number < self.field_layouts.len()
            && self.get_name(self.field_starts.get_value(number)) == name.as_bytes();
        if is_found { self.get_field(number) } else { Field::default() }
    }

    fn get_field(&self, number: u32) -> Field<'_> {
        let (names, layout) =
            (self.field_starts.get_range(number), self.field_layouts.get_value(number));
        Field {
            values: names.start + 1..names.end,
            column: (layout >> COLUMN_SHIFT)
                .checked_sub(1)
                .map(|index| &self.columns[index as usize]),
            has_row_entries: layout & HAS_ROW_ENTRIES != 0,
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

    /// Returns the value or the field at `index`.
    #[inline]
    pub fn get_name(&self, index: u32) -> Cow<'_, [u8]> {
        let range = self.name_offsets.get_range(index);
        let mut name = Cow::from(&self.text[range.start as usize..range.end as usize]);
        if let Some(cipher) = &self.cipher {
            cipher(range.start as usize, name.to_mut());
        }
        name
    }
}

/// Has a loop of its own for each kind of set, so that `visit` is inlined into both.
#[inline(always)]
fn visit_ordinals(ordinals: &OrdinalSet, mut visit: impl FnMut(u32)) {
    match ordinals {
        OrdinalSet::Sparse(ordinals) => ordinals.iter().copied().for_each(visit),
        OrdinalSet::Dense(bits) => {
            for (index, mut block) in (0..).zip(bits.as_slice().iter().copied()) {
                while block != 0 {
                    visit(index * Block::BITS + block.trailing_zeros());
                    block &= block - 1;
                }
            }
        }
    }
}
