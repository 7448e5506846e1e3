//! The file in which a gateway keeps its head: the latest point of the log that it has seen.
//!
//! It also keeps the latest head that another gateway has sent.
//!
//! The file is evidence against a rollback, never required state. It has two slots, which are
//! overwritten in turn, so a torn write leaves the previous head and a full disk stops no write.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use sealdex_protocol::recovery::HeadReport;
use sealdex_protocol::{ClusterId, KeyFingerprint, codec};
use sealdex_transport::panics::run_supervised;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::heads::GatewayHead;
use crate::{Error, Result};

/// The slots of version 1 end before `received`, and those of version 2 after it.
const VERSION: u8 = 3;
/// An acknowledgment waits for this many failed writes. Later ones are [`WRITE_DELAY`] apart.
const WRITE_ATTEMPT_COUNT: usize = 3;
/// One block of the file system, so that a write to one slot cannot damage the other.
const SLOT_BYTES: usize = 4096;
/// How long a change may stay in memory if no acknowledgment waits for it.
const WRITE_DELAY: Duration = Duration::from_millis(100);

/// A head and the thread that writes it. The default keeps it in memory only.
#[derive(Default)]
pub struct HeadFile {
    shared: Arc<Shared>,
    /// The last `change_count` whose write has ended, and whether that write succeeded.
    written_count: Option<watch::Receiver<(u64, bool)>>,
    /// Cancelled when a later generation has voided the head. The file then stays empty.
    discarded: CancellationToken,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    has_work: Condvar,
}

#[derive(Default)]
struct State {
    head: GatewayHead,
    received: Option<(KeyFingerprint, GatewayHead)>,
    /// Whether `head` covers every update that the holder of the certificate has acknowledged.
    is_witness: bool,
    /// The key of that certificate. Earlier versions of the file do not name it.
    owner: Option<KeyFingerprint>,
    /// See [`HeadReport::generation`].
    generation: u64,
    /// Increases with each change of the fields above, across restarts.
    change_count: u64,
    /// The highest `change_count` that a caller waits for.
    required_count: u64,
    is_dirty: bool,
    is_closed: bool,
}

#[derive(Serialize, Deserialize)]
struct Slot {
    version: u8,
    cluster_id: ClusterId,
    change_count: u64,
    head: GatewayHead,
    received: Option<(KeyFingerprint, GatewayHead)>,
    is_witness: bool,
    owner: Option<KeyFingerprint>,
    generation: u64,
}

