//! The changes of a container's members: their progress, their fences, and moves.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use sealdex_api::EntryOperation;
use sealdex_text::ExtractedText;

use super::deletes_during_imports::RunningImport;
use super::*;
use crate::document::hash_content;

/// Stores the container `id` without its members.
pub(super) async fn put_container(client: &Client, id: &str, content: impl Into<Bytes>) {
    let mut body = Body::from_extracted_file(id.into(), content.into(), ExtractedText::default());
    let Body::File { source, .. } = &mut body else { unreachable!() };
    *source = Some(format!("host:/{id}"));
    body.mark_as_container(None);
    client.put_document(Document { body, ..create_document(id, "all") }).await.unwrap();
}

pub(super) async fn open_split(client: &Client, id: &str) -> ContainerSplit {
    client.open_split(id, Vec::new()).await.unwrap().unwrap()
}

/// Stores a member for each of `keys`, with the words `word` and its key. Returns how many it read.
pub(super) async fn store_members(
    split: &mut ContainerSplit,
    keys: &[String],
    word: &str,
) -> Result<usize> {
    let read_count = &AtomicUsize::new(0);
    let summarize_member = |key: &String| MemberSummary {
        key: key.clone(),
        path: key.clone(),
        content_hash: hash_content(format!("{word} {key}").as_bytes()),
        ..MemberSummary::default()
    };
    if split.needs_matching() {
        split
            .match_members(keys.iter().map(summarize_member).collect(), Default::default())
            .await?;
    }
    let members = keys.iter().map(|key| {
        let text = format!("{word} {key}");
        let body = async move {
            read_count.fetch_add(1, Relaxed);
            let extracted = ExtractedText { text: text.clone(), ..ExtractedText::default() };
            Ok::<_, Error>(Body::from_extracted_file(
                format!("box/{key}"),
                Bytes::from(text),
                extracted,
            ))
        };
        SplitMember {
            summary: summarize_member(key),
            is_copy_of_deleted: false,
            has_deleted_part: false,
            inherited_labels: Vec::new(),
            body,
        }
    });
    split.store_members(members.collect()).await?;
    Ok(read_count.load(Relaxed))
}

pub(super) async fn add_container(client: &Client, id: &str, keys: &str, word: &str) {
    put_container(client, id, word.to_owned()).await;
    let mut split = open_split(client, id).await;
    store_members(&mut split, &split_words(keys), word).await.unwrap();
    split.finish(true).await.unwrap();
}

pub(super) async fn change_labels(client: &Client, id: &str, added: &str, removed: &str) {
    let change = LabelChange::new(&split_words(added), &split_words(removed)).unwrap();
    let (attempt, restriction) = (client.begin_attempt(None, None), Restriction::default());
    client.change_labels(id, change, Condition::default(), &attempt, &restriction).await.unwrap();
}

/// Applies each pair of an ID and a new ID, or an empty one for a delete, in one command.
async fn move_files(client: &Client, moves: &[(&str, &str)]) -> Result<()> {
    let mut operations = Vec::new();
    for &(id, new_id) in moves {
        let (id, etag) = (id.into(), client.get_document(id).await?.unwrap().get_version());
        let (source, keywords) = (format!("host:/{new_id}"), split_words("all moved"));
        let (new_id, state) = (new_id.to_owned(), Default::default());
        operations.push(match new_id.is_empty() {
            true => EntryOperation::Delete { id, etag },
            false => EntryOperation::Move { id, etag, new_id, source, keywords, state },
        });
    }
    client
        .commit_entries(
            operations,
            |_| false,
            &client.begin_attempt(None, None),
            &Default::default(),
        )
        .await
}

#[tokio::test]
async fn split_resumes_after_its_last_batch() {
    let (servers, client) = start_cluster(1).await;
    let keys = Vec::from_iter((0..2500).map(|index| format!("key{index}")));
    put_container(&client, "box", "first").await;
    let mut interrupted = open_split(&client, "box").await;
    store_members(&mut interrupted, &keys[..2100], "first").await.unwrap();
    client.compact().await.unwrap();

    // Another word would make the members that the progress covers look changed.
    let mut split = open_split(&connect_client(&servers).await, "box").await;
    assert_eq!(store_members(&mut split, &keys, "second").await.unwrap(), 400);
    split.finish(true).await.unwrap();
    let result = store_members(&mut interrupted, &keys[2100..], "first").await;
    assert!(matches!(result, Err(Error::Superseded)), "{result:?}");
    change_labels(&client, "box", "walled", "").await;
    assert_eq!(search_ids(&client, "walled all").await.len(), 2500);
    client.delete_document("box").await.unwrap();
    assert_eq!(client.get_status().await.unwrap().document_count, Some(0));
}

