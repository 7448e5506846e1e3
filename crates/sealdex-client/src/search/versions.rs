//! Reads the versions that a search has matched, whatever replaces them afterwards.

use std::sync::Arc;

use sealdex_protocol::command::Task;
use sealdex_transport::Lane;

use super::matched_version::MatchedVersion;
use super::matches::Candidate;
use super::request::{PreparedSearch, SearchRequest};
use crate::cluster::retry_operation;
use crate::{Client, Result, StoredDocument};

impl Client {
    /// Like [`Self::search`] without a page, but the matches can be read as of its snapshot, at any later time.
    pub async fn search_versions(
        &self,
        request: SearchRequest,
    ) -> Result<impl Iterator<Item = MatchedVersion> + Send + use<>> {
        let cluster = &self.0.cluster;
        let search = PreparedSearch {
            page: None,
            keeps_matches: true,
            ..PreparedSearch::new(&cluster.keys, request)?
        };
        let session = Arc::new(cluster.open_session(Task::Scan).await?);
        retry_operation(|| cluster.run_barrier()).await?;
        // The session does not keep the objects of runs that were replaced before it.
        self.0.snapshots.require_latest_catalog();
        let results = self.run_prepared_search(search).await?;
        cluster.log.fix_scan(&session).await?;
        let matches = results.matches.expect("`keeps_matches` is set");
        let mut start = Candidate::default();
        Ok(std::iter::from_fn(move || {
            let candidate = matches.list_candidates(start, 1).pop()?;
            start = Candidate { ordinal: candidate.ordinal + 1, ..candidate };
            Some(MatchedVersion {
                matches: matches.clone(),
                candidate,
                session: Some(session.clone()),
            })
        }))
    }

    /// Returns the document as it was when it matched.
    pub async fn read_version(&self, version: &MatchedVersion) -> Result<StoredDocument> {
        let MatchedVersion { matches, candidate: Candidate { source, ordinal }, session } = version;
        let cluster = &self.0.cluster;
        let lane = if session.is_some() { Lane::Bulk } else { Lane::Large };
        let record = match matches.get_run(*source) {
            Some(run) => retry_operation(|| run.read_record(cluster, *ordinal, lane)).await?,
            None => matches.tail[*ordinal as usize].record.clone(),
        };
        Ok(match session {
            Some(session) => StoredDocument::decode_pinned(cluster, record, session.clone()),
            None => StoredDocument::decode(cluster, record),
        })
    }
}
