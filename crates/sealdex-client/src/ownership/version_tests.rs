//! Applies a [`VersionTest`] to sealed versions, in the local indexes and through their owners.
//!
//! The calls do not depend on which runs have the versions, or on whether any has one.

use std::sync::Arc;

use futures::future::join_all;
use sealdex_protocol::SegmentId;
use sealdex_scheme::keys::KeywordDigest;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};

use super::owner_calls::{OWNER_CALL_TIMEOUT, group_by_owner};
use super::table::OWNER_COUNT;
use crate::Result;
use crate::cluster::run_blocking;
use crate::peers::PeerRequest;
use crate::restriction::VersionTest;
use crate::snapshot::{RunView, Snapshots};

/// Roughly the work of one test, as the bytes that take as long to hash.
const BYTES_PER_TEST: usize = 1024;

/// One document of a request.
pub(crate) struct TestedVersion<'a> {
    /// Its run and ordinal, or `None` if it has no sealed version to test.
    pub location: Option<(&'a RunView, u32)>,
    /// See [`VersionTest::is_passed`].
    pub kept_labels: Option<Vec<KeywordDigest>>,
}

#[derive(Serialize, Deserialize)]
struct TestVersions {
    test: VersionTest,
    segments: Vec<SegmentId>,
    versions: Vec<SentVersion>,
}

/// Its size does not depend on the location.
#[derive(Serialize, Deserialize)]
struct SentVersion {
    /// An index into `segments`, or a greater number for padding.
    segment_index: [u8; 4],
    ordinal: [u8; 4],
    kept_labels: Option<Vec<KeywordDigest>>,
}

#[derive(Serialize, Deserialize)]
struct TestResults {
    /// For each segment.
    is_served: Vec<bool>,
    /// For each version.
    is_passed: Vec<bool>,
}

impl PeerRequest for TestVersions {
    const METHOD: &'static str = "test-versions";
    type Reply = TestResults;
}

pub(super) fn register_handler(snapshots: &Arc<Snapshots>) {
    snapshots
        .cluster
        .peers
        .register_handler(snapshots, |snapshots, _, request| answer_request(snapshots, request));
}

async fn answer_request(snapshots: Arc<Snapshots>, request: TestVersions) -> Result<TestResults> {
    let TestVersions { test, segments, versions } = request;
    let runs = snapshots.load_served_runs(&segments).await?;
    run_blocking(versions.len() * BYTES_PER_TEST, move || {
        let is_passed =
            versions.iter().map(|SentVersion { segment_index, ordinal, kept_labels }| {
                let run =
                    runs.get(u32::from_le_bytes(*segment_index) as usize).and_then(Option::as_ref);
                run.is_some_and(|run| {
                    test_version(&test, (run, u32::from_le_bytes(*ordinal)), kept_labels)
                })
            });
        TestResults {
            is_passed: is_passed.collect(),
            is_served: runs.iter().map(Option::is_some).collect(),
        }
    })
    .await
}

/// Whether the index of `run` is loaded here, and shows that the version at `ordinal` passes `test`.
pub(crate) fn test_version(
    test: &VersionTest,
    (run, ordinal): (&RunView, u32),
    kept_labels: &Option<Vec<KeywordDigest>>,
) -> bool {
    let ordinals = OrdinalSet::from_ordinals(&[ordinal], run.descriptor.document_count);
    let index =
        run.get_resident_index().filter(|_| run.has_current_format() || !test.needs_current_runs);
    index.is_some_and(|index| test.is_passed(index, &ordinals, kept_labels.as_deref()))
}

/// Returns for each of `versions` whether it certainly passes `test`. It asks an owner of each of
/// the foreign `runs`, which include those of the versions. A version fails if none answers in time.
pub(crate) async fn test_versions(
    snapshots: &Snapshots,
    test: &VersionTest,
    mut runs: Vec<&RunView>,
    versions: &[TestedVersion<'_>],
) -> Vec<bool> {
    let mut results = Vec::with_capacity(versions.len());
    for TestedVersion { location, kept_labels } in versions {
        results.push(location.is_some_and(|location| test_version(test, location, kept_labels)));
        tokio::task::coop::consume_budget().await;
    }
    runs.retain(|run| !run.is_local() && !run.is_outdated() && !versions.is_empty());
    for attempt in 0..OWNER_COUNT {
        let groups = group_by_owner(snapshots, std::mem::take(&mut runs), attempt);
        let calls = Vec::from_iter(groups.iter().map(|(owner, runs)| {
            let request = create_request(test, runs, versions);
            let peers = &snapshots.cluster.peers;
            async move { peers.call(*owner, Lane::Large, &request, OWNER_CALL_TIMEOUT).await }
        }));
        let replies = join_all(calls).await;
        for ((_, group), reply) in groups.into_iter().zip(replies) {
            let Ok(TestResults { is_served, is_passed }) = reply else {
                runs.extend(group);
                continue;
            };
            results.iter_mut().zip(is_passed).for_each(|(result, is_passed)| *result |= is_passed);
            runs.extend(
                group
                    .into_iter()
                    .zip(is_served)
                    .filter(|(_, is_served)| !is_served)
                    .map(|(run, _)| run),
            );
        }
    }
    results
}

fn create_request(
    test: &VersionTest,
    runs: &[&RunView],
    versions: &[TestedVersion],
) -> TestVersions {
    let segments = Vec::from_iter(runs.iter().map(|view| view.run.segment.id));
    let versions = versions.iter().map(|TestedVersion { location, kept_labels }| {
        let location = location.and_then(|(view, ordinal)| {
            Some((segments.iter().position(|&id| id == view.run.segment.id)? as u32, ordinal))
        });
        let (segment_index, ordinal) = location.unwrap_or((u32::MAX, 0));
        SentVersion {
            segment_index: segment_index.to_le_bytes(),
            ordinal: ordinal.to_le_bytes(),
            kept_labels: kept_labels.clone(),
        }
    });
    TestVersions { test: test.clone(), versions: versions.collect(), segments }
}
