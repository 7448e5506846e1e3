//! `init`, `bundle`, `server`, `gateway` and `completions`.

use std::fs;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use sealdex_transport::ReservedPort;
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{build_command, capture_output};
use crate::process::{Process, wait_until};

fn read_text(home: &TempDir, name: &str) -> String {
    fs::read_to_string(home.path().join(name)).unwrap()
}

#[test]
fn server_bundles_hold_no_secret_of_the_trusted_side() {
    let home = TempDir::new().unwrap();
    let init = "init firm --servers a.invalid:1,b.invalid:1 --gateways c.invalid:1";
    let output = capture_output(&mut build_command(&home, init)).assert_success();
    assert!(output.contains("you lose every document") && output.contains("https://c.invalid:1"));

    let read_json = |name| serde_json::from_str::<Value>(&read_text(&home, name)).unwrap();
    let master_key = read_json("firm/master.key")["key"].to_string();
    let authority_key =
        read_json("firm/deployment.json")["authority"]["private_key_pem"].to_string();
    let root = home.path().join("firm");
    let find_files_containing = |secret: &str| {
        let entries = walkdir::WalkDir::new(&root).sort_by_file_name().into_iter();
        let paths = entries.map(|entry| entry.unwrap().into_path()).filter(|path| {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
            path.is_file() && fs::read_to_string(path).unwrap().contains(secret)
        });
        paths
            .map(|path| path.strip_prefix(&root).unwrap().display().to_string())
            .collect::<Vec<_>>()
    };
    assert_eq!(find_files_containing(&master_key), ["gateway-1/master.key", "master.key"]);
    assert_eq!(find_files_containing(&authority_key), ["deployment.json"]);
    let api_key = read_text(&home, "firm/api.key");
    assert_eq!(find_files_containing(&api_key), ["api.key", "gateway-1/api.key"]);
}

#[test]
fn only_the_settings_of_a_returned_server_bundle_are_read() {
    let home = TempDir::new().unwrap();
    let run_command = |command: &str| capture_output(&mut build_command(&home, command));
    run_command("init firm --servers a.invalid:1 --gateways b.invalid:1").assert_success();
    let (bundle, marker) = (home.path().join("firm/server-1"), home.path().join("marker"));
    let unwrap_command = format!("touch {}", marker.display());
    let key_file = serde_json::json!(
        {"version": 1, "protection": "kms", "ciphertext": "x", "unwrap_command": unwrap_command}
    );
    fs::write(bundle.join("master.key"), key_file.to_string()).unwrap();
    fs::write(bundle.join("gateway.json"), "").unwrap();
    run_command("bundle gateway firm c.invalid:1").assert_success();
    assert!(!marker.exists());

    fs::remove_file(bundle.join("server.json")).unwrap();
    std::os::unix::fs::symlink("../gateway-1/gateway.json", bundle.join("server.json")).unwrap();
    run_command("replace-authority trust firm").assert_failure(&["symbolic link"]);
}

#[test]
fn gateway_bundles_get_their_zones() {
    let home = TempDir::new().unwrap();
    let run_command = |command: &str| capture_output(&mut build_command(&home, command));
    let init = "init firm --servers a.invalid:1 --gateways b.invalid:1,c.invalid:1 --gateway-zones";
    assert!(run_command(&format!("{init} east")).stderr.contains("each of the 2 gateways"));
    run_command(&format!("{init} East,west")).assert_success();
    assert!(
        run_command("bundle server firm d.invalid:1 --zone north").stderr.contains("node add`")
    );
    run_command("bundle gateway firm d.invalid:1 --zone north").assert_success();
    for (number, zone) in (1..).zip(["east", "west", "north"]) {
        let settings = read_text(&home, &format!("firm/gateway-{number}/gateway.json"));
        assert_eq!(serde_json::from_str::<Value>(&settings).unwrap()["zone"], zone);
    }
}

