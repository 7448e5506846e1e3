//! Crashes, damage and deletion in the page file.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rand::prelude::*;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::{FileKey, NewFile};
use sealdex_protocol::{ObjectId, ServerId, SessionId};

use super::directory::Directory;
use super::fragment_file;
use super::page::{MAX_FRAGMENT_PAGES, PAGE_BYTES, PAYLOAD_BYTES, decode_page, insert_checksum};

const SECTOR_BYTES: usize = 512;
const CRASH_COUNT: usize = 40;

type Fragment = (NewFile, Bytes);

struct Store {
    root: tempfile::TempDir,
    directory: Directory,
}

impl Store {
    /// Opens a directory whose page file has `image`, or no page file if that is empty.
    fn open(image: &[u8]) -> Self {
        let root = tempfile::tempdir().unwrap();
        if !image.is_empty() {
            fs::write(get_page_path(root.path()), image).unwrap();
        }
        Self { directory: Directory::open(root.path().into()).unwrap(), root }
    }

    fn read_image(&self) -> Vec<u8> {
        fs::read(get_page_path(self.root.path())).unwrap_or_default()
    }

    fn write_fragments(&self, fragments: &[Fragment]) {
        let results = self.directory.write_pages(fragments.to_vec()).unwrap();
        assert_eq!(results, vec![Ok(true); fragments.len()]);
    }

    fn delete_fragments(&self, fragments: &[Fragment]) {
        let files = fragments.iter().map(|(file, _)| (file.key, file.session));
        self.directory.delete_files(files.collect()).unwrap();
    }

    fn read_fragment(&self, (file, _): &Fragment) -> Result<Bytes, ServerError> {
        fragment_file::read(&self.directory, file.key, 0..file.length)
    }

    fn assert_readable(&self, fragments: &[Fragment]) {
        for fragment in fragments {
            assert_eq!(self.read_fragment(fragment).as_ref(), Ok(&fragment.1));
            let session = self.directory.get_entry(fragment.0.key).unwrap().session;
            assert_eq!(session, fragment.0.session);
        }
    }

    /// Deletes what a gateway would if the catalog listed only `fragments`.
    fn collect_garbage(&self, fragments: &[Fragment]) {
        let mut keys = self.directory.list_keys(None, usize::MAX);
        keys.retain(|&key| fragments.iter().all(|(file, _)| file.key != key));
        let add_session = |key| (key, self.directory.get_entry(key).unwrap().session);
        self.directory.delete_files(keys.into_iter().map(add_session).collect()).unwrap();
    }

    fn assert_only_pages_of(&self, fragments: &[Fragment]) {
        for (page_number, page) in (0..).zip(self.read_image().chunks(PAGE_BYTES)) {
            if page.iter().any(|&byte| byte != 0) {
                let (header, _) = decode_page(page_number, page.try_into().unwrap()).unwrap();
                assert!(fragments.iter().any(|(file, _)| file.key == header.key), "{header:?}");
            }
        }
    }
}

fn get_page_path(root: &Path) -> PathBuf {
    root.join("uploads.pages")
}

fn create_fragment(rng: &mut StdRng, length: usize) -> Fragment {
    let file = NewFile {
        key: FileKey::for_fragment(ObjectId(rng.random()), rng.random()),
        length: length as u64,
        session: SessionId(rng.random()),
        server: ServerId::default(),
        is_repair: false,
    };
    (file, (0..length).map(|_| rng.random::<u8>()).collect())
}

fn create_fragments(rng: &mut StdRng) -> Vec<Fragment> {
    let lengths = [64, PAYLOAD_BYTES, PAYLOAD_BYTES + 1, 3 * PAYLOAD_BYTES];
    lengths.map(|length| create_fragment(rng, length)).into()
}

