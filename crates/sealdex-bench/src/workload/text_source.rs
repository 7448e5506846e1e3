//! The labels and the text of the documents of a corpus that has texts.

use std::path::Path;
use std::sync::Arc;

use super::archive::ArchiveText;
use super::corpus::Corpus;
use super::text::Passages;
use crate::BenchError;

/// Where the texts of a corpus come from.
#[derive(Clone)]
pub enum TextSource {
    /// The `archive` corpus.
    Archive,
    /// The corpus of the `text` mix.
    Passages(Arc<Passages>),
}

impl TextSource {
    /// Returns `None` for a corpus of labels only.
    pub fn open_source(
        is_archive: bool,
        text_file: Option<&Path>,
    ) -> Result<Option<Self>, BenchError> {
        let passages = text_file.map(Passages::read_file).transpose()?.map(Arc::new);
        Ok(passages.map(Self::Passages).or(is_archive.then_some(Self::Archive)))
    }

    /// Generates the labels and the text of a version of document `number`.
    pub fn generate_version(
        &self,
        corpus: &Corpus,
        number: u32,
        version: u8,
    ) -> (Vec<String>, String) {
        match self {
            Self::Archive => {
                let text = ArchiveText::generate_version(corpus.seed, number, version);
                (text.format_labels().into(), text.format_text())
            }
            Self::Passages(passages) => {
                (corpus.get_text_labels(number).into(), passages.generate_text(number, version))
            }
        }
    }
}
