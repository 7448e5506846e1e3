//! Moves the contents that released formats stored beside their runs into packs.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;

use super::encoding::PackedContent;
use super::repacking::read_whole_object;
use super::writer::PackWriter;
use crate::Result;
use crate::cluster::{Cluster, Extent};
use crate::record::ContentLocation;
use crate::snapshot::HashedRecord;

const MAX_CONCURRENT_READS: usize = 6;

impl PackWriter {
    /// Moves every [`ContentLocation::Stored`] of `records` into the packs. No version changes.
    pub async fn pack_stored_contents(
        &mut self,
        cluster: &Arc<Cluster>,
        records: &mut [HashedRecord],
    ) -> Result<()> {
        let mut by_first_object = BTreeMap::<_, Vec<_>>::new();
        for HashedRecord { record, .. } in records {
            if let ContentLocation::Stored { content_id, extents } = record.get_content() {
                let object = extents.0[0].object;
                by_first_object.entry(object).or_default().push((record, content_id, extents));
            }
            tokio::task::coop::consume_budget().await;
        }
        let reads = by_first_object.into_iter().map(|(object, contents)| async move {
            read_whole_object(cluster, object).await.map(|source| (object, source, contents))
        });
        let mut reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(MAX_CONCURRENT_READS);
        while let Some((first_object, first_source, mut contents)) = reads.try_next().await? {
            // So an address says nothing about its document's hash.
            contents.shuffle(&mut rand::rng());
            for (record, content_id, extents) in contents {
                let chunks = stream::iter(extents.0).then(|Extent { object, range }| {
                    let first_source = first_source.clone();
                    async move {
                        let source = match object == first_object {
                            true => first_source,
                            false => read_whole_object(cluster, object).await?,
                        };
                        Ok(source.slice(range.start as usize..range.end as usize))
                    }
                });
                let content = self.append_stream(cluster, chunks).await?;
                let content = PackedContent { content_id: Some(content_id), ..content };
                record.set_content(ContentLocation::Packed(content));
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(())
    }
}
