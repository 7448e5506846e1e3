//! Generates the searches of a mix and collects their answers for checking.

use std::collections::LinkedList;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rayon::prelude::*;
use smallvec::smallvec;

use super::update::UpdateTracker;
use super::users::User;
use crate::RequestError;
use crate::arguments::Mix;
use crate::check::{Answer, CheckSummary, RecordedSearch, check_searches, check_static_answer};
use crate::http::{Gateway, Request};
use crate::report::RequestKind;
use crate::requests::{AnswerParser, build_multi_search, build_search, split_multi_search_reply};
use crate::workload::{
    COMMON_LIMIT, DAY_LIMIT, Document, DocumentId, Keyword, RealCorpus, WorkloadRng,
    generate_common_query, generate_day_query, generate_query_for_document, get_keyword_names,
};

const PEAK_COMMON_FRACTION: f64 = 0.01;
/// The fraction of the searches of one document that target the most recently acknowledged update.
pub(super) const RECENT_UPDATE_FRACTION: f64 = 0.05;

/// Takes the answer of a search that ran during a period, for the check.
type AnswerHandler = Box<dyn FnOnce(Answer, Range<Instant>) + Send + Sync>;

pub(super) struct PreparedSearch {
    pub kind: RequestKind,
    pub request: Request,
    pub handle_answer: AnswerHandler,
}

/// A corpus with its plaintext model.
pub(super) trait SearchModel: Send + Sync {
    fn prepare_search(self: Arc<Self>, mix: Mix, rng: &mut WorkloadRng) -> PreparedSearch;

    /// Returns the number of the document with `id`, or `None` if the corpus cannot have it.
    fn find_number(&self, id: &str) -> Option<u32>;

    /// Completes the check of all answers. This may occupy every core for a minute.
    fn finish_check(&self) -> CheckSummary;
}

/// The generated corpus. Answers are recorded, and checked after the run.
pub(super) struct GeneratedModel {
    tracker: Arc<UpdateTracker>,
    /// Empty unless the mix is `day`.
    users: Arc<[User]>,
    check_fraction: f64,
    /// A `Vec` would stall every search while it grows.
    searches: Mutex<LinkedList<RecordedSearch>>,
}

/// A corpus from a file. It is never updated. Answers are recorded, and checked after the run.
pub(super) struct RealModel {
    corpus: RealCorpus,
    check_fraction: f64,
    searches: Mutex<LinkedList<(Vec<String>, Answer)>>,
}

/// Sends `searches` in one request, and returns one answer for each.
pub(super) async fn fetch_answers(
    gateway: &Gateway,
    model: &dyn SearchModel,
    searches: &[PreparedSearch],
    deadline: Instant,
) -> Result<Vec<Answer>, RequestError> {
    let create_parser = || AnswerParser::new(|id| model.find_number(id));
    if let [search] = searches {
        let mut parser = create_parser();
        gateway.stream_reply(&search.request, deadline, |chunk| parser.parse_chunk(chunk)).await?;
        return Ok(vec![parser.finish_answer()?]);
    }
    let request = build_multi_search(searches.iter().map(|search| &search.request));
    let reply = gateway.send_request(&request, deadline).await?;
    let answers = split_multi_search_reply(&reply, searches.len())?.map(|json| {
        let mut parser = create_parser();
        parser.parse_chunk(json);
        parser.finish_answer()
    });
    answers.collect()
}

impl GeneratedModel {
    pub fn new(tracker: Arc<UpdateTracker>, users: Arc<[User]>, check_fraction: f64) -> Self {
        Self { tracker, users, check_fraction, searches: Mutex::default() }
    }

    fn choose_recent_version(&self, rng: &mut WorkloadRng) -> Option<Document> {
        if !rng.random_bool(RECENT_UPDATE_FRACTION) {
            return None;
        }
        let sequence = self.tracker.get_last_acknowledged()?;
        self.tracker.corpus.generate_updated_versions(sequence).choose(rng)
    }
}

impl SearchModel for GeneratedModel {
    fn prepare_search(self: Arc<Self>, mix: Mix, rng: &mut WorkloadRng) -> PreparedSearch {
        let mut is_checked = rng.random_bool(self.check_fraction);
        let (kind, query, limit) = if mix == Mix::Commonest {
            (RequestKind::Commonest, smallvec![Keyword::from_term(0)], None)
        } else if mix == Mix::Common || mix == Mix::Peak && rng.random_bool(PEAK_COMMON_FRACTION) {
            (RequestKind::Common, generate_common_query(rng), Some(COMMON_LIMIT))
        } else {
            let corpus = self.tracker.corpus;
            let recent_version = self.choose_recent_version(rng);
            is_checked |= recent_version.is_some();
            let document = recent_version.unwrap_or_else(|| {
                corpus.generate_document(rng.random_range(0..corpus.document_count))
            });
            if mix == Mix::Day {
                let query = generate_day_query(&document, rng);
                let has_client = query[0] == document.keywords[0];
                (
                    if has_client { RequestKind::Narrow } else { RequestKind::Broad },
                    query,
                    Some(DAY_LIMIT),
                )
            } else {
                (RequestKind::Firm, generate_query_for_document(&document, rng), None)
            }
        };
        let user = self.users.choose(rng).filter(|_| mix == Mix::Day);
        let walls = user.map(|user| user.walls.clone()).unwrap_or_default();
        let mut request = build_search(&get_keyword_names(&query), limit);
        request.authorization = user.map(|user| user.authorization.clone());
        let handle_answer = Box::new(move |answer, Range { start, end }| {
            if is_checked {
                self.searches.lock().push_back(RecordedSearch {
                    query,
                    walls,
                    limit,
                    start,
                    end,
                    answer,
                });
            }
        });
        PreparedSearch { kind, request, handle_answer }
    }

    fn find_number(&self, id: &str) -> Option<u32> {
        DocumentId::parse_number(id.as_bytes())
    }

    fn finish_check(&self) -> CheckSummary {
        let searches = Vec::from_iter(std::mem::take(&mut *self.searches.lock()));
        check_searches(self.tracker.corpus, &self.tracker.copy_log(), searches)
    }
}

impl RealModel {
    pub fn new(corpus: RealCorpus, check_fraction: f64) -> Self {
        Self { corpus, check_fraction, searches: Mutex::default() }
    }
}

impl SearchModel for RealModel {
    fn prepare_search(self: Arc<Self>, _mix: Mix, rng: &mut WorkloadRng) -> PreparedSearch {
        let query = self.corpus.generate_query(rng);
        let request = build_search(&query, None);
        let is_checked = rng.random_bool(self.check_fraction);
        let query: Vec<String> = query.into_iter().map(str::to_owned).collect();
        let handle_answer = Box::new(move |answer, _period| {
            if is_checked {
                self.searches.lock().push_back((query, answer));
            }
        });
        PreparedSearch { kind: RequestKind::Real, request, handle_answer }
    }

    fn find_number(&self, id: &str) -> Option<u32> {
        self.corpus.find_number(id)
    }

    fn finish_check(&self) -> CheckSummary {
        let (searches, summary) =
            (std::mem::take(&mut *self.searches.lock()), Mutex::new(CheckSummary::default()));
        searches.into_par_iter().for_each(|(query, answer)| {
            let result = check_static_answer(answer, &self.corpus.find_matches(&query));
            summary.lock().record_result(&query, result);
        });
        summary.into_inner()
    }
}
