//! The progress of an import, in bulk or in batches: for each bucket, how many lines are done.
//!
//! Publications and batches apply in input order, so every earlier line of their buckets is done.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

use sealdex_scheme::keys::DocumentHash;
use serde::{Deserialize, Serialize};

use super::spool::{BUCKET_COUNT, get_bucket};
use crate::jobs::LineVersions;
use crate::{Error, Result};

/// Bounds the progress at about 50 KB.
const MAX_SKIPPED_RUNS: usize = 16_384;

/// The first lines of an input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct InputPrefix {
    pub line_count: u64,
    digest: [u8; 16],
}

/// The value of an import's job.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "EncodedLines", into = "EncodedLines")]
pub(crate) struct DoneLines {
    buckets: Vec<InputPrefix>,
    /// The line counts at those done lines that were left out because they would erase content,
    /// until a line with content replaces them.
    skipped: BTreeSet<u64>,
}

/// Each run of equal buckets with its length, and each run of skipped lines as its gap and its length.
#[derive(Default, Serialize, Deserialize)]
struct EncodedLines(Vec<(usize, InputPrefix)>, Vec<(u64, u64)>);

impl From<EncodedLines> for DoneLines {
    fn from(EncodedLines(bucket_runs, skipped_runs): EncodedLines) -> Self {
        let runs = bucket_runs.into_iter().map(|(length, done)| std::iter::repeat_n(done, length));
        let mut buckets = Vec::from_iter(runs.flatten());
        buckets.resize(BUCKET_COUNT, InputPrefix::default());
        let mut end = 0;
        let skipped = skipped_runs.into_iter().flat_map(|(gap, length)| {
            end += gap + length;
            end - length..end
        });
        Self { buckets, skipped: skipped.collect() }
    }
}

impl From<DoneLines> for EncodedLines {
    fn from(lines: DoneLines) -> Self {
        let buckets = lines.buckets.chunk_by(PartialEq::eq).map(|run| (run.len(), run[0]));
        Self(buckets.collect(), lines.list_skipped_runs())
    }
}

impl Default for DoneLines {
    fn default() -> Self {
        EncodedLines::default().into()
    }
}

/// What the other attempts have done with a line.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum LineState {
    New,
    Stored,
    /// It would have erased content.
    Skipped,
}

impl DoneLines {
    /// Returns the state of the last of the first `line_count` lines, whose document has `hash`.
    pub fn get_line_state(&self, line_count: u64, hash: DocumentHash) -> LineState {
        if self.is_skipped(line_count) {
            LineState::Skipped
        } else if line_count <= self.buckets[usize::from(get_bucket(hash))].line_count {
            LineState::Stored
        } else {
            LineState::New
        }
    }

    /// Whether the last of the first `line_count` lines is [`LineState::Skipped`].
    pub fn is_skipped(&self, line_count: u64) -> bool {
        self.skipped.contains(&line_count)
    }

    /// Records that `part` is done. Each of `skips` reaches from a skipped line of its buckets to the
    /// line that replaces it.
    pub(super) fn add_part(&mut self, part: &PendingPart, skips: Vec<Range<u64>>) -> Result<()> {
        let input = part.lines.input;
        for bucket in part.buckets.clone().map(usize::from) {
            self.buckets[bucket] = input.max(self.buckets[bucket]);
        }
        for lines in skips.into_iter().filter(|lines| lines.start <= input.line_count) {
            match lines.contains(&input.line_count) {
                true => self.skipped.insert(lines.start),
                false => self.skipped.remove(&lines.start),
            };
        }
        if self.list_skipped_runs().len() > MAX_SKIPPED_RUNS {
            let reason = format!(
                "has over {MAX_SKIPPED_RUNS} separate lines without text or file that would erase \
                 content; remove them, or overwrite the documents with --replace (replace=true)"
            );
            return Err(Error::from_input("the input", reason));
        }
        Ok(())
    }

    fn list_skipped_runs(&self) -> Vec<(u64, u64)> {
        let (lines, mut end) = (Vec::from_iter(self.skipped.iter().copied()), 0);
        let encode_run = |run: &[u64]| {
            let length = run.len() as u64;
            (run[0] - std::mem::replace(&mut end, run[0] + length), length)
        };
        lines.chunk_by(|line, next| line + 1 == *next).map(encode_run).collect()
    }
}

