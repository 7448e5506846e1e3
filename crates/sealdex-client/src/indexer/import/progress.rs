//! Follows what the other attempts of an import have stored, so that no line is stored twice.
//!
//! Each publication or batch logs its buckets and the length of the input so far, under the idempotency
//! key. They apply in input order, so every earlier line of those buckets is done.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use sealdex_scheme::keys::DocumentHash;

use super::spool::{BUCKET_COUNT, get_bucket};
use crate::attempt::LoggedStep;
use crate::{Error, Result};

/// The first lines of an input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::indexer) struct InputPrefix {
    pub line_count: u64,
    digest: u64,
}

/// What one publication or batch has done.
#[derive(Clone, Debug, PartialEq)]
pub(in crate::indexer) struct PartRecord {
    pub buckets: RangeInclusive<u8>,
    pub input: InputPrefix,
    /// Whether no line of `buckets` so far was left out because it would erase content.
    pub is_complete: bool,
}

impl From<&PartRecord> for u128 {
    fn from(PartRecord { buckets, input, is_complete }: &PartRecord) -> Self {
        let high = input.line_count << 17
            | u64::from(*is_complete) << 16
            | u64::from(u16::from_be_bytes([*buckets.start(), *buckets.end()]));
        u128::from(high) << 64 | u128::from(input.digest)
    }
}

impl From<u128> for PartRecord {
    fn from(bits: u128) -> Self {
        let [first_bucket, last_bucket] = ((bits >> 64) as u16).to_be_bytes();
        let input = InputPrefix { line_count: (bits >> 81) as u64, digest: bits as u64 };
        Self { buckets: first_bucket..=last_bucket, input, is_complete: bits >> 80 & 1 == 1 }
    }
}

/// For each bucket, the number of input lines that are done.
#[derive(Clone)]
pub(crate) struct DoneLines([u64; BUCKET_COUNT]);

impl Default for DoneLines {
    fn default() -> Self {
        Self([0; BUCKET_COUNT])
    }
}

impl DoneLines {
    /// Returns the lines that any of `parts` has done.
    fn from_parts<'a>(parts: impl Iterator<Item = &'a PartRecord>) -> Self {
        let mut lines = Self::default();
        parts.for_each(|part| lines.add_lines(part.buckets.clone(), part.input.line_count));
        lines
    }

    fn add_lines(&mut self, buckets: RangeInclusive<u8>, line_count: u64) {
        for bucket in buckets.map(usize::from) {
            self.0[bucket] = self.0[bucket].max(line_count);
        }
    }

    /// Whether the last of the first `line_count` lines is done. Its document has `hash`.
    pub fn contains_line(&self, line_count: u64, hash: DocumentHash) -> bool {
        line_count <= self.0[usize::from(get_bucket(hash))]
    }
}

/// What the other attempts have done with a line.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LineState {
    New,
    Stored,
    /// It is stored unless it has no content. Its document has this hash.
    PossiblySkipped(DocumentHash),
}

/// The parts that preceded this attempt's input, and its position in that input.
pub(super) struct ImportProgress {
    done: DoneLines,
    /// Those of `done` among which none was skipped.
    pub stored: DoneLines,
    /// The prefixes that other attempts have read, and this one has not reached.
    expected: BTreeSet<InputPrefix>,
    read_index: u64,
    hasher: blake3::Hasher,
    line_count: u64,
    /// Where the last chunk or batch ended.
    ended_input: InputPrefix,
}

impl ImportProgress {
    /// `steps` are all that the other attempts have logged up to `read_index`.
    pub fn new(steps: &[LoggedStep<PartRecord>], read_index: u64) -> Self {
        let parts = steps.iter().map(|step| &step.record);
        Self {
            done: DoneLines::from_parts(parts.clone()),
            stored: DoneLines::from_parts(parts.clone().filter(|part| part.is_complete)),
            expected: parts.map(|part| part.input).collect(),
            read_index,
            hasher: Default::default(),
            line_count: 0,
            ended_input: InputPrefix::default(),
        }
    }

    /// Ends a chunk or a batch at the current line.
    pub fn end_lines(&mut self) -> PendingLines {
        let input = self.get_prefix();
        let previous_input = std::mem::replace(&mut self.ended_input, input);
        PendingLines { input, previous_input, read_index: self.read_index }
    }

    fn get_prefix(&self) -> InputPrefix {
        let digest = u64::from_le_bytes(self.hasher.finalize().as_bytes().as_chunks().0[0]);
        InputPrefix { line_count: self.line_count, digest }
    }

    /// Advances by one line, whose document has `input_hash`. Fails if the other attempts had
    /// another input.
    pub fn add_line(
        &mut self,
        input_hash: &[u8],
        hash_id: impl FnOnce() -> DocumentHash,
    ) -> Result<LineState> {
        self.hasher.update(input_hash);
        self.line_count += 1;
        let state = match (!self.expected.is_empty()).then(hash_id) {
            Some(hash) if self.stored.contains_line(self.line_count, hash) => LineState::Stored,
            Some(hash) if self.done.contains_line(self.line_count, hash) => {
                LineState::PossiblySkipped(hash)
            }
            _ => LineState::New,
        };
        while let Some(&prefix) = self.expected.first()
            && prefix.line_count == self.line_count
        {
            if prefix != self.get_prefix() {
                return Err(Error::IdempotencyKeyReused);
            }
            self.expected.pop_first();
        }
        Ok(state)
    }

    /// Fails if another attempt had a longer input.
    pub fn check_end(&self) -> Result<()> {
        if self.expected.is_empty() { Ok(()) } else { Err(Error::IdempotencyKeyReused) }
    }
}

/// The lines of one chunk or batch.
#[derive(Clone, Copy)]
pub(in crate::indexer) struct PendingLines {
    pub input: InputPrefix,
    previous_input: InputPrefix,
    /// The index up to which the other attempts' parts were read.
    read_index: u64,
}

/// A part that this attempt is about to store.
pub(in crate::indexer) struct PendingPart {
    pub record: PartRecord,
    pub lines: PendingLines,
}

impl PendingPart {
    /// Whether `step` of another attempt may have stored a line of this part since the progress was read.
    pub(super) fn is_overlapped_by(&self, step: &LoggedStep<PartRecord>) -> bool {
        let PendingLines { previous_input, read_index, .. } = self.lines;
        step.index > read_index && step.record.input.line_count > previous_input.line_count
    }

    /// Returns those `hashes` that other attempts have stored in `later_parts`. Fails if one of
    /// them has skipped a line, or divided the input in another way.
    pub(super) fn list_published(
        &self,
        later_parts: Vec<PartRecord>,
        hashes: impl Iterator<Item = DocumentHash>,
    ) -> Result<Vec<DocumentHash>> {
        let mut is_published = [false; BUCKET_COUNT];
        let input = self.record.input;
        let has_equal_input = later_parts.iter().any(|part| part.input == input);
        for part in later_parts {
            let is_continuation = has_equal_input && part.input.line_count > input.line_count;
            if !part.is_complete || (part.input != input && !is_continuation) {
                return Err(Error::Superseded);
            }
            part.buckets.for_each(|bucket| is_published[usize::from(bucket)] = true);
        }
        Ok(hashes.filter(|&hash| is_published[usize::from(get_bucket(hash))]).collect())
    }
}
