//! Imports that exceed the memory, the spool or the disk.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn last_version_wins_across_spills_and_chunks_and_without_a_disk() {
    let directory = tempfile::tempdir().unwrap();
    for (import_chunk_bytes, subdirectory, is_one_chunk) in
        [(u64::MAX, "", true), (20 << 20, "", false), (u64::MAX, "missing", false)]
    {
        let servers = InProcessCluster::start(1).await;
        let mut config = create_config(&servers);
        config.indexer.import_chunk_bytes = import_chunk_bytes;
        let client = Client::connect(config).await.unwrap();
        let attempt = client.begin_attempt(None, None);
        let importer = client.begin_import_attempt(attempt, directory.path().join(subdirectory));
        let mut importer = importer.await.unwrap();
        let create_text = |number| format!("number{number}{}", " ".repeat(1 << 20));
        for number in 0..75 {
            let labels = format!("all pass{}", number / 30);
            let document = create_document(&format!("d{}", number % 30), &labels);
            let mut encoded = EncodedDocuments::default();
            encoded.push(Document { body: Body::Text(create_text(number)), ..document }).unwrap();
            importer.add_documents(encoded).await.unwrap();
        }
        assert_eq!(importer.may_have_published(), !is_one_chunk);
        assert_eq!(importer.finish().await.unwrap(), 75);
        assert_eq!(plan_full_merge(&client, 0).await.inputs.len() == 1, is_one_chunk);
        for (keyword, expected_count) in [("all", 30), ("pass0", 0), ("pass1", 15), ("pass2", 15)] {
            assert_eq!(search_ids(&client, keyword).await.len(), expected_count, "{keyword}");
        }
        let document = client.get_document("d20").await.unwrap().unwrap();
        assert!(read_bytes(&client, &document).await == create_text(50).as_bytes());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_with_more_content_than_fits_in_memory_becomes_one_run() {
    let (_servers, client) = start_cluster(1).await;
    let mut importer = client.begin_import().await.unwrap();
    let create_content = |number: u8| vec![number; 15 << 20];
    for number in 0..18 {
        let body = Body::File {
            name: "scan".into(),
            media_type: "image/png".into(),
            words: Vec::new(),
            content: bytes::Bytes::from(create_content(number)).into(),
            source: None,
            extracted: None,
        };
        let mut encoded = EncodedDocuments::default();
        encoded
            .push(Document { body, ..create_document(&format!("d{}", number % 16), "") })
            .unwrap();
        importer.add_documents(encoded).await.unwrap();
    }
    importer.finish().await.unwrap();
    assert_eq!(plan_full_merge(&client, 0).await.inputs.len(), 1);
    for number in 2..18 {
        let document = client.get_document(&format!("d{}", number % 16)).await.unwrap().unwrap();
        assert!(read_bytes(&client, &document).await == create_content(number), "{number}");
    }
}
