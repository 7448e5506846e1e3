//! Runs a mix of searches phase by phase, as a gateway and its servers do.

use std::array::from_fn;
use std::hint::black_box;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use fixedbitset::FixedBitSet;
use sealdex_scheme::keys::Keys;
use sealdex_scheme::segment::{InProcessSearcher, Query};

use crate::source::Source;

/// Each block of searches counts with its fastest pass, the one least disturbed by other processes.
const PASSES: usize = 9;
const BLOCK_SEARCHES: usize = 256;
/// A full scan is slow, so only this many searches of a mix are compared with one.
const CHECKED_SEARCHES: usize = 8;
/// The number of searches whose data is prefetched in one loop, as in a gateway.
const PREFETCHED_SEARCHES: usize = 16;

type Searcher = InProcessSearcher<memmap2::MmapMut>;

pub struct Mix<'a> {
    pub name: &'static str,
    pub queries: Vec<Vec<&'a str>>,
    pub id_limit: Option<usize>,
}

fn create_query(keys: &Keys, words: &[&str]) -> Query {
    Query::from_keywords(words.iter().map(|word| keys.digest_keyword(word.as_bytes())))
}

pub fn check_answers(
    keys: &Keys,
    searchers: &mut [Searcher],
    sources: &[Source],
    mix: &Mix,
) -> Result<()> {
    for words in mix.queries.iter().take(CHECKED_SEARCHES) {
        for (searcher, source) in searchers.iter_mut().zip(sources) {
            let (mut ids, mut expected) = (Vec::new(), source.find_ids(words));
            let (query, hidden) = (create_query(keys, words), FixedBitSet::new());
            searcher.search_documents(&query, &hidden, 0..u32::MAX, |id| ids.push(id.to_vec()))?;
            ids.sort();
            expected.sort();
            ensure!(ids == expected, "wrong answer for {words:?}");
        }
    }
    Ok(())
}

#[derive(Clone, Default)]
struct Totals {
    /// Client, server and client again, for each of the two rounds.
    phases: [Duration; 6],
    /// Requests and replies of the two rounds.
    bytes: [usize; 4],
    candidate_count: usize,
    match_count: usize,
}

pub fn measure_mix(
    keys: &Keys,
    searchers: &[Searcher],
    mix: &Mix,
    batch_size: usize,
) -> Result<()> {
    let queries: Vec<_> = mix.queries.iter().map(|words| create_query(keys, words)).collect();
    let mut messages = vec![(Vec::new(), Vec::new()); searchers.len()];
    let mut blocks = vec![Vec::new(); queries.len().div_ceil(BLOCK_SEARCHES)];
    for _ in 0..PASSES {
        for (passes, queries) in blocks.iter_mut().zip(queries.chunks(BLOCK_SEARCHES)) {
            let mut totals = Totals::default();
            for batch in queries.chunks(batch_size) {
                run_batch(searchers, batch, mix.id_limit, &mut messages, &mut totals)?;
            }
            passes.push(totals);
        }
    }
    let get_time = |totals: &&Totals| totals.phases.iter().sum::<Duration>();
    let fastest = blocks.iter().filter_map(|passes| passes.iter().min_by_key(get_time));
    let get_mean = |get_value: &dyn Fn(&Totals) -> usize| {
        fastest.clone().map(get_value).sum::<usize>() as f64 / queries.len() as f64
    };
    let phases: [_; 6] =
        from_fn(|phase| get_mean(&|totals| totals.phases[phase].as_nanos() as usize) / 1000.0);
    let bytes: [_; 4] = from_fn(|index| get_mean(&|totals| totals.bytes[index]));
    println!(
        "  {} x{batch_size}: {:.2} us {phases:.2?}, {:.0} bytes {bytes:.0?}, {:.1} candidates, {:.1} matches",
        mix.name,
        phases.iter().sum::<f64>(),
        bytes.iter().sum::<f64>(),
        get_mean(&|totals| totals.candidate_count),
        get_mean(&|totals| totals.match_count),
    );
    Ok(())
}

fn run_batch(
    searchers: &[Searcher],
    queries: &[Query],
    id_limit: Option<usize>,
    messages: &mut [(Vec<u8>, Vec<u8>)],
    totals: &mut Totals,
) -> Result<()> {
    let state_count = searchers.len() * queries.len();
    let mut scans = Vec::with_capacity(state_count);
    let mut candidates = Vec::with_capacity(state_count);
    let mut probes = Vec::with_capacity(state_count);
    let mut phase_start = Instant::now();
    let mut end_phase = |phase: usize| {
        let now = Instant::now();
        totals.phases[phase] += now - std::mem::replace(&mut phase_start, now);
    };

    for (searcher, (request, _)) in searchers.iter().zip(&mut *messages) {
        for chunk in queries.chunks(PREFETCHED_SEARCHES) {
            chunk.iter().for_each(|query| searcher.reader().prefetch_counts(query));
            scans.extend(chunk.iter().map(|query| searcher.reader().begin_scan(query, request)));
        }
    }
    end_phase(0);
    evaluate_requests(searchers, messages, &mut totals.bytes[..2])?;
    end_phase(1);
    let mut scans = scans.into_iter();
    for (searcher, (_, reply)) in searchers.iter().zip(&*messages) {
        let reply = &mut reply.as_slice();
        for scan in scans.by_ref().take(queries.len()) {
            candidates.push(searcher.reader().read_candidates(scan, reply)?);
        }
    }
    end_phase(2);
    let mut candidates = candidates.into_iter();
    for (searcher, (request, _)) in searchers.iter().zip(&mut *messages) {
        let document_count = searcher.reader().document_count() as usize;
        for index in 0..queries.len() {
            if index % PREFETCHED_SEARCHES == 0 {
                let chunk =
                    &candidates.as_slice()[..PREFETCHED_SEARCHES.min(queries.len() - index)];
                chunk.iter().for_each(|later| searcher.reader().prefetch_slots(later));
            }
            let candidates = candidates.next().expect("each scan has candidates");
            let count = candidates.ordinals().len();
            totals.candidate_count += count;
            // Ordinals are uniform, so this window holds about the segment's share of the limit.
            let end = id_limit.map_or(document_count, |limit| {
                document_count * limit / limit.max(count * searchers.len())
            });
            probes.push(searcher.reader().begin_probe(candidates, 0..end as u32, request));
        }
    }
    end_phase(3);
    evaluate_requests(searchers, messages, &mut totals.bytes[2..])?;
    end_phase(4);
    let mut probes = probes.into_iter();
    for (searcher, (_, reply)) in searchers.iter().zip(&*messages) {
        let reply = &mut reply.as_slice();
        for probe in probes.by_ref().take(queries.len()) {
            let count = searcher.reader().read_matches(probe, reply, |_, id| _ = black_box(id))?;
            totals.match_count += count as usize;
        }
    }
    end_phase(5);
    Ok(())
}

fn evaluate_requests(
    searchers: &[Searcher],
    messages: &mut [(Vec<u8>, Vec<u8>)],
    bytes: &mut [usize],
) -> Result<()> {
    for (searcher, (request, reply)) in searchers.iter().zip(messages) {
        reply.clear();
        searcher.segment().evaluate(request, reply)?;
        bytes[0] += request.len();
        bytes[1] += reply.len();
        request.clear();
    }
    Ok(())
}
