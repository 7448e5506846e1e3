//! Gives an owner the hidden sets of a coordinator's snapshot.
//!
//! Each version of a run's set has a random ID. A request describes it by its difference from a version
//! that the owner has acknowledged, which may be an earlier or a later one. The owner only caches
//! versions, so a restart, an eviction or a reordering of calls costs a resend and changes no answer.

use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::{Block, FixedBitSet};
use foldhash::HashMap;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use sealdex_protocol::RunId;
use serde::{Deserialize, Serialize};

use crate::snapshot::CatalogView;

const ORDINAL_BYTES: usize = size_of::<u32>();
/// The memory of a cached version besides its bits.
const ENTRY_BYTES: u64 = 128;
const EXPECTED_ENTRIES: usize = 1 << 12;

type VersionId = [u8; 16];

/// The hidden sets of one snapshot.
#[derive(Clone)]
pub(super) struct HiddenSnapshot {
    /// By run index.
    pub sets: Arc<Vec<Arc<FixedBitSet>>>,
    pub operation_count: u64,
}

/// Its size depends on the number of operations in the log, and not on the documents that they replace.
#[derive(Serialize, Deserialize)]
pub(super) struct HiddenSets {
    runs: Vec<EncodedSet>,
    /// The ordinals of all differences, followed by padding.
    ordinals: Bytes,
}

#[derive(Serialize, Deserialize)]
enum EncodedSet {
    Bitmap { id: VersionId, bits: FixedBitSet },
    Difference { id: VersionId, base: VersionId, ordinal_count: [u8; 4] },
}

#[derive(Clone)]
pub(super) struct Version {
    id: VersionId,
    set: Arc<FixedBitSet>,
    operation_count: u64,
    import_version: u64,
}

struct SentVersions {
    latest: Version,
    acknowledged: Option<Version>,
}

/// What a coordinator has sent to one owner.
#[derive(Default)]
pub(super) struct SentSets(HashMap<RunId, SentVersions>);

impl SentSets {
    /// Encodes the sets of the runs at `run_indexes`, and returns their versions.
    pub fn encode_sets(
        &mut self,
        catalog: &CatalogView,
        hidden: &HiddenSnapshot,
        run_indexes: &[usize],
        needs_bitmaps: bool,
    ) -> (HiddenSets, Vec<(RunId, Version)>) {
        let (operation_count, import_version) =
            (hidden.operation_count, catalog.source.import_version);
        let (mut versions, mut bases) = (Vec::new(), Vec::new());
        for &index in run_indexes {
            let (run, set) = (catalog.runs[index].run.id, hidden.sets[index].clone());
            let sent = self.0.get(&run);
            let base = sent.and_then(|sent| sent.acknowledged.clone());
            let mut known = base.iter().chain(sent.map(|sent| &sent.latest));
            let id = known.find(|known| Arc::ptr_eq(&known.set, &set)).map(|known| known.id);
            let id = id.unwrap_or_else(rand::random);
            let latest = Version { id, set, operation_count, import_version };
            self.0.insert(run, SentVersions { latest: latest.clone(), acknowledged: base.clone() });
            versions.push((run, latest));
            // An import hides documents without an operation.
            bases.push(base.filter(|base| !needs_bitmaps && base.import_version == import_version));
        }
        if self.0.len() > run_indexes.len() {
            self.0.retain(|&run, _| catalog.get_run(run).is_some());
        }
        let encoded = encode_versions(&versions, &bases)
            .or_else(|| encode_versions(&versions, &vec![None; versions.len()]));
        (encoded.expect("bitmaps need no ordinals"), versions)
    }

    /// Call this when the owner has run a request with `versions`.
    pub fn acknowledge_versions(&mut self, versions: Vec<(RunId, Version)>) {
        for (run, version) in versions {
            if let Some(SentVersions { acknowledged, .. }) = self.0.get_mut(&run)
                && acknowledged.as_ref().is_none_or(|old| {
                    (old.import_version, old.operation_count)
                        <= (version.import_version, version.operation_count)
                })
            {
                *acknowledged = Some(version);
            }
        }
    }
}

/// Returns `None` if the differences from `bases` exceed the operations since, or the size of bitmaps.
fn encode_versions(versions: &[(RunId, Version)], bases: &[Option<Version>]) -> Option<HiddenSets> {
    let (mut ordinals, mut operation_count, mut bitmap_bytes) = (Vec::new(), 0, 0);
    let runs = Vec::from_iter(versions.iter().zip(bases).map(|((_, version), base)| {
        let id = version.id;
        let Some(base) = base else {
            return EncodedSet::Bitmap { id, bits: (*version.set).clone() };
        };
        operation_count =
            version.operation_count.abs_diff(base.operation_count).max(operation_count);
        bitmap_bytes += version.set.len().div_ceil(8);
        let start = ordinals.len();
        if id != base.id {
            append_difference(&base.set, &version.set, &mut ordinals);
        }
        let ordinal_count = (((ordinals.len() - start) / ORDINAL_BYTES) as u32).to_le_bytes();
        EncodedSet::Difference { id, base: base.id, ordinal_count }
    }));
    let padded_bytes = operation_count as usize * ORDINAL_BYTES;
    (ordinals.len()..=bitmap_bytes).contains(&padded_bytes).then(|| {
        ordinals.resize(padded_bytes, 0);
        HiddenSets { runs, ordinals: ordinals.into() }
    })
}

