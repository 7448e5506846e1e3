//! `sealdex bench load`: generates the corpus and streams it to `POST /v1/import`.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::Method;
use hyper::body::Frame;
use parking_lot::Mutex;
use rayon::prelude::*;
use sealdex_api::{BucketsBody, BucketsResponse};
use sealdex_transport::runtimes::get_bulk_runtime;
use serde::Serialize;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::arguments::{GenerateArguments, LoadArguments, Partition};
use crate::http::{Gateway, GatewayPool, Request, parse_reply};
use crate::report::{print_usage, write_json_file};
use crate::requests::encode_json;
use crate::state::ModelState;
use crate::status::{ClusterUsage, StatusSample};
use crate::workload::{Corpus, DocumentId, TextSource};
use crate::{BenchError, GatewaySettings, RequestError};

const DOCUMENTS_PER_FRAME: u32 = 1024;
/// Frames that one stream generates in parallel, ahead of the socket.
const BUFFERED_FRAME_COUNT: usize = 4;
const IDS_PER_BUCKET_REQUEST: u32 = 32_768;
const BUCKET_REQUEST_COUNT: usize = 4;
const ATTEMPT_LIMIT: usize = 5;
const RETRY_DELAY: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const MERGE_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Serialize)]
struct LoadReport {
    corpus: Corpus,
    imported_documents: usize,
    import_seconds: f64,
    merge_wait_seconds: f64,
    usage: ClusterUsage,
}

/// Streams generated documents to gateways.
#[derive(Clone)]
pub(crate) struct Importer {
    corpus: Corpus,
    /// Precedes every ID and keyword. A non-empty prefix keeps the documents out of the model.
    prefix: &'static str,
    /// The source of the text that replaces a document's terms.
    texts: Option<TextSource>,
    /// The numbers of a partition's documents, into which ranges then index.
    selection: Option<Arc<[u32]>>,
    sent_count: Arc<AtomicU64>,
}

pub(crate) async fn load_corpus(
    arguments: &LoadArguments,
    settings: &GatewaySettings,
) -> Result<(), BenchError> {
    let pool = GatewayPool::new(
        settings,
        BUCKET_REQUEST_COUNT.max(arguments.streams_per_gateway.get() as usize),
    )?;
    let corpus = Corpus {
        is_correlated: arguments.correlated,
        is_archive: arguments.archive,
        ..Corpus::new(arguments.seed, arguments.documents)
    };
    let state = ModelState::new(corpus);
    let existing_state = ModelState::fetch_from_cluster(&pool).await?;
    if let Some(existing) = existing_state.filter(|&existing| existing != state) {
        return Err(BenchError::UnexpectedState(format!(
            "the cluster holds another or an updated corpus ({existing:?}); use an empty cluster"
        )));
    }
    let selection = match arguments.partition.count {
        1 => None,
        _ => Some(list_partition_numbers(&pool, corpus, arguments.partition).await?),
    };
    let numbers =
        0..selection.as_ref().map_or(corpus.document_count, |numbers| numbers.len() as u32);
    let texts = TextSource::open_source(arguments.archive, arguments.text_file.as_deref())?;
    let importer = Importer { texts, selection, ..Importer::new(corpus, "") };
    if let Some(path) = &arguments.output {
        importer.write_file(path, numbers).map_err(BenchError::for_file(path))?;
        pool.send_control_request(&state.build_put()).await?;
        return Ok(());
    }
    let initial_sample = fetch_status_with_retries(&pool).await?;
    let start = Instant::now();
    importer.import_in_parallel(&pool, numbers.clone(), arguments).await?;
    let import_seconds = start.elapsed().as_secs_f64();
    pool.send_control_request(&state.build_put()).await?;
    if arguments.wait_for_merges {
        wait_for_merges(&pool).await?;
    }
    let report = LoadReport {
        corpus,
        imported_documents: numbers.len(),
        import_seconds,
        merge_wait_seconds: start.elapsed().as_secs_f64() - import_seconds,
        usage: fetch_status_with_retries(&pool).await?.compute_usage_since(&initial_sample),
    };
    report.print_summary();
    arguments.report.as_ref().map_or(Ok(()), |path| write_json_file(path, &report))
}

