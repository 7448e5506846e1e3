//! Real servers that lie in their replies to searches.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sealdex_protocol::message::{Request, Response, SegmentRequest};
use sealdex_testkit::{Interceptor, ResultEditor};

use super::*;

const DOCUMENT_COUNT: usize = 6000;
const DIVISORS: [usize; 6] = [2, 3, 5, 7, 101, 997];

#[derive(Clone, Copy, Debug)]
enum Lie {
    FlippedBit,
    Truncation,
    Zeros,
    /// The true reply to an earlier request for the same segment.
    ReplayedQuery,
    /// A true reply of another segment.
    OtherSegment,
    /// The true reply for another token, which proves that no document has that token.
    FalseAbsence,
}

const ALL_LIES: [Lie; 6] = [
    Lie::FlippedBit,
    Lie::Truncation,
    Lie::Zeros,
    Lie::ReplayedQuery,
    Lie::OtherSegment,
    Lie::FalseAbsence,
];

/// The state that colluding servers share.
struct Coalition {
    rng: StdRng,
    lies: Vec<Lie>,
    lie_probability: f64,
    history: Vec<(SegmentRequest, Bytes)>,
    lie_count: usize,
}

impl Coalition {
    fn start(servers: &InProcessCluster, indexes: std::ops::Range<usize>) -> Arc<Mutex<Self>> {
        let rng = StdRng::seed_from_u64(1);
        let coalition =
            Self { rng, lies: Vec::new(), lie_probability: 1.0, history: Vec::new(), lie_count: 0 };
        let coalition = Arc::new(Mutex::new(coalition));
        let shared = coalition.clone();
        let interceptor: Interceptor =
            Arc::new(move |request| intercept_request(shared.clone(), request));
        indexes.for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
        coalition
    }

    fn draw_lie(&mut self) -> Option<Lie> {
        self.lies
            .choose(&mut self.rng)
            .copied()
            .filter(|_| self.rng.random_bool(self.lie_probability))
    }

    fn edit_reply(&mut self, request: SegmentRequest, lie: Option<Lie>, reply: &mut Bytes) {
        let Some(lie) = lie else { return self.history.push((request, reply.clone())) };
        self.lie_count += 1;
        let mut bytes = reply.to_vec();
        let index = self.rng.random_range(0..bytes.len());
        let find_earlier = |is_same_segment| {
            let mut earlier =
                self.history.iter().rev().filter(|(other, _)| other.body != request.body);
            let found =
                earlier.find(|(other, _)| (other.segment == request.segment) == is_same_segment);
            found.map(|(_, reply)| reply.to_vec()).unwrap_or_default()
        };
        match lie {
            Lie::FlippedBit => bytes[index] ^= 1 << self.rng.random_range(0..8),
            Lie::Truncation => bytes.truncate(index),
            Lie::Zeros => bytes.fill(0),
            Lie::ReplayedQuery => bytes = find_earlier(true),
            Lie::OtherSegment => bytes = find_earlier(false),
            Lie::FalseAbsence => {}
        }
        *reply = bytes.into();
    }
}

/// Makes the servers at `indexes` tell every kind of lie, and returns a counter of those.
pub(super) fn start_lying(
    servers: &InProcessCluster,
    indexes: std::ops::Range<usize>,
    lie_probability: f64,
) -> impl Fn() -> usize + use<> {
    let coalition = Coalition::start(servers, indexes);
    coalition.lock().lies = ALL_LIES.into();
    coalition.lock().lie_probability = lie_probability;
    move || coalition.lock().lie_count
}

fn intercept_request(coalition: Arc<Mutex<Coalition>>, request: &mut Request) -> ResultEditor {
    let Request::Evaluate(requests) = request else { return Box::new(|_| {}) };
    let planned = Vec::from_iter(requests.iter_mut().map(|request| {
        let lie = coalition.lock().draw_lie();
        // The byte after the opcode of a scan belongs to its token.
        if let (Some(Lie::FalseAbsence), [opcode, token_byte, rest @ ..]) = (lie, &request.body[..])
        {
            request.body = [&[*opcode, token_byte ^ 1], rest].concat().into();
        }
        (request.clone(), lie)
    }));
    Box::new(move |response| {
        let Ok(Response::Evaluated { replies, .. }) = response else { return };
        for ((request, lie), reply) in planned.into_iter().zip(replies) {
            if let Ok(reply) = reply {
                coalition.lock().edit_reply(request, lie, reply);
            }
        }
    })
}

fn format_keyword(number: usize, divisor: usize) -> String {
    format!("mod{divisor}:{}", number % divisor)
}

async fn start_cluster_with_documents() -> (InProcessCluster, Client) {
    let (servers, client) = start_cluster(5).await;
    let documents = (0..DOCUMENT_COUNT).map(|number| {
        let keywords = DIVISORS.map(|divisor| format_keyword(number, divisor));
        create_document(&format!("d{number}"), &keywords.join(" "))
    });
    import_documents(&client, documents.collect()).await;
    (servers, client)
}

