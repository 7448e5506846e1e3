//! Renders the messages of a model in random forms, replaces their files, and labels and deletes them.
//! The model knows only which messages are walled or deleted, and which the files have.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::message_copies::{build_mailbox, build_message, build_part};
use crate::deletions::build_zip;
use crate::drives::run_commands;
use crate::harness::{Cluster, capture_output};

const MESSAGE_COUNT: usize = 10;
const FILE_NAMES: [&str; 4] = ["whole/a.mbox", "whole/b.zip", "expanded/c.mbox", "expanded/d.zip"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Walled,
    Deleted,
}

/// Returns a delivery, an edited version or a forward of the message with `word`.
fn render_message(rng: &mut StdRng, word: &str) -> String {
    let message =
        build_message(word, word, &build_part("text/plain", "a.txt", format!("{word}part")));
    let delivered = format!("Received: by mx{}.example\n{message}", rng.random_range(0..3));
    match rng.random_range(0..6) {
        0 => delivered.replace("Subject: ", "Subject: [Filed] "),
        1 => build_message(word, word, ""),
        2 => build_message(
            &format!("f{word}"),
            "",
            &build_part("message/rfc822", "a.eml", delivered),
        ),
        _ => delivered,
    }
}

/// Returns a mailbox, or an archive of numbered messages and of a nested one, which may be truncated.
fn render_file(name: &str, messages: &[String], is_damaged: bool) -> Vec<u8> {
    if name.ends_with(".mbox") {
        return build_mailbox(&Vec::from_iter(messages.iter().map(String::as_str))).into();
    }
    let names = Vec::from_iter((0..messages.len()).map(|index| format!("{index}.eml")));
    let mut entries =
        Vec::from_iter(names.iter().zip(messages).map(|(name, text)| (&**name, text.as_bytes())));
    let nested = build_zip(&entries.split_off(entries.len() / 2));
    entries.push(("nested.zip", &nested[..nested.len() - if is_damaged { 10 } else { 0 }]));
    build_zip(&entries)
}

fn run_model(cluster: &Cluster, seed: u64, walled_key: &str) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let words = Vec::from_iter((0..MESSAGE_COUNT).map(|index| format!("s{seed}m{index}x")));
    let mut fates = BTreeMap::<&String, Fate>::new();
    let search_as_user = |word: &str| {
        let mut command = cluster.build_command(&format!("search {word}"));
        capture_output(command.env("SEALDEX_API_KEY", walled_key)).assert_success()
    };
    for step in 0..8 {
        let name = FILE_NAMES[rng.random_range(0..FILE_NAMES.len())];
        let mut selected = Vec::from_iter(words.iter().filter(|_| rng.random_ratio(2, 3)));
        selected.shuffle(rng);
        let messages = Vec::from_iter(selected.iter().map(|word| render_message(rng, word)));
        let is_damaged = name.ends_with(".zip") && rng.random_ratio(1, 4);
        cluster.write_file(&format!("{seed}/{name}"), render_file(name, &messages, is_damaged));
        let directory = name.split('/').next().unwrap();
        let option = if directory == "whole" { "" } else { "--expand-attachments" };
        run_commands(cluster, &[&format!("add {seed}/{directory} --sync --public {option}")]);

        let context = format!("seed {seed}, step {step}");
        for (word, fate) in &fates {
            assert_eq!(search_as_user(word), "", "{context}: {word} is {fate:?}");
            assert!(
                *fate == Fate::Walled || cluster.search_ids(word).is_empty(),
                "{context}: {word}"
            );
        }
        let stored_ids = cluster.search_ids(&format!("--container {seed}/{name}"));
        let has_refusal = stored_ids.iter().any(|id| id.contains("(not stored)"));
        for word in
            selected.iter().filter(|word| !is_damaged && fates.get(*word) != Some(&Fate::Deleted))
        {
            let is_stored = cluster.search_ids(word).iter().any(|id| stored_ids.contains(id));
            assert!(is_stored || has_refusal, "{context}: {word} is lost");
        }

        // A decision about a forward is none about the message in it.
        let is_plain = |&(_, message): &(&&String, &String)| !message.contains("message/rfc822");
        let candidates = selected.iter().zip(&messages).filter(is_plain).take(1);
        for (word, _) in
            candidates.filter(|(word, _)| !fates.contains_key(*word)).collect::<Vec<_>>()
        {
            let ids = cluster.search_ids(word);
            let (fate, command) = match rng.random() {
                true => (Fate::Walled, format!("label --query {word} --add team:hr")),
                false => {
                    (Fate::Deleted, format!("delete --query {word} --expected-count {}", ids.len()))
                }
            };
            if ids.iter().any(|id| stored_ids.contains(id)) {
                run_commands(cluster, &[&command]);
                fates.insert(word, fate);
            }
        }
    }
}

#[test]
fn no_rendering_of_a_message_escapes_its_wall_or_its_deletion() {
    let cluster = Cluster::start(1);
    let key = cluster.run_command("api-key create ann --scope read").assert_success();
    run_commands(&cluster, &[super::SET_WALL]);
    let seed_count = std::env::var("SEALDEX_COPY_SEEDS").map_or(3, |count| count.parse().unwrap());
    (0..seed_count).for_each(|seed| run_model(&cluster, seed, key.trim()));
}
