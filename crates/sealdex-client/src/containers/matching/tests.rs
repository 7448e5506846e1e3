//! Replaces an archive with random edits of itself, and follows each content through a model of the store.

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

/// The key of each member, with its path, its content and its labels unless it is deleted.
#[derive(Clone, Default)]
struct Store {
    members: BTreeMap<String, Option<(String, u8, Vec<String>)>>,
    deleted_contents: HashSet<u8>,
}

/// The path and the content of each member.
type File = Vec<(String, u8)>;

fn summarize_file(file: &File, is_mailbox: bool) -> Vec<MemberSummary> {
    let mut counts = HashMap::<_, u32>::default();
    let summarize_member = |(path, content): &(String, u8)| {
        let count = *counts.entry(path.clone()).and_modify(|count| *count += 1).or_insert(1);
        let key =
            if count == 1 { path.clone() } else { path.replace('.', &format!(" ({count}).")) };
        let (path, content_hash) = (path.clone(), [*content; 32]);
        MemberSummary { key, path, content_hash, has_identity: is_mailbox, ..Default::default() }
    };
    file.iter().map(summarize_member).collect()
}

impl Store {
    /// Applies the first `write_count` decisions about `members`, and the deletions if those are all.
    /// Returns the decisions.
    fn replace_file(&mut self, members: &[MemberSummary], write_count: usize) -> Vec<Decision> {
        let stored = Vec::from_iter(self.members.iter().map(|(key, live)| {
            let version = live.clone().map(|(path, content, own_labels)| StoredVersion {
                path,
                content_hash: [content; 32],
                has_own_label: !own_labels.is_empty(),
                own_labels,
                ..StoredVersion::default()
            });
            StoredMember { key: key.clone(), version, is_attachment: false, is_unread: false }
        }));
        let deletions = members.iter().map(|next| {
            match self.deleted_contents.contains(&next.content_hash[0]) {
                true => Deletion::Bytes,
                false => Deletion::None,
            }
        });
        let matches = match_members(&stored, members, &Vec::from_iter(deletions));
        let list_labels = |index: &usize| stored[*index].version.clone().unwrap().own_labels;
        let mut keys = HashSet::default();
        for (member, decision) in members.iter().zip(&matches.decisions).take(write_count) {
            let Decision::Store(placement) = decision else { continue };
            assert!(keys.insert(&placement.key), "two members have the key {}", placement.key);
            let old = self.members.get(&placement.key);
            assert_eq!(old.map(Option::is_some), placement.stored.map(|_| true));
            let kept = placement.stored.iter().chain(&placement.sources).flat_map(list_labels);
            let suspected = placement.suspects.iter().flat_map(list_labels);
            let labels = kept.chain(suspected.map(|label| format!("unverified {label}"))).collect();
            let version = (member.path.clone(), member.content_hash[0], labels);
            self.members.insert(placement.key.clone(), Some(version));
        }
        for &index in matches.vanished.iter().filter(|_| write_count >= members.len()) {
            assert!(!keys.contains(&stored[index].key));
            self.members.remove(&stored[index].key);
        }
        matches.decisions
    }

    fn list_labels(&self, content: u8) -> Option<Vec<&String>> {
        let mut copies =
            self.members.values().flatten().filter(|next| next.1 == content).peekable();
        copies.peek()?;
        Some(copies.flat_map(|(_, _, labels)| labels).collect())
    }
}

/// Inserts, removes and reorders contents, and then numbers them or names them by themselves.
fn edit_file(
    rng: &mut StdRng,
    contents: &mut Vec<u8>,
    next_content: &mut u8,
    is_mailbox: bool,
) -> File {
    for _ in 0..rng.random_range(0..3) {
        contents.insert(rng.random_range(0..=contents.len()), *next_content);
        *next_content += 1;
    }
    contents.retain(|_| rng.random_ratio(7, 8));
    if rng.random_ratio(1, 4) {
        contents.shuffle(rng);
    }
    let directory = ["a", "b"][usize::from(rng.random_ratio(1, 6))];
    let name_member = |(index, &content): (usize, &u8)| match is_mailbox {
        true => (format!("2031-03-04-{content:016x}.eml"), content),
        false => (format!("{directory}/{index}.txt"), content),
    };
    contents.iter().enumerate().map(name_member).collect()
}

