//! The searches of the `text` mix. Answers are recorded, and checked after the run.

use std::collections::LinkedList;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use sealdex_api::SortKey;

use super::search::{PreparedSearch, SearchModel};
use super::update::UpdateTracker;
use crate::arguments::Mix;
use crate::check::{CheckSummary, RecordedTextSearch, check_text_searches};
use crate::report::RequestKind;
use crate::requests::build_query_search;
use crate::workload::{DocumentId, Passages, TEXT_LIMIT, TextClause, TextForm, WorkloadRng};

/// Each form with its percentage of the searches.
const FORMS: [(TextForm, u32); 8] = [
    (TextForm::Words, 56),
    (TextForm::Phrase, 22),
    (TextForm::Prefix, 10),
    (TextForm::Proximity, 4),
    (TextForm::Rare, 2),
    (TextForm::Empty, 2),
    (TextForm::Unrelated, 2),
    (TextForm::Sorted, 2),
];

pub(super) struct TextModel {
    tracker: Arc<UpdateTracker>,
    passages: Arc<Passages>,
    check_fraction: f64,
    searches: Mutex<LinkedList<RecordedTextSearch>>,
}

impl TextModel {
    pub fn new(tracker: Arc<UpdateTracker>, passages: Arc<Passages>, check_fraction: f64) -> Self {
        Self { tracker, passages, check_fraction, searches: Mutex::default() }
    }
}

impl SearchModel for TextModel {
    fn prepare_search(self: Arc<Self>, _mix: Mix, rng: &mut WorkloadRng) -> PreparedSearch {
        let &(form, _) = FORMS.choose_weighted(rng, |form| form.1).expect("weights are positive");
        let clauses = self.passages.generate_query(form, self.tracker.corpus.document_count, rng);
        let is_sorted = form == TextForm::Sorted;
        let query = Vec::from_iter(clauses.iter().map(TextClause::format_syntax)).join(" ");
        let is_checked = rng.random_bool(self.check_fraction);
        let handle_answer = Box::new(move |answer, period| {
            if is_checked {
                self.searches.lock().push_back(RecordedTextSearch {
                    clauses,
                    is_sorted,
                    period,
                    answer,
                });
            }
        });
        PreparedSearch {
            kind: RequestKind::Text(form),
            request: build_query_search(&query, TEXT_LIMIT, is_sorted.then_some(SortKey::Date)),
            handle_answer,
        }
    }

    fn find_number(&self, id: &str) -> Option<u32> {
        DocumentId::parse_number(id.as_bytes())
    }

    fn finish_check(&self) -> CheckSummary {
        let searches = std::mem::take(&mut *self.searches.lock()).into_par_iter();
        check_text_searches(self.tracker.corpus, &self.passages, &self.tracker.copy_log(), searches)
    }
}
