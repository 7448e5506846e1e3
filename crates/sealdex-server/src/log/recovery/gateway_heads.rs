//! What the gateways have reported about the log since this process started.
//!
//! A gateway stores its *head*, the last committed entry that it has seen, before it acknowledges an
//! update. That proves a rollback even when every server that has the update is unreachable.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use sealdex_protocol::limits::MAX_GATEWAYS;
use sealdex_protocol::recovery::{Challenge, HeadReport};
use sealdex_protocol::{EntryId, KeyFingerprint};

/// How long reports are ignored after their heads were discarded, so that the server can catch up.
const DISCARD_PERIOD: Duration = Duration::from_secs(10);
/// An admin's acceptance of a loss ends after this time, so that it does not apply to a later outage.
const ACCEPTANCE_PERIOD: Duration = Duration::from_secs(10);

/// A challenge that its server has not repeated for this long is no longer passed to gateways.
const CHALLENGE_PERIOD: Duration = Duration::from_secs(10);

type WitnessHeads = BTreeMap<KeyFingerprint, EntryId>;

pub(in crate::log) struct GatewayHeads {
    /// The challenge of this process.
    pub challenge: Challenge,
    state: Mutex<HeadState>,
    /// The term of the highest head, which every read barrier reads.
    term: AtomicU64,
}

#[derive(Default)]
struct HeadState {
    generation: u64,
    highest: EntryId,
    has_direct_report: bool,
    has_relayed_head: bool,
    discard_time: Option<Instant>,
    acceptance_time: Option<Instant>,
    /// The challenges of this server and of its peers by their numbers, each with its answers. A
    /// gateway may reach only one of the servers that need its head.
    challenges: BTreeMap<u16, (Challenge, Instant, WitnessHeads)>,
    /// The encrypted heads that witnesses have published for clients without a head file.
    published_heads: BTreeMap<KeyFingerprint, Bytes>,
}

impl GatewayHeads {
    pub fn new() -> Self {
        Self { challenge: rand::random(), state: Mutex::default(), term: AtomicU64::new(0) }
    }

    /// Records the `report` of a client, and returns the challenges for its next one.
    pub fn record_report(&self, report: &HeadReport) -> Vec<Challenge> {
        let mut state = self.state.lock();
        state.has_direct_report = true;
        if report.generation > state.generation {
            (state.generation, state.highest) = (report.generation, EntryId::default());
            state.challenges.values_mut().for_each(|(_, _, heads)| heads.clear());
            self.term.store(0, Ordering::SeqCst);
        }
        if report.generation == state.generation {
            self.raise_head(&mut state, report.entry);
            for (challenge, _, heads) in state.challenges.values_mut() {
                if let Some(key) = report.witness
                    && report.challenges.contains(challenge)
                    && (heads.len() < MAX_GATEWAYS || heads.contains_key(&key))
                {
                    let head = heads.entry(key).or_default();
                    *head = report.entry.max(*head);
                }
            }
        }
        let recent =
            state.challenges.values().filter(|(_, time, _)| time.elapsed() < CHALLENGE_PERIOD);
        recent.map(|(challenge, ..)| *challenge).collect()
    }

    /// Passes the `challenge` of server `number` to the gateways, and returns their answers so far.
    /// `None` withdraws it.
    pub fn collect_answers(&self, number: u16, challenge: Option<Challenge>) -> WitnessHeads {
        let challenges = &mut self.state.lock().challenges;
        let previous = challenges.remove(&number);
        let Some(challenge) = challenge else { return WitnessHeads::new() };
        let previous = previous.filter(|(known, ..)| *known == challenge);
        let heads = previous.map(|(.., heads)| heads).unwrap_or_default();
        challenges.insert(number, (challenge, Instant::now(), heads.clone()));
        heads
    }

    /// Records an entry that covers the heads of all witnesses, some of which peers may have relayed.
    pub fn record_covering_entry(&self, entry: EntryId) {
        let mut state = self.state.lock();
        state.has_relayed_head |= !state.has_direct_report;
        self.raise_head(&mut state, entry);
    }

    /// Whether gateways have reported to this server's peers and never to itself.
    pub fn is_unreached_by_gateways(&self) -> bool {
        let state = self.state.lock();
        state.has_relayed_head && !state.has_direct_report
    }

    fn raise_head(&self, state: &mut HeadState, head: EntryId) {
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

    pub fn accept_loss(&self) {
        self.state.lock().acceptance_time = Some(Instant::now());
    }

    pub fn is_loss_accepted(&self) -> bool {
        self.state.lock().acceptance_time.is_some_and(|time| time.elapsed() < ACCEPTANCE_PERIOD)
    }

    pub fn publish_head(&self, key: KeyFingerprint, ciphertext: Bytes) {
        let heads = &mut self.state.lock().published_heads;
        if heads.len() < MAX_GATEWAYS || heads.contains_key(&key) {
            heads.insert(key, ciphertext);
        }
    }

    pub fn list_published_heads(&self) -> Vec<Bytes> {
        self.state.lock().published_heads.values().cloned().collect()
    }
}
