//! Drives, and the entry that the cluster keeps for each of their files.
//!
//! An entry commits in the same command as the put, move or label change of its document, and no
//! other delete touches it. So an entry without its document records that someone deleted that.

mod adoption;
mod adoption_state;
mod changes;
mod fingerprints;
mod registry;
mod restore;
mod view;

pub use view::{EntrySource, FileEntries, RecordedFile};
