//! Merges the audit files of all gateways by time, and finds what they lack.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use sealdex_api::{AuditProblem, AuditSummary};
use sealdex_client::{Client, Error, PeerRequest};
use sealdex_protocol::KeyFingerprint;
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};

use super::chain::{ChainEnd, ChainEnds, ChainId, Day};
use super::files::AuditFiles;
use super::record::LineHead;
use super::retention::Retention;
use super::stored_state::StoredState;
use super::writer::AuditLog;
use crate::error::{ApiError, ErrorCode};
use crate::response::{BodyWriter, append_json};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const READ_BYTES: u64 = 256 << 10;
/// Further problems are only counted.
const MAX_LISTED_PROBLEMS: usize = 1000;

#[derive(Serialize, Deserialize)]
struct ListFiles;

impl PeerRequest for ListFiles {
    const METHOD: &'static str = "list-audit-files";
    /// The ends that the running process knows, and then the lengths of the files.
    type Reply = (ChainEnds, BTreeMap<Day, u64>);
}

#[derive(Serialize, Deserialize)]
struct ReadFile {
    day: Day,
    offset: u64,
    length: u32,
}

impl PeerRequest for ReadFile {
    const METHOD: &'static str = "read-audit-file";
    type Reply = Bytes;
}

pub(crate) fn register_peer_handlers(client: &Client, log: &Arc<AuditLog>) {
    client.register_peer_handler(log, async |log, _, ListFiles| {
        Ok((log.list_chain_ends(), access_files(log, AuditFiles::list_files).await?))
    });
    client.register_peer_handler(log, async |log, _, ReadFile { day, offset, length }| {
        Ok(access_files(log, move |files| files.read_range(day, offset, length as _)).await?.into())
    });
}

async fn access_files<T: Send + 'static>(
    log: Arc<AuditLog>,
    access: impl FnOnce(&AuditFiles) -> io::Result<T> + Send + 'static,
) -> Result<T, Error> {
    let result = tokio::task::spawn_blocking(move || access(&log.files)).await?;
    result.map_err(|error| Error::Unavailable { reason: format!("its audit files: {error}") })
}

/// Reads the records in one gateway's file of one day.
struct FileCursor {
    gateway: KeyFingerprint,
    day: Day,
    offset: u64,
    length: u64,
    buffer: BytesMut,
    next_record: Option<(LineHead, BytesMut)>,
}

impl FileCursor {
    fn new(gateway: KeyFingerprint, day: Day, length: u64) -> Self {
        Self { gateway, day, offset: 0, length, buffer: BytesMut::new(), next_record: None }
    }

    async fn read_next_record(&mut self, client: &Client) -> Result<(), Error> {
        let mut searched_length = 0;
        while self.next_record.is_none() {
            if let Some(index) = memchr::memchr(b'\n', &self.buffer[searched_length..]) {
                let line = self.buffer.split_to(std::mem::take(&mut searched_length) + index + 1);
                self.next_record = LineHead::parse(&line).map(|head| (head, line));
            } else if self.offset < self.length {
                searched_length = self.buffer.len();
                let length = (self.length - self.offset).min(READ_BYTES);
                let request =
                    ReadFile { day: self.day, offset: self.offset, length: length as u32 };
                self.buffer.extend(
                    client.call_peer(self.gateway, Lane::Large, &request, CALL_TIMEOUT).await?,
                );
                self.offset += length;
            } else {
                break;
            }
        }
        Ok(())
    }
}

/// What the files have shown of one chain so far.
struct ChainProgress {
    gateway: KeyFingerprint,
    known_end: Option<ChainEnd>,
    last_sequence: u64,
    /// `None` after a gap or an alteration.
    hasher: Option<blake3::Hasher>,
}

#[derive(Default)]
struct CompletenessCheck {
    chains: BTreeMap<ChainId, ChainProgress>,
    summary: AuditSummary,
}

impl CompletenessCheck {
    fn get_progress(&mut self, gateway: KeyFingerprint, chain: ChainId) -> &mut ChainProgress {
        let hasher = || Some(blake3::Hasher::new());
        let create =
            || ChainProgress { gateway, known_end: None, last_sequence: 0, hasher: hasher() };
        self.chains.entry(chain).or_insert_with(create)
    }

