//! The changed files, and every entry that bears on them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use sealdex_api::{
    DeletedName, EntryDocument, EntryKey, FileQuery, FileState, FileStatus, FindEntriesBody,
    FoundEntry, PathDigest, ProtectedLabel, hash_text, iter_source_directories,
};

use super::claims::detach_unproven_claims;
use super::differences::{Differences, is_file_expected};
use super::entries::find_entries;
use super::local_file::LocalFile;
pub(super) use super::presence::Presence;
use super::presence::{PresenceFinder, ProbeResults, is_linked_path, read_presence};
use super::prober::Prober;
use super::session::Session;
use super::siblings::SiblingLabels;

/// A reply can have hundreds of entries for each file.
const MAX_REQUEST_ITEMS: usize = 250;
const MAX_CONCURRENT_REQUESTS: usize = 4;

#[derive(Debug)]
pub(super) struct KnownEntry {
    pub key: EntryKey,
    /// That of `key`, unless that is another spelling of a changed file's path.
    pub path: PathDigest,
    pub state: FileState,
    pub label_hashes: Vec<u64>,
    pub protected_labels: Vec<ProtectedLabel>,
    pub document: Option<EntryDocument>,
    pub presence: Presence,
    /// Whether this command has listed its directory.
    pub is_listed: bool,
    /// Whether its document follows its file. Otherwise the file may be a temporary one.
    pub is_synchronized: bool,
}

impl KnownEntry {
    /// Whether someone has deleted its document, or has skipped its file.
    pub fn is_tombstone(&self) -> bool {
        self.document.is_none() && self.state.status != FileStatus::Retired
    }

    pub fn has_left(&self) -> bool {
        matches!(self.presence, Presence::Overwritten | Presence::Missing)
    }

    /// Whether no earlier synchronization has settled that its file is missing.
    pub fn is_newly_missing(&self) -> bool {
        self.presence == Presence::Missing && is_file_expected(&self.state)
    }
}

pub(super) struct ChangedFile {
    pub file: LocalFile,
    /// The entry with the file's path and a document. A file with two of them is listed twice.
    pub own_entry: Option<usize>,
}

/// How the messages of a mailbox file compare with those of a stored mailbox.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct MessageOverlap {
    /// The stored messages that the file has.
    pub shared_count: usize,
    /// All stored messages, without the deleted ones.
    pub stored_count: usize,
}

/// An index of an entry or a file is into `entries` or `files`.
#[derive(Default)]
pub(super) struct Evidence {
    pub files: Vec<ChangedFile>,
    pub entries: Vec<KnownEntry>,
    /// The documents with the IDs of `files`.
    pub documents: HashMap<String, EntryDocument>,
    /// See [`find_possible_versions`].
    pub possible_versions: HashSet<String>,
    /// By the indexes of a file and of the entry of a mailbox that has left its path. A missing pair
    /// was not compared, which proves nothing.
    pub message_overlaps: BTreeMap<(usize, usize), MessageOverlap>,
    pub probe_results: ProbeResults,
    older_files: OlderFiles,
    pub entries_by_id: HashMap<String, usize>,
    entries_by_path: HashMap<PathDigest, Vec<usize>>,
}

