//! The labels that the stored files directly in one directory share. The gateway compares only whole
//! subtrees, in which one public subdirectory would hide them.

use sealdex_api::{EntryKey, FileEntry, hash_label};

#[derive(Default)]
pub(super) struct SiblingLabels {
    /// The key of one stored file, whose document has the names, and the hashes that all have.
    common: Option<(EntryKey, Vec<u64>)>,
    has_new_file: bool,
}

impl SiblingLabels {
    /// Takes the entries of one file's path.
    pub fn add_file(&mut self, entries: &[FileEntry]) {
        self.has_new_file |= entries.iter().all(|entry| !entry.has_document);
        for FileEntry { key, label_hashes, .. } in entries.iter().filter(|entry| entry.has_document)
        {
            let (_, hashes) =
                self.common.get_or_insert_with(|| (key.clone(), label_hashes.clone()));
            hashes.retain(|hash| label_hashes.contains(hash));
        }
    }

    /// Returns the key of a stored file, if a new one could lack a common label.
    pub fn get_sample_key(&self) -> Option<&EntryKey> {
        let common =
            self.common.as_ref().filter(|(_, hashes)| self.has_new_file && !hashes.is_empty());
        common.map(|(key, _)| key)
    }

    pub fn is_common(&self, label: &str) -> bool {
        self.common.as_ref().is_some_and(|(_, hashes)| hashes.contains(&hash_label(label)))
    }
}
