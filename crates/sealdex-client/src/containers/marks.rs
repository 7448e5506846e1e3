//! Which sealed documents may be containers or members, without a message to the servers.
//!
//! A run never changes, so its marks are derived once, from its index here or on an owner.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use sealdex_protocol::RunId;
use sealdex_scheme::keys::LookupKeys;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_text::query::Query;
use sealdex_transport::runtimes::get_large_runtime;
use serde::{Deserialize, Serialize};

use super::queries::select_unfinished_containers;
use crate::Result;
use crate::cluster::run_blocking;
use crate::formula::{convert_query, retain_possible};
use crate::ownership::{OWNERS_TIMEOUT, RunQuestion, ask_owners};
use crate::record::relation::{HAS_PENDING_CHANGE, IS_DELETED, ROLE_TERMS};
use crate::search::Searcher;
use crate::snapshot::{CatalogView, RunView, Snapshots};

/// The lower bits are those of [`iter_terms`].
const CERTAINLY_DELETED: u8 = 1 << 6;
const MAYBE_UNFINISHED: u8 = 1 << 7;
const _: () = assert!(1 << (ROLE_TERMS.len() + 1) <= CERTAINLY_DELETED);
/// Keeps a reply small enough for the timeout of a call.
const MAX_RUNS_PER_FETCH: usize = 16;
/// Owners that have failed are not asked again for this long, so that updates seldom wait for them.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

fn iter_terms() -> impl Iterator<Item = (u8, &'static str)> {
    (0..).map(|index| 1 << index).zip(ROLE_TERMS.into_iter().chain([HAS_PENDING_CHANGE]))
}

pub(super) struct RunMarks {
    /// By ordinal. Empty if no document has a mark.
    flags: Bytes,
    /// The ordinals that certainly stand for deleted documents.
    pub deleted: Vec<u32>,
    /// Those that may be containers whose members have to be stored or changed.
    pub unfinished: Vec<u32>,
}

impl RunMarks {
    fn from_flags(flags: Bytes) -> Self {
        let flags =
            if flags.iter().fold(0, |all, own| all | own) == 0 { Bytes::new() } else { flags };
        let list_ordinals = |bit: u8| {
            (0..)
                .zip(&flags)
                .filter(|(_, own)| *own & bit != 0)
                .map(|(ordinal, _)| ordinal)
                .collect()
        };
        Self {
            deleted: list_ordinals(CERTAINLY_DELETED),
            unfinished: list_ordinals(MAYBE_UNFINISHED),
            flags,
        }
    }
}

/// Returns `None` unless the index of `run` is loaded here.
fn compute_flags(keys: &LookupKeys, run: &RunView) -> Option<Bytes> {
    let (index, document_count) = (run.get_resident_index()?, run.descriptor.document_count);
    let list_possible = |query: &Query, value| {
        let mut ordinals = OrdinalSet::from_all_documents(document_count);
        retain_possible(&convert_query(keys, query), index, &mut ordinals, value);
        ordinals
    };
    let mut deleted = OrdinalSet::from_all_documents(document_count);
    deleted.remove_set(&list_possible(&Query::from_term(IS_DELETED), false));
    let unfinished = list_possible(&select_unfinished_containers(), true);
    let terms = iter_terms().map(|(bit, term)| (bit, list_possible(&Query::from_term(term), true)));
    let mut flags = vec![0; document_count as usize];
    for (bit, ordinals) in
        terms.chain([(CERTAINLY_DELETED, deleted), (MAYBE_UNFINISHED, unfinished)])
    {
        ordinals.iter_from(0).for_each(|ordinal| flags[ordinal as usize] |= bit);
    }
    Some(flags.into())
}

/// The marks of the runs whose index could be read.
#[derive(Clone, Default)]
pub(crate) struct Marks(HashMap<RunId, Arc<RunMarks>>);

impl Marks {
    pub(super) fn get_run_marks(&self, run: &RunView) -> Option<&RunMarks> {
        self.0.get(&run.run.id).map(Arc::as_ref)
    }

