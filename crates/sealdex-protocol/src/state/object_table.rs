//! The layouts and reference counts of objects.
//!
//! The table of 100 TB has 3 million entries. They are in copy-on-write pages, so a clone is cheap.

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::placement_code::PlacementCode;
use crate::ObjectId;
use crate::catalog::{FileId, ObjectLayout};
use crate::command::{Rejection, Upload};

/// The leading bits of an object's random ID, which select its page.
const PAGE_BITS: u32 = 12;

/// The objects that a run, a deletion delta, a tail entry, a setting or a session references.
///
/// It serializes as version 9 does. Later versions use `CompactTable`.
#[derive(Clone, Debug, Default)]
pub struct ObjectTable {
    /// No page is empty, and each ascends by ID.
    pages: BTreeMap<u16, Arc<Vec<ObjectEntry>>>,
    object_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ObjectEntry {
    id: ObjectId,
    length: u64,
    generation: u64,
    placement: PlacementCode,
    reference_count: u32,
}

impl ObjectEntry {
    fn new(id: ObjectId, layout: &ObjectLayout, reference_count: u32) -> Self {
        let ObjectLayout { length, generation, .. } = *layout;
        Self { id, length, generation, placement: PlacementCode::encode(layout), reference_count }
    }

    fn decode_layout(&self) -> Arc<ObjectLayout> {
        self.placement.decode(self.length, self.generation).into()
    }
}

fn get_page_number(object: &ObjectId) -> u16 {
    u16::from_be_bytes([object.0[0], object.0[1]]) >> (u16::BITS - PAGE_BITS)
}

fn search_page(page: &[ObjectEntry], object: ObjectId) -> Result<usize, usize> {
    page.binary_search_by_key(&object, |entry| entry.id)
}

impl ObjectTable {
    /// Returns the current layout of `object`.
    pub fn get_layout(&self, object: ObjectId) -> Option<Arc<ObjectLayout>> {
        self.get_entry(object).map(ObjectEntry::decode_layout)
    }

    /// Whether anything references `object`.
    pub fn contains_object(&self, object: ObjectId) -> bool {
        self.get_entry(object).is_some()
    }

    /// Iterates over the objects whose ID is in `range`, in order.
    pub fn iter_range(
        &self,
        range: impl RangeBounds<ObjectId>,
    ) -> impl Iterator<Item = (ObjectId, Arc<ObjectLayout>)> {
        self.iter_entries(range).map(|entry| (entry.id, entry.decode_layout()))
    }

    /// Like [`Self::iter_range`], without the cost of the layouts.
    pub fn iter_ids(&self, range: impl RangeBounds<ObjectId>) -> impl Iterator<Item = ObjectId> {
        self.iter_entries(range).map(|entry| entry.id)
    }

    /// Groups the objects by their holders and their number of data fragments. Iterates over a layout
    /// without a length or a generation for each group, with its number of objects.
    pub fn iter_placements(&self) -> impl Iterator<Item = (ObjectLayout, usize)> {
        let mut counts = HashMap::<_, usize>::default();
        self.iter_entries(..).for_each(|entry| *counts.entry(&entry.placement).or_default() += 1);
        counts.into_iter().map(|(placement, count)| (placement.decode(0, 0), count))
    }

    /// Iterates over the IDs and lengths of the objects whose placement `is_selected`. That is called
    /// once for each layout of [`Self::iter_placements`].
    pub fn select_objects(
        &self,
        is_selected: impl Fn(&ObjectLayout) -> bool,
    ) -> impl Iterator<Item = (ObjectId, u64)> {
        let mut results = HashMap::default();
        let selected = self.iter_entries(..).filter(move |&ObjectEntry { placement, .. }| {
            *results.entry(placement).or_insert_with(|| is_selected(&placement.decode(0, 0)))
        });
        selected.map(|entry| (entry.id, entry.length))
    }

    /// Returns the number of objects.
    pub fn count_objects(&self) -> usize {
        self.object_count
    }

