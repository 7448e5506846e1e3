//! The directory of stored files, and its in-memory index.
//!
//! A file's name is `<ID>-<generation>-<session>.<kind>`. It holds all that garbage collection
//! needs, so there is no metadata to fsync or to read at startup. The small fragments of uploads have
//! no name: they share the [`PageFile`].

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::ops::{Bound, Range};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use memmap2::Mmap;
use parking_lot::{Mutex, RwLock};
use sealdex_disk::{release_file, retain_blocks, unlink_file};
use sealdex_protocol::SessionId;
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::{DiskReserve, FileKey, NewFile};
use sealdex_segment::Segment;

use super::cached_io::open_cached_file;
use super::locked_memory::LockedRange;
use super::page_file::{PageFile, PagedFragment};
use crate::log::is_media_error;

const PROBE_FILE_NAME: &str = "probe.partial";
const PARTIAL_EXTENSION: &str = "partial";
const PAGE_FILE_NAME: &str = "uploads.pages";
/// Fragments that one fsync erases. Writes to the page file wait meanwhile.
const MAX_ERASED_FRAGMENTS: usize = 128;

/// What is known about a stored file.
#[derive(Clone)]
pub struct FileEntry {
    /// The session that protects the file until the catalog lists it.
    pub session: SessionId,
    /// The file's size.
    pub disk_bytes: u64,
    /// Whether it is a segment that is still being received.
    pub is_partial: bool,
    /// Present for segments.
    pub segment: Option<Arc<SegmentState>>,
    /// Present for fragments in the page file.
    pub pages: Option<Arc<PagedFragment>>,
}

/// The in-memory state of a segment file.
#[derive(Default)]
pub struct SegmentState {
    /// Set when the complete file is first mapped.
    pub mapping: OnceLock<Segment<Mmap>>,
    /// The locks of the first tiers of the file.
    pub(super) locked_tiers: Mutex<Vec<Vec<LockedRange>>>,
    /// The length of `locked_tiers`, which evaluations read without waiting for a lock in progress.
    pub locked_tier_count: AtomicUsize,
    pub preloaded_tier_count: AtomicUsize,
    /// This many of the first tiers fit in memory, whether or not they could be locked.
    pub cached_tier_count: AtomicUsize,
    /// The chunks of a partial file that have been written.
    pub written_chunks: Mutex<BTreeSet<u64>>,
}

/// The stored files. Methods that return a `Result` block on I/O, and the others never do.
pub struct Directory {
    path: PathBuf,
    entries: RwLock<BTreeMap<FileKey, FileEntry>>,
    total_bytes: AtomicU64,
    /// Held while a name and its entry change together.
    naming_lock: Mutex<()>,
    /// The keys created or renamed since [`Self::take_new_keys`].
    new_keys: Mutex<Vec<FileKey>>,
    /// Its writer is locked before `naming_lock`.
    page_file: PageFile,
    has_failed_creation: AtomicBool,
    undeletable_keys: Mutex<BTreeSet<FileKey>>,
}