    /// Whether the document at `ordinal` may have one of `terms`, which are among [`iter_terms`].
    pub fn may_have_term(&self, run: &RunView, ordinal: u32, terms: &[&str]) -> bool {
        let Some(marks) = self.get_run_marks(run) else { return !run.is_outdated() };
        let flags = marks.flags.get(ordinal as usize).copied().unwrap_or(0);
        terms.iter().any(|&term| {
            let (bit, _) = iter_terms().find(|(_, own)| *own == term).expect("the term has a mark");
            flags & bit != 0
        })
    }

    /// Returns the runs of `catalog` that lack marks and are foreign, or local and loaded.
    fn list_missing<'a>(&self, catalog: &'a CatalogView) -> Vec<&'a RunView> {
        let runs = catalog.runs.iter().filter(|run| self.get_run_marks(run).is_none());
        runs.filter(|run| {
            run.get_resident_index().is_some() || !run.is_local() && !run.is_outdated()
        })
        .collect()
    }
}

#[derive(Default)]
pub(crate) struct MarkCache {
    marks: Mutex<Arc<Marks>>,
    /// When the owners of each foreign run last failed. Held while marks are added.
    failures: tokio::sync::Mutex<HashMap<RunId, Instant>>,
}

impl MarkCache {
    /// Returns the marks of `catalog`. It omits those of a local run that is not loaded, and of a
    /// foreign one whose owners do not answer in time.
    pub async fn load_marks(
        self: &Arc<Self>,
        searcher: &Arc<Searcher>,
        catalog: &Arc<CatalogView>,
    ) -> Arc<Marks> {
        let marks = self.marks.lock().clone();
        if marks.list_missing(catalog).is_empty() {
            return marks;
        }
        // The task outlives a caller that stops waiting.
        let task =
            get_large_runtime().spawn(self.clone().add_missing(searcher.clone(), catalog.clone()));
        _ = tokio::time::timeout(OWNERS_TIMEOUT * 3 / 2, task).await;
        self.marks.lock().clone()
    }

    async fn add_missing(
        self: Arc<Self>,
        searcher: Arc<Searcher>,
        catalog: Arc<CatalogView>,
    ) -> Result<()> {
        let snapshots = searcher.get_snapshots();
        let mut failures = self.failures.lock().await;
        failures.retain(|_, time| time.elapsed() < RETRY_INTERVAL);
        let (mut local, mut foreign) = (Vec::new(), Vec::new());
        let mut marks = Marks::clone(&self.marks.lock());
        for run in marks.list_missing(&catalog) {
            match run.is_local() {
                true => local.push(run),
                false => foreign.extend((!failures.contains_key(&run.run.id)).then_some(run)),
            }
        }
        let latest = snapshots.get_cached_catalog();
        marks.0.retain(|&id, _| catalog.get_run(id).or(latest.get_run(id)).is_some());
        let mut add_marks = |runs: Vec<&RunView>, flags: Vec<Option<Bytes>>| {
            for (view, flags) in runs.into_iter().zip(flags) {
                marks
                    .0
                    .extend(flags.map(|flags| (view.run.id, RunMarks::from_flags(flags).into())));
            }
            *self.marks.lock() = Arc::new(marks.clone());
        };
        let runs = Vec::from_iter(local.iter().map(|&run| Some(run.clone())));
        let (work, own) = (ReadMarks.estimate_work(&runs), snapshots.clone());
        add_marks(local, run_blocking(work, move || ReadMarks.compute_answer(&own, &runs)).await?);
        for runs in foreign.chunks(MAX_RUNS_PER_FETCH) {
            for (runs, flags) in ask_owners(&searcher, runs.to_vec(), |_| ReadMarks).await {
                add_marks(runs, flags);
            }
        }
        let failed = foreign.into_iter().filter(|run| marks.get_run_marks(run).is_none());
        failures.extend(failed.map(|view| (view.run.id, Instant::now())));
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReadMarks;

impl RunQuestion for ReadMarks {
    const METHOD: &'static str = "read-marks";
    /// One byte for each document, whatever its marks are.
    type Answer = Vec<Option<Bytes>>;

    fn compute_answer(&self, snapshots: &Snapshots, runs: &[Option<RunView>]) -> Self::Answer {
        runs.iter().map(|run| compute_flags(&snapshots.cluster.keys, run.as_ref()?)).collect()
    }

    fn estimate_work(&self, runs: &[Option<RunView>]) -> usize {
        runs.iter().flatten().map(|run| run.descriptor.document_count as usize).sum()
    }
}
