//! The setting that lists recent imports, and what one import has seen of it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use sealdex_protocol::ids::SessionId;
use serde::{Deserialize, Serialize};

use super::input_summary::{Fingerprint, InputSummary};
use crate::Result;
use crate::attempt::Attempt;
use crate::cluster::Cluster;
use crate::settings::{decode_setting, get_setting};

pub(super) const IMPORTS_SETTING: &str = "recent-imports";
const MAX_RECENT_IMPORTS: usize = 256;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct RecentImport {
    pub start_index: u64,
    pub input: InputSummary,
    pub phase: Phase,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Phase {
    /// It may have published a version that a later document of its input replaces.
    PublishingChunks,
    /// It began to publish after its input had ended.
    PublishingWholeInput,
    Finished(Fingerprint),
    /// The last entry of a full list. It stands for all imports that have left the list, and has
    /// their highest `start_index`.
    Evicted,
    /// Like `Finished`, but it skipped batches that an attempt with its key applied before `start_index`.
    Resumed(Fingerprint),
}

impl Phase {
    /// Returns the fingerprint of an input that is completely published.
    pub fn get_fingerprint(self) -> Option<Fingerprint> {
        match self {
            Self::Finished(fingerprint) | Self::Resumed(fingerprint) => Some(fingerprint),
            Self::PublishingChunks | Self::PublishingWholeInput | Self::Evicted => None,
        }
    }
}

/// Returns the setting's version and the imports, the last written first.
pub(super) fn list_recent_imports(cluster: &Cluster) -> Result<(u64, VecDeque<RecentImport>)> {
    decode_setting(get_setting(cluster, IMPORTS_SETTING)?)
}

/// Adds `import` to `imports`, or replaces its earlier phase.
pub(super) fn insert_import(imports: &mut VecDeque<RecentImport>, import: RecentImport) {
    imports
        .retain(|other| other.start_index != import.start_index || other.phase == Phase::Evicted);
    imports.push_front(import);
    let evicted = imports.drain(MAX_RECENT_IMPORTS.min(imports.len())..);
    if let Some(start_index) = evicted.map(|other| other.start_index).max() {
        imports.push_back(RecentImport {
            start_index,
            input: InputSummary::Empty,
            phase: Phase::Evicted,
        });
    }
}

/// The imports that began after one import may have arrived.
pub(super) struct LaterImports {
    own_index: u64,
    min_index: u64,
    /// By `start_index`. Those with another first document are dropped once the own one is known.
    pub candidates: BTreeMap<u64, RecentImport>,
    /// Whether there is any.
    pub has_any: bool,
    /// Whether one began while this process stalled.
    pub has_any_during_stall: bool,
    /// Whether one may have left the setting before it was read.
    pub has_gap: bool,
    read_version: Option<u64>,
    /// An index that precedes every stall after the first `stall_count`.
    index_before_stall: u64,
    stall_count: u32,
    stalls: Vec<RangeInclusive<u64>>,
}

impl LaterImports {
    /// `own_index` is the import's `start_index`, and `min_index` precedes its arrival.
    pub fn new(own_index: u64, min_index: u64) -> Self {
        Self {
            own_index,
            min_index,
            candidates: BTreeMap::new(),
            has_any: false,
            has_any_during_stall: false,
            has_gap: false,
            read_version: None,
            index_before_stall: min_index,
            stall_count: 0,
            stalls: Vec::new(),
        }
    }

    /// Returns the candidates that may have `input`, and whose caller may have received a success, or may yet.
    pub fn list_possible_retries(
        &self,
        cluster: &Cluster,
        input: &InputSummary,
    ) -> Vec<RecentImport> {
        let candidates = self.candidates.values().copied();
        let candidates = candidates.filter(|other| other.input.may_equal(input));
        let check_candidate = |mut other: RecentImport| {
            // The final command of an import, which precedes its reply, closes its session.
            let session = SessionId(other.start_index);
            let is_published = other.phase.get_fingerprint().is_some();
            if is_published && cluster.read_state(|state| state.is_session_closed(session)) {
                return Some(other);
            } else if is_published {
                other.phase = Phase::PublishingWholeInput;
            }
            // An unfinished import that started earlier yields to this one once that has registered.
            (other.start_index > self.own_index).then_some(other)
        };
        candidates.filter_map(check_candidate).collect()
    }

    /// Reads the replica. Call it before [`MAX_RECENT_IMPORTS`] further writes to the setting.
    pub async fn read_setting(
        &mut self,
        attempt: &Attempt,
        first_document: Option<Fingerprint>,
    ) -> Result<()> {
        let cluster = attempt.get_cluster();
        let index = cluster.get_index();
        let stall_count = attempt.count_stalls();
        if stall_count != self.stall_count {
            cluster.run_barrier().await?;
            self.stalls.push(self.index_before_stall + 1..=cluster.get_index());
            self.stall_count = stall_count;
        } else if self.read_version
            == Some(cluster.read_state(|state| state.get_setting_version(IMPORTS_SETTING)))
        {
            self.index_before_stall = index;
            return Ok(());
        }
        let (version, imports) = list_recent_imports(cluster)?;
        let has_all_writes =
            self.read_version.is_some_and(|read| version - read <= MAX_RECENT_IMPORTS as u64);
        for other in imports.into_iter().filter(|other| other.start_index > self.min_index) {
            if other.phase == Phase::Evicted {
                self.has_gap |= !has_all_writes;
            } else if other.start_index != self.own_index {
                self.has_any = true;
                self.has_any_during_stall |=
                    self.stalls.iter().any(|stall| stall.contains(&other.start_index));
                self.candidates.insert(other.start_index, other);
            }
        }
        if first_document.is_some() {
            self.candidates.retain(|_, other| other.input.get_first_document() == first_document);
        }
        (self.read_version, self.index_before_stall) = (Some(version), index);
        Ok(())
    }
}
