//! Weighs the terms of a search by a sample of the texts that its caller may see.
//!
//! The sample is the visible texts whose hash prefix is below the least power of two that admits
//! [`MIN_SAMPLE_TEXTS`]. So it follows from those texts alone, and not from their runs or from hidden
//! documents. Ordinals ascend with the hash, so it is the start of the first shard's runs.
//! For a caller who sees few texts it extends to other shards, whose owners send their sums.

use sealdex_scheme::ranking::{RankingIndex, Statistics, TextSums};

use super::query::RankedQuery;
use crate::Result;
use crate::search::batch::SnapshotView;
use crate::search::mask::Mask;
use crate::search::request::PreparedSearch;
use crate::search::scope::Scope;
use crate::search::tail::WallTest;
use crate::snapshot::{RunTable, TailText, TailTexts, get_hash_prefix};

/// The unit tests have small collections, which must be sampled too.
pub(in crate::search) const MIN_SAMPLE_TEXTS: u64 = if cfg!(test) { 64 } else { 4096 };

/// Some ascending ordinals of a run.
type RunTexts<'a> = (&'a RunTable, &'a RankingIndex, Vec<u32>);

/// For each number of significant bits, the sums of the visible texts with such a hash prefix.
pub(in crate::search) type SampleSums = Vec<TextSums>;

/// The visible texts whose hash prefixes have at most `bit_count` significant bits.
struct Sample<'a> {
    bit_count: u32,
    runs: Vec<RunTexts<'a>>,
    /// Of the runs that are not local.
    foreign: Vec<SampleSums>,
    /// With ascending hash prefixes.
    tail: Vec<(u32, &'a TailText)>,
}

/// Sums the sample that admits `min_text_count` texts. `snapshot` has the local runs, and
/// `sum_foreign_runs` gives [`sum_run_sample`] of all the others.
pub(in crate::search) async fn sum_sample<'a, F: Future<Output = Result<Vec<SampleSums>>>>(
    search: &PreparedSearch,
    (query, min_text_count): (&'a RankedQuery, u64),
    snapshot: &SnapshotView,
    mask: &Mask<'_>,
    sum_foreign_runs: impl Fn(u32) -> F,
) -> Result<Statistics<'a>> {
    let mut statistics = Statistics::new(&query.terms);
    if query.terms.is_empty() {
        return Ok(statistics);
    }
    let tail = snapshot.tail_texts.as_ref().expect("the search is ranked");
    let take_sample = |bit_count| {
        let foreign = sum_foreign_runs(bit_count);
        async move {
            let (foreign, runs) =
                (foreign.await?, list_run_texts(query, snapshot, mask, bit_count)?);
            let tail = list_tail_texts(search, query, tail, bit_count);
            Result::<_>::Ok(Sample { bit_count, runs, foreign, tail })
        }
    };
    // The first guess affects only the time.
    let excess = snapshot.catalog.stored_document_count / min_text_count;
    let mut sample = take_sample(u32::BITS.saturating_sub(excess.max(1).ilog2())).await?;
    while sample.bit_count < u32::BITS
        && let text_count = sample.count_texts(sample.bit_count)
        && text_count < min_text_count
    {
        let shortfall = min_text_count / (text_count + 1);
        sample = take_sample(u32::BITS.min(sample.bit_count + shortfall.ilog2() + 1)).await?;
    }
    while sample.bit_count > 0 && sample.count_texts(sample.bit_count - 1) >= min_text_count {
        sample.bit_count -= 1;
    }
    for (table, index, ordinals) in &sample.runs {
        statistics.add_run(index, select_ordinals(table, ordinals, sample.bit_count));
    }
    for (_, text) in sample.select_tail(sample.bit_count) {
        statistics.add_text(text.get_codes());
    }
    sample.select_foreign(sample.bit_count).for_each(|sums| statistics.add_sums(sums));
    Ok(statistics)
}