/// Returns what a power loss can leave of the change from `before` to `after`: any subset of its
/// sectors or pages, and any length between the two.
fn create_crash_image(rng: &mut StdRng, before: &[u8], after: &[u8]) -> Vec<u8> {
    let mut image = before.to_vec();
    image.resize(after.len(), 0);
    let (unit_bytes, probability) =
        (*[SECTOR_BYTES, PAGE_BYTES].choose(rng).unwrap(), rng.random());
    for (old, new) in image.chunks_mut(unit_bytes).zip(after.chunks(unit_bytes)) {
        if rng.random_bool(probability) {
            old.copy_from_slice(new);
        }
    }
    image.truncate(rng.random_range(before.len()..=after.len()));
    image
}

#[test]
fn power_loss_keeps_acknowledged_fragments_and_leaves_only_collectable_garbage() {
    let (rng, store) = (&mut StdRng::seed_from_u64(1), Store::open(&[]));
    let mut kept = create_fragments(rng);
    store.write_fragments(&kept);
    // The writes append, reuse pages, and do both.
    for step in 0..CRASH_COUNT {
        let before = store.read_image();
        let is_write = step % 2 == 0;
        kept.shuffle(rng);
        let changed = if is_write { create_fragments(rng) } else { kept.split_off(kept.len() - 3) };
        match is_write {
            true => store.write_fragments(&changed),
            false => store.delete_fragments(&changed),
        }
        let restarted = Store::open(&create_crash_image(rng, &before, &store.read_image()));
        restarted.assert_readable(&kept);
        for fragment in &changed {
            assert!(restarted.read_fragment(fragment).ok().is_none_or(|data| data == fragment.1));
        }
        let later = [kept.clone(), create_fragments(rng)].concat();
        restarted.write_fragments(&later[kept.len()..]);
        restarted.collect_garbage(&later);
        restarted.assert_only_pages_of(&later);
        restarted.assert_readable(&later);
        if is_write {
            kept.extend(changed);
        }
    }
}

#[test]
fn deletion_erases_pages_for_reuse_and_the_last_one_removes_the_file() {
    let (rng, store) = (&mut StdRng::seed_from_u64(2), Store::open(&[]));
    let [deleted, kept, later] = [(); 3].map(|()| create_fragments(rng));
    store.write_fragments(&[deleted.clone(), kept.clone()].concat());
    let length = store.read_image().len();
    store.directory.delete_files(vec![(kept[0].0.key, SessionId(1))]).unwrap();
    store.delete_fragments(&[deleted.clone(), deleted.clone()].concat());
    store.assert_only_pages_of(&kept);
    store.write_fragments(&later);
    store.delete_fragments(&deleted);
    assert_eq!(store.read_image().len(), length);
    assert_eq!(store.directory.get_total_bytes(), length as u64);
    store.assert_readable(&[kept, later].concat());
    store.collect_garbage(&[]);
    assert_eq!(fs::read_dir(&store.root).unwrap().count(), 0);
    assert_eq!(store.directory.get_total_bytes(), 0);
}

#[test]
fn ranges_are_readable_and_no_fragment_is_overwritten() {
    let (rng, store) = (&mut StdRng::seed_from_u64(3), Store::open(&[]));
    let max_bytes = MAX_FRAGMENT_PAGES * PAYLOAD_BYTES;
    let [(file, data), oversized] = [0, 1].map(|excess| create_fragment(rng, max_bytes + excess));
    let writes = vec![(file, data.clone()), (file, "other".into()), oversized];
    let results = store.directory.write_pages(writes).unwrap();
    assert!(matches!(results[..], [Ok(true), Err(ServerError::InvalidRequest { .. }), Ok(false)]));
    fragment_file::write(&store.directory, &file, b"other", usize::MAX).unwrap_err();
    let (page, end) = (PAYLOAD_BYTES as u64, file.length);
    for range in [0..0, 5..5, 0..1, page - 1..page + 1, page..2 * page, 9000..end, end..end] {
        let expected = data.slice(range.start as usize..range.end as usize);
        let cached = store.directory.read_cached_pages(file.key, range.clone());
        assert!(cached.is_none_or(|cached| cached == expected));
        assert_eq!(fragment_file::read(&store.directory, file.key, range), Ok(expected));
    }
    assert_eq!(store.directory.read_cached_pages(file.key, 0..end + 1), None);
    let result = fragment_file::read(&store.directory, file.key, 0..end + 1);
    assert!(matches!(result, Err(ServerError::InvalidRequest { .. })));
}

