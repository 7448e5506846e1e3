//! The files of one gateway's audit log. Every function blocks.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use super::chain::Day;
use crate::data_directory::recreate_directory;

const NAME_SUFFIX: &str = ".v1.jsonl";

pub(super) struct AuditFiles {
    pub directory: PathBuf,
}

/// A file that is open for one write.
pub(super) struct Append {
    file: File,
    previous_length: u64,
}

impl AuditFiles {
    fn get_path(&self, day: Day) -> PathBuf {
        self.directory.join(format!("{day}{NAME_SUFFIX}"))
    }

    /// Opens the file for each write, because an operator may have moved or deleted it.
    pub fn begin_append(&self, day: Day) -> io::Result<Append> {
        let path = self.get_path(day);
        let open =
            || OpenOptions::new().read(true).append(true).create(true).mode(0o600).open(&path);
        let file = open().or_else(|_| {
            recreate_directory(&self.directory);
            open()
        })?;
        let previous_length = file.metadata()?.len();
        if previous_length == 0 {
            for directory in [&self.directory, &self.directory.join("..")] {
                File::open(directory)?.sync_all()?;
            }
        }
        Ok(Append { file, previous_length })
    }

    /// Returns the length of each day's file.
    pub fn list_files(&self) -> io::Result<BTreeMap<Day, u64>> {
        recreate_directory(&self.directory);
        let mut lengths = BTreeMap::new();
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            let name = entry.file_name();
            let date = name.to_str().and_then(|name| name.strip_suffix(NAME_SUFFIX));
            if let Some(day) = date.and_then(|date| date.parse().ok()) {
                lengths.insert(day, fs::metadata(entry.path())?.len());
            }
        }
        Ok(lengths)
    }

    pub fn read_range(&self, day: Day, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        File::open(self.get_path(day))?.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    pub fn sync_file(&self, day: Day) -> io::Result<()> {
        File::open(self.get_path(day))?.sync_data()
    }

    pub fn remove_file(&self, day: Day) -> io::Result<()> {
        fs::remove_file(self.get_path(day))
    }
}

impl Append {
    /// Ends a last line that a power loss has torn, so that it does not damage the next one.
    pub fn end_torn_line(&mut self) -> io::Result<()> {
        let mut last_byte = *b"\n";
        if let Some(offset) = self.previous_length.checked_sub(1) {
            self.file.read_exact_at(&mut last_byte, offset)?;
        }
        if last_byte == *b"\n" { Ok(()) } else { self.file.write_all(b"\n") }
    }

    pub fn write_lines(&mut self, lines: &[u8]) -> io::Result<()> {
        self.file.write_all(lines)
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// Removes this write and all later ones.
    pub fn roll_back(&self) -> io::Result<()> {
        self.file.set_len(self.previous_length.min(self.file.metadata()?.len()))
    }
}
