//! Partitions of values, which stay in a temporary file until they are read.

use std::marker::PhantomData;

use anyhow::{Context, Result};
use sealdex_protocol::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::client::spool_file::{PartLocation, SpoolFile};

const MAX_BUFFERED_BYTES: usize = if cfg!(test) { 100 } else { 8 << 20 };

pub(super) struct Spool<T> {
    /// Created for the first values that exceed the buffers.
    file: Option<SpoolFile>,
    partitions: Vec<Partition>,
    buffered_bytes: usize,
    pub value_count: usize,
    value_type: PhantomData<T>,
}

#[derive(Clone, Default)]
struct Partition {
    blocks: Vec<PartLocation>,
    buffer: Vec<u8>,
}

impl<T> Default for Spool<T> {
    fn default() -> Self {
        Self::new(1)
    }
}

impl<T> Spool<T> {
    pub fn new(partition_count: usize) -> Self {
        let partitions = vec![Partition::default(); partition_count];
        Self { file: None, partitions, buffered_bytes: 0, value_count: 0, value_type: PhantomData }
    }

    pub fn count_partitions(&self) -> usize {
        self.partitions.len()
    }
}

impl<T: Serialize + DeserializeOwned> Spool<T> {
    /// Values with one `key` share a partition, and keep their order.
    pub fn append_value(&mut self, key: u64, value: &T) -> Result<()> {
        let (bytes, index) = (codec::encode(value), key % self.partitions.len() as u64);
        self.partitions[index as usize].buffer.extend(&bytes);
        self.buffered_bytes += bytes.len();
        self.value_count += 1;
        if self.buffered_bytes >= MAX_BUFFERED_BYTES {
            self.write_buffers().with_context(|| {
                format!(
                    "cannot keep the list of new files in {:?}\nhint: set TMPDIR to a directory with free space",
                    std::env::temp_dir()
                )
            })?;
        }
        Ok(())
    }

    fn write_buffers(&mut self) -> std::io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(SpoolFile::create()?),
        };
        for partition in self.partitions.iter_mut().filter(|next| !next.buffer.is_empty()) {
            let block = zstd::encode_all(&std::mem::take(&mut partition.buffer)[..], 1)?;
            partition.blocks.extend(file.append_parts(&[block])?);
        }
        self.buffered_bytes = 0;
        Ok(())
    }

    /// Iterates over the values of the partition at `index`, in blocks of bounded size.
    pub fn iter_blocks(&self, index: usize) -> impl Iterator<Item = Result<Vec<T>>> {
        let Partition { blocks, buffer } = &self.partitions[index];
        let stored = self.file.iter().flat_map(|file| {
            let read_block = |&location| Ok(zstd::decode_all(&file.read_part(location)?[..])?);
            blocks.iter().map(read_block)
        });
        stored.chain([Ok(buffer.clone())]).map(|block: Result<Vec<u8>>| {
            let (block, mut values) = (block?, Vec::new());
            let mut rest = &block[..];
            while !rest.is_empty() {
                values.push(codec::decode_next(&mut rest)?);
            }
            Ok(values)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_partition_returns_its_values_from_the_file_and_the_buffer_in_order() {
        let mut spool = Spool::new(3);
        (0..1000u64).for_each(|value| spool.append_value(value, &value).unwrap());
        assert!(spool.file.is_some() && spool.buffered_bytes > 0);
        for index in 0..3 {
            let values = Vec::from_iter(spool.iter_blocks(index).flat_map(Result::unwrap));
            assert_eq!(values, Vec::from_iter((index as u64..1000).step_by(3)));
        }
    }
}
