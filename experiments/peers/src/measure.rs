//! Times engines on the same queries and checks every answer.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::dataset::{Dataset, Query};
use crate::engines::{Engine, EngineKind, Results};

/// Answers are checked after this many queries, so that the check seldom evicts an engine's data
/// from the caches and the result buffers stay small.
const CHECK_INTERVAL: usize = 500;

/// Runs `pass_count` passes of each engine and prints a Markdown table.
pub fn print_comparison(
    dataset: &Dataset,
    queries: &[Query],
    engines: &mut [(EngineKind, Box<dyn Engine>)],
    pass_count: usize,
    time_limit: Duration,
) -> Result<()> {
    let mut passes_by_engine = vec![Vec::<Vec<Duration>>::new(); engines.len()];
    for _ in 0..pass_count {
        for ((kind, engine), passes) in engines.iter_mut().zip(&mut passes_by_engine) {
            let (query_count, time_limit) = match passes.first() {
                Some(first_pass) => (first_pass.len(), Duration::MAX),
                None => (queries.len().min(engine.get_query_limit()), time_limit),
            };
            let pass = run_pass(dataset, &queries[..query_count], engine.as_mut(), time_limit);
            passes.push(pass.with_context(|| kind.to_string())?);
        }
    }
    passes_by_engine
        .iter_mut()
        .for_each(|passes| passes.sort_by_key(|pass| pass.iter().sum::<Duration>()));

    let reference = compute_median_latencies(&passes_by_engine[0]);
    println!(
        "| Engine | Queries | Searches/s | Range of passes | p50, µs | p99, µs | Time ratio | Bytes a pair |"
    );
    println!("|---|--:|--:|--:|--:|--:|--:|--:|");
    for ((kind, engine), passes) in engines.iter().zip(&passes_by_engine) {
        let [slowest_rate, fastest_rate] =
            [pass_count - 1, 0].map(|index| compute_rate(&passes[index]));
        let mut latencies = compute_median_latencies(passes);
        let median_rate = compute_rate(&latencies);
        let (query_count, shared_count) = (latencies.len(), latencies.len().min(reference.len()));
        let ratio =
            compute_rate(&reference[..shared_count]) / compute_rate(&latencies[..shared_count]);
        latencies.sort_unstable();
        let [p50, p99] =
            [50, 99].map(|percent| latencies[query_count * percent / 100].as_secs_f64() * 1e6);
        let precision = if median_rate < 100.0 { 2 } else { 0 };
        println!(
            "| {kind} | {query_count} | {median_rate:.precision$} | {slowest_rate:.precision$} to \
             {fastest_rate:.precision$} | {p50:.1} | {p99:.1} | {ratio:.2} | {:.1} |",
            engine.count_bytes() as f64 / dataset.count_pairs() as f64
        );
    }
    Ok(())
}

/// Returns the latency of each query, until their sum exceeds `time_limit`.
fn run_pass(
    dataset: &Dataset,
    queries: &[Query],
    engine: &mut dyn Engine,
    time_limit: Duration,
) -> Result<Vec<Duration>> {
    let mut latencies = Vec::with_capacity(queries.len());
    let mut elapsed = Duration::ZERO;
    let mut results = Results::default();
    for chunk in queries.chunks(CHECK_INTERVAL) {
        let mut answers = Vec::with_capacity(chunk.len());
        for query in chunk {
            if elapsed > time_limit {
                break;
            }
            let (first_index, start) = (results.count_entries(), Instant::now());
            let count = engine.run_search(&query.keywords, query.limit, &mut results)?;
            let latency = start.elapsed();
            elapsed += latency;
            latencies.push(latency);
            answers.push((count, first_index..results.count_entries()));
        }
        let mut numbers = results.take_numbers(dataset);
        for (query, (count, range)) in chunk.iter().zip(answers) {
            check_answer(query, count, &mut numbers[range])
                .with_context(|| format!("wrong answer to {:?}", query.keywords))?;
        }
    }
    Ok(latencies)
}

/// The median of each query over `passes`, so that one preemption cannot dominate a short prefix.
fn compute_median_latencies(passes: &[Vec<Duration>]) -> Vec<Duration> {
    let medians = (0..passes[0].len()).map(|index| {
        let mut latencies: Vec<_> = passes.iter().map(|pass| pass[index]).collect();
        *latencies.select_nth_unstable(passes.len() / 2).1
    });
    medians.collect()
}

fn compute_rate(latencies: &[Duration]) -> f64 {
    latencies.len() as f64 / latencies.iter().sum::<Duration>().as_secs_f64()
}

fn check_answer(query: &Query, count: usize, numbers: &mut [u32]) -> Result<()> {
    let expected = &query.expected;
    numbers.sort_unstable();
    ensure!(count == expected.len(), "count is {count}, expected {}", expected.len());
    ensure!(numbers.len() == count.min(query.limit), "{} results for count {count}", numbers.len());
    ensure!(numbers.is_sorted_by(|left, right| left < right), "a result is repeated");
    ensure!(
        numbers.iter().all(|number| expected.binary_search(number).is_ok()),
        "a result does not match"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    #[test]
    fn every_engine_equals_the_plaintext_index() {
        let dataset = Dataset::generate(1, 500);
        for kind in EngineKind::value_variants() {
            let mut engine = kind.build_engine(&dataset).unwrap();
            for mix in &dataset.mixes {
                run_pass(&dataset, &mix.queries[..100], engine.as_mut(), Duration::MAX).unwrap();
            }
        }
    }

    #[test]
    fn planted_wrong_answers_are_rejected() {
        let query = Query { keywords: Vec::new(), limit: 2, expected: vec![1, 2, 3] };
        assert!(check_answer(&query, 3, &mut [3, 1]).is_ok());
        for (count, mut numbers) in
            [(2, vec![1, 2]), (3, vec![1]), (3, vec![1, 1]), (3, vec![1, 4])]
        {
            assert!(check_answer(&query, count, &mut numbers).is_err(), "{count} {numbers:?}");
        }
    }
}
