//! Which sealed documents may be containers or members, without a message to the servers.
//!
//! A run never changes, so its marks are derived once, from its index here or on an owner.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use sealdex_protocol::{RunId, SegmentId};
use sealdex_scheme::keys::LookupKeys;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_text::query::Query;
use sealdex_transport::Lane;
use sealdex_transport::runtimes::get_large_runtime;
use serde::{Deserialize, Serialize};

use super::queries::select_unfinished_containers;
use crate::Result;
use crate::cluster::run_blocking;
use crate::formula::{convert_query, retain_possible};
use crate::ownership::{OWNER_CALL_TIMEOUT, OWNER_COUNT, group_by_owner};
use crate::peers::PeerRequest;
use crate::record::relation::{HAS_PENDING_CHANGE, IS_DELETED, ROLE_TERMS};
use crate::snapshot::{CatalogView, RunView, Snapshots};

/// The lower bits are those of [`iter_terms`].
const CERTAINLY_DELETED: u8 = 1 << 6;
const MAYBE_UNFINISHED: u8 = 1 << 7;
const _: () = assert!(1 << (ROLE_TERMS.len() + 1) <= CERTAINLY_DELETED);
/// Keeps a reply small enough for [`OWNER_CALL_TIMEOUT`].
const MAX_RUNS_PER_FETCH: usize = 16;
/// Owners that have failed are not asked again for this long, so that updates seldom wait for them.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

fn iter_terms() -> impl Iterator<Item = (u8, &'static str)> {
    (0..).map(|index| 1 << index).zip(ROLE_TERMS.into_iter().chain([HAS_PENDING_CHANGE]))
}

pub(super) struct RunMarks {
    /// By ordinal. Empty if no document has a mark.
    flags: Vec<u8>,
    /// The ordinals that certainly stand for deleted documents.
    pub deleted: Vec<u32>,
    /// Those that may be containers whose members have to be stored or changed.
    pub unfinished: Vec<u32>,
}

impl RunMarks {
    fn from_flags(flags: Vec<u8>) -> Self {
        let flags =
            if flags.iter().fold(0, |all, own| all | own) == 0 { Vec::new() } else { flags };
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
fn compute_flags(keys: &LookupKeys, run: &RunView) -> Option<Vec<u8>> {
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
    Some(flags)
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
        snapshots: &Arc<Snapshots>,
        catalog: &Arc<CatalogView>,
    ) -> Arc<Marks> {
        let marks = self.marks.lock().clone();
        if marks.list_missing(catalog).is_empty() {
            return marks;
        }
        // The task outlives a caller that stops waiting.
        let task =
            get_large_runtime().spawn(self.clone().add_missing(snapshots.clone(), catalog.clone()));
        _ = tokio::time::timeout(OWNER_CALL_TIMEOUT * (OWNER_COUNT as u32 + 1), task).await;
        self.marks.lock().clone()
    }

    async fn add_missing(
        self: Arc<Self>,
        snapshots: Arc<Snapshots>,
        catalog: Arc<CatalogView>,
    ) -> Result<()> {
        let mut failures = self.failures.lock().await;
        failures.retain(|_, time| time.elapsed() < RETRY_INTERVAL);
        let (mut local, mut foreign) = (Vec::new(), Vec::new());
        let mut marks = Marks::clone(&self.marks.lock());
        for run in marks.list_missing(&catalog) {
            match run.is_local() {
                true => local.push(run.clone()),
                false => foreign.extend((!failures.contains_key(&run.run.id)).then_some(run)),
            }
        }
        let latest = snapshots.get_cached_catalog();
        marks.0.retain(|&id, _| catalog.get_run(id).or(latest.get_run(id)).is_some());
        let flags =
            compute_all_flags(&snapshots, local.iter().cloned().map(Some).collect()).await?;
        let mut add_marks = |run: &RunView, flags| {
            marks.0.insert(run.run.id, Arc::new(RunMarks::from_flags(flags)));
            *self.marks.lock() = Arc::new(marks.clone());
        };
        local
            .iter()
            .zip(flags)
            .for_each(|(run, flags)| add_marks(run, flags.expect("the index is loaded")));
        for chunk in foreign.chunks(MAX_RUNS_PER_FETCH) {
            let mut runs = chunk.to_vec();
            for attempt in 0..OWNER_COUNT {
                let groups = group_by_owner(&snapshots, std::mem::take(&mut runs), attempt);
                let calls =
                    Vec::from_iter(
                        groups.iter().map(|(&owner, runs)| {
                            let request =
                                ReadMarks(runs.iter().map(|view| view.run.segment.id).collect());
                            let peers = &snapshots.cluster.peers;
                            async move {
                                peers.call(owner, Lane::Large, &request, OWNER_CALL_TIMEOUT).await
                            }
                        }),
                    );
                let replies = join_all(calls).await;
                for (group, reply) in groups.into_values().zip(replies) {
                    let mut flags = reply.unwrap_or_default().into_iter();
                    for run in group {
                        match flags.next().flatten() {
                            Some(flags) => add_marks(run, flags.into()),
                            None => runs.push(run),
                        }
                    }
                }
            }
            failures.extend(runs.into_iter().map(|view| (view.run.id, Instant::now())));
        }
        Ok(())
    }
}

async fn compute_all_flags(
    snapshots: &Snapshots,
    runs: Vec<Option<RunView>>,
) -> Result<Vec<Option<Vec<u8>>>> {
    let byte_count = runs.iter().flatten().map(|run| run.descriptor.document_count as usize).sum();
    let keys = snapshots.cluster.keys.clone();
    run_blocking(byte_count, move || {
        runs.iter().map(|run| compute_flags(&keys, run.as_ref()?)).collect()
    })
    .await
}

/// The reply has one byte for each document, whatever its marks are.
#[derive(Serialize, Deserialize)]
struct ReadMarks(Vec<SegmentId>);

impl PeerRequest for ReadMarks {
    const METHOD: &'static str = "read-marks";
    type Reply = Vec<Option<bytes::Bytes>>;
}

/// Answers the other gateways.
pub(crate) fn register_marks_handler(snapshots: &Arc<Snapshots>) {
    snapshots.cluster.peers.register_handler(
        snapshots,
        async |snapshots, _, ReadMarks(segments)| {
            let runs = snapshots.load_served_runs(&segments).await?;
            let flags = compute_all_flags(&snapshots, runs).await?;
            Ok(flags.into_iter().map(|flags| flags.map(Into::into)).collect())
        },
    );
}