#[test]
fn init_reuses_a_master_key_but_never_overwrites_one() {
    let home = TempDir::new().unwrap();
    let run_init = |options: &str| {
        capture_output(&mut build_command(&home, &format!("init --servers a.invalid:1 {options}")))
    };
    run_init("old").assert_success();
    let key_file = read_text(&home, "old/master.key");
    for (options, expected) in [
        ("old", "already holds"),
        ("new --servers A.invalid:1", "a.invalid:1 is given for two processes"),
        ("new --master-key old/api.key", "cannot read old/api.key"),
        ("new --passphrase", "SEALDEX_PASSPHRASE"),
    ] {
        let output = run_init(options);
        assert!(!output.succeeded && output.stderr.contains(expected), "{}", output.stderr);
    }
    run_init("new --master-key old/master.key").assert_success();
    assert_eq!(read_text(&home, "old/master.key"), key_file);
    assert_eq!(read_text(&home, "new/gateway-1/master.key"), key_file);
}

#[test]
fn bundles_run_a_growing_cluster_with_https_and_a_passphrase() {
    let home = TempDir::new().unwrap();
    let ports = [(); 3].map(|()| ReservedPort::reserve_any().unwrap());
    let [first_server, second_server, gateway] = ports.each_ref().map(|port| port.address);
    fs::write(home.path().join("passphrase"), "correct horse\r\n").unwrap();
    let init = format!("init firm --servers {first_server} --gateways c.invalid:1 --passphrase");
    let mut init = build_command(&home, &init);
    capture_output(init.env("SEALDEX_PASSPHRASE_FILE", "passphrase")).assert_success();

    let _first_server =
        Process::spawn(&mut build_command(&home, "server firm/server-1 --data-dir disk"));
    let mut start_gateway =
        build_command(&home, &format!("gateway firm/gateway-1 --listen {gateway}"));
    let output = capture_output(start_gateway.env("SEALDEX_PASSPHRASE", "wrong horse"));
    assert!(!output.succeeded && output.stderr.contains("wrong passphrase"), "{}", output.stderr);
    let _gateway = Process::spawn(start_gateway.env("SEALDEX_PASSPHRASE", "correct horse"));
    wait_until("the gateway listens", || TcpStream::connect(gateway).is_ok());

    let run_command = |arguments: &str| {
        let mut command = build_command(&home, arguments);
        command
            .env("SEALDEX_URL", format!("https://{gateway}"))
            .env("SEALDEX_CA_FILE", "firm/ca.pem");
        capture_output(command.env("SEALDEX_API_KEY", read_text(&home, "firm/api.key")))
            .assert_success()
    };
    fs::write(home.path().join("memo.txt"), "indemnity").unwrap();
    run_command("add memo.txt");
    let bundle = run_command(&format!("bundle server firm {second_server}"));
    let _second_server = Process::spawn(&mut build_command(&home, &format!("server {bundle}")));
    run_command(&format!("node add 2 {second_server}"));
    run_command("node remove 1");
    assert_eq!(run_command("search indemnity"), "memo.txt\n");
    assert!(!home.path().join("firm/server-1/data").exists());
}

#[test]
fn new_gateway_bundle_has_the_replaced_admin_key() {
    let home = TempDir::new().unwrap();
    let run_command =
        |arguments| capture_output(&mut build_command(&home, arguments)).assert_success();
    run_command("init firm --servers a.invalid:1");
    for (path, key) in [("firm/gateway-1/api.key", "second-key"), ("firm/api.key", "third-key")] {
        // Modification times have the resolution of a timer tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        fs::write(home.path().join(path), key).unwrap();
        let bundle = run_command("bundle gateway firm b.invalid:1");
        assert_eq!(read_text(&home, &format!("{}/api.key", bundle.trim())), key);
    }
}

#[test]
fn protect_key_accepts_a_bare_file_name() {
    let home = TempDir::new().unwrap();
    capture_output(&mut build_command(&home, "init . --servers a.invalid:1")).assert_success();
    let mut command = build_command(&home, "protect-key master.key --passphrase");
    capture_output(command.env("SEALDEX_PASSPHRASE", "correct horse")).assert_success();
    assert!(read_text(&home, "master.key").contains("argon2id"));
}

#[test]
fn completions_cover_the_subcommands() {
    let home = TempDir::new().unwrap();
    let script = capture_output(&mut build_command(&home, "completions bash")).assert_success();
    assert!(script.contains("--data-dir") && script.contains("api-key"));
}