    /// Returns the sum of the objects' lengths. Visits every object.
    pub fn count_bytes(&self) -> u64 {
        self.iter_entries(..).map(|entry| entry.length).sum()
    }

    /// Like [`Self::get_layout`], for a command that needs `object`.
    pub(super) fn require_layout(&self, object: ObjectId) -> Result<Arc<ObjectLayout>, Rejection> {
        self.get_layout(object).ok_or(Rejection::ObjectMissing(object))
    }

    pub(super) fn set_layout(&mut self, object: ObjectId, layout: &ObjectLayout) {
        let (page, index) = self.locate_entry(object);
        page[index] = ObjectEntry::new(object, layout, page[index].reference_count);
    }

    /// Adds the object of `upload` without a reference, unless it is in the table.
    pub(super) fn insert_upload(&mut self, upload: &Upload) {
        self.insert_entry(ObjectEntry::new(upload.object, &upload.layout, 0));
    }

    pub(super) fn add_reference(&mut self, object: ObjectId) {
        let (page, index) = self.locate_entry(object);
        page[index].reference_count += 1;
    }

    pub(super) fn release_references<'a>(
        &mut self,
        objects: impl IntoIterator<Item = &'a ObjectId>,
        removed: &mut Vec<FileId>,
    ) {
        for object in objects {
            let (page, index) = self.locate_entry(*object);
            page[index].reference_count -= 1;
            if page[index].reference_count == 0 {
                page.remove(index);
                if page.is_empty() {
                    self.pages.remove(&get_page_number(object));
                }
                self.object_count -= 1;
                removed.push(FileId::Object(*object));
            }
        }
    }

    fn insert_entry(&mut self, entry: ObjectEntry) {
        let page = self.pages.entry(get_page_number(&entry.id)).or_default();
        if let Err(index) = search_page(page, entry.id) {
            Arc::make_mut(page).insert(index, entry);
            self.object_count += 1;
        }
    }

    fn get_entry(&self, object: ObjectId) -> Option<&ObjectEntry> {
        let page = self.pages.get(&get_page_number(&object))?;
        Some(&page[search_page(page, object).ok()?])
    }

    fn locate_entry(&mut self, object: ObjectId) -> (&mut Vec<ObjectEntry>, usize) {
        const IS_PRESENT: &str = "a referenced object is in the table";
        let page = self.pages.get_mut(&get_page_number(&object)).expect(IS_PRESENT);
        let index = search_page(page, object).expect(IS_PRESENT);
        (Arc::make_mut(page), index)
    }

    fn iter_entries(
        &self,
        range: impl RangeBounds<ObjectId>,
    ) -> impl Iterator<Item = &ObjectEntry> {
        let (start, end) = (range.start_bound().cloned(), range.end_bound().cloned());
        let first_page = match &start {
            Bound::Included(object) | Bound::Excluded(object) => get_page_number(object),
            Bound::Unbounded => 0,
        };
        let entries = self.pages.range(first_page..).flat_map(move |(_, page)| {
            &page[page.partition_point(|entry| !(start, Bound::Unbounded).contains(&entry.id))..]
        });
        entries.take_while(move |entry| (Bound::Unbounded, end).contains(&entry.id))
    }

    fn from_entries(entries: impl IntoIterator<Item = ObjectEntry>) -> Self {
        let mut table = Self::default();
        entries.into_iter().for_each(|entry| table.insert_entry(entry));
        table
    }

    fn serialize_entries<'a, S: Serializer, T: Serialize>(
        &'a self,
        serializer: S,
        convert_entry: impl Fn(&'a ObjectEntry) -> T,
    ) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeSeq;
        let mut sequence = serializer.serialize_seq(Some(self.object_count))?;
        for entry in self.iter_entries(..) {
            sequence.serialize_element(&convert_entry(entry))?;
        }
        sequence.end()
    }
}

impl Serialize for ObjectTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.serialize_entries(serializer, |entry| {
            (entry.id, entry.decode_layout(), entry.reference_count)
        })
    }
}

