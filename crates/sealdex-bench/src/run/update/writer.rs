//! Sends the update sequence.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use rand::RngCore;
use tokio::sync::watch;

use super::{STATE_INTERVAL, UpdateTracker};
use crate::arguments::RunArguments;
use crate::http::{GatewayPool, Request};
use crate::run::users::User;
use crate::state::ModelState;
use crate::workload::{Corpus, DocumentId, TextSource, Update, create_rng, get_keyword_names};
use crate::{RequestError, requests};

/// Sequence numbers are reserved for this many seconds of updates.
const RESERVATION_SECONDS: u64 = 10;
const RECOVERY_BATCH_LENGTH: u64 = 1000;

pub(crate) struct UpdateWriter {
    pool: GatewayPool,
    tracker: Arc<UpdateTracker>,
    texts: Option<TextSource>,
    /// Their keys send the updates. Empty unless the mix is `day`.
    users: Arc<[User]>,
    content: Vec<u8>,
    reservation_length: u64,
    next_sequence: AtomicU64,
    /// The value of [`ModelState::reserved`] that the cluster has acknowledged.
    reserved: watch::Sender<u64>,
}

impl UpdateWriter {
    /// Requires that every reserved update of `tracker` has been acknowledged.
    pub fn new(
        pool: GatewayPool,
        tracker: Arc<UpdateTracker>,
        texts: Option<TextSource>,
        users: Arc<[User]>,
        arguments: &RunArguments,
    ) -> Self {
        let mut content = vec![0; arguments.content_bytes];
        create_rng(arguments.seed, 0).fill_bytes(&mut content);
        let reservation_length = RESERVATION_SECONDS * u64::from(arguments.get_update_rate());
        let first_sequence = tracker.get_state().acknowledged;
        let (next_sequence, reserved) = (first_sequence.into(), watch::Sender::new(first_sequence));
        Self { pool, tracker, texts, users, content, reservation_length, next_sequence, reserved }
    }

    /// Publishes the progress so far and reserves the next sequence numbers.
    pub async fn extend_reservation(&self, control_pool: &GatewayPool) -> Result<(), RequestError> {
        let mut state = self.tracker.get_state();
        let required = self.next_sequence.load(Ordering::Relaxed) + self.reservation_length;
        // The limit keeps two updates of one document from ever being concurrent.
        state.reserved = required.min(state.acknowledged + state.corpus.get_update_spacing());
        // Retries have no deadline: an abandoned put could overwrite a later one.
        control_pool.send_with_retries(&state.build_put(), None).await?;
        self.reserved.send_replace(state.reserved);
        Ok(())
    }

    /// Extends the reservation periodically until `stop` completes, then releases what is unused.
    pub async fn maintain_reservation(
        &self,
        control_pool: &GatewayPool,
        stop: impl Future<Output = ()>,
    ) -> Result<(), RequestError> {
        let mut stop = std::pin::pin!(stop);
        while tokio::time::timeout(STATE_INTERVAL, &mut stop).await.is_err() {
            self.extend_reservation(control_pool).await?;
        }
        self.reserved.send_replace(0);
        control_pool.send_control_request(&self.tracker.get_state().build_put()).await.map(drop)
    }

    /// Sends the next update and passes the result of the first attempt to `report_result`.
    /// A failed update is then retried until it applies, so that the model stays exact.
    pub async fn send_next_update(
        &self,
        deadline: Instant,
        report_result: impl FnOnce(Option<RequestError>),
    ) {
        let (sequence, update) = self.start_next_update().await;
        let mut request = self.build_request(update).with_idempotency_key();
        request.authorization = self.choose_user(update).map(|user| user.authorization.clone());
        match self.pool.send_with_failover(|gateway| gateway.send_request(&request, deadline)).await
        {
            Ok(_) => {
                self.tracker.close_window(sequence);
                report_result(None);
            }
            Err(error) => {
                report_result(Some(error));
                if self.pool.send_with_retries(&request, None).await.is_ok() {
                    self.tracker.close_window(sequence);
                }
            }
        }
    }

    /// Opens the window of the next update, and returns it with its sequence number.
    async fn start_next_update(&self) -> (u64, Update) {
        let mut reserved = self.reserved.subscribe();
        loop {
            let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
            // The guard keeps the reservation from being released before the window is open.
            let _guard = reserved.wait_for(|&reserved| sequence < reserved).await;
            self.tracker.open_windows(sequence + 1, Instant::now());
            match self.tracker.corpus.get_update(sequence) {
                Some(update) => return (sequence, update),
                None => self.tracker.close_window(sequence),
            }
        }
    }

    /// Returns a user whose walls do not hide the document of `update`.
    fn choose_user(&self, update: Update) -> Option<&User> {
        let client = self.tracker.corpus.get_client(update.number);
        let start = (update.number as usize).checked_rem(self.users.len())?;
        let mut users = self.users[start..].iter().chain(&self.users[..start]);
        users.find(|user| user.walls.binary_search(&client).is_err())
    }

    fn build_request(&self, update: Update) -> Request {
        if let Some(texts) = &self.texts {
            return build_text_update(&self.tracker.corpus, texts, update);
        }
        match describe_update(&self.tracker.corpus, update) {
            (id, None) => requests::build_delete(id.as_str()),
            (id, Some(keywords)) if self.content.is_empty() => {
                requests::build_put(id.as_str(), &keywords)
            }
            (id, Some(keywords)) => requests::build_file_put(id.as_str(), &keywords, &self.content),
        }
    }
}

/// Applies every update that an interrupted run may or may not have applied.
pub(crate) async fn complete_reserved_updates(
    pool: &GatewayPool,
    texts: Option<&TextSource>,
    state: &mut ModelState,
) -> Result<(), RequestError> {
    while let Some(texts) = texts
        && state.acknowledged < state.reserved
    {
        if let Some(update) = state.corpus.get_update(state.acknowledged) {
            let request = build_text_update(&state.corpus, texts, update);
            pool.send_control_request(&request.with_idempotency_key()).await?;
        }
        state.acknowledged += 1;
        pool.send_control_request(&state.build_put()).await?;
    }
    while state.acknowledged < state.reserved {
        let end = state.reserved.min(state.acknowledged + RECOVERY_BATCH_LENGTH);
        let updates =
            (state.acknowledged..end).filter_map(|sequence| state.corpus.get_update(sequence));
        let updates = Vec::from_iter(updates.map(|update| describe_update(&state.corpus, update)));
        let batch = requests::build_batch(
            updates.iter().map(|(id, keywords)| (id.as_str(), keywords.as_deref())),
        );
        if !updates.is_empty() {
            pool.send_control_request(&batch.with_idempotency_key()).await?;
        }
        state.acknowledged = end;
        pool.send_control_request(&state.build_put()).await?;
    }
    Ok(())
}

fn build_text_update(corpus: &Corpus, texts: &TextSource, update: Update) -> Request {
    let id = DocumentId::new(update.number);
    let Some(version) = update.version else { return requests::build_delete(id.as_str()) };
    let (labels, text) = texts.generate_version(corpus, update.number, version);
    requests::build_text_put(id.as_str(), &labels, &text)
}

/// Returns the ID that `update` targets, and the new keywords unless it is a delete.
fn describe_update(corpus: &Corpus, update: Update) -> (DocumentId, Option<Vec<&'static str>>) {
    let document = update.version.map(|version| corpus.generate_version(update.number, version));
    (DocumentId::new(update.number), document.map(|document| get_keyword_names(&document.keywords)))
}
