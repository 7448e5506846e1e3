//! Counts the disk reads of searches in a segment that is not in the page cache.

use std::convert::Infallible;
use std::fs::File;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use memmap2::{Advice, Mmap};
use sealdex_scheme::keys::Keys;
use sealdex_scheme::resident::ResidentIndex;
use sealdex_scheme::search::{FetchedLists, Formula, Plan, RunSearch, Terms};
use sealdex_scheme::segment::{Operation, SegmentReader};
use sealdex_segment::format::layout::Layout;
use sealdex_segment::{MemoryTier, Segment};

const PAGE_BYTES: f64 = 4096.0;

/// No mapping of `file` may exist, since the kernel keeps mapped pages.
pub fn measure_cold_searches(
    keys: &Keys,
    file: &File,
    (reader, index): (&SegmentReader, &ResidentIndex),
    queries: &[Vec<String>],
    depth: u8,
) -> Result<()> {
    file.sync_all()?;
    for (tier_count, overlaps_reads) in [(0, false), (0, true), (1, false), (1, true), (2, false)] {
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
        // SAFETY: the file has no name, and is not written again.
        let mapping = unsafe { Mmap::map(file) }?;
        mapping.advise(Advice::Random)?;
        let segment = Segment::open(mapping)?;
        let layout = Layout::new(segment.header());
        let tiers = MemoryTier::ALL[..tier_count].iter();
        for range in tiers.flat_map(|tier| tier.list_file_ranges(&layout)) {
            rustix::fs::fadvise(
                file,
                range.start as u64,
                (range.len() as u64).try_into().ok(),
                rustix::fs::Advice::WillNeed,
            )?;
            std::hint::black_box(segment.as_bytes()[range].iter().step_by(4096).max());
        }
        let start_read = |range: Range<usize>| {
            _ = segment.get_ref().advise_range(Advice::WillNeed, range.start, range.len());
        };
        let evaluate = |request: &[u8], reply: &mut Vec<u8>| {
            Ok(segment.evaluate_paged(
                request,
                reply,
                overlaps_reads.then_some(&start_read as _),
            )?)
        };
        let initial_bytes = count_read_bytes()?;
        let times = queries.iter().map(|query| time_server(keys, (reader, index), query, evaluate));
        let mut times = times.collect::<Result<Vec<_>>>()?;
        times.retain(|time| !time.is_zero());
        times.sort_unstable();
        let page_count = (count_read_bytes()? - initial_bytes) as f64 / PAGE_BYTES;
        println!(
            "  cold, {tier_count} tiers in memory, overlapped = {overlaps_reads}: {:.0} pages a search; \
             in one segment p50 {:.1?}, p99 {:.1?}",
            page_count * f64::from(1 << depth) / queries.len() as f64,
            times[times.len() / 2],
            times[times.len() * 99 / 100],
        );
    }
    Ok(())
}

/// Returns the time that `evaluate` takes for both rounds of `query`.
fn time_server(
    keys: &Keys,
    (reader, index): (&SegmentReader, &ResidentIndex),
    query: &[String],
    evaluate: impl Fn(&[u8], &mut Vec<u8>) -> Result<()>,
) -> Result<Duration> {
    let terms = query.iter().map(|word| Formula::Terms(Terms::from_keyword(keys, word.as_bytes())));
    let formula = Formula::<Infallible>::All(terms.collect());
    let plan = &Plan::new(formula, |keyword| index.estimate_count(keyword).into());
    let (mut fetched, mut time) = (FetchedLists::default(), Duration::ZERO);
    for round_number in [1, 2] {
        let (mut request, mut reply, mut pending) = (Vec::new(), Vec::new(), Vec::new());
        let search = RunSearch { plan, index, fetched: &fetched };
        let add_operation = |leaf_index, operation: Operation| {
            pending
                .push((leaf_index, reader.begin_operation(index, operation, None, &mut request)));
        };
        match round_number {
            1 => search.visit_scans(add_operation),
            _ => search.visit_probes(add_operation),
        }
        if !request.is_empty() {
            let start = Instant::now();
            evaluate(&request, &mut reply)?;
            time += start.elapsed();
        }
        let unread = &mut &reply[..];
        for (leaf_index, operation) in pending {
            let postings = reader.read_postings(index, &operation, unread)?;
            fetched
                .add_postings(leaf_index, postings.context("a scan without a limit was declined")?);
        }
    }
    Ok(time)
}

/// Returns the bytes that this process has read from disks.
fn count_read_bytes() -> Result<u64> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let value = counters.lines().find_map(|line| line.strip_prefix("read_bytes: "));
    Ok(value.context("/proc/self/io has no read_bytes")?.parse()?)
}