impl<'de> Deserialize<'de> for ObjectTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let entries = Vec::<(_, ObjectLayout, _)>::deserialize(deserializer)?.into_iter();
        Ok(Self::from_entries(
            entries.map(|(id, layout, count)| ObjectEntry::new(id, &layout, count)),
        ))
    }
}

/// Serializes a table with its placement codes: about 40 bytes an object.
pub(super) struct CompactTable(pub ObjectTable);

impl Serialize for CompactTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize_entries(serializer, |entry| entry)
    }
}

impl<'de> Deserialize<'de> for CompactTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(ObjectTable::from_entries(Vec::deserialize(deserializer)?)))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IteratorRandom;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::{ServerId, SessionId, codec};

    /// The table of version 9.
    type Model = BTreeMap<ObjectId, (Arc<ObjectLayout>, u32)>;

    fn generate_id(rng: &mut StdRng) -> ObjectId {
        let mut id = [0; 16];
        (id[0], id[1], id[15]) = (rng.random_range(0..3) * 127, rng.random(), rng.random());
        ObjectId(id)
    }

    fn generate_layout(rng: &mut StdRng) -> Arc<ObjectLayout> {
        let holders = (1..4)
            .map(|number| rng.random_bool(0.8).then_some(ServerId { number, incarnation: 1 }))
            .collect();
        let length = rng.random_range(0..1 << 25);
        ObjectLayout { length, generation: rng.random(), data_fragments: 1, holders }.into()
    }

    fn check_table(table: &ObjectTable, model: &Model, rng: &mut StdRng) {
        assert_eq!(codec::encode(table), codec::encode(model));
        let compact: CompactTable =
            codec::decode(&codec::encode(&CompactTable(table.clone()))).unwrap();
        let released: ObjectTable = codec::decode(&codec::encode(model)).unwrap();
        assert_eq!(codec::encode(&compact.0), codec::encode(&released));
        let mut ids = model.keys().copied().choose_multiple(rng, 1);
        ids.extend([ObjectId([0; 16]), generate_id(rng)]);
        ids.sort();
        let range = (Bound::Excluded(ids[1]), Bound::Included(ids[ids.len() - 1]));
        assert!(table.iter_ids(range).eq(model.range(range).map(|(&id, _)| id)));
        assert!(table.iter_ids(ids[1]..).eq(model.range(ids[1]..).map(|(&id, _)| id)));
        for (placement, count) in table.iter_placements() {
            let equal = model.values().filter(|(layout, _)| layout.holders == placement.holders);
            assert_eq!(count, equal.count());
        }
        assert_eq!(table.iter_placements().map(|(_, count)| count).sum::<usize>(), model.len());
    }

    #[test]
    fn table_and_its_earlier_clones_equal_a_map() {
        let rng = &mut StdRng::seed_from_u64(1);
        let (mut table, mut model, mut clones) = (ObjectTable::default(), Model::new(), Vec::new());
        for step in 0..3000 {
            match (model.keys().copied().choose(rng), rng.random_range(0..5)) {
                (Some(object), 0 | 1) => {
                    let mut removed = Vec::new();
                    table.release_references(&[object], &mut removed);
                    model.get_mut(&object).unwrap().1 -= 1;
                    assert_eq!(removed.len(), usize::from(model[&object].1 == 0));
                    model.retain(|_, (_, count)| *count > 0);
                }
                (Some(object), 2) => {
                    model.get_mut(&object).unwrap().0 = generate_layout(rng);
                    table.set_layout(object, &model[&object].0);
                }
                (known, choice) => {
                    let object = known.filter(|_| choice == 3 && step % 2 == 0);
                    let object = object.unwrap_or_else(|| generate_id(rng));
                    let layout = generate_layout(rng);
                    model.entry(object).or_insert((layout.clone(), 0)).1 += 1;
                    table.insert_upload(&Upload { session: SessionId(1), object, layout });
                    table.add_reference(object);
                }
            }
            clones.extend((step % 50 == 0).then(|| (table.clone(), model.clone())));
        }
        clones.iter().for_each(|(table, model)| check_table(table, model, rng));
    }
}
