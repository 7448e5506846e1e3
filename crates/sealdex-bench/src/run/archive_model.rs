//! The searches of the `archive` mix. Answers are recorded, and checked after the run.

use std::collections::LinkedList;
use std::sync::Arc;

use hyper::Method;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use serde_json::json;

use super::search::{PreparedSearch, RECENT_UPDATE_FRACTION, SearchModel};
use super::update::UpdateTracker;
use crate::arguments::{ArchiveOptions, Mix};
use crate::check::{CheckSummary, FACET_LIMIT, RecordedArchiveSearch, check_archive_searches};
use crate::http::Request;
use crate::report::RequestKind;
use crate::requests::encode_json;
use crate::workload::archive::{
    ARCHIVE_LIMIT, ArchiveText, Clause, FACET_FIELDS, Field, choose_searched_number,
};
use crate::workload::{Corpus, DocumentId, TextForm, WorkloadRng};

pub(super) struct ArchiveModel {
    tracker: Arc<UpdateTracker>,
    options: ArchiveOptions,
    check_fraction: f64,
    searches: Mutex<LinkedList<RecordedArchiveSearch>>,
}

impl ArchiveModel {
    pub fn new(tracker: Arc<UpdateTracker>, options: ArchiveOptions, check_fraction: f64) -> Self {
        Self { tracker, options, check_fraction, searches: Mutex::default() }
    }

    /// Sometimes returns the number and the old or new version of the last acknowledged update.
    fn choose_recent_version(&self, rng: &mut WorkloadRng) -> Option<(u32, u8)> {
        rng.random_bool(RECENT_UPDATE_FRACTION).then_some(())?;
        let update = self.tracker.corpus.get_update(self.tracker.get_last_acknowledged()?)?;
        let versions = update.previous_version.into_iter().chain(update.version);
        Some((update.number, versions.choose(rng)?))
    }
}

impl SearchModel for ArchiveModel {
    fn prepare_search(self: Arc<Self>, _mix: Mix, rng: &mut WorkloadRng) -> PreparedSearch {
        let Corpus { seed, document_count, .. } = self.tracker.corpus;
        let recent_version = self.choose_recent_version(rng);
        let is_checked = rng.random_bool(self.check_fraction) || recent_version.is_some();
        let (number, version) = recent_version
            .unwrap_or_else(|| (choose_searched_number(seed, document_count, rng), 0));
        let text = ArchiveText::generate_version(seed, number, version);
        let format_clauses =
            |clauses: &[Clause]| Vec::from_iter(clauses.iter().map(Clause::to_string));

        let is_positional = rng.random_bool(self.options.positional_fraction);
        let (mut kind, mut body, clauses) = if is_positional {
            let clauses = text.generate_positional_query(rng);
            let form = match clauses.last() {
                Some(Clause::Prefix(_)) => TextForm::Prefix,
                Some(Clause::Near(..)) => TextForm::Proximity,
                _ => TextForm::Phrase,
            };
            let body = json!({"query": format_clauses(&clauses).join(" "), "count": false});
            (RequestKind::Text(form), body, clauses)
        } else {
            let (class, clauses) = text.generate_conjunction(rng);
            (RequestKind::Archive(class), json!({"keywords": format_clauses(&clauses)}), clauses)
        };
        body["limit"] = ARCHIVE_LIMIT.into();
        let is_ranked = !is_positional && rng.random_bool(self.options.ranked_fraction);
        let has_facets = is_ranked && !self.options.no_facets;
        if is_ranked {
            kind = RequestKind::Ranked;
            body["sort"] = "relevance".into();
        }
        if has_facets {
            body["facets"] = FACET_FIELDS.map(Field::get_name).into();
            body["facet_limit"] = FACET_LIMIT.into();
        }
        let handle_answer = Box::new(move |answer, period| {
            if is_checked {
                let has_count = !is_positional;
                let search = RecordedArchiveSearch {
                    clauses,
                    has_count,
                    has_facets,
                    is_ranked,
                    period,
                    answer,
                };
                self.searches.lock().push_back(search);
            }
        });
        let request = Request::new(Method::POST, "/v1/search", encode_json(&body));
        PreparedSearch { kind, request, handle_answer }
    }

    fn find_number(&self, id: &str) -> Option<u32> {
        DocumentId::parse_number(id.as_bytes())
    }

    fn finish_check(&self) -> CheckSummary {
        let searches = Vec::from_iter(std::mem::take(&mut *self.searches.lock()));
        check_archive_searches(self.tracker.corpus, &self.tracker.copy_log(), searches)
    }
}
