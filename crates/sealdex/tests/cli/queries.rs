//! A typed query selects the same documents in every command, or is refused.

use crate::harness::{Cluster, CommandOutput, capture_output};

fn run_with_query(cluster: &Cluster, arguments: &str, query: &str) -> CommandOutput {
    capture_output(cluster.build_command(arguments).arg(query))
}

#[test]
fn query_options_refuse_plain_words_and_preview_other_queries() {
    let cluster = Cluster::start(1);
    cluster.write_file("phrase", "terms and conditions");
    cluster.write_file("words", "conditions and terms");
    cluster.run_command("add phrase words -k tag:responsive").assert_success();
    cluster.run_command("label words --add tag:privileged").assert_success();
    assert_eq!(
        run_with_query(&cluster, "search", "terms and conditions").assert_success(),
        "phrase\n"
    );
    let previews =
        ["search --query", "label --add x --dry-run --query", "delete --dry-run --query"];
    for command in previews.into_iter().chain(["export output --query", "hold create h"]) {
        run_with_query(&cluster, command, "terms and conditions")
            .assert_failure(&["`\"terms and conditions\"`", "`terms AND conditions`"]);
        run_with_query(&cluster, command, "tag:a or tag:b").assert_failure(&["`tag:a OR tag:b`"]);
        run_with_query(&cluster, command, "client:Acme Corp")
            .assert_failure(&["`client:\"Acme Corp\"`", "`client:Acme AND Corp`"]);
    }
    run_with_query(&cluster, "search", "client:Smith and Jones")
        .assert_failure(&["`client:\"Smith and Jones\"`", "`client:Smith AND Jones`"]);
    for command in previews.into_iter().chain(["search"]) {
        let output = run_with_query(&cluster, command, "tag:responsive and not tag:privileged");
        assert_eq!(output.assert_success(), "phrase\n", "{command}");
    }
    assert_eq!(cluster.search_ids("terms -x"), ["phrase", "words"]);
}

#[test]
fn a_deletion_by_date_keeps_new_mail_with_old_attachments_and_in_mixed_mailboxes() {
    let cluster = Cluster::start(1);
    let [old, new] = [2005, 2026].map(|year| {
        format!("From: a@firm.example\nSubject: lease\nDate: 2 Feb {year} 10:00:00 +0000\n")
    });
    cluster.write_file("forward.eml", format!("{new}Content-Type: message/rfc822\n\n{old}\nx\n"));
    for (name, second) in [("old.mbox", &old), ("mixed.mbox", &new)] {
        cluster.write_file(name, format!("From a 10:00\n{old}\nx\n\nFrom a 10:00\n{second}\ny\n"));
    }
    cluster.run_command("add forward.eml old.mbox mixed.mbox").assert_success();
    // The members survive an export.
    cluster.run_command("export all.jsonl").assert_success();
    cluster.run_command("import all.jsonl").assert_success();
    let list_id_prefixes = |query| {
        let ids = cluster.search_ids(query);
        Vec::from_iter(ids.iter().map(|id| id.split('-').next().unwrap().to_owned()))
    };
    let old_ids = ["mixed.mbox!/2005", "old.mbox!/2005", "old.mbox!/2005"];
    assert_eq!(list_id_prefixes("date:..2010"), old_ids);
    let delete = |option| cluster.run_command(&format!("delete --query date:..2010 {option}"));
    delete("--expected-count 2").assert_failure(&["count is 3"]);
    delete("--expected-count 3").assert_success();
    assert_eq!(list_id_prefixes("lease"), ["forward.eml", "mixed.mbox!/2026"]);
    cluster.run_command("get mixed.mbox").assert_failure(&["deleted with one of its members"]);
    cluster.run_command("release-container mixed.mbox").assert_success();
    cluster
        .run_command("release-container forward.eml")
        .assert_failure(&["not that of a container"]);
}

#[test]
fn search_prints_hits_facets_and_fields() {
    let cluster = Cluster::start(1);
    cluster.write_file("best.txt", "Lease \u{1b}[2J\u{9b} lease");
    cluster.write_file("other.txt", format!("{} lease", "word ".repeat(30)));
    cluster.run_command("add best.txt -k client:acme -k date:2020-01-02").assert_success();
    cluster.run_command("add other.txt -k client:zeta").assert_success();
    let search =
        |arguments: &str| cluster.run_command(&format!("search {arguments}")).assert_success();
    assert_eq!(search("lease --sort relevance"), "best.txt\nother.txt\n");
    assert_eq!(search("lease --sort client:desc"), "other.txt\nbest.txt\n");
    let hit = search("lease --sort relevance --hits --limit 1");
    assert!(hit.starts_with("best.txt\n  2020-01-02 · client:acme"), "{hit}");
    assert!(hit.contains("\n  [Lease] ") && !hit.contains(['\u{1b}', '\u{9b}']), "{hit:?}");
    let expected = "1  client:acme\n1  client:zeta\n1  date.year:2020\n";
    assert_eq!(search("* --facets client,date.year"), expected);
    assert_eq!(search("* -date:* --list-fields"), "1  client\n");
    cluster.run_command("search * --facets client:acme").assert_failure(&["no `:`"]);
}

#[test]
fn misspelled_word_gets_a_suggestion_and_matches_within_one_edit() {
    let cluster = Cluster::start(1);
    cluster.write_file("contract", "force majeure");
    cluster.run_command("add contract").assert_success();
    let output = cluster.run_command("search force majuere");
    assert!(output.stderr.contains("hint: did you mean force majeure"), "{}", output.stderr);
    assert_eq!(cluster.search_ids("force majuere~1"), ["contract"]);
}
