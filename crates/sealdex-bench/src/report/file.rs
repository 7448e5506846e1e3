//! Versioned JSON files.

use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::BenchError;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format_version: u32,
    #[serde(flatten)]
    content: T,
}

pub(crate) fn write_json_file(path: &Path, content: &impl Serialize) -> Result<(), BenchError> {
    let bytes = serde_json::to_vec(&Versioned { format_version: FORMAT_VERSION, content });
    std::fs::write(path, bytes.map_err(BenchError::for_file(path))?)
        .map_err(BenchError::for_file(path))
}

pub(crate) fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T, BenchError> {
    let bytes = std::fs::read(path).map_err(BenchError::for_file(path))?;
    let Versioned { format_version, content } =
        serde_json::from_slice(&bytes).map_err(BenchError::for_file(path))?;
    if format_version != FORMAT_VERSION {
        let message = format!("format_version is {format_version}, expected {FORMAT_VERSION}");
        return Err(BenchError::for_file(path)(message));
    }
    serde_json::from_value(content).map_err(BenchError::for_file(path))
}
