//! Stores small fragments as pages of one file, so that many share one fsync and change no metadata.
//!
//! A deletion overwrites its pages with zeros before they are reused, so nothing needs compaction.
//! `journal/decisions/storage/page-file.md` has the alternatives. Methods block unless they say otherwise.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use sealdex_protocol::storage_message::FileKey;
use sealdex_protocol::{ObjectId, SessionId};

use super::cached_io::read_cached_bytes;
use super::page::{
    FREE_PAGE, MAX_FRAGMENT_PAGES, PAGE_BYTES, PAYLOAD_BYTES, PageError, PageHeader, count_pages,
    decode_page, encode_page,
};
use crate::log::is_media_error;

/// The file grows to at most 256 MiB, all of which a start reads.
const MAX_PAGE_COUNT: u32 = 1 << 16;

/// Where a fragment is in the file.
pub struct PagedFragment {
    pub key: FileKey,
    pub session: SessionId,
    length: u32,
    /// `None` for a page that was incomplete or damaged when the file was opened.
    page_numbers: Vec<Option<u32>>,
}

impl PagedFragment {
    pub fn get_length(&self) -> u64 {
        self.length.into()
    }

    pub fn get_disk_bytes(&self) -> u64 {
        (self.page_numbers.len() * PAGE_BYTES) as u64
    }

    pub fn get_first_page(&self) -> Option<u32> {
        self.page_numbers[0]
    }

    fn get_header(&self, part_index: usize) -> PageHeader {
        let Self { key, session, length, .. } = *self;
        PageHeader { key, session, length, part_index: part_index as u16 }
    }

    /// Returns `range` of the fragment, from the pages that `read_page` reads at their offsets.
    fn read_range(
        &self,
        range: Range<usize>,
        read_page: impl Fn(&mut [u8], u64) -> io::Result<()>,
    ) -> io::Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let (mut page, mut data) = (FREE_PAGE, Vec::new());
        for part_index in range.start / PAYLOAD_BYTES..range.end.div_ceil(PAYLOAD_BYTES) {
            let describe_damage = || {
                let cause = format!("page {part_index} of the fragment is missing or damaged");
                io::Error::new(ErrorKind::InvalidData, cause)
            };
            let page_number = self.page_numbers[part_index].ok_or_else(describe_damage)?;
            read_page(&mut page, get_offset(page_number))?;
            match decode_page(page_number, &page) {
                Ok((header, payload)) if header == self.get_header(part_index) => {
                    data.extend_from_slice(payload)
                }
                _ => return Err(describe_damage()),
            }
        }
        Ok(Bytes::from(data).slice(range.start % PAYLOAD_BYTES..).slice(..range.len()))
    }
}

pub struct PageFile {
    path: PathBuf,
    allocation: Mutex<Allocation>,
    /// The handle of the last write.
    recent_handle: Mutex<Option<Arc<File>>>,
}

#[derive(Default)]
struct Allocation {
    page_count: u32,
    /// The pages below `page_count` that are durably zero.
    free_pages: BTreeSet<u32>,
    is_name_durable: bool,
}

/// Exclusive access for changes.
pub struct PageWriter<'a> {
    file: &'a PageFile,
    allocation: MutexGuard<'a, Allocation>,
}

impl PageFile {
    /// Reads the file at `path`, which need not exist, and returns its fragments. The pages of an
    /// interrupted write or deletion are returned as fragments that no catalog lists, so garbage
    /// collection erases them.
    pub fn open(path: PathBuf) -> io::Result<(Self, Vec<PagedFragment>)> {
        let mut allocation = Allocation::default();
        let fragments = match File::open(&path).and_then(|file| allocation.scan_pages(&file)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            // Its fragments then count as missing, and new ones get files of their own.
            Err(error) if is_media_error(&error) => {
                tracing::error!(path = %path.display(), %error, "skipping a damaged file");
                allocation = Allocation { page_count: MAX_PAGE_COUNT, ..Allocation::default() };
                Vec::new()
            }
            Err(error) => {
                return Err(io::Error::new(error.kind(), format!("{}: {error}", path.display())));
            }
            Ok(fragments) => fragments,
        };
        let file = Self { path, allocation: allocation.into(), recent_handle: Mutex::default() };
        Ok((file, fragments))
    }

    pub fn lock_writer(&self) -> PageWriter<'_> {
        PageWriter { file: self, allocation: self.allocation.lock() }
    }

    /// Reads and checks `range`, which must be within `fragment`. Damage is [`ErrorKind::InvalidData`].
    pub fn read_fragment(&self, fragment: &PagedFragment, range: Range<u64>) -> io::Result<Bytes> {
        let file = File::open(&self.path)?;
        let range = range.start as usize..range.end as usize;
        fragment.read_range(range, |page, offset| file.read_exact_at(page, offset))
    }

    /// Like [`Self::read_fragment`], but returns `None` rather than wait for the disk or fail.
    pub fn read_cached_fragment(
        &self,
        fragment: &PagedFragment,
        range: Range<u64>,
    ) -> Option<Bytes> {
        let file = self.recent_handle.lock().clone()?;
        let range = range.start as usize..range.end as usize;
        fragment.read_range(range, |page, offset| read_cached_bytes(&file, page, offset)).ok()
    }
}

