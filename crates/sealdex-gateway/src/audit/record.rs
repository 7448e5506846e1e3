//! The line of one record.

use std::io::Write;
use std::net::IpAddr;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use super::chain::ChainId;
use crate::response::append_json;

pub(crate) struct AuditRecord<'a> {
    /// The name of the API key, unless the person signed in or was not authenticated.
    pub api_key: Option<&'a str>,
    pub person: Option<&'a str>,
    pub peer: IpAddr,
    pub operation: &'static str,
    pub status: u16,
    /// A JSON value, or nothing.
    pub target_json: &'a [u8],
}

/// Where a record is in the log.
#[derive(Clone, Copy)]
pub(super) struct RecordPosition {
    pub chain: ChainId,
    pub sequence: u64,
}

impl AuditRecord<'_> {
    /// Appends the fields that follow [`begin_line`], and ends the line.
    pub(super) fn finish_line(&self, line: &mut Vec<u8>, corrected: Option<RecordPosition>) {
        append_field(line, "api_key", &self.api_key);
        if let Some(person) = self.person {
            append_field(line, "person", &person);
        }
        append_field(line, "peer", &self.peer);
        append_field(line, "operation", &self.operation);
        append_field(line, "status", &self.status);
        if let Some(position) = corrected {
            line.extend_from_slice(br#","corrects":{"#);
            append_position(line, position);
            line.push(b'}');
        }
        if !self.target_json.is_empty() {
            line.extend_from_slice(br#","target":"#);
            line.extend_from_slice(self.target_json);
        }
        line.extend_from_slice(b"}\n");
    }
}

pub(super) fn begin_line(line: &mut Vec<u8>, time: SystemTime, position: RecordPosition) {
    let time = humantime::format_rfc3339_millis(time);
    write!(line, r#"{{"time":"{time}","#).expect("a Vec accepts every write");
    append_position(line, position);
}

fn append_position(line: &mut Vec<u8>, RecordPosition { chain, sequence }: RecordPosition) {
    write!(line, r#""chain":"{:016x}","sequence":{sequence}"#, chain.number)
        .expect("a Vec accepts every write");
}

pub(super) fn append_field(line: &mut Vec<u8>, name: &str, value: &impl Serialize) {
    for part in [",\"", name, "\":"] {
        line.extend_from_slice(part.as_bytes());
    }
    append_json(line, value);
}

/// The fields that order a line and place it in a chain. Earlier releases wrote only `time`.
#[derive(Deserialize)]
pub(super) struct LineHead {
    pub time: String,
    chain: Option<String>,
    sequence: Option<u64>,
}

impl LineHead {
    /// Returns `None` for a line that is no record, as when a power loss has torn it.
    pub fn parse(line: &[u8]) -> Option<Self> {
        serde_json::from_slice(line).ok().filter(|_| line.starts_with(b"{"))
    }

    /// Returns the number of the chain, and the sequence number in it.
    pub fn get_position(&self) -> Option<(u64, u64)> {
        u64::from_str_radix(self.chain.as_ref()?, 16).ok().zip(self.sequence)
    }
}
