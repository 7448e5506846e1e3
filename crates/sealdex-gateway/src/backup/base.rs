//! Reads the body of `POST /v1/backup`, and decides which versions the new backup may omit.
//!
//! Every backup ends with a manifest of its snapshot, 32 bytes a document. An incremental backup
//! holds only the documents that are not in its base's manifest. It reads every record from the
//! servers, but only the changed contents. Of a document whose labels changed, it has only the
//! labels, unless an earlier release backed up the content. The base may be any backup under the
//! master key in use, except one of version 0.1.
//!
//! `backup --since` refuses to replace a backup that its base may need: one that descends from the
//! same full backup, or is that one, and is fewer steps from it than the base is. So start each
//! week with a full backup. Chains that began with an earlier release count as one.
//!
//! Keep a chain in one directory. After a failed night, the base can be last week's file, whose own
//! bases are overwritten. So a backup also includes the documents that are missing from any file
//! beside its base that was written later and is fewer steps from a full backup. It then restores
//! with the files that remain.
//!
//! Over HTTP, `POST /v1/backup` takes the base, or only its manifest and trailer, then optionally
//! those of the backup to be replaced (or the base's again), and then those of such later files.
//! `POST /v1/restore` takes the files concatenated, **newest first**. If their manifests and
//! trailers precede them in the same order, it checks that order first.

use sealdex_client::MemoryAccount;

use crate::backup::format::{BackupReader, ChainPosition, Entry, build_error};
use crate::backup::version_set::VersionSet;
use crate::error::{ApiError, ErrorCode};

/// The backups on which an incremental one builds.
pub(crate) struct BackupBase {
    /// That of the base, with the latest `snapshot_time` of the backups that may stand for it.
    pub position: ChainPosition,
    /// The sorted versions and bodies that all of them have.
    pub versions: VersionSet,
}

impl BackupBase {
    /// Reads the base, then the backup to be replaced, then those that were written after the base.
    pub async fn read(mut reader: BackupReader, account: &MemoryAccount) -> Result<Self, ApiError> {
        let (mut position, mut versions) = (ChainPosition::default(), VersionSet::new(account)?);
        let mut has_manifest = false;
        while let Some(entries) = reader.read_entries().await? {
            for entry in entries {
                position.apply_entry(&entry);
                match entry {
                    Entry::Generation(_) => has_manifest = true,
                    Entry::Manifest(listed) | Entry::ManifestBodies(listed) => {
                        versions.add_versions(&listed).await?
                    }
                    _ => {}
                }
            }
        }
        let mut base = Self { position, versions: versions.into_sorted().await? };
        let mut replaced = None;
        for index in 0.. {
            let read_next_file = async {
                if !reader.open_next_file().await? {
                    return Ok(false);
                }
                match index {
                    0 => replaced = Some(reader.read_position().await?),
                    _ => base.intersect_manifest(&mut reader, account).await?,
                }
                Ok::<_, ApiError>(true)
            };
            match read_next_file.await {
                Ok(true) => {}
                Ok(false) => break,
                Err(error) if error.code == ErrorCode::InvalidBackup => {
                    reader.skip_manifest().await?
                }
                Err(error) => return Err(error),
            }
        }
        if !has_manifest {
            return Err(build_error(
                "the earlier backup has format 1, without a manifest; take a full backup",
            ));
        }
        let ChainPosition { chain_id, generation: base_generation, .. } = position;
        if let Some(ChainPosition { generation, .. }) = replaced
            .filter(|replaced| replaced.chain_id == chain_id)
            .filter(|replaced| replaced.generation < base_generation)
        {
            return Err(ApiError::invalid_input(format!(
                "the new backup would replace one of generation {generation}, which its base of \
                 generation {base_generation} may need; choose another file name, or take a full backup"
            )));
        }
        Ok(base)
    }

    /// A later backup of a lower generation may have replaced a file that the base needs. So the
    /// new backup omits only the versions that this one supplies too.
    async fn intersect_manifest(
        &mut self,
        reader: &mut BackupReader,
        account: &MemoryAccount,
    ) -> Result<(), ApiError> {
        let (mut position, mut common) = (ChainPosition::default(), VersionSet::new(account)?);
        while let Some(entries) = reader.read_entries().await? {
            for entry in entries {
                position.apply_entry(&entry);
                if let Entry::Manifest(mut listed) | Entry::ManifestBodies(mut listed) = entry
                    && position.generation < self.position.generation
                {
                    listed.retain(|&version| self.versions.remove_version(version));
                    common.add_versions(&listed).await?;
                }
            }
        }
        if position.generation < self.position.generation {
            self.versions = common.into_sorted().await?;
            self.position.snapshot_time = self.position.snapshot_time.max(position.snapshot_time);
        }
        Ok(())
    }
}
