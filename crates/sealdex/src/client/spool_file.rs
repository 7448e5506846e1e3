//! A temporary file of encrypted parts. It has no name, and its key exists only in this process.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use sealdex_scheme::envelope::{decrypt_message, encrypt_message};
use sealdex_scheme::keys::{Keys, MasterKey, Purpose};

pub(super) struct SpoolFile {
    file: File,
    keys: Keys,
}

#[derive(Clone, Copy)]
pub(super) struct PartLocation {
    offset: u64,
    length: usize,
}

impl SpoolFile {
    pub fn create() -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile()?, keys: Keys::new(&MasterKey::generate(), [0; 16]) })
    }

    /// Fails once the file has half of the space that was free. Calls must not overlap.
    pub fn append_parts(&self, parts: &[impl AsRef<[u8]>]) -> io::Result<Vec<PartLocation>> {
        let mut file_length = self.file.metadata()?.len();
        if file_length >= fs4::available_space(std::env::temp_dir())? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let append_part = |part: &[u8]| {
            let offset = file_length;
            let ciphertext =
                encrypt_message(&self.keys, Purpose::Backup, &offset.to_le_bytes(), part);
            self.file.write_all_at(&ciphertext, offset)?;
            file_length += ciphertext.len() as u64;
            Ok(PartLocation { offset, length: ciphertext.len() })
        };
        parts.iter().map(AsRef::as_ref).map(append_part).collect()
    }

    pub fn read_part(&self, PartLocation { offset, length }: PartLocation) -> Result<Vec<u8>> {
        let mut ciphertext = vec![0; length];
        self.file.read_exact_at(&mut ciphertext, offset).context("cannot read the spool file")?;
        Ok(decrypt_message(&self.keys, Purpose::Backup, &offset.to_le_bytes(), &ciphertext)?)
    }
}
