//! Checks that backups without a snapshot time were each taken since the next one in the input.
//!
//! An incremental backup includes exactly those of its versions that its base's manifest lacks. If
//! two files violate that, nothing in them shows which is newer.

use sealdex_client::MemoryAccount;

use crate::backup::format::{Entry, build_error};
use crate::backup::version_set::VersionSet;
use crate::error::ApiError;

pub(crate) struct LineageCheck {
    account: MemoryAccount,
    /// The generation of the previous file, and the sorted versions that it includes.
    successor: (u32, VersionSet),
    /// The versions that the current file includes, unless it is a full backup.
    included: VersionSet,
    /// Whether the current manifest lists a version that the previous file includes.
    has_overlap: bool,
    /// The number of versions in the current manifest that no file so far has supplied.
    listed_missing_count: usize,
}

impl LineageCheck {
    /// `included` are the versions in the first file, which has `generation`.
    pub async fn new(
        account: &MemoryAccount,
        generation: u32,
        included: VersionSet,
    ) -> Result<Self, ApiError> {
        Ok(Self {
            account: account.clone(),
            successor: (generation, included.into_sorted().await?),
            included: VersionSet::new(account)?,
            has_overlap: false,
            listed_missing_count: 0,
        })
    }

    /// Notes an `entry` of the base that has `generation`.
    pub async fn apply_entry(
        &mut self,
        entry: &Entry,
        generation: u32,
        missing: &VersionSet,
    ) -> Result<(), ApiError> {
        match entry {
            Entry::Version(version) if generation > 0 => {
                self.included.add_versions(&[*version]).await?;
            }
            Entry::Manifest(versions) => {
                for &version in versions {
                    self.has_overlap |= self.successor.1.contains_version(version);
                    self.listed_missing_count += usize::from(missing.contains_version(version));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Fails if the base with `generation` is not the one since which the previous file was taken.
    /// Otherwise returns the check of the next base.
    pub async fn finish_base(
        self,
        generation: u32,
        missing: &VersionSet,
    ) -> Result<Self, ApiError> {
        let next_generation = self.successor.0;
        if generation + 1 == next_generation
            && (self.has_overlap || self.listed_missing_count < missing.iter_versions().count())
        {
            return Err(build_error(format!(
                "the backup of generation {next_generation} was not taken since the given one of \
                 generation {generation}, and their format does not record which is newer. If that \
                 of generation {generation} is the newest, end the list with it; a full backup has \
                 generation 0. If the last file is the newest, pass --assume-order (assume_order=true)"
            )));
        }
        Self::new(&self.account, generation, self.included).await
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.successor.1.get_reserved_bytes() + self.included.get_reserved_bytes()
    }
}
