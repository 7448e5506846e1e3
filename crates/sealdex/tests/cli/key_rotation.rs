//! `create-key` and `rotate-key`, in the steps of `docs/operations/keys.md`.

use std::fs;
use std::net::TcpStream;

use rustix::process::Signal;
use sealdex_transport::ReservedPort;
use tempfile::TempDir;

use crate::harness::{CommandOutput, build_command, capture_output};
use crate::local::{DEFAULT_DIRECTORY, start_local};
use crate::process::{Process, wait_until};

fn run_command(home: &TempDir, arguments: &str) -> CommandOutput {
    capture_output(build_command(home, arguments).env("SEALDEX_PASSPHRASE", "correct horse"))
}

#[track_caller]
fn assert_error(output: CommandOutput, expected: &str) {
    assert!(!output.succeeded && output.stderr.contains(expected), "{}", output.stderr);
}

#[test]
fn gateways_rotate_to_protected_keys_with_rolling_restarts() {
    let home = TempDir::new().unwrap();
    let get_path = |name: &str| home.path().join(name);
    let ports = [(); 3].map(|()| ReservedPort::reserve_any().unwrap());
    let [server, first, second] = ports.each_ref().map(|port| port.address);
    run_command(&home, &format!("init firm --servers {server} --gateways {first},{second}"))
        .assert_success();
    let _server = Process::spawn(&mut build_command(&home, "server firm/server-1"));
    let start_gateway = |index: usize| {
        let mut command = build_command(&home, &format!("gateway firm/gateway-{}", index + 1));
        let mut process = Process::spawn(command.env("SEALDEX_PASSPHRASE", "correct horse"));
        wait_until("the gateway listens", || {
            assert!(process.is_running(), "the gateway exited");
            TcpStream::connect([first, second][index]).is_ok()
        });
        process
    };
    let mut gateways = [0, 1].map(start_gateway);
    let mut restart_gateway = |index: usize| {
        assert!(gateways[index].stop_with(Signal::TERM).success());
        gateways[index] = start_gateway(index);
    };
    let api_key = fs::read_to_string(get_path("firm/api.key")).unwrap();
    let run_client = |arguments: &str| {
        let options = format!("--url http://{first},http://{second} --api-key {api_key}");
        run_command(&home, &format!("{arguments} {options}"))
    };
    fs::create_dir(get_path("drive")).unwrap();
    let text = "lease ".repeat(100_000);
    for name in ["drive/held.txt", "drive/deleted.txt"] {
        fs::write(get_path(name), format!("{text} {name}")).unwrap();
    }
    for arguments in ["add drive", "delete drive/deleted.txt", "hold create audit lease"] {
        run_client(arguments).assert_success();
    }
    run_client("rotate-key").assert_failure(&["next"]);

    for (epoch, protection) in [(1, "--passphrase"), (2, "--wrap-command rev --unwrap-command rev")]
    {
        let create_key = format!("create-key firm/next-master.key {protection}");
        run_command(&home, &create_key).assert_success();
        run_command(&home, &create_key).assert_failure(&["already exists"]);
        for index in [0, 1] {
            let copy = get_path(&format!("firm/gateway-{}/next-master.key", index + 1));
            fs::copy(get_path("firm/next-master.key"), copy).unwrap();
            restart_gateway(index);
            if index == 0 {
                run_client("rotate-key").assert_failure(&["gateway"]);
            }
        }
        assert!(run_client("status").assert_success().contains("next key"));
        let (loaded, moved) = (get_path("firm/gateway-1/next-master.key"), get_path("moved.key"));
        fs::rename(&loaded, &moved).unwrap();
        run_command(&home, "create-key firm/gateway-1/next-master.key").assert_success();
        let options = format!("--url http://{first} --api-key {api_key}");
        run_command(&home, &format!("rotate-key {options}")).assert_failure(&["has changed"]);
        fs::rename(moved, loaded).unwrap();
        for is_repeated in [false, true] {
            let output = run_client("rotate-key");
            assert!(!is_repeated || output.stderr.contains("no rotation was started"));
            assert!(output.assert_success().contains("Take a full backup"));
        }
        let status = run_client("status").assert_success();
        assert!(status.contains(&format!("rotation {epoch} finished")), "{status}");
        for (index, bundle) in ["firm/gateway-1", "firm/gateway-2"].map(get_path).iter().enumerate()
        {
            fs::rename(bundle.join("next-master.key"), bundle.join("master.key")).unwrap();
            restart_gateway(index);
        }
        let create_bundle = "bundle gateway firm 127.0.0.1:1";
        run_command(&home, create_bundle).assert_failure(&["holds a key that is not in"]);
        fs::rename(get_path("firm/next-master.key"), get_path("firm/master.key")).unwrap();

        let output = run_client("add drive --sync").assert_success();
        assert!(output.contains("whose document was deleted"), "{output}");
        assert_eq!(run_client("search lease").assert_success(), "drive/held.txt\n");
        assert!(run_client("get drive/held.txt").assert_success().starts_with(&text));
        run_client("delete drive/held.txt").assert_failure(&["audit"]);
    }
}

