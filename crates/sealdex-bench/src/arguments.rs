//! The command line of `sealdex bench`.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use clap::{Args, Subcommand, ValueEnum, value_parser};
use serde::{Deserialize, Serialize};

/// Arguments of `sealdex bench`.
#[derive(Args, Debug)]
pub struct BenchArguments {
    #[command(subcommand)]
    pub(crate) command: BenchCommand,
}

#[derive(Subcommand, Debug)]
pub(crate) enum BenchCommand {
    /// Generate the benchmark corpus and import it
    Load(LoadArguments),
    /// Write texts of the archive corpus as JSONL for `sealdex import`, without a cluster
    Generate(GenerateArguments),
    /// Send a request mix, report latency and check every answer
    Run(Box<RunArguments>),
    /// Combine the reports of the partitions of one run
    Merge(MergeArguments),
    /// Time single operations over HTTP, the command line and the Rust API
    Operations(OperationsArguments),
}

#[derive(Args, Debug)]
pub(crate) struct LoadArguments {
    /// Size of the whole corpus, over all partitions
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(u32).range(1000..=2_000_000_000))]
    pub documents: u32,
    /// Seed of the corpus
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Draw half of each document's terms from one of its client's topics
    #[arg(long, conflicts_with = "text_file")]
    pub correlated: bool,
    /// Load the corpus of the archive mix: texts of about 1,000 words, with 6 labels
    #[arg(long, conflicts_with_all = ["correlated", "text_file"])]
    pub archive: bool,
    /// Load the corpus of the text mix, synthesized from the texts in this JSONL file
    #[arg(long)]
    pub text_file: Option<PathBuf>,
    /// This process's share of the shards, as INDEX/COUNT with INDEX from 0
    #[arg(long, default_value = "0/1")]
    pub partition: Partition,
    /// Write the documents to this JSONL file, for `sealdex import`, instead of sending them
    #[arg(long, conflicts_with_all = ["wait_for_merges", "report"])]
    pub output: Option<PathBuf>,
    /// Concurrent import requests for each gateway
    #[arg(long, default_value = "1")]
    pub streams_per_gateway: NonZeroU32,
    /// Largest import request; a failed request is sent again [default: one request a stream]
    #[arg(long)]
    pub documents_per_request: Option<NonZeroU32>,
    /// Return only when no merge is pending
    #[arg(long)]
    pub wait_for_merges: bool,
    /// Write a JSON report to this file
    #[arg(long)]
    pub report: Option<PathBuf>,
}

#[derive(Args, Debug)]
pub(crate) struct GenerateArguments {
    /// Number of texts
    #[arg(long)]
    pub documents: u32,
    /// Seed of the corpus
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The JSONL file to write
    #[arg(long)]
    pub output: PathBuf,
}

#[derive(Args, Debug)]
pub(crate) struct RunArguments {
    /// The request mix
    #[arg(long, value_enum, default_value_t = Mix::Peak)]
    pub mix: Mix,
    /// Open loop: searches a second over all partitions, one step for each value
    #[arg(long, value_delimiter = ',', default_value = "3000", value_parser = parse_rate)]
    pub rate: Vec<f64>,
    /// Closed loop: concurrent searches in each partition, one step for each value
    #[arg(long, value_delimiter = ',', conflicts_with = "rate")]
    pub concurrency: Vec<NonZeroUsize>,
    /// Searches in each request. More than 1 uses POST /v1/multi-search
    #[arg(long, default_value = "1")]
    pub searches_per_request: NonZeroUsize,
    /// Measured seconds in each step
    #[arg(long, default_value = "10", value_parser = parse_seconds)]
    pub duration: Duration,
    /// Seconds of load before each step that are checked but not measured
    #[arg(long, default_value = "2", value_parser = parse_seconds)]
    pub warmup: Duration,
    /// Updates a second, all sent by partition 0 [default: 800 for peak and day, 1000 for archive, 100 for text, otherwise 0]
    #[arg(long, conflicts_with = "file")]
    pub update_rate: Option<u32>,
    /// Bytes of content in each put, sent as a multipart file
    #[arg(long, default_value_t = 0)]
    pub content_bytes: usize,
    /// Requests that partition 0 repeats back to back beside the mix
    #[arg(long, value_enum, value_delimiter = ',', conflicts_with = "file")]
    pub background: Vec<Background>,
    /// The JSONL corpus of the real mix, already loaded with `sealdex import`
    #[arg(long, required_if_eq("mix", "real"))]
    pub file: Option<PathBuf>,
    /// The file from which the corpus of the text mix was loaded
    #[arg(long, required_if_eq("mix", "text"), conflicts_with_all = ["file", "background", "content_bytes"])]
    pub text_file: Option<PathBuf>,
    #[command(flatten)]
    pub archive: ArchiveOptions,
    /// Users of the day mix over all partitions. Each is an API key with its own walls
    #[arg(long, default_value = "6000")]
    pub users: NonZeroUsize,
    /// Send no query twice, in any order of its keywords or from any partition
    #[arg(long)]
    pub no_repeats: bool,
    /// Seed of the queries and arrival times
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// This process's share of the load, as INDEX/COUNT with INDEX from 0
    #[arg(long, default_value = "0/1")]
    pub partition: Partition,
    /// Unix time at which to start, to align partitions
    #[arg(long, value_parser = parse_seconds)]
    pub start_at: Option<Duration>,
    /// Seconds after its scheduled start at which a request fails
    #[arg(long, default_value = "30", value_parser = parse_seconds)]
    pub timeout: Duration,
    /// Largest number of concurrent searches, and of updates, for each gateway
    #[arg(long, default_value = "512")]
    pub connections: NonZeroUsize,
    /// Check a random sample of the answers. Searches for just-updated documents are always checked
    #[arg(long, default_value_t = 1.0, value_parser = parse_fraction)]
    pub check_fraction: f64,
    /// Keep the model's state in this file too, which detects a rollback between runs
    #[arg(long, conflicts_with = "file")]
    pub state_file: Option<PathBuf>,
    /// Write a JSON report with histograms and a timeline to this file
    #[arg(long)]
    pub report: Option<PathBuf>,
}