/// Sums the visible texts in the runs of `snapshot` whose hash prefixes have at most `bit_count` bits.
pub(in crate::search) fn sum_run_sample(
    query: &RankedQuery,
    snapshot: &SnapshotView,
    mask: &Mask,
    bit_count: u32,
) -> Result<SampleSums> {
    let mut levels = Vec::from_iter((0..=bit_count).map(|_| Statistics::new(&query.terms)));
    for (table, index, ordinals) in list_run_texts(query, snapshot, mask, bit_count)? {
        let mut rest = &ordinals[..];
        for (level_bit_count, statistics) in (0..).zip(&mut levels) {
            let level;
            (level, rest) = rest.split_at(select_ordinals(table, rest, level_bit_count).len());
            if !level.is_empty() {
                statistics.add_run(index, level);
            }
        }
    }
    Ok(levels.into_iter().map(Statistics::into_sums).collect())
}

impl Sample<'_> {
    /// `bit_count` is at most that of the sample.
    fn count_texts(&self, bit_count: u32) -> u64 {
        let runs = self.runs.iter();
        let counts =
            runs.map(|(table, _, ordinals)| select_ordinals(table, ordinals, bit_count).len());
        let foreign_count: u64 = self.select_foreign(bit_count).map(|sums| sums.text_count).sum();
        (counts.sum::<usize>() + self.select_tail(bit_count).len()) as u64 + foreign_count
    }

    fn select_foreign(&self, bit_count: u32) -> impl Iterator<Item = &TextSums> {
        self.foreign.iter().flat_map(move |levels| &levels[..=bit_count as usize])
    }

    fn select_tail(&self, bit_count: u32) -> &[(u32, &TailText)] {
        &self.tail[..self.tail.partition_point(|&(prefix, _)| u64::from(prefix) < 1 << bit_count)]
    }
}

fn select_ordinals<'a>(table: &RunTable, ordinals: &'a [u32], bit_count: u32) -> &'a [u32] {
    let is_selected = |&ordinal: &u32| u64::from(table.get_hash_prefix(ordinal)) < 1 << bit_count;
    &ordinals[..ordinals.partition_point(is_selected)]
}

fn list_run_texts<'a>(
    query: &RankedQuery,
    snapshot: &'a SnapshotView,
    mask: &Mask,
    bit_count: u32,
) -> Result<Vec<RunTexts<'a>>> {
    let (scope, mut sampled) = (Scope::from_end(1 << bit_count), Vec::new());
    let runs = snapshot.catalog.runs.iter().enumerate();
    for (run_index, run) in runs.filter(|(_, run)| scope.overlaps_shard(run.run.shard)) {
        let (table, index) = (run.get_table(), run.get_index().get_ranking_index()?);
        let mut texts = index.list_texts(scope.locate_documents(table).end);
        query.requirement.retain_satisfying(run, &mut texts)?;
        texts.remove_bits(&snapshot.hidden[run_index]);
        mask.remove_walled(run_index, run, &mut texts, &[]);
        let mut ordinals = Vec::new();
        texts.copy_ordinals(0, usize::MAX, &mut ordinals);
        sampled.extend((!ordinals.is_empty()).then_some((table, index, ordinals)));
    }
    Ok(sampled)
}

fn list_tail_texts<'a>(
    search: &PreparedSearch,
    query: &RankedQuery,
    tail: &'a TailTexts,
    bit_count: u32,
) -> Vec<(u32, &'a TailText)> {
    let texts = tail.iter_texts().map(|(hash, text)| (get_hash_prefix(hash), text));
    let mut texts =
        Vec::from_iter(texts.take_while(|&(prefix, _)| u64::from(prefix) < 1 << bit_count));
    texts.retain(|(_, text)| query.requirement.is_satisfied_by(&text.record));
    let mut denied = search.restriction.iter_denied().peekable();
    if !texts.is_empty() && denied.peek().is_some() {
        let walls = WallTest::new(denied);
        texts.retain(|(_, text)| !walls.covers_record(&text.record));
    }
    texts.retain(|(_, text)| {
        (search.includes_hidden || !text.record.get_role().is_hidden())
            && text.get_codes().has_tokens()
    });
    texts
}
