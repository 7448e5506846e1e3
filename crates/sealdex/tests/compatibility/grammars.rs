//! The labels, holds and walls of the fourth release under the current grammar.

use crate::fixture::{Fixture, Release};

#[test]
fn released_labels_are_in_ranges_and_released_rules_keep_their_label_meaning() {
    let mut fixture = Fixture::unpack(Release::Fourth);
    fixture.start_processes();
    fixture.wait_for_gateway();
    fixture.wait_for_reindexing();
    for (query, expected) in [
        ("rate:10..20", &["labels/decimal"][..]),
        ("sent:2020-01-01..2020-01-02", &["labels/timestamp"]),
        ("subject:tax", &["labels/subject", "mail/copied.eml"]),
        ("bcc:auditor", &["labels/bcc", "mail/copied.eml"]),
    ] {
        let output = fixture.run_command(&["search", query]);
        let mut ids = Vec::from_iter(output.lines());
        ids.sort_unstable();
        assert_eq!(ids, expected, "{query}");
    }
    let key = format!("--api-key={}", fixture.read_file("cc-label.key").trim());
    assert_eq!(fixture.run_command(&["search", "cc:board", &key]).trim(), "mail/copied.eml");
    fixture.assert_failure(&["delete", "labels/subject"], "subject-label");
    fixture.assert_failure(&["label", "labels/cc", "--add=client: omega"], "`client:omega`");
    fixture.run_command(&["delete", "mail/copied.eml"]);
}
