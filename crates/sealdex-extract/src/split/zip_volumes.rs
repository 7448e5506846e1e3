//! Opens every member of a ZIP file without holding it in memory: also those of concatenated
//! archives, and those that share a name.

use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;

use zip::ZipArchive;

use crate::error::{ExtractError, Result};
use crate::zip_directory::{LOCAL_SIGNATURE, build_directory, find_omitted_entries};

pub(super) trait SeekableInput: Read + Seek {}

impl<T: Read + Seek> SeekableInput for T {}

/// One of the archives that a file is the concatenation of.
pub(super) struct Volume {
    range: Range<u64>,
    directory_offset: u64,
    /// The entries of the central directory that [`ZipArchive`] does not list.
    pub omitted_entries: Vec<Vec<u8>>,
}

/// Returns the volumes of `input` in order, and an error if unreadable ones precede them.
pub(super) fn list_volumes(input: &mut dyn SeekableInput) -> Result<(Vec<Volume>, Result)> {
    let mut volumes = Vec::new();
    let mut end = input.seek(SeekFrom::End(0))?;
    let mut signature = [0; LOCAL_SIGNATURE.len()];
    input.rewind()?;
    input.read_exact(&mut signature)?;
    let result = loop {
        match read_last_volume(input, end) {
            Ok(volume) => {
                end = volume.range.start;
                volumes.push(volume);
            }
            Err(error) if volumes.is_empty() => return Err(error),
            Err(_) => {
                break Err(ExtractError::damaged("ZIP", "its directory omits the first members"));
            }
        }
        // A self-extracting archive starts with a program.
        if end == 0 || signature != LOCAL_SIGNATURE {
            break Ok(());
        }
    };
    volumes.reverse();
    Ok((volumes, result))
}

fn read_last_volume(input: &mut dyn SeekableInput, end: u64) -> Result<Volume> {
    let archive = open_archive(Window::new(input, 0..end, Vec::new()))?;
    let (metadata, start) = (archive.metadata(), archive.offset());
    let directory_offset = archive.central_directory_start();
    let mut window = archive.into_inner();
    let mut directory = Vec::new();
    window.seek(SeekFrom::Start(directory_offset))?;
    window.read_to_end(&mut directory)?;
    let entries = find_omitted_entries(&directory, directory_offset, &metadata);
    let omitted_entries = entries.into_iter().map(<[u8]>::to_vec).collect();
    Ok(Volume { range: start..end, directory_offset, omitted_entries })
}

fn open_archive(window: Window) -> Result<ZipArchive<Window>> {
    ZipArchive::new(window).map_err(|error| ExtractError::damaged("ZIP", error))
}

impl Volume {
    pub(super) fn open_bytes<'a>(&self, input: &'a mut dyn SeekableInput) -> Window<'a> {
        Window::new(input, self.range.clone(), Vec::new())
    }

    pub(super) fn open_archive<'a>(
        &self,
        input: &'a mut dyn SeekableInput,
    ) -> Result<ZipArchive<Window<'a>>> {
        open_archive(self.open_bytes(input))
    }

    /// Opens an archive that lists only `entry`, one of `omitted_entries`.
    pub(super) fn open_entry<'a>(
        &self,
        input: &'a mut dyn SeekableInput,
        entry: &[u8],
    ) -> Result<ZipArchive<Window<'a>>> {
        let directory = build_directory(entry, self.directory_offset - self.range.start);
        open_archive(Window::new(input, self.range.start..self.directory_offset, directory))
    }
}

/// A `range` of `input`, followed by `suffix`.
pub(super) struct Window<'a> {
    input: &'a mut dyn SeekableInput,
    range: Range<u64>,
    suffix: Vec<u8>,
    position: u64,
    /// Whether `input` is at `position`. A seek discards its buffer.
    is_positioned: bool,
}

impl<'a> Window<'a> {
    fn new(input: &'a mut dyn SeekableInput, range: Range<u64>, suffix: Vec<u8>) -> Self {
        Self { input, range, suffix, position: 0, is_positioned: false }
    }
}

impl Read for Window<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let offset = self.range.start.saturating_add(self.position);
        let count = if let Some(suffix_offset) = offset.checked_sub(self.range.end) {
            self.suffix.get(suffix_offset as usize..).unwrap_or_default().read(buffer)?
        } else {
            if !std::mem::replace(&mut self.is_positioned, true) {
                self.input.seek(SeekFrom::Start(offset))?;
            }
            (&mut self.input).take(self.range.end - offset).read(buffer)?
        };
        self.position += count as u64;
        Ok(count)
    }
}

impl Seek for Window<'_> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        let length = self.range.end - self.range.start + self.suffix.len() as u64;
        let position = match position {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::End(distance) => length.checked_add_signed(distance),
            SeekFrom::Current(distance) => self.position.checked_add_signed(distance),
        };
        let position = position.ok_or(io::ErrorKind::InvalidInput)?;
        self.is_positioned &= position == self.position;
        self.position = position;
        Ok(position)
    }
}
