//! Restored documents stay behind exactly the walls of the versions that they replace.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn import_keeps_no_label_that_is_removed_while_its_part_is_built() {
    let (_servers, client) = start_cluster(1).await;
    let create_documents =
        |labels| Vec::from_iter((0..20).map(|index| create_document(&index.to_string(), labels)));
    import_documents(&client, create_documents("walled")).await;
    let importer = client.begin_import().await.unwrap();
    let removals = Arc::new(Mutex::new(Vec::new()));
    let (labeler, started_removals) = (client.clone(), removals.clone());
    let runtime = tokio::runtime::Handle::current();
    // Each build and each check of the labels races with the removal from another document.
    importer.keep_labels(move || {
        let (client, id) = (labeler.clone(), started_removals.lock().len().to_string());
        let (sender, receiver) = std::sync::mpsc::channel();
        started_removals.lock().push(runtime.spawn(async move {
            let change = LabelChange::new(&[], &split_words("walled")).unwrap();
            let (attempt, restriction) = (client.begin_attempt(None, None), Restriction::default());
            let removal =
                client.change_labels(&id, change, Condition::default(), &attempt, &restriction);
            let is_removed = removal.await.is_ok();
            _ = sender.send(());
            is_removed.then_some(id)
        }));
        // The removal waits if the import excludes it.
        _ = tokio::task::block_in_place(|| receiver.recv_timeout(Duration::from_millis(300)));
        Ok(sealdex_text::LabelSelection::from_queries([&sealdex_text::query::Query::from_term(
            "walled",
        )]))
    });
    finish_import(importer, create_documents("restored")).await;
    let removals = std::mem::take(&mut *removals.lock());
    let removed_ids = futures::future::try_join_all(removals).await.unwrap();
    let removed_ids = Vec::from_iter(removed_ids.into_iter().flatten());
    let walled_ids = search_ids(&client, "walled").await;
    assert!(!removed_ids.is_empty());
    assert!(
        removed_ids.iter().all(|id| !walled_ids.contains(id)),
        "{removed_ids:?} {walled_ids:?}"
    );
    assert!(walled_ids.contains(&"19".to_owned()));
    assert_eq!(search_ids(&client, "restored").await.len(), 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn denied_word_refuses_access_to_a_document_that_is_not_indexed_again() {
    let (_servers, client) = start_cluster(1).await;
    let body = Body::File {
        name: "letter.txt".into(),
        media_type: "text/plain".into(),
        words: split_words("claim"),
        content: Bytes::from("claim under 15 U. S. C. 78").into(),
        source: None,
        extracted: None,
    };
    import_documents(&client, vec![Document { body, ..create_document("a", "client:a") }]).await;
    let document = client.get_document("a").await.unwrap().unwrap();
    let search_with = async |restriction: &Restriction| {
        let restriction = restriction.clone();
        client
            .search(SearchRequest {
                restriction,
                allow_outdated: true,
                ..create_search("client:a")
            })
            .await
    };
    let [by_word, by_label] =
        ["usc", "client:b"].map(|keyword| Restriction::new(&[], &[keyword.into()]).unwrap());
    assert_eq!(search_with(&by_label).await.unwrap().count(), 1);
    assert!(by_label.allows_document(&document).unwrap());

    let deletion =
        client.apply_restricted_batch(vec![Operation::Delete("a".into())], None, &by_word);
    let (search, deletion) = tokio::join!(search_with(&by_word), deletion);
    for error in [search.err(), deletion.err(), by_word.allows_document(&document).err()] {
        assert!(error.unwrap().to_string().contains("a denied word may hide"));
    }
}

#[test]
fn denied_word_waits_for_an_outdated_text_that_may_gain_it() {
    let text = "Pay $5.00 under 15 U. S. C. 78, mis-\nstatement";
    let document = Document { body: Body::Text(text.into()), ..create_document("a", "client:a") };
    let current = crate::record::Record::encode(&document).unwrap();
    let [second, third] = [2, 3].map(|version| current.analyze_by_version(text, version));
    assert!(third.is_outdated());
    let [by_new_word, by_present_word] =
        ["mis-statement", "usc"].map(|word| Restriction::new(&[], &[word.into()]).unwrap());
    assert!(!by_new_word.decide_access(&current).unwrap());
    assert!(!by_present_word.decide_access(&third).unwrap());
    for earlier in [second, third] {
        assert!(!by_new_word.decide_access(&earlier).is_ok_and(|is_allowed| is_allowed));
        assert!(
            Restriction::new(&[], &["absent".into()]).unwrap().decide_access(&earlier).is_err()
        );
    }
}