impl Evidence {
    /// Finds the entries that bear on `files`, and those with `keys`.
    pub async fn fetch(
        session: &Session<'_>,
        (mut files, keys): (Vec<LocalFile>, Vec<EntryKey>),
        differences: &Differences,
        prober: &mut Prober,
    ) -> Result<Self> {
        let (mut found_entries, documents, deleted_names) =
            fetch_entries(session, &files, &keys).await?;
        if !session.registry.is_restricted {
            detach_unproven_claims(&session.rules, &mut found_entries, &files, prober).await?;
        }
        let recorded = found_entries.iter().filter(|found| {
            found.document.is_some() || found.entry.state.status != FileStatus::Retired
        });
        let recorded_paths =
            HashSet::<_>::from_iter(recorded.map(|found| found.entry.key.path.clone()));
        let is_new = |file: &LocalFile| !recorded_paths.contains(&file.path_digest);
        let linked_paths = remove_linked_files(&mut files, is_new);
        let files_by_path: HashMap<_, _> =
            files.iter().map(|file| (&file.path_digest, file)).collect();
        let files_by_id: HashMap<_, _> = files.iter().map(|file| (&file.id, file)).collect();
        let changed_files = files.iter().map(|file| (file, is_new(file)));
        let mut finder = PresenceFinder::new(changed_files, differences.is_incomplete);
        let (mut entries, moved_id) = (Vec::new(), session.options.moved_from.as_ref());
        for FoundEntry { entry, document, protected_labels } in found_entries {
            let alias = document.as_ref().and_then(|document| {
                files_by_id.get(&document.id).filter(|file| is_alias(file, document))
            });
            let file = files_by_path.get(&entry.key.path).or(alias);
            let path = file.map_or(&entry.key.path, |file| &file.path_digest).clone();
            let is_listed = file.is_some() || differences.contains_path(&path);
            let presence = match file {
                Some(file) if file.content == entry.key.content => Presence::Present,
                Some(_) => Presence::Overwritten,
                None if path.is_empty() => Presence::Unknown,
                None if differences.missing_keys.contains(&entry.key) => Presence::Missing,
                None if linked_paths.contains(&path) => Presence::Missing,
                None if document.is_none() && !is_file_expected(&entry.state) => Presence::Missing,
                None if document.as_ref().is_some_and(|own| Some(&own.id) == moved_id) => {
                    read_presence(&entry.key, prober)
                }
                None => finder.find_presence(&entry, document.as_ref(), is_listed, prober),
            };
            entries.push(KnownEntry {
                is_synchronized: is_listed && session.options.sync || prober.is_synchronized(&path),
                key: entry.key,
                state: entry.state,
                label_hashes: entry.label_hashes,
                path,
                protected_labels,
                document,
                presence,
                is_listed,
            });
        }
        let probe_results = finder.results;
        let evidence = Self::new(files, entries);
        let (mut possible_versions, older_files) =
            find_possible_versions(session, differences, &evidence, deleted_names).await?;
        possible_versions.extend(older_files.list_sources(&evidence));
        Ok(Self { documents, possible_versions, probe_results, older_files, ..evidence })
    }

    /// Returns the evidence for further `files` of the listing, on which no entry bears.
    pub fn for_unrelated_files(&self, files: Vec<LocalFile>) -> Self {
        let evidence = Self::new(files, Vec::new());
        Self { possible_versions: self.older_files.list_sources(&evidence), ..evidence }
    }

    pub fn new(files: Vec<LocalFile>, entries: Vec<KnownEntry>) -> Self {
        let mut evidence = Self { entries, ..Self::default() };
        for (index, entry) in evidence.entries.iter().enumerate() {
            evidence.entries_by_path.entry(entry.path.clone()).or_default().push(index);
            evidence
                .entries_by_id
                .extend(entry.document.as_ref().map(|own| (own.id.clone(), index)));
        }
        for file in files {
            let own_ids = evidence
                .iter_path_entries(&file)
                .filter_map(|(index, entry)| Some((index, entry.document.as_ref()?.id.clone())));
            match &Vec::from_iter(own_ids)[..] {
                [] => evidence.files.push(ChangedFile { file, own_entry: None }),
                [(index, _)] => evidence.files.push(ChangedFile { file, own_entry: Some(*index) }),
                own_ids => evidence.files.extend(own_ids.iter().map(|(index, id)| ChangedFile {
                    file: LocalFile { id: id.clone(), ..file.clone() },
                    own_entry: Some(*index),
                })),
            }
        }
        evidence
    }

