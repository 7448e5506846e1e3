//! Contents are written once, and stay readable when their packs are concatenated.

use bytes::Bytes;
use sealdex_protocol::ObjectId;
use sealdex_protocol::command::Task;
use sealdex_protocol::state::PackTable;
use sealdex_text::ExtractedText;

use super::contents::{create_bytes, create_file};
use super::*;
use crate::packs::{FRAME_BYTES, rewrite_packs};

/// Returns the first object of the content of the document `id`, if that is in packs.
pub(super) async fn get_pack_object(client: &Client, id: &str) -> Option<ObjectId> {
    let document = client.get_document(id).await.unwrap().unwrap();
    let addresses = document.record.iter_addresses().next()?;
    Some(get_packs(client).await.iter_overlapping(addresses).next().unwrap().object)
}

pub(super) async fn get_packs(client: &Client) -> PackTable {
    client.synchronize().await.unwrap();
    client.0.cluster.read_state(|state| state.added.packs.clone())
}

/// Returns incompressible bytes that depend on `id`.
pub(super) fn create_content(id: &str, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(id.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

pub(super) fn create_unique_file(id: &str, length: usize) -> Document {
    create_file(id, create_content(id, length).into())
}

pub(super) async fn assert_content(client: &Client, id: &str, length: usize) {
    let document = client.get_document(id).await.unwrap().unwrap();
    assert!(read_bytes(client, &document).await == create_content(id, length), "{id}");
}

pub(super) async fn add_label(client: &Client, id: &str, label: &str) {
    let change = LabelChange::new(&[label.into()], &[]).unwrap();
    let (attempt, restriction) = (client.begin_attempt(None, None), Restriction::default());
    client.change_labels(id, change, Condition::default(), &attempt, &restriction).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn imports_label_changes_and_merges_write_a_content_once() {
    let (_servers, client) = start_cluster(1).await;
    let ids = Vec::from_iter((0..20).map(|number| format!("f{number}")));
    import_documents(&client, ids.iter().map(|id| create_unique_file(id, 30_000)).collect()).await;
    let imported = get_packs(&client).await;
    assert_eq!(imported.uploaded_bytes, 20 * 30_720);
    add_label(&client, "f3", "reviewed").await;
    client.seal().await.unwrap();
    merge_runs(&client, 2).await;
    client.compact().await.unwrap();
    let packs = get_packs(&client).await;
    assert!(packs.iter_packs().eq(imported.iter_packs()));
    assert_eq!((packs.uploaded_bytes, packs.copied_bytes), (imported.uploaded_bytes, 0));
    for id in &ids {
        assert_content(&client, id, 30_000).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn addresses_of_imported_contents_do_not_follow_the_input() {
    let (_servers, client) = start_cluster(1).await;
    let ids = Vec::from_iter((0..40).map(|number| format!("f{number}")));
    import_documents(&client, ids.iter().map(|id| create_unique_file(id, 1000)).collect()).await;
    let mut addresses = Vec::new();
    for id in &ids {
        let document = client.get_document(id).await.unwrap().unwrap();
        addresses.push(document.record.iter_addresses().next().unwrap().start);
        assert_content(&client, id, 1000).await;
    }
    // A random order has 19.5 on average, with a standard deviation of 1.8.
    let descent_count = addresses.windows(2).filter(|pair| pair[0] > pair[1]).count();
    assert!((8..=31).contains(&descent_count), "{descent_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn small_uploads_are_concatenated_but_not_across_an_open_session() {
    let (servers, client) = start_cluster(1).await;
    let cluster = &client.0.cluster;
    let mut session = None;
    for number in 0..6 {
        if number == 3 {
            session = Some(cluster.open_session(Task::Upload).await.unwrap());
        }
        import_documents(&client, vec![create_unique_file(&format!("f{number}"), 1000)]).await;
    }
    import_documents(&client, vec![create_unique_file("large", 5 << 20)]).await;
    let reader = create_passive_client(&servers);
    let document = reader.get_document("f4").await.unwrap().unwrap();

    client.0.indexer.pack_small_uploads().await.unwrap();
    let packs = Vec::from_iter(get_packs(&client).await.iter_packs().cloned());
    let sizes = Vec::from_iter(packs.iter().map(|pack| pack.content_bytes));
    assert_eq!(sizes[..4], [1280, 1280, 1280, 3 * 1280]);
    let interval = packs[0].interval.start..packs[3].interval.end;
    assert!(!rewrite_packs(cluster, interval.clone(), None).await.unwrap());
    drop(session);
    wait_until(async || rewrite_packs(cluster, interval.clone(), None).await.unwrap()).await;
    assert_eq!(get_packs(&client).await.iter_packs().count(), 2);

    client.0.indexer.purge_servers().await.unwrap();
    assert!(read_bytes(&reader, &document).await == create_content("f4", 1000));
    for number in 0..6 {
        assert_content(&client, &format!("f{number}"), 1000).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn extracted_text_is_stored_beside_its_file() {
    let (_servers, client) = start_cluster(1).await;
    let long_text = "§ Lease. ".repeat(FRAME_BYTES / 8);
    let texts = [Some("Short, and Inline."), Some(&long_text[..]), None];
    for (number, text) in texts.iter().enumerate() {
        let extracted = ExtractedText {
            text: format!("{} alternative", text.unwrap_or_default()),
            readable_bytes: text.map(str::len),
            ..ExtractedText::default()
        };
        let body = Body::from_extracted_file("scan.pdf".into(), create_bytes(9000), extracted);
        let document = Document { body, ..create_document(&format!("d{number}"), "all") };
        client.put_document(document).await.unwrap();
    }
    let body = Body::Text(long_text.clone());
    client.put_document(Document { body, ..create_document("d3", "all") }).await.unwrap();
    add_label(&client, "d1", "reviewed").await;
    client.compact().await.unwrap();

    let mut documents = Vec::new();
    for number in 0..4 {
        documents.push(client.get_document(&format!("d{number}")).await.unwrap().unwrap());
    }
    let read_texts = async |max_bytes| {
        Vec::from_iter(
            client.read_texts(&documents, max_bytes).await.into_iter().map(Result::unwrap),
        )
    };
    let expected = [texts[0], texts[1], None, texts[1]].map(|text| text.map(str::to_owned));
    assert!(read_texts(usize::MAX).await == expected);
    assert_eq!(read_texts(11).await[1].as_deref(), Some("§ Lease. "));
    assert_eq!(documents[1].get_text_length(), Some(long_text.len() as u64));
    assert!(read_bytes(&client, &documents[1]).await == create_bytes(9000));
    assert!(get_packs(&client).await.uploaded_bytes < 50_000, "the texts are compressed");
}

#[tokio::test(flavor = "multi_thread")]
async fn content_that_differs_from_its_record_is_not_returned() {
    let (_servers, client) = start_cluster(1).await;
    import_documents(&client, ["a", "b"].map(|id| create_unique_file(id, 1000)).into()).await;
    let mut document = client.get_document("a").await.unwrap().unwrap();
    document.record = client.get_document("b").await.unwrap().unwrap().record;
    let result = client.read_content(&document).try_next().await;
    assert!(matches!(result, Err(Error::Corrupt { reason }) if reason.contains("SHA-256")));
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_puts_share_objects_and_keep_their_own_records_and_contents() {
    let (servers, client) = start_cluster(3).await;
    // Only the content, only the record, both or neither exceed what the log takes.
    let get_sizes = |number: usize| ([100, 40_000][number % 2], [1, 4000][number / 2 % 2]);
    let put_file = async |number| {
        let (length, label_count) = get_sizes(number);
        let keywords = (0..label_count).map(|index| format!("label-{number}-{index}")).collect();
        let file = create_unique_file(&format!("f{number}"), length);
        client.put_document(Document { keywords, ..file }).await.unwrap();
    };
    futures::future::join_all((0..24).map(put_file)).await;

    let reader = create_passive_client(&servers);
    for number in 0..24 {
        let id = format!("f{number}");
        assert_content(&reader, &id, get_sizes(number).0).await;
        assert_eq!(search_ids(&reader, &format!("label-{number}-0")).await, [id]);
    }
}

/// Returns the size in the state of a pack of eight uploads, after the one at `index` was collected.
async fn collect_one_upload(servers: &InProcessCluster, index: usize) -> u64 {
    let client = connect_client(servers).await;
    let get_length = |index: usize| if index < 2 { 1000 * (index + 1) } else { 100_000 };
    let files = (0..8).map(|index| create_unique_file(&index.to_string(), get_length(index)));
    import_documents(&client, files.collect()).await;
    client.delete_document(&index.to_string()).await.unwrap();
    client.compact().await.unwrap();
    let packs = get_packs(&client).await;
    // The padding is not taken for dead bytes.
    client.compact().await.unwrap();
    assert!(get_packs(&client).await.iter_packs().eq(packs.iter_packs()));
    assert_eq!(client.get_status().await.unwrap().contents.dead_bytes, 0);
    assert_content(&client, "7", get_length(7)).await;
    packs.count_stored_bytes()
}

#[tokio::test(flavor = "multi_thread")]
async fn collection_logs_only_the_padded_size_once_the_upgrade_is_finalized() {
    let sizes = futures::future::join_all([0, 1].map(async |index| {
        let padded = collect_one_upload(&InProcessCluster::start(1).await, index).await;
        let previous = InProcessCluster::start_at_previous_version(1).await;
        (padded, collect_one_upload(&previous, index).await)
    }));
    let sizes = sizes.await;
    assert_eq!(sizes[0].0, sizes[1].0);
    assert!(sizes[0].1 > sizes[1].1, "{sizes:?}");
}
