//! What a coordinator asks an owner.

use std::sync::Arc;

use bytes::Bytes;
use sealdex_protocol::{RunId, SegmentId, codec};
use sealdex_scheme::ordinals::OrdinalSet;
use serde::{Deserialize, Serialize};

use super::hidden_sets::HiddenSets;
use crate::Error;
use crate::peers::PeerRequest;
use crate::search::batch::CandidateSource;
use crate::search::collector::{PageBasis, PartialResults};
use crate::search::ranking::SampleSums;
use crate::search::request::PreparedSearch;
use crate::search::scope::Scope;

const MIN_PADDED_BYTES: usize = 1 << 10;
/// Longer values have only the padding of their message.
const MAX_PADDED_BYTES: usize = 1 << 20;

/// Some tasks on the same runs of one snapshot.
#[derive(Serialize, Deserialize)]
pub(super) struct PartRequest {
    pub segments: Vec<SegmentId>,
    /// `None` only for [`Goal::Prefetch`] and [`Goal::Candidates`].
    pub hidden: Option<HiddenSets>,
    /// [`Tasks`], from [`encode_padded`].
    pub tasks: Bytes,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Tasks {
    /// Each is an encoded [`Task`], which all parts of its search share.
    pub tasks: Vec<Bytes>,
    /// The encoded walls that the owner has asked for.
    pub walls: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Task {
    pub search: Arc<PreparedSearch>,
    /// The keys of all walls of the search's restriction.
    pub wall_keys: Vec<u128>,
    pub goal: Goal,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Goal {
    /// Starts the rounds for a later [`Self::Results`], which does not depend on this.
    Prefetch {
        plan_id: u128,
        scope: Scope,
    },
    Results {
        plan_id: u128,
        scope: Scope,
        basis: PageBasis,
        is_batched: bool,
    },
    SampleSums {
        bit_count: u32,
    },
    Candidates(CandidateSource),
}

/// The variant is that of the [`Goal`].
#[derive(Serialize, Deserialize)]
pub(super) enum Output {
    Prefetch,
    Results(Box<PartialResults>),
    SampleSums(SampleSums),
    Candidates(Vec<(RunId, OrdinalSet)>),
}

#[derive(Serialize, Deserialize)]
pub(super) enum TaskFailure {
    /// Another owner would refuse the task too.
    InvalidInput {
        field: String,
        reason: String,
    },
    Overloaded {
        reason: String,
    },
    Unavailable {
        reason: String,
    },
}

pub(super) type Outcome = Result<Output, TaskFailure>;

#[derive(Serialize, Deserialize)]
pub(super) enum PartReply {
    /// An [`Outcome`] for each task, from [`encode_padded`].
    Outcomes(Bytes),
    /// No task has run, because the owner lacks these walls, or a version of a hidden set.
    CacheMiss { wall_keys: Vec<u128>, lacks_hidden_sets: bool },
}

impl PeerRequest for PartRequest {
    const METHOD: &'static str = "search-part";
    type Reply = PartReply;
}

/// Shows that an owner is up.
#[derive(Serialize, Deserialize)]
pub(super) struct Ping {
    /// Whether it must also reach the servers.
    pub runs_barrier: bool,
}

impl PeerRequest for Ping {
    const METHOD: &'static str = "search-ping";
    type Reply = ();
}

/// Pads to a power of two, since the network must not learn the length of a query or of a result.
pub(super) fn encode_padded(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::with_capacity(MIN_PADDED_BYTES);
    codec::encode_into(value, &mut bytes);
    if bytes.len() < MAX_PADDED_BYTES {
        bytes.resize(bytes.len().max(MIN_PADDED_BYTES).next_power_of_two(), 0);
    }
    bytes.into()
}

impl From<Error> for TaskFailure {
    fn from(error: Error) -> Self {
        match error {
            Error::InvalidInput { field, reason } => Self::InvalidInput { field, reason },
            Error::Overloaded { reason } => Self::Overloaded { reason },
            Error::Unavailable { reason } => Self::Unavailable { reason },
            error => Self::Unavailable { reason: error.to_string() },
        }
    }
}

impl From<TaskFailure> for Error {
    fn from(failure: TaskFailure) -> Self {
        match failure {
            TaskFailure::InvalidInput { field, reason } => Self::InvalidInput { field, reason },
            TaskFailure::Overloaded { reason } => Self::Overloaded { reason },
            TaskFailure::Unavailable { reason } => Self::Unavailable { reason },
        }
    }
}

#[cfg(test)]
mod tests {
    use sealdex_scheme::keys::{Keys, MasterKey};
    use sealdex_text::query::parse_query;

    use super::*;
    use crate::formula::Wall;
    use crate::search::batch::SnapshotView;
    use crate::search::collector::ResultCollector;
    use crate::search::matches::Matches;
    use crate::{FacetRequest, FieldOrder, SearchRequest, SortOrder};

    /// During an upgrade, gateways of two releases search for each other. The encoding has no field
    /// names, so one would misread a change. After a release, a change needs a new `METHOD` beside it.
    #[test]
    fn encoding_of_tasks_and_results_is_unchanged() {
        let keys = &Keys::new(&MasterKey::from_bytes([1; 32]), [0; 16]);
        let snapshot = SnapshotView::from_runs(Arc::default(), Arc::default());
        let text = "(\"a b\" OR c w/3 dog*) lease* -e date:2002 amount:1..99999 client:*";
        let mut hasher = blake3::Hasher::new();
        for (text, sort, limit) in [
            (text, SortOrder::Hash, None),
            (text, SortOrder::Date, Some(5)),
            (text, SortOrder::Field, Some(5)),
            ("client:acme lease", SortOrder::Relevance, Some(5)),
        ] {
            let request = SearchRequest {
                query: Some(parse_query(text).unwrap()),
                sort,
                limit,
                field_order: FieldOrder { field: "amount".into(), is_descending: true },
                facets: Some(FacetRequest { fields: vec!["client".into()], ..Default::default() }),
                ..SearchRequest::default()
            };
            let search = Arc::new(PreparedSearch::new(keys, request).unwrap());
            let basis = PageBasis::new(&search, &snapshot, None);
            let matches = &mut Matches::from_tail(Arc::default(), Vec::new());
            let collector = ResultCollector::new(keys, &search, &basis);
            let partial = collector.collect_matches(matches, &snapshot, None).unwrap();
            let wall = Wall::new(keys, &parse_query("client:acme -public").unwrap());
            let goal = Goal::Results { plan_id: 1, scope: Scope::ALL, basis, is_batched: true };
            let task = Task { search, wall_keys: vec![wall.key], goal };
            hasher.update(&codec::encode(&(task, wall, Output::Results(partial.into()))));
        }
        assert_eq!(&hasher.finalize().to_hex()[..16], "ab7520baef783d94");
    }
}
