//! Seals and merges of documents whose text lists are expensive to build.

use sealdex_protocol::Shard;
use sealdex_text::query::parse_query;

use super::*;

/// What the least memory budget allows, at 10 for each word of a table.
const MAX_RUN_WEIGHT: u64 = 862_828;
const TABLE_WORDS: usize = 35_000;

async fn connect_small_client(servers: &InProcessCluster) -> Client {
    let config = ClientConfig { memory_budget_bytes: Some(128 << 20), ..create_config(servers) };
    Client::connect(config).await.unwrap()
}

fn create_table(id: &str, word_count: usize) -> Document {
    create_text_document(id, (0..word_count).map(|row| format!("{id}r{row}\n")).collect())
}

fn create_text_document(id: &str, text: String) -> Document {
    Document { body: Body::Text(text), ..create_document(id, "all") }
}

async fn search_query(client: &Client, query: &str) -> Vec<String> {
    let query = Some(parse_query(query).unwrap());
    Vec::from_iter(collect_matches(client, SearchRequest { query, ..Default::default() }).await)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn word_inside_another_occurrence_of_itself_is_sealed() {
    let (_servers, client) = start_cluster(1).await;
    let word = "x".repeat(256);
    let text = format!("{word}-\n{word}-\n{word} ").repeat(20_000) + "end";
    client.put_document(create_text_document("nested", text)).await.unwrap();
    let seal = tokio::time::timeout(Duration::from_secs(120), client.seal());
    seal.await.expect("the seal did not end").unwrap();
    merge_runs(&client, 0).await;
    assert_eq!(search_query(&client, &format!("\"{word} {word} {word} end\"")).await, ["nested"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn distinct_words_are_built_in_runs_that_fit_the_memory() {
    const TABLE_COUNT: usize = 8;
    let servers = InProcessCluster::start(1).await;
    let client = connect_small_client(&servers).await;
    for table in 0..TABLE_COUNT {
        client.put_document(create_table(&format!("t{table}"), TABLE_WORDS)).await.unwrap();
    }
    let check_runs = async || {
        let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
        for run in &catalog.runs {
            assert!(run.descriptor.pair_count <= MAX_RUN_WEIGHT / 10);
            assert!(run.descriptor.count_weighted_pairs() <= MAX_RUN_WEIGHT);
        }
        assert_eq!(search_ids(&client, "all").await.len(), TABLE_COUNT);
        assert_eq!(search_query(&client, "\"t5r77 t5r78\"").await, ["t5"]);
        assert!(client.0.indexer.plan_merges(&catalog, 0).is_empty());
    };
    client.seal().await.unwrap();
    check_runs().await;
    client.compact().await.unwrap();
    check_runs().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn long_labels_are_built_in_runs_that_fit_the_memory() {
    /// A third of the memory that a run of [`MAX_RUN_WEIGHT`] is granted, for each copy of its records.
    const MAX_RECORD_BYTES: u64 = MAX_RUN_WEIGHT * 56 / 3;
    let servers = InProcessCluster::start(1).await;
    let client = connect_small_client(&servers).await;
    let labels = Vec::from_iter((0..1000).map(|index| format!("{index:0250}"))).join(" ");
    for chunk in 0..8 {
        let ids = (0..12).map(|index| format!("d{chunk}-{index}"));
        import_documents(&client, ids.map(|id| create_document(&id, &labels)).collect()).await;
    }
    client.compact().await.unwrap();
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    let sizes = Vec::from_iter(catalog.runs.iter().map(|run| run.descriptor.count_record_bytes()));
    assert!(sizes.iter().sum::<u64>() > MAX_RECORD_BYTES, "{sizes:?}");
    assert!(sizes.iter().all(|&byte_count| byte_count <= MAX_RECORD_BYTES), "{sizes:?}");
}

/// The merge policy takes deleted documents to be of average size, so it underestimates this merge.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merge_after_the_deletion_of_small_documents_is_split_by_its_true_weight() {
    let servers = InProcessCluster::start(1).await;
    let client = connect_small_client(&servers).await;
    for index in 0..8 {
        client.put_document(create_table(&format!("t{index}"), TABLE_WORDS)).await.unwrap();
    }
    let small_ids = Vec::from_iter((0..100).map(|index| format!("small{index}")));
    for id in &small_ids {
        client.put_document(create_document(id, "all")).await.unwrap();
    }
    client.seal().await.unwrap();
    for id in &small_ids {
        client.delete_document(id).await.unwrap();
    }
    client.compact().await.unwrap();
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    assert!(catalog.runs.iter().all(|run| run.descriptor.count_weighted_pairs() <= MAX_RUN_WEIGHT));
    assert_eq!(search_ids(&client, "all").await.len(), 8);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn document_whose_build_exceeds_the_memory_is_refused_but_restored() {
    let servers = InProcessCluster::start(1).await;
    let client = connect_small_client(&servers).await;
    let check_refusal = |result: Result<()>| {
        let Err(error @ Error::TooLarge { .. }) = result else { panic!("{result:?}") };
        assert!(error.to_string().contains("memory_budget_bytes"), "{error}");
    };
    check_refusal(client.put_document(create_table("large", 90_000)).await);
    let pairs = (0..3 << 20).map(|index| format!("a{} b{} ", index >> 10, index % 1024));
    check_refusal(client.put_document(create_text_document("pairs", pairs.collect())).await);
    let mut documents = EncodedDocuments::default();
    documents.push(create_table("large", 90_000)).unwrap();
    check_refusal(client.begin_import().await.unwrap().add_documents(documents).await);
    assert!(search_ids(&client, "all").await.is_empty());

    // Nearly each of these pairs of adjacent words is distinct, and has its own list.
    let pairs = (0..1_000_000_u64).map(|index| format!("w{} ", index * (index / 3001 + 1) % 3001));
    check_refusal(client.put_document(create_text_document("pairs", pairs.collect())).await);

    client.put_document(create_table("small", 85_000)).await.unwrap();
    let prose = "the lease of the premises ".repeat(200_000);
    client.put_document(create_text_document("prose", prose)).await.unwrap();
    let backup = vec![create_table("large", 90_000)];
    let restored = client.encode_restored_documents(backup, sealdex_text::ANALYZER_VERSION);
    let mut importer = client.begin_import().await.unwrap();
    importer.add_documents(restored.unwrap()).await.unwrap();
    importer.finish().await.unwrap();
    client.compact().await.unwrap();
    assert_eq!(search_ids(&client, "all").await, ["large", "prose", "small"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn run_of_a_larger_client_is_merged_in_passes_and_keeps_its_deletions() {
    let (servers, large) = start_cluster(1).await;
    let mut documents = create_corpus(300);
    documents.extend((0..16).map(|index| create_table(&format!("t{index}"), TABLE_WORDS)));
    // Longer than one read of a pass.
    let keywords = (0..20_000).map(|index| format!("k{index:x<249}")).chain(["all".into()]);
    documents.push(Document { id: "long".into(), keywords: keywords.collect(), body: Body::Empty });
    let mut expected = BTreeSet::from_iter(documents.iter().map(|document| document.id.clone()));
    import_documents(&large, documents).await;
    merge_runs(&large, 0).await;
    let mut delete_documents = async |numbers: std::ops::Range<usize>| {
        for id in numbers.map(|number| format!("d{number}")) {
            large.delete_document(&id).await.unwrap();
            expected.remove(&id);
        }
        large.seal().await.unwrap();
    };
    delete_documents(0..20).await;

    let small = connect_small_client(&servers).await;
    let indexer = &small.0.indexer;
    let catalog = indexer.load_latest_catalog().await.unwrap();
    assert_eq!(indexer.list_pass_shards(&catalog.runs).len(), 4);
    let pending = indexer.prepare_merge(&plan_full_merge(&small, 0).await).await.unwrap();
    delete_documents(20..40).await;
    assert!(indexer.publish_if_claimed(pending).await.unwrap());
    assert_eq!(search_ids(&small, "all").await, Vec::from_iter(expected));
    assert_eq!(search_query(&small, "\"t5r77 t5r78\"").await, ["t5"]);
    assert_eq!(search_ids(&small, &format!("k{:x<249}", 19_999)).await, ["long"]);
    // A small run may be due for its deletions, but no merge would be split again.
    let catalog = indexer.load_latest_catalog().await.unwrap();
    for plan in indexer.plan_merges(&catalog, 0) {
        let [input] = plan.inputs[..] else { panic!("{plan:?} has several inputs") };
        assert!(catalog.get_run(input).unwrap().deleted_count > 0, "{plan:?}");
        assert!(plan.weight <= MAX_RUN_WEIGHT, "{plan:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_segment_of_a_larger_client_is_rebuilt_as_several() {
    let (mut servers, large) = start_cluster(7).await;
    let tables = (0..8).map(|index| create_table(&format!("t{index}"), TABLE_WORDS));
    import_documents(&large, tables.collect()).await;
    merge_runs(&large, 0).await;
    races::stop_replicas(&mut servers, &large).await;
    let small = connect_small_client(&servers).await;
    races::rebuild_only_segment(&small).await;
    let catalog = small.0.indexer.load_latest_catalog().await.unwrap();
    assert!(catalog.runs.iter().all(|run| run.descriptor.count_weighted_pairs() <= MAX_RUN_WEIGHT));
    assert_eq!(search_ids(&small, "all").await.len(), 8);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn seal_that_is_too_heavy_for_one_build_is_not_indexed_in_memory() {
    let servers = InProcessCluster::start(1).await;
    let indexer = IndexerConfig { enabled: false, ..IndexerConfig::default() };
    let config =
        ClientConfig { memory_budget_bytes: Some(128 << 20), indexer, ..create_config(&servers) };
    let client = Client::connect(config).await.unwrap();
    for index in 0..10 {
        client.put_document(create_table(&format!("t{index}"), 10_000)).await.unwrap();
    }
    client.seal().await.unwrap();
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    assert!(catalog.runs.iter().all(|run| run.run.has_segment()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn light_parts_of_a_heavy_import_or_merge_are_not_indexed_in_memory() {
    let servers = InProcessCluster::start(1).await;
    let indexer = IndexerConfig { enabled: false, ..IndexerConfig::default() };
    let config =
        ClientConfig { memory_budget_bytes: Some(128 << 20), indexer, ..create_config(&servers) };
    let client = Client::connect(config).await.unwrap();
    // Documents without keywords weigh 16 each, and all but one are in the first half of the hashes.
    let ids = (0..).map(|index| format!("d{index}"));
    let get_half = |id: &String| {
        Shard::from_hash(client.0.cluster.keys.hash_document_id(id.as_bytes()).0, 1).prefix
    };
    // Just above two builds, so that each half is a part of its own.
    let first_half =
        ids.clone().filter(|id| get_half(id) == 0).take(MAX_RUN_WEIGHT as usize / 8 + 100);
    let ids = first_half.chain(ids.filter(|id| get_half(id) == 1).take(1));
    let documents = ids.map(|id| Document { id, keywords: Vec::new(), body: Body::Empty });
    import_documents(&client, documents.collect()).await;
    let indexer = &client.0.indexer;
    let catalog = indexer.load_latest_catalog().await.unwrap();
    assert!(catalog.runs.iter().all(|run| run.run.has_segment()), "after the import");

    assert!(!indexer.list_pass_shards(&catalog.runs).is_empty());
    let plan = MergePlan { weight: 2 * MAX_RUN_WEIGHT, ..plan_full_merge(&client, 0).await };
    indexer.merge_runs(&plan).await.unwrap();
    let catalog = indexer.load_latest_catalog().await.unwrap();
    assert!(catalog.runs.iter().all(|run| run.run.has_segment()), "after the merge");
}
