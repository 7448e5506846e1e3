//! Reports or deletes the documents whose files are gone.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::StreamExt;
use sealdex_api::{
    EntryDocument, EntryOperation, FileQuery, FileState, FileStatus, FindEntriesBody, PathDigest,
    ProtectedLabel,
};

use super::differences::{Differences, is_file_expected};
use super::entries::{commit_operations, find_entries};
use super::evidence::{KnownEntry, Presence};
use super::executor::is_refusal;
use super::lost_directories::LostDirectories;
use super::prober::{PathKind, Prober};
use super::registry::quote_word;
use super::relations::Relations;
use super::report::Outcome;
use super::safety::DeletionCheck;
use super::session::Session;

const MAX_BATCH_DELETES: usize = 100;
/// A probe lists whole directories, so the batches of this period share their listings.
const MAX_PROBE_AGE: Duration = Duration::from_secs(1);

pub(super) struct VanishedDocument {
    pub document: EntryDocument,
    pub path: PathDigest,
    /// Why it is not deleted in any case.
    obstacle: Option<&'static str>,
    /// Whether an earlier listing has missed its file too. One listing misses a file that moves
    /// meanwhile into a directory that it has passed.
    is_confirmed: bool,
    /// Its protected labels, if only an earlier release has seen its file.
    unmoved_labels: Vec<ProtectedLabel>,
}

impl VanishedDocument {
    fn is_deletable(&self, is_dry_run: bool) -> bool {
        self.obstacle.is_none() && (self.is_confirmed || is_dry_run)
    }
}

#[derive(Default)]
pub(super) struct VanishedFiles {
    documents: Vec<VanishedDocument>,
    /// Mark the entries whose files are certainly not under the listed directories.
    pub records: Vec<EntryOperation>,
}

impl VanishedFiles {
    /// `is_file` asks the file system about a path.
    pub fn collect(
        relations: &Relations,
        differences: &Differences,
        lost_directories: &LostDirectories,
        mut is_file: impl FnMut(&[u64]) -> bool,
    ) -> Self {
        let check = DeletionCheck::new(relations, differences);
        let mut vanished = Self::default();
        for (index, entry) in relations.evidence.entries.iter().enumerate() {
            let is_overwritten_tombstone =
                entry.presence == Presence::Overwritten && entry.is_tombstone();
            let is_missing = differences.missing_keys.contains(&entry.key)
                && entry.presence == Presence::Missing
                && !is_file(&entry.path);
            // A document that was only copied has vanished too.
            let matching = relations.matching;
            let has_successor = matching.is_moving(index)
                || entry.document.is_none() && matching.successors.contains_key(&index);
            if !(is_missing || is_overwritten_tombstone) || has_successor {
                continue;
            }
            let obstacle = check.check_destruction(index);
            let may_be_unmounted =
                entry.document.is_none() && lost_directories.find_directory(&entry.path).is_some();
            if obstacle.is_none() && is_file_expected(&entry.state) && !may_be_unmounted {
                let state = FileState { status: FileStatus::Gone, ..entry.state };
                vanished.records.push(EntryOperation::Record { key: entry.key.clone(), state });
            }
            if let Some(document) = find_deletable_document(entry, differences) {
                let is_confirmed = entry.state.status == FileStatus::Gone;
                let unmoved_labels = if entry.state.is_unlisted() {
                    entry.protected_labels.clone()
                } else {
                    Vec::new()
                };
                let (document, path) = (document.clone(), entry.path.clone());
                vanished.documents.push(VanishedDocument {
                    document,
                    path,
                    obstacle,
                    is_confirmed,
                    unmoved_labels,
                });
            }
        }
        vanished
    }

    pub fn needs_second_listing(&self) -> bool {
        self.documents.iter().any(|vanished| vanished.obstacle.is_none() && !vanished.is_confirmed)
    }

    /// Returns the documents that `--delete` applies to.
    pub fn list_deletable(&self, is_dry_run: bool) -> Vec<&VanishedDocument> {
        self.documents.iter().filter(|vanished| vanished.is_deletable(is_dry_run)).collect()
    }

    pub async fn process_documents(
        self,
        session: &mut Session<'_>,
        lost_directories: &LostDirectories,
    ) -> Result<()> {
        let options = session.options;
        let is_deletable = |vanished: &VanishedDocument| vanished.is_deletable(options.dry_run);
        let mut deletable = self.list_deletable(options.dry_run);
        let lost_directory =
            deletable.iter().find_map(|vanished| lost_directories.find_directory(&vanished.path));
        let count_check = check_expected_count(session, deletable.len(), lost_directory);
        let deletes = options.delete && count_check.is_ok();
        for vanished in self.documents.iter().filter(|vanished| !deletes || !is_deletable(vanished))
        {
            let reason = vanished.obstacle.unwrap_or(match deletes {
                true => "the next --delete removes it if the file is still missing",
                false => "--delete removes it",
            });
            session
                .report
                .record_outcome(Path::new(&vanished.document.id), Outcome::Vanished { reason });
        }
        deletable.retain(|_| deletes);
        retain_finished_moves(session, &mut deletable).await?;
        let (mut prober, mut expiry_time) = (Prober::new(&session.registry), None);
        for batch in deletable.chunks(MAX_BATCH_DELETES) {
            if expiry_time.take_if(|time| *time < Instant::now()).is_some() {
                prober = Prober::new(&session.registry);
            }
            // The file may have returned since the listing, as with its mount.
            let mut batch = batch.to_vec();
            batch.retain(|vanished| prober.probe_path(&vanished.path) != PathKind::File);
            expiry_time.get_or_insert_with(|| Instant::now() + MAX_PROBE_AGE);
            delete_documents(session, &batch).await?;
        }
        count_check
    }
}

