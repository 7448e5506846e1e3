//! Reports or deletes the documents whose file is no longer there.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use futures::StreamExt;
use reqwest::header::IF_MATCH;
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::DocumentResponse;

use super::file_states::FileStates;
use super::input::{Input, InputFile, read_files};
use super::lost_directories::LostDirectories;
use super::move_links::{MoveLink, remove_links, store_links};
use super::options::AddOptions;
use super::recorder::record_deletions;
use super::report::{Outcome, Report};
use super::stored::{MAX_CONCURRENT_REQUESTS, StoredFile, StoredFiles};
use super::unlinked_moves::UnlinkedMoves;
use crate::client::GatewayClient;
use crate::client::gateway::build_document_path;

/// The state of the command after its uploads.
pub(super) struct MissingFiles<'a> {
    pub gateway: &'a GatewayClient,
    pub options: &'a AddOptions,
    pub paths: &'a [PathBuf],
    pub input: &'a Input,
    pub stored_files: &'a StoredFiles<'a>,
    pub states: &'a FileStates,
    pub unlinked_moves: &'a UnlinkedMoves<'a>,
    pub lost_directories: &'a LostDirectories,
    /// The IDs that this command has stored.
    pub stored_ids: &'a HashSet<&'a str>,
    /// The IDs of the files that were not stored, because their documents were deleted.
    pub skipped_ids: &'a HashSet<&'a str>,
}

impl<'a> MissingFiles<'a> {
    /// Returns whether a directory that had lost all its files no longer is in that state.
    pub async fn process_documents(&self, report: &mut Report) -> Result<bool> {
        let Self { gateway, options, stored_files, .. } = *self;
        // A file can reappear during the uploads.
        let mut vanished = Vec::from_iter(stored_files.values().filter(|file| {
            file.has_vanished
                && file.is_from_given_directory
                && !self.stored_ids.contains(&*file.document.id)
                && file.is_file_missing()
        }));
        let ids = HashSet::<_>::from_iter(vanished.iter().map(|file| &file.document.id));
        let lost = self
            .lost_directories
            .list_directories(stored_files, |file| ids.contains(&file.document.id));
        let count_check = match options.delete {
            true => check_expected_count(vanished.len(), lost.first().copied(), options),
            false => Ok(()),
        };
        if options.delete && count_check.is_ok() && report.counts.failures == 0 {
            self.check_late_moves(&vanished, report).await?;
        }
        // A renamed file whose upload failed would otherwise lose its only document.
        if !options.delete || report.counts.failures > 0 || count_check.is_err() {
            for file in vanished {
                report.record_outcome(Path::new(&file.document.id), Outcome::Vanished);
            }
            return count_check.map(|()| false);
        }
        let has_vanished_files = !vanished.is_empty();
        let stored_contents = self.list_stored_contents();
        self.retain_replaceable(&mut vanished, &stored_contents, report).await?;
        if !options.allow_missing_labels {
            vanished.retain(|file| {
                let refusal = self.unlinked_moves.find_refusal(file);
                let path = Path::new(&file.document.id);
                refusal.inspect(|reason| report.record_failure(path, reason)).is_none()
            });
        }
        if !options.dry_run {
            record_deletions(gateway, &vanished, &stored_contents, self.states).await?;
        }
        let mut results = futures::stream::iter(vanished)
            .map(async |file| match options.dry_run {
                true => (file, Ok(())),
                false => (file, delete_document(gateway, &file.document).await),
            })
            .buffered(MAX_CONCURRENT_REQUESTS);
        let mut deleted = Vec::new();
        while let Some((file, result)) = results.next().await {
            let path = Path::new(&file.document.id);
            match result {
                Ok(()) => {
                    deleted.push(&file.document);
                    report.record_outcome(path, Outcome::Deleted);
                }
                Err(error) => report.record_failure(path, &error),
            }
        }
        if !options.dry_run {
            remove_links(gateway, deleted).await.context("cannot record the deleted files")?;
        }
        Ok(has_vanished_files)
    }

