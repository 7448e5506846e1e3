//! Files that are replaced atomically: magic, version, payload, and a CRC-64 of those three.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use nix::errno::Errno;
use sealdex_disk::replace_file;
pub(super) use sealdex_disk::sync_parent;
use sealdex_protocol::codec;
use serde::de::DeserializeOwned;

const MAGIC: &[u8; 7] = b"SDEXLOG";
/// Covers the write-ahead log too, which is opened only after the identity file.
const VERSION: u8 = 8;
/// The version that [`upgrade_file`] converts. The files of every later one have the same payloads.
const OLDEST_VERSION: u8 = 5;
const HEADER_BYTES: usize = MAGIC.len() + 1;

/// How much of a file a check reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CheckDepth {
    Lengths,
    Checksums,
}

/// Fails unless the file at `path` holds `payload`.
pub(in crate::log) fn check_file(path: &Path, payload: &[u8], depth: CheckDepth) -> io::Result<()> {
    let expected_length = (HEADER_BYTES + payload.len() + size_of::<u64>()) as u64;
    if fs::metadata(path)?.len() != expected_length
        || depth == CheckDepth::Checksums && read_file(path)? != payload
    {
        return Err(create_corruption_error("the file differs from what was written"));
    }
    Ok(())
}

/// Decodes a payload whose checksum is valid. A failure then means another release or a defect of
/// this one, never damage, so it must not make the server discard its log.
pub(in crate::log) fn decode_payload<T: DeserializeOwned>(payload: &[u8]) -> io::Result<T> {
    codec::decode(payload).map_err(|error| {
        let cause = format!(
            "the log has a valid checksum, but this release cannot read it: {error}. If an \
             upgrade was finalized, the cluster has a later version: start that release"
        );
        io::Error::new(ErrorKind::Unsupported, cause)
    })
}

/// Replaces the file at `path`, durably.
pub(crate) fn write_file(path: &Path, payload: &[u8]) -> io::Result<()> {
    let header = [MAGIC.as_slice(), &[VERSION]].concat();
    replace_file(path, &[&header, payload, &compute_checksum(&header, payload)])
}

/// Returns the payload of the file at `path`.
pub(crate) fn read_file(path: &Path) -> io::Result<Bytes> {
    read_payload(path, OLDEST_VERSION + 1).map(|(payload, _)| payload)
}

/// Like [`read_file`], for a payload that every version has in common. Also returns whether the
/// file has the current version.
pub(super) fn read_file_of_any_version(path: &Path) -> io::Result<(Bytes, bool)> {
    read_payload(path, OLDEST_VERSION)
}

fn read_payload(path: &Path, min_version: u8) -> io::Result<(Bytes, bool)> {
    let (version, payload) = read_versioned_file(path)?;
    if !(min_version..=VERSION).contains(&version) {
        let cause = format!("{} has format version {version}, expected {VERSION}", path.display());
        return Err(io::Error::new(ErrorKind::Unsupported, cause));
    }
    Ok((payload, version == VERSION))
}

/// If the file at `path` has the oldest version, replaces its payload with the result of
/// `convert`. A missing or damaged file is left to [`read_file`].
pub(in crate::log) fn upgrade_file(
    path: &Path,
    convert: impl FnOnce(&[u8]) -> io::Result<Vec<u8>>,
) -> io::Result<()> {
    match read_versioned_file(path) {
        Ok((OLDEST_VERSION, payload)) => write_file(path, &convert(&payload)?),
        _ => Ok(()),
    }
}

fn read_versioned_file(path: &Path) -> io::Result<(u8, Bytes)> {
    let bytes = Bytes::from(fs::read(path)?);
    let parts = bytes.split_first_chunk::<HEADER_BYTES>().and_then(|(header, rest)| {
        let (payload, checksum) = rest.split_last_chunk()?;
        let is_intact = header.starts_with(MAGIC) && *checksum == compute_checksum(header, payload);
        is_intact.then_some((header[MAGIC.len()], payload))
    });
    match parts {
        Some((version, payload)) => Ok((version, bytes.slice_ref(payload))),
        None => Err(create_corruption_error(format!("checksum mismatch in {}", path.display()))),
    }
}

/// Makes the removal of a file that does not exist a success.
pub(super) fn ignore_missing(removal: io::Result<()>) -> io::Result<()> {
    match removal {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

pub(in crate::log) fn create_corruption_error(cause: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, cause.to_string())
}

/// Whether `error` means that files are missing or damaged, rather than inaccessible.
pub(crate) fn is_corruption(error: &io::Error) -> bool {
    use ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | InvalidInput | NotFound | UnexpectedEof)
        || is_media_error(error)
}

/// Whether `error` reports a bad sector, or damaged metadata of the file system.
pub(crate) fn is_media_error(error: &io::Error) -> bool {
    let errno = error.raw_os_error().map(Errno::from_raw);
    #[cfg(target_os = "linux")]
    if errno == Some(Errno::EUCLEAN) {
        return true;
    }
    matches!(errno, Some(Errno::EIO | Errno::EBADMSG))
}

pub(in crate::log) fn is_disk_full(error: &io::Error) -> bool {
    use ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(error.kind(), FileTooLarge | QuotaExceeded | StorageFull)
}

pub(in crate::log) fn compute_checksum(header: &[u8], payload: &[u8]) -> [u8; 8] {
    let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
    digest.update(header);
    digest.update(payload);
    digest.finalize().to_le_bytes()
}
