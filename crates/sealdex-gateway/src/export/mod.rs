//! What exports and backups share: the scan of one snapshot, and the exported forms.

pub(crate) mod analysis;
pub(crate) mod expected_versions;
pub(crate) mod load_file;
mod mailboxes;
pub(crate) mod manifest;
pub(crate) mod message_headers;
pub(crate) mod read_window;
pub(crate) mod row_spool;
pub(crate) mod scan;
pub(crate) mod withheld;