/// The lines of one chunk or batch.
#[derive(Clone, Copy)]
pub(in crate::indexer) struct PendingLines {
    pub(super) input: InputPrefix,
    previous_count: u64,
}

/// Those `lines` in `buckets`, which this attempt is about to store.
pub(in crate::indexer) struct PendingPart {
    pub buckets: RangeInclusive<u8>,
    pub lines: PendingLines,
    pub line_versions: LineVersions,
    /// The lines that a restore omits with a warning.
    pub skipped: Vec<DocumentHash>,
}

/// This attempt's position in its input, and the progress that preceded it.
pub(super) struct InputPosition {
    earlier: DoneLines,
    /// The prefixes that other attempts have read, and this one has not reached.
    expected: BTreeSet<InputPrefix>,
    hasher: blake3::Hasher,
    line_count: u64,
    /// Where the last chunk or batch ended.
    ended_count: u64,
}

impl InputPosition {
    pub fn new(earlier: DoneLines) -> Self {
        let (expected, hasher, line_count, ended_count) = Default::default();
        let mut position =
            Self { earlier: earlier.clone(), expected, hasher, line_count, ended_count };
        position.expect_prefixes(&earlier);
        position
    }

    /// Returns the progress when this attempt began.
    pub fn get_earlier_lines(&self) -> &DoneLines {
        &self.earlier
    }

    /// Adds what identifies a request that changes more than documents. It must precede the lines.
    pub fn add_request(&mut self, request: &[u8]) {
        self.hasher.update(request);
    }

    /// Advances by one line, whose document has `input_hash`. Fails if another attempt had another input.
    pub fn add_line(
        &mut self,
        input_hash: &[u8],
        hash_id: impl FnOnce() -> DocumentHash,
    ) -> Result<LineState> {
        self.hasher.update(input_hash);
        self.line_count += 1;
        let state = match self.expected.is_empty() {
            true => LineState::New,
            false => self.earlier.get_line_state(self.line_count, hash_id()),
        };
        while let Some(&prefix) = self.expected.first()
            && prefix.line_count == self.line_count
        {
            self.check_prefix(prefix)?;
            self.expected.pop_first();
        }
        Ok(state)
    }

    /// Ends a chunk or a batch at the current line.
    pub fn end_lines(&mut self) -> PendingLines {
        let previous_count = std::mem::replace(&mut self.ended_count, self.line_count);
        PendingLines { input: self.get_prefix(), previous_count }
    }

    /// Fails if another attempt had a longer input.
    pub fn check_end(&self) -> Result<()> {
        if self.expected.is_empty() { Ok(()) } else { Err(Error::IdempotencyKeyReused) }
    }

    /// Returns those `hashes` of `part` that concurrent attempts have stored, as `current` shows.
    /// Fails if one of them has skipped a line, or has stored only some lines of a bucket.
    pub fn list_published(
        &mut self,
        current: &DoneLines,
        part: &PendingPart,
        hashes: impl Iterator<Item = DocumentHash>,
    ) -> Result<Vec<DocumentHash>> {
        let PendingLines { input, previous_count } = part.lines;
        self.expect_prefixes(current);
        let has_new_skip = !current.skipped.is_subset(&self.earlier.skipped);
        let mut is_published = [false; BUCKET_COUNT];
        for bucket in part.buckets.clone().map(usize::from) {
            let done = current.buckets[bucket];
            if done.line_count <= previous_count.max(self.earlier.buckets[bucket].line_count) {
                continue;
            } else if done.line_count == input.line_count {
                self.check_prefix(done)?;
            }
            if done.line_count < input.line_count || has_new_skip {
                return Err(Error::Superseded);
            }
            is_published[bucket] = true;
        }
        Ok(hashes.filter(|&hash| is_published[usize::from(get_bucket(hash))]).collect())
    }

    fn expect_prefixes(&mut self, lines: &DoneLines) {
        let prefixes = lines.buckets.iter().copied();
        self.expected.extend(prefixes.filter(|prefix| prefix.line_count > self.line_count));
    }

    fn check_prefix(&self, prefix: InputPrefix) -> Result<()> {
        if prefix == self.get_prefix() { Ok(()) } else { Err(Error::IdempotencyKeyReused) }
    }

    fn get_prefix(&self) -> InputPrefix {
        let digest = *self.hasher.finalize().as_bytes().first_chunk().expect("32 bytes");
        InputPrefix { line_count: self.line_count, digest }
    }
}
