use std::io::{Cursor, Read, Write};

use sealdex_extract::{ExtractOptions, Extraction, extract_file};
use sealdex_text::PART_SEPARATOR;

pub const GUESSED_ENCODING_WARNING: &str = "the encoding of the text was guessed, so letters \
    outside ASCII may be misread; UTF-8 needs no guess";
pub const LEASE_DOCX: &[u8] = include_bytes!("../fixtures/lease.docx");
pub const LEASE_PDF: &[u8] = include_bytes!("../fixtures/lease.pdf");

pub fn read_office_fixture(name: &str) -> Vec<u8> {
    let file = Cursor::new(include_bytes!("../fixtures/office.zip"));
    let mut bytes = Vec::new();
    zip::ZipArchive::new(file).unwrap().by_name(name).unwrap().read_to_end(&mut bytes).unwrap();
    bytes
}

pub fn extract_with_options(name: &str, bytes: &[u8], options: &ExtractOptions) -> Extraction {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    extract_file(file.path(), name, options)
}

pub fn extract_bytes(name: &str, bytes: impl AsRef<[u8]>) -> Extraction {
    extract_with_options(name, bytes.as_ref(), &ExtractOptions::default())
}

/// Whether one part of the text has the words of `phrase` in order.
pub fn contains_phrase(extraction: &Extraction, phrase: &str) -> bool {
    let join_words = |text: &str| {
        let words = text.split(|character: char| !character.is_alphanumeric());
        format!(" {} ", words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join(" "))
            .to_lowercase()
    };
    extraction.text.split(PART_SEPARATOR).any(|part| join_words(part).contains(&join_words(phrase)))
}

/// Asserts that there is no warning, that each `expected` phrase occurs, and no `absent` one.
#[track_caller]
pub fn assert_phrases(extraction: &Extraction, expected: &[&str], absent: &[&str]) {
    for phrase in expected {
        assert!(contains_phrase(extraction, phrase), "{phrase:?} is missing: {extraction:?}");
    }
    for phrase in absent {
        assert!(!contains_phrase(extraction, phrase), "{phrase:?} is present: {extraction:?}");
    }
    assert_eq!(extraction.warning, None);
}

/// Asserts that each `expected` phrase occurs, and that the only warning is of a guessed encoding.
#[track_caller]
pub fn assert_guessed_phrases(extraction: &Extraction, expected: &[&str]) {
    assert_eq!(extraction.warning.as_deref(), Some(GUESSED_ENCODING_WARNING));
    assert_phrases(&Extraction { warning: None, ..extraction.clone() }, expected, &[]);
}

#[track_caller]
pub fn assert_warns(extraction: &Extraction, expected: &str) {
    let warning = extraction.warning.as_deref().unwrap_or_default();
    assert!(warning.contains(expected), "{expected:?} is not in {warning:?}");
}

pub fn build_zip(members: &[(&str, impl AsRef<[u8]>)]) -> Vec<u8> {
    let mut archive = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, content) in members {
        archive.start_file(*name, zip::write::SimpleFileOptions::default()).unwrap();
        archive.write_all(content.as_ref()).unwrap();
    }
    archive.finish().unwrap().into_inner()
}

pub fn build_compound_file(streams: &[(&str, Vec<u8>)]) -> Vec<u8> {
    let mut file = cfb::CompoundFile::create(Cursor::new(Vec::new())).unwrap();
    for (path, content) in streams {
        file.create_storage_all(path.rsplit_once('/').unwrap_or_default().0).unwrap();
        file.create_stream(path).unwrap().write_all(content).unwrap();
    }
    file.into_inner().into_inner()
}