impl HeadFile {
    /// Loads the head at `path`. A file that is missing, damaged or of another cluster has none.
    /// Fails if a file exists and cannot be read, or has a later format version.
    pub fn open(path: PathBuf, cluster_id: ClusterId) -> Result<Self> {
        use io::ErrorKind::{IsADirectory, NotADirectory, NotFound};
        let bytes = match fs::read(&path) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory | IsADirectory) => {
                Vec::new()
            }
            result => result.map_err(|error| Error::Unavailable {
                reason: format!(
                    "cannot read {}: {error}. Delete it to start without this evidence of a rollback",
                    path.display()
                ),
            })?,
        };
        let payloads = Vec::from_iter(bytes.chunks(SLOT_BYTES).take(2).map(verify_checksum));
        if let Some(&version) = payloads.iter().flat_map(|&payload| payload?.first()).max()
            && version > VERSION
        {
            return Err(Error::UnsupportedFormat { name: "head file", version });
        }
        let slots = payloads.into_iter().enumerate().filter_map(|(index, payload)| {
            let slot = decode_slot(payload?).filter(|slot| slot.cluster_id == cluster_id)?;
            Some((index, slot))
        });
        let slots = Vec::from_iter(slots);
        // A damaged slot may have had a later head.
        let is_damaged = slots.len() < 2;
        let shared = Arc::new(Shared::default());
        let mut next_index = 0;
        if let Some((index, slot)) =
            slots.into_iter().rev().max_by_key(|(_, slot)| slot.change_count)
        {
            let Slot { head, received, owner, generation, .. } = slot;
            let is_witness = slot.is_witness && !is_damaged;
            // The slot that replaces the damaged one must take precedence.
            let change_count = slot.change_count + u64::from(is_damaged);
            *shared.state.lock() = State {
                head,
                received,
                is_witness,
                owner,
                generation,
                change_count,
                ..State::default()
            };
            next_index = 1 - index;
        }
        if is_damaged && !bytes.is_empty() {
            tracing::warn!(path = %path.display(), "the head file is damaged or of another cluster");
        }
        // Starting at 0 makes the first flush write: the loaded slot may be in the page cache only.
        let (sender, receiver) = watch::channel((0, false));
        let writer = Writer { path, cluster_id, next_index, written_count: sender };
        let thread_shared = shared.clone();
        std::thread::spawn(move || run_supervised(|| writer.write_changes(&thread_shared)));
        Ok(Self { shared, written_count: Some(receiver), discarded: CancellationToken::new() })
    }

    /// Names the gateway that uses the file. Another gateway's head does not cover what this one
    /// has acknowledged.
    pub fn set_owner(&self, key: KeyFingerprint) {
        let mut state = self.shared.state.lock();
        if state.owner.replace(key).is_some_and(|previous| previous != key) {
            state.is_witness = false;
            self.record_change(&mut state);
        }
    }

    /// Returns the head in memory, which may not be durable yet.
    pub fn get_head(&self) -> GatewayHead {
        self.shared.state.lock().head
    }

    /// Returns the latest head that another gateway has sent while the replica lacked it.
    pub(crate) fn get_received_head(&self) -> Option<(KeyFingerprint, GatewayHead)> {
        self.shared.state.lock().received
    }

    /// Returns the head with its generation.
    pub(crate) fn get_current_head(&self) -> (GatewayHead, u64) {
        let state = self.shared.state.lock();
        (state.head, state.generation)
    }

    /// Returns a report of the highest entry that the holder of `key` knows to be committed.
    pub(crate) fn create_report(&self, key: KeyFingerprint) -> HeadReport {
        let State { head, received, is_witness, generation, .. } = *self.shared.state.lock();
        let entry = received.map_or(head.entry, |(_, received)| received.entry.max(head.entry));
        HeadReport {
            entry,
            generation,
            witness: is_witness.then_some(key),
            ..HeadReport::default()
        }
    }

    pub(crate) fn is_witness(&self) -> bool {
        self.shared.state.lock().is_witness
    }

    /// Requires that a barrier has finished, and that the replica lists this gateway as a witness.
    pub(crate) fn mark_as_witness(&self) {
        let mut state = self.shared.state.lock();
        if !state.is_witness && self.written_count.is_some() && !self.discarded.is_cancelled() {
            state.is_witness = true;
            self.record_change(&mut state);
        }
    }

    pub(crate) fn get_generation(&self) -> u64 {
        self.shared.state.lock().generation
    }

    /// Discards the heads if `generation` is later than theirs.
    pub(crate) fn adopt_generation(&self, generation: u64) {
        let mut state = self.shared.state.lock();
        if generation > state.generation {
            if state.head.adoption.is_some() || state.received.is_some() {
                tracing::warn!("an admin has accepted a loss of updates; discarding the head");
                self.discarded.cancel();
                (state.head, state.received) = (GatewayHead::default(), None);
            }
            (state.generation, state.is_witness) = (generation, false);
            self.record_change(&mut state);
        }
    }

    /// Returns once the head is discarded and that is written. The file is then closed.
    pub(crate) async fn wait_for_discard(&self) {
        self.discarded.cancelled().await;
        self.flush().await;
        self.close();
    }

    fn close(&self) {
        self.shared.state.lock().is_closed = true;
        self.shared.has_work.notify_one();
    }

    /// Keeps the `head` of gateway `sender`, unless a later one was received.
    pub(crate) fn record_received_head(&self, sender: KeyFingerprint, head: GatewayHead) {
        let get_order = |head: GatewayHead| (head.entry, head.seen.index);
        let mut state = self.shared.state.lock();
        if !self.discarded.is_cancelled()
            && state.received.is_none_or(|(_, known)| get_order(known) < get_order(head))
        {
            state.received = Some((sender, head));
            self.record_change(&mut state);
        }
    }

    /// Changes the head. The write starts within [`WRITE_DELAY`].
    #[doc(hidden)]
    pub fn update_head(&self, update: impl FnOnce(&mut GatewayHead)) {
        let mut state = self.shared.state.lock();
        let previous = state.head;
        if !self.discarded.is_cancelled() {
            update(&mut state.head);
        }
        if state.head != previous {
            self.record_change(&mut state);
        }
    }

    fn record_change(&self, state: &mut State) {
        state.change_count += 1;
        if !std::mem::replace(&mut state.is_dirty, true) {
            self.shared.has_work.notify_one();
        }
    }

    /// Returns whether the head is durable, once its write has ended. Concurrent callers share an fsync.
    #[doc(hidden)]
    pub async fn flush(&self) -> bool {
        let Some(mut written_count) = self.written_count.clone() else { return false };
        let required_count = {
            let mut state = self.shared.state.lock();
            state.required_count = state.change_count;
            state.required_count
        };
        self.shared.has_work.notify_one();
        let written = written_count.wait_for(|&(count, _)| count >= required_count).await;
        written.is_ok_and(|written| written.1)
    }
}

