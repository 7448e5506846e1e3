//! What the gateways have reported about the log since this process started.
//!
//! A gateway stores its *head*, the last committed entry that it has seen, before it acknowledges an
//! update. That proves a rollback even when every server that has the update is unreachable.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sealdex_protocol::EntryId;

/// How long the other gateways have to report after the first one, whose head may be older.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long reports are ignored after their heads were discarded, so that the server can catch up.
const DISCARD_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct GatewayHeads {
    state: Mutex<HeadState>,
    /// The term of the highest head, which every read barrier reads.
    term: AtomicU64,
}

#[derive(Default)]
struct HeadState {
    highest: EntryId,
    first_report_time: Option<Instant>,
    /// The last report that came from a gateway itself.
    last_report_time: Option<Instant>,
    has_relayed_head: bool,
    discard_time: Option<Instant>,
}

impl GatewayHeads {
    /// Records the report of a gateway.
    pub fn record_head(&self, head: EntryId) {
        self.state.lock().last_report_time = Some(Instant::now());
        self.raise_head(head);
    }

    /// Returns the highest head while gateways are reporting, for a peer that they do not reach.
    pub fn get_head_for_relay(&self) -> Option<EntryId> {
        let state = self.state.lock();
        state.last_report_time.filter(|time| time.elapsed() < REPORT_TIMEOUT).map(|_| state.highest)
    }

    /// Records a peer's result of [`Self::get_head_for_relay`].
    pub fn record_relayed_head(&self, head: EntryId) {
        self.state.lock().has_relayed_head = true;
        self.raise_head(head);
    }

    /// Whether gateways have reported to this server's peers and never to itself.
    pub fn is_unreached_by_gateways(&self) -> bool {
        let state = self.state.lock();
        state.has_relayed_head && state.last_report_time.is_none()
    }

    fn raise_head(&self, head: EntryId) {
        let mut state = self.state.lock();
        state.first_report_time.get_or_insert_with(Instant::now);
        if state.discard_time.is_none_or(|time| time.elapsed() >= DISCARD_PERIOD) {
            self.term.fetch_max(head.term, Ordering::SeqCst);
            state.highest = state.highest.max(head);
        }
    }

    /// Discards the heads if they exclude the leader of `term`, which a majority of the other
    /// servers has confirmed. They come from a gateway whose revocation this server has missed.
    pub fn record_confirmed_term(&self, term: u64) {
        let mut state = self.state.lock();
        if state.highest.term > term {
            state.highest = EntryId { term, index: 0 };
            state.discard_time = Some(Instant::now());
            self.term.store(term, Ordering::SeqCst);
        }
    }

    pub fn get_highest(&self) -> EntryId {
        self.state.lock().highest
    }

    pub fn get_term(&self) -> u64 {
        self.term.load(Ordering::SeqCst)
    }

    /// Whether a gateway has reported, and no further report is expected.
    pub fn is_complete(&self) -> bool {
        self.state.lock().first_report_time.is_some_and(|time| time.elapsed() >= REPORT_TIMEOUT)
    }
}
