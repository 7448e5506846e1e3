//! Builds and searches one segment of an `archive` collection of any size, and scales the costs of a
//! search to all of its segments. Shards are random samples, so each has the same expected cost.
//!
//! `cargo run --release --bin archive -- --documents 100000000 --depth 8 --bounds 16384,32768`

mod cold;
mod shard;

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::Parser;
use cpu_time::{ProcessTime, ThreadTime};
use memmap2::Mmap;
use sealdex_bench::workload::archive::{ArchiveText, choose_searched_number};
use sealdex_bench::workload::create_rng;
use sealdex_scheme::keys::{Keys, MasterKey, generate_random_bytes};
use sealdex_scheme::resident::{KeywordCounts, ResidentSet};
use sealdex_scheme::search::InProcessSearcher;
use sealdex_scheme::segment::{
    AttachmentSection, BuildOptions, PreparedSegment, SegmentSource, SpillOptions, Vocabulary,
};
use sealdex_segment::format::layout::Layout;

use crate::shard::{SEED, Shard};

/// The allocator of the `sealdex` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A check scans every document, so it covers only this many searches.
const CHECKED_SEARCHES: usize = 10;

#[derive(Parser)]
struct Arguments {
    /// Number of texts in the collection.
    #[arg(long, default_value_t = 1_000_000)]
    documents: u32,
    /// The collection has `2^depth` segments.
    #[arg(long, default_value_t = 2)]
    depth: u8,
    /// Values of `resident_keyword_count` to compare.
    #[arg(long, value_delimiter = ',', default_values_t = [BuildOptions::default().resident_keyword_count])]
    resident_counts: Vec<usize>,
    /// Values of `max_stored_list_documents` to compare.
    #[arg(long, value_delimiter = ',', default_values_t = [BuildOptions::default().max_stored_list_documents])]
    bounds: Vec<u64>,
    #[arg(long, default_value_t = 20_000)]
    searches: usize,
    /// Builds no lists of positions, which a conjunction does not read.
    #[arg(long)]
    no_streams: bool,
    /// Repeats this many searches with a cold page cache, on Linux. `directory` must be on a disk.
    #[arg(long, default_value_t = 0)]
    cold_searches: usize,
    /// Where long text lists and the segment are written. With 0 searches, the segment is discarded.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let keys = &Keys::new(&MasterKey::generate(), [0; 16]);
    let shard = &Shard::generate(arguments.documents, arguments.depth, !arguments.no_streams);
    println!("{} texts, {} MiB", shard.document_count(), read_memory_mebibytes("VmRSS:"));
    let rng = &mut create_rng(SEED, 0);
    let queries = Vec::from_iter((0..arguments.searches).map(|_| {
        let number = choose_searched_number(SEED, arguments.documents, rng);
        let (_, clauses) = ArchiveText::generate_version(SEED, number, 0).generate_conjunction(rng);
        Vec::from_iter(clauses.iter().map(ToString::to_string))
    }));
    for &resident_keyword_count in &arguments.resident_counts {
        for &max_stored_list_documents in &arguments.bounds {
            println!("{resident_keyword_count} resident, bound {max_stored_list_documents}:");
            let options = &BuildOptions {
                resident_keyword_count,
                max_stored_list_documents,
                spill: Some(SpillOptions {
                    directory: arguments.directory.clone(),
                    max_memory_bytes: 128 << 20,
                }),
                ..BuildOptions::default()
            };
            if queries.is_empty() {
                measure_build(keys, shard, arguments.depth, options, &mut std::io::sink())?;
                continue;
            }
            let file = tempfile::tempfile_in(&arguments.directory)?;
            let set =
                measure_build(keys, shard, arguments.depth, options, &mut BufWriter::new(&file))?;
            // SAFETY: the file has no name, and is not written again.
            let mut searcher = InProcessSearcher::open(keys, unsafe { Mmap::map(&file) }?)?;
            print_sizes(&searcher, shard.document_count().into());
            for query in queries.iter().take(CHECKED_SEARCHES) {
                let matches = searcher.search_keywords(keys, query)?;
                ensure!(matches.iter_from(0).eq(shard.find_matches(query)), "wrong: {query:?}");
            }
            measure_searches(keys, &mut searcher, &set, &queries, arguments.depth)?;
            if arguments.cold_searches > 0 {
                let InProcessSearcher { segment, reader, index, .. } = searcher;
                drop(segment);
                let queries = &queries[..arguments.cold_searches.min(queries.len())];
                cold::measure_cold_searches(
                    keys,
                    &file,
                    (&reader, &index),
                    queries,
                    arguments.depth,
                )?;
            }
        }
    }
    Ok(())
}