#[test]
fn labels_and_deletions_stay_with_their_contents() {
    for seed in 0..3000 {
        let (rng, is_mailbox) = (&mut StdRng::seed_from_u64(seed), seed % 4 == 0);
        let (mut store, mut contents, mut next_content) = (Store::default(), vec![1, 2, 3, 4], 5);
        for _ in 0..6 {
            let file = edit_file(rng, &mut contents, &mut next_content, is_mailbox);
            let (members, before) = (summarize_file(&file, is_mailbox), store.clone());
            if rng.random() {
                store.replace_file(&members, rng.random_range(0..=members.len()));
            }
            let decisions = store.replace_file(&members, usize::MAX);
            for ((path, content), decision) in file.iter().zip(decisions) {
                let (old, new) = (before.list_labels(*content), store.list_labels(*content));
                if store.deleted_contents.contains(content) {
                    assert_eq!(new, None, "seed {seed}: {path} has returned");
                } else if old.is_some() {
                    let members = &before.members;
                    assert_eq!(new, old, "seed {seed}: {path} of {file:?}, after {members:?}");
                } else {
                    let has_deleted_key = before.members.get(path) == Some(&None);
                    let is_refused = has_deleted_key && matches!(decision, Decision::Refused(_));
                    assert!(new.is_some() || is_refused, "seed {seed}: {path} is lost");
                }
            }
            let mut live = store.members.values().flatten();
            assert!(
                live.all(|(path, content, _)| file.contains(&(path.clone(), *content))),
                "seed {seed}"
            );
            for (key, member) in &mut store.members {
                match (rng.random_range(0..10), &mut *member) {
                    (0, Some((_, content, _))) => {
                        store.deleted_contents.insert(*content);
                        *member = None;
                    }
                    (1 | 2, Some((_, _, labels))) => labels.push(format!("tag:{key}")),
                    _ => {}
                }
            }
        }
    }
}

fn create_store(members: &[(&str, u8, &str)]) -> Store {
    let mut store = Store::default();
    for &(key, content, label) in members {
        let labels = Vec::from_iter(label.split_whitespace().map(String::from));
        let version = (key.replace(" (2)", ""), content, labels);
        store.members.insert(key.into(), (label != "deleted").then_some(version));
        store.deleted_contents.extend((label == "deleted").then_some(content));
    }
    store
}

#[test]
fn remaining_copy_of_a_message_is_the_live_one() {
    let name = format!("2031-03-04-{:016x}.eml", 1);
    for content in [1, 2] {
        let mut store =
            create_store(&[(&name, 1, "deleted"), (&name.replace('.', " (2)."), 1, "a")]);
        store.replace_file(&summarize_file(&vec![(name.clone(), content)], true), usize::MAX);
        assert_eq!(store.list_labels(content).unwrap(), ["a"]);
    }
}

#[test]
fn edited_file_beside_its_former_version_is_restricted() {
    let mut store = create_store(&[("a.txt", 1, "walled")]);
    let file = vec![("a.txt".into(), 2), ("old.txt".into(), 1)];
    store.replace_file(&summarize_file(&file, false), usize::MAX);
    assert_eq!(store.list_labels(1).unwrap(), ["walled"]);
    assert_eq!(store.list_labels(2).unwrap(), ["unverified walled"]);
}

#[test]
fn members_below_an_unread_entry_stay() {
    let mut store = create_store(&[("inner.zip/a.txt", 1, "walled"), ("b.txt", 2, "")]);
    let members = summarize_file(&vec![("inner.zip".into(), 3)], false);
    let decisions = store.replace_file(&members, usize::MAX);
    assert!(matches!(&decisions[..], [Decision::Store(Placement { is_quarantined: true, .. })]));
    assert_eq!(Vec::from_iter(store.members.keys()), ["inner.zip", "inner.zip/a.txt"]);
}
