//! Relates the records of a command to the uploads of their contents.

use foldhash::HashSet;
use sealdex_protocol::SessionId;
use sealdex_protocol::pack::{Address, ContentUploads, PackUpload};

use crate::record::Record;
use crate::{Error, Result};

/// Returns those `packs` whose sessions have uploaded a content of `records`.
pub(crate) fn select_uploads<'a>(
    records: impl Iterator<Item = &'a Record>,
    packs: impl Iterator<Item = &'a PackUpload>,
) -> Vec<PackUpload> {
    let addresses = records.flat_map(Record::iter_addresses);
    let sessions = HashSet::from_iter(addresses.map(|addresses| addresses.start.session));
    packs.filter(|pack| sessions.contains(&pack.upload.session)).cloned().collect()
}

/// Fails unless each content of `records` is in a session of `uploads`, or starts at one of the
/// `read_addresses` of the versions that the command depends on. Any other may have been collected.
pub(crate) fn check_addresses<'a>(
    records: impl Iterator<Item = &'a Record>,
    uploads: &ContentUploads,
    read_addresses: &HashSet<Address>,
) -> Result<()> {
    let sessions = HashSet::from_iter(uploads.iter_sessions());
    let mut starts = records.flat_map(Record::iter_addresses).map(|addresses| addresses.start);
    match starts.find(|start| !sessions.contains(&start.session) && !read_addresses.contains(start))
    {
        Some(Address { session: SessionId(session), .. }) => Err(Error::Internal {
            cause: format!("a content of session {session} was neither uploaded nor read"),
        }),
        None => Ok(()),
    }
}
