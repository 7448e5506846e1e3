//! The heavy workload's documents, each a pure function of its number and version.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};
use serde_json::json;

use super::options::HeavyOptions;
use crate::cluster::list_files;
use crate::model::{PLAINTEXT_MARKER, iterate_bits};

/// The version of a document that was deleted or never written.
pub(super) const ABSENT: u32 = 0;
pub(super) const LARGE_FILE_COUNT: usize = 6;
/// A label that changes independently of the versions, so that its changes race with their writers.
pub(super) const TRANSIENT_LABEL: &str = "heavy:transient";

/// The IDs of three writers: imported documents, then restored ones, then files.
pub(super) struct Corpus {
    pub imported: Range<usize>,
    pub restored: Range<usize>,
    pub files: Range<usize>,
    max_content_bytes: usize,
    max_small_file_bytes: usize,
    real_files: Vec<(String, Bytes)>,
}

impl Corpus {
    pub fn new(options: &HeavyOptions) -> Result<Self> {
        let document_count = options.document_count as usize;
        let directory = options.file_directory.as_deref();
        let mut real_files = Vec::new();
        for (path, _) in directory.into_iter().flat_map(list_files) {
            let bytes =
                std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            real_files.push((format!("{PLAINTEXT_MARKER}-{name}"), bytes.into()));
        }
        ensure!(directory.is_none() || !real_files.is_empty(), "{directory:?} has no file");
        let first_file = document_count + document_count / 10;
        Ok(Self {
            imported: 0..document_count,
            restored: document_count..first_file,
            files: first_file..first_file + LARGE_FILE_COUNT + options.small_file_count,
            max_content_bytes: options.max_content_bytes,
            max_small_file_bytes: options.max_small_file_bytes,
            real_files,
        })
    }

    /// Returns the file name and the bytes. One in ten of the other documents has a text.
    pub fn generate_content(&self, number: usize, version: u32) -> (String, Bytes) {
        let mut generator = create_generator(number, !version);
        let mut content = format!("{PLAINTEXT_MARKER} {number} {version}").into_bytes();
        match number.checked_sub(self.files.start) {
            None if generator.random_bool(0.9) => content.clear(),
            None => (0..200)
                .for_each(|_| content.extend([b' ', b'w', generator.random_range(b'a'..=b'e')])),
            Some(file_index) => {
                let is_large = file_index < LARGE_FILE_COUNT;
                if let Some(file) = self.real_files.choose(&mut generator).filter(|_| !is_large) {
                    return file.clone();
                }
                let max_bytes =
                    if is_large { self.max_content_bytes } else { self.max_small_file_bytes };
                let start = content.len();
                content.resize(start.max(max_bytes / generator.random_range(1..=4)), 0);
                generator.fill_bytes(&mut content[start..]);
            }
        }
        (format!("{PLAINTEXT_MARKER}.bin"), content.into())
    }

    /// Returns the import of the documents `numbers`, which are not files.
    pub fn encode_lines(&self, numbers: Range<usize>, version: u32) -> Bytes {
        let lines = numbers.map(|number| {
            let (_, content) = self.generate_content(number, version);
            let text = (!content.is_empty()).then(|| String::from_utf8_lossy(&content));
            let keywords = list_keywords(number, version);
            format!("{}\n", json!({"id": format_id(number), "keywords": keywords, "text": text}))
        });
        String::from_iter(lines).into()
    }
}

pub(super) fn format_id(number: usize) -> String {
    format!("{PLAINTEXT_MARKER}-heavy-{number}")
}

pub(super) fn parse_id(id: &str) -> Option<usize> {
    id.strip_prefix(PLAINTEXT_MARKER)?.strip_prefix("-heavy-")?.parse().ok()
}

pub(super) fn get_tags(number: usize, version: u32) -> u8 {
    create_generator(number, version).random()
}

/// Returns the keywords of the documents that have all of `tags`.
pub(super) fn format_tags(tags: u8) -> Vec<String> {
    iterate_bits(tags.into())
        .map(|tag| format!("heavy:{tag}"))
        .chain(["heavy:all".into()])
        .collect()
}

/// Returns the sorted keywords of one version.
pub(super) fn list_keywords(number: usize, version: u32) -> Vec<String> {
    let mut keywords = format_tags(get_tags(number, version));
    keywords.push(format!("revision:{version}"));
    keywords
        .extend([7, 101, 1009, 10_007].map(|modulus| format!("m{modulus}:{}", number % modulus)));
    keywords.sort();
    keywords
}

/// Returns the version whose keywords are exactly `keywords`, apart from [`TRANSIENT_LABEL`].
pub(super) fn identify_version(number: usize, mut keywords: Vec<String>) -> Option<u32> {
    keywords.retain(|keyword| keyword != TRANSIENT_LABEL);
    keywords.sort();
    let version =
        keywords.iter().find_map(|keyword| keyword.strip_prefix("revision:")?.parse().ok())?;
    (list_keywords(number, version) == keywords).then_some(version)
}

fn create_generator(number: usize, version: u32) -> SmallRng {
    SmallRng::seed_from_u64(u64::from(version) << 32 | number as u64)
}
