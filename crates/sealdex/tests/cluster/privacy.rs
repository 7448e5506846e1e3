//! What servers really store and receive. Each test also plants a leak, which it must detect.

use std::collections::BTreeMap;
use std::fs;

use anyhow::Result;
use sealdex_faults::cluster::{Cluster, ClusterOptions, NodeId, Setting, list_files};
use sealdex_faults::model::PLAINTEXT_MARKER;
use sealdex_faults::report::check_cluster;
use sealdex_faults::workload::Workload;
use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::command::Command;
use sealdex_protocol::message::{Request, SegmentRequest};
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::segment_trailer::TRAILER_BYTES;
use sealdex_protocol::{SegmentId, codec};
use sealdex_scheme::keys::{Keys, MasterKey};
use sealdex_scheme::segment::{BuildOptions, SegmentSource, build_segment};
use sealdex_segment::Segment;
use sealdex_segment::format::wire::opcode;
use serde_json::{Value, json};

use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_never_store_log_or_receive_plaintext() -> Result<()> {
    let mut cluster = Cluster::start(build_options(3)).await?;
    let workload = Workload::start(cluster.gateways.clone(), &WORKLOAD_OPTIONS).await?;
    workload.wait_for_progress(150).await?;
    // Compaction removes the log entries and the small segments, so they are scanned first.
    assert_eq!(cluster.find_leaks(), [""; 0]);
    cluster.gateways[0].post_json("/v1/compact", &json!({})).await?;
    let report = check_cluster(&mut cluster, workload, Ok(())).await?;
    assert!(report.violations.is_empty(), "{report}");

    // The planted leak is a gateway that forgets to encrypt, and a server that logs the result.
    let value = Envelope { ciphertext: PLAINTEXT_MARKER.into(), objects: Vec::new() };
    let command = Command::PutSetting { name: "planted".into(), expected_version: 0, value };
    let proposal = Proposal::new(command, fetch_state(&mut cluster).await?.index);
    call_leader(&mut cluster, &Request::Propose(proposal.into())).await?;
    fs::write(cluster.get_node(NodeId::Server(1)).get_log_file(), hex::encode(PLAINTEXT_MARKER))?;
    let leaks = cluster.find_leaks();
    for location in ["gateway-1 sent", "/data/", "output.log"] {
        assert!(leaks.iter().any(|leak| leak.contains(location)), "no {location:?} in {leaks:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recorded_tokens_find_nothing_in_later_data() -> Result<()> {
    check_recorded_tokens(0, 500).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recorded_tokens_find_nothing_beside_the_default_resident_keywords() -> Result<()> {
    check_recorded_tokens(BuildOptions::default().resident_keyword_count, 10).await
}

/// Each import has `match_count` documents with [`KEYWORDS`].
async fn check_recorded_tokens(resident_keyword_count: usize, match_count: usize) -> Result<()> {
    let mut options = ClusterOptions { is_recording: true, ..build_options(3) };
    options
        .gateway_settings
        .push(Setting::new("indexer.resident_keyword_count", resident_keyword_count));
    let mut cluster = Cluster::start(options).await?;
    let gateway = &cluster.gateways[0].clone();
    // Only a keyword that is not resident has a token, so these are in twice as many documents.
    let common = Vec::from_iter((0..2 * resident_keyword_count).map(|index| format!("c{index}")));
    let build_documents = |first_index: usize| {
        let matches = (first_index..first_index + match_count)
            .map(|index| json!({"id": index.to_string(), "keywords": KEYWORDS}));
        let other_count = if common.is_empty() { 0 } else { 2 * match_count };
        matches.chain(
            (0..other_count).map(|index| json!({"id": format!("c{index}"), "keywords": common})),
        )
    };
    import_documents(gateway, build_documents(0)).await?;
    for keywords in [&KEYWORDS[..1], &KEYWORDS[1..], &KEYWORDS] {
        assert_eq!(search_ids(gateway, keywords).await?.len(), match_count);
    }
    let scans = list_recorded_scans(&cluster)?;
    let catalog = fetch_state(&mut cluster).await?.catalog;
    let run = catalog.find_segment(scans[0].segment).unwrap().id;
    let earlier_segments = read_segment_files(&cluster)?;
    assert!(count_hits(&scans, &earlier_segments[&scans[0].segment])? > 0);

    // An import, a seal and a merge each write the same keywords again.
    import_documents(gateway, build_documents(match_count * 4 / 5)).await?;
    let mut later_segments = read_segment_files(&cluster)?;
    gateway
        .post_json(
            "/v1/batch",
            &json!({"operations": [{"op": "put", "id": "0", "keywords": KEYWORDS}]}),
        )
        .await?;
    gateway.post_json("/v1/compact", &json!({})).await?;
    later_segments.extend(read_segment_files(&cluster)?);
    later_segments.retain(|id, _| !earlier_segments.contains_key(id));
    assert!(later_segments.len() >= 2);
    for (id, bytes) in &later_segments {
        assert_eq!(count_hits(&scans, bytes)?, 0, "segment {id}");
    }

    // The planted leak is a later document in a segment that reuses an earlier segment's keys.
    let planted = build_segment(
        &read_keys(&cluster)?.derive_run_keys(run.0),
        scans[0].segment.0,
        &LaterDocument,
        &BuildOptions { resident_keyword_count: 0, ..BuildOptions::default() },
    );
    assert!(count_hits(&scans, &planted)? > 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn file_sizes_do_not_reveal_keyword_frequencies() -> Result<()> {
    // Both corpora have 1,000 documents of 8 keywords, out of 800 distinct ones.
    let uniform = measure_files(|document| document % 100, false).await?;
    let skewed = measure_files(|document| document.min(99), false).await?;
    assert!(uniform.iter().any(|(extension, _)| extension == "segment"));
    assert_eq!(uniform, skewed);

    // The planted leak is an unpadded pair list for every two frequent keywords.
    let uniform = measure_files(|document| document % 100, true).await?;
    assert_ne!(uniform, measure_files(|document| document.min(99), true).await?);
    Ok(())
}

/// Imports a corpus into a new server, and returns the type and size of each file in its file store.
async fn measure_files(choose_value: fn(u32) -> u32, has_leak: bool) -> Result<Vec<(String, u64)>> {
    let cluster = Cluster::start(build_options(1)).await?;
    let documents = (0..1000).map(|document| {
        let value = choose_value(document);
        let is_frequent = (0..1000).filter(|other| choose_value(*other) == value).count() > 100;
        let pair_count = if has_leak && is_frequent { 8 * 7 / 2 } else { 0 };
        let keywords =
            Vec::from_iter((0..8 + pair_count).map(|field| format!("{field}:{value:04}")));
        json!({"id": format!("{document:04}"), "keywords": keywords})
    });
    import_documents(&cluster.gateways[0], documents).await?;
    let files = list_files(cluster.get_deployment_directory()).into_iter();
    let mut sizes = Vec::from_iter(
        files.filter_map(|(path, length)| Some((path.extension()?.to_str()?.to_owned(), length))),
    );
    sizes.retain(|(extension, _)| extension == "segment" || extension == "fragment");
    sizes.sort();
    Ok(sizes)
}

const KEYWORDS: [&str; 2] = ["lease", "merger"];

struct LaterDocument;

impl SegmentSource for LaterDocument {
    fn document_count(&self) -> u32 {
        1
    }

    fn get_keywords(&self, _: u32) -> impl Iterator<Item = &[u8]> {
        KEYWORDS.into_iter().map(str::as_bytes)
    }
}

/// Returns the first-round search requests that the servers have received.
fn list_recorded_scans(cluster: &Cluster) -> Result<Vec<SegmentRequest>> {
    let mut scans = Vec::new();
    for recording in cluster.network.get_recordings() {
        // A connection has a lane byte, then frames: a 4-byte length, an 8-byte call ID, a payload.
        let mut frames = &recording[1..];
        while let Some(&length) = frames.first_chunk()
            && let Some(frame) = frames.split_off(..12 + u32::from_le_bytes(length) as usize)
        {
            if let Request::Evaluate(requests) = codec::decode(&frame[12..])? {
                scans.extend(
                    requests
                        .into_iter()
                        .filter(|request| request.body.starts_with(&[opcode::SCAN])),
                );
            }
        }
    }
    Ok(scans)
}

fn read_segment_files(cluster: &Cluster) -> Result<BTreeMap<SegmentId, Vec<u8>>> {
    let paths = list_files(cluster.get_deployment_directory()).into_iter().map(|(path, _)| path);
    let files =
        paths.filter(|path| path.extension() == Some("segment".as_ref())).filter_map(|path| {
            Some(fs::read(path).ok()?.split_last_chunk::<TRAILER_BYTES>()?.0.to_vec())
        });
    files.map(|bytes| Ok((SegmentId(Segment::open(&bytes)?.header().segment_id), bytes))).collect()
}

/// Counts the scans that find a posting list in `segment_file`.
fn count_hits(scans: &[SegmentRequest], segment_file: &[u8]) -> Result<usize> {
    let segment = Segment::open(segment_file)?;
    scans.iter().try_fold(0, |hit_count, scan| {
        let mut reply = Vec::new();
        segment.evaluate(&scan.body, &mut reply)?;
        Ok(hit_count + usize::from(reply[0] != 0))
    })
}

fn read_keys(cluster: &Cluster) -> Result<Keys> {
    let read_field = |file: &str, field: &str, bytes: &mut [u8]| -> Result<()> {
        let json: Value =
            serde_json::from_slice(&fs::read(cluster.get_deployment_directory().join(file))?)?;
        Ok(hex::decode_to_slice(json[field].as_str().unwrap_or_default(), bytes)?)
    };
    let (mut master_key, mut cluster_id) = ([0; 32], [0; 16]);
    read_field("master.key", "key", &mut master_key)?;
    read_field("deployment.json", "cluster_id", &mut cluster_id)?;
    Ok(Keys::new(&MasterKey::from_bytes(master_key), cluster_id))
}
