//! Stands for one old document of a cycle, from its replacement until the files that have moved from
//! it are stored.
//!
//! It has the file name and the labels of that old document, so no hold covers it. Its source is a
//! missing file in the same directory, and it has the links of a move. So a later command treats
//! one that a failure has left like the old document of any moved file.

use anyhow::{Context, Result, ensure};
use sealdex_api::{get_source_directory, iter_source_directories};
use sealdex_protocol::limits::MAX_ID_BYTES;

use super::added_files::FileSet;
use super::file_states::add_upload_sighting;
use super::move_links::{MoveLink, remove_links, store_links};
use super::planner::FilePlan;
use super::recorder::{MAX_LINKS_PER_FILE, list_former_links};
use super::upload::{FileUpload, has_labels};
use super::upload_form::UploadForm;
use super::vanished::delete_document;

pub(super) struct TemporaryDocument<'a> {
    upload: FileUpload<'a>,
    pub id: String,
    labels: &'a [String],
    /// The files that inherit from the old document.
    pub successors: Vec<&'a FilePlan<'a>>,
}

impl<'a> TemporaryDocument<'a> {
    /// Stores the file of `upload` under a new ID. `replacement` is the plan that replaces the old
    /// document, which `prepare_cycles` has relabeled and checked for holds.
    pub async fn store(
        upload: FileUpload<'a>,
        replacement: &'a FilePlan<'a>,
        successors: Vec<&'a FilePlan<'a>>,
    ) -> Result<Self> {
        let FileUpload { gateway, plan, .. } = upload;
        let file = plan.file;
        let name = format!(".sealdex-move-{:016x}", rand::random::<u64>());
        let mut directories = iter_source_directories(&replacement.file.id);
        let directory = directories.find(|directory| directory.len() + name.len() <= MAX_ID_BYTES);
        let id = directory.unwrap_or_default().to_owned() + &name;
        let source = get_source_directory(&replacement.file.source).to_owned() + &name;
        let unpatched = replacement.stored.filter(|_| !upload.options.keeps_labels());
        let labels = unpatched.map_or(&replacement.labels, |old| &old.document.keywords);
        let sha256 = &*file.sha256;
        let mut links = list_former_links(&id, sha256, labels, replacement.stored.into_iter());
        for successor in successors.iter().take(MAX_LINKS_PER_FILE) {
            links.push(MoveLink { from_id: &id, to_id: &successor.file.id, sha256, labels });
        }
        store_links(gateway, &links).await?;
        // Otherwise it would count as a move that an earlier release has begun.
        let mut fingerprints = FileSet::default();
        add_upload_sighting(&mut fingerprints, file, &source);
        fingerprints.insert_into_cluster(gateway).await?;
        let form = UploadForm::new(labels, &source, &replacement.file.path);
        upload.send_file(&id, &form, None, None).await?;
        Ok(Self { upload, id, labels, successors })
    }

    /// Call this once the bytes have another document.
    pub async fn delete(&self) -> Result<()> {
        let FileUpload { gateway, partition, plan, .. } = self.upload;
        let Some(document) = gateway.find_document(partition, &self.id).await? else {
            return Ok(());
        };
        ensure!(
            has_labels(&document, self.labels),
            "its labels have changed; `add --sync --delete` copies that change to {:?}",
            plan.file.id
        );
        delete_document(gateway, &document).await?;
        remove_links(gateway, [&document]).await.context("cannot record its deletion")
    }
}
