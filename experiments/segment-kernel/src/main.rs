//! Times the segment builder and searches in one process.
//!
//! `cargo run --release -- --documents 1000000 --segments 4 --resident-counts 0,4096`

mod search;
mod source;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;
use cpu_time::ProcessTime;
use sealdex_bench::workload::{
    Corpus, RealCorpus, create_rng, generate_common_query, generate_day_query,
};
use sealdex_scheme::keys::{Keys, MasterKey};
use sealdex_scheme::search::InProcessSearcher;
use sealdex_scheme::segment::{BuildOptions, build_segment};

use crate::search::{Mix, measure_mix};
use crate::source::Source;

/// The allocator of the `sealdex` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// Number of generated documents.
    #[arg(long, default_value_t = 1_000_000)]
    documents: u32,
    /// Number of segments over which the generated documents are spread.
    #[arg(long, default_value_t = 1)]
    segments: u32,
    /// A JSONL corpus to use instead of generated documents.
    #[arg(long)]
    real: Option<PathBuf>,
    /// Numbers of resident keywords to compare.
    #[arg(long, value_delimiter = ',', default_values_t = [BuildOptions::default().resident_keyword_count])]
    resident_counts: Vec<usize>,
    /// Number of `day`, `firm` or `real` searches. `common` runs one twentieth as many.
    #[arg(long, default_value_t = 40_000)]
    searches: usize,
    /// Asks Linux for 2 MiB pages for the segments.
    #[arg(long)]
    huge_pages: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let keys = &Keys::new(&MasterKey::generate(), [0; 16]);
    let rng = &mut create_rng(arguments.seed, 0);
    if let Some(path) = &arguments.real {
        let corpus = RealCorpus::read_file(path)?;
        let queries = (0..arguments.searches).map(|_| corpus.generate_query(rng)).collect();
        let mix = Mix { name: "real", queries };
        return compare_options(&arguments, keys, &[Source::from_real(keys, &corpus)], &[mix]);
    }
    let corpus = Corpus::new(arguments.seed, arguments.documents);
    let sources: Vec<_> = (0..arguments.segments)
        .map(|segment| Source::generate(keys, &corpus, segment, arguments.segments))
        .collect();
    let to_words = |query: sealdex_bench::workload::Query| {
        query.into_iter().map(|keyword| keyword.as_str()).collect()
    };
    let firm = (0..arguments.searches).map(|_| to_words(corpus.generate_firm_query(rng)));
    let firm = Mix { name: "firm", queries: firm.collect() };
    let common = (0..arguments.searches / 20).map(|_| to_words(generate_common_query(rng)));
    let common = Mix { name: "common", queries: common.collect() };
    let numbers = (0..arguments.searches as u64)
        .map(|index| (index * 0x9e37_79b9 % u64::from(arguments.documents)) as u32);
    let day =
        numbers.map(|number| to_words(generate_day_query(&corpus.generate_document(number), rng)));
    let day = Mix { name: "day", queries: day.collect() };
    compare_options(&arguments, keys, &sources, &[day, firm, common])
}

fn compare_options(
    arguments: &Arguments,
    keys: &Keys,
    sources: &[Source],
    mixes: &[Mix],
) -> anyhow::Result<()> {
    let pair_count = sources.iter().map(Source::count_pairs).sum::<usize>() as f64;
    for &resident_keyword_count in &arguments.resident_counts {
        let options = BuildOptions { resident_keyword_count, ..BuildOptions::default() };
        let (mut cpu_time, mut wall_time, mut file_bytes) = (Duration::ZERO, Duration::ZERO, 0);
        let initial_memory = read_memory_mebibytes("VmRSS:");
        let (mut searchers, mut peak_memory) = (Vec::new(), None);
        for source in sources {
            let segment_id = sealdex_scheme::keys::generate_random_bytes();
            let (cpu_start, wall_start) = (ProcessTime::now(), Instant::now());
            let file = build_segment(keys, segment_id, source, &options);
            cpu_time += cpu_start.elapsed();
            wall_time += wall_start.elapsed();
            file_bytes += file.len();
            peak_memory = peak_memory.or(Some(read_memory_mebibytes("VmHWM:") - initial_memory));
            // A mapping aligns blocks with cache lines, as on a server. A `Vec` does not.
            let mut mapping = memmap2::MmapMut::map_anon(file.len())?;
            #[cfg(target_os = "linux")]
            if arguments.huge_pages {
                mapping.advise(memmap2::Advice::HugePage)?;
            }
            mapping.copy_from_slice(&file);
            searchers.push(InProcessSearcher::open(keys, mapping)?);
        }
        println!(
            "{resident_keyword_count} resident: {:.1} bytes/pair, build {:.0} CPU ns/pair, \
             {wall_time:.1?}, peak memory +{} MiB, {} MiB resident",
            file_bytes as f64 / pair_count,
            cpu_time.as_nanos() as f64 / pair_count,
            peak_memory.unwrap_or(0),
            searchers[0].reader.count_resident_bytes() >> 20,
        );
        for mix in mixes {
            search::check_answers(keys, &mut searchers, sources, mix)?;
            measure_mix(keys, &mut searchers, mix)?;
        }
    }
    Ok(())
}

/// Returns a field of Linux's `/proc/self/status`, or 0 elsewhere.
fn read_memory_mebibytes(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let value = status.split_whitespace().skip_while(|&word| word != field).nth(1);
    value.and_then(|kibibytes| kibibytes.parse::<u64>().ok()).unwrap_or(0) / 1024
}
