//! Holds the bytes of one file of a cycle, from the replacement of their old document until that
//! file's own upload.
//!
//! Its source is a missing file in the same directory, and it has the links of a move. So a later
//! command treats one that a failure has left like the old document of any moved file.

use anyhow::{Context, Result, ensure};
use sealdex_api::get_source_directory;

use super::added_files::FileSet;
use super::file_states::add_upload_sighting;
use super::move_links::{MoveLink, remove_links, store_links};
use super::recorder::list_former_links;
use super::upload::{FileUpload, has_labels};
use super::vanished::delete_document;

pub(super) struct TemporaryDocument<'a> {
    pub upload: FileUpload<'a>,
    pub id: String,
}

impl<'a> TemporaryDocument<'a> {
    /// Stores the file of `upload` with its planned labels, under a new ID.
    pub async fn store(upload: FileUpload<'a>) -> Result<Self> {
        let FileUpload { gateway, plan, .. } = upload;
        let file = plan.file;
        let name = format!(".sealdex-move-{:016x}", rand::random::<u64>());
        let [id, source] =
            [&file.id, &file.source].map(|path| get_source_directory(path).to_owned() + &name);
        let mut links = list_former_links(&id, plan, plan.former_documents.iter().copied());
        let (sha256, labels) = (&*file.sha256, &*plan.labels);
        links.push(MoveLink { from_id: &id, to_id: &file.id, sha256, labels });
        store_links(gateway, &links).await?;
        // Otherwise it would count as a move that an earlier release has begun.
        let mut fingerprints = FileSet::default();
        add_upload_sighting(&mut fingerprints, file, &source);
        fingerprints.insert_into_cluster(gateway).await?;
        upload.send_file(&id, labels, &source, None, None).await?;
        Ok(Self { upload, id })
    }

    /// Call this once the bytes have another document.
    pub async fn delete(&self) -> Result<()> {
        let FileUpload { gateway, partition, plan, .. } = self.upload;
        let Some(document) = gateway.find_document(partition, &self.id).await? else {
            return Ok(());
        };
        ensure!(
            has_labels(&document, &plan.labels),
            "its labels have changed; `add --sync --delete` copies that change to {:?}",
            plan.file.id
        );
        delete_document(gateway, &document).await?;
        remove_links(gateway, [&document]).await.context("cannot record its deletion")
    }
}
