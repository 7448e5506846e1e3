//! A lasting fault does not fill a server's log.

use std::fs;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::Cluster;
use crate::process::wait_until;

#[test]
fn files_that_cannot_be_opened_are_logged_once_for_each_outage() {
    let cluster = Cluster::start_with_options("--servers 1 --gateways 1");
    let mut generator = StdRng::seed_from_u64(1);
    for name in ["a.bin", "b.bin", "c.bin"] {
        let content = Vec::from_iter((0..300_000).map(|_| generator.random::<u8>()));
        cluster.write_file(name, content);
    }
    cluster.run_command("add a.bin b.bin c.bin").assert_success();
    cluster.run_command("compact").assert_success();
    let server = &cluster.manifest["servers"][0];
    let count_log_lines = |text: &str| {
        let log = fs::read_to_string(server["log_file"].as_str().unwrap()).unwrap();
        log.lines().filter(|line| line.contains(text)).count()
    };
    let directory = Path::new(server["data_dir"].as_str().unwrap()).join("files");
    let moved_directory = directory.with_extension("moved");
    let paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = Vec::from_iter(paths.filter(|path| path.extension().unwrap() == "fragment"));
    assert!(paths.len() >= 2, "{paths:?}");
    fs::create_dir(&moved_directory).unwrap();
    let get_moved_path = |path: &Path| moved_directory.join(path.file_name().unwrap());

    for outage_count in 1..=2 {
        for path in &paths {
            // ELOOP is handled like EACCES, which a test that runs as root cannot cause.
            let link = moved_directory.join("link");
            std::os::unix::fs::symlink(path, &link).unwrap();
            fs::hard_link(path, get_moved_path(path)).unwrap();
            fs::rename(link, path).unwrap();
        }
        for _ in 0..3 {
            assert!(!cluster.run_command("verify").succeeded);
        }
        assert_eq!(count_log_lines("os error"), outage_count);

        for path in &paths {
            fs::rename(get_moved_path(path), path).unwrap();
        }
        cluster.run_command("verify").assert_success();
        wait_until("the recovery is logged", || {
            count_log_lines("no stored file is inaccessible") == outage_count
        });
    }
}