pub(crate) fn write_archive(arguments: &GenerateArguments) -> Result<(), BenchError> {
    let corpus = Corpus::new(arguments.seed, arguments.documents);
    let importer = Importer { texts: Some(TextSource::Archive), ..Importer::new(corpus, "") };
    let result = importer.write_file(&arguments.output, 0..arguments.documents);
    result.map_err(BenchError::for_file(&arguments.output))
}

impl Importer {
    pub fn new(corpus: Corpus, prefix: &'static str) -> Self {
        Self { corpus, prefix, texts: None, selection: None, sent_count: Arc::default() }
    }

    /// Imports documents `numbers` in one request.
    pub async fn import_range(
        &self,
        gateway: &Gateway,
        numbers: Range<u32>,
    ) -> Result<(), RequestError> {
        let importer = self.clone();
        let frames = stream::iter(split_range(numbers, DOCUMENTS_PER_FRAME))
            .map(move |numbers| {
                let importer = importer.clone();
                get_bulk_runtime().spawn_blocking(move || importer.encode_documents(numbers))
            })
            .buffered(BUFFERED_FRAME_COUNT)
            .map(|lines| Ok(Frame::data(lines.expect("document generation does not panic"))));
        let mut request = Request::new(Method::POST, "/v1/import", "");
        request.content_type = "application/x-ndjson";
        gateway.send_streamed(&request, StreamBody::new(frames).boxed_unsync(), |_| {}).await
    }

    async fn import_in_parallel(
        &self,
        pool: &GatewayPool,
        numbers: Range<u32>,
        arguments: &LoadArguments,
    ) -> Result<(), RequestError> {
        let progress = print_progress(self.sent_count.clone(), numbers.len());
        let _progress_task = AbortOnDropHandle::new(tokio::spawn(progress));
        let stream_count = pool.gateways.len() * arguments.streams_per_gateway.get() as usize;
        let equal_share = numbers.len().div_ceil(stream_count).max(1) as u32;
        let request_limit = arguments.documents_per_request.map_or(u32::MAX, u32::from);
        let pending_ranges = &Mutex::new(split_range(numbers, equal_share.min(request_limit)));
        let take_range = || pending_ranges.lock().next();
        let streams = (0..stream_count).map(|stream_index| async move {
            while let Some(numbers) = take_range() {
                self.import_with_retries(pool, stream_index, numbers).await?;
            }
            Ok(())
        });
        try_join_all(streams).await.map(drop)
    }

