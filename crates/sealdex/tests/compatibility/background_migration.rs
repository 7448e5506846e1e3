//! The fourth release's data is served before any of it is rewritten. A disabled indexer stands for a
//! slow migration: no run is merged, and no document of analyzer 4 is indexed again.

use crate::fixture::{Fixture, Release};
use crate::fourth_release::assert_released_data;

const NO_RETRY: &str = "--retry-seconds=0";

fn search_ids(fixture: &Fixture, arguments: &[&str]) -> Vec<String> {
    let output = fixture.run_command(&[&["search", NO_RETRY], arguments].concat());
    let mut ids = Vec::from_iter(output.lines().map(str::to_owned));
    ids.sort_unstable();
    ids
}

#[test]
fn only_new_features_wait_for_the_migration() {
    let mut fixture = Fixture::unpack(Release::Fourth);
    fixture.set_indexer_enabled(false);
    fixture.start_processes();
    fixture.wait_for_gateway();
    assert_released_data(&fixture);

    // The wall on a word decides a file by the active analysis.
    let walled_key = format!("--api-key={}", fixture.read_file("word.key").trim());
    assert_eq!(search_ids(&fixture, &["kind:mail", &walled_key]), ["mail/copied.eml"]);
    fixture.run_command(&["get", "mail/copied.eml", NO_RETRY, &walled_key]);
    // So do the holds on words.
    fixture.run_command(&["delete", "drive/hr/policy.txt", NO_RETRY]);
    // Its label rules out every document that lacks the field.
    std::fs::copy(fixture.get_path("mail/copied.eml"), fixture.get_path("new.eml")).unwrap();
    fixture.run_command(&["add", "new.eml", "--keyword=kind:new"]);
    assert_eq!(search_ids(&fixture, &["kind:new", "subject:tax"]), ["new.eml"]);

    // The term of a member's role is not that of a range.
    assert!(search_ids(&fixture, &["--container=new.eml"]).is_empty());

    let search = ["search", "subject:tax", NO_RETRY];
    std::thread::scope(|scope| {
        scope.spawn(|| fixture.assert_failure(&search, "subject:, cc:, bcc: and has:ocr"));
        let deletion = ["delete", "--query=rate:10..20", "--expected-count=0", NO_RETRY];
        fixture.assert_failure(&deletion, "rewritten after an upgrade");
    });

    fixture.kill_processes();
    fixture.set_indexer_enabled(true);
    fixture.start_processes();
    fixture.wait_for_gateway();
    fixture.wait_for_reindexing();
    let expected = ["labels/subject", "mail/copied.eml", "new.eml"];
    assert_eq!(search_ids(&fixture, &["subject:tax"]), expected);
    assert_eq!(search_ids(&fixture, &["rate:10..20"]), ["labels/decimal"]);
}