impl Allocation {
    fn scan_pages(&mut self, file: &File) -> io::Result<Vec<PagedFragment>> {
        // After a crash of the process, the zeros of a deletion may be in the page cache only.
        file.sync_data()?;
        let page_count = file.metadata()?.len().div_ceil(PAGE_BYTES as u64);
        self.page_count = page_count.min(MAX_PAGE_COUNT.into()) as u32;
        let (mut fragments, mut page) = (BTreeMap::new(), FREE_PAGE);
        for page_number in 0..self.page_count {
            let decoded = match file.read_exact_at(&mut page, get_offset(page_number)) {
                Ok(()) if page == FREE_PAGE => {
                    self.free_pages.insert(page_number);
                    continue;
                }
                Ok(()) => decode_page(page_number, &page),
                Err(error)
                    if error.kind() == ErrorKind::UnexpectedEof || is_media_error(&error) =>
                {
                    Err(PageError::Invalid)
                }
                Err(error) => return Err(error),
            };
            let header = match decoded {
                Ok((header, _)) => Some(header),
                Err(PageError::Invalid) => None,
                Err(PageError::UnsupportedVersion(version)) => {
                    let cause = format!("page version {version} is unsupported");
                    return Err(io::Error::new(ErrorKind::Unsupported, cause));
                }
            };
            if !header.is_some_and(|header| insert_page(&mut fragments, header, page_number)) {
                let key = FileKey::for_fragment(ObjectId::generate(), 0);
                let header = PageHeader { key, session: SessionId(0), length: 0, part_index: 0 };
                insert_page(&mut fragments, header, page_number);
            }
        }
        Ok(fragments.into_values().collect())
    }

    /// Takes the lowest free page, or else a new one.
    fn allocate_page(&mut self) -> u32 {
        self.free_pages.pop_first().unwrap_or_else(|| {
            self.page_count += 1;
            self.page_count - 1
        })
    }
}

/// Returns `false` if `header` contradicts an earlier page of its fragment.
fn insert_page(
    fragments: &mut BTreeMap<FileKey, PagedFragment>,
    header: PageHeader,
    page_number: u32,
) -> bool {
    let PageHeader { key, session, length, part_index } = header;
    let fragment = fragments.entry(key).or_insert_with(|| {
        let page_numbers = vec![None; count_pages(length as usize)];
        PagedFragment { key, session, length, page_numbers }
    });
    let part_index = usize::from(part_index);
    fragment.get_header(part_index) == header
        && *fragment.page_numbers[part_index].get_or_insert(page_number) == page_number
}

impl PageWriter<'_> {
    /// Reserves the pages of a fragment of `length` bytes, if it is small and the file has room.
    /// Does not block.
    pub fn allocate_fragment(
        &mut self,
        (key, session): (FileKey, SessionId),
        length: usize,
    ) -> Option<PagedFragment> {
        let allocation = &mut *self.allocation;
        let room = allocation.free_pages.len() + (MAX_PAGE_COUNT - allocation.page_count) as usize;
        (count_pages(length) <= room.min(MAX_FRAGMENT_PAGES)).then(|| {
            let page_numbers = (0..count_pages(length)).map(|_| Some(allocation.allocate_page()));
            let page_numbers = page_numbers.collect();
            PagedFragment { key, session, length: length as u32, page_numbers }
        })
    }

    /// Makes the bytes of each allocated fragment durable.
    pub fn write_fragments(&mut self, fragments: &[(Arc<PagedFragment>, Bytes)]) -> io::Result<()> {
        let mut pages = Vec::new();
        for (fragment, data) in fragments {
            for (part_index, &page_number) in fragment.page_numbers.iter().flatten().enumerate() {
                let payload = data.chunks(PAYLOAD_BYTES).nth(part_index).unwrap_or_default();
                let page = encode_page(page_number, fragment.get_header(part_index), payload);
                pages.push((page_number, page));
            }
        }
        self.write_pages(pages.iter().map(|(page_number, page)| (*page_number, page)).collect())
    }

    /// Durably overwrites `fragments` with zeros, and frees their pages.
    pub fn erase_fragments(&mut self, fragments: &[Arc<PagedFragment>]) -> io::Result<()> {
        let page_numbers = fragments.iter().flat_map(|fragment| &fragment.page_numbers).flatten();
        self.write_pages(page_numbers.clone().map(|&number| (number, &FREE_PAGE)).collect())?;
        self.allocation.free_pages.extend(page_numbers);
        Ok(())
    }

    /// Removes the file if it holds no fragment.
    pub fn remove_empty_file(&mut self) {
        if self.allocation.free_pages.len() == self.allocation.page_count as usize
            && let Ok(handle) = sealdex_disk::unlink_file(&self.file.path)
        {
            *self.allocation = Allocation::default();
            *self.file.recent_handle.lock() = None;
            handle.into_iter().for_each(sealdex_disk::release_file);
        }
    }

    fn write_pages(&mut self, mut pages: Vec<(u32, &[u8; PAGE_BYTES])>) -> io::Result<()> {
        let file = self.open_file()?;
        pages.sort_unstable_by_key(|&(page_number, _)| page_number);
        for adjacent in pages.chunk_by(|previous, next| previous.0 + 1 == next.0) {
            let bytes = Vec::from_iter(adjacent.iter().map(|(_, page)| &page[..])).concat();
            file.write_all_at(&bytes, get_offset(adjacent[0].0))?;
        }
        file.sync_data()?;
        // Closing the previous handle can block, so it follows the unlock.
        let previous_handle = self.file.recent_handle.lock().replace(Arc::new(file));
        drop(previous_handle);
        Ok(())
    }

    /// Opens the file by its name, so that no write goes to one that was deleted.
    fn open_file(&mut self) -> io::Result<File> {
        let (path, mut options) = (&self.file.path, File::options());
        let file = match options.read(true).write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.allocation.is_name_durable = false;
                options.create_new(true).open(path)?
            }
            result => result?,
        };
        if !self.allocation.is_name_durable {
            sealdex_disk::sync_parent(path)?;
            self.allocation.is_name_durable = true;
        }
        Ok(file)
    }
}

fn get_offset(page_number: u32) -> u64 {
    u64::from(page_number) * PAGE_BYTES as u64
}
