//! All key derivation.
//!
//! Every key is BLAKE3, keyed with the master key, of the length-prefixed cluster ID, key epoch,
//! scope and purpose. The scope of an encryption key is a random segment ID, object ID or message
//! salt of 128 bits, which is never used for a second plaintext. A segment's keys derive in the
//! same way from a key of its run, so one run's segment is invalid in another.
//!
//! | Data | Protection |
//! |---|---|
//! | Updates, records, contents, ID tables, run descriptors, deletion deltas, summaries, resident indexes, a gateway's index cache, settings, backups | AES-256-GCM. Each message or object is padded to a multiple of 256 bytes and to one of eight sizes in each power of two |
//! | A content, inside the object of its pack | AES-256-GCM under a random key in its record, after compression and the same padding |
//! | Postings, columns, cross-tags, the dictionary | AES-128 masks, and 64-bit tags of which a reply carries the sum |
//! | Commands, their order, and the whole state | A 256-bit BLAKE3 chain, and keyed BLAKE3 tags on commands and checkpoints |

use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

/// The secret from which every other key derives. Servers never receive it.
#[derive(Clone, Debug)]
pub struct MasterKey {
    key: SecretKey,
    next: Option<SecretKey>,
}

impl MasterKey {
    /// Generates a key with the system's random number generator.
    pub fn generate() -> Self {
        Self::from_bytes(generate_random_bytes())
    }

    /// Wraps stored key material.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self { key: SecretKey(bytes), next: None }
    }

    /// Adds the key that a rotation switches to. A client uses whichever the cluster names, and
    /// needs both until the rotation has finished.
    pub fn with_next(self, next: Self) -> Self {
        Self { next: Some(next.key), ..self }
    }

    /// Returns this key, and then the next one if it has one.
    pub fn split_keys(&self) -> Vec<Self> {
        let keys = std::iter::once(&self.key).chain(&self.next);
        keys.map(|key| Self { key: key.clone(), next: None }).collect()
    }

    /// Exposes the key material, for storage in a key file.
    pub fn as_bytes(&self) -> &[u8; 32] {
        self.key.as_bytes()
    }
}

/// A 256-bit key that is wiped on drop and redacted in `Debug`.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct SecretKey([u8; 32]);

impl SecretKey {
    /// Exposes the key material.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    fn hash_to_128_bits(&self, input: &[u8]) -> [u8; 16] {
        *blake3::keyed_hash(&self.0, input).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey(redacted)")
    }
}

/// The one use of a derived key. The discriminants are part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Purpose {
    /// Hashes document IDs, which selects shards and orders pages.
    DocumentHash = 1,
    /// Hashes keywords to fixed-size digests.
    KeywordDigest = 2,
    /// Turns an idempotency key into a request ID.
    RequestId = 3,
    /// Fingerprints the operations that were sent with an idempotency key.
    RequestFingerprint = 4,
    /// Encrypts updates in the log.
    Update = 5,
    /// Encrypts objects.
    Object = 6,
    /// Encrypts run descriptors.
    RunDescriptor = 7,
    /// Encrypts deletion deltas.
    Deletions = 8,
    /// Encrypts cluster settings.
    Setting = 9,
    /// Authenticates paging cursors.
    Cursor = 10,
    /// Encrypts backups.
    Backup = 11,
    /// Derives the keys of a run's segments.
    Run = 12,
    /// Authenticates gateways' commands in the log.
    Command = 28,
    /// Is published in checkpoints, to identify the master key.
    KeyId = 29,
    /// Authenticates the heads that gateways exchange.
    HeadExchange = 30,
    /// Tags the hash of a segment's file. The scope is the segment's ID.
    SegmentTrailer = 31,
    /// Derives the tokens of a segment's posting lists and columns.
    ListToken = 32,
    /// Encrypts a segment's postings.
    Posting = 33,
    /// Permutes a segment's pairs into cross-tags.
    CrossTag = 34,
    /// Generates a segment's permutations and filler.
    SegmentRandomness = 38,
    /// Encrypts a segment's summary.
    Summary = 39,
    /// Authenticates a segment's lists, cross-tags, dictionary buckets and pages.
    ListTag = 43,
    /// Encrypts the buckets of a segment's cross-tags.
    CrossTagBucket = 44,
    /// Assigns x-terms to filter columns, in the same way in every segment.
    ColumnChoice = 45,
    /// Encrypts a segment's resident index.
    ResidentIndex = 46,
    /// Encrypts the tables and resident indexes that a gateway keeps on its disk.
    DiskCache = 47,
    /// Maps the names of a segment's text lists to their dictionary entries.
    TextName = 48,
    /// Encrypts a segment's text lists.
    TextBlock = 49,
    /// Derives the keys of request IDs, request fingerprints and cursors.
    RequestRoot = 50,
    /// Encrypts the [`LookupKeys`] for a later epoch.
    LookupKeys = 51,
    /// Encrypts the descriptions, progress and results of jobs, and the writes that seals record for them.
    Job = 60,
    /// Encrypts the calls between gateways.
    PeerMessage = 70,
    /// Encrypts audit records.
    AuditRecord = 71,
}

/// The keyed hash of a document ID. Only the trusted side sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocumentHash(pub u128);

