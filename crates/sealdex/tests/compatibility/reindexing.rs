//! Documents of the second release whose terms change. `scripts/create_reindexing_fixture.py` lists them.

use serde_json::{Value, json};

use crate::fixture::{Fixture, Release};
use crate::process::wait_until;

fn start_released_cluster(is_indexing: bool) -> Fixture {
    let mut fixture = Fixture::unpack(Release::SecondWithChangingTerms);
    fixture.set_indexer_enabled(is_indexing);
    fixture.start_processes();
    fixture.wait_for_gateway();
    fixture
}

fn start_empty_cluster() -> Fixture {
    let mut fixture = Fixture::unpack(Release::SecondWithChangingTerms);
    fixture.replace_with_empty_cluster();
    fixture.start_processes();
    fixture.wait_for_gateway();
    fixture
}

fn assert_searches(fixture: &Fixture) {
    fixture.wait_for_reindexing();
    for (query, expected) in [
        ("$500", "invoice.eml\n"),
        ("\"handwritten letter\" date:1998", "scan.eml\n"),
        ("from:scanner date:2024", "scan.eml\n"),
        ("client:acme NOT USC", ""),
    ] {
        assert_eq!(fixture.run_command(&["search", "--query", query]), expected, "{query}");
    }
}

fn assert_held_documents(fixture: &Fixture) {
    fixture.assert_failure(&["delete", "cites"], "exclusion");
    fixture.assert_failure(&["label", "cites", "--remove=client:acme"], "exclusion");
    fixture.assert_failure(&["delete", "scan.eml"], "date");
}

fn check_holds_until_their_release(fixture: &Fixture) {
    assert_held_documents(fixture);
    assert_searches(fixture);
    assert_held_documents(fixture);
    fixture.run_command(&["label", "cites", "--add=status:reviewed"]);
    fixture.run_command(&["compact"]);
    assert_held_documents(fixture);
    fixture.run_command(&["delete", "exempt"]);
    fixture.run_command(&["hold", "release", "exclusion"]);
    fixture.run_command(&["delete", "cites"]);
}

#[test]
fn reindexing_takes_no_document_out_of_a_hold_and_neither_does_a_later_restore() {
    let fixture = start_released_cluster(true);
    fixture.wait_for_reindexing();
    fixture.run_command(&["backup", "upgraded.backup"]);
    let backup = std::fs::read(fixture.get_path("upgraded.backup")).unwrap();
    check_holds_until_their_release(&fixture);
    drop(fixture);

    let fixture = start_empty_cluster();
    std::fs::write(fixture.get_path("upgraded.backup"), backup).unwrap();
    fixture.run_command(&["restore", "upgraded.backup"]);
    check_holds_until_their_release(&fixture);
}

#[test]
fn backup_during_the_upgrade_keeps_its_documents_outdated_and_held() {
    let fixture = start_released_cluster(false);
    fixture.run_command(&["backup", "early.backup"]);
    let backup = std::fs::read(fixture.get_path("early.backup")).unwrap();
    drop(fixture);

    let fixture = start_empty_cluster();
    std::fs::write(fixture.get_path("early.backup"), backup).unwrap();
    fixture.run_command(&["restore", "early.backup"]);
    check_holds_until_their_release(&fixture);
}

#[test]
fn released_backup_is_indexed_again_and_keeps_its_documents_held() {
    let fixture = start_empty_cluster();
    fixture.run_command(&["restore", "cluster.backup"]);
    check_holds_until_their_release(&fixture);
}

#[test]
fn released_backup_restores_over_a_file_that_is_held_by_a_reindexed_term() {
    let fixture = start_empty_cluster();
    fixture.run_command(&["restore", "cluster.backup"]);
    fixture.wait_for_reindexing();
    fixture.run_command(&["hold", "create", "amount", "$500"]);
    fixture.run_command(&["delete", "exempt"]);
    fixture.run_command(&["restore", "cluster.backup"]);
    fixture.run_command(&["get", "exempt"]);
    fixture.assert_failure(&["delete", "invoice.eml"], "amount");
    check_holds_until_their_release(&fixture);
}

