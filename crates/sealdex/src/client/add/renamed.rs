//! Finds the labels of a file that is stored under another ID, so that a new path does not take it
//! outside its walls and holds.

use std::collections::HashMap;

use anyhow::Result;
use sealdex_api::DocumentResponse;

use super::input::InputFile;
use super::vanished::UnlistedDocument;

/// The labeled documents whose ID is not in the input.
#[derive(Default)]
pub(super) struct FormerDocuments<'a> {
    by_source: HashMap<&'a str, Vec<&'a DocumentResponse>>,
    /// Only those whose file has vanished and was not empty.
    by_sha256: HashMap<&'a str, Vec<&'a DocumentResponse>>,
}

impl<'a> FormerDocuments<'a> {
    pub fn new(unlisted: &'a [UnlistedDocument]) -> Self {
        let mut documents = Self::default();
        for UnlistedDocument { stored, has_vanished, .. } in unlisted {
            let (map, key) = match has_vanished {
                _ if stored.keywords.is_empty() => continue,
                true if stored.content_length == 0 => continue,
                true => (&mut documents.by_sha256, &stored.sha256),
                false => (&mut documents.by_source, &stored.source),
            };
            if let Some(key) = key {
                map.entry(key).or_default().push(stored);
            }
        }
        documents
    }

    /// Returns the distinct labels of the documents that `file` was stored as.
    pub async fn find_labels(&self, file: &InputFile) -> Result<Vec<String>> {
        let renamed = match self.by_sha256.is_empty() {
            true => None,
            false => self.by_sha256.get(file.compute_sha256().await?.as_str()),
        };
        let documents = self.by_source.get(file.source.as_str()).into_iter().chain(renamed);
        let mut labels = Vec::from_iter(documents.flatten().flat_map(|stored| &stored.keywords));
        labels.sort_unstable();
        labels.dedup();
        Ok(labels.into_iter().cloned().collect())
    }
}
