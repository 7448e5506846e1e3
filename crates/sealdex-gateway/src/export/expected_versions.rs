//! Makes an export have exactly the versions that its caller has reviewed, or fail before its first byte.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use sealdex_api::DuplicateGroup;
use sealdex_client::{Client, MatchedVersion};

use super::read_window::ReadWindow;
use crate::conditions::format_etag;
use crate::error::{ApiError, ErrorCode};

const MAX_CONCURRENT_READS: usize = 16;

/// The ETag of each document that an archive must have, by ID.
pub(crate) struct ExpectedVersions<'a>(pub &'a BTreeMap<String, String>);

impl ExpectedVersions<'_> {
    /// Makes an expected document stand for the copies in `group`. Further expected ones leave the group.
    pub fn choose_representative(&self, group: &mut DuplicateGroup) {
        let ids = std::iter::once(&group.id).chain(&group.duplicate_ids).cloned();
        let (expected_ids, mut other_ids): (Vec<_>, Vec<_>) =
            ids.partition(|id| self.0.contains_key(id));
        if let Some(id) = expected_ids.into_iter().next() {
            other_ids.sort_unstable();
            (group.id, group.duplicate_ids) = (id, other_ids);
        }
    }

    /// Fails with the ID of a document unless `versions`, without `omitted_ids`, are exactly the
    /// expected ones.
    pub async fn check_versions(
        &self,
        (client, window): (&Client, &ReadWindow),
        versions: &[(String, MatchedVersion)],
        omitted_ids: &HashSet<String>,
    ) -> Result<(), ApiError> {
        let ids = BTreeSet::from_iter(versions.iter().map(|(id, _)| id));
        if let Some(id) = self.0.keys().find(|id| !ids.contains(id)) {
            return Err(build_error(id, "is in etags, but is not among the selected matches"));
        }
        let is_unexpected = |id: &&String| !self.0.contains_key(*id) && !omitted_ids.contains(*id);
        if let Some(id) = ids.into_iter().find(is_unexpected) {
            return Err(build_error(id, "would be exported, but is not in etags"));
        }
        // The reads must show servers neither the order of the IDs nor which documents are copies.
        let mut indexes = Vec::from_iter(0..versions.len());
        indexes.shuffle(&mut rand::rng());
        stream::iter(indexes)
            .map(|index| self.check_version((client, window), &versions[index]))
            .buffer_unordered(MAX_CONCURRENT_READS)
            .try_collect()
            .await
    }

    async fn check_version(
        &self,
        (client, window): (&Client, &ReadWindow),
        (id, version): &(String, MatchedVersion),
    ) -> Result<(), ApiError> {
        let _memory = window.acquire_bytes(version.estimate_memory()).await;
        let actual = format_etag(&client.read_version(version).await?.get_version());
        match self.0.get(id).is_none_or(|expected| *expected == actual) {
            true => Ok(()),
            false => Err(build_error(id, "has another version than the one in etags")),
        }
    }
}

fn build_error(id: &str, reason: &str) -> ApiError {
    ApiError::new(ErrorCode::PreconditionFailed, format!("document {id:?} {reason}"))
}
