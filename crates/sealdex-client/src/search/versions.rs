//! Reads the versions that a search has matched, whatever replaces them afterwards.

use std::sync::Arc;

use sealdex_transport::Lane;

use super::matched_version::MatchedVersion;
use super::matches::Candidate;
use super::request::{PreparedSearch, SearchRequest};
use crate::{Client, Result, StoredDocument};

impl Client {
    /// Like [`Self::search`] without a page, but the matches can be read as of its snapshot. After
    /// [`Self::pin_versions`], which this calls if `request` has no snapshot, that works at any later time.
    pub async fn search_versions(
        &self,
        mut request: SearchRequest,
    ) -> Result<impl Iterator<Item = MatchedVersion> + Send + use<>> {
        if request.snapshot.is_none() {
            self.pin_versions(&mut request).await?;
        }
        let session = request.snapshot.as_ref().and_then(|snapshot| snapshot.session.clone());
        let search = PreparedSearch {
            page: None,
            keeps_matches: true,
            ..PreparedSearch::new(&self.0.cluster.keys, request)?
        };
        let results = self.run_prepared_search(search).await?;
        let mut matches = results.matches.expect("`keeps_matches` is set");
        // An export can take hours, and needs no segment from now on.
        if let Some(matches) = Arc::get_mut(&mut matches).filter(|_| session.is_some()) {
            matches.catalog = matches.catalog.remove_pin();
        }
        let mut start = Candidate::default();
        Ok(std::iter::from_fn(move || {
            let candidate = matches.list_candidates(start, 1).pop()?;
            start = Candidate { ordinal: candidate.ordinal + 1, ..candidate };
            Some(MatchedVersion { matches: matches.clone(), candidate, session: session.clone() })
        }))
    }

    /// Returns the document as it was when it matched.
    pub async fn read_version(&self, version: &MatchedVersion) -> Result<StoredDocument> {
        let MatchedVersion { matches, candidate: Candidate { source, ordinal }, session } = version;
        let cluster = &self.0.cluster;
        let lane = if session.is_some() { Lane::Bulk } else { Lane::Large };
        let record = match matches.get_run(*source) {
            Some(run) => {
                self.0.snapshots.retry_read(|| run.read_record(cluster, *ordinal, lane)).await?
            }
            None => matches.tail[*ordinal as usize].record.clone(),
        };
        Ok(match session {
            Some(session) => StoredDocument::decode_pinned(cluster, record, session.clone()),
            None => StoredDocument::decode(cluster, record),
        })
    }
}
