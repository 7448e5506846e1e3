//! The log that a restarted server requires of every candidate.
//!
//! If all servers stop at once, evidence of the last writes is lost with their memory, and a
//! rollback of just those writes cannot be proved. The longest log still has their entries. Hearing
//! from a leader does not end the requirement, because that leader may fail before it has sent them.

use parking_lot::Mutex;
use sealdex_protocol::EntryId;

#[derive(Default)]
pub(in crate::log) struct RequiredLog(Mutex<LongestLogs>);

/// The longest log among the peers that answered.
#[derive(Default)]
struct LongestLogs {
    since_start: EntryId,
    /// In the last two rounds of reports, so that one lost reply does not end the requirement.
    recent: [EntryId; 2],
    /// Whether the gateways' heads are known to cover every acknowledged update.
    has_witnesses: bool,
}

impl RequiredLog {
    pub fn require_entry(&self, entry: EntryId) {
        let mut logs = self.0.lock();
        (logs.since_start, logs.recent) = (entry, [entry; 2]);
    }

    /// Records the longest log in new reports of the servers that can campaign.
    pub fn record_longest_log(&self, entry: EntryId) {
        let mut logs = self.0.lock();
        logs.since_start = entry.max(logs.since_start);
        logs.recent = [entry, logs.recent[0]];
    }

    /// Whether the longest log is on a failed server, and only the witnesses' heads can replace it.
    pub fn awaits_witnesses(&self) -> bool {
        let logs = self.0.lock();
        !logs.has_witnesses && logs.recent[0] < logs.since_start
    }

    pub fn record_witnesses(&self) {
        self.0.lock().has_witnesses = true;
    }

    /// The last entries of a log may be uncommitted and on a failed server only, so the witnesses'
    /// heads replace the log of one that cannot campaign.
    pub fn get_entry(&self) -> EntryId {
        let LongestLogs { since_start, recent, has_witnesses } = *self.0.lock();
        if has_witnesses { recent[0].max(recent[1]) } else { since_start }
    }
}
