//! Search scenarios.

use std::cell::Cell;
use std::time::Instant;

use bytes::Bytes;
use hyper::Method;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::interface::{Call, Interface, encode_import, send_request};
use super::{Namespace, ScenarioContext, time_call};
use crate::BenchError;
use crate::check::{RecordedSearch, check_static_answer};
use crate::http::Request;
use crate::workload::{
    COMMON_LIMIT, Keyword, Query, WorkloadRng, create_rng, generate_common_query, get_keyword_names,
};

const PAGE_LENGTH: usize = 100;
const MOSTLY_DELETED_COUNT: u32 = 100_000;

impl ScenarioContext {
    pub async fn time_corpus_searches(&self) -> Result<(), BenchError> {
        let corpus = self.corpus;
        self.time_queries("firm search", None, |rng| corpus.generate_firm_query(rng)).await?;
        self.time_queries("common search", Some(COMMON_LIMIT), generate_common_query).await?;
        for term_count in [1, 2, 3, 4, 6, 8, 12] {
            let name = format!("first {PAGE_LENGTH} IDs for {term_count} of a document's terms");
            let generate_query = |rng: &mut WorkloadRng| {
                let document = corpus.generate_document(rng.random_range(0..corpus.document_count));
                document.keywords[2..].choose_multiple(rng, term_count).copied().collect()
            };
            self.time_queries(&name, Some(PAGE_LENGTH), generate_query).await?;
        }
        for (name, term_count, limit) in [
            ("first page for the commonest term", 1, Some(PAGE_LENGTH)),
            ("every ID for the commonest term", 1, None),
            ("every ID for the 12 commonest terms together", 12, None),
        ] {
            self.time_queries(name, limit, |_| (0..term_count).map(Keyword::from_term).collect())
                .await?;
        }
        // No document has two clients.
        let keywords = [Keyword::from_term(0), Keyword::from_client(0), Keyword::from_client(1)];
        self.time_queries("empty result for 3 common keywords", None, |_| keywords[..].into())
            .await?;
        let take_sample = async |interface: &Interface, _| {
            self.time_namespace_search(interface, &Namespace::generate(), &[]).await
        };
        self.time_scenario("empty result for an unknown keyword", take_sample).await
    }

    pub async fn time_mostly_deleted_keyword(&self) -> Result<(), BenchError> {
        let namespace = Namespace::generate();
        let lines =
            encode_import(&namespace.list_ids(0..MOSTLY_DELETED_COUNT), &[&namespace.keyword]);
        send_request(&self.pool, &Request::new(Method::POST, "/v1/import", lines)).await?;
        let (remaining, deleted): (Vec<_>, Vec<_>) =
            (0..MOSTLY_DELETED_COUNT).partition(|number| number % 100 == 0);
        self.delete_documents(&namespace.list_ids(deleted)).await?;
        let name = format!("keyword with 99% of {MOSTLY_DELETED_COUNT} documents just deleted");
        let take_sample = async |interface: &Interface, _| {
            self.time_namespace_search(interface, &namespace, &remaining).await
        };
        self.time_scenario(&name, take_sample).await?;
        self.delete_documents(&namespace.list_ids(remaining)).await
    }

    /// One writer puts documents 0, 1, 2... in turn, so every answer must be a prefix of them.
    pub async fn time_keyword_being_written(&self) -> Result<(), BenchError> {
        let namespace = Namespace::generate();
        let keywords = &[namespace.keyword.as_str()];
        let (acknowledged_count, is_finished) = (Cell::new(0), Cell::new(false));
        let writer = async {
            while !is_finished.get() {
                let id = &namespace.get_id(acknowledged_count.get());
                self.interfaces[0]
                    .execute_call(Call::Put { id, keywords, content: Bytes::new() })
                    .await?;
                acknowledged_count.update(|count| count + 1);
            }
            Ok(())
        };
        let take_sample = async |interface: &Interface, _| {
            let minimum_count = acknowledged_count.get();
            let (latency, output) =
                time_call(interface, Call::Search { keywords, limit: None }).await?;
            let count =
                (output.answer.count as u32).clamp(minimum_count, acknowledged_count.get() + 1);
            let expected: Vec<_> = (0..count).collect();
            self.check
                .lock()
                .record_result(keywords, check_static_answer(output.answer, &expected));
            Ok(latency)
        };
        let reader = async {
            let result = self.time_scenario("keyword being written", take_sample).await;
            is_finished.set(true);
            result
        };
        tokio::try_join!(writer, reader)?;
        self.delete_documents(&namespace.list_ids(0..acknowledged_count.get())).await
    }

    /// Every interface gets the same sequence of queries.
    async fn time_queries(
        &self,
        name: &str,
        limit: Option<usize>,
        generate_query: impl Fn(&mut WorkloadRng) -> Query,
    ) -> Result<(), BenchError> {
        let take_sample = async |interface: &Interface, index| {
            let query = generate_query(&mut create_rng(0, index as u64));
            let (keywords, start) = (&get_keyword_names(&query), Instant::now());
            let answer = interface.execute_call(Call::Search { keywords, limit }).await?.answer;
            let end = Instant::now();
            self.corpus_searches.lock().push(RecordedSearch {
                query,
                walls: [].into(),
                limit,
                start,
                end,
                answer,
            });
            Ok(end - start)
        };
        self.time_scenario(name, take_sample).await
    }
}
