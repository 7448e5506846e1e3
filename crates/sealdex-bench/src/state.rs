//! The state of the plaintext model between runs and between machines.
//!
//! The corpus and the update sequence are deterministic, so a few integers describe the whole
//! model. They are stored as the keywords of one document in the cluster under test.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::http::{GatewayPool, Request, parse_reply};
use crate::report::{read_json_file, write_json_file};
use crate::workload::Corpus;
use crate::{BenchError, RequestError, requests};

/// The suffix is the version of the corpus, the update sequence and this document's format.
const STATE_DOCUMENT_ID: &str = "sealdex-bench-state-v1";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ModelState {
    pub corpus: Corpus,
    /// Every update with a lower sequence number has been acknowledged.
    pub acknowledged: u64,
    /// No update with this sequence number or a higher one has been sent.
    pub reserved: u64,
}

#[derive(Deserialize)]
struct StateDocument {
    keywords: Vec<String>,
}

impl ModelState {
    /// The state after the import of `corpus`.
    pub fn new(corpus: Corpus) -> Self {
        Self { corpus, acknowledged: 0, reserved: 0 }
    }

    /// Returns `None` if no corpus has been loaded.
    pub async fn fetch_from_cluster(pool: &GatewayPool) -> Result<Option<Self>, BenchError> {
        let reply = match pool.send_control_request(&requests::build_get(STATE_DOCUMENT_ID)).await {
            Err(RequestError::Status(404, _)) => return Ok(None),
            result => result?,
        };
        let StateDocument { keywords } = parse_reply(reply)?;
        Self::parse_keywords(&keywords).map(Some).ok_or_else(|| {
            BenchError::UnexpectedState(format!("{STATE_DOCUMENT_ID} is malformed: {keywords:?}"))
        })
    }

    /// Like [`Self::fetch_from_cluster`], but fails if no corpus has been loaded.
    pub async fn fetch_required(pool: &GatewayPool) -> Result<Self, BenchError> {
        let message = "the cluster holds no benchmark corpus; run `sealdex bench load` first";
        Self::fetch_from_cluster(pool)
            .await?
            .ok_or_else(|| BenchError::UnexpectedState(message.to_owned()))
    }

    /// Builds the request that stores this state in the cluster.
    pub fn build_put(&self) -> Request {
        let keywords = [
            format!("bench-seed:{}", self.corpus.seed),
            format!("bench-documents:{}", self.corpus.document_count),
            format!("bench-acknowledged:{}", self.acknowledged),
            format!("bench-reserved:{}", self.reserved),
            format!("bench-correlated:{}", u8::from(self.corpus.is_correlated)),
            format!("bench-archive:{}", u8::from(self.corpus.is_archive)),
            format!("bench-holds-start:{}", self.corpus.holds_start_sequence),
        ];
        requests::build_put(STATE_DOCUMENT_ID, &keywords).with_idempotency_key()
    }

    /// Stores this state in `path`, unless it is older than the state that is there.
    pub fn advance_file(&self, path: &Path) -> Result<(), BenchError> {
        if path.exists() {
            let saved: Self = read_json_file(path)?;
            if saved.corpus != self.corpus || saved.acknowledged > self.acknowledged {
                return Err(BenchError::UnexpectedState(format!(
                    "the cluster lost updates or is another cluster: it has {self:?}, but {} has \
                     {saved:?}",
                    path.display()
                )));
            }
        }
        write_json_file(path, self)
    }

    fn parse_keywords(keywords: &[String]) -> Option<Self> {
        let find_field = |prefix: &str| -> Option<u64> {
            keywords.iter().find_map(|keyword| keyword.strip_prefix(prefix))?.parse().ok()
        };
        let document_count = find_field("bench-documents:")?.try_into().ok()?;
        let reserved = find_field("bench-reserved:")?;
        let corpus = Corpus {
            seed: find_field("bench-seed:")?,
            document_count,
            is_correlated: find_field("bench-correlated:") == Some(1),
            is_archive: find_field("bench-archive:") == Some(1),
            holds_start_sequence: find_field("bench-holds-start:").unwrap_or(reserved),
        };
        Some(Self { corpus, acknowledged: find_field("bench-acknowledged:")?, reserved })
    }
}
