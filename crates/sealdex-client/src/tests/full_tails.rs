//! Updates while the tail is full.

use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Rejection, Update};
use sealdex_protocol::limits::{MAX_FRAME_BYTES, MAX_TAIL_BYTES, MAX_USER_RESERVE_BYTES};
use sealdex_protocol::state::ClusterState;
use sealdex_scheme::keys::Purpose;
use sealdex_text::query::parse_query;

use super::*;
use crate::cluster::Payload;
use crate::snapshot::LoggedUpdate;

/// Returns an update without operations that counts as `record_bytes`.
fn create_update(client: &Client, record_bytes: u64) -> Update {
    let logged = LoggedUpdate { operations: Vec::new(), resolved_version: 0, guard: None };
    let payload = Payload::Inline(codec::encode(&logged).into());
    let records = client.0.cluster.servers.encrypt_envelope(Purpose::Update, &[], &payload, []);
    Update { records, record_bytes, uploads: Vec::new(), read_index: None }
}

pub(super) async fn fill_tail(client: &Client, record_bytes: u64) {
    let command = Command::Update(create_update(client, record_bytes));
    client.0.cluster.propose_command(command).await.unwrap().unwrap();
}

/// Puts a record of about 3 MB.
async fn put_as_user(client: &Client, user: &str, id: &str) -> Result<()> {
    let keywords = (0..12_000).map(|index| format!("k{index:x<249}")).chain(["all".into()]);
    let document = Document { id: id.into(), keywords: keywords.collect(), body: Body::Empty };
    let attempt = client.begin_attempt(Some(id), None);
    attempt.set_user(user, String::new());
    client.apply_attempt(vec![Operation::Put(document)], &attempt, &Restriction::default()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_user_has_a_share_of_a_full_tail_until_the_next_seal() {
    let (_servers, client) = start_cluster(1).await;
    fill_tail(&client, MAX_TAIL_BYTES).await;
    put_as_user(&client, "first", "a").await.unwrap();
    put_as_user(&client, "first", "b").await.unwrap();
    assert!(matches!(put_as_user(&client, "first", "c").await, Err(Error::Overloaded { .. })));
    put_as_user(&client, "second", "d").await.unwrap();
    assert_eq!(search_ids(&client, "all").await, ["a", "b", "d"]);
    client.seal().await.unwrap();
    fill_tail(&client, 1 << 30).await;
    put_as_user(&client, "first", "c").await.unwrap();
    assert_eq!(search_ids(&client, "all").await, ["a", "b", "c", "d"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reserve_is_bounded_and_takes_no_command_of_an_earlier_release() {
    let (_servers, client) = start_cluster(1).await;
    let mut state = ClusterState::default();
    let mut apply = |create_command: fn(Update) -> Command, record_bytes| {
        state.apply(&create_command(create_update(&client, record_bytes))).map(drop)
    };
    assert_eq!(apply(Command::Update, MAX_TAIL_BYTES - 1), Ok(()));
    assert_eq!(apply(Command::Update, 1 << 30), Ok(()));
    assert_eq!(apply(Command::Update, 1), Err(Rejection::TailFull));
    assert_eq!(apply(Command::ReserveUpdate, 32 << 20), Ok(()));
    assert_eq!(apply(Command::ReserveUpdate, 1), Err(Rejection::TailFull));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_reserve_of_inline_updates_leaves_half_of_a_frame_free() {
    let (_servers, client) = start_cluster(1).await;
    let mut update = create_update(&client, 32 << 10);
    update.records.ciphertext = vec![0; 32 << 10].into();
    let mut state = ClusterState::default();
    while state.apply(&Command::Update(update.clone())).is_ok() {}
    let command = Command::ReserveUpdate(update);
    while state.apply(&command).is_ok() {}
    assert!(state.tail_bytes > MAX_TAIL_BYTES + (31 << 20), "{}", state.tail_bytes);
    let bytes = codec::encode(&state);
    assert!(bytes.len() <= MAX_FRAME_BYTES / 2, "{}", bytes.len());
    // A replica that starts from the snapshot must decide alike.
    let mut decoded: ClusterState = codec::decode(&bytes).unwrap();
    assert_eq!(decoded.count_free_reserve_bytes(), state.count_free_reserve_bytes());
    assert_eq!(decoded.apply(&command), Err(Rejection::TailFull));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn seal_frees_the_inline_bytes_of_the_tail() {
    let (_servers, client) = start_cluster(1).await;
    let count_free_bytes = || client.0.cluster.read_state(|state| state.count_free_reserve_bytes());
    let initial_bytes = count_free_bytes();
    fill_tail(&client, 1).await;
    assert!(count_free_bytes() < initial_bytes);
    client.seal().await.unwrap();
    assert_eq!(count_free_bytes(), initial_bytes);
}

/// Starts a label change of the document `a`, whose only batch fills the tail.
async fn begin_change_that_fills_the_tail(client: &Client) -> QueryUpdate {
    client.put_document(create_document("a", "all")).await.unwrap();
    let tail_bytes = client.0.cluster.read_state(|state| state.tail_bytes);
    fill_tail(client, MAX_TAIL_BYTES - tail_bytes - 1).await;
    let change = MatchChange::Relabel(LabelChange::new(&["walled".to_owned()], &[]).unwrap());
    let attempt = client.begin_attempt(None, None);
    attempt.synchronize().await.unwrap();
    let query = ("all", parse_query("all").unwrap());
    client.begin_query_update(query, change, attempt, Restriction::default()).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_by_query_that_fills_the_tail_succeeds() {
    let (_servers, client) = start_cluster(1).await;
    let mut update = begin_change_that_fills_the_tail(&client).await;
    update.apply_to_matches::<Error>(vec!["a".into()], || Ok(())).await.unwrap();
    assert_eq!(search_ids(&client, "walled").await, ["a"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_by_query_without_a_share_of_the_reserve_waits_for_the_seal() {
    let (_servers, client) = start_cluster(1).await;
    let mut update = begin_change_that_fills_the_tail(&client).await;
    let reserve = &client.0.tail_reserve;
    assert!(client.0.cluster.read_state(|state| reserve.try_charge(
        state,
        "",
        MAX_USER_RESERVE_BYTES
    )));
    let seal_after_change = async {
        wait_until(async || search_ids(&client, "walled").await == ["a"]).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        client.seal().await.unwrap();
    };
    let change = update.apply_to_matches::<Error>(vec!["a".into()], || Ok(()));
    tokio::join!(change, seal_after_change).0.unwrap();
    assert_eq!(update.get_changed_count(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_memory_budget_bounds_the_tail() {
    let servers = InProcessCluster::start(1).await;
    let config = ClientConfig { memory_budget_bytes: Some(128 << 20), ..create_config(&servers) };
    let client = Client::connect(config).await.unwrap();
    fill_tail(&client, 16 << 20).await;
    put_as_user(&client, "first", "a").await.unwrap();
    put_as_user(&client, "first", "b").await.unwrap();
    assert!(matches!(put_as_user(&client, "first", "c").await, Err(Error::Overloaded { .. })));
}