#[derive(Args, Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ArchiveOptions {
    /// Share of the archive mix's conjunctions that are sorted by relevance, with three facets
    #[arg(long, default_value_t = 0.0, value_parser = parse_share)]
    pub ranked_fraction: f64,
    /// Request no facets in ranked searches
    #[arg(long)]
    pub no_facets: bool,
    /// Share of the archive mix's searches that are a page of a phrase, a prefix or a proximity
    #[arg(long, default_value_t = 0.0, value_parser = parse_share)]
    pub positional_fraction: f64,
}

#[derive(Args, Debug)]
pub(crate) struct OperationsArguments {
    /// A gateway's bundle directory, to time the Rust API and the start of a gateway too
    #[arg(long)]
    pub bundle: Option<PathBuf>,
    /// Seconds for each operation and interface, within 3 to 200 samples
    #[arg(long, default_value = "1", value_parser = parse_seconds)]
    pub duration: Duration,
}

#[derive(Args, Debug)]
pub(crate) struct MergeArguments {
    /// Reports written by `sealdex bench run --report`
    #[arg(required = true)]
    pub inputs: Vec<PathBuf>,
    /// Write the combined JSON report to this file
    #[arg(long)]
    pub report: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Mix {
    /// The client, the year and 1 or 2 terms of a random document; every ID
    Firm,
    /// 3 or 4 of the 50 commonest terms; the count and 1,000 IDs
    Common,
    /// 99% firm and 1% common, with 800 updates a second
    Peak,
    /// 1 to 6 keywords from users behind walls; the count and 100 IDs, with 800 updates a second and 200 holds
    Day,
    /// Words, phrases, prefixes and proximity in full text; 20 IDs, with 100 updates a second
    Text,
    /// 3 or 4 labels and words of the archive corpus; the count and 100 IDs, with 1,000 text updates a second
    Archive,
    /// 1 to 6 words of a random document of --file; every ID
    Real,
    /// Every ID of the commonest keyword; use with --concurrency
    Commonest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Background {
    /// Stream every ID of the commonest keyword
    Commonest,
    /// Seal and merge with POST /v1/compact
    Compact,
    /// Import 100,000 documents that no search matches
    Import,
    /// Put 1,000 such documents with POST /v1/batch
    Batch,
}

/// One of `count` processes that share a load or a run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Partition {
    pub index: u32,
    pub count: u32,
}

impl FromStr for Partition {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split_once('/').map(|(index, count)| (index.parse(), count.parse())) {
            Some((Ok(index), Ok(count))) if index < count => Ok(Self { index, count }),
            _ => Err("expected INDEX/COUNT with INDEX below COUNT, such as 0/4"),
        }
    }
}

impl RunArguments {
    pub fn get_update_rate(&self) -> u32 {
        self.update_rate.unwrap_or(match self.mix {
            Mix::Peak | Mix::Day => 800,
            Mix::Archive => 1000,
            Mix::Text => 100,
            _ => 0,
        })
    }
}

fn parse_seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.0..=1e10).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a number of seconds from 0 to 1e10")
}

fn parse_rate(text: &str) -> Result<f64, &'static str> {
    let rate = text.parse().ok().filter(|rate| (0.001..=1e7).contains(rate));
    rate.ok_or("expected a rate from 0.001 to 10000000")
}

fn parse_fraction(text: &str) -> Result<f64, &'static str> {
    let fraction = text.parse().ok().filter(|&fraction| fraction > 0.0 && fraction <= 1.0);
    fraction.ok_or("expected a number above 0 and at most 1")
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    share.ok_or("expected a number from 0 to 1")
}
