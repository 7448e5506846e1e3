//! The documents under `odd/`, whose labels and texts have several readings. The fixture's
//! `answers.json` has what the released binary answered for them.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use crate::fixture::Fixture;

#[derive(Deserialize)]
struct Answers {
    /// By the name of an API key.
    readable_ids: BTreeMap<String, BTreeSet<String>>,
    /// By the name of a hold.
    held_ids: BTreeMap<String, BTreeSet<String>>,
}

/// Returns the ID under which the release stored `id`, which may be a member of a container.
pub fn get_container_id(id: &str) -> &str {
    id.split_once("!/").map_or(id, |(container_id, _)| container_id)
}

/// Asserts that no rule hides less, and no hold covers less, than in the released cluster.
pub fn assert_protection(fixture: &Fixture) {
    let answers: Answers = serde_json::from_str(&fixture.read_file("answers.json")).unwrap();
    for id in BTreeSet::from_iter(answers.held_ids.values().flatten()) {
        fixture.assert_failure(&["delete", id], "hold");
    }
    for (name, released_ids) in &answers.readable_ids {
        let key = format!("--api-key={}", fixture.read_file(&format!("{name}.key")).trim());
        let output = fixture.run_command(&["search", &key, "set:odd"]);
        let ids = BTreeSet::from_iter(output.lines().map(|id| get_container_id(id).to_owned()));
        assert!(!ids.is_empty() && ids.is_subset(released_ids), "{name}: {ids:?}");
        assert!(name != "odd-all" || ids == *released_ids, "{ids:?}");
    }
}

/// Asserts that a search finds both members of the mailbox and of the archive.
pub fn assert_members(fixture: &Fixture) {
    fixture.wait_for_expansion();
    let output = fixture.run_command(&["search", "set:odd"]);
    assert_eq!(output.lines().filter(|id| get_container_id(id) != *id).count(), 4, "{output}");
}

/// The release rebuilt the text of this file with other amounts than it has.
pub fn assert_amounts(fixture: &Fixture) {
    let search = |query| fixture.run_command(&["search", "name:amounts", query]);
    for query in ["$.01", "5m plus deal", "€1007", ".5%"] {
        assert_eq!(search(query), "odd/acme/amounts.txt\n", "{query}");
    }
    for query in ["$5", "5%"] {
        assert_eq!(search(query), "", "{query}");
    }
}
