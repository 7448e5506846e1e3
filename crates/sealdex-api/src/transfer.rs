//! What a client without the master key must know about imports, exports and backups.

/// The last bytes of a backup: the length of its manifest, then a constant.
pub type BackupTrailer = [u8; BACKUP_TRAILER_BYTES];
/// The length of a [`BackupTrailer`].
pub const BACKUP_TRAILER_BYTES: usize = 16;
const BACKUP_END_MARKER: &[u8; 8] = b"SEALDEXE";

/// Returns the trailer that follows a manifest of `manifest_length` bytes.
pub fn encode_backup_trailer(manifest_length: u64) -> BackupTrailer {
    [manifest_length.to_le_bytes(), *BACKUP_END_MARKER].as_flattened().try_into().expect("16 bytes")
}

/// Returns the length of the manifest, if `bytes` end with a trailer.
pub fn decode_backup_trailer(bytes: &[u8]) -> Option<u64> {
    bytes.strip_suffix(BACKUP_END_MARKER)?.last_chunk().copied().map(u64::from_le_bytes)
}