#[test]
fn damaged_or_misplaced_page_fails_only_its_own_fragment() {
    let (rng, store) = (&mut StdRng::seed_from_u64(4), Store::open(&[]));
    let fragments = [create_fragment(rng, 2 * PAYLOAD_BYTES), create_fragment(rng, 64)];
    store.write_fragments(&fragments);
    let (image, key) = (store.read_image(), fragments[0].0.key);
    let assert_damage = |store: &Store| {
        let result = fragment_file::verify(&store.directory, key);
        assert!(matches!(result, Err(ServerError::Corrupt { .. })), "{result:?}");
        assert_eq!(store.directory.read_cached_pages(key, 0..fragments[0].0.length), None);
        store.assert_readable(&fragments[1..]);
    };
    let mut damaged = image.clone();
    for offset in (0..64).chain([PAGE_BYTES - 1, PAGE_BYTES, 2 * PAGE_BYTES - 1]) {
        damaged[offset] ^= 1;
        fs::write(get_page_path(store.root.path()), &damaged).unwrap();
        assert_damage(&store);
        damaged[offset] ^= 1;
    }
    damaged.copy_within(2 * PAGE_BYTES.., 0);
    assert_damage(&Store::open(&damaged));
}

#[test]
fn write_after_the_deletion_of_the_file_is_durable_and_the_loss_is_detected() {
    let (rng, store) = (&mut StdRng::seed_from_u64(5), Store::open(&[]));
    let [lost, later] = [(); 2].map(|()| create_fragments(rng));
    store.write_fragments(&lost);
    store.directory.check_presence(lost[0].0.key).unwrap();
    fs::remove_file(get_page_path(store.root.path())).unwrap();
    store.write_fragments(&later);
    assert!(lost.iter().all(|(file, _)| store.directory.check_presence(file.key).is_err()));
    Store::open(&store.read_image()).assert_readable(&later);
}

#[cfg(target_os = "linux")]
#[test]
fn write_and_deletion_fail_if_only_their_fsync_fails() {
    let (rng, store) = (&mut StdRng::seed_from_u64(6), Store::open(&[]));
    // This device accepts every write and no fsync.
    std::os::unix::fs::symlink("/dev/null", get_page_path(store.root.path())).unwrap();
    let (file, data) = create_fragment(rng, 64);
    store.directory.write_pages(vec![(file, data)]).unwrap_err();
    store.directory.delete_files(vec![(file.key, file.session)]).unwrap_err();
    assert!(store.directory.get_entry(file.key).is_some());
}

#[test]
fn later_page_version_is_refused_by_name() {
    let store = Store::open(&[]);
    store.write_fragments(&[create_fragment(&mut StdRng::seed_from_u64(7), 64)]);
    let mut page: [u8; PAGE_BYTES] = store.read_image().try_into().unwrap();
    page[4] = 2;
    insert_checksum(0, &mut page);
    fs::write(get_page_path(store.root.path()), page).unwrap();
    let error = Directory::open(store.root.path().into()).err().unwrap();
    assert!(error.to_string().contains("uploads.pages: page version 2"), "{error}");
}

#[test]
fn fuzz_page_decoder() {
    let store = Store::open(&[]);
    store.write_fragments(&[create_fragment(&mut StdRng::seed_from_u64(8), 64)]);
    sealdex_fuzz::fuzz_decoder(&[store.read_image()[..64].to_vec()], |bytes| {
        let mut page = [0; PAGE_BYTES];
        page.iter_mut().zip(bytes).for_each(|(target, byte)| *target = *byte);
        insert_checksum(0, &mut page);
        _ = decode_page(0, &page);
    });
}
