//! The expansion of the containers that `scripts/create_container_fixture.py` stored as one document.

use crate::fixture::Fixture;
use crate::process::wait_until;

const MEMBER_COUNTS: [(&str, usize); 4] =
    [("held.mbox", 3), ("open.mbox", 2), ("walled.zip", 2), ("unsealed.zip", 3)];

pub fn assert_expansion(fixture: &Fixture) {
    for (name, member_count) in MEMBER_COUNTS {
        let id = format!("containers/{name}");
        wait_until("the container is expanded", || {
            fixture.run_command(&["get", "--json", &id]).contains("\"complete\"")
        });
        let members = fixture.run_command(&["search", "--container", &id]);
        assert_eq!(members.lines().count(), member_count, "{members}");
    }
    let search = |query| fixture.run_command(&["search", "--query", query]);
    assert_eq!(search("kind:container").lines().count(), 7);
    assert_eq!(search("rebate AND privileged"), "");

    // No message matches the hold `rebate AND privileged`, and this member lacks the wall's word.
    let held_id = search("rebate NOT privileged");
    assert!(held_id.starts_with("containers/held.mbox!/"), "{held_id}");
    fixture.assert_failure(&["delete", held_id.trim()], "the hold \"mailbox\"");
    assert_eq!(search("soup"), "containers/walled.zip!/menu/week.txt\n");
    let key = format!("--api-key={}", fixture.read_file("word.key").trim());
    assert_eq!(fixture.run_command(&["search", "soup", &key]), "");
    assert_eq!(fixture.run_command(&["search", "kind:container", &key]).lines().count(), 5);
}
