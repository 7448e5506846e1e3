//! `protect-key` leaves no plaintext copy of a key, and passphrases are read as they are displayed.

use std::fs;

use rustix::process::Signal;
use tempfile::TempDir;

use crate::harness::{CommandOutput, build_command, capture_output};
use crate::local::DEFAULT_DIRECTORY;
use crate::process::{Process, wait_until};

const PASSPHRASE: &str = "correct horse";

fn run_command(home: &TempDir, arguments: &str) -> CommandOutput {
    capture_output(build_command(home, arguments).env("SEALDEX_PASSPHRASE", PASSPHRASE))
}

#[test]
fn protect_key_encrypts_the_target_of_a_symbolic_link_and_refuses_a_hard_link() {
    let home = TempDir::new().unwrap();
    let [target, link, hard_link] = ["secret", "link", "hard"].map(|name| home.path().join(name));
    run_command(&home, "create-key secret").assert_success();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    fs::hard_link(&target, &hard_link).unwrap();
    run_command(&home, "protect-key --passphrase link").assert_failure(&["hard links"]);
    fs::remove_file(hard_link).unwrap();
    run_command(&home, "protect-key --passphrase link").assert_success();
    assert!(link.is_symlink() && fs::read_to_string(target).unwrap().contains("encrypted_key"));
}

#[test]
fn byte_order_mark_is_no_part_of_a_passphrase() {
    let home = TempDir::new().unwrap();
    fs::write(home.path().join("passphrase"), format!("\u{feff}{PASSPHRASE}\r\n")).unwrap();
    run_command(&home, "create-key --passphrase key").assert_success();
    let mut command = build_command(&home, "protect-key --passphrase key");
    capture_output(command.env("SEALDEX_PASSPHRASE_FILE", "passphrase")).assert_success();
    run_command(&home, "protect-key --passphrase key").assert_success();
}

#[test]
fn local_cluster_protects_its_copies_of_both_keys() {
    let home = TempDir::new().unwrap();
    let directory = home.path().join(DEFAULT_DIRECTORY);
    let start_and_stop = || {
        let mut command = build_command(&home, "local --servers 1 --port 0");
        let mut supervisor = Process::spawn(command.env("SEALDEX_PASSPHRASE", PASSPHRASE));
        wait_until("the cluster is ready", || {
            assert!(supervisor.is_running(), "`sealdex local` exited");
            run_command(&home, "status").succeeded
        });
        assert!(supervisor.stop_with(Signal::TERM).success());
    };
    start_and_stop();
    run_command(&home, &format!("create-key {DEFAULT_DIRECTORY}/next-master.key")).assert_success();
    start_and_stop();
    let names = ["master.key", "next-master.key"];
    for name in names {
        run_command(&home, &format!("protect-key --passphrase {DEFAULT_DIRECTORY}/{name}"))
            .assert_success();
    }
    start_and_stop();
    for name in names {
        let copy = fs::read_to_string(directory.join("gateway-1").join(name)).unwrap();
        assert!(copy.contains("encrypted_key"), "{name} is not protected");
    }
}
