//! Puts, deletes, batches, imports and compactions.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::rngs::SmallRng;
use reqwest::multipart::{Form, Part};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::sync::SemaphorePermit;

use super::{Context, ERROR_BACKOFF};
use crate::gateway_client::{RequestError, send_request};
use crate::history::{Access, Outcome, RequestKind, Update};
use crate::model::{ContentKind, DocumentSet, GROUP_SIZE, PLAINTEXT_MARKER, Version, iterate_bits};

const MAX_ATTEMPTS: usize = 6;
/// An idempotency key is not sent again after this long, which is well within its lifetime.
const MAX_KEY_AGE: Duration = Duration::from_secs(60);

/// An update that can be sent more than once.
#[derive(Clone, Copy)]
pub(super) struct UpdateRequest {
    kind: RequestKind,
    group: usize,
    update: Update,
    has_idempotency_key: bool,
    creation_time: Instant,
}

impl Context {
    /// Sends a new update, or replays `replay_candidate`, which was acknowledged earlier.
    pub(super) async fn send_random_update(
        &self,
        gateway: usize,
        generator: &mut SmallRng,
        replay_candidate: &mut Option<UpdateRequest>,
    ) -> Result<(), RequestError> {
        if let Some(request) = replay_candidate.take_if(|_| generator.random_bool(0.03))
            && request.creation_time.elapsed() < MAX_KEY_AGE
        {
            let operation = self.begin_operation(
                RequestKind::Replay,
                generator.random_range(0..self.gateways.len()),
            );
            let replay =
                self.build_update(operation.gateway, &request).timeout(Duration::from_secs(1));
            return self.record_operation(operation, send_request(replay).await.map(drop));
        }

        let Some((group, permit)) = self.reserve_group(generator) else { return Ok(()) };
        let request = self.generate_update(group, generator);
        // A short timeout abandons the first attempt midway, so that the retry races with it.
        let first_timeout = (request.has_idempotency_key && generator.random_bool(0.01))
            .then(|| Duration::from_micros(generator.random_range(500..10_000)));
        let result = self.send_update(gateway, &request, first_timeout).await;
        if result.is_ok() && request.has_idempotency_key {
            replay_candidate.get_or_insert(request);
        }
        release_permits([permit], &result);
        result
    }

    pub(super) async fn import_all_documents(&self) -> Result<(), RequestError> {
        let groups =
            Vec::from_iter((0..self.options.group_count).map(|group| (group, DocumentSet::MAX)));
        self.import_documents(0, ContentKind::ShortText, &groups).await
    }