impl Directory {
    /// Opens or creates the directory, and deletes partial segments.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&path)?;
        File::open(path.join(".."))?.sync_all()?;
        let mut entries = BTreeMap::new();
        for item in fs::read_dir(&path)? {
            let item = item?;
            let mut index_file = || {
                if item.path().extension().is_some_and(|extension| extension == PARTIAL_EXTENSION) {
                    fs::remove_file(item.path())?;
                } else if let Some((key, session)) = item.file_name().to_str().and_then(parse_name)
                {
                    entries.insert(key, create_entry(key, session, item.metadata()?.len(), false));
                }
                Ok(())
            };
            match index_file() {
                // The file then counts as missing, and is repaired under another name.
                Err(error) if is_media_error(&error) => {
                    tracing::error!(path = %item.path().display(), %error, "skipping a damaged file")
                }
                result => result?,
            }
        }
        let (page_file, fragments) = PageFile::open(path.join(PAGE_FILE_NAME))?;
        entries.extend(fragments.into_iter().map(|pages| (pages.key, create_paged_entry(pages))));
        Ok(Self {
            path,
            page_file,
            total_bytes: AtomicU64::new(entries.values().map(|entry| entry.disk_bytes).sum()),
            entries: RwLock::new(entries),
            naming_lock: Mutex::default(),
            new_keys: Mutex::default(),
            has_failed_creation: AtomicBool::new(false),
            undeletable_keys: Mutex::default(),
        })
    }

    /// Returns the entry of `key`.
    pub fn get_entry(&self, key: FileKey) -> Option<FileEntry> {
        self.entries.read().get(&key).cloned()
    }

    /// Returns the total size of the files.
    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes.load(Ordering::Relaxed)
    }

    /// Returns the first `count` keys, or the first `count` that follow `previous`.
    pub fn list_keys(&self, previous: Option<FileKey>, count: usize) -> Vec<FileKey> {
        let range = (previous.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.entries.read().range(range).take(count).map(|(&key, _)| key).collect()
    }

    /// Returns the keys of every stored generation of `id`.
    pub fn list_generations(&self, id: FileId) -> Vec<FileKey> {
        let range = FileKey { id, generation: 0 }..=FileKey { id, generation: u64::MAX };
        self.entries.read().range(range).map(|(&key, _)| key).collect()
    }

    /// Returns the keys that were created or renamed since the previous call.
    pub fn take_new_keys(&self) -> Vec<FileKey> {
        std::mem::take(&mut self.new_keys.lock())
    }

    /// Creates the directory again if it was deleted. Fails without the data directory, whose file
    /// system may no longer be mounted.
    pub fn recreate_directory(&self) -> Result<(), ServerError> {
        match fs::create_dir(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
            result => result.and_then(|()| File::open(self.path.join(".."))?.sync_all()),
        }
        .map_err(convert_io_error)
    }

    /// Fails with `DiskFull` unless `byte_count` more bytes leave `reserve` free.
    pub fn check_space(&self, byte_count: u64, reserve: DiskReserve) -> Result<(), ServerError> {
        let (available_bytes, total_bytes) = self.read_disk_space()?;
        if available_bytes < byte_count.saturating_add(reserve.count_bytes(total_bytes)) {
            return Err(ServerError::DiskFull);
        }
        Ok(())
    }

    /// Like [`Self::check_space`], unless `file` has been created already.
    pub fn admit_file(&self, file: &NewFile, reserve: DiskReserve) -> Result<(), ServerError> {
        self.get_entry(file.key).map_or_else(|| self.check_space(file.length, reserve), |_| Ok(()))
    }

    /// Fails unless an upload can create a file. After a failed creation, it tries one.
    pub fn check_writable(&self) -> Result<(), ServerError> {
        self.check_space(0, DiskReserve::Upload)?;
        if self.has_failed_creation.load(Ordering::Relaxed) {
            let (_guard, path) = (self.naming_lock.lock(), self.path.join(PROBE_FILE_NAME));
            File::create(&path).and_then(|_| fs::remove_file(&path)).map_err(convert_io_error)?;
            self.has_failed_creation.store(false, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Whether the last deletion of `key` has failed.
    pub fn is_undeletable(&self, key: FileKey) -> bool {
        self.undeletable_keys.lock().contains(&key)
    }

    pub fn has_undeletable_files(&self) -> bool {
        !self.undeletable_keys.lock().is_empty()
    }

    /// Returns the available and the total bytes of the file system.
    pub fn read_disk_space(&self) -> Result<(u64, u64), ServerError> {
        let disk = fs4::statvfs(&self.path).map_err(convert_io_error)?;
        Ok((disk.available_space(), disk.total_space()))
    }

    /// Opens the file of `key`.
    pub fn open_file(&self, key: FileKey, is_writable: bool) -> Result<File, ServerError> {
        let entry = self.get_entry(key).ok_or(ServerError::NotFound)?;
        let path = self.get_path(key, &entry);
        let file = File::options().read(true).write(is_writable).open(path);
        Some(file.map_err(convert_io_error)?).filter(retain_blocks).ok_or(ServerError::NotFound)
    }

    /// Opens the file of `key` for reading, unless that would wait for the disk or fail.
    pub fn open_cached_file(&self, key: FileKey) -> Option<File> {
        open_cached_file(&self.get_path(key, &self.get_entry(key)?)).ok().filter(retain_blocks)
    }

    /// Fails if the file of `key` is missing or inaccessible.
    pub fn check_presence(&self, key: FileKey) -> Result<(), ServerError> {
        match self.get_entry(key).and_then(|entry| entry.pages) {
            Some(pages) => self.read_pages(&pages, 0..pages.get_length().min(1)).map(drop),
            None => self.open_file(key, false).map(drop),
        }
    }

    /// Reads and checks `range`, which must be within `pages`.
    pub fn read_pages(
        &self,
        pages: &PagedFragment,
        range: Range<u64>,
    ) -> Result<Bytes, ServerError> {
        self.page_file.read_fragment(pages, range).map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => ServerError::Corrupt { reason: error.to_string() },
            _ => convert_io_error(error),
        })
    }

    /// Returns `range` of the fragment `key` if it is in the page file, intact and in memory.
    pub fn read_cached_pages(&self, key: FileKey, range: Range<u64>) -> Option<Bytes> {
        let pages = self.get_entry(key)?.pages.filter(|pages| range.end <= pages.get_length())?;
        self.page_file.read_cached_fragment(&pages, range)
    }

    /// Stores `fragments` in the page file with one fsync. Returns for each whether it had room.
    pub fn write_pages(
        &self,
        fragments: Vec<(NewFile, Bytes)>,
    ) -> Result<Vec<Result<bool, ServerError>>, ServerError> {
        self.check_space(
            fragments.iter().map(|(_, data)| data.len() as u64).sum(),
            DiskReserve::Upload,
        )?;
        let (mut writer, mut allocated) = (self.page_file.lock_writer(), Vec::new());
        let guard = self.naming_lock.lock();
        let results = Vec::from_iter(fragments.into_iter().map(|(file, data)| {
            if self.get_entry(file.key).is_some() {
                return Err(create_exists_error(file.key));
            }
            let Some(pages) = writer.allocate_fragment((file.key, file.session), data.len()) else {
                return Ok(false);
            };
            // After a failed write the entry remains, so that garbage collection erases its pages.
            let entry = create_paged_entry(pages);
            allocated.extend(entry.pages.clone().map(|pages| (pages, data)));
            self.record_new_entry(file.key, entry);
            Ok(true)
        }));
        drop(guard);
        if !allocated.is_empty() {
            writer.write_fragments(&allocated).map_err(convert_io_error)?;
        }
        Ok(results)
    }

    /// Creates an empty file that will grow to `disk_bytes`. Returns `None` if the key exists.
    pub fn create_file(
        &self,
        file: &NewFile,
        disk_bytes: u64,
        is_partial: bool,
    ) -> Result<Option<File>, ServerError> {
        let _guard = self.naming_lock.lock();
        if self.get_entry(file.key).is_some() {
            return Ok(None);
        }
        self.check_space(disk_bytes, DiskReserve::Compaction)?;
        let entry = create_entry(file.key, file.session, disk_bytes, is_partial);
        let handle = File::create_new(self.get_path(file.key, &entry));
        self.has_failed_creation.store(handle.is_err(), Ordering::Relaxed);
        let handle = handle.map_err(convert_io_error)?;
        self.record_new_entry(file.key, entry);
        Ok(Some(handle))
    }

    /// Makes the file of `key`, which `previous` must protect, a complete file under `session`.
    pub fn rename_file(
        &self,
        key: FileKey,
        previous: SessionId,
        session: SessionId,
    ) -> Result<(), ServerError> {
        let _guard = self.naming_lock.lock();
        let entry = self.get_entry(key).filter(|entry| entry.session == previous);
        let entry = entry.ok_or(ServerError::NotFound)?;
        let previous_path = self.get_path(key, &entry);
        let entry = FileEntry { session, is_partial: false, ..entry };
        fs::rename(previous_path, self.get_path(key, &entry)).map_err(convert_io_error)?;
        self.record_entry(key, entry);
        Ok(())
    }

    /// Durably deletes each of `files`, unless another session now protects it. A file that cannot be
    /// deleted stops no other, and the call fails only if it has deleted none.
    pub fn delete_files(&self, mut files: Vec<(FileKey, SessionId)>) -> Result<(), ServerError> {
        let get_pages = |&(key, session): &(FileKey, SessionId)| {
            self.get_entry(key)?.pages.filter(|pages| pages.session == session)
        };
        let mut paged = Vec::from_iter(files.extract_if(.., |file| get_pages(file).is_some()));
        // Adjacent pages then share a write.
        paged.sort_by_cached_key(|file| get_pages(file).map(|pages| pages.get_first_page()));
        let (mut is_any_deleted, mut last_error) = (false, None);
        let mut record_result = |group: &[(FileKey, SessionId)],
                                 result: Result<(), ServerError>| {
            let Err(error) = result else { return is_any_deleted = true };
            let mut undeletable_keys = self.undeletable_keys.lock();
            if undeletable_keys.is_empty() {
                tracing::warn!(key = %group[0].0, %error, "cannot delete a stored file");
            }
            undeletable_keys.extend(group.iter().map(|&(key, _)| key));
            last_error = Some(error);
        };
        for group in paged.chunks(MAX_ERASED_FRAGMENTS) {
            let mut writer = self.page_file.lock_writer();
            // Another gateway may have ordered the same deletions.
            let fragments = Vec::from_iter(group.iter().filter_map(get_pages));
            if fragments.is_empty() {
                continue;
            }
            let result = writer.erase_fragments(&fragments).map_err(convert_io_error);
            if result.is_ok() {
                fragments.iter().for_each(|pages| self.remove_entry(pages.key));
                writer.remove_empty_file();
            }
            record_result(group, result);
        }
        for file @ (key, session) in files {
            record_result(&[file], self.delete_file(key, session));
        }
        self.sync_names()?;
        last_error.filter(|_| !is_any_deleted).map_or(Ok(()), Err)
    }

    /// Deletes the file that has the name of `key`, unless a session other than `session` now protects it.
    pub fn delete_file(&self, key: FileKey, session: SessionId) -> Result<(), ServerError> {
        let guard = self.naming_lock.lock();
        let entry = self.get_entry(key);
        let Some(entry) = entry.filter(|entry| entry.session == session && entry.pages.is_none())
        else {
            return Ok(());
        };
        let path = self.get_path(key, &entry);
        // Freeing the blocks of a large file is slow. An open handle defers it past the lock.
        let handle = match unlink_file(&path).map_err(convert_io_error) {
            Err(ServerError::NotFound) => None,
            result => result?,
        };
        self.remove_entry(key);
        drop(guard);
        handle.into_iter().for_each(release_file);
        Ok(())
    }

    /// Makes the content of `file`, and its name, durable.
    pub fn sync_file(&self, file: &File) -> Result<(), ServerError> {
        file.sync_data().map_err(convert_io_error)?;
        self.sync_names()
    }

    /// Makes all creations, renames and deletions durable.
    pub fn sync_names(&self) -> Result<(), ServerError> {
        File::open(&self.path).and_then(|handle| handle.sync_all()).map_err(convert_io_error)
    }

    fn record_new_entry(&self, key: FileKey, entry: FileEntry) {
        self.total_bytes.fetch_add(entry.disk_bytes, Ordering::Relaxed);
        self.record_entry(key, entry);
    }

    fn remove_entry(&self, key: FileKey) {
        let disk_bytes = self.entries.write().remove(&key).map_or(0, |entry| entry.disk_bytes);
        self.total_bytes.fetch_sub(disk_bytes, Ordering::Relaxed);
        self.undeletable_keys.lock().remove(&key);
    }

    fn record_entry(&self, key: FileKey, entry: FileEntry) {
        self.entries.write().insert(key, entry);
        self.new_keys.lock().push(key);
    }

    fn get_path(&self, key: FileKey, entry: &FileEntry) -> PathBuf {
        let (id, kind) = match key.id {
            FileId::Object(object) => (object.to_string(), "fragment"),
            FileId::Segment(segment) => (segment.to_string(), "segment"),
        };
        let extension = if entry.is_partial { PARTIAL_EXTENSION } else { kind };
        self.path.join(format!("{id}-{}-{}.{extension}", key.generation, entry.session.0))
    }
}

fn create_entry(key: FileKey, session: SessionId, disk_bytes: u64, is_partial: bool) -> FileEntry {
    let segment = matches!(key.id, FileId::Segment(_)).then(Arc::default);
    FileEntry { session, disk_bytes, is_partial, segment, pages: None }
}

fn create_paged_entry(pages: PagedFragment) -> FileEntry {
    let entry = create_entry(pages.key, pages.session, pages.get_disk_bytes(), false);
    FileEntry { pages: Some(Arc::new(pages)), ..entry }
}

/// Returns the refusal of a second write of `key`.
pub fn create_exists_error(key: FileKey) -> ServerError {
    ServerError::InvalidRequest { reason: format!("the {key} exists") }
}

fn parse_name(name: &str) -> Option<(FileKey, SessionId)> {
    let [id, generation, session, kind] = name.split(['-', '.']).collect::<Vec<_>>()[..] else {
        return None;
    };
    let id = match kind {
        "fragment" => FileId::Object(id.parse().ok()?),
        "segment" => FileId::Segment(id.parse().ok()?),
        _ => return None,
    };
    Some((FileKey { id, generation: generation.parse().ok()? }, SessionId(session.parse().ok()?)))
}

/// Classifies an I/O error. Only `NotFound` and `Corrupt` make a server give up a file.
pub fn convert_io_error(error: io::Error) -> ServerError {
    use io::ErrorKind::{FileTooLarge, NotFound, QuotaExceeded, StorageFull, UnexpectedEof};
    match error.kind() {
        NotFound => ServerError::NotFound,
        StorageFull | QuotaExceeded | FileTooLarge => ServerError::DiskFull,
        kind if kind == UnexpectedEof || is_media_error(&error) => {
            ServerError::Corrupt { reason: error.to_string() }
        }
        _ => ServerError::Internal { reason: error.to_string() },
    }
}
