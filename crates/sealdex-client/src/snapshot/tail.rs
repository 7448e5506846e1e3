//! The updates that are not sealed yet, and the search among their documents.

use foldhash::HashMap;
use foldhash::fast::RandomState;
use parking_lot::Mutex;
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Query;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::date_stamps::UpdatedDates;
use super::rows::TailRows;
use super::tail_index::{MAX_INDEX_WEIGHT, Put, TailCandidate, TailIndex};
use super::tail_records::TailRecords;
use super::tail_texts::TailTexts;
use super::updates::{LatestVersions, LoggedUpdate, list_rows};
use crate::record::Record;

/// New puts are indexed together with each preceding index of at most this many times their weight.
const MERGE_RATIO: usize = 4;

#[derive(Default)]
pub(crate) struct Tail {
    /// The updates with their indexes, oldest first.
    pub(super) updates: Vec<(u64, LoggedUpdate)>,
    pub versions: LatestVersions,
    /// Follows `updates` only when it is captured.
    records: Mutex<TailRecords>,
    pub rows: TailRows,
    pub texts: TailTexts,
    pub dates: UpdatedDates,
    /// Together they hold every put of `updates`, in order. None is empty.
    indexes: Arc<Vec<Arc<TailIndex>>>,
    /// The [`Put::superseding_index`] of each live document.
    superseding_indexes: HashMap<DocumentHash, Arc<AtomicU64>>,
    hasher: RandomState,
    /// For each earlier analyzer version, the index of the last of `updates` that puts a document of it.
    pub(super) last_outdated_indexes: BTreeMap<u8, u64>,
}

/// The documents of a [`Tail`] at one index. Only this can be searched, so that no search holds the
/// snapshot's lock (`journal/decisions/search/tail-outside-the-lock.md`).
#[derive(Clone)]
pub(crate) struct CapturedTail {
    indexes: Arc<Vec<Arc<TailIndex>>>,
    hasher: RandomState,
    /// That of the last update.
    log_index: u64,
}

impl CapturedTail {
    /// Returns the number of parts, each of which has at most [`MAX_INDEX_WEIGHT`] pairs or one put.
    pub fn count_parts(&self) -> usize {
        self.indexes.len()
    }

    /// Iterates over the puts of one part that may match `query`, superseded ones included.
    pub fn iter_candidates<'a>(
        &'a self,
        part_index: usize,
        query: &Query,
    ) -> impl Iterator<Item = TailCandidate<'a>> + use<'a> {
        self.indexes[part_index].iter_candidates(&self.hasher, query)
    }

    /// Whether `candidate` is the version of its document at this capture.
    pub fn is_live(&self, candidate: TailCandidate) -> bool {
        candidate.get_put().is_live(self.log_index)
    }

    /// Calls `on_match` with the hash and the upgraded record of each document that matches `query`.
    /// It has no step limit, so `query` must not be a user's.
    pub fn visit_matches(&self, query: &Query, mut on_match: impl FnMut(DocumentHash, &Record)) {
        for candidate in (0..self.count_parts()).flat_map(|part| self.iter_candidates(part, query))
        {
            let record = candidate.get_record();
            if record.matches_with(query, |term| Some(candidate.has_term(term)))
                && self.is_live(candidate)
            {
                on_match(candidate.get_hash(), record);
            }
        }
    }

    /// Iterates over the hashes of the live documents.
    pub fn iter_hashes(&self) -> impl Iterator<Item = DocumentHash> {
        let puts = self.indexes.iter().flat_map(|index| &index.puts);
        puts.filter(|put| put.is_live(self.log_index)).map(|put| put.hash)
    }
}

impl Tail {
    pub(super) fn append_updates(&mut self, updates: Vec<(u64, LoggedUpdate)>) {
        let (mut puts, mut weight) = (Vec::new(), 0);
        for &(log_index, ref update) in &updates {
            self.versions.apply_update(log_index, update);
            self.dates.apply_update(log_index, update);
            for operation in &update.operations {
                if let Some(previous) = self.superseding_indexes.remove(&operation.get_hash()) {
                    previous.store(log_index, Ordering::Relaxed);
                }
                let Some(record) = &operation.record else {
                    self.texts.apply_write(log_index, operation.get_hash(), None);
                    continue;
                };
                let put = Put::new(log_index, operation.get_hash(), record);
                self.superseding_indexes.insert(put.hash, put.superseding_index.clone());
                self.texts.apply_write(log_index, put.hash, Some(&put.record));
                if record.is_outdated() {
                    self.last_outdated_indexes.insert(record.get_analyzer_version(), log_index);
                }
                let put_weight = put.get_weight();
                if weight + put_weight > MAX_INDEX_WEIGHT {
                    self.append_index(std::mem::take(&mut puts), std::mem::take(&mut weight));
                }
                weight += put_weight;
                puts.push(put);
            }
        }
        self.append_index(puts, weight);
        self.rows.append_rows(list_rows(&updates));
        self.updates.extend(updates);
    }

