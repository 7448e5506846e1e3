//! A label that a wall covers without naming it protects its directory too.

use crate::drives::{run_commands, start_with_files, write_files};

#[test]
fn directory_with_a_variant_of_a_walled_label_refuses_a_new_file_without_it() {
    let cluster = start_with_files(&["d/a", "d/b", "d/c"]);
    run_commands(
        &cluster,
        &[
            "add d",
            "label d/a --add client:acme",
            "label d/b --add client:acmé",
            r#"label d/c --add client:"beta,acme""#,
            "wall set w --deny client:acme --person ann",
        ],
    );
    write_files(&cluster, &["d/new"]);
    cluster.run_command("add d --sync").assert_failure(&["failed: d/new", "client:acme"]);
    run_commands(&cluster, &["add d/new -k client:acme"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/a", "d/new"]);
}

#[test]
fn date_label_in_a_walled_period_protects_its_directory() {
    let cluster = start_with_files(&["d/a"]);
    let wall = "wall set w --deny date:2003 --person ann";
    run_commands(&cluster, &["add d", "label d/a --add date:2003-05-06", wall]);
    write_files(&cluster, &["d/new"]);
    cluster.run_command("add d --sync").assert_failure(&["failed: d/new", "date:2003-05-06"]);
    cluster.run_command("add d/a --replace").assert_failure(&["failed: d/a", "date:2003-05-06"]);
}
