//! The workload's documents. Keywords and content are pure functions of a document's version, so a
//! history stores four bytes for a document, and any reply can be compared with the expected bytes.

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Occurs in every ID, keyword, content and idempotency key. A server must never see it.
pub const PLAINTEXT_MARKER: &str = "plaintextmarker";
/// Documents in a group. Groups are checked independently, and a batch stays within one.
pub const GROUP_SIZE: usize = DocumentSet::BITS as usize;
/// Shared keywords. Each version holds a pseudorandom half of them.
pub const TAG_COUNT: u32 = TagSet::BITS;

/// A bit set of one group's documents.
pub type DocumentSet = u32;
/// A bit set of shared keywords.
pub type TagSet = u16;

/// Returns the indexes of the set bits of `set`, ascending.
pub fn iterate_bits(set: u32) -> impl Iterator<Item = usize> {
    (0..u32::BITS as usize).filter(move |index| set >> index & 1 == 1)
}

/// Selects the storage path that a put exercises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContentKind {
    /// Keywords only.
    Empty,
    /// Text that fits in a log record.
    ShortText,
    /// Text that needs an object.
    LongText,
    /// A multipart upload of up to 256 KiB.
    File,
}

/// Identifies one update. The low two bits hold its [`ContentKind`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version(pub u32);

impl Version {
    /// The state of a document that was deleted or never written.
    pub const ABSENT: Self = Self(0);

    /// Creates the version of the update numbered `sequence`, which starts at 1.
    pub fn new(sequence: u32, kind: ContentKind) -> Self {
        Self(sequence << 2 | kind as u32)
    }

    /// Returns the kind of content that this version stores.
    pub fn get_content_kind(self) -> ContentKind {
        [ContentKind::Empty, ContentKind::ShortText, ContentKind::LongText, ContentKind::File]
            [self.0 as usize & 3]
    }

    /// Returns the shared keywords of this version of `document`.
    pub fn get_tags(self, document: usize) -> TagSet {
        self.create_generator(document).random()
    }

    /// Returns the content of this version of `document`.
    pub fn generate_content(self, document: usize) -> Vec<u8> {
        let mut generator = self.create_generator(document);
        let mut content = format!("{} {PLAINTEXT_MARKER} {document} ", self.0).into_bytes();
        match self.get_content_kind() {
            ContentKind::Empty => content.clear(),
            ContentKind::ShortText => {}
            ContentKind::LongText => {
                for _ in 0..generator.random_range(400..1500) {
                    content.extend([
                        b'w',
                        b'o',
                        b'r',
                        b'd',
                        generator.random_range(b'a'..=b'z'),
                        b' ',
                    ]);
                }
            }
            ContentKind::File => {
                let binary_start = content.len() + 8;
                content.resize(
                    binary_start
                        + (generator.random_range(512..1024) << generator.random_range(0..9)),
                    0,
                );
                generator.fill_bytes(&mut content[binary_start..]);
            }
        }
        content
    }

    /// Returns the version whose content for `document` equals `content`, if there is one.
    pub fn identify_content(content: &[u8], document: usize) -> Option<Self> {
        let digits = content.split(|byte| *byte == b' ').next()?;
        let version = Self(str::from_utf8(digits).ok()?.parse().ok()?);
        (version.generate_content(document) == content).then_some(version)
    }

    fn create_generator(self, document: usize) -> SmallRng {
        SmallRng::seed_from_u64(u64::from(self.0) << 8 | document as u64)
    }
}

/// The predicate of a search, apart from its group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    /// Keywords that a match must all hold.
    pub required: TagSet,
    /// Keywords of which a match must hold one, unless the set is empty.
    pub any_of: TagSet,
    /// Keywords that a match must not hold.
    pub excluded: TagSet,
    /// Restricts matches to the documents of one update.
    pub version: Option<Version>,
}

