//! The requests that a run repeats beside its mix. No search matches their documents.

use std::time::{Duration, Instant};

use hyper::Method;

use crate::RequestError;
use crate::http::{Gateway, Request};
use crate::load::Importer;
use crate::report::RequestKind;
use crate::requests::build_batch;
use crate::workload::Corpus;

const TIMEOUT: Duration = Duration::from_secs(3600);
const CORPUS: Corpus = Corpus::new(0, 100_000);
const PREFIX: &str = "background-";
const BATCH_DOCUMENTS: u32 = 1000;

/// Sends an import, a batch or else a compaction.
pub(super) async fn send_background_request(
    gateway: &Gateway,
    kind: RequestKind,
) -> Result<(), RequestError> {
    let request = match kind {
        RequestKind::Import => {
            return Importer::new(CORPUS, PREFIX)
                .import_range(gateway, 0..CORPUS.document_count)
                .await;
        }
        RequestKind::Batch => generate_batch(),
        _ => Request::new(Method::POST, "/v1/compact", ""),
    };
    gateway.send_request(&request, Instant::now() + TIMEOUT).await.map(drop)
}

fn generate_batch() -> Request {
    let start = rand::random_range(0..CORPUS.document_count - BATCH_DOCUMENTS);
    let documents = Vec::from_iter((start..start + BATCH_DOCUMENTS).map(|number| {
        let document = CORPUS.generate_document(number);
        let keywords = document.keywords.map(|keyword| [PREFIX, keyword.as_str()].concat());
        ([PREFIX, document.id().as_str()].concat(), keywords)
    }));
    build_batch(documents.iter().map(|(id, keywords)| (id.as_str(), Some(&keywords[..]))))
}
