//! What clients sent and received, and the file that stores it.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::model::{DocumentSet, Filter, Version};

const FORMAT_VERSION: u32 = 1;

/// The type of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RequestKind {
    /// A put of JSON or of a file.
    Put,
    /// A delete.
    Delete,
    /// An atomic batch.
    Batch,
    /// A bulk import.
    Import,
    /// An acknowledged update, sent again later under its idempotency key. It must have no effect.
    Replay,
    /// A get of a document's keywords.
    Get,
    /// A get of a document's content.
    GetContent,
    /// A search without a limit.
    Search,
    /// One page of a search.
    SearchPage,
    /// Not a request: the union of all pages of one search.
    PageSequence,
    /// A compaction. It must have no effect.
    Compact,
}

/// What a reply says about its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Outcome {
    /// Acknowledged or answered.
    Succeeded,
    /// Certainly not applied.
    Refused,
    /// May apply at any later time, or never.
    Unknown,
}

/// A change to one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Update {
    /// The version of every document in `puts`.
    pub version: Version,
    /// The documents written.
    pub puts: DocumentSet,
    /// The documents deleted, disjoint from `puts`.
    pub deletes: DocumentSet,
}

/// What an operation wrote to one group, or observed in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// An atomic update.
    Write(Update),
    /// An import. An update that is concurrent with it may win, document by document.
    Import(Update),
    /// The document had this version.
    Document { document: usize, version: Version },
    /// The document existed and had no content.
    EmptyContent { document: usize },
    /// Exactly these documents matched.
    Matches { filter: Filter, documents: DocumentSet },
    /// At least these documents matched, of `count` in all.
    Page { filter: Filter, documents: DocumentSet, count: Option<u64> },
    /// No page held these documents, so each of them did not match at some time.
    Omitted { filter: Filter, documents: DocumentSet },
}

/// One request and its reply. All attempts under one idempotency key form one operation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    /// The type of the request.
    pub kind: RequestKind,
    /// The index of the last gateway that was tried.
    pub gateway: usize,
    /// A time before the request was sent, in microseconds on the harness's monotonic clock.
    pub start_micros: u64,
    /// A time after the reply was received.
    pub end_micros: u64,
    /// What the reply said.
    pub outcome: Outcome,
    /// The last error, if an attempt failed.
    pub error: Option<String>,
    /// Why the reply is wrong in every state, such as content that no client wrote.
    pub defect: Option<String>,
    /// Group indexes, each with what happened in that group.
    pub accesses: Vec<(usize, Access)>,
}

/// Writes `history` as a JSON array of the format version and the operations, one a line.
pub fn write_history(path: &Path, history: &[Operation]) -> Result<()> {
    let mut writer = BufWriter::new(
        File::create(path).with_context(|| format!("cannot create {}", path.display()))?,
    );
    write!(writer, "[{FORMAT_VERSION},[")?;
    for (index, operation) in history.iter().enumerate() {
        writer.write_all(if index == 0 { b"\n" } else { b",\n" })?;
        serde_json::to_writer(&mut writer, operation)?;
    }
    writeln!(writer, "\n]]")?;
    Ok(writer.flush()?)
}

/// Reads a file that [`write_history`] wrote.
pub fn read_history(path: &Path) -> Result<Vec<Operation>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let (version, history): (u32, _) = serde_json::from_reader(BufReader::new(file))?;
    ensure!(
        version == FORMAT_VERSION,
        "history format version is {version}, expected {FORMAT_VERSION}"
    );
    Ok(history)
}