#[tokio::test]
async fn delayed_split_stores_nothing_after_its_container_is_deleted_or_replaced() {
    let (servers, client) = start_cluster(1).await;
    // It has seen neither the container nor the version of the holds that announces it.
    let stale_client = create_passive_client(&servers);
    stale_client.synchronize().await.unwrap();
    for is_replaced in [false, true] {
        put_container(&client, "box", "first").await;
        let mut delayed = open_split(&client, "box").await;
        store_members(&mut delayed, &split_words("a"), "first").await.unwrap();
        stale_client.delete_document("box").await.unwrap();
        if is_replaced {
            put_container(&client, "box", "first").await;
        }
        let result = store_members(&mut delayed, &split_words("b"), "first").await;
        assert!(matches!(result, Err(Error::Superseded)), "{result:?}");
        assert!(search_ids(&client, "all").await.is_empty());
    }
}

#[tokio::test]
async fn replacement_reads_only_new_members_and_a_damaged_one_deletes_none() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "a b", "word").await;
    put_container(&client, "box", "damaged").await;
    let mut split = open_split(&client, "box").await;
    assert_eq!(store_members(&mut split, &split_words("c a"), "word").await.unwrap(), 1);
    split.finish(false).await.unwrap();
    assert_eq!(search_ids(&client, "word").await, ["box!/a", "box!/b", "box!/c"]);
}

#[tokio::test]
async fn purge_removes_the_bytes_of_a_container_whose_member_is_deleted() {
    const CONTENT_BYTES: u64 = 4 << 20;
    let (servers, client) = start_cluster(1).await;
    let count_stored_bytes = || -> u64 {
        let files = servers.data_directory(0).join("files").read_dir().unwrap().flatten();
        files.flat_map(|file| file.metadata()).map(|metadata| metadata.len()).sum()
    };
    put_container(&client, "box", super::contents::create_bytes(CONTENT_BYTES as usize).to_vec())
        .await;
    let mut split = open_split(&client, "box").await;
    store_members(&mut split, &split_words("a b"), "word").await.unwrap();
    split.finish(true).await.unwrap();
    client.compact().await.unwrap();
    assert!(count_stored_bytes() >= CONTENT_BYTES);
    client.delete_document("box!/a").await.unwrap();
    client.compact().await.unwrap();
    wait_until(async || count_stored_bytes() < CONTENT_BYTES / 2).await;
    let member = client.get_document("box!/b").await.unwrap().unwrap();
    assert_eq!(read_bytes(&client, &member).await, b"word b");
}

#[tokio::test]
async fn members_move_with_their_labels_and_deletions() {
    let (_servers, client) = start_cluster(1).await;
    for (id, word) in [("x", "first"), ("y", "second"), ("z", "third")] {
        add_container(&client, id, "a b", word).await;
    }
    change_labels(&client, "x!/a", "walled", "").await;
    client.delete_document("x!/b").await.unwrap();
    client.compact().await.unwrap();
    let swap = move_files(&client, &[("x", "y"), ("y", "x")]).await;
    assert!(swap.unwrap_err().to_string().contains("cannot be swapped"));

    move_files(&client, &[("x", "y"), ("y", "z"), ("z", "")]).await.unwrap();
    assert_eq!(search_ids(&client, "first walled moved").await, ["y!/a"]);
    assert_eq!(search_ids(&client, "y").await, ["y!/a"]);
    assert_eq!(search_ids(&client, "second moved").await, ["z!/a", "z!/b"]);
    assert_eq!(client.get_status().await.unwrap().document_count, Some(5));
    add_container(&client, "y", "a b", "first").await;
    assert_eq!(search_ids(&client, "first walled").await, search_ids(&client, "first").await);

    let hold = Hold { name: "suit".into(), query: "walled".into(), ..Hold::default() };
    client.add_hold(hold, &client.begin_attempt(None, None)).await.unwrap();
    for (id, expected) in [("y", true), ("z", false)] {
        let container = client.get_document(id).await.unwrap().unwrap();
        assert_eq!(client.has_held_member(&container).await.unwrap(), expected, "{id}");
    }
    let result = move_files(&client, &[("y", "x")]).await;
    assert!(matches!(result, Err(Error::HeldMember { .. })), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn import_removes_from_members_a_label_that_their_container_gains_during_the_build() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "one two", "lease").await;
    let importer = client.begin_import().await.unwrap();
    let (labeler, call_count) = (client.clone(), AtomicUsize::new(0));
    // The second call is between the build and its publication.
    importer.keep_labels(move || {
        if call_count.fetch_add(1, Relaxed) == 1 {
            let change = change_labels(&labeler, "box", "late", "");
            tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(change));
        }
        Ok(sealdex_text::LabelSelection::default())
    });
    let mut body = Body::from_extracted_file("box".into(), Bytes::from("new"), Default::default());
    body.mark_as_container(None);
    finish_import(importer, vec![Document { body, ..create_document("box", "all") }]).await;
    let mut split = open_split(&client, "box").await;
    store_members(&mut split, &split_words("one two three"), "lease").await.unwrap();
    split.finish(true).await.unwrap();
    assert_eq!(client.get_document("box").await.unwrap().unwrap().keywords, ["all"]);
    assert_eq!(search_ids(&client, "all").await.len(), 3);
    assert!(search_ids(&client, "late").await.is_empty());
}