/// Runs the search of `seed`, which may have an exclusion and a wall. Panics on a wrong answer.
async fn check_search(client: &Client, seed: u64) -> Result<()> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let [required, excluded, denied] = [1..4, 0..2, 0..2].map(|counts| {
        let number = rng.random_range(0..DOCUMENT_COUNT);
        let count = rng.random_range(counts);
        Vec::from_iter(DIVISORS.choose_multiple(rng, count).map(|&divisor| (number, divisor)))
    });
    let format_keywords = |terms: &[(usize, usize)]| {
        Vec::from_iter(terms.iter().map(|&(number, divisor)| format_keyword(number, divisor)))
    };
    let request = SearchRequest {
        keywords: format_keywords(&required),
        exclude: format_keywords(&excluded),
        restriction: Restriction::new(&[], &format_keywords(&denied))?,
        ..SearchRequest::default()
    };
    let actual = BTreeSet::from_iter(client.search(request).await?.collect_ids().await?);
    let numbers = (0..DOCUMENT_COUNT).filter(|document| {
        let has_term = |&(number, divisor): &(usize, usize)| document % divisor == number % divisor;
        required.iter().all(has_term) && !excluded.iter().chain(&denied).any(has_term)
    });
    assert!(actual == numbers.map(|number| format!("d{number}")).collect(), "seed = {seed}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn searches_succeed_and_status_names_the_liars_while_one_replica_is_honest() {
    let (servers, honest_client) = start_cluster_with_documents().await;
    let coalition = Coalition::start(&servers, 0..2);
    for seed in 0..20 {
        check_search(&honest_client, seed).await.unwrap();
    }
    for lie in ALL_LIES {
        // The summaries are loaded first, so that the lies are about scans and probes.
        coalition.lock().lies.clear();
        let client = connect_client(&servers).await;
        check_search(&client, 0).await.unwrap();
        coalition.lock().lies.push(lie);
        let mut seeds = 100..;
        wait_until(async || {
            for seed in seeds.by_ref().take(20) {
                check_search(&client, seed).await.unwrap();
            }
            let servers = client.get_status().await.unwrap().servers;
            let mut accused = servers.iter().filter(|server| server.quarantined);
            assert!(accused.clone().all(|server| server.number <= 2), "{lie:?}: {servers:?}");
            accused.next().is_some()
        })
        .await;
    }
    // This client also gets false summaries.
    coalition.lock().lies = ALL_LIES.into();
    check_search(&connect_client(&servers).await, 0).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_is_wrong_when_all_servers_lie() {
    let (servers, client) = start_cluster_with_documents().await;
    let coalition = Coalition::start(&servers, 0..5);
    let uncached_client = connect_client(&servers).await;
    assert!(search_ids(&uncached_client, "absent").await.is_empty());
    check_search(&client, 0).await.unwrap();
    coalition.lock().lies = ALL_LIES.into();
    coalition.lock().lie_probability = 0.3;
    for seed in 0..500 {
        check_search(&client, seed).await.unwrap();
    }
    let lie_count = coalition.lock().lie_count;
    assert!(lie_count > 500, "lie_count = {lie_count}");

    // A flipped bit can be one of padding, which changes nothing.
    coalition.lock().lies.retain(|lie| !matches!(lie, Lie::FlippedBit));
    coalition.lock().lie_probability = 1.0;
    let is_failed_check = |error: &Error| matches!(error, Error::Unavailable { reason } if reason.contains("failed a check"));
    let search_all = async |client: &Client| {
        join_all((0..20).map(|number| client.search(create_search(&format_keyword(number, 101)))))
            .await
    };
    // `client` has cached the lists of its walls, so it can answer for those without a server.
    for (number, result) in search_all(&client).await.into_iter().enumerate() {
        if result.as_ref().is_err_and(is_failed_check) {
            continue;
        }
        let mut results = result.unwrap();
        let expected = (number..DOCUMENT_COUNT).step_by(101).map(|number| format!("d{number}"));
        assert_eq!(BTreeSet::from_iter(results.collect_ids().await.unwrap()), expected.collect());
    }
    for result in search_all(&uncached_client).await {
        assert!(result.as_ref().is_err_and(is_failed_check));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn segment_is_rebuilt_when_every_replica_is_false() {
    let (servers, _writer) = start_cluster_with_documents().await;
    let mut config = create_config(&servers);
    config.indexer.enabled = true;
    let client = Client::connect(config).await.unwrap();
    let run = client.0.indexer.load_latest_catalog().await.unwrap().runs[0].run.clone();
    let segment = run.segment.id;
    let interceptor: Interceptor = Arc::new(move |request| {
        let Request::Evaluate(requests) = request else { return Box::new(|_| {}) };
        let index = requests.iter().position(|request| request.segment == segment);
        Box::new(move |response| {
            if let (Ok(Response::Evaluated { replies, .. }), Some(index)) = (response, index) {
                replies[index] = Ok(Bytes::new());
            }
        })
    });
    (0..5).for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
    wait_until(async || check_search(&client, 0).await.is_ok()).await;
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    assert_ne!(catalog.get_run(run.id).unwrap().run.segment.id, segment);
}