    pub(super) async fn import_random_documents(
        &self,
        gateway: usize,
        generator: &mut SmallRng,
    ) -> Result<(), RequestError> {
        let (mut groups, mut permits) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            if let Some((group, update_permit)) = self.reserve_group(generator)
                && let Ok(import_permit) = self.import_permits[group].try_acquire()
            {
                groups.push((group, generator.random::<DocumentSet>() | 1));
                permits.extend([update_permit, import_permit]);
            }
        }
        let result = self.import_documents(gateway, choose_text_kind(generator), &groups).await;
        release_permits(permits, &result);
        result
    }

    pub(super) async fn compact_index(&self, gateway: usize) -> Result<(), RequestError> {
        let operation = self.begin_operation(RequestKind::Compact, gateway);
        let result =
            send_request(self.gateways[gateway].build_request(Method::POST, "/v1/compact")).await;
        self.record_operation(operation, result.map(drop))
    }

    /// Chooses a group that can take one more unresolved update.
    fn reserve_group(&self, generator: &mut SmallRng) -> Option<(usize, SemaphorePermit<'_>)> {
        let first_group = self.choose_group(generator);
        let mut groups = (first_group..self.options.group_count).chain(0..first_group);
        groups.find_map(|group| Some((group, self.update_permits[group].try_acquire().ok()?)))
    }

    fn allocate_version(&self, kind: ContentKind) -> Version {
        Version::new(self.next_sequence.fetch_add(1, Ordering::Relaxed), kind)
    }

    fn generate_update(&self, group: usize, generator: &mut SmallRng) -> UpdateRequest {
        let document: DocumentSet = 1 << generator.random_range(0..GROUP_SIZE);
        let text_kind = choose_text_kind(generator);
        let (kind, content_kind, puts, deletes) = match generator.random_range(0..100) {
            0..3 => (RequestKind::Put, ContentKind::File, document, 0),
            3..60 => (RequestKind::Put, text_kind, document, 0),
            60..80 => (RequestKind::Delete, ContentKind::Empty, 0, document),
            _ => {
                let [first, second, third, fourth]: [DocumentSet; 4] = generator.random();
                let puts = first & second & third | document;
                (RequestKind::Batch, text_kind, puts, first & second & fourth & !puts)
            }
        };
        let update = Update { version: self.allocate_version(content_kind), puts, deletes };
        UpdateRequest {
            kind,
            group,
            update,
            has_idempotency_key: generator.random_bool(0.8),
            creation_time: Instant::now(),
        }
    }

    /// Sends `request`. With an idempotency key, a failed attempt is retried through the next gateway.
    async fn send_update(
        &self,
        gateway: usize,
        request: &UpdateRequest,
        first_timeout: Option<Duration>,
    ) -> Result<(), RequestError> {
        let mut operation = self.begin_operation(request.kind, gateway);
        operation.accesses.push((request.group, Access::Write(request.update)));
        let mut first_attempt = self.build_update(gateway, request);
        if let Some(timeout) = first_timeout {
            first_attempt = first_attempt.timeout(timeout);
        }
        let mut result = send_request(first_attempt).await;
        for attempt_count in 1..MAX_ATTEMPTS {
            let Err(previous) = &result else { break };
            if !request.has_idempotency_key || request.creation_time.elapsed() > MAX_KEY_AGE {
                break;
            }
            if !(attempt_count == 1 && first_timeout.is_some() && previous.is_timeout()) {
                self.record_failure(operation.gateway, previous);
            }
            if operation.error.replace(previous.message.clone()).is_some() {
                tokio::time::sleep(ERROR_BACKOFF).await;
            }
            operation.gateway = (operation.gateway + 1) % self.gateways.len();
            let retry = send_request(self.build_update(operation.gateway, request)).await;
            result = retry.map_err(|error| RequestError {
                outcome: error.outcome.max(previous.outcome),
                ..error
            });
        }
        self.record_operation(operation, result.map(drop))
    }

    fn build_update(&self, gateway: usize, request: &UpdateRequest) -> RequestBuilder {
        let UpdateRequest { group, update: Update { version, puts, deletes }, .. } = *request;
        let client = &self.gateways[gateway];
        let document = (puts | deletes).trailing_zeros() as usize;
        let path = format!("/v1/documents/{}", self.namespace.format_id(group, document));
        let builder = match (request.kind, version.get_content_kind()) {
            (RequestKind::Delete, _) => client.build_request(Method::DELETE, &path),
            (RequestKind::Put, ContentKind::File) => {
                let keywords = self.namespace.list_keywords(group, document, version);
                let form = keywords
                    .into_iter()
                    .fold(Form::new(), |form, keyword| form.text("keyword", keyword));
                let file = Part::bytes(version.generate_content(document))
                    .file_name(format!("{PLAINTEXT_MARKER}.bin"));
                client.build_request(Method::PUT, &path).multipart(form.part("file", file))
            }
            (RequestKind::Put, _) => client
                .build_request(Method::PUT, &path)
                .json(&self.namespace.build_document(group, document, version)),
            _ => {
                // Deleting `document` first changes nothing if the batch is applied in order.
                let operations = iterate_bits(deletes | 1 << document)
                    .map(|document| json!({"op": "delete", "id": self.namespace.format_id(group, document)}))
                    .chain(self.build_documents(group, puts, version).map(|mut put| {
                        put["op"] = "put".into();
                        put
                    }));
                client
                    .build_request(Method::POST, "/v1/batch")
                    .json(&json!({"operations": Vec::from_iter(operations)}))
            }
        };
        match request.has_idempotency_key {
            true => builder.header("Idempotency-Key", self.namespace.format_version(version)),
            false => builder,
        }
    }

    fn build_documents(
        &self,
        group: usize,
        documents: DocumentSet,
        version: Version,
    ) -> impl Iterator<Item = Value> {
        iterate_bits(documents).map(move |document| {
            let mut value = self.namespace.build_document(group, document, version);
            value["id"] = self.namespace.format_id(group, document).into();
            value
        })
    }

    async fn import_documents(
        &self,
        gateway: usize,
        kind: ContentKind,
        groups: &[(usize, DocumentSet)],
    ) -> Result<(), RequestError> {
        let version = self.allocate_version(kind);
        let mut operation = self.begin_operation(RequestKind::Import, gateway);
        let mut lines = String::new();
        for &(group, puts) in groups {
            operation.accesses.push((group, Access::Import(Update { version, puts, deletes: 0 })));
            lines.extend(
                self.build_documents(group, puts, version).map(|document| format!("{document}\n")),
            );
        }
        let result = send_request(
            self.gateways[gateway]
                .build_request(Method::POST, "/v1/import?replace=true")
                .body(lines),
        )
        .await;
        self.record_operation(operation, result.map(drop))
    }
}

fn choose_text_kind(generator: &mut SmallRng) -> ContentKind {
    match generator.random_range(0..10) {
        0 => ContentKind::LongText,
        1 => ContentKind::Empty,
        _ => ContentKind::ShortText,
    }
}

/// Returns `permits` to their groups, unless the update stays unresolved forever.
fn release_permits<'a>(
    permits: impl IntoIterator<Item = SemaphorePermit<'a>>,
    result: &Result<(), RequestError>,
) {
    if result.as_ref().is_err_and(|error| error.outcome == Outcome::Unknown) {
        permits.into_iter().for_each(SemaphorePermit::forget);
    }
}