    pub fn iter_path_entries(
        &self,
        file: &LocalFile,
    ) -> impl Iterator<Item = (usize, &KnownEntry)> + use<'_> {
        let indexes = self.entries_by_path.get(&file.path_digest).into_iter().flatten();
        indexes.map(|&index| (index, &self.entries[index]))
    }

    /// Returns the tombstone with the path and the bytes of `file`.
    pub fn find_own_tombstone(&self, file: &LocalFile) -> Option<(usize, &KnownEntry)> {
        let tombstones = self.iter_path_entries(file).filter(|(_, entry)| entry.is_tombstone());
        let equal = tombstones.filter(|(_, entry)| entry.presence == Presence::Present);
        equal.max_by_key(|(_, entry)| is_file_expected(&entry.state))
    }

    /// Returns the protected labels among those that `siblings` have in common.
    pub fn list_common_labels(&self, siblings: &SiblingLabels) -> Vec<String> {
        let indexes = siblings.get_sample_key().and_then(|key| self.entries_by_path.get(&key.path));
        let entries = indexes.into_iter().flatten().map(|&index| &self.entries[index]);
        let labels = entries
            .filter(|entry| entry.document.is_some())
            .flat_map(|entry| &entry.protected_labels);
        labels
            .filter_map(|label| label.name.clone())
            .filter(|name| siblings.is_common(name))
            .collect()
    }

    /// Returns the document of an entry that has one.
    pub fn get_document(&self, entry_index: usize) -> &EntryDocument {
        self.entries[entry_index].document.as_ref().expect("the entry has a document")
    }
}

/// Removes each of `files` that a link to a directory leads to from its recorded path, if it is a new
/// file in that directory, and returns those paths. Their documents move instead of being copied.
fn remove_linked_files(
    files: &mut Vec<LocalFile>,
    is_new: impl Fn(&LocalFile) -> bool,
) -> HashSet<PathDigest> {
    let get_key = |file: &LocalFile| (file.get_name_digest(), file.content, file.state.birth_time);
    let mut new_files = HashMap::<_, Vec<_>>::new();
    for file in files.iter().filter(|file| is_new(file)) {
        new_files.entry(get_key(file)).or_default().push(file);
    }
    let linked = files.iter().filter(|file| {
        let mut equal = new_files.get(&get_key(file)).into_iter().flatten();
        !is_new(file) && equal.any(|new| is_linked_path(&file.path, &new.path))
    });
    let paths = HashSet::from_iter(linked.map(|file| file.path_digest.clone()));
    files.retain(|file| !paths.contains(&file.path_digest));
    paths
}

/// Whether `document` came from `file` through another spelling of its directory.
fn is_alias(file: &LocalFile, document: &EntryDocument) -> bool {
    let name = &file.source[file.directory.source.len()..];
    let directory = document.source.as_ref().and_then(|source| source.strip_suffix(name));
    directory.is_some_and(|directory| file.directory.aliases.iter().any(|alias| alias == directory))
}

/// Selects the new files that are older than an upgrade.
#[derive(Default)]
struct OlderFiles {
    trees: Vec<PathDigest>,
    /// The hashes of the sources of the directories that have been synchronized since.
    synchronized_hashes: HashSet<u64>,
    /// In Unix milliseconds.
    max_birth_time: u64,
}

impl OlderFiles {
    fn list_sources(&self, evidence: &Evidence) -> HashSet<String> {
        let max_time = UNIX_EPOCH + Duration::from_millis(self.max_birth_time);
        let is_older = |file: &&LocalFile| {
            self.trees.iter().any(|tree| file.path_digest.starts_with(tree))
                && file.state.birth_time != 0
                && iter_source_directories(&file.source)
                    .all(|source| !self.synchronized_hashes.contains(&hash_text(source)))
                && evidence.iter_path_entries(file).next().is_none()
                && !file
                    .path
                    .metadata()
                    .and_then(|metadata| metadata.created())
                    .is_ok_and(|time| time > max_time)
        };
        let files = evidence.files.iter().map(|changed| &changed.file);
        files.filter(is_older).map(|file| file.source.clone()).collect()
    }
}