    fn append_index(&mut self, mut puts: Vec<Put>, mut weight: usize) {
        if puts.is_empty() {
            return;
        }
        let indexes = Arc::make_mut(&mut self.indexes);
        while let Some(previous) = indexes.pop_if(|previous| {
            previous.weight <= MERGE_RATIO * weight && previous.weight + weight <= MAX_INDEX_WEIGHT
        }) {
            weight += previous.weight;
            let previous = Arc::try_unwrap(previous);
            puts.splice(..0, previous.map_or_else(|shared| shared.puts.clone(), |own| own.puts));
        }
        indexes.push(TailIndex::build(&self.hasher, puts).into());
    }

    /// Removes the `sealed_count` oldest updates. At most one index is rebuilt.
    pub(super) fn remove_sealed(&mut self, sealed_count: usize) {
        let sealed_updates = Vec::from_iter(self.updates.drain(..sealed_count));
        let Some(&(sealed_index, _)) = sealed_updates.last() else { return };
        self.last_outdated_indexes.retain(|_, log_index| *log_index > sealed_index);
        self.rows.remove_sealed(sealed_index);
        let records = std::mem::take(self.records.get_mut());
        let texts = self.texts.remove_sealed(sealed_index);
        self.versions.0.retain(|_, (log_index, _)| *log_index > sealed_index);
        self.superseding_indexes.retain(|hash, _| self.versions.0.contains_key(hash));
        let dates = std::mem::replace(&mut self.dates, UpdatedDates::new(&self.updates));
        let is_sealed = |put: &Put| put.log_index <= sealed_index;
        let indexes = Arc::make_mut(&mut self.indexes);
        let removed_count = indexes.partition_point(|index| is_sealed(&index.puts[0]));
        let removed = Vec::from_iter(indexes.drain(..removed_count));
        if let Some(TailIndex { puts, .. }) = removed.last().map(Arc::as_ref)
            && let kept = puts[puts.partition_point(is_sealed)..].to_vec()
            && !kept.is_empty()
        {
            indexes.insert(0, TailIndex::build(&self.hasher, kept).into());
        }
        tokio::task::spawn_blocking(move || drop((sealed_updates, removed, texts, dates, records)));
    }

    /// Returns the content of `versions`, in amortized logarithmic time for each new write.
    pub fn capture_records(&self) -> TailRecords {
        let mut records = self.records.lock();
        records.catch_up(&self.updates);
        records.clone()
    }

    /// Takes constant time.
    pub fn capture_indexes(&self) -> CapturedTail {
        let log_index = self.updates.last().map_or(0, |(log_index, _)| *log_index);
        CapturedTail { indexes: self.indexes.clone(), hasher: self.hasher.clone(), log_index }
    }

    /// Iterates over the record of every put, superseded ones included.
    pub fn iter_records(&self) -> impl Iterator<Item = &Record> {
        let operations = self.updates.iter().flat_map(|(_, update)| &update.operations);
        operations.flat_map(|operation| &operation.record)
    }

    /// Returns the updates before `end_index` that were not refused, by their index.
    pub fn copy_updates(&self, end_index: u64) -> HashMap<u64, LoggedUpdate> {
        let updates = self.updates.iter().take_while(|(index, _)| *index < end_index);
        updates.filter(|(_, update)| !update.operations.is_empty()).cloned().collect()
    }

