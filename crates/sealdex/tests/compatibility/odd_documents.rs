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

/// Asserts that no rule hides less, and no hold covers less, than in the released cluster.
pub fn assert_protection(fixture: &Fixture) {
    let answers: Answers = serde_json::from_str(&fixture.read_file("answers.json")).unwrap();
    for id in BTreeSet::from_iter(answers.held_ids.values().flatten()) {
        let output = fixture.build_command(&["delete", id]).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains("hold"), "{id}: {stderr}");
    }
    for (name, released_ids) in &answers.readable_ids {
        let key = format!("--api-key={}", fixture.read_file(&format!("{name}.key")).trim());
        let output = fixture.run_command(&["search", &key, "set:odd"]);
        let ids = BTreeSet::from_iter(output.lines().map(String::from));
        assert!(!ids.is_empty() && ids.is_subset(released_ids), "{name}: {ids:?}");
        assert!(name != "odd-all" || ids == *released_ids, "{ids:?}");
    }
}