/// Appends the ordinals that are in exactly one of the sets.
fn append_difference(left: &FixedBitSet, right: &FixedBitSet, output: &mut Vec<u8>) {
    for (index, (left, right)) in (0..).zip(left.as_slice().iter().zip(right.as_slice())) {
        let mut block = left ^ right;
        while block != 0 {
            output.extend((index * Block::BITS + block.trailing_zeros()).to_le_bytes());
            block &= block - 1;
        }
    }
}

/// The versions that an owner has received.
pub(super) struct ReceivedSets(Cache<VersionId, Arc<FixedBitSet>, BitmapWeighter>);

#[derive(Clone)]
struct BitmapWeighter;

impl Weighter<VersionId, Arc<FixedBitSet>> for BitmapWeighter {
    fn weight(&self, _: &VersionId, set: &Arc<FixedBitSet>) -> u64 {
        ENTRY_BYTES + set.len() as u64 / 8
    }
}

impl ReceivedSets {
    pub fn new(max_bytes: usize) -> Self {
        let mut options = OptionsBuilder::new();
        options.estimated_items_capacity(EXPECTED_ENTRIES).weight_capacity(max_bytes as u64);
        // A new version must outlast those of other coordinators until its second use.
        let options = options.shards(1).hot_allocation(0.5).build().expect("the options are valid");
        let (hasher, lifecycle) = (DefaultHashBuilder::default(), DefaultLifecycle::default());
        Self(Cache::with_options(options, BitmapWeighter, hasher, lifecycle))
    }

    /// Returns the set of each run, or `None` if a version is not cached.
    pub fn decode_sets(&self, sets: HiddenSets) -> Option<Vec<Arc<FixedBitSet>>> {
        let mut ordinals = sets.ordinals.as_chunks().0;
        let decode_set = |encoded| {
            let (id, bits) = match encoded {
                EncodedSet::Bitmap { id, bits } => (id, bits),
                EncodedSet::Difference { id, base, ordinal_count } => {
                    let changed =
                        ordinals.split_off(..u32::from_le_bytes(ordinal_count) as usize)?;
                    if let Some(set) = self.0.get(&id) {
                        return Some(set);
                    }
                    let mut bits = Arc::unwrap_or_clone(self.0.get(&base)?);
                    for &bytes in changed {
                        let ordinal = u32::from_le_bytes(bytes) as usize;
                        (ordinal < bits.len()).then(|| bits.toggle(ordinal))?;
                    }
                    (id, bits)
                }
            };
            let set = Arc::new(bits);
            self.0.insert(id, set.clone());
            Some(set)
        };
        sets.runs.into_iter().map(decode_set).collect()
    }
}

#[cfg(test)]
mod tests {
    use sealdex_protocol::codec;

    use super::*;

    const DOCUMENT_COUNT: usize = 10_000;

    fn create_versions(hidden: [&[usize]; 2], operation_count: u64) -> Vec<(RunId, Version)> {
        let versions = hidden.iter().zip(0..).map(|(ordinals, number)| {
            let mut set = FixedBitSet::with_capacity(DOCUMENT_COUNT);
            set.extend(ordinals.iter().copied());
            let (id, set) = (rand::random(), Arc::new(set));
            (RunId([number; 16]), Version { id, set, operation_count, import_version: 0 })
        });
        versions.collect()
    }

    fn encode_from(
        bases: &[(RunId, Version)],
        versions: &[(RunId, Version)],
    ) -> Option<HiddenSets> {
        encode_versions(versions, &Vec::from_iter(bases.iter().map(|(_, base)| Some(base.clone()))))
    }

    fn list_sets(versions: &[(RunId, Version)]) -> Option<Vec<Arc<FixedBitSet>>> {
        Some(versions.iter().map(|(_, version)| version.set.clone()).collect())
    }

    #[test]
    fn owner_derives_an_earlier_or_a_later_version_only_from_a_cached_one() {
        let earlier = create_versions([&[], &[64]], 7);
        let base = create_versions([&[3], &[64, 9999]], 10);
        let later = create_versions([&[0, 3, 200], &[64, 9999]], 15);
        let received = ReceivedSets::new(1 << 20);
        assert_eq!(received.decode_sets(encode_from(&base, &later).unwrap()), None);
        let bitmaps = encode_versions(&base, &[None, None]).unwrap();
        assert_eq!(received.decode_sets(bitmaps), list_sets(&base));
        for versions in [&later, &earlier, &base, &later] {
            let encoded = encode_from(&base, versions).unwrap();
            assert_eq!(received.decode_sets(encoded), list_sets(versions));
        }
    }

    #[test]
    fn size_depends_on_the_operations_and_not_on_what_they_hide() {
        let base = create_versions([&[], &[]], 0);
        let count_bytes = |hidden, operation_count| {
            let encoded = encode_from(&base, &create_versions(hidden, operation_count));
            encoded.map(|sets| codec::encode(&sets).len())
        };
        let many = Vec::from_iter((0..DOCUMENT_COUNT).step_by(50));
        assert_eq!(count_bytes([&[], &[]], 200).unwrap(), count_bytes([&[], &many], 200).unwrap());
        assert_eq!(count_bytes([&[], &many], 199), None);
        assert_eq!(count_bytes([&[], &[]], 1000), None);
    }
}