    fn add_problem(&mut self, gateway: KeyFingerprint, message: String) {
        self.summary.problem_count += 1;
        if self.summary.problems.len() < MAX_LISTED_PROBLEMS {
            self.summary.problems.push(AuditProblem { gateway: gateway.to_string(), message });
        }
    }

    fn add_gap(&mut self, gateway: KeyFingerprint, chain: ChainId, first: u64, last: u64) {
        let ChainId { day, number } = chain;
        self.summary.missing_count += last - first + 1;
        let message =
            format!("records {first} to {last} of chain {number:016x} of {day} are missing");
        self.add_problem(gateway, message);
    }

    /// Returns `false` for a line that repeats a position of an intact chain, and so is no record.
    fn add_line(&mut self, cursor: &FileCursor, head: &LineHead, line: &[u8]) -> bool {
        let FileCursor { gateway, day, .. } = *cursor;
        let Some((number, sequence)) = head.get_position() else {
            self.summary.unchained_count += 1;
            return true;
        };
        let chain = ChainId { day, number };
        let progress = self.get_progress(gateway, chain);
        let expected_sequence = progress.last_sequence + 1;
        if sequence < expected_sequence {
            // The rollback of a failed write can fail too, and its retry then repeats lines.
            return progress.hasher.is_none();
        }
        progress.last_sequence = sequence;
        let has_no_end = progress.known_end.is_none();
        if sequence > expected_sequence {
            progress.hasher = None;
            self.add_gap(gateway, chain, expected_sequence, sequence - 1);
        } else if let Some(hasher) = &mut progress.hasher {
            hasher.update(line);
            let end = progress.known_end.filter(|end| end.record_count == sequence);
            if end.is_some_and(|end| end != ChainEnd::new(sequence, hasher)) {
                progress.hasher = None;
                let message = format!(
                    "one of records 1 to {sequence} of chain {number:016x} of {day} is altered"
                );
                self.add_problem(gateway, message);
            }
        }
        self.summary.unchained_count += u64::from(has_no_end);
        true
    }

    fn finish_check(mut self) -> AuditSummary {
        for (chain, progress) in std::mem::take(&mut self.chains) {
            let last = progress.known_end.map_or(0, |end| end.record_count);
            if progress.last_sequence < last {
                self.add_gap(progress.gateway, chain, progress.last_sequence + 1, last);
            }
        }
        AuditSummary { complete: self.summary.problem_count == 0, ..self.summary }
    }
}

/// Returns the chains in this gateway's `files` that are intact and longer than their `stored_ends`.
pub(super) async fn find_longer_chains(
    client: &Client,
    files: Vec<(Day, u64)>,
    stored_ends: ChainEnds,
) -> Result<ChainEnds, Error> {
    let (gateway, mut check) = (client.get_fingerprint(), CompletenessCheck::default());
    for (chain, end) in stored_ends {
        check.get_progress(gateway, chain).known_end = Some(end);
    }
    for (day, length) in files {
        let mut cursor = FileCursor::new(gateway, day, length);
        loop {
            cursor.read_next_record(client).await?;
            let Some((head, line)) = cursor.next_record.take() else { break };
            check.add_line(&cursor, &head, &line);
            tokio::task::coop::consume_budget().await;
        }
    }
    let ends = check.chains.into_iter().filter_map(|(chain, progress)| {
        let end = ChainEnd::new(progress.last_sequence, &progress.hasher?);
        let stored_count = progress.known_end.map_or(0, |stored| stored.record_count);
        (end.record_count > stored_count).then_some((chain, end))
    });
    Ok(ends.collect())
}

