//! Refuses an import line without content for a document that has content.
//!
//! This check names the line and precedes any publication. Each commit repeats it atomically.

use std::sync::Arc;

use sealdex_client::{Attempt, Body, ContentCheck, Document, Error};

use crate::context::RequestContext;
use crate::error::ApiError;

/// The lines of one block that have neither `text` nor `file`.
#[derive(Default)]
pub(super) struct LinesWithoutContent {
    ids: Vec<String>,
    line_numbers: Vec<u64>,
}

impl LinesWithoutContent {
    pub fn add_if_empty(&mut self, line_number: u64, document: &Document) {
        if matches!(document.body, Body::Empty) {
            self.ids.push(document.id.clone());
            self.line_numbers.push(line_number);
        }
    }
}

pub(super) struct ImportGuard {
    pub check: Arc<ContentCheck>,
    attempt: Attempt,
}

impl ImportGuard {
    pub fn new(context: &RequestContext) -> Self {
        let check =
            ContentCheck::new(context.state.client.clone(), context.caller.restriction.clone());
        Self { check: check.into(), attempt: context.get_attempt().clone() }
    }

    pub async fn check_lines(&self, lines: LinesWithoutContent) -> Result<(), ApiError> {
        if lines.ids.is_empty() {
            return Ok(());
        }
        let Some(id) = self.check.find_id_with_content(&lines.ids).await? else { return Ok(()) };
        // The retry of an applied import replaces nothing.
        if self.attempt.is_applied().await? {
            return Ok(());
        }
        let index = lines.ids.iter().position(|other| *other == id).expect("it is one of the IDs");
        let error = ApiError::from(Error::from_erased_content(&id));
        Err(error.with_location(format_args!("line {}", lines.line_numbers[index])))
    }
}
