//! Runs the planner on seeded histories of a drive, and checks the documents against the files'
//! identities after every request. `MODEL_SEED_COUNT` overrides the number of histories.

mod changes;
mod command;
mod store;
mod world;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::changes::{
    Change, DOCUMENT_CHANGES, Day, EVENTFUL_CHANGES, ORDINARY_CHANGES, create_file, hold_document,
};
use self::command::{Faults, Output, run_add};
use self::store::WALLED_LABEL;
use self::world::{BirthTimes, File, MOUNT_POINT, Verdict, World};
use super::invariants::{DISABLED_INVARIANT, Invariant};

const DEFAULT_SEED_COUNT: u64 = 1000;
const FILE_COUNT: usize = 12;
const NIGHT_COUNT: usize = 4;
const MAX_OPERATOR_ROUNDS: usize = 6;
const NIGHTLY_ARGUMENTS: &str = "/ --sync --delete";

#[derive(Clone, Copy)]
enum Step {
    /// With the seed of its choices, so that the removal of another step changes few of them.
    Change(Change, u64),
    Run(Faults),
    /// Of the directory of the file with this index.
    RunPart(usize),
    /// The nightly command, and the operator's decisions.
    Night,
}

struct History {
    steps: Vec<Step>,
    birth_times: BirthTimes,
    has_rule: bool,
    /// Whether no file may fail.
    is_ordinary: bool,
}

fn generate_history(seed: u64, is_ordinary: bool) -> History {
    let generator = &mut SmallRng::seed_from_u64(seed);
    let all_birth_times = [BirthTimes::Distinct, BirthTimes::Colliding, BirthTimes::Absent];
    let birth_times = *all_birth_times.choose(generator).unwrap();
    let choose_change = |changes: &[Change], generator: &mut SmallRng| {
        Step::Change(*changes.choose(generator).unwrap(), generator.random())
    };
    let mut steps =
        Vec::from_iter((0..FILE_COUNT).map(|_| choose_change(&[create_file], generator)));
    steps.push(Step::Night);
    for _ in 0..NIGHT_COUNT {
        steps.extend((0..5).map(|_| choose_change(DOCUMENT_CHANGES, generator)));
        if !is_ordinary && generator.random_bool(0.2) {
            steps.push(choose_change(&[hold_document], generator));
        }
        for _ in 0..generator.random_range(1..=5) {
            let is_eventful = !is_ordinary && generator.random();
            let changes = if is_eventful { EVENTFUL_CHANGES } else { ORDINARY_CHANGES };
            steps.push(choose_change(changes, generator));
        }
        for _ in 0..if is_ordinary { 0 } else { generator.random_range(0..3) } {
            let update_limit = Some(generator.random_range(0..6));
            match generator.random_range(0..3) {
                // Only a birth time shows that a file outside the listing has changed.
                0 if birth_times == BirthTimes::Distinct => {
                    steps.push(Step::RunPart(generator.random_range(0..FILE_COUNT)))
                }
                1 => steps.push(Step::Run(Faults { update_limit, refuses_uploads: false })),
                _ => {
                    steps.push(Step::Run(Faults {
                        update_limit: None,
                        refuses_uploads: generator.random(),
                    }));
                    steps.push(choose_change(
                        &EVENTFUL_CHANGES[EVENTFUL_CHANGES.len() - 1..],
                        generator,
                    ));
                }
            }
        }
        steps.push(Step::Night);
    }
    History { steps, birth_times, has_rule: generator.random_bool(0.8), is_ordinary }
}

/// Returns the printed command that states what has really happened to the file `path`.
fn choose_advice<'a>(world: &World, path: &str, reason: &'a str) -> Option<&'a str> {
    let (file, commands) = (&world.files[path], reason.split('`').skip(1).step_by(2));
    let commands = Vec::from_iter(commands.filter_map(|command| command.strip_prefix("sealdex ")));
    let find_command =
        |text: &str| commands.iter().copied().find(|command| format!("{command} ").contains(text));
    let stored_id = file.stored.as_ref().map(|(id, _)| id);
    let moved = stored_id.and_then(|id| find_command(&format!("{path} --moved-from {id} ")));
    match moved {
        _ if file.is_deleted => find_command("delete ").or_else(|| find_command("--skip")),
        Some(command) => Some(command),
        None if file.labels.contains(WALLED_LABEL) && find_command("--keyword ").is_some() => {
            find_command("--keyword ")
        }
        None => find_command("--allow-missing-labels").or_else(|| commands.first().copied()),
    }
}

