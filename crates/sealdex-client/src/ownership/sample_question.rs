//! Asks an index for one document with each of some keywords.

use sealdex_scheme::keys::KeywordDigest;
use serde::{Deserialize, Serialize};

use super::owner_calls::RunQuestion;
use super::version_question::test_version;
use crate::restriction::VersionTest;
use crate::snapshot::{RunView, Snapshots};

/// Stands for no ordinal, so that the size of an answer shows nothing.
pub(crate) const NO_SAMPLE: u32 = u32::MAX;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FindSamples {
    pub keywords: Vec<KeywordDigest>,
    pub test: Option<VersionTest>,
}

impl FindSamples {
    /// Returns the ordinal that the index of `run` has for `keyword`, if that document passes the test.
    pub fn find_sample(&self, run: &RunView, keyword: KeywordDigest) -> Option<u32> {
        let ordinal = run.get_resident_index()?.find_sample_ordinal(keyword)?;
        self.test
            .as_ref()
            .is_none_or(|test| test_version(test, (run, ordinal), &None))
            .then_some(ordinal)
    }
}

impl RunQuestion for FindSamples {
    const METHOD: &'static str = "find-samples";
    /// For each run, an ordinal for each keyword.
    type Answer = Vec<Vec<[u8; 4]>>;

    fn compute_answer(&self, _: &Snapshots, runs: &[Option<RunView>]) -> Self::Answer {
        let list_samples = |run: &Option<RunView>| {
            let samples =
                self.keywords.iter().map(|&keyword| self.find_sample(run.as_ref()?, keyword));
            samples.map(|ordinal| ordinal.unwrap_or(NO_SAMPLE).to_le_bytes()).collect()
        };
        runs.iter().map(list_samples).collect()
    }

    fn estimate_work(&self, runs: &[Option<RunView>]) -> usize {
        runs.len() * self.keywords.len() * 1024
    }
}
