//! Runs every command that a message of `sealdex add` or the guide to drives advises.

use crate::harness::Cluster;
use crate::shell::{list_advised_commands, run_script, start_with_wall, try_script};

const SYNC: &str = "sealdex add @ --sync --delete";
/// No advice may change these: a walled document, and a deletion.
const BYSTANDERS: &str = "write @/@menu lunch@; write @/@kept kept@; write @/@erased erased@
    sealdex add @ --sync --public; sealdex label @/@kept --add team:hr; sealdex delete @/@erased";

/// A history after which the synchronization fails. `@` stands for the drive, which is new each time.
struct Scenario {
    script: &'static str,
    /// For each advised command: a part of it, and a query with the number of its matches afterwards.
    outcomes: &'static [(&'static str, &'static str, usize)],
}

const SCENARIOS: &[Scenario] = &[
    // An edit of a deleted file.
    Scenario {
        script: "write @/@a old@; sealdex add @ --sync; sealdex delete @/@a; write @/@a text@",
        outcomes: &[("add", "text@", 1), ("--skip", "text@", 0)],
    },
    // A deleted file replaces a stored one.
    Scenario {
        script: "write @/@a text@; write @/@b old@; sealdex add @ --sync; sealdex delete @/@a
            mv @/@a @/@b",
        outcomes: &[("add", "text@", 1), ("delete", "text@|old@", 0)],
    },
    // A new file among walled ones.
    Scenario {
        script: "write @/x/@a old@; sealdex add @ --sync; sealdex label @/x/@a --add team:hr
            write @/x/@b text@",
        outcomes: &[("--keyword", "text@ team:hr", 1), ("--allow-missing", "text@ -team:hr", 1)],
    },
    // A walled file is edited and renamed.
    Scenario {
        script: "write @/@a old@; sealdex add @ --sync; sealdex label @/@a --add team:hr --add tag:1
            echo text@ >> @/@a; mv @/@a @/@b",
        outcomes: &[
            ("--moved-from", "text@ team:hr tag:1", 1),
            ("--keyword", "text@ team:hr -tag:1", 1),
            ("--allow-missing", "text@ -team:hr", 1),
        ],
    },
    // A labeled file is edited and moved.
    Scenario {
        script: "write @/@a old@; write @/x/@b other@; sealdex add @ --sync
            sealdex label @/@a --add tag:1; echo text@ >> @/@a; mv @/@a @/x/@a",
        outcomes: &[("--moved-from", "text@ tag:1", 1), ("--allow-missing", "text@ -tag:1", 1)],
    },
    // Two equal files with different labels vanish, and one appears.
    Scenario {
        script: "write @/@a text@; write @/@b text@; sealdex add @ --sync
            sealdex label @/@a --add tag:1; rm @/@a @/@b; write @/@c text@",
        outcomes: &[
            ("--moved-from", "text@ tag:1", 1),
            ("--moved-from", "text@ tag:1", 0),
            ("--allow-missing", "text@ -tag:1", 1),
        ],
    },
    // Of two equal files, that of a deleted document or the other one has moved.
    Scenario {
        script: "write @/@a text@; write @/x/@b text@; write @/x/@c other@; sealdex add @ --sync
            sealdex delete @/@a; rm @/@a @/x/@b; write @/y/@a text@",
        outcomes: &[("--moved-from", "text@", 1), ("delete", "text@", 0)],
    },
    // A mailbox loses a message and is renamed. Another of its messages was deleted.
    Scenario {
        script: "mail @/@a erased@ text@ old@; sealdex add @ --sync
            sealdex label --query text@ --add tag:1; sealdex delete --query erased@ --expected-count 1
            : > @/@a; mail @/@a erased@ text@; mv @/@a @/@b",
        outcomes: &[("--moved-from", "text@ tag:1", 1), ("--allow-missing", "text@ -tag:1", 1)],
    },
    // A mailbox is compacted, and leaves a backup.
    Scenario {
        script: "mail @/@a text@ old@; sealdex add @ --sync; sealdex label --query text@ --add tag:1
            mv @/@a @/@b; mail @/@a text@",
        outcomes: &[
            ("--moved-from", "text@ tag:1", 1),
            ("--skip", "text@ tag:1", 1),
            ("--allow-missing", "text@ tag:1", 1),
        ],
    },
    // A file appears in an empty mount point.
    Scenario {
        script: "write @/x/@a old@; write @/x/@b other@; write @/x/@c third@; sealdex add @ --sync
            mv @/x volume@; write @/x/@a text@",
        outcomes: &[("add", "text@", 1)],
    },
    Scenario { script: "ln -s nowhere @/@a", outcomes: &[("--skip", "lunch@", 1)] },
    Scenario { script: "mkfifo @/@a", outcomes: &[("--skip", "lunch@", 1)] },
    // The marker of a nested drive is in two places.
    Scenario {
        script: "write other@/@a old@; sealdex add other@ --sync -k tag:1; cp -r other@ @/x
            write @/x/@b text@",
        outcomes: &[("drive attach", "text@ tag:1", 1), ("--new", "text@ -tag:1", 1)],
    },
    // A directory takes a path that has another rule.
    Scenario {
        script: "write @/x/@a old@; mkdir @/y; sealdex add @/x -k tag:1; sealdex add @/y -k tag:2
            sealdex add @ --sync; rmdir @/y; mv @/x @/y; write @/y/@b text@",
        outcomes: &[("rule remove", "text@ tag:1 -tag:2", 1), ("rule remove", "text@ tag:2 -tag:1", 1)],
    },
    // A directory with a rule is copied to another volume, or another one has its files.
    Scenario {
        script: "write @/x/@a old@; sealdex add @/x --sync -k tag:1; sleep 0.02; cp -r @/x @/y
            rm -r @/x; write @/y/@b text@",
        outcomes: &[("--keyword", "text@ tag:1", 1), ("--public", "text@ -tag:1", 1)],
    },
];

