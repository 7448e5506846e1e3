//! Pages in date order while dates change.

use super::paused_import::PausedImport;
use super::*;

fn create_memo(year: u32, dated_year: u32, label: &str) -> Document {
    create_document(&year.to_string(), &format!("all {label} date:{dated_year}-01-01"))
}

async fn read_page(
    client: &Client,
    cursor: Option<&str>,
    limit: usize,
) -> Result<(String, Option<String>)> {
    let cursor = cursor.map(str::to_owned);
    let request =
        SearchRequest { sort: SortOrder::Date, limit: Some(limit), cursor, ..create_search("all") };
    let mut results = client.search(request).await?;
    Ok((results.collect_ids().await?.join(" "), results.cursor().map(str::to_owned)))
}

async fn seal_tail(client: &Client) {
    let seal = client.0.indexer.prepare_seal().await.unwrap();
    assert!(client.0.indexer.publish_if_claimed(seal).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn document_whose_date_changes_is_on_at_most_one_page() {
    let (servers, writer) = start_cluster(3).await;
    import_documents(&writer, (2001..=2006).map(|year| create_memo(year, year, "old")).collect())
        .await;
    let reader = connect_client(&servers).await;
    for client in [&writer, &reader] {
        assert_eq!(search_ids(client, "all").await.len(), 6);
    }
    writer.put_document(create_memo(2007, 2007, "old")).await.unwrap();
    // This change precedes the first page, so the document must be on a later one.
    writer.put_document(create_memo(2004, 2010, "old")).await.unwrap();
    writer.put_document(create_memo(2004, 2004, "old")).await.unwrap();
    let (ids, cursor) = read_page(&writer, None, 3).await.unwrap();
    assert_eq!(ids, "2007 2006 2005");

    // One version is in the tail, one is in a run, and one is deleted first.
    writer.delete_document("2005").await.unwrap();
    for (year, dated_year) in [(2007, 1997), (2006, 1996), (2005, 1995), (2003, 2003), (2000, 2000)]
    {
        writer.put_document(create_memo(year, dated_year, "new")).await.unwrap();
    }
    let (ids, cursor) = read_page(&reader, cursor.as_deref(), 2).await.unwrap();
    assert_eq!(ids, "2004 2003");
    seal_tail(&writer).await;
    let last_page = read_page(&reader, cursor.as_deref(), 10).await.unwrap();
    assert_eq!(last_page, ("2002 2001".into(), None));
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_without_the_former_dates_repeats_no_document() {
    let (servers, writer) = start_cluster(3).await;
    import_documents(&writer, (2001..=2004).map(|year| create_memo(year, year, "old")).collect())
        .await;
    let (ids, cursor) = read_page(&writer, None, 2).await.unwrap();
    assert_eq!(ids, "2004 2003");
    writer.put_document(create_memo(2000, 2000, "new")).await.unwrap();
    seal_tail(&writer).await;
    let restarted = connect_client(&servers).await;
    assert_eq!(read_page(&restarted, cursor.as_deref(), 10).await.unwrap().0, "2002 2001 2000");

    // Now a listed document has crossed the cursor, and the new one cannot be told from it.
    import_documents(&writer, vec![create_memo(2004, 1994, "new")]).await;
    assert_eq!(read_page(&writer, cursor.as_deref(), 10).await.unwrap().0, "2002 2001");
    let page = read_page(&connect_client(&servers).await, cursor.as_deref(), 10).await;
    assert_eq!(page.unwrap().0, "2002 2001");
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_that_misses_a_seal_repeats_no_document() {
    let (servers, writer) = start_cluster(3).await;
    import_documents(&writer, (2001..=2003).map(|year| create_memo(year, year, "old")).collect())
        .await;
    writer.put_document(create_memo(2004, 2004, "old")).await.unwrap();
    let reader = connect_client(&servers).await;
    let (ids, cursor) = read_page(&reader, None, 2).await.unwrap();
    assert_eq!(ids, "2004 2003");
    let pause = reader.0.snapshots.advancing.lock().await;
    for (year, dated_year) in [(2004, 1994), (2003, 1993), (2000, 2000)] {
        writer.put_document(create_memo(year, dated_year, "new")).await.unwrap();
    }
    seal_tail(&writer).await;
    reader.0.cluster.run_barrier().await.unwrap();
    drop(pause);
    assert_eq!(read_page(&reader, cursor.as_deref(), 10).await.unwrap().0, "2002 2001");
}

/// Imports memos of 2001 to 2004 through `writer`, and returns another client that has loaded them.
async fn connect_reader(servers: &InProcessCluster, writer: &Client) -> Client {
    import_documents(writer, (2001..=2004).map(|year| create_memo(year, year, "old")).collect())
        .await;
    let reader = connect_client(servers).await;
    assert_eq!(search_ids(&reader, "all").await.len(), 4);
    reader
}

#[tokio::test(flavor = "multi_thread")]
async fn cursor_survives_new_documents_with_seals_and_merges_between_two_snapshots() {
    let (servers, writer) = start_cluster(3).await;
    let reader = connect_reader(&servers, &writer).await;
    let (_, earlier_cursor) = read_page(&reader, None, 2).await.unwrap();
    let pause = reader.0.snapshots.advancing.lock().await;
    writer.put_document(create_memo(2002, 2002, "new")).await.unwrap();
    let (_, skipped_cursor) = read_page(&writer, None, 2).await.unwrap();
    for year in [2010, 2000] {
        writer.put_document(create_memo(year, year, "new")).await.unwrap();
        seal_tail(&writer).await;
        merge_runs(&writer, 0).await;
    }
    reader.0.cluster.run_barrier().await.unwrap();
    drop(pause);
    for cursor in [earlier_cursor, skipped_cursor] {
        assert_eq!(read_page(&reader, cursor.as_deref(), 10).await.unwrap().0, "2002 2001");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn version_that_lives_only_between_two_snapshots_is_not_repeated() {
    for is_imported in [false, true] {
        let (servers, writer) = start_cluster(3).await;
        let reader = connect_reader(&servers, &writer).await;
        let (_, cursor) = read_page(&reader, None, 1).await.unwrap();
        let write_memo = async |dated_year| match is_imported {
            true => import_documents(&writer, vec![create_memo(1, dated_year, "new")]).await,
            false => writer.put_document(create_memo(1, dated_year, "new")).await.unwrap(),
        };
        let pause = reader.0.snapshots.advancing.lock().await;
        write_memo(2003).await;
        let (ids, cursor) = read_page(&writer, cursor.as_deref(), 2).await.unwrap();
        assert!(["2003 1", "1 2003"].contains(&&*ids), "{ids}");
        write_memo(1990).await;
        writer.put_document(create_memo(2000, 2000, "new")).await.unwrap();
        seal_tail(&writer).await;
        reader.0.cluster.run_barrier().await.unwrap();
        drop(pause);
        assert_eq!(read_page(&reader, cursor.as_deref(), 10).await.unwrap().0, "2002 2001");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_gateway_lists_each_document_that_kept_its_date_once() {
    let (servers, writer) = start_cluster(3).await;
    let import_memos = async |years: &[(u32, u32)]| {
        let memos =
            years.iter().map(|&(year, dated_year)| create_memo(year, dated_year, "imported"));
        import_documents(&writer, memos.collect()).await;
    };
    import_memos(&Vec::from_iter((2001..=2010).map(|year| (year, year)))).await;
    // These changes precede the first page, and one is sealed after it.
    import_memos(&[(2001, 2000)]).await;
    writer.put_document(create_memo(2002, 2001, "old")).await.unwrap();
    let (ids, cursor) = read_page(&writer, None, 5).await.unwrap();
    assert_eq!(ids, "2010 2009 2008 2007 2006");

    // Each listed document but 2010 moves behind the cursor, and each other one is only labeled.
    writer.delete_document("2009").await.unwrap();
    for (year, dated_year) in [(2008, 1998), (2005, 2005), (2002, 2001)] {
        writer.put_document(create_memo(year, dated_year, "new")).await.unwrap();
    }
    seal_tail(&writer).await;
    import_memos(&[(2007, 1997), (2004, 2004), (2001, 2000)]).await;
    for (year, dated_year) in [(2009, 1999), (2008, 1998), (2006, 1996), (2003, 2003)] {
        writer.put_document(create_memo(year, dated_year, "newer")).await.unwrap();
    }
    for stage in ["tail", "sealed", "merged"] {
        match stage {
            "sealed" => seal_tail(&writer).await,
            "merged" => merge_runs(&writer, 0).await,
            _ => {}
        }
        let restarted = connect_client(&servers).await;
        let (ids, cursor) = read_page(&restarted, cursor.as_deref(), 3).await.unwrap();
        assert_eq!(ids, "2005 2004 2003", "{stage}");
        let last_page = read_page(&restarted, cursor.as_deref(), 10).await.unwrap();
        assert_eq!(last_page, ("2002 2001".into(), None), "{stage}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_hides_no_document_whose_date_changed_before_the_first_page() {
    let (servers, writer) = start_cluster(3).await;
    let reader = connect_reader(&servers, &writer).await;
    for dated_year in [2020, 1990] {
        writer.put_document(create_memo(2001, dated_year, "new")).await.unwrap();
        seal_tail(&writer).await;
    }
    let (_, cursor) = read_page(&reader, None, 2).await.unwrap();
    // The tail overrides the imported version of 2002, and both sides of the cursor change.
    writer.put_document(create_memo(2002, 2002, "new")).await.unwrap();
    import_documents(&writer, [2002, 2010, 1980].map(|year| create_memo(year, year, "new")).into())
        .await;
    for _ in ["tail", "merged"] {
        assert_eq!(read_page(&reader, cursor.as_deref(), 10).await.unwrap().0, "2002 2001");
        writer.put_document(create_memo(2011, 2011, "new")).await.unwrap();
        seal_tail(&writer).await;
        merge_runs(&writer, 0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn date_that_changes_between_the_build_and_the_publication_of_an_import_is_noticed() {
    let (servers, writer) = start_cluster(3).await;
    let reader = connect_reader(&servers, &writer).await;
    let import = PausedImport::start(&servers, vec![create_memo(2001, 2001, "imported")]).await;
    writer.put_document(create_memo(2001, 2020, "new")).await.unwrap();
    seal_tail(&writer).await;
    let (ids, cursor) = read_page(&reader, None, 2).await.unwrap();
    import.publish_runs().await;
    assert_eq!(ids, "2001 2004");
    assert_eq!(search_ids(&reader, "imported").await, ["2001"]);
    assert_eq!(read_page(&reader, cursor.as_deref(), 10).await.unwrap().0, "2003 2002");
}

/// Adds a document on each side of `cursor`, so that the stamps decide, and checks the last page
/// before and after a seal and a merge.
async fn check_last_page(writer: &Client, cursor: Option<String>, expected: &str) {
    for year in [2030, 1970] {
        writer.put_document(create_memo(year, year, "new")).await.unwrap();
    }
    for stage in ["tail", "sealed", "merged"] {
        match stage {
            "sealed" => seal_tail(writer).await,
            "merged" => merge_runs(writer, 0).await,
            _ => {}
        }
        let page = read_page(writer, cursor.as_deref(), 10).await.unwrap();
        assert_eq!(page, (expected.into(), None), "{stage}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn change_during_a_repeated_import_hides_no_other_document() {
    for is_deleted in [true, false] {
        let (servers, writer) = start_cluster(3).await;
        let reader = connect_reader(&servers, &writer).await;
        let (_, cursor) = read_page(&reader, None, 1).await.unwrap();
        let memos = (2001..=2004).map(|year| create_memo(year, year, "imported"));
        let import = PausedImport::start(&servers, memos.collect()).await;
        match is_deleted {
            true => writer.delete_document("2002").await.unwrap(),
            false => writer.put_document(create_memo(2002, 2020, "new")).await.unwrap(),
        }
        seal_tail(&writer).await;
        import.publish_runs().await;
        assert!(reader.get_document("2001").await.unwrap().is_some());
        check_last_page(&writer, cursor, "2003 2001").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_hides_no_document_that_got_the_same_date_after_its_build() {
    let (servers, writer) = start_cluster(3).await;
    let create_memos = |years: &[u32], label| {
        Vec::from_iter(years.iter().map(|&year| create_memo(year, year, label)))
    };
    let import = PausedImport::start(&servers, create_memos(&[2001, 2002, 2003], "slow")).await;
    import_documents(&writer, create_memos(&[2003, 2002], "fast")).await;
    writer.put_document(create_memo(2001, 2001, "new")).await.unwrap();
    seal_tail(&writer).await;
    let (_, cursor) = read_page(&writer, None, 1).await.unwrap();
    import.publish_runs().await;
    check_last_page(&writer, cursor, "2002 2001").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn put_through_a_gateway_that_has_not_loaded_an_import_keeps_the_stamp() {
    let (servers, writer) = start_cluster(3).await;
    import_documents(&writer, vec![create_memo(2005, 2005, "old")]).await;
    let lagging_writer = create_passive_client(&servers);
    assert_eq!(search_ids(&lagging_writer, "all").await, ["2005"]);
    import_documents(&writer, (2001..=2004).map(|year| create_memo(year, year, "old")).collect())
        .await;
    let (_, cursor) = read_page(&writer, None, 2).await.unwrap();
    lagging_writer.put_document(create_memo(2002, 2002, "new")).await.unwrap();
    check_last_page(&writer, cursor, "2003 2002 2001").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn update_before_the_first_page_keeps_its_stamp_over_a_later_import() {
    let (servers, writer) = start_cluster(3).await;
    let reader = connect_reader(&servers, &writer).await;
    let import = PausedImport::start(&servers, vec![create_memo(2000, 2000, "imported")]).await;
    writer.put_document(create_memo(2000, 2000, "new")).await.unwrap();
    let (_, cursor) = read_page(&reader, None, 2).await.unwrap();
    import.publish_runs().await;
    check_last_page(&writer, cursor, "2002 2001 2000").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn batch_that_deletes_and_puts_a_document_keeps_its_stamp() {
    let (servers, writer) = start_cluster(3).await;
    let reader = connect_reader(&servers, &writer).await;
    let (_, cursor) = read_page(&reader, None, 2).await.unwrap();
    let operations =
        vec![Operation::Delete("2002".into()), Operation::Put(create_memo(2002, 2002, "new"))];
    writer.apply_batch(operations, None).await.unwrap();
    check_last_page(&writer, cursor, "2002 2001").await;
}
