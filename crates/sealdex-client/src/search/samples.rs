//! Finds that a keyword is in use without a scan, which would show servers its token.

use sealdex_text::query::Query;

use crate::containers::select_hidden_documents;
use crate::ownership::{FindSamples, NO_SAMPLE, ask_owners};
use crate::snapshot::RunView;
use crate::{Client, Restriction};

impl Client {
    /// Whether a recent snapshot almost certainly has a match of `query` that `restriction` allows.
    /// `false` means that only a search can tell. Servers see nothing.
    pub async fn has_sampled_match(&self, query: &Query, restriction: &Restriction) -> bool {
        let snapshot = self.0.snapshots.lock_cached_snapshot().await;
        let catalog = snapshot.catalog.clone();
        let hidden = snapshot.hidden.clone();
        drop(snapshot);
        let keys = &self.0.cluster.keys;
        let alternatives = match query {
            Query::Any(parts) => parts,
            _ => std::slice::from_ref(query),
        };
        let keywords = Vec::from_iter(alternatives.iter().filter_map(|alternative| {
            let Query::Term(term) = alternative else { return None };
            Some(keys.digest_keyword(term.as_bytes()))
        }));
        if !catalog.is_loaded() || keywords.is_empty() {
            return false;
        }
        let mut test = restriction.build_version_test(keys).unwrap_or_default();
        test.forbid_matches(keys, &select_hidden_documents());
        let question = FindSamples { keywords, test: Some(test) };
        let is_live = |run: &RunView, ordinal: u32| {
            let index = catalog.get_run_index(run.run.id).expect("the run is from the catalog");
            ordinal != NO_SAMPLE && !hidden[index].contains(ordinal as usize)
        };
        // Owners are asked whatever the local runs have, so that the network does not see that.
        let runs = Vec::from_iter(&catalog.runs);
        let answers = ask_owners(&self.0.searcher, runs, |_| question.clone()).await;
        let mut foreign =
            answers.into_iter().flat_map(|(runs, samples)| runs.into_iter().zip(samples));
        foreign.any(|(run, samples)| {
            samples.into_iter().any(|bytes| is_live(run, u32::from_le_bytes(bytes)))
        }) || catalog.runs.iter().any(|run| {
            let mut samples =
                question.keywords.iter().filter_map(|&keyword| question.find_sample(run, keyword));
            samples.any(|ordinal| is_live(run, ordinal))
        })
    }
}
