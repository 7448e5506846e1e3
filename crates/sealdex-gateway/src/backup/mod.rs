//! The backup format, incremental backups, and what a restore installs besides documents.

pub(crate) mod base;
pub(crate) mod drives;
pub(crate) mod format;
pub(crate) mod lineage;
pub(crate) mod quarantine;
pub(crate) mod restored_settings;
pub(crate) mod version_set;