#[test]
fn new_gateway_bundle_has_the_keys_of_the_deployment_directory() {
    let home = TempDir::new().unwrap();
    let directory = home.path().join("firm");
    let read_key = |name: &str| fs::read(directory.join(name)).ok();
    let create_bundle = || run_command(&home, "bundle gateway firm 127.0.0.1:1");
    run_command(&home, "init firm --servers a.invalid:1").assert_success();
    run_command(&home, "create-key firm/next-master.key").assert_success();
    run_command(&home, "protect-key firm/gateway-1/master.key --passphrase").assert_success();
    let new_key = read_key("next-master.key");
    create_bundle().assert_success();
    assert_eq!(read_key("gateway-2/next-master.key"), new_key);

    fs::remove_file(directory.join("master.key")).unwrap();
    assert_error(create_bundle(), "rename next-master.key");
    fs::rename(directory.join("next-master.key"), directory.join("master.key")).unwrap();
    for name in ["gateway-1", "gateway-2"] {
        create_bundle().assert_failure(&["holds a key that is not in"]);
        fs::remove_dir_all(directory.join(name)).unwrap();
    }
    create_bundle().assert_success();
    assert_eq!(read_key("gateway-3/master.key"), new_key);
    assert_eq!(read_key("gateway-3/next-master.key"), None);
}

#[test]
fn local_cluster_rotates_with_the_keys_of_its_directory() {
    let home = TempDir::new().unwrap();
    let directory = home.path().join(DEFAULT_DIRECTORY);
    let read_key = |name: &str| fs::read(directory.join(name)).ok();
    let promote_key = |directory: &std::path::Path| {
        fs::rename(directory.join("next-master.key"), directory.join("master.key")).unwrap();
    };
    let run_with_cluster = |options: &str, arguments: &str| {
        let (mut supervisor, _) = start_local(&home, &format!("--port 0 {options}"));
        let output = run_command(&home, arguments);
        assert!(supervisor.stop_with(Signal::TERM).success());
        output.assert_success()
    };
    fs::write(home.path().join("memo.txt"), "indemnity").unwrap();
    run_with_cluster("--servers 1 --gateways 2", "add memo.txt");
    run_command(&home, &format!("create-key {DEFAULT_DIRECTORY}/next-master.key")).assert_success();
    let (old_key, new_key) = (read_key("master.key"), read_key("next-master.key"));
    run_with_cluster("", "rotate-key");

    // A start with only the old key fails, and keeps the copies of the new one.
    fs::rename(directory.join("next-master.key"), home.path().join("new.key")).unwrap();
    assert_error(run_command(&home, "local --port 0"), "install the cluster's current key");
    assert_eq!(read_key("gateway-1/next-master.key"), new_key);
    fs::rename(home.path().join("new.key"), directory.join("next-master.key")).unwrap();

    promote_key(&directory.join("gateway-1"));
    run_with_cluster("", "status");
    assert_eq!(read_key("gateway-1/master.key"), new_key);
    assert_eq!(read_key("gateway-2/master.key"), old_key);

    promote_key(&directory);
    assert_eq!(run_with_cluster("--gateways 1", "search indemnity"), "memo.txt\n");
    for bundle in ["gateway-1", "gateway-2"] {
        assert_eq!(read_key(&format!("{bundle}/master.key")), new_key);
        assert_eq!(read_key(&format!("{bundle}/next-master.key")), None);
    }
}
