//! Sorts an import's records by shard on the gateway's disk, so that each shard is built once.
//!
//! The file is encrypted and has no name, so it ends with the process.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::Bytes;
use sealdex_disk::TemporaryFile;
use sealdex_protocol::Shard;
use sealdex_scheme::envelope::ObjectCipher;
use sealdex_scheme::keys::{DocumentHash, Keys};

use crate::indexer::footprint::InputSize;
use crate::indexer::policy;
use crate::record::Record;
use crate::snapshot::HashedRecord;
use crate::{Error, Result};

/// A bucket is a shard at this depth.
pub(super) const BUCKET_DEPTH: u8 = 8;
pub(super) const BUCKET_COUNT: usize = 1 << BUCKET_DEPTH;

pub(crate) fn get_bucket(hash: DocumentHash) -> u8 {
    Shard::from_hash(hash.0, BUCKET_DEPTH).prefix as u8
}

/// The records of one bucket in one spill, in input order.
enum Block {
    Memory(Vec<HashedRecord>),
    Disk { id: [u8; 16], range: Range<u64>, plaintext_length: u64 },
}

pub(super) struct Spool {
    keys: Keys,
    directory: PathBuf,
    file: Option<TemporaryFile>,
    file_length: u64,
    /// In input order. Each has one block for each bucket.
    spills: Vec<Vec<Block>>,
    pub bucket_sizes: Vec<InputSize>,
}

impl Spool {
    pub fn new(keys: Keys, directory: PathBuf) -> Self {
        let bucket_sizes = vec![InputSize::default(); BUCKET_COUNT];
        Self { keys, directory, file: None, file_length: 0, spills: Vec::new(), bucket_sizes }
    }

    /// Adds `records` as a spill that stays in memory.
    pub fn add_spill(&mut self, records: Vec<Record>) {
        let mut buckets = vec![Vec::new(); BUCKET_COUNT];
        for record in records {
            let header = record.get_header();
            let hash = self.keys.hash_document_id(header.id);
            let bucket = usize::from(get_bucket(hash));
            let size = &mut self.bucket_sizes[bucket];
            size.document_count += 1;
            size.weight += policy::get_weight(1, record.count_weighted_pairs());
            size.record_bytes += record.0.len() as u64;
            buckets[bucket].push(HashedRecord { hash, record });
        }
        self.spills.push(buckets.into_iter().map(Block::Memory).collect());
    }

    /// Moves the last spill to the disk. Returns whether the file may grow further: it takes at
    /// most half of the free space.
    pub fn write_last_spill(&mut self) -> io::Result<bool> {
        let file = match &mut self.file {
            Some(file) => file,
            absent => absent.insert(TemporaryFile::create(&self.directory)?),
        };
        for block in self.spills.last_mut().into_iter().flatten() {
            if let Block::Memory(records) = block
                && !records.is_empty()
            {
                let plaintext =
                    Vec::from_iter(records.iter().map(|hashed| &hashed.record.0[..])).concat();
                let id = rand::random();
                let ciphertext = ObjectCipher::new(&self.keys, id).encrypt_object(&plaintext);
                let range = self.file_length..self.file_length + ciphertext.len() as u64;
                file.write_all_at(&ciphertext, range.start)?;
                self.file_length = range.end;
                *block = Block::Disk { id, range, plaintext_length: plaintext.len() as u64 };
            }
        }
        Ok(self.file_length < fs4::available_space(&self.directory)?)
    }

    pub fn count_spills(&self) -> usize {
        self.spills.len()
    }

    /// Returns the records of `buckets` in one spill. Those with equal IDs are in input order.
    pub fn read_records(
        &self,
        spill_index: usize,
        buckets: Range<usize>,
    ) -> Result<Vec<HashedRecord>> {
        let mut records = Vec::new();
        for block in &self.spills[spill_index][buckets] {
            match block {
                Block::Memory(kept) => records.extend_from_slice(kept),
                Block::Disk { id, range, plaintext_length } => {
                    let cipher = ObjectCipher::new(&self.keys, *id);
                    let plaintext =
                        cipher.decrypt_range(&(0..*plaintext_length), &self.read_range(range)?);
                    let mut bytes = Bytes::from(plaintext?);
                    while !bytes.is_empty() {
                        let record = Record::split_from(&mut bytes)?;
                        let hash = self.keys.hash_document_id(record.get_header().id);
                        records.push(HashedRecord { hash, record });
                    }
                }
            }
        }
        Ok(records)
    }

    fn read_range(&self, range: &Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let file = self.file.as_ref().expect("a block was written");
        file.read_exact_at(&mut bytes, range.start).map_err(|error| Error::Unavailable {
            reason: format!("cannot read the import's spool file: {error}"),
        })?;
        Ok(bytes)
    }
}
