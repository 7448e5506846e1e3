//! Drives, and the entry that the cluster keeps for each of their files.
//!
//! An entry commits in the same command as the put, move or label change of its document, and no
//! other delete touches it. So an entry without its document records that someone deleted that.
//!
//! | Topic | Design |
//! |---|---|
//! | Storage | Entries and drives are *rows*, which a seal writes into runs of their own, without a segment. No search visits those. They merge by the same policy, and the highest log index of a key counts |
//! | Lookups | Every gateway holds all row tables, in memory or in encrypted temporary files. They are ordered by path, and indexed by bytes, ID, name and birth time |
//! | Imports, restores and the upgrade | The next request for entries first writes the missing ones, and gets 503 while that takes over 20 s |
//! | Fingerprints of earlier releases | They become rows once. Those that no document explains count as deleted files, by their source or their bytes |
//! | Copies | Members, uploads and the keys of messages have entries too, under paths that no source has. See [`sealdex_api::EntryKind`] |
//! | Restricted callers | They get only the entries of documents that they may read. The gateway refuses their file if it lacks a protected label of a hidden entry with its path, bytes or birth time, or of its hidden directory |

mod adoption;
mod adoption_state;
mod changes;
mod fingerprints;
mod registry;
mod restore;
mod view;

pub use changes::{FilePut, StoredFile};
pub use view::{EntrySource, FileEntries, RecordedFile};
