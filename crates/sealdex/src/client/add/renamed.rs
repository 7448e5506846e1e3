//! Finds the labels of a file that is stored under another ID, so that a new path does not take it
//! outside its walls and holds.

use std::collections::HashMap;

use anyhow::Result;

use super::input::InputFile;
use super::vanished::DirectoryDocument;

/// The labeled documents that came from the input's directories.
#[derive(Default)]
pub(super) struct FormerDocuments<'a> {
    /// Those whose file may be listed under another ID.
    by_source: HashMap<&'a str, Vec<&'a DirectoryDocument<'a>>>,
    /// The others, unless they are empty.
    by_sha256: HashMap<&'a str, Vec<&'a DirectoryDocument<'a>>>,
}

impl<'a> FormerDocuments<'a> {
    pub fn new(directory_documents: &'a [DirectoryDocument]) -> Self {
        let mut documents = Self::default();
        for document @ DirectoryDocument { stored, .. } in directory_documents {
            let (map, key) = match document.has_vanished || document.listed_file.is_some() {
                _ if stored.keywords.is_empty() => continue,
                true if stored.content_length == 0 => continue,
                true => (&mut documents.by_sha256, &stored.sha256),
                false => (&mut documents.by_source, &stored.source),
            };
            if let Some(key) = key {
                map.entry(key).or_default().push(document);
            }
        }
        documents
    }

    pub fn is_empty(&self) -> bool {
        self.by_source.is_empty() && self.by_sha256.is_empty()
    }

    /// Returns the distinct labels of the documents that `file` was stored as.
    pub async fn find_labels(&self, file: &InputFile) -> Result<Vec<String>> {
        let mut documents = self.by_source.get(file.source.as_str()).cloned().unwrap_or_default();
        if !self.by_sha256.is_empty() {
            let sha256 = file.compute_sha256().await?;
            for &document in self.by_sha256.get(sha256.as_str()).into_iter().flatten() {
                // If the document's own file still has these bytes, `file` is a copy.
                match document.listed_file {
                    Some(other)
                        if other.compute_sha256().await.is_ok_and(|hash| hash == sha256) => {}
                    _ => documents.push(document),
                }
            }
        }
        let mut labels =
            Vec::from_iter(documents.iter().flat_map(|document| &document.stored.keywords));
        labels.sort_unstable();
        labels.dedup();
        Ok(labels.into_iter().cloned().collect())
    }
}
