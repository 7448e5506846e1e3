//! Several searches of one snapshot, whose matches can be compared without their IDs.

use std::borrow::Cow;
use std::sync::Arc;

use futures::{Stream, StreamExt};
use sealdex_protocol::command::Task;
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::DuplicateKey;

use super::collector::Facets;
use super::matches::{Candidate, Matches};
use super::outdated::wait_for_migration;
use super::request::{PreparedSearch, SearchRequest};
use crate::cluster::{SessionGuard, retry_operation, run_blocking};
use crate::snapshot::{CapturedSnapshot, MigrationState};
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
    /// Returns a current snapshot, and the matches in it of each of `requests`, in
    /// their order. The searches run as the stream is read.
    pub(crate) async fn search_one_snapshot(
        &self,
        requests: Vec<SearchRequest>,
    ) -> Result<(Arc<CapturedSnapshot>, impl Stream<Item = Result<MatchSet>> + use<>)> {
        let keys = self.0.cluster.keys.clone();
        let prepare = move || {
            Result::<Vec<_>>::from_iter(
                requests.into_iter().map(|request| PreparedSearch::new(&keys, request)),
            )
        };
        let mut searches = run_blocking(usize::MAX, prepare).await??;
        searches.iter_mut().for_each(|search| (search.page, search.keeps_matches) = (None, true));
        let snapshot = self.pin_searches(&mut searches).await?;
        let mut tail_hashes = Vec::from_iter(snapshot.tail.iter_hashes());
        tail_hashes.sort_unstable();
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
        Ok((snapshot, sets.buffered(MAX_CONCURRENT_SEARCHES).map(|result| result?)))
    }

    /// Makes `request`, and the requests that are cloned from it, search one current snapshot. A
    /// purge waits until they are dropped, for up to a sixteenth of its deadline.
    pub async fn pin_snapshot(&self, request: &mut SearchRequest) -> Result<()> {
        self.pin_with_session(request, None).await
    }

    /// Like [`Self::pin_snapshot`], and makes the servers keep the records and contents of the
    /// snapshot, for [`Self::search_versions`].
    pub async fn pin_versions(&self, request: &mut SearchRequest) -> Result<()> {
        let cluster = &self.0.cluster;
        let session = Arc::new(cluster.open_session(Task::Scan).await?);
        retry_operation(|| cluster.run_barrier()).await?;
        // The session does not keep the objects of runs that were replaced before it.
        self.0.snapshots.finish_transition().await;
        self.pin_with_session(request, Some(session.clone())).await?;
        Ok(cluster.log.fix_scan(&session).await?)
    }

    async fn pin_with_session(
        &self,
        request: &mut SearchRequest,
        session: Option<Arc<SessionGuard>>,
    ) -> Result<()> {
        if request.snapshot.is_none() || session.is_some() {
            request.snapshot = None;
            let search = PreparedSearch::new(&self.0.cluster.keys, request.clone())?;
            let snapshot = self.capture_snapshot(&[search]).await?;
            request.snapshot = Some(Arc::new(CapturedSnapshot { session, ..snapshot }));
        }
        Ok(())
    }

    /// Gives all `searches` the snapshot of the first, or else a current one, and returns it.
    pub(super) async fn pin_searches(
        &self,
        searches: &mut [PreparedSearch],
    ) -> Result<Arc<CapturedSnapshot>> {
        let snapshot = match searches.first().and_then(|first| first.pinned.clone()) {
            Some(snapshot) => snapshot,
            None => Arc::new(self.capture_snapshot(searches).await?),
        };
        for search in searches {
            (search.pinned, search.is_batchable) = (Some(snapshot.clone()), false);
        }
        Ok(snapshot)
    }

    /// Returns a current snapshot whose documents are indexed for each of `searches`.
    async fn capture_snapshot(&self, searches: &[PreparedSearch]) -> Result<CapturedSnapshot> {
        let (cluster, snapshots) = (&self.0.cluster, &self.0.snapshots);
        loop {
            let epoch = snapshots.get_migration_epoch();
            for search in searches.iter().filter(|_| epoch.get_state() != MigrationState::COMPLETE)
            {
                Box::pin(wait_for_migration(self, search)).await?;
            }
            retry_operation(|| cluster.run_barrier()).await?;
            let snapshot = snapshots.retry_read(|| snapshots.lock_snapshot()).await?;
            if snapshots.get_migration_epoch() == epoch {
                return Ok(CapturedSnapshot::new(&snapshot));
            }
        }
    }
}
