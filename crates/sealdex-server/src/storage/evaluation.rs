//! Evaluates search requests against segments, on the thread that suits their cost.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use memmap2::{Advice, Mmap};
use nix::sys::resource::{UsageWho, getrusage};
use sealdex_protocol::message::{SegmentRequest, ServerError};
use sealdex_protocol::storage_message::FileKey;
use sealdex_segment::{MemoryTier, Segment};
use sealdex_transport::Lane;
use sealdex_transport::runtimes::get_large_runtime;
use sealdex_transport::waits::{WaitReason, begin_wait};

use super::Storage;
use super::segment_mapping::convert_index_error;

const FAULT_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// More major page faults than this in one sample mean that segments are not in memory.
const MAX_FAULTS_PER_SAMPLE: i64 = 16;
/// How long evaluation stays off the runtime's threads after such a sample.
const PAGING_PERIOD: Duration = Duration::from_secs(5);
/// Linux ignores advice beyond a disk's read-ahead or request size, which can be this small. The rest
/// of the range would be read one page at a time.
const MAX_ADVISED_BYTES: usize = 128 << 10;

impl Storage {
    /// Returns the reply to each of `requests`, in order.
    pub async fn evaluate(
        self: &Arc<Self>,
        lane: Lane,
        requests: Vec<SegmentRequest>,
    ) -> Vec<Result<Bytes, ServerError>> {
        self.evaluation.has_evaluated.notify_one();
        let evaluations = requests.into_iter().map(|SegmentRequest { segment, body }| async move {
            let key = FileKey::for_segment(segment);
            let result = self.evaluate_segment(lane, key, body).await;
            result.inspect_err(|error| self.report_file_error(key, error))
        });
        futures::future::join_all(evaluations).await
    }

    async fn evaluate_segment(
        self: &Arc<Self>,
        lane: Lane,
        key: FileKey,
        body: Bytes,
    ) -> Result<Bytes, ServerError> {
        let entry = self.directory.get_entry(key).filter(|entry| !entry.is_partial);
        let state = entry.and_then(|entry| entry.segment).ok_or(ServerError::NotFound)?;
        let pools = &self.evaluation;
        let is_paging = pools.is_paging.load(Ordering::Relaxed);
        let is_in_memory = |tier| state.is_locked(tier) || state.is_cached(tier) && !is_paging;
        // The first test saves parsing the requests twice.
        let is_resident =
            is_in_memory(MemoryTier::Reads) || is_in_memory(MemoryTier::from_requests(&body));
        let evaluate = move |storage: &Self| {
            compute_reply(state.load_mapping(&storage.directory, key)?, &body, is_resident)
        };
        if !is_resident {
            let _wait = begin_wait(WaitReason::Paging);
            return self.run_blocking(&pools.paging_pool, evaluate).await;
        } else if lane == Lane::Interactive {
            // This takes less time than waking another thread.
            return evaluate(self);
        }
        let (thread_permit, storage) = (pools.compute_pool.reserve_thread().await?, self.clone());
        let task = get_large_runtime().spawn(async move {
            let _thread_permit = thread_permit;
            evaluate(&storage)
        });
        task.await.map_err(|error| ServerError::Internal { reason: error.to_string() })?
    }

    /// Detects from the process's major page faults whether tiers that fit in memory, but are not
    /// locked, may have been evicted.
    pub(super) async fn monitor_page_faults(&self) {
        let count_faults =
            || getrusage(UsageWho::RUSAGE_SELF).map_or(0, |usage| usage.major_page_faults());
        let mut paging_end = Instant::now();
        loop {
            if !self.evaluation.is_paging.load(Ordering::Relaxed) {
                self.evaluation.has_evaluated.notified().await;
            }
            let previous_count = count_faults();
            tokio::time::sleep(FAULT_SAMPLE_INTERVAL).await;
            if count_faults() - previous_count > MAX_FAULTS_PER_SAMPLE {
                paging_end = Instant::now() + PAGING_PERIOD;
            }
            self.evaluation.is_paging.store(Instant::now() < paging_end, Ordering::Relaxed);
        }
    }
}

fn compute_reply(
    segment: &Segment<Mmap>,
    requests: &[u8],
    is_resident: bool,
) -> Result<Bytes, ServerError> {
    let mut reply = Vec::with_capacity(2 * requests.len());
    // The advice starts a read and returns, so the reads of a request overlap.
    let start_read = |range: Range<usize>| {
        for start in range.clone().step_by(MAX_ADVISED_BYTES) {
            let length = MAX_ADVISED_BYTES.min(range.end - start);
            _ = segment.get_ref().advise_range(Advice::WillNeed, start, length);
        }
    };
    let prefetcher = (!is_resident).then_some(&start_read as _);
    segment.evaluate_paged(requests, &mut reply, prefetcher).map_err(convert_index_error)?;
    Ok(reply.into())
}
