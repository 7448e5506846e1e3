//! Several searches of one snapshot, whose matches can be compared without their IDs.

use std::borrow::Cow;
use std::sync::Arc;

use futures::{Stream, StreamExt};
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::DuplicateKey;

use super::collector::Facets;
use super::cursor::SortOrder;
use super::matches::{Candidate, Matches};
use super::outdated::wait_for_migration;
use super::request::{PinnedSnapshot, PreparedSearch, SearchRequest};
use super::scope::Scope;
use super::tail::find_tail_candidates;
use crate::cluster::{retry_operation, run_blocking};
use crate::snapshot::MigrationState;
use crate::{Client, Result};

const MAX_CONCURRENT_SEARCHES: usize = 4;

/// Identifies a document among the [`MatchSet`]s of one snapshot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct DocumentKey {
    /// The number of runs for the tail.
    run_index: u32,
    ordinal: u32,
}

/// The matches of one search.
pub(crate) struct MatchSet {
    pub facets: Option<Facets>,
    matches: Arc<Matches>,
    /// Those of all documents in the tail, ascending.
    tail_hashes: Arc<[DocumentHash]>,
}

impl MatchSet {
    pub fn count_matches(&self) -> usize {
        self.matches.count_candidates()
    }

    /// Calls `visit` for each match in the order of the keys.
    pub fn visit_matches(&self, mut visit: impl FnMut(DocumentKey, Match)) {
        let Self { matches, tail_hashes, .. } = self;
        let mut sources = Vec::from_iter(0..matches.runs.len());
        sources.sort_unstable_by_key(|&source| matches.runs[source].run_index);
        for source in sources.into_iter().chain([matches.runs.len()]) {
            for ordinal in matches.iter_ordinals(source, 0) {
                let key = match matches.runs.get(source) {
                    Some(run) => DocumentKey { run_index: run.run_index as u32, ordinal },
                    None => DocumentKey {
                        run_index: matches.catalog.runs.len() as u32,
                        ordinal: tail_hashes
                            .partition_point(|&hash| hash < matches.tail[ordinal as usize].hash)
                            as u32,
                    },
                };
                visit(key, Match(matches, Candidate { source, ordinal }));
            }
        }
    }
}

/// One document of a [`MatchSet`].
#[derive(Clone, Copy)]
pub(crate) struct Match<'a>(&'a Matches, Candidate);

impl Match<'_> {
    pub fn get_id(&self) -> Cow<'_, [u8]> {
        self.0.get_id(self.1)
    }

    pub fn get_duplicate_key(self) -> Option<DuplicateKey> {
        self.0.get_duplicate_key(self.1)
    }
}

impl Client {
    /// Returns the log index of a current snapshot, and the matches in it of each of `requests`, in
    /// their order. The searches run as the stream is read.
    pub(crate) async fn search_one_snapshot(
        &self,
        requests: Vec<SearchRequest>,
    ) -> Result<(u64, impl Stream<Item = Result<MatchSet>> + use<>)> {
        let keys = self.0.cluster.keys.clone();
        let prepare = move || {
            Result::<Vec<_>>::from_iter(
                requests.into_iter().map(|request| PreparedSearch::new(&keys, request)),
            )
        };
        let mut searches = run_blocking(usize::MAX, prepare).await??;
        searches.iter_mut().for_each(|search| (search.page, search.keeps_matches) = (None, true));
        let (index, tail_hashes) = self.pin_searches(&mut searches).await?;
        let (searcher, tail_hashes) = (self.0.searcher.clone(), Arc::<[_]>::from(tail_hashes));
        let sets = futures::stream::iter(searches).map(move |search| {
            let (searcher, tail_hashes) = (searcher.clone(), tail_hashes.clone());
            // A task goes on while the reader counts the matches of an earlier search.
            tokio_util::task::AbortOnDropHandle::new(tokio::spawn(async move {
                let results = searcher.run_search(&Arc::new(search)).await?;
                let facets = results.facets().cloned();
                Ok(MatchSet {
                    facets,
                    matches: results.matches.expect("`keeps_matches` is set"),
                    tail_hashes,
                })
            }))
        });
        Ok((index, sets.buffered(MAX_CONCURRENT_SEARCHES).map(|result| result?)))
    }

    /// Gives all `searches` one current snapshot. Returns its log index, and the ascending hashes of its tail.
    pub(super) async fn pin_searches(
        &self,
        searches: &mut [PreparedSearch],
    ) -> Result<(u64, Vec<DocumentHash>)> {
        let (cluster, snapshots) = (&self.0.cluster, &self.0.snapshots);
        let snapshot = loop {
            let epoch = snapshots.get_migration_epoch();
            for search in searches.iter().filter(|_| epoch.get_state() != MigrationState::COMPLETE)
            {
                Box::pin(wait_for_migration(self, search)).await?;
            }
            retry_operation(|| cluster.run_barrier()).await?;
            // Servers soon delete the segments of replaced runs.
            snapshots.require_latest_catalog();
            let snapshot = snapshots.retry_read(|| snapshots.lock_snapshot()).await?;
            if snapshots.get_migration_epoch() == epoch {
                break snapshot;
            }
        };
        for search in searches {
            search.pinned = Some(Box::new(PinnedSnapshot {
                index: snapshot.index,
                operation_count: snapshot.operation_count,
                catalog: snapshot.catalog.clone(),
                hidden: snapshot.hidden.clone(),
                tail: find_tail_candidates(&snapshot, search, Scope::ALL),
                tail_dates: search.page.filter(|page| page.order == SortOrder::Date).map(|_| {
                    Box::new((snapshot.catalog.clone(), snapshot.tail.list_updated_dates()))
                }),
                tail_texts: search.ranked.as_ref().map(|_| snapshot.tail.texts.clone()),
            }));
            search.is_batchable = false;
        }
        let (index, mut tail_hashes) =
            (snapshot.index, Vec::from_iter(snapshot.tail.versions.0.keys().copied()));
        drop(snapshot);
        tail_hashes.sort_unstable();
        Ok((index, tail_hashes))
    }
}