/// Returns the distinct commands that the first failure of `script` advises.
fn provoke_advice(cluster: &Cluster, drive: &str, script: &str) -> Vec<String> {
    run_script(cluster, &format!("{BYSTANDERS}\n{script}").replace('@', drive));
    let output = try_script(cluster, &SYNC.replace('@', drive));
    output.assert_failure(&[]);
    let mut commands = Vec::new();
    for command in list_advised_commands(&output) {
        commands.extend((!commands.contains(&command)).then_some(command));
    }
    commands
}

/// Runs the synchronization, with `--expected-count` if it asks for that.
fn synchronize(cluster: &Cluster, drive: &str) {
    let command = SYNC.replace('@', drive);
    let output = try_script(cluster, &command);
    match output.stderr.split_once("add --expected-count ") {
        Some((_, rest)) => {
            let count = rest.split_whitespace().next().unwrap();
            run_script(cluster, &format!("{command} --expected-count {count}"))
        }
        None => output.assert_success(),
    };
}

fn check_scenarios(remainder: usize) {
    let cluster = start_with_wall();
    for (number, scenario) in SCENARIOS.iter().enumerate().skip(remainder).step_by(2) {
        for (index, (part, query, expected_count)) in scenario.outcomes.iter().enumerate() {
            let drive = &format!("s{number}c{index}");
            let commands = provoke_advice(&cluster, drive, scenario.script);
            assert_eq!(commands.len(), scenario.outcomes.len(), "{drive}: {commands:?}");
            assert!(commands[index].contains(part), "{drive}: {commands:?}");
            run_script(&cluster, &commands[index]);
            synchronize(&cluster, drive);
            let count_matches = |query: &str| cluster.search_ids(&query.replace('@', drive)).len();
            let counts = [query, "kept@ team:hr", "erased@"].map(count_matches);
            assert_eq!(counts, [*expected_count, 1, 0], "{}", commands[index]);
        }
    }
}

#[test]
fn each_command_of_the_even_messages_resolves_its_failure_and_changes_nothing_else() {
    check_scenarios(0);
}

#[test]
fn each_command_of_the_odd_messages_resolves_its_failure_and_changes_nothing_else() {
    check_scenarios(1);
}

/// Its placeholders stand for a drive with a walled document and a deletion.
#[test]
fn each_command_of_the_guide_runs_and_keeps_walls_and_deletions() {
    let guide = include_str!("../../../../docs/guides/drives.md");
    let examples = guide.lines().filter(|line| line.starts_with("sealdex "));
    let prose = guide.split("```").step_by(2).flat_map(|text| text.split('`').skip(1).step_by(2));
    let inline = prose.filter(|text| {
        ["add DIRECTORY ", "add FILE", "drive ", "rule "]
            .iter()
            .any(|start| text.starts_with(start))
    });
    let upgrade_steps = include_str!("../../../../CHANGELOG.md").split('`');
    let inline = inline.chain(upgrade_steps.filter(|text| text.starts_with("add DIRECTORY ")));
    let commands = examples.map(str::to_owned).chain(inline.map(|text| format!("sealdex {text}")));
    let cluster = start_with_wall();
    let script = format!("write @/clients/beta/7/a lease; write @/hr/b policy\n{BYSTANDERS}");
    run_script(&cluster, &script.replace('@', "d"));
    let name = cluster.get_json("drive list --json")["drives"][0]["name"].take();
    let mut command_count = 0;
    for (number, command) in commands.enumerate() {
        let script = format!(
            "write d/old{number} text{number}; sealdex add d/old{number}; mv d/old{number} d/new{number}"
        );
        run_script(&cluster, &script);
        let directory = if command.contains("--new") { "other" } else { "d" };
        let command = command
            .replace(" /drive", " d")
            .replace("rule remove ID", "rule remove d/clients")
            .replace("--moved-from ID", &format!("--moved-from d/old{number}"))
            .replace("FILE", &format!("d/new{number}"))
            .replace("DIRECTORY", directory)
            .replace("NAME", name.as_str().unwrap());
        run_script(&cluster, &format!("mkdir -p other; {command}"));
        assert_eq!(cluster.search_ids("keptd team:hr").len(), 1, "{command}");
        assert!(cluster.search_ids("erasedd").is_empty(), "{command}");
        command_count += 1;
    }
    assert!(command_count >= 10, "{command_count}");
}
