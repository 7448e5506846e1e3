//! Updates that write only rows.

use std::sync::Arc;

use sealdex_scheme::keys::DocumentHash;

use super::request::{Dependency, RecordCache, Records, RowWriter, UpdateRequest};
use crate::snapshot::{Row, RowView};
use crate::{Attempt, Client, RequestDigest, Restriction, Result};

impl Client {
    /// Writes the rows that `list_rows` derives from the current ones, atomically with the read.
    pub(crate) async fn write_rows(
        &self,
        attempt: &Attempt,
        digest: RequestDigest,
        list_rows: impl Fn(&RowView) -> Vec<Row> + Send + Sync + 'static,
    ) -> Result<()> {
        let writer: RowWriter = Arc::new(move |view, _, _| Ok(list_rows(view)));
        self.commit_rows(attempt, digest, &[], &RecordCache::default(), writer).await
    }

    /// Like [`Self::write_rows`], outside any request. `list_rows` also gets the records of `hashes`.
    pub(crate) async fn write_background_rows(
        &self,
        hashes: &[DocumentHash],
        cache: &RecordCache,
        list_rows: impl Fn(&RowView, &Records) -> Vec<Row> + Send + Sync + 'static,
    ) -> Result<()> {
        let attempt = self.begin_attempt(None, None);
        let digest = attempt.hash_request(&rand::random::<[u8; 16]>());
        let writer: RowWriter = Arc::new(move |view, records, _| Ok(list_rows(view, records)));
        self.commit_rows(&attempt, digest, hashes, cache, writer).await
    }

    async fn commit_rows(
        &self,
        attempt: &Attempt,
        digest: RequestDigest,
        hashes: &[DocumentHash],
        cache: &RecordCache,
        writer: RowWriter,
    ) -> Result<()> {
        let update = UpdateRequest {
            hashes,
            attempt,
            digest,
            restriction: &Restriction::default(),
            streamed: &[],
            dependency: Dependency::Rows(&writer),
            cache,
        };
        self.modify_records(update, |_: &Records| Ok((Vec::new(), ()))).await.map(drop)
    }
}
