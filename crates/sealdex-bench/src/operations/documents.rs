//! Put, get, batch and delete scenarios.

use std::sync::LazyLock;

use bytes::Bytes;
use rand::RngCore;

use super::interface::{Call, Interface};
use super::{Namespace, ScenarioContext, time_call};
use crate::BenchError;
use crate::check::Violation;
use crate::workload::{KEYWORDS_PER_DOCUMENT, create_rng};

const LARGE_KEYWORD_COUNT: usize = 10_000;

static FILLER_KEYWORDS: LazyLock<Vec<String>> =
    LazyLock::new(|| (1..LARGE_KEYWORD_COUNT).map(|index| format!("filler{index}")).collect());

impl ScenarioContext {
    pub async fn time_documents(&self) -> Result<(), BenchError> {
        for (description, keyword_count, content_length) in [
            ("60 keywords", KEYWORDS_PER_DOCUMENT, 0),
            ("10,000 keywords", LARGE_KEYWORD_COUNT, 0),
            ("1 kB file", KEYWORDS_PER_DOCUMENT, 1000),
            ("100 kB file", KEYWORDS_PER_DOCUMENT, 100_000),
            ("10 MB file", KEYWORDS_PER_DOCUMENT, 10_000_000),
        ] {
            let mut content = vec![0; content_length];
            create_rng(0, 0).fill_bytes(&mut content);
            self.time_put_and_get(description, keyword_count, content.into()).await?;
        }
        Ok(())
    }

    pub async fn time_batches(&self) -> Result<(), BenchError> {
        for document_count in [1, 100, 10_000] {
            for (timed_index, verb) in ["put", "delete"].into_iter().enumerate() {
                let take_sample = async |interface: &Interface, _| {
                    let namespace = Namespace::generate();
                    let ids = &namespace.list_ids(0..document_count);
                    let keywords = &list_keywords(&namespace, KEYWORDS_PER_DOCUMENT);
                    let mut interfaces = [&self.interfaces[0]; 2];
                    interfaces[timed_index] = interface;
                    let (put_latency, _) =
                        time_call(interfaces[0], Call::PutBatch { ids, keywords }).await?;
                    self.check_namespace(&namespace, document_count).await?;
                    let (delete_latency, _) =
                        time_call(interfaces[1], Call::Delete { ids }).await?;
                    self.check_namespace(&namespace, 0).await?;
                    Ok([put_latency, delete_latency][timed_index])
                };
                self.time_scenario(&format!("{verb} a batch of {document_count}"), take_sample)
                    .await?;
            }
        }
        Ok(())
    }

    async fn time_put_and_get(
        &self,
        description: &str,
        keyword_count: usize,
        content: Bytes,
    ) -> Result<(), BenchError> {
        let namespace = Namespace::generate();
        let ids = namespace.list_ids(0..1);
        let (id, keywords) = (ids[0].as_str(), &list_keywords(&namespace, keyword_count));
        let put_document = async |interface: &Interface, _| {
            Ok(time_call(interface, Call::Put { id, keywords, content: content.clone() }).await?.0)
        };
        self.time_scenario(&format!("put, {description}"), put_document).await?;
        self.check_namespace(&namespace, 1).await?;
        let get_content = async |interface: &Interface, _| {
            let (latency, output) = time_call(interface, Call::GetContent { id }).await?;
            let result = if output.content == content { Ok(()) } else { Err(Violation::Content) };
            self.check.lock().record_result(&id, result);
            Ok(latency)
        };
        if !content.is_empty() {
            self.time_scenario(&format!("get, {description}"), get_content).await?;
        }
        self.delete_documents(&ids).await
    }
}

fn list_keywords(namespace: &Namespace, keyword_count: usize) -> Vec<&str> {
    let keywords = std::iter::once(&namespace.keyword).chain(FILLER_KEYWORDS.iter());
    keywords.take(keyword_count).map(String::as_str).collect()
}
