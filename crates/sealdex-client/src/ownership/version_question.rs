//! Applies a [`VersionTest`] to sealed versions, in the local indexes and through their owners.
//!
//! The calls do not depend on which runs have the versions, or on whether any has one.

use sealdex_scheme::keys::KeywordDigest;
use sealdex_scheme::ordinals::OrdinalSet;
use serde::{Deserialize, Serialize};

use super::owner_calls::{RunQuestion, ask_owners};
use crate::restriction::VersionTest;
use crate::search::Searcher;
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
pub(super) struct TestVersions {
    test: VersionTest,
    versions: Vec<SentVersion>,
}

/// Its size does not depend on the location.
#[derive(Serialize, Deserialize)]
struct SentVersion {
    /// An index into the runs of the question, or a greater number for padding.
    run_index: [u8; 4],
    ordinal: [u8; 4],
    kept_labels: Option<Vec<KeywordDigest>>,
}

impl RunQuestion for TestVersions {
    const METHOD: &'static str = "test-versions";
    /// Whether each version passes.
    type Answer = Vec<bool>;

    fn compute_answer(&self, _: &Snapshots, runs: &[Option<RunView>]) -> Vec<bool> {
        Vec::from_iter(self.versions.iter().map(
            |SentVersion { run_index, ordinal, kept_labels }| {
                let run =
                    runs.get(u32::from_le_bytes(*run_index) as usize).and_then(Option::as_ref);
                let ordinal = u32::from_le_bytes(*ordinal);
                run.is_some_and(|run| test_version(&self.test, (run, ordinal), kept_labels))
            },
        ))
    }

    fn estimate_work(&self, _: &[Option<RunView>]) -> usize {
        self.versions.len() * BYTES_PER_TEST
    }
}

/// Whether the index of `run` is loaded here, and shows that the version at `ordinal` passes `test`.
pub(super) fn test_version(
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
    searcher: &Searcher,
    test: &VersionTest,
    mut runs: Vec<&RunView>,
    versions: &[TestedVersion<'_>],
) -> Vec<bool> {
    let mut results = Vec::with_capacity(versions.len());
    for TestedVersion { location, kept_labels } in versions {
        results.push(location.is_some_and(|location| test_version(test, location, kept_labels)));
        tokio::task::coop::consume_budget().await;
    }
    runs.retain(|_| !versions.is_empty());
    for (_, answer) in
        ask_owners(searcher, runs, |runs| create_question(test, runs, versions)).await
    {
        results.iter_mut().zip(answer).for_each(|(result, is_passed)| *result |= is_passed);
    }
    results
}

fn create_question(
    test: &VersionTest,
    runs: &[&RunView],
    versions: &[TestedVersion],
) -> TestVersions {
    let versions = versions.iter().map(|TestedVersion { location, kept_labels }| {
        let location = location.and_then(|(view, ordinal)| {
            Some((runs.iter().position(|own| own.run.id == view.run.id)? as u32, ordinal))
        });
        let (run_index, ordinal) = location.unwrap_or((u32::MAX, 0));
        SentVersion {
            run_index: run_index.to_le_bytes(),
            ordinal: ordinal.to_le_bytes(),
            kept_labels: kept_labels.clone(),
        }
    });
    TestVersions { test: test.clone(), versions: versions.collect() }
}