/// Returns the sources of the new files that may be edited versions of files whose documents an earlier
/// release deleted, and that are not at their paths. That release recorded no birth time, so these are
/// the files with one of their `names`, and those that are older than the upgrade.
async fn find_possible_versions(
    session: &Session<'_>,
    differences: &Differences,
    evidence: &Evidence,
    mut names: Vec<DeletedName>,
) -> Result<(HashSet<String>, OlderFiles)> {
    let present = evidence.entries.iter().filter(|entry| entry.presence == Presence::Present);
    let present_hashes: HashSet<_> = present.map(|entry| entry.key.id_hash as u32).collect();
    // The first synchronization gives a deleted file an entry or finds it gone.
    let is_unsynchronized = |source: &str| {
        iter_source_directories(source)
            .all(|directory| session.registry.get_sync_count(directory) == 0)
    };
    names.retain(|name| {
        !present_hashes.contains(&name.source_hash) && is_unsynchronized(&name.directory)
    });
    let sources = HashSet::from_iter(names.into_iter().map(|name| name.source));

    let files = evidence.files.iter().map(|changed| &changed.file);
    let upgraded_files = Vec::from_iter(files.filter(|file| {
        file.state.birth_time != 0
            && evidence.iter_path_entries(file).any(|(_, entry)| entry.state.birth_time == 0)
            && is_unsynchronized(&file.source)
    }));
    // A directory that the earlier release has not added has none of its files.
    let trees = differences.trees.iter().map(|tree| &tree.path_digest);
    let trees =
        trees.filter(|tree| upgraded_files.iter().any(|file| file.path_digest.starts_with(tree)));
    let (trees, mut older_files) = (Vec::from_iter(trees.cloned()), OlderFiles::default());
    if !trees.is_empty() {
        let body = FindEntriesBody { lists_unseen_deletions: true, ..Default::default() };
        let deletions =
            find_entries(session.gateway, &body).await?.unseen_deletions.unwrap_or_default();
        if deletions.source_hashes.iter().any(|hash| !present_hashes.contains(hash)) {
            let counts =
                session.registry.iter_drives().flat_map(|drive| &drive.directory_sync_counts);
            let synchronized_hashes =
                counts.filter(|[_, count]| *count > 0).map(|[hash, _]| *hash).collect();
            older_files =
                OlderFiles { trees, synchronized_hashes, max_birth_time: deletions.max_birth_time };
        }
    }
    Ok((sources, older_files))
}

async fn fetch_entries(
    session: &Session<'_>,
    files: &[LocalFile],
    keys: &[EntryKey],
) -> Result<(Vec<FoundEntry>, HashMap<String, EntryDocument>, Vec<DeletedName>)> {
    let build_query = |file: &LocalFile, id: &String| FileQuery {
        source: file.source.clone(),
        id: id.clone(),
        sha256: file.sha256.clone(),
        birth_time: file.state.birth_time,
    };
    let file_requests = files.chunks(MAX_REQUEST_ITEMS).map(|chunk| {
        let queries = chunk.iter().flat_map(|file| {
            let ids = [&file.id].into_iter().chain(&session.options.moved_from);
            ids.map(|id| build_query(file, id))
        });
        FindEntriesBody { files: queries.collect(), ..Default::default() }
    });
    let key_requests = keys.chunks(MAX_REQUEST_ITEMS);
    let key_requests =
        key_requests.map(|keys| FindEntriesBody { keys: keys.into(), ..Default::default() });
    let send_request = async |body: FindEntriesBody| find_entries(session.gateway, &body).await;
    let requests = futures::stream::iter(file_requests.chain(key_requests));
    let mut replies = requests.map(send_request).buffered(MAX_CONCURRENT_REQUESTS);
    let (mut entries, mut documents) = (BTreeMap::new(), HashMap::new());
    let mut deleted_names = Vec::new();
    while let Some(reply) = replies.try_next().await? {
        deleted_names.extend(reply.deleted_names);
        for found in reply.entries {
            // The records of an earlier release can share a key.
            let FoundEntry { entry, document, .. } = &found;
            let details =
                document.is_none().then(|| (entry.state.status as u8, entry.label_hashes.clone()));
            entries.insert((entry.key.clone(), details), found);
        }
        documents
            .extend(reply.documents.into_iter().map(|document| (document.id.clone(), document)));
    }
    // A document that changed between two requests has two entries. The update of either is guarded.
    let mut ids = HashSet::new();
    let is_distinct =
        |found: &FoundEntry| found.document.as_ref().is_none_or(|own| ids.insert(own.id.clone()));
    Ok((entries.into_values().filter(is_distinct).collect(), documents, deleted_names))
}
