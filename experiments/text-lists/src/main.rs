//! Builds one segment of a corpus, and prints the size and the cost of its text lists.

mod corpus;
mod queries;
mod usage;

use std::fs::File;
use std::io::{BufReader, Write};
use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use sealdex_scheme::keys::{Keys, MasterKey};
use sealdex_scheme::resident::{KeywordCounts, ResidentSet};
use sealdex_scheme::search::InProcessSearcher;
use sealdex_scheme::segment::{
    AttachmentSection, BuildOptions, PreparedSegment, SpillOptions, Vocabulary,
};

use crate::corpus::Corpus;
use crate::usage::{read_cpu_seconds, read_memory, reset_peak_memory};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// A JSONL file with a `text` on each line.
    corpus: PathBuf,
    #[arg(long, default_value_t = usize::MAX)]
    documents: usize,
    /// The resident set is that of a collection of 2 to this power of such segments.
    #[arg(long, default_value_t = 0)]
    depth: u8,
    /// Holds the long lists during the build.
    #[arg(long)]
    spill_directory: Option<PathBuf>,
    /// The queries of each form. They come from as many documents that are not indexed.
    /// With any, the file is kept in memory.
    #[arg(long, default_value_t = 0)]
    queries: usize,
    /// Selects the master key, and so the padding.
    #[arg(long, default_value_t = 1)]
    key: u8,
}

/// Keeps the first bytes of a file.
struct FileStart(Vec<u8>);

impl Write for FileStart {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.extend(&bytes[..bytes.len().min(self.0.capacity() - self.0.len())]);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn main() {
    let arguments = Arguments::parse();
    let input = BufReader::new(File::open(&arguments.corpus).expect("the corpus exists"));
    let mut corpus = Corpus::read_lines(input, arguments.documents);
    // Queries come from other documents than the segment's, as they do for all segments but one.
    let indexed_count = corpus.documents.len() - arguments.queries;
    let held_out = corpus.documents.split_off(indexed_count);
    let token_count = corpus.count_tokens() as f64;
    let keys = &Keys::new(&MasterKey::from_bytes([arguments.key; 32]), [0; 16]);
    let spill =
        arguments.spill_directory.map(|directory| SpillOptions { directory, max_memory_bytes: 0 });
    let (vocabulary, options) =
        (Vocabulary::new(keys, &corpus), BuildOptions { spill, ..BuildOptions::default() });
    let mut counts = KeywordCounts::default();
    vocabulary.add_counts(arguments.depth, &mut counts);
    let set = ResidentSet::default()
        .add_common_keywords(&counts, options.get_resident_limits())
        .unwrap_or_default();
    println!(
        "{} documents, {token_count} tokens, {} resident words",
        corpus.documents.len(),
        set.count_keywords()
    );

    reset_peak_memory();
    let (start, start_cpu, start_memory) =
        (Instant::now(), read_cpu_seconds(false), read_memory("VmRSS"));
    let segment = PreparedSegment::new(keys, [1; 16], &corpus, vocabulary, &set, &options);
    let file_length = segment.get_file_length();
    let mut file =
        FileStart(Vec::with_capacity(if arguments.queries > 0 { file_length } else { 64 }));
    segment.write_file(&mut file).unwrap();
    let block_count = u32::from_le_bytes(file.0[48..52].try_into().unwrap());
    println!(
        "for each token: file {:.2} bytes, text blocks {:.2} bytes, CPU {:.1} ns, peak {:.2} bytes; {:.1?}",
        file_length as f64 / token_count,
        f64::from(block_count) * 512.0 / token_count,
        (read_cpu_seconds(false) - start_cpu) * 1e9 / token_count,
        (read_memory("VmHWM") - start_memory) / token_count,
        start.elapsed(),
    );
    if arguments.queries > 0 {
        let searcher = InProcessSearcher::open(keys, file.0).unwrap();
        let attachment = vec![0; searcher.reader.count_resident_bytes()];
        let directory = searcher.reader.get_section(&attachment, AttachmentSection::TextDirectory);
        println!(
            "directory: {} bytes a document",
            directory.unwrap().len() / corpus.documents.len()
        );
        queries::print_costs(&searcher, &held_out);
    }
}