    async fn import_with_retries(
        &self,
        pool: &GatewayPool,
        stream_index: usize,
        numbers: Range<u32>,
    ) -> Result<(), RequestError> {
        let mut failure_count = 0;
        loop {
            let gateway = &pool.gateways[(stream_index + failure_count) % pool.gateways.len()];
            match self.import_range(gateway, numbers.clone()).await {
                Err(error) if error.is_transient() && failure_count + 1 < ATTEMPT_LIMIT => {
                    eprintln!("retrying the import of documents {numbers:?}: {error}");
                    failure_count += 1;
                    sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    fn write_file(&self, path: &Path, numbers: Range<u32>) -> std::io::Result<()> {
        let mut file = File::create(path)?;
        let frames = Vec::from_iter(split_range(numbers, DOCUMENTS_PER_FRAME));
        frames.chunks(rayon::current_num_threads()).try_for_each(|frames| {
            let encoded = frames.par_iter().map(|numbers| self.encode_documents(numbers.clone()));
            encoded.collect::<Vec<_>>().iter().try_for_each(|lines| file.write_all(lines))
        })
    }

    /// Encodes JSON lines directly: generated IDs and keywords need no escaping.
    fn encode_documents(&self, numbers: Range<u32>) -> Bytes {
        self.sent_count.fetch_add(numbers.len() as u64, Ordering::Relaxed);
        let mut lines = String::new();
        for index in numbers {
            let number = self.selection.as_ref().map_or(index, |numbers| numbers[index as usize]);
            if let Some(texts) = &self.texts {
                let (labels, text) = texts.generate_version(&self.corpus, number, 0);
                let id = DocumentId::new(number);
                let line = serde_json::json!({"id": id.as_str(), "keywords": labels, "text": text});
                lines.extend([&line.to_string(), "\n"]);
                continue;
            }
            let document = self.corpus.generate_document(number);
            lines.extend([r#"{"id":""#, self.prefix, document.id().as_str(), r#"","keywords":["#]);
            for keyword in document.keywords.map(|keyword| keyword.as_str()) {
                lines.extend(["\"", self.prefix, keyword, "\","]);
            }
            lines.pop();
            lines.push_str("]}\n");
        }
        lines.into()
    }
}

impl LoadReport {
    fn print_summary(&self) {
        let (usage, document_count) = (&self.usage, self.imported_documents as f64);
        println!(
            "load: {document_count} documents in {:.1} s ({:.0}/s), then {:.1} s of merges; \
             {:.0} documents per gateway CPU-second",
            self.import_seconds,
            document_count / self.import_seconds,
            self.merge_wait_seconds,
            document_count / usage.sum_gateway_cpu_seconds(),
        );
        print_usage(usage, self.import_seconds + self.merge_wait_seconds);
        println!(
            "  bytes a pair: {:.1} in one copy of the index, {:.1} on all disks",
            usage.size.index_bytes as f64 / usage.size.pair_count as f64,
            usage.disk_bytes as f64 / usage.size.pair_count as f64,
        );
        // The servers' time and disks are shared with the other partitions.
        if self.imported_documents == self.corpus.document_count as usize {
            println!(
                "  each document: {:.0} µs of CPU time in all processes, {:.0} bytes on all disks",
                1e6 * (usage.sum_gateway_cpu_seconds() + usage.sum_server_cpu_seconds())
                    / document_count,
                usage.disk_bytes as f64 / document_count,
            );
        }
    }
}

async fn print_progress(sent_count: Arc<AtomicU64>, total_count: usize) {
    loop {
        sleep(PROGRESS_INTERVAL).await;
        eprintln!("sent {} of {total_count} documents", sent_count.load(Ordering::Relaxed));
    }
}

/// A long load must not fail because a busy gateway missed one status request.
async fn fetch_status_with_retries(pool: &GatewayPool) -> Result<StatusSample, RequestError> {
    for _ in 1..ATTEMPT_LIMIT {
        match StatusSample::fetch_from_gateways(pool).await {
            Err(error) if error.is_transient() => sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
    StatusSample::fetch_from_gateways(pool).await
}

async fn wait_for_merges(pool: &GatewayPool) -> Result<(), RequestError> {
    let mut last_message = Instant::now();
    loop {
        let sample = fetch_status_with_retries(pool).await?;
        let size = sample.get_size();
        if size.pending_merges == 0 {
            return Ok(());
        }
        if last_message.elapsed() >= PROGRESS_INTERVAL {
            eprintln!("{} merges pending, {} segments", size.pending_merges, size.segment_count);
            last_message = Instant::now();
        }
        sleep(MERGE_POLL_INTERVAL).await;
    }
}

/// Lists the documents in a contiguous range of buckets, so that only one partition builds a shard.
async fn list_partition_numbers(
    pool: &GatewayPool,
    corpus: Corpus,
    partition: Partition,
) -> Result<Arc<[u32]>, RequestError> {
    let list_numbers = async |numbers: Range<u32>| {
        let ids = numbers.clone().map(|number| DocumentId::new(number).as_str().to_owned());
        let body = encode_json(&BucketsBody { ids: ids.collect() });
        let request = Request::new(Method::POST, "/v1/import/buckets", body);
        let BucketsResponse { buckets } = parse_reply(pool.send_control_request(&request).await?)?;
        let is_selected = |bucket| {
            u64::from(bucket) * u64::from(partition.count) / 256 == u64::from(partition.index)
        };
        let selected = numbers.zip(buckets).filter(|&(_, bucket)| is_selected(bucket));
        Ok(Vec::from_iter(selected.map(|(number, _)| number)))
    };
    let ranges = stream::iter(split_range(0..corpus.document_count, IDS_PER_BUCKET_REQUEST));
    ranges.map(list_numbers).buffered(BUCKET_REQUEST_COUNT).try_concat().await.map(Arc::from)
}

fn split_range(numbers: Range<u32>, length: u32) -> impl Iterator<Item = Range<u32>> {
    let end = numbers.end;
    numbers.step_by(length as usize).map(move |start| start..start.saturating_add(length).min(end))
}