/// Returns the documents `ids` as an export has them.
pub(super) async fn export_documents(client: &Client, ids: &str) -> Vec<Document> {
    let mut documents = Vec::new();
    for id in split_words(ids) {
        let stored = client.get_document(&id).await.unwrap().unwrap();
        let body = Body::Analyzed {
            kind: stored.kind.clone(),
            content: Bytes::from(read_bytes(client, &stored).await).into(),
            source: stored.source.clone(),
            analysis: stored.get_stored_analysis().unwrap(),
        };
        documents.push(Document { id, keywords: stored.keywords, body });
    }
    documents
}

/// Imports `documents`, as one step of an import that has further ones.
async fn publish_documents(import: &mut RunningImport, documents: Vec<Document>) {
    import.add_documents(documents).await;
    if let RunningImport::Bulk(importer) = import {
        importer.publish_received_documents().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_of_a_container_that_an_import_has_yet_to_store_includes_its_members() {
    let (_source_servers, source) = start_cluster(1).await;
    add_container(&source, "box", "a b c", "lease").await;
    add_container(&source, "other", "a", "lease").await;
    for is_bulk in [true, false] {
        for [before, after] in [
            ["other", "box!/a box!/b box box!/c other!/a"],
            ["box!/a other!/a", "box!/b box box!/c other"],
        ] {
            let (_servers, client) = start_cluster(1).await;
            let mut import = RunningImport::begin(&client, is_bulk).await;
            publish_documents(&mut import, export_documents(&source, before).await).await;
            client.delete_document("box").await.unwrap();
            for id in split_words(after) {
                publish_documents(&mut import, export_documents(&source, &id).await).await;
            }
            import.finish(Vec::new()).await;
            assert_eq!(search_ids(&client, "lease").await, ["other!/a"], "{is_bulk}, {before}");
            assert_eq!(client.get_status().await.unwrap().document_count, Some(2));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_member_gets_the_labels_that_its_container_gained_without_it() {
    let (_source_servers, source) = start_cluster(1).await;
    add_container(&source, "box", "a b c", "lease").await;
    for is_bulk in [true, false] {
        let (_servers, client) = start_cluster(1).await;
        import_documents(&client, export_documents(&source, "box box!/a").await).await;
        let hash_body =
            async || client.get_document("box").await.unwrap().unwrap().compute_body_hash();
        let body_hash = hash_body().await;
        change_labels(&client, "box", "walled temporary", "").await;
        change_labels(&client, "box", "", "temporary").await;
        client.compact().await.unwrap();
        let import = RunningImport::begin(&client, is_bulk).await;
        import.finish(export_documents(&source, "box!/b box!/c").await).await;
        assert_eq!(search_ids(&client, "walled").await, ["box!/a", "box!/b", "box!/c"]);
        assert!(search_ids(&client, "temporary").await.is_empty());
        assert_eq!(hash_body().await, body_hash, "a backup would store the container again");

        // A member keeps its own labels in a copy of the cluster, although its container arrives first.
        change_labels(&client, "box!/c", "", "walled").await;
        let (_copy_servers, copy) = start_cluster(1).await;
        for ids in ["box", "box!/a box!/b box!/c"] {
            let import = RunningImport::begin(&copy, is_bulk).await;
            import.finish(export_documents(&client, ids).await).await;
        }
        assert_eq!(search_ids(&copy, "walled").await, ["box!/a", "box!/b"]);
    }
}
