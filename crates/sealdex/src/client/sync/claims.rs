//! Keeps a document whose source a restricted caller has only stated from receiving the file there.
//!
//! That document has labels by which its writer reads it. So it continues as the document of a file only
//! if the writer knew that file's birth time, or if the rules give the file the same labels anyway.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use sealdex_api::{FileStatus, FoundEntry, get_source_directory};

use super::local_file::LocalFile;
use super::prober::Prober;
use super::rules::Rules;

/// Turns each of `entries` that is an unproven claim on one of `files` into the entry of a failed file,
/// whose protected labels are required and never inherited.
pub(super) async fn detach_unproven_claims(
    rules: &Rules<'_>,
    entries: &mut [FoundEntry],
    files: &[LocalFile],
    prober: &mut Prober,
) -> Result<()> {
    let claims = entries.iter_mut().filter(|found| found.entry.state.is_claimed());
    let mut claims = Vec::from_iter(claims.filter(|found| found.document.is_some()));
    if claims.is_empty() {
        return Ok(());
    }
    let mut files_by_attribute = HashMap::<_, Vec<_>>::new();
    for file in files {
        for attribute in [file.get_name_digest(), file.content.get_prefix()] {
            files_by_attribute.entry(attribute).or_default().push(file);
        }
    }
    claims.retain(|FoundEntry { entry, .. }| {
        let name_digest = entry.key.path.last().copied().unwrap_or_default();
        let attributes = [name_digest, entry.key.content.get_prefix()];
        let related = attributes.iter().filter_map(|own| files_by_attribute.get(own)).flatten();
        let is_at_own_path = |birth_time| birth_time != 0 && birth_time == entry.state.birth_time;
        if let Some(file) = related.clone().find(|file| file.path_digest == entry.key.path) {
            return !file.proves_claim(&entry.state);
        }
        related.clone().next().is_some()
            && !related.clone().any(|file| file.proves_claim(&entry.state))
            && !prober.probe_birth_time(&entry.key.path).is_some_and(is_at_own_path)
    });
    let get_directory = |found: &FoundEntry| {
        let directory = get_source_directory(found.document.as_ref()?.source.as_ref()?);
        directory.contains(":/").then(|| directory.to_owned())
    };
    let directories = HashSet::<_>::from_iter(claims.iter().filter_map(|own| get_directory(own)));
    let labels = rules.fetch_labels(&directories, false).await?;
    for found in claims {
        let rule_labels = get_directory(found).map_or(&[][..], |own| labels.get_labels(&own));
        let mut keywords = found.document.iter().flat_map(|document| &document.keywords);
        if rule_labels.is_empty() || keywords.any(|label| !rule_labels.contains(label)) {
            let state = &mut found.entry.state;
            (found.document, state.status, state.is_refused) = (None, FileStatus::Retired, true);
        }
    }
    Ok(())
}
