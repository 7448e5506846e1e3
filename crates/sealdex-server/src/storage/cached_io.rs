//! Opens and reads files only if that needs no disk, so that a request thread may do it.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

/// Opens `path` for reading if the kernel has cached all of its components.
#[cfg(target_os = "linux")]
pub(super) fn open_cached_file(path: &Path) -> io::Result<File> {
    use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
    // An update of the access time could wait for the file system's journal.
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME | OFlags::NONBLOCK;
    Ok(openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED)?.into())
}

/// Fills `buffer` from `offset` if all of those bytes are in the page cache.
#[cfg(target_os = "linux")]
pub(super) fn read_cached_bytes(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    use rustix::io::{ReadWriteFlags, preadv2};
    let length = preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT)?;
    if length == buffer.len() { Ok(()) } else { Err(ErrorKind::WouldBlock.into()) }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn open_cached_file(_: &Path) -> io::Result<File> {
    Err(ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
pub(super) fn read_cached_bytes(_: &File, _: &mut [u8], _: u64) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}
