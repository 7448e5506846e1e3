//! What a backup in a store consists of. Its index is written last, and names every file that a restore needs.
//!
//! A *body* is the hash of a document without its labels. The manifest lists it beside the version,
//! and an incremental backup has only the labels of a document whose body is in the base.
//!
//! A backup in a store consists of files in this format, each cut into objects of 16 MiB and named
//! by its `backup_id`:
//!
//! | File | Has | Written by |
//! |---|---|---|
//! | Settings | All entries but the documents | The job's plan |
//! | Plan | The runs of the snapshot, their hidden ordinals and the tail. The job keeps that scan's session open without renewals | The plan |
//! | Documents | Those of one part that no base has. A part is a range of one run's records, in the order of their contents | Each part |
//! | Manifest | For each document of the part: its body, the part of the chain that stores it, and its labels if they have changed since | Each part |
//! | `index`, and its copy | The ID and length of every file of the chain | The completion |
//!
//! Each attempt writes new IDs, and only those that a step has committed enter the index. A restore
//! reads each file of documents once, and takes from it what the newest manifests assign to it.
//! Each of its parts is an import with a job of its own, which `job list` omits.

use object_store::path::Path;
use sealdex_client::{MasterKey, Tombstone};
use sealdex_protocol::Shard;
use serde::{Deserialize, Serialize};

use super::format::VersionHash;
use super::stored_files::{BackupDirectory, StoreAccess, StoredFile};
use crate::error::ApiError;
use crate::limits::choose_part_bytes;

/// An index in [`BackupIndex::generations`], and one in its parts.
pub(crate) type PartId = (u32, u32);

#[derive(Serialize, Deserialize)]
pub(crate) struct BackupIndex {
    /// The cluster that wrote the whole chain. The shards of another have other documents.
    pub origin: Tombstone,
    /// Microseconds since the Unix epoch.
    pub snapshot_time: u64,
    pub document_count: u64,
    /// The full backup, then each incremental one up to this backup.
    pub generations: Vec<Generation>,
}

/// The files that one job has written.
#[derive(Serialize, Deserialize)]
pub(crate) struct Generation {
    pub directory: BackupDirectory,
    /// Has all entries of a backup but the documents.
    pub settings: StoredFile,
    pub parts: Vec<StoredPart>,
}

/// Some documents of a snapshot.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredPart {
    pub shard: Shard,
    /// Has those that no base has.
    pub documents: StoredFile,
    /// Their number.
    pub stored_count: u64,
    /// Has the [`DocumentLocation`] of each.
    pub manifest: StoredFile,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DocumentLocation {
    /// See [`sealdex_client::StoredDocument::compute_body_hash`].
    pub body: VersionHash,
    /// The version that `source` has.
    pub version: VersionHash,
    pub source: PartId,
    /// The document's labels, unless it still has `version`.
    pub keywords: Option<Vec<String>>,
}

impl StoredPart {
    pub fn overlaps_shard(&self, shard: Shard) -> bool {
        self.shard.contains_shard(shard) || shard.contains_shard(self.shard)
    }
}

impl Generation {
    pub async fn read_manifest(
        &self,
        access: &StoreAccess,
        part: &StoredPart,
        key: &MasterKey,
    ) -> Result<Vec<DocumentLocation>, ApiError> {
        Ok(access.read_value(&self.directory, &part.manifest, vec![key.clone()]).await?.0)
    }
}

impl BackupIndex {
    /// Returns the index of the backup `name`, and its key. `keys` has the message for another key.
    pub async fn read(
        access: &StoreAccess,
        name: &str,
        keys: (Vec<MasterKey>, &'static str),
    ) -> Result<(Self, MasterKey), ApiError> {
        let (index, key, has_files) = Self::read_at(access, name, None, keys.clone()).await?;
        if !has_files {
            // The delayed put of a canceled job, whose files were deleted, may have replaced the index.
            for path in access.list_index_copies(name).await? {
                if let (copy, key, true) =
                    Self::read_at(access, name, Some(path), keys.clone()).await?
                {
                    return Ok((copy, key));
                }
            }
        }
        Ok((index, key))
    }

    /// Also returns whether the store has the settings of the job that wrote the index.
    async fn read_at(
        access: &StoreAccess,
        name: &str,
        copy_path: Option<Path>,
        keys: (Vec<MasterKey>, &'static str),
    ) -> Result<(Self, MasterKey, bool), ApiError> {
        let (mut index, key): (Self, _) = access.read_index(name, copy_path, keys).await?;
        // The directory may have been renamed.
        let newest = index.generations.last_mut().expect("an index has its own generation");
        name.clone_into(&mut newest.directory.name);
        let has_files = access.has_file(&newest.directory, &newest.settings).await?;
        Ok((index, key, has_files))
    }

    pub fn get_newest(&self) -> &Generation {
        self.generations.last().expect("an index has its own generation")
    }

    pub fn get_part(&self, (generation, part): PartId) -> (&Generation, &StoredPart) {
        let generation = &self.generations[generation as usize];
        (generation, &generation.parts[part as usize])
    }

    /// Fails unless the store has each file of the chain, with its length.
    pub async fn check_files(&self, access: &StoreAccess) -> Result<(), ApiError> {
        for Generation { directory, settings, parts } in &self.generations {
            let files = parts.iter().flat_map(|part| [part.documents, part.manifest]);
            access.check_files(directory, &Vec::from_iter(files.chain([*settings]))).await?;
        }
        Ok(())
    }

    /// Divides the parts that store a document among the tasks of a restore. A group has adjacent
    /// shards of one depth where it can, so that its import builds few runs.
    pub fn group_parts(&self) -> Vec<Vec<PartId>> {
        let mut parts = Vec::new();
        for (generation_index, generation) in (0..).zip(&self.generations) {
            let stored = (0..).zip(&generation.parts).filter(|(_, part)| part.stored_count > 0);
            parts.extend(stored.map(|(part_index, part)| ((generation_index, part_index), part)));
        }
        parts.sort_by_key(|(_, part)| (part.shard.depth, part.shard.prefix));
        let group_bytes =
            choose_part_bytes(parts.iter().map(|(_, part)| part.documents.length).sum());
        let mut byte_count = 0;
        let groups = parts.split_inclusive(|(_, part)| {
            byte_count += part.documents.length;
            byte_count >= group_bytes && std::mem::take(&mut byte_count) > 0
        });
        groups.map(|group| group.iter().map(|&(id, _)| id).collect()).collect()
    }
}
