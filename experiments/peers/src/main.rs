//! Compares Sealdex's search kernel with other indexes, in one process and on one core.

mod dataset;
mod engines;
mod measure;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::{Parser, ValueEnum, value_parser};
use dataset::Dataset;
use engines::EngineKind;

/// All engines share one fast allocator, and therefore one page size.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Prints a Markdown table for each mix. Fails on the first wrong answer.
#[derive(Parser)]
struct Arguments {
    /// Size of the generated corpus of the firm and common mixes
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    documents: u32,
    /// Seed of the corpus and the queries
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// A JSONL corpus for the real mix, with IDs of at most 20 bytes
    #[arg(long)]
    file: Option<PathBuf>,
    /// The engines to compare; ratios are relative to the first [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    engines: Vec<EngineKind>,
    /// Passes over the queries, alternating between the engines; each query's median time is used
    #[arg(long, default_value = "3")]
    passes: NonZeroUsize,
    /// An engine runs the longest prefix of the queries that its first pass starts in this time
    #[arg(long, default_value_t = 5)]
    pass_seconds: u64,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    compare_engines(&Dataset::generate(arguments.seed, arguments.documents), &arguments)?;
    if let Some(path) = &arguments.file {
        compare_engines(&Dataset::read_file(arguments.seed, path)?, &arguments)?;
    }
    Ok(())
}

fn compare_engines(dataset: &Dataset, arguments: &Arguments) -> Result<()> {
    let kinds = if arguments.engines.is_empty() {
        EngineKind::value_variants()
    } else {
        &arguments.engines
    };
    let mut engines = Vec::new();
    for &kind in kinds {
        let start = Instant::now();
        engines.push((kind, kind.build_engine(dataset)?));
        eprintln!("built {kind} in {:.1?}", start.elapsed());
    }
    for mix in &dataset.mixes {
        println!(
            "\n`{}`: {} documents, {} pairs\n",
            mix.name,
            dataset.ids.len(),
            dataset.count_pairs()
        );
        let time_limit = Duration::from_secs(arguments.pass_seconds);
        measure::print_comparison(
            dataset,
            &mix.queries,
            &mut engines,
            arguments.passes.get(),
            time_limit,
        )?;
    }
    Ok(())
}