/// Synchronizes, and follows the printed advice until the command succeeds.
fn run_night(world: &mut World, is_ordinary: bool) -> Verdict {
    let mut output = run_add(world, NIGHTLY_ARGUMENTS, Faults::default())?;
    // A directory that has only walled files cannot be told from one that is walled on purpose.
    let is_expected = |reason: &String| reason.contains("all files of its nearest directory");
    if is_ordinary
        && (!output.failures.values().all(is_expected) || output.required_count.is_some())
    {
        return Err(format!("an ordinary night needs a decision: {output:?}"));
    }
    let is_held = world.store.documents.values().any(|document| document.is_held);
    if is_held || !world.unmounted_files.is_empty() {
        world.log.push("release the holds, and mount the directory".to_owned());
        world.store.documents.values_mut().for_each(|document| document.is_held = false);
        if !world.unmounted_files.is_empty() {
            world.files.retain(|path, _| !path.starts_with(MOUNT_POINT));
            world.files.append(&mut world.unmounted_files);
        }
        // A released document gets its content in one run, and its ID in the next.
        run_add(world, NIGHTLY_ARGUMENTS, Faults::default())?;
        output = run_add(world, NIGHTLY_ARGUMENTS, Faults::default())?;
    }
    for round in 0.. {
        let Output { failures, required_count } = &output;
        if failures.is_empty() && required_count.is_none() {
            break;
        }
        if round == MAX_OPERATOR_ROUNDS {
            return Err(format!("the printed commands do not converge: {output:?}"));
        }
        // A printed command can fail with further advice.
        let mut pending =
            Vec::from_iter(failures.iter().rev().map(|(path, reason)| (path, reason.clone(), 0)));
        while let Some((path, reason, depth)) = pending.pop() {
            // Once the other file is stored as a new one, this one has overwritten the document.
            if reason.contains("may have moved")
                && let Some(old) = world.store.documents.get(path)
            {
                let allowed = world.allowed_labels.entry(world.files[path].content.clone());
                allowed.or_default().extend(old.labels.clone());
            }
            if reason.contains("give this one an unused name") {
                let file = world.files.remove(path).unwrap();
                world.files.insert(format!("{path}-renamed{}", world.day), file);
                world.log.push(format!("rename {path}"));
                continue;
            }
            let Some(command) = choose_advice(world, path, &reason) else { continue };
            // This is the decision to store what may be deleted content, members included.
            if command == format!("add {path}") {
                let words = &world.files[path].content.words;
                world.store.deleted_messages.retain(|word| !words.contains(word));
            }
            match command.split_once(' ').unwrap() {
                ("delete", id) => drop(world.store.documents.remove(id)),
                (_, arguments) => {
                    let reason =
                        run_add(world, arguments, Faults::default())?.failures.remove(path);
                    pending.extend(
                        reason.filter(|_| depth < 2).map(|reason| (path, reason, depth + 1)),
                    );
                }
            }
            if let Some((_, rest)) = reason.split_once(", and then `sealdex add ")
                && let Some((arguments, _)) = rest.split_once('`')
                && let Some((next_path, _)) = arguments.split_once(' ')
                && world.files[next_path].stored.is_some()
                && let Some(reason) =
                    run_add(world, arguments, Faults::default())?.failures.remove(next_path)
                && let Some((next_path, _)) = failures.get_key_value(next_path)
            {
                pending.push((next_path, reason, depth + 1));
            }
            // A skipped file stays without a document.
            if command.ends_with("--skip") {
                world.files.get_mut(path).unwrap().is_deleted = true;
            }
        }
        let count = required_count.filter(|_| failures.is_empty());
        let option = count.map_or(String::new(), |count| format!(" --expected-count {count}"));
        output = run_add(world, &format!("{NIGHTLY_ARGUMENTS}{option}"), Faults::default())?;
    }
    let documents = world.store.documents.clone();
    let output = run_add(world, NIGHTLY_ARGUMENTS, Faults::default())?;
    if world.store.documents != documents || !output.failures.is_empty() {
        return Err("a repeated run has changed the documents, or has failed".to_owned());
    }
    world.finish_night()
}