/// Writes the records of `days` with their gateways, and then the summary. Requires a read barrier.
pub(crate) async fn write_cluster_log(
    client: &Client,
    days: RangeInclusive<Day>,
    writer: &mut BodyWriter,
) -> Result<(), ApiError> {
    // This gateway's clock may be wrong, so the retention excuses absent files, and hides none.
    let retention = Retention::read(client)?;
    let first_kept_day = retention.get_first_day();
    let gateways = client.list_gateway_members();
    if gateways.iter().all(|gateway| gateway.key != client.get_fingerprint()) {
        return Err(ApiError::new(ErrorCode::Unavailable, "this gateway is not registered yet"));
    }
    // The files only grow, so they include every end that was read before their lengths.
    let states = gateways.iter().map(|gateway| StoredState::read(client, gateway.key));
    let states: Vec<_> = states.collect::<Result<_, _>>()?;
    let listings = gateways
        .iter()
        .map(|gateway| client.call_peer(gateway.key, Lane::Large, &ListFiles, CALL_TIMEOUT));
    let listings = join_all(listings).await;

    let mut check = CompletenessCheck::default();
    let mut file_lengths = Vec::new();
    for ((gateway, (state, _)), listing) in gateways.iter().zip(states).zip(listings) {
        let (written_days, mut ends) = (state.list_written_days(), state.ends);
        // A gateway that is gone writes no later files, so its files expire by their days alone.
        let recent_days =
            if listing.is_ok() { retention.select_recent(&written_days) } else { &[] };
        let has_file = |day| listing.as_ref().is_ok_and(|(_, lengths)| lengths.contains_key(&day));
        ends.extend(listing.iter().flat_map(|(running_ends, _)| running_ends));
        ends.retain(|ChainId { day, .. }, _| {
            *day >= first_kept_day || has_file(*day) || recent_days.contains(day)
        });
        match listing {
            Ok((_, lengths)) => file_lengths.push((gateway.key, lengths)),
            // A revoked gateway adds no records, so its stored ends say what is missing.
            Err(_) if gateway.is_revoked => {}
            Err(error) => {
                check.add_problem(gateway.key, format!("its records cannot be read: {error}"))
            }
        }
        for (chain, end) in ends.into_iter().filter(|(chain, _)| days.contains(&chain.day)) {
            check.get_progress(gateway.key, chain).known_end = Some(end);
        }
    }
    let all_days = file_lengths.iter().flat_map(|(_, lengths)| lengths.keys().copied());
    for day in BTreeSet::from_iter(all_days.filter(|day| days.contains(day))) {
        let cursors = Vec::from_iter(file_lengths.iter().filter_map(|&(gateway, ref lengths)| {
            Some(FileCursor::new(gateway, day, *lengths.get(&day)?))
        }));
        merge_files(client, cursors, day < first_kept_day, &mut check, writer).await?;
    }
    append_json(&mut writer.buffer, &BTreeMap::from([("summary", check.finish_check())]));
    writer.buffer.push(b'\n');
    Ok(())
}

/// If their day `has_expired`, the files may be deleted meanwhile.
async fn merge_files(
    client: &Client,
    mut cursors: Vec<FileCursor>,
    has_expired: bool,
    check: &mut CompletenessCheck,
    writer: &mut BodyWriter,
) -> Result<(), ApiError> {
    loop {
        for cursor in &mut cursors {
            let FileCursor { gateway, day, .. } = *cursor;
            match cursor.read_next_record(client).await {
                Ok(()) => {}
                Err(_) if has_expired => {
                    check.chains.retain(|chain, own| (own.gateway, chain.day) != (gateway, day));
                }
                Err(error) => check
                    .add_problem(gateway, format!("its records of {day} cannot be read: {error}")),
            }
        }
        cursors.retain(|cursor| cursor.next_record.is_some());
        fn get_time(cursor: &FileCursor) -> Option<&str> {
            cursor.next_record.as_ref().map(|(head, _)| &*head.time)
        }
        let earliest =
            cursors.iter_mut().min_by(|left, right| get_time(left).cmp(&get_time(right)));
        let Some(cursor) = earliest else { return Ok(()) };
        let (head, line) = cursor.next_record.take().expect("the cursor has a record");
        if !check.add_line(cursor, &head, &line) {
            continue;
        }
        check.summary.record_count += 1;
        let gateway = cursor.gateway;
        writer.buffer.extend_from_slice(format!(r#"{{"gateway":"{gateway}","#).as_bytes());
        writer.buffer.extend_from_slice(&line[1..]);
        writer.flush_if_full().await?;
    }
}