fn find_deletable_document<'a>(
    entry: &'a KnownEntry,
    differences: &Differences,
) -> Option<&'a EntryDocument> {
    entry.document.as_ref().filter(|document| {
        differences.trees.iter().any(|tree| {
            entry.path.starts_with(&tree.path_digest)
                && tree.id_filter.as_ref().is_none_or(|prefix| document.id.starts_with(prefix))
        })
    })
}

/// An earlier release moved a file by storing it again, and copied later labels when it deleted the
/// old document. Fails and removes each of `deletable` whose protected label an equal document lacks.
async fn retain_finished_moves(
    session: &mut Session<'_>,
    deletable: &mut Vec<&VanishedDocument>,
) -> Result<()> {
    let doubtful =
        Vec::from_iter(deletable.iter().filter(|vanished| !vanished.unmoved_labels.is_empty()));
    for chunk in doubtful.chunks(MAX_BATCH_DELETES) {
        let queries = chunk.iter().filter_map(|vanished| {
            let EntryDocument { id, source, sha256, .. } = vanished.document.clone();
            Some(FileQuery { source: source?, id, sha256: sha256?, birth_time: 0 })
        });
        let body = FindEntriesBody { files: queries.collect(), ..Default::default() };
        let entries = find_entries(session.gateway, &body).await?.entries;
        for VanishedDocument { document, unmoved_labels, .. } in chunk {
            let reason = entries.iter().find_map(|found| {
                let other =
                    found.document.as_ref().filter(|other| other.sha256 == document.sha256)?;
                let label = unmoved_labels
                    .iter()
                    .find(|label| !found.entry.label_hashes.contains(&label.hash))?;
                let [old_id, new_id, label] =
                    [&document.id, &other.id, label.name.as_ref()?].map(|word| quote_word(word));
                Some(format!(
                    "it has vanished, and an equal document lacks its walled or held label; run \
     `sealdex label {new_id} --add {label}` if the file has moved there, or else \
     `sealdex delete {old_id}`"
                ))
            });
            reason.inspect(|reason| session.report.record_failure(Path::new(&document.id), reason));
        }
    }
    deletable.retain(|vanished| {
        vanished.unmoved_labels.is_empty()
            || !session.report.has_failed(Path::new(&vanished.document.id))
    });
    Ok(())
}

/// Deletes `batch` in one request, or one by one if the gateway refuses any, such as a held one.
async fn delete_documents(session: &mut Session<'_>, batch: &[&VanishedDocument]) -> Result<()> {
    let (gateway, is_dry_run) = (session.gateway, session.options.dry_run);
    let send_deletes = async |batch: &[&VanishedDocument]| {
        let operations = batch.iter().filter(|_| !is_dry_run).map(|vanished| {
            let EntryDocument { id, etag, .. } = vanished.document.clone();
            EntryOperation::Delete { id, etag }
        });
        commit_operations(gateway, operations.collect(), false).await
    };
    let results = match send_deletes(batch).await {
        Ok(()) => Vec::from_iter(batch.iter().map(|_| Ok(()))),
        Err(error) if !is_refusal(&error) => return Err(error),
        Err(_) => {
            let requests = futures::stream::iter(batch.chunks(1)).map(send_deletes);
            requests.buffered(session.concurrency).collect().await
        }
    };
    for (vanished, result) in batch.iter().zip(results) {
        let path = Path::new(&vanished.document.id);
        match result {
            Ok(()) => session.report.record_outcome(path, Outcome::Deleted),
            Err(error) => session.report.record_failure(path, &error),
        }
    }
    Ok(())
}

/// The expected count may include the moved files.
fn check_expected_count(
    session: &Session,
    count: usize,
    lost_directory: Option<&str>,
) -> Result<()> {
    let options = session.options;
    let is_accepted =
        |expected| expected == count || expected == count + session.report.get_moved_count();
    match (options.expected_count, lost_directory.filter(|_| options.delete)) {
        (Some(expected), _) if !is_accepted(expected) => bail!(
            "nothing was deleted: --expected-count is {expected}, but the count of vanished files \
             is {count}\nhint: check the files above"
        ),
        (None, Some(directory)) if options.dry_run => eprintln!(
            "warning: {directory:?} has lost all its files, so --delete needs --expected-count {count}"
        ),
        (None, Some(directory)) => bail!(
            "nothing was deleted: {directory:?} has lost all its files, so it may not be mounted\n\
             hint: to delete the documents of the vanished files above, add --expected-count {count}"
        ),
        _ => {}
    }
    Ok(())
}