    /// Returns the documents that conditional updates wrote.
    pub fn iter_conditional_writes(&self) -> impl Iterator<Item = DocumentHash> {
        let updates = self.updates.iter().filter(|(_, update)| update.guard.is_some());
        updates.flat_map(|(_, update)| &update.operations).map(|operation| operation.get_hash())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use compact_str::CompactString;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::snapshot::LoggedOperation;
    use crate::{Body, Document};

    /// For each live document, the log index of its put and its keywords.
    type Model = BTreeMap<String, (u64, BTreeSet<CompactString>)>;

    fn draw_keywords(rng: &mut StdRng, counts: std::ops::Range<usize>) -> Vec<CompactString> {
        let count = rng.random_range(counts);
        (0..count).map(|_| (1e4f64.powf(rng.random()) as u32).to_string().into()).collect()
    }

    fn generate_update(rng: &mut StdRng, model: &mut Model, log_index: u64) -> LoggedUpdate {
        let operation_count = if rng.random_ratio(1, 30) { 4000 } else { rng.random_range(0..4) };
        let operations = (0..operation_count).map(|_| {
            let number = rng.random_range(0..3000);
            let id = format!("d{number}");
            model.remove(&id);
            let record = rng.random_ratio(4, 5).then(|| {
                let mut keywords = draw_keywords(rng, 0..80);
                if rng.random_ratio(1, 8000) {
                    keywords.extend((0..70_000).map(|number: u32| number.to_string().into()));
                }
                model.insert(id.clone(), (log_index, keywords.iter().cloned().collect()));
                let keywords = keywords.into_iter().map(String::from).collect();
                Record::encode(&Document { id, keywords, body: Body::Empty }).unwrap()
            });
            LoggedOperation::new(DocumentHash(number), record)
        });
        LoggedUpdate { operations: operations.collect(), resolved_version: 0, guard: None }
    }

    #[tokio::test]
    async fn captured_records_keep_the_versions_at_their_capture() {
        let (rng, mut tail) = (&mut StdRng::seed_from_u64(2), Tail::default());
        let (mut model, mut captures) = (Model::new(), Vec::new());
        for index in 0..120 {
            tail.append_updates(vec![(index, generate_update(rng, &mut model, index))]);
            if index % 40 == 25 {
                tail.remove_sealed(rng.random_range(1..tail.updates.len()));
            }
            if rng.random_ratio(2, 3) {
                captures.push((tail.capture_records(), tail.versions.0.clone()));
            }
        }
        let get_address = |record: &Record| record.0.as_ptr();
        for (records, versions) in captures {
            for hash in (0..3000).map(DocumentHash) {
                let expected = versions.get(&hash).map(|(_, record)| record.as_ref());
                assert_eq!(
                    records.get_version(hash).map(|record| record.map(get_address)),
                    expected.map(|record| record.map(get_address))
                );
            }
            let mut addresses = Vec::from_iter(records.iter_records().map(get_address));
            addresses.sort();
            let expected = versions.values().flat_map(|(_, record)| record).map(get_address);
            assert_eq!(addresses, Vec::from_iter(BTreeSet::from_iter(expected)));
        }
    }

    #[tokio::test]
    async fn searches_equal_the_model_across_index_merges_and_seals() {
        let (rng, mut tail, mut model) =
            (&mut StdRng::seed_from_u64(1), Tail::default(), Model::new());
        let (mut max_index_count, mut match_count) = (0, 0);
        for step in 0..150 {
            // The searches read this capture after the step's updates and its seal.
            let (captured, captured_model) = (tail.capture_indexes(), model.clone());
            let updates = (2 * step..2 * step + 2)
                .map(|index| (index, generate_update(rng, &mut model, index)));
            tail.append_updates(updates.collect());
            if rng.random_ratio(1, 20) {
                let sealed_count = rng.random_range(1..=tail.updates.len());
                model.retain(|_, (log_index, _)| *log_index > tail.updates[sealed_count - 1].0);
                tail.remove_sealed(sealed_count);
            }
            max_index_count = max_index_count.max(tail.indexes.len());
            for group_count in [1, 1, 2, 2, 3] {
                let groups = Vec::from_iter((0..group_count).map(|_| draw_keywords(rng, 1..4)));
                let (excluded, mut ids) = (draw_keywords(rng, 0..3), Vec::new());
                let find_any = |group: &Vec<_>| Query::any(group.iter().cloned().map(Query::Term));
                let query = Query::all(groups.iter().map(find_any).chain([!find_any(&excluded)]));
                captured
                    .visit_matches(&query, |_, record| ids.push(record.get_header().id.to_vec()));
                ids.sort();
                let expected = captured_model.iter().filter(|(_, (_, keywords))| {
                    let has_any = |group: &Vec<_>| group.iter().any(|word| keywords.contains(word));
                    groups.iter().all(has_any) && !has_any(&excluded)
                });
                assert_eq!(ids, Vec::from_iter(expected.map(|(id, _)| id.as_bytes())));
                match_count += ids.len();
            }
        }
        assert!(match_count > 10_000, "match_count = {match_count}");
        assert!((5..30).contains(&max_index_count), "max_index_count = {max_index_count}");
    }
}