/// The keyed hash of a normalized keyword. Only the trusted side sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeywordDigest(pub [u8; 16]);

impl KeywordDigest {
    /// Returns the digest as an integer, which compares and hashes faster.
    #[inline]
    pub fn to_integer(self) -> u128 {
        u128::from_le_bytes(self.0)
    }

    /// Returns a uniformly distributed index below `count`.
    #[inline]
    pub(crate) fn select_index(self, count: usize) -> usize {
        ((u64::from(self.to_integer() as u32) * count as u64) >> 32) as usize
    }
}

/// The keys that hash IDs, keywords and requests. They derive from a cluster's first master key and
/// outlast its rotations, because shards, cursors and retries depend on them. They encrypt nothing.
#[derive(Clone, Debug)]
pub struct LookupKeys {
    document_key: SecretKey,
    keyword_key: SecretKey,
    request_root: SecretKey,
}

impl LookupKeys {
    /// Derives a key of requests or cursors for `purpose` within `scope`.
    pub fn derive_request_key(&self, purpose: Purpose, scope: &[u8]) -> SecretKey {
        derive_key(&self.request_root, &[], 0, purpose, scope)
    }

    /// Hashes a document ID.
    pub fn hash_document_id(&self, id: &[u8]) -> DocumentHash {
        DocumentHash(u128::from_be_bytes(self.document_key.hash_to_128_bits(id)))
    }

    /// Hashes a normalized keyword.
    pub fn digest_keyword(&self, keyword: &[u8]) -> KeywordDigest {
        KeywordDigest(self.keyword_key.hash_to_128_bits(keyword))
    }

    pub(crate) fn to_bytes(&self) -> zeroize::Zeroizing<[[u8; 32]; 3]> {
        [self.document_key.0, self.keyword_key.0, self.request_root.0].into()
    }

    pub(crate) fn from_bytes(bytes: &[[u8; 32]; 3]) -> Self {
        let [document_key, keyword_key, request_root] = bytes.map(SecretKey);
        Self { document_key, keyword_key, request_root }
    }
}

/// The keys of one cluster in one epoch. Each rotation of the master key begins an epoch.
#[derive(Clone, Debug)]
pub struct Keys {
    master_key: SecretKey,
    cluster_id: [u8; 16],
    epoch: u32,
    column_key: SecretKey,
    lookup_keys: LookupKeys,
}

impl Deref for Keys {
    type Target = LookupKeys;

    #[inline]
    fn deref(&self) -> &LookupKeys {
        &self.lookup_keys
    }
}

impl Keys {
    /// Binds `master_key` to the cluster `cluster_id`, in epoch 0.
    pub fn new(master_key: &MasterKey, cluster_id: [u8; 16]) -> Self {
        let derive_root = |purpose| derive_key(&master_key.key, &cluster_id, 0, purpose, &[]);
        Self {
            master_key: master_key.key.clone(),
            cluster_id,
            epoch: 0,
            column_key: derive_root(Purpose::ColumnChoice),
            lookup_keys: LookupKeys {
                document_key: derive_root(Purpose::DocumentHash),
                keyword_key: derive_root(Purpose::KeywordDigest),
                request_root: derive_root(Purpose::RequestRoot),
            },
        }
    }

    /// Returns the keys of this master key in `epoch`, in a cluster that has `lookup_keys`.
    pub fn derive_epoch_keys(&self, epoch: u32, lookup_keys: &LookupKeys) -> Self {
        let keys = Self { epoch, lookup_keys: lookup_keys.clone(), ..self.clone() };
        Self { column_key: keys.derive_key(Purpose::ColumnChoice, &[]), ..keys }
    }

    /// Returns the number of rotations before these keys.
    pub fn get_epoch(&self) -> u32 {
        self.epoch
    }

    /// Derives the key for `purpose` within `scope`: a segment ID, an object ID or a salt.
    pub fn derive_key(&self, purpose: Purpose, scope: &[u8]) -> SecretKey {
        derive_key(&self.master_key, &self.cluster_id, self.epoch, purpose, scope)
    }

    /// Returns the keys for the segments of one run, so that no other run's segment passes for one.
    /// Document hashes and keyword digests are the same under them.
    pub fn derive_run_keys(&self, run_id: [u8; 16]) -> Self {
        Self { master_key: self.derive_key(Purpose::Run, &run_id), ..self.clone() }
    }

    pub(crate) fn get_column_key(&self) -> &SecretKey {
        &self.column_key
    }
}

/// Returns bytes from the system's random number generator.
pub fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system's random number generator failed");
    bytes
}

fn derive_key(
    parent: &SecretKey,
    cluster_id: &[u8],
    epoch: u32,
    purpose: Purpose,
    scope: &[u8],
) -> SecretKey {
    let mut hasher = blake3::Hasher::new_keyed(parent.as_bytes());
    // The stored format counts epochs from 1.
    for field in [cluster_id, &(epoch + 1).to_le_bytes(), scope, &[purpose as u8]] {
        hasher.update(&(field.len() as u64).to_le_bytes()).update(field);
    }
    let key = SecretKey(hasher.finalize().into());
    hasher.zeroize();
    key
}
