//! The versions that a read may return. Each document has one writer, which repeats a write until
//! it is acknowledged, so its versions are totally ordered.

use super::corpus::ABSENT;
use crate::checker::{Violation, ViolationKind};

/// A write is identified by the logical time of its start, which is also the version that it puts.
pub(super) struct Registers {
    /// For each document, its writes in order: the start, and whether it is a delete.
    writes: Vec<Vec<(u32, bool)>>,
    /// For each logical time at which a write started, the time of its acknowledgment.
    end_times: Vec<u32>,
}

impl Registers {
    pub fn new(document_count: usize) -> Self {
        Self { writes: vec![vec![(0, true)]; document_count], end_times: vec![0] }
    }

    pub fn advance_time(&mut self) -> u32 {
        self.end_times.push(u32::MAX);
        self.end_times.len() as u32 - 1
    }

    /// Returns the write's version.
    pub fn begin_write(
        &mut self,
        numbers: impl IntoIterator<Item = usize>,
        is_delete: bool,
    ) -> u32 {
        let version = self.advance_time();
        numbers.into_iter().for_each(|number| self.writes[number].push((version, is_delete)));
        version
    }

    pub fn acknowledge_write(&mut self, version: u32) {
        self.end_times[version as usize] = self.advance_time();
    }

    /// Returns, newest first, the versions of a document since `start_time`.
    pub fn list_versions(&self, number: usize, start_time: u32) -> impl Iterator<Item = u32> {
        let writes = &self.writes[number];
        let is_acknowledged =
            |&(version, _): &(u32, bool)| self.end_times[version as usize] < start_time;
        let oldest = writes.iter().rposition(is_acknowledged).unwrap_or(0);
        writes[oldest..]
            .iter()
            .rev()
            .map(|&(version, is_delete)| if is_delete { ABSENT } else { version })
    }

    /// Checks that the documents with `is_found` are those with a version that `is_match` accepts.
    pub fn check_search(
        &self,
        start_time: u32,
        is_found: &[bool],
        is_match: impl Fn(usize, u32) -> bool,
    ) -> Result<(), Violation> {
        for (number, &is_found) in is_found.iter().enumerate() {
            let explains = |version| (version != ABSENT && is_match(number, version)) == is_found;
            let kind = if is_found {
                ViolationKind::ExtraDocument
            } else {
                ViolationKind::MissingDocument
            };
            self.check_document(number, start_time, explains, kind, "a search")?;
        }
        Ok(())
    }

    /// Checks that `versions` are one snapshot: with a write, it has all that preceded that write.
    pub fn check_snapshot(&self, start_time: u32, versions: &[u32]) -> Result<(), Violation> {
        let start_time = versions.iter().copied().fold(start_time, u32::max);
        for (number, &actual) in versions.iter().enumerate() {
            let kind = if actual == ABSENT {
                ViolationKind::MissingDocument
            } else {
                ViolationKind::WrongVersion
            };
            let source = format_args!("a snapshot with version {actual}");
            self.check_document(number, start_time, |version| version == actual, kind, source)?;
        }
        Ok(())
    }

    /// Checks that a version since `start_time` `explains` what `source` returned for a document.
    pub fn check_document(
        &self,
        number: usize,
        start_time: u32,
        explains: impl FnMut(u32) -> bool,
        kind: ViolationKind,
        source: impl std::fmt::Display,
    ) -> Result<(), Violation> {
        if self.list_versions(number, start_time).any(explains) {
            return Ok(());
        }
        let expected = Vec::from_iter(self.list_versions(number, start_time));
        let kind = if expected == [ABSENT] { ViolationKind::ResurrectedDocument } else { kind };
        let description = format!(
            "{source} at logical time {start_time} contradicts versions {expected:?} of heavy document {number}"
        );
        Err(Violation { kind, description })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn planted_violations_are_detected_and_concurrent_reads_are_not() {
        let mut registers = Registers::new(2);
        let early = registers.advance_time();
        let [old, new, _] =
            [(0..2, false), (0..1, false), (1..2, true)].map(|(numbers, is_delete)| {
                let version = registers.begin_write(numbers, is_delete);
                registers.acknowledge_write(version);
                version
            });
        let late = registers.advance_time();
        for (start_time, versions, expected) in [
            (late, [new, ABSENT], None),
            (early, [old, old], None),
            (early, [new, old], None),
            (late, [new, old], Some(ViolationKind::ResurrectedDocument)),
            (late, [old, ABSENT], Some(ViolationKind::WrongVersion)),
            (late, [ABSENT, ABSENT], Some(ViolationKind::MissingDocument)),
        ] {
            let violation = registers.check_snapshot(start_time, &versions).err();
            assert_eq!(violation.map(|violation| violation.kind), expected, "{versions:?}");
        }
        for (is_found, is_valid) in
            [([true, false], true), ([true, true], false), ([false; 2], false)]
        {
            assert_eq!(registers.check_search(late, &is_found, |_, _| true).is_ok(), is_valid);
        }
        let newest = registers.begin_write([0], false);
        assert!(registers.check_snapshot(early, &[newest, old]).is_err(), "the snapshot is torn");
    }
}
