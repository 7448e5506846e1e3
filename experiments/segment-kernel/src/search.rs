//! Runs a mix of searches phase by phase, as a gateway and its servers do. It ends at the verified
//! replies, before the outcomes of probes are combined and IDs are looked up.

use std::array::from_fn;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use sealdex_scheme::keys::{Keys, KeywordDigest};
use sealdex_scheme::segment::{InProcessSearcher, Role, XTerm};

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
}

/// The keywords of a conjunction. `choose_s_term` moves the s-term to index 0.
type Query = Vec<XTerm>;

fn create_query(keys: &Keys, words: &[&str]) -> Query {
    let keywords = words.iter().map(|word| keys.digest_keyword(word.as_bytes()));
    keywords.map(|keyword| XTerm { keyword, role: Role::Required }).collect()
}

fn choose_s_term(searchers: &[Searcher], query: &mut Query) {
    let sum_counts = |keyword: KeywordDigest| -> u32 {
        searchers.iter().map(|searcher| searcher.reader().estimate_count(keyword)).sum()
    };
    let rarest = (0..query.len()).min_by_key(|&index| sum_counts(query[index].keyword));
    query.swap(0, rarest.unwrap_or(0));
}

pub fn check_answers(
    keys: &Keys,
    searchers: &mut [Searcher],
    sources: &[Source],
    mix: &Mix,
) -> Result<()> {
    for words in mix.queries.iter().take(CHECKED_SEARCHES) {
        let mut query = create_query(keys, words);
        choose_s_term(searchers, &mut query);
        for (searcher, source) in searchers.iter_mut().zip(sources) {
            let mut ordinals = searcher.find_matches(query[0].keyword, &query[1..])?;
            ordinals.sort_unstable();
            ensure!(ordinals[..] == source.find_matches(words), "wrong answer for {words:?}");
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
    address_count: usize,
}

pub fn measure_mix(
    keys: &Keys,
    searchers: &[Searcher],
    mix: &Mix,
    batch_size: usize,
) -> Result<()> {
    let mut queries: Vec<_> = mix.queries.iter().map(|words| create_query(keys, words)).collect();
    let mut messages = vec![(Vec::new(), Vec::new()); searchers.len()];
    let mut blocks = vec![Vec::new(); queries.len().div_ceil(BLOCK_SEARCHES)];
    for _ in 0..PASSES {
        for (passes, queries) in blocks.iter_mut().zip(queries.chunks_mut(BLOCK_SEARCHES)) {
            let mut totals = Totals::default();
            for batch in queries.chunks_mut(batch_size) {
                run_batch(searchers, batch, &mut messages, &mut totals)?;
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
        "  {} x{batch_size}: {:.2} us {phases:.2?}, {:.0} bytes {bytes:.0?}, {:.1} candidates, {:.1} addresses",
        mix.name,
        phases.iter().sum::<f64>(),
        bytes.iter().sum::<f64>(),
        get_mean(&|totals| totals.candidate_count),
        get_mean(&|totals| totals.address_count),
    );
    Ok(())
}

fn run_batch(
    searchers: &[Searcher],
    queries: &mut [Query],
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

    for chunk in queries.chunks_mut(PREFETCHED_SEARCHES) {
        for searcher in searchers {
            chunk.iter().flatten().for_each(|term| searcher.reader().prefetch_count(term.keyword));
        }
        chunk.iter_mut().for_each(|query| choose_s_term(searchers, query));
    }
    for (searcher, (request, _)) in searchers.iter().zip(&mut *messages) {
        let reader = searcher.reader();
        scans.extend(
            queries
                .iter()
                .map(|query| reader.begin_scan(query[0].keyword, &query[1..], None, request)),
        );
    }
    end_phase(0);
    evaluate_requests(searchers, messages, &mut totals.bytes[..2])?;
    end_phase(1);
    let mut scans = scans.iter();
    for (searcher, (_, reply)) in searchers.iter().zip(&*messages) {
        let reply = &mut reply.as_slice();
        for scan in scans.by_ref().take(queries.len()) {
            candidates.extend(searcher.reader().read_candidates(scan, reply)?);
        }
    }
    end_phase(2);
    let mut candidates = candidates.into_iter();
    for (index, (searcher, (request, _))) in searchers.iter().zip(&mut *messages).enumerate() {
        for (query, candidates) in queries.iter().zip(&mut candidates) {
            totals.candidate_count += candidates.ordinals().len();
            if candidates.is_exact() {
                continue;
            }
            for (clause, term) in query[1..].iter().enumerate() {
                if !candidates.is_clause_settled(clause) {
                    let ordinals = candidates.ordinals().iter().copied();
                    totals.address_count += ordinals.len();
                    probes.push((
                        index,
                        searcher.reader().begin_probe(ordinals, term.keyword, request),
                    ));
                }
            }
        }
    }
    end_phase(3);
    evaluate_requests(searchers, messages, &mut totals.bytes[2..])?;
    end_phase(4);
    for probes in probes.chunk_by(|left, right| left.0 == right.0) {
        let (index, _) = probes[0];
        let reply = &mut messages[index].1.as_slice();
        for (_, probe) in probes {
            std::hint::black_box(searchers[index].reader().read_outcomes(probe, reply)?);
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