impl Drop for HeadFile {
    fn drop(&mut self) {
        self.close();
    }
}

struct Writer {
    path: PathBuf,
    cluster_id: ClusterId,
    /// The slot that does not hold the latest durable head.
    next_index: usize,
    written_count: watch::Sender<(u64, bool)>,
}

impl Writer {
    fn write_changes(mut self, shared: &Shared) {
        let mut has_failed = false;
        while let Some(slot) = self.wait_for_change(shared) {
            let write = || write_slot(&self.path, self.next_index, &slot);
            let result =
                (1..WRITE_ATTEMPT_COUNT).fold(write(), |last, _| last.or_else(|_| write()));
            match &result {
                Ok(()) => self.next_index = 1 - self.next_index,
                Err(_) if has_failed => {}
                Err(error) => tracing::error!(
                    path = %self.path.display(), %error,
                    "cannot write the head file; updates now wait for all servers or another gateway"
                ),
            }
            has_failed = result.is_err();
            shared.state.lock().is_dirty |= has_failed;
            self.written_count.send_replace((slot.change_count, !has_failed));
        }
    }

    /// Returns the next slot to write, or `None` once the file is closed.
    fn wait_for_change(&self, Shared { state, has_work }: &Shared) -> Option<Slot> {
        let (written_count, _) = *self.written_count.borrow();
        let may_wait =
            |state: &mut State| !state.is_closed && state.required_count <= written_count;
        let mut state = state.lock();
        has_work.wait_while(&mut state, |state| !state.is_dirty && may_wait(state));
        has_work.wait_while_for(&mut state, may_wait, WRITE_DELAY);
        state.is_dirty = false;
        let State {
            head, received, is_witness, owner, generation, change_count, is_closed, ..
        } = *state;
        let cluster_id = self.cluster_id;
        (!is_closed).then_some(Slot {
            version: VERSION,
            cluster_id,
            change_count,
            head,
            received,
            is_witness,
            owner,
            generation,
        })
    }
}

/// Returns the payload of an intact slot. In every format, its first byte is the version.
fn verify_checksum(bytes: &[u8]) -> Option<&[u8]> {
    let (checksum, payload): ([u8; blake3::OUT_LEN], &[u8]) = codec::decode(bytes).ok()?;
    (blake3::hash(payload) == checksum).then_some(payload)
}

fn decode_slot(payload: &[u8]) -> Option<Slot> {
    let mut rest = payload;
    let (version, cluster_id, change_count, head): (_, _, _, GatewayHead) =
        codec::decode_next(&mut rest).ok()?;
    // Earlier releases stored the head before each acknowledgment too.
    let has_state = head.adoption.is_some();
    let (received, is_witness, owner, generation) = match version {
        VERSION => codec::decode(rest).ok()?,
        2 => (codec::decode(rest).ok()?, has_state, None, 0),
        1 => (None, has_state, None, 0),
        _ => return None,
    };
    Some(Slot { version, cluster_id, change_count, head, received, is_witness, owner, generation })
}

