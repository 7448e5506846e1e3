//! Refuses an import whose last line for a document with content has none.
//!
//! This check names the line, and the import skips it. Each commit repeats the check atomically.

use std::collections::HashMap;
use std::sync::Arc;

use sealdex_client::{Body, ContentCheck, Document, Error, MemoryReservation};

use crate::context::RequestContext;
use crate::error::ApiError;

/// The memory for a skipped line, besides its ID.
const SKIPPED_LINE_BYTES: usize = 192;

struct Line {
    number: u64,
    id: String,
    effect: Effect,
}

/// What a line does to the content of its document.
#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Store,
    /// Neither the line nor the stored version has content.
    Clear,
    Erase,
}

/// The lines of one block.
#[derive(Default)]
pub(crate) struct GuardedLines {
    lines: Vec<Line>,
    /// The IDs of the exported containers, whose members must be in other lines.
    pub container_ids: Vec<String>,
    /// Whether any line has a `source`.
    pub has_source: bool,
}

impl GuardedLines {
    pub fn add_line(&mut self, number: u64, document: &Document) {
        self.container_ids.extend(document.body.is_split_container().then(|| document.id.clone()));
        self.has_source |= matches!(
            document.body,
            Body::File { source: Some(_), .. } | Body::Analyzed { source: Some(_), .. }
        );
        let effect = if document.body.is_empty() { Effect::Clear } else { Effect::Store };
        self.lines.push(Line { number, id: document.id.clone(), effect });
    }

    /// Makes the import skip each line that would erase stored content.
    pub async fn skip_erasing_lines(&mut self, check: &ContentCheck) -> Result<(), ApiError> {
        let is_empty = |line: &&mut Line| line.effect == Effect::Clear;
        let lines = Vec::from_iter(self.lines.iter_mut().filter(is_empty));
        let ids = Vec::from_iter(lines.iter().map(|line| line.id.clone()));
        let skipped_ids = check.skip_ids_with_content(&ids).await?;
        for line in lines.into_iter().filter(|line| skipped_ids.contains(&line.id)) {
            line.effect = Effect::Erase;
        }
        Ok(())
    }
}

pub(crate) struct ImportGuard {
    pub check: Arc<ContentCheck>,
    /// The number of the skipped line of each ID for which no line with content has followed, and
    /// the `line_count` at the last such line.
    erasing_lines: HashMap<String, (u64, u64)>,
    /// The number of documents so far.
    line_count: u64,
    reservation: MemoryReservation,
}

impl ImportGuard {
    pub fn new(context: &RequestContext) -> Result<Self, ApiError> {
        let check =
            ContentCheck::new(context.state.client.clone(), context.caller.restriction.clone());
        Ok(Self {
            check: check.into(),
            erasing_lines: HashMap::new(),
            line_count: 0,
            reservation: context.get_user_share().get_memory_account().try_reserve(0)?,
        })
    }

    /// Call this for each block, in input order.
    pub async fn add_lines(&mut self, lines: GuardedLines) -> Result<(), ApiError> {
        let mut memory_bytes = self.reservation.get_bytes();
        for Line { number, id, effect } in lines.lines {
            self.line_count += 1;
            let effect =
                if self.check.was_line_skipped(self.line_count) { Effect::Erase } else { effect };
            match effect {
                Effect::Store if self.erasing_lines.contains_key(&id) => {
                    self.erasing_lines.remove(&id);
                    self.check.record_content_line(self.line_count, &id);
                }
                Effect::Erase => {
                    self.check.record_skipped_line(self.line_count, &id);
                    memory_bytes += SKIPPED_LINE_BYTES + id.len();
                    self.erasing_lines.entry(id).or_insert((number, 0)).1 = self.line_count;
                }
                _ => {}
            }
        }
        // Without the memory to wait for later lines, the skipped ones are final.
        if self.reservation.try_resize(memory_bytes).is_err() {
            self.check_skipped_lines().await?;
            self.erasing_lines.clear();
        }
        Ok(())
    }

    fn find_first_erasing_line(&self) -> Option<(u64, &String)> {
        let lines = self.erasing_lines.iter();
        let lines =
            lines.filter(|(id, (_, line_count))| !self.check.is_line_stored(*line_count, id));
        lines.map(|(id, &(number, _))| (number, id)).min()
    }

    /// Fails if a skipped line is the last of its ID so far.
    pub async fn check_skipped_lines(&self) -> Result<(), ApiError> {
        let Some((number, id)) = self.find_first_erasing_line() else { return Ok(()) };
        // The retry of an applied import replaces nothing.
        if self.check.is_import_finished().await? {
            return Ok(());
        }
        let error = ApiError::from(Error::from_erased_content(id));
        Err(error.with_location(format_args!("line {number}")))
    }

    /// Adds the first skipped line to the `error` of a later one, so that nobody resumes behind it.
    pub fn mention_skipped_line(&self, mut error: ApiError) -> ApiError {
        if let Some((_, id)) = self.find_first_erasing_line() {
            error.message += &format!(
                "; an earlier line for {id:?} was skipped too, because it would erase its content"
            );
        }
        error
    }
}
