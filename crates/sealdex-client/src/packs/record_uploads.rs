//! Relates the records of a command to the uploads of their contents.

use foldhash::HashSet;
use sealdex_protocol::SessionId;
use sealdex_protocol::pack::{ContentUploads, PackUpload};

use crate::record::Record;
use crate::{Error, Result};

fn list_sessions<'a>(records: impl Iterator<Item = &'a Record>) -> HashSet<SessionId> {
    records.flat_map(Record::iter_addresses).map(|addresses| addresses.start.session).collect()
}

/// Returns those `packs` whose sessions have uploaded a content of `records`.
pub(crate) fn select_uploads<'a>(
    records: impl Iterator<Item = &'a Record>,
    packs: impl Iterator<Item = &'a PackUpload>,
) -> Vec<PackUpload> {
    let sessions = list_sessions(records);
    packs.filter(|pack| sessions.contains(&pack.upload.session)).cloned().collect()
}

/// Fails unless `uploads` has the session of every content of `records`. A command that has read no
/// stored version must pass this, because any other address may have been collected.
pub(crate) fn check_uploads<'a>(
    records: impl Iterator<Item = &'a Record>,
    uploads: &ContentUploads,
) -> Result<()> {
    let mut sessions = list_sessions(records);
    uploads.iter_sessions().for_each(|session| _ = sessions.remove(&session));
    match sessions.into_iter().next() {
        Some(SessionId(session)) => Err(Error::Internal {
            cause: format!("a new record has a content of session {session}, but not its upload"),
        }),
        None => Ok(()),
    }
}