#[test]
fn hold_with_the_same_name_and_query_does_not_replace_that_of_a_released_backup() {
    let fixture = start_empty_cluster();
    fixture.run_command(&["hold", "create", "exclusion", "client:acme NOT USC"]);
    for _ in 0..2 {
        fixture.run_command(&["restore", "cluster.backup"]);
    }
    fixture.wait_for_reindexing();
    fixture.assert_failure(&["delete", "cites"], "exclusion (restored)");
    assert_eq!(fixture.run_command(&["hold", "list"]).matches("(restored)").count(), 1);
}

#[test]
fn document_whose_reindexing_fails_is_named_in_the_status_until_it_succeeds() {
    let fixture = start_released_cluster(false);
    let spool_path = fixture.get_path("cluster/gateway-1/data/upload-spool");
    std::fs::remove_dir(&spool_path).unwrap();
    std::fs::write(&spool_path, "").unwrap();
    fixture.run_command(&["compact"]);
    wait_until("the status names the document", || {
        fixture.run_command(&["status"]).contains("reindexing of \"invoice.eml\"")
    });
    std::fs::remove_file(spool_path).unwrap();
    assert_searches(&fixture);
    wait_until("no task fails", || !fixture.run_command(&["status"]).contains("Failing"));
}

#[test]
fn released_export_is_indexed_again() {
    let fixture = start_empty_cluster();
    fixture.run_command(&["import", "export.jsonl"]);
    assert_searches(&fixture);
}

#[test]
fn wall_binds_updates_before_the_index_is_rebuilt() {
    let fixture = start_released_cluster(false);
    // Under a hold, an update reads each outdated record anyway.
    for hold in ["exclusion", "date"] {
        fixture.run_command(&["hold", "release", hold]);
    }
    let key = format!("--api-key={}", fixture.read_file("walled.key").trim());
    // This loads the run's records.
    fixture.assert_failure(&["get", &key, "walled"], "");
    fixture.assert_failure(&["delete", &key, "walled"], "");
    assert_eq!(fixture.run_command(&["get", "walled"]), "A menu");
    fixture.run_command(&["delete", &key, "invoice.eml"]);
}

#[tokio::test]
async fn source_listing_hides_a_container_of_walled_members_before_the_index_is_rebuilt() {
    let fixture = start_empty_cluster();
    for word in ["rebate", "lunch"] {
        let mailbox = format!("From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\n\n{word}\n");
        std::fs::write(fixture.get_path(&format!("{word}.mbox")), mailbox).unwrap();
        fixture.run_command(&["add", &format!("{word}.mbox")]);
    }
    fixture.run_command(&["label", "--query=rebate", "--add=client:acme"]);
    let lines = fixture.run_command(&["export"]);
    let container: Value =
        serde_json::from_str(&fixture.run_command(&["get", "--json", "lunch.mbox"])).unwrap();
    let source = container["source"].as_str().unwrap().strip_suffix("lunch.mbox").unwrap();
    drop(fixture);

    let fixture = start_released_cluster(false);
    std::fs::write(fixture.get_path("mail.jsonl"), lines).unwrap();
    // It stores the lines, and then fails, because its last step needs a search.
    fixture.build_command(&["import", "mail.jsonl", "--retry-seconds=0"]).output().unwrap();
    let key =
        fixture.run_command(&["api-key", "create", "w", "--scope=read", "--deny=client:acme"]);
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    for (key, expected_count) in [(fixture.read_file("cluster/api.key"), 2), (key, 1)] {
        let request =
            client.post(format!("{}/v1/search", fixture.get_url())).bearer_auth(key.trim());
        let reply = request.json(&json!({"source": source})).send().await.unwrap();
        let reply: Value = reply.json().await.unwrap();
        assert_eq!(reply["count"], expected_count, "{reply}");
        assert!(reply["ids"].as_array().unwrap().contains(&"lunch.mbox".into()), "{reply}");
    }
}
