//! Streams a file's content to the servers before its put.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use sealdex_protocol::command::Task;
use sealdex_protocol::limits::MAX_CONTAINER_BYTES;
use sha2::{Digest, Sha256};

use super::uploader::MAX_GROUP_BYTES;
use crate::document::{Content, ContentSource};
use crate::error::check_limit;
use crate::packs::{PackWriter, Uploaded};
use crate::{Client, Error, Result};

impl Client {
    /// Encrypts and uploads a stream in bounded memory, for use in a [`Body::File`](crate::Body).
    /// A collection removes it if the [`Content`] is dropped without a put. An error of `stream`
    /// is [`Error::Unavailable`], because another attempt may succeed.
    pub async fn upload_content(
        &self,
        stream: impl Stream<Item = std::io::Result<Bytes>>,
    ) -> Result<Content> {
        let mut hasher = Sha256::new();
        let mut length = 0;
        let mut chunks = Box::pin(stream.fuse().map(|chunk| {
            let chunk = chunk.map_err(|error| Error::Unavailable {
                reason: format!("cannot read the content: {error}"),
            })?;
            hasher.update(&chunk);
            length += chunk.len();
            check_limit("content", length, MAX_CONTAINER_BYTES as usize).map(|()| chunk)
        }));
        let mut prefix = Vec::new();
        while prefix.len() <= MAX_GROUP_BYTES {
            match chunks.next().await {
                Some(chunk) => prefix.extend_from_slice(&chunk?),
                None => return Ok(Bytes::from(prefix).into()),
            }
        }
        let session = Arc::new(self.0.cluster.open_session(Task::Upload).await?);
        let parts = futures::stream::iter([Ok(prefix.into())]).chain(chunks);
        let mut writer = PackWriter::new(&self.0.cluster, session.id);
        let content = writer.append_stream(&self.0.cluster, parts).await?.into();
        let uploaded = Uploaded::new(writer.finish_and_list_packs(&self.0.cluster).await?, session);
        Ok(ContentSource::Uploaded { uploaded, content, hash: hasher.finalize().into() }.into())
    }
}