    /// Returns the SHA-256 of each file that has a document now.
    fn list_stored_contents(&self) -> HashSet<&'a str> {
        let files = self.input.files.iter().filter(|file| !self.skipped_ids.contains(&*file.id));
        let unchanged = self.stored_files.values().filter(|stored| !stored.is_outdated());
        let contents = unchanged.filter_map(StoredFile::get_content_identity);
        files.filter_map(InputFile::get_content_identity).chain(contents).collect()
    }

    /// Lists the directories again, and reports each file that has got the bytes of one of
    /// `vanished` since it was listed. The first listing misses a file that moves meanwhile.
    async fn check_late_moves(
        &self,
        vanished: &[&StoredFile<'_>],
        report: &mut Report,
    ) -> Result<()> {
        if vanished.is_empty() {
            return Ok(());
        }
        let Input { mut files, errors, .. } = Input::list_paths(self.paths);
        errors.iter().for_each(|(path, error)| report.record_failure(path, error));
        let known: HashMap<_, _> = self.input.files.iter().map(|file| (&file.path, file)).collect();
        let lengths: HashSet<_> =
            vanished.iter().map(|file| file.document.content_length).collect();
        files.retain(|file| {
            lengths.contains(&file.length)
                && known.get(&file.path).is_none_or(|old| old.change_stamp != file.change_stamp)
        });
        let ids_by_content: HashMap<_, _> = vanished
            .iter()
            .filter_map(|file| Some((file.document.sha256.as_deref()?, &file.document.id)))
            .collect();
        for file in read_files(files, report).await? {
            if let Some(id) = ids_by_content.get(&*file.sha256)
                && known.get(&file.path).is_none_or(|old| old.sha256 != file.sha256)
            {
                let reason = format!("it has moved from {id:?} during this command; run it again");
                report.record_failure(&file.path, &reason);
            }
        }
        Ok(())
    }

    /// Reports and removes those of `vanished` that are the only document of a skipped file's bytes.
    /// Such a file may have been renamed onto the path of a deleted duplicate, or be that duplicate.
    async fn retain_replaceable(
        &self,
        vanished: &mut Vec<&'a StoredFile<'a>>,
        stored_contents: &HashSet<&str>,
        report: &mut Report,
    ) -> Result<()> {
        let skipped = self.input.files.iter().filter(|file| self.skipped_ids.contains(&*file.id));
        let skipped: HashMap<_, _> = skipped.map(|file| (&*file.sha256, &*file.id)).collect();
        let mut links = Vec::new();
        vanished.retain(|file| {
            let content = file.get_content_identity().filter(|hash| !stored_contents.contains(hash));
            let Some((sha256, &to_id)) = content.and_then(|hash| skipped.get_key_value(hash)) else {
                return true;
            };
            let [old_id, new_id] = [&*file.document.id, to_id].map(shell_words::quote);
            let reason = format!(
                "it has vanished, but {to_id:?}, whose document was deleted, has its bytes; run \
                 `sealdex add {new_id}` if the file has moved there, or else `sealdex delete {old_id}`"
            );
            report.record_failure(Path::new(&file.document.id), &reason);
            links.push(MoveLink { from_id: &file.document.id, to_id, sha256, labels: &[] });
            false
        });
        match self.options.dry_run {
            true => Ok(()),
            false => store_links(self.gateway, &links).await,
        }
    }
}

fn check_expected_count(count: usize, emptied: Option<&str>, options: &AddOptions) -> Result<()> {
    match (options.expected_count, emptied) {
        (Some(expected), _) if expected != count => bail!(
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

pub(super) async fn delete_document(
    gateway: &GatewayClient,
    document: &DocumentResponse,
) -> Result<()> {
    let path = build_document_path(&document.id, "")?;
    let attach_condition = |request: RequestBuilder| request.header(IF_MATCH, &document.etag);
    gateway.send_request(0, Method::DELETE, &path, attach_condition, Response::bytes).await?;
    Ok(())
}
