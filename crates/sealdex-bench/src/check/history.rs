//! Which versions of each document a search may see, given the real-time order of requests.

use std::time::Instant;

use foldhash::HashMap;

use crate::workload::Corpus;

/// Bounds on the instant at which an update took effect.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UpdateWindow {
    pub start: Instant,
    /// `None` if the update was never acknowledged: it may apply at any later time.
    pub end: Option<Instant>,
}

/// The updates that may have applied during a run.
#[derive(Clone, Debug)]
pub(crate) struct UpdateLog {
    /// Updates with a lower sequence number were acknowledged before the run.
    pub first_sequence: u64,
    /// The window of each update from `first_sequence` on. Later updates were not sent.
    pub windows: Vec<UpdateWindow>,
}

/// The versions of every document over one run.
pub(super) struct History {
    pub corpus: Corpus,
    /// By document number; `None` for a document that is absent at the start of the run.
    initial_versions: Vec<Option<u8>>,
    /// The updates of the run, in the order in which they apply, by document number.
    changes: HashMap<u32, Vec<(UpdateWindow, Option<u8>)>>,
}

impl History {
    pub fn new(corpus: Corpus, log: &UpdateLog) -> Self {
        let update_count = log.first_sequence as usize + log.windows.len();
        let mut initial_versions = vec![Some(0); corpus.document_count as usize];
        initial_versions.resize(initial_versions.len() + update_count, None);
        for update in (0..log.first_sequence).filter_map(|sequence| corpus.get_update(sequence)) {
            initial_versions[update.number as usize] = update.version;
        }
        let mut changes = HashMap::<_, Vec<_>>::default();
        for (sequence, &window) in (log.first_sequence..).zip(&log.windows) {
            let Some(update) = corpus.get_update(sequence) else { continue };
            changes.entry(update.number).or_default().push((window, update.version));
        }
        Self { corpus, initial_versions, changes }
    }

    /// An exclusive upper bound on document numbers.
    pub fn get_number_limit(&self) -> u32 {
        self.initial_versions.len() as u32
    }

    /// Whether an update of the run targets document `number`.
    pub fn is_updated(&self, number: u32) -> bool {
        self.changes.contains_key(&number)
    }

    /// Every version that document `number` has at some time of the run.
    pub fn list_versions(&self, number: u32) -> impl Iterator<Item = u8> {
        let later_versions = self.get_changes(number).iter().filter_map(|&(_, version)| version);
        self.get_initial_version(number).into_iter().chain(later_versions)
    }

    /// The states of document `number` that a search from `start` to `end` may see; `None` is
    /// absence. These are the last state acknowledged before `start` and every concurrent one.
    pub fn list_visible_states(
        &self,
        number: u32,
        start: Instant,
        end: Instant,
    ) -> impl Iterator<Item = Option<u8>> {
        let changes = self.get_changes(number);
        let is_acknowledged = |window: &UpdateWindow| window.end.is_some_and(|time| time < start);
        let (state, later_changes) =
            match changes.iter().rposition(|(window, _)| is_acknowledged(window)) {
                Some(index) => (changes[index].1, &changes[index + 1..]),
                None => (self.get_initial_version(number), changes),
            };
        let concurrent = later_changes.iter().filter(move |(window, _)| window.start <= end);
        std::iter::once(state).chain(concurrent.map(|&(_, version)| version))
    }

    fn get_initial_version(&self, number: u32) -> Option<u8> {
        *self.initial_versions.get(number as usize)?
    }

    fn get_changes(&self, number: u32) -> &[(UpdateWindow, Option<u8>)] {
        self.changes.get(&number).map_or(&[], Vec::as_slice)
    }
}
