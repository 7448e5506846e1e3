//! Updates that write only rows.

use std::sync::Arc;

use sealdex_scheme::keys::DocumentHash;

use super::request::{Dependency, RecordCache, Records, RowWriter, UpdateRequest};
use crate::file_entry::build_removal;
use crate::snapshot::{Row, RowView, hash_row_key};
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

    /// Like [`Self::write_rows`] for a `list_rows` that depends on rows which it does not write. A guard
    /// covers only the written ones, so all such updates also remove the absent row `conflict_key`.
    pub(crate) async fn write_rows_in_turn(
        &self,
        attempt: &Attempt,
        digest: RequestDigest,
        conflict_key: Vec<u8>,
        list_rows: impl Fn(&RowView) -> Result<Vec<Row>> + Send + Sync + 'static,
    ) -> Result<()> {
        // With one hash, refused updates queue instead of competing again.
        let hashes = [hash_row_key(&self.0.cluster.keys, &conflict_key)];
        let writer: RowWriter = Arc::new(move |view, _, _| {
            Ok([list_rows(view)?, vec![build_removal(conflict_key.clone())]].concat())
        });
        self.commit_rows(attempt, digest, &hashes, &RecordCache::default(), writer).await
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