/// Opens `path` each time, so that a file that was deleted is created again.
fn write_slot(path: &Path, index: usize, slot: &Slot) -> io::Result<()> {
    let directory = path.with_file_name("");
    let payload = codec::encode(slot);
    let bytes = codec::encode(&(blake3::hash(&payload).as_bytes(), &payload));
    let file = match File::options().write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
            let file = File::create(path)?;
            File::open(directory.join("."))?.sync_all()?;
            file.write_all_at(&[0; 2 * SLOT_BYTES], 0)?;
            // An empty slot would count as damaged.
            file.write_all_at(&bytes, ((1 - index) * SLOT_BYTES) as u64)?;
            file
        }
        result => result?,
    };
    file.write_all_at(&bytes, (index * SLOT_BYTES) as u64)?;
    file.sync_data()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER_ID: ClusterId = ClusterId([1; 16]);

    #[tokio::test]
    async fn torn_write_leaves_the_previous_head() {
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("data/head");
        let read_index =
            |cluster_id| HeadFile::open(path.clone(), cluster_id).unwrap().get_head().seen.index;
        for index in 1..=3 {
            let file = HeadFile::open(path.clone(), CLUSTER_ID).unwrap();
            file.update_head(|head| head.seen.index = index);
            file.flush().await;
            assert_eq!(read_index(CLUSTER_ID), index);
        }
        assert_eq!(read_index(ClusterId([2; 16])), 0);

        let mut bytes = fs::read(&path).unwrap();
        for (slot_index, expected) in [(0, 2), (1, 0)] {
            bytes[slot_index * SLOT_BYTES + 51] ^= 1;
            fs::write(&path, &bytes).unwrap();
            assert_eq!(read_index(CLUSTER_ID), expected);
        }
    }

    #[tokio::test]
    async fn damaged_or_foreign_file_keeps_its_head_and_makes_no_witness() {
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("head");
        let (own_key, other_key) = (KeyFingerprint([1; 16]), KeyFingerprint([2; 16]));
        let open_file = |key| {
            let file = HeadFile::open(path.clone(), CLUSTER_ID).unwrap();
            file.set_owner(key);
            file
        };
        let file = open_file(own_key);
        file.update_head(|head| head.entry.index = 7);
        file.mark_as_witness();
        assert!(file.flush().await);
        assert!(open_file(own_key).is_witness());

        let intact = fs::read(&path).unwrap();
        let mut cases = vec![(other_key, intact.clone()), (own_key, intact[..SLOT_BYTES].to_vec())];
        for slot_index in 0..2 {
            let mut damaged = intact.clone();
            damaged[slot_index * SLOT_BYTES + 51] ^= 1;
            cases.push((own_key, damaged));
        }
        for (key, bytes) in cases {
            fs::write(&path, bytes).unwrap();
            // The second start follows a write that has repaired the file.
            for _ in 0..2 {
                let file = open_file(key);
                let report = file.create_report(key);
                assert_eq!((report.entry.index, report.witness), (7, None));
                assert!(file.flush().await);
            }
        }
    }

    #[tokio::test]
    async fn later_version_in_either_slot_is_refused_by_name() {
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("head");
        let file = HeadFile::open(path.clone(), CLUSTER_ID).unwrap();
        file.update_head(|head| head.seen.index = 7);
        assert!(file.flush().await);
        let current = fs::read(&path).unwrap();
        // Only the version's position is known in a later layout.
        let payload = vec![VERSION + 1];
        let slot = codec::encode(&(blake3::hash(&payload).as_bytes(), &payload));
        for offset in [0, SLOT_BYTES] {
            let mut bytes = current.clone();
            bytes[offset..][..slot.len()].copy_from_slice(&slot);
            fs::write(&path, &bytes).unwrap();
            let error = HeadFile::open(path.clone(), CLUSTER_ID).err().expect("expected a refusal");
            let expected = format!("the head file has format version {}", VERSION + 1);
            assert!(error.to_string().starts_with(&expected), "{error}");

            // With a wrong checksum, the version means nothing.
            bytes[offset] ^= 1;
            fs::write(&path, &bytes).unwrap();
            assert_eq!(HeadFile::open(path.clone(), CLUSTER_ID).unwrap().get_head().seen.index, 7);
        }
    }

    #[test]
    fn unreadable_file_is_an_error() {
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("head");
        std::os::unix::fs::symlink(&path, &path).unwrap();
        assert!(matches!(HeadFile::open(path, CLUSTER_ID), Err(Error::Unavailable { .. })));
    }

    #[tokio::test]
    async fn failed_write_is_repeated_without_another_change() {
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("head");
        fs::create_dir(&path).unwrap();
        let file = HeadFile::open(path.clone(), CLUSTER_ID).unwrap();
        file.update_head(|head| head.seen.index = 7);
        file.flush().await;
        fs::remove_dir(&path).unwrap();
        let poll = async {
            while HeadFile::open(path.clone(), CLUSTER_ID).unwrap().get_head().seen.index != 7 {
                tokio::time::sleep(WRITE_DELAY).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), poll).await.unwrap();
    }

    #[test]
    fn slot_of_the_previous_version_keeps_its_head() {
        let head = GatewayHead::default();
        let payload = codec::encode(&(1u8, CLUSTER_ID, 9u64, head));
        let slot = decode_slot(&payload);
        assert!(slot.is_some_and(|slot| slot.head == head && slot.change_count == 9));
    }

    #[tokio::test]
    async fn unwritable_file_keeps_the_head_in_memory() {
        let directory = tempfile::TempDir::new().unwrap();
        let file = HeadFile::open(directory.path().into(), CLUSTER_ID).unwrap();
        file.update_head(|head| head.seen.index = 7);
        file.flush().await;
        assert_eq!(file.get_head().seen.index, 7);
    }
}
