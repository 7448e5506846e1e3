//! Large scratch files, whose writeback and deletion do not stall the fsyncs of other files.

use std::fs::File;
use std::io;
use std::ops::{Deref, Range};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::release::release_file;

/// The writeback of each range of this size starts when its last byte is written.
const WRITEBACK_BYTES: u64 = 8 << 20;

/// A file without a name, which is freed in steps after it is dropped.
pub struct TemporaryFile(Option<File>);

impl TemporaryFile {
    pub fn create(directory: &Path) -> io::Result<Self> {
        tempfile::tempfile_in(directory).map(|file| Self(Some(file)))
    }

    /// Writes `bytes` at `offset`. Left alone, the kernel would later write gigabytes at once.
    pub fn write_all_at(&self, mut bytes: &[u8], mut offset: u64) -> io::Result<()> {
        while !bytes.is_empty() {
            let boundary = (offset + 1).next_multiple_of(WRITEBACK_BYTES);
            let (part, rest) = bytes.split_at(bytes.len().min((boundary - offset) as usize));
            FileExt::write_all_at(&**self, part, offset)?;
            (bytes, offset) = (rest, offset + part.len() as u64);
            if offset == boundary {
                start_writeback(self, boundary - WRITEBACK_BYTES..boundary);
            }
        }
        Ok(())
    }
}

impl Deref for TemporaryFile {
    type Target = File;

    fn deref(&self) -> &File {
        self.0.as_ref().expect("only drop takes the file")
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(release_file);
    }
}

/// This advice starts to write the dirty pages of `range`, and evicts only those that are clean.
#[cfg(target_os = "linux")]
fn start_writeback(file: &File, range: Range<u64>) {
    let length = std::num::NonZero::new(range.end - range.start);
    _ = rustix::fs::fadvise(file, range.start, length, rustix::fs::Advice::DontNeed);
}

#[cfg(not(target_os = "linux"))]
fn start_writeback(_: &File, _: Range<u64>) {}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn write_across_ranges_is_readable_until_the_file_is_dropped() {
        let directory = tempfile::tempdir().unwrap();
        let file = TemporaryFile::create(directory.path()).unwrap();
        let expected = Vec::from_iter((0..WRITEBACK_BYTES + 100).map(|index| (index % 251) as u8));
        let (offset, observer) = (WRITEBACK_BYTES - 50, file.try_clone().unwrap());
        let read_bytes = || {
            let mut bytes = vec![0; expected.len()];
            observer.read_exact_at(&mut bytes, offset).map(|()| bytes).unwrap()
        };
        file.write_all_at(&expected, offset).unwrap();
        assert!(read_bytes() == expected);
        drop(file);
        let deadline = Instant::now() + Duration::from_secs(60);
        while cfg!(target_os = "linux") && read_bytes().iter().any(|&byte| byte != 0) {
            assert!(Instant::now() < deadline, "the blocks were not freed");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