fn measure_build(
    keys: &Keys,
    shard: &Shard,
    depth: u8,
    options: &BuildOptions,
    output: &mut dyn Write,
) -> Result<ResidentSet> {
    let (start, mut cpu_start) = (Instant::now(), ProcessTime::now());
    let mut print_stage = |name: &str| {
        let cpu_time = std::mem::replace(&mut cpu_start, ProcessTime::now()).elapsed();
        println!(
            "  {name}: {:.1} CPU µs a text, at {:.1?}, {} MiB, peak {} MiB",
            cpu_time.as_secs_f64() * 1e6 / f64::from(shard.document_count()),
            start.elapsed(),
            read_memory_mebibytes("VmRSS:"),
            read_memory_mebibytes("VmHWM:"),
        );
    };
    let vocabulary = Vocabulary::new(keys, shard);
    let mut counts = KeywordCounts::default();
    vocabulary.add_counts(depth, &mut counts);
    let set = ResidentSet::default().add_common_keywords(&counts, options.get_resident_limits());
    let set = set.unwrap_or_default();
    print_stage(&format!("vocabulary, {} resident", set.count_keywords()));
    let id = generate_random_bytes();
    let segment = PreparedSegment::new(keys, id, shard, vocabulary, &set, options);
    print_stage("prepare");
    segment.write_file(output)?;
    output.flush()?;
    print_stage("write");
    Ok(set)
}

fn print_sizes(searcher: &InProcessSearcher<Mmap>, document_count: f64) {
    let layout = Layout::new(searcher.segment.header());
    let attachment = vec![0; searcher.reader.count_resident_bytes()];
    let count_bytes =
        |section| searcher.reader.get_section(&attachment, section).map_or(0, <[u8]>::len);
    let sizes = [
        ("dictionary", layout.heap.start),
        ("heap", layout.heap.len()),
        ("cross-tags", layout.cross_tags.len()),
        ("attachment", layout.attachment.len()),
        ("of it resident index", count_bytes(AttachmentSection::ResidentIndex)),
        ("text directory", count_bytes(AttachmentSection::TextDirectory)),
        ("ranking", count_bytes(AttachmentSection::Ranking)),
        ("text lists", layout.text_blocks.len()),
        ("file", layout.get_file_length()),
    ];
    let sizes = sizes.map(|(name, bytes)| format!("{name} {:.0}", bytes as f64 / document_count));
    println!("  bytes a text: {}", sizes.join(", "));
}

fn measure_searches(
    keys: &Keys,
    searcher: &mut InProcessSearcher<Mmap>,
    set: &ResidentSet,
    queries: &[Vec<String>],
    depth: u8,
) -> Result<()> {
    let search_count = queries.len() as f64;
    let scale = f64::from(1 << depth) / search_count;
    // The first pass maps the pages.
    let mut seconds = 0.0;
    for _ in 0..2 {
        searcher.traffic = Default::default();
        let start = ThreadTime::now();
        for query in queries {
            std::hint::black_box(searcher.search_keywords(keys, query)?.count_ordinals());
        }
        seconds = start.elapsed().as_secs_f64();
    }
    let traffic = searcher.traffic;
    // Each search has a match, so some segment scans its s-term. Gateways test any other label.
    let uses_servers = |query: &&Vec<String>| {
        let get_digest = |keyword: &String| keys.digest_keyword(keyword.as_bytes());
        let rarest =
            query.iter().min_by_key(|word| searcher.index.estimate_count(get_digest(word)));
        let words = query.iter().filter(|keyword| !keyword.contains(':'));
        words.chain(rarest).any(|keyword| !set.contains(get_digest(keyword)))
    };
    let server_count = queries.iter().filter(uses_servers).count();
    println!(
        "  a search: {:.1}% on servers, {:.0} bytes, {:.0} CPU µs, {:.1} scans, {:.1} probe requests",
        100.0 * server_count as f64 / search_count,
        traffic.byte_count as f64 * scale,
        seconds * 1e6 * scale,
        traffic.round_counts[0] as f64 * scale,
        traffic.round_counts[1] as f64 * scale,
    );
    Ok(())
}

/// Returns a field of Linux's `/proc/self/status`, or 0 elsewhere.
fn read_memory_mebibytes(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let value = status.split_whitespace().skip_while(|&word| word != field).nth(1);
    value.and_then(|kibibytes| kibibytes.parse::<u64>().ok()).unwrap_or(0) / 1024
}