/// The error has the violation, after all that has led to it.
fn run_history(history: &History, steps: &[Step]) -> Verdict {
    let History { birth_times, has_rule, is_ordinary, .. } = *history;
    let world = &mut World { birth_times, has_rule, ..World::default() };
    let result = steps.iter().try_for_each(|step| match *step {
        Step::Change(change, seed) => {
            change(&mut Day { world, generator: SmallRng::seed_from_u64(seed) });
            Ok(())
        }
        Step::Run(faults) => {
            let failures = run_add(world, NIGHTLY_ARGUMENTS, faults)?.failures;
            for path in failures.keys().filter(|_| faults.update_limit.is_none()) {
                world.files.get_mut(path).unwrap().has_failed = true;
            }
            Ok(())
        }
        Step::RunPart(index) => {
            let Some(path) = world.files.keys().nth(index) else { return Ok(()) };
            let directory = format!("{}/", path.split('/').next().unwrap());
            // Only its bytes relate a file to an unprotected document outside the listing.
            let is_unrelated = |(path, file): (&String, &File)| {
                path.starts_with(&directory)
                    && file.stored.as_ref().is_some_and(|(id, content)| {
                        !id.starts_with(&directory) && *content != file.content
                    })
            };
            match world.files.iter().any(is_unrelated) {
                true => Ok(()),
                false => {
                    run_add(world, &format!("{directory} --sync"), Faults::default()).map(drop)
                }
            }
        }
        Step::Night => run_night(world, is_ordinary),
    });
    let (log, documents) = (&world.log, &world.store.documents);
    result.map_err(|violation| {
        let documents =
            documents.iter().map(|(id, old)| format!("{id}: {:?} {:?}", old.content, old.labels));
        let lines = Vec::from_iter(log.iter().cloned().chain(documents));
        format!("{}\n{birth_times:?} birth times: {violation}", lines.join("\n"))
    })
}

/// Returns the first history that has a violation.
fn find_violating_history(is_ordinary: bool) -> Option<History> {
    let seed_count = std::env::var("MODEL_SEED_COUNT")
        .map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    let mut histories = (0..seed_count).map(|seed| generate_history(seed, is_ordinary));
    histories.find(|history| run_history(history, &history.steps).is_err())
}

/// Panics with the shortest violating history that the removal of single changes and runs leads to.
fn assert_no_violation(is_ordinary: bool) {
    let Some(history) = find_violating_history(is_ordinary) else { return };
    let mut steps = history.steps.clone();
    for index in (0..steps.len()).rev() {
        let shorter = [&steps[..index], &steps[index + 1..]].concat();
        let is_removable = !matches!(steps[index], Step::Night) || index == shorter.len();
        if is_removable && run_history(&history, &shorter).is_err() {
            steps = shorter;
        }
    }
    panic!("{}", run_history(&history, &steps).unwrap_err());
}

#[test]
fn ordinary_nights_are_safe_and_need_no_decision() {
    assert_no_violation(true);
}

#[test]
fn eventful_nights_with_faults_are_safe_and_the_printed_commands_converge() {
    assert_no_violation(false);
}

#[test]
fn model_finds_a_violation_without_any_one_invariant() {
    for invariant in [
        Invariant::LostDirectories,
        Invariant::ContinuedDocuments,
        Invariant::ContainerMembers,
        Invariant::ProvenLabels,
        Invariant::ProtectedLabels,
        Invariant::FailureRecords,
    ] {
        DISABLED_INVARIANT.set(Some(invariant));
        let history = find_violating_history(false);
        let history = history.unwrap_or_else(|| panic!("no history needs {invariant:?}"));
        DISABLED_INVARIANT.set(None);
        assert_eq!(run_history(&history, &history.steps), Ok(()), "with {invariant:?}");
    }
}