impl Filter {
    /// Returns the documents that match when a group holds `versions`.
    pub fn find_matches(&self, versions: &[Version; GROUP_SIZE]) -> DocumentSet {
        (0..GROUP_SIZE)
            .filter(|&index| self.is_match(index, versions[index]))
            .fold(0, |set, index| set | 1 << index)
    }

    fn is_match(&self, document: usize, version: Version) -> bool {
        if version == Version::ABSENT || self.version.is_some_and(|expected| expected != version) {
            return false;
        }
        let tags = version.get_tags(document);
        tags & self.required == self.required
            && (self.any_of == 0 || tags & self.any_of != 0)
            && tags & self.excluded == 0
    }
}

/// The prefix of one run's IDs and keywords, so that several runs can share a cluster.
#[derive(Clone, Debug)]
pub struct Namespace(String);

impl Namespace {
    /// Creates the namespace numbered `run_id`.
    pub fn new(run_id: u64) -> Self {
        Self(format!("{PLAINTEXT_MARKER}-{run_id:x}"))
    }

    /// Returns a document's ID.
    pub fn format_id(&self, group: usize, document: usize) -> String {
        format!("{}-{group}-{document}", self.0)
    }

    /// Inverts [`Self::format_id`].
    pub fn parse_id(&self, id: &str) -> Option<(usize, usize)> {
        let (group, document) = id.strip_prefix(&self.0)?.strip_prefix('-')?.split_once('-')?;
        Some((group.parse().ok()?, document.parse().ok().filter(|index| *index < GROUP_SIZE)?))
    }

    /// Returns the keyword of `version`, which is also its update's idempotency key.
    pub fn format_version(&self, version: Version) -> String {
        format!("{}:version:{}", self.0, version.0)
    }

    /// Returns the keywords of one version of a document, sorted.
    pub fn list_keywords(&self, group: usize, document: usize, version: Version) -> Vec<String> {
        let mut keywords = self.format_tags(version.get_tags(document));
        keywords.extend([
            self.format_scope(None),
            self.format_scope(Some(group)),
            self.format_version(version),
        ]);
        keywords.sort();
        keywords
    }

    /// Returns the version of the document whose keywords are exactly `keywords`, if there is one.
    pub fn identify_keywords(
        &self,
        group: usize,
        document: usize,
        keywords: &mut [String],
    ) -> Option<Version> {
        keywords.sort();
        let version = Version(
            keywords.iter().find_map(|keyword| keyword.split_once(":version:")?.1.parse().ok())?,
        );
        (self.list_keywords(group, document, version) == keywords).then_some(version)
    }

    /// Returns a document as JSON, without its ID. `version` must not be of [`ContentKind::File`].
    pub fn build_document(&self, group: usize, document: usize, version: Version) -> Value {
        let mut value = json!({"keywords": self.list_keywords(group, document, version)});
        if version.get_content_kind() != ContentKind::Empty {
            value["text"] = String::from_utf8_lossy(&version.generate_content(document)).into();
        }
        value
    }

    /// Returns the body of a search in `group`, or in all groups.
    pub fn build_search(&self, group: Option<usize>, filter: &Filter) -> Value {
        let mut keywords = self.format_tags(filter.required);
        keywords.push(self.format_scope(group));
        keywords.extend(filter.version.map(|version| self.format_version(version)));
        let any_of = Vec::from_iter((filter.any_of != 0).then(|| self.format_tags(filter.any_of)));
        json!({"keywords": keywords, "any_of": any_of, "exclude": self.format_tags(filter.excluded)})
    }

    fn format_scope(&self, group: Option<usize>) -> String {
        group.map_or_else(|| format!("{}:all", self.0), |group| format!("{}:group:{group}", self.0))
    }

    fn format_tags(&self, tags: TagSet) -> Vec<String> {
        iterate_bits(tags.into()).map(|tag| format!("{}:tag:{tag}", self.0)).collect()
    }
}
