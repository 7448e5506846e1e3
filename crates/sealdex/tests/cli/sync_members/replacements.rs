//! A replacement of a container leaves each label and each deletion with its member.

use super::SET_WALL;
use super::message_copies::{build_mailbox, build_message, build_part, search_unwalled_ids};
use crate::deletions::build_zip;
use crate::drives::run_commands;
use crate::harness::Cluster;

const SYNC: &str = "add d --sync --expand-attachments";
const LABEL: &str = "label --query walled --include-family --add team:hr --add tag:kept";
const DELETE: &str = "delete --query erased --expected-count 1";

/// Returns a message with the attachment `{word}part`.
fn build_family(id: &str, word: &str) -> String {
    build_message(id, word, &build_part("text/plain", "a.txt", format!("{word}part")))
}

fn store_file(name: &str, content: impl AsRef<[u8]>) -> Cluster {
    let cluster = Cluster::start(1);
    cluster.write_file(name, content);
    run_commands(&cluster, &["add d --public --expand-attachments", SET_WALL]);
    cluster
}

#[test]
fn renumbered_archive_keeps_its_labels_and_deletions() {
    let build_archive = |words: &[&str]| {
        let names = Vec::from_iter((0..words.len()).map(|index| format!("{index}.eml")));
        let messages = Vec::from_iter(words.iter().map(|word| build_family(word, word)));
        let entries = names.iter().zip(&messages).map(|(name, text)| (&**name, text.as_bytes()));
        build_zip(&Vec::from_iter(entries))
    };
    let cluster = store_file("d/a.zip", build_archive(&["erased", "walled", "plain"]));
    run_commands(&cluster, &[LABEL, DELETE]);
    let walled_ids = cluster.search_ids("team:hr");
    for words in [["fresh", "erased", "walled", "plain"], ["plain", "walled", "fresh", "erased"]] {
        cluster.write_file("d/a.zip", build_archive(&words));
        run_commands(&cluster, &[SYNC]);
        assert_eq!(cluster.search_ids("erased"), [""; 0]);
        assert_eq!(cluster.search_ids("tag:kept"), walled_ids);
        assert_eq!(cluster.search_ids("walled|walledpart"), walled_ids);
        assert_eq!(search_unwalled_ids(&cluster, "*").len(), 5);
        for word in ["fresh", "plain", "erased"] {
            assert_eq!(cluster.search_ids(&format!("{word}part from:{word}@a.example")).len(), 1);
        }
    }
}

#[test]
fn edited_message_keeps_its_labels() {
    let original = build_family("m", "walled");
    for (name, render) in [
        ("d/a.eml", str::to_owned as fn(&str) -> String),
        ("d/a.mbox", |text| build_mailbox(&[text])),
    ] {
        let cluster = store_file(name, render(&original));
        run_commands(&cluster, &[LABEL]);
        for edited in [original.replace("Note", "Filed"), build_message("m", "walled", "")] {
            cluster.write_file(name, render(&edited));
            run_commands(&cluster, &[SYNC]);
            assert_eq!(cluster.search_ids("walled team:hr tag:kept").len(), 1);
            assert_eq!(search_unwalled_ids(&cluster, "*"), [""; 0]);
        }
        // Without its ID, only its sender and its date remain.
        let anonymous = build_message("m", "walled again", "").replace("Message-ID", "X-Former");
        cluster.write_file(name, render(&anonymous));
        run_commands(&cluster, &[SYNC]);
        assert_eq!(cluster.search_ids("again").len(), 1);
        assert_eq!(search_unwalled_ids(&cluster, "*"), [""; 0]);
    }
}

#[test]
fn family_follows_its_folder_but_stays_behind_a_wall() {
    let render = |folder: &str| {
        let message = build_family("m", "advice");
        build_mailbox(&[&format!("X-Gmail-Labels: {folder}\nReceived: by a\n{message}")])
    };
    let cluster = store_file("d/a.mbox", render("Inbox"));
    run_commands(&cluster, &["wall set v --deny folder:secret --person ann"]);
    for folder in ["Secret", "Other"] {
        cluster.write_file("d/a.mbox", render(folder));
        run_commands(&cluster, &[SYNC]);
        assert_eq!(cluster.search_ids("folder:secret -folder:inbox").len(), 2);
    }
    assert_eq!(cluster.search_ids("folder:other").len(), 2);
}

#[test]
fn members_of_a_damaged_nested_archive_stay() {
    let inner = build_zip(&[("a.txt", b"walled")]);
    let cluster = store_file("d/a.zip", build_zip(&[("inner.zip", &inner)]));
    run_commands(&cluster, &[LABEL]);
    for (bytes, count) in [(&inner[..inner.len() - 30], 2), (&inner, 1)] {
        cluster.write_file("d/a.zip", build_zip(&[("inner.zip", bytes)]));
        run_commands(&cluster, &[SYNC]);
        assert_eq!(cluster.search_ids("tag:kept"), ["d/a.zip!/inner.zip/a.txt"]);
        assert_eq!(cluster.search_ids("*").len(), count);
        assert_eq!(search_unwalled_ids(&cluster, "*"), [""; 0]);
    }
}

#[test]
fn labels_of_members_are_required_of_a_plain_version_and_of_a_new_sibling() {
    let cluster = store_file("d/a.zip", build_zip(&[("a.txt", b"walled")]));
    run_commands(&cluster, &[LABEL]);
    cluster.write_file("d/b.txt", "walled sibling");
    cluster.run_command(SYNC).assert_failure(&["b.txt", "team:hr"]);
    cluster.write_file("e/a.mbox", build_mailbox(&[&build_message("m", "walled", "")]));
    run_commands(&cluster, &["add e --public", LABEL]);
    cluster.write_file("e/a.mbox", "walled text");
    cluster.run_command("add e --sync").assert_failure(&["a.mbox", "team:hr"]);
    assert_eq!(search_unwalled_ids(&cluster, "walled"), [""; 0]);
}

#[test]
fn deleted_member_is_not_mistaken_for_one_of_another_container() {
    let cluster = store_file("d/a.zip", build_zip(&[("a.txt", b"erased"), ("b.txt", b"plain")]));
    cluster.write_file("e.zip", build_zip(&[("c.txt", b"foreign")]));
    run_commands(&cluster, &["add e.zip", "delete e.zip", DELETE]);
    cluster.write_file("d/a.zip", build_zip(&[("c.txt", b"foreign"), ("d.txt", b"erased")]));
    run_commands(&cluster, &["add d/a.zip --replace --keep-labels"]);
    assert_eq!(cluster.search_ids("*"), ["d/a.zip!/c.txt"]);
}
