//! The backup format, incremental backups, stores, and what a restore installs.

pub(crate) mod base;
pub(crate) mod documents;
pub(crate) mod drives;
pub(crate) mod format;
pub(crate) mod index;
pub(crate) mod lineage;
pub(crate) mod manifests;
pub(crate) mod output;
pub(crate) mod quarantine;
pub(crate) mod relabeled;
pub(crate) mod restored_settings;
mod s3_client;
pub(crate) mod stored_files;
pub(crate) mod stores;
pub(crate) mod version_set;
