//! Finds that a keyword is in use without a scan, which would show servers its token.

use sealdex_text::query::Query;

use crate::ownership::test_version;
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
        catalog.is_loaded()
            && alternatives.iter().any(|alternative| {
                let Query::Term(term) = alternative else { return false };
                let keyword = keys.digest_keyword(term.as_bytes());
                catalog.runs.iter().zip(hidden.iter()).any(|(run, hidden)| {
                    let Some(index) = run.get_resident_index() else { return false };
                    index.find_sample_ordinal(keyword).is_some_and(|ordinal| {
                        !hidden.contains(ordinal as usize)
                            && restriction
                                .build_version_test(keys)
                                .is_none_or(|test| test_version(&test, (run, ordinal), &None))
                    })
                })
            })
    }
}
