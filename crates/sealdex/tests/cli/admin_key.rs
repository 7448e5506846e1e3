//! Which admin key is valid once a gateway starts from a bundle that `sealdex bundle` wrote.

use std::fs::{self, File};
use std::net::TcpStream;
use std::time::{Duration, SystemTime};

use sealdex_transport::ReservedPort;
use tempfile::TempDir;

use crate::harness::{build_command, capture_output};
use crate::process::{Process, wait_until};

const OLD_KEY: &str = "old-admin-key-0123456789";
const NEW_KEY: &str = "new-admin-key-0123456789";
const THIRD_KEY: &str = "third-admin-key-0123456789";

/// A deployment of one server and one gateway that was created an hour ago, with `OLD_KEY`.
struct TestDeployment {
    processes: Vec<Process>,
    ports: [ReservedPort; 3],
    start_time: SystemTime,
    home: TempDir,
}

impl TestDeployment {
    fn create() -> Self {
        let mut deployment = Self {
            processes: Vec::new(),
            ports: std::array::from_fn(|_| ReservedPort::reserve_any().unwrap()),
            start_time: SystemTime::now() - Duration::from_secs(3600),
            home: TempDir::new().unwrap(),
        };
        let [server, gateway, _] = deployment.ports.each_ref().map(|port| port.address);
        deployment.run_command(&format!("init firm --servers {server} --gateways {gateway}"));
        deployment.write_key("firm", OLD_KEY, 0);
        deployment.write_key("firm/gateway-1", OLD_KEY, 0);
        deployment.set_write_time("firm/ca.pem", 0);
        deployment.set_write_time("firm/gateway-1/gateway.json", 0);
        deployment.copy_bundle("firm/gateway-1", "host-1");
        deployment.set_write_time("host-1/api.key", 0);
        deployment.set_write_time("host-1/gateway.json", 0);
        deployment.spawn_process("server firm/server-1");
        deployment
    }

    fn run_command(&self, arguments: &str) -> String {
        capture_output(&mut build_command(&self.home, arguments)).assert_success()
    }

    fn spawn_process(&mut self, arguments: &str) {
        self.processes.push(Process::spawn(&mut build_command(&self.home, arguments)));
    }

    /// Sets the modification time of `path` to `minute` minutes after the creation.
    fn set_write_time(&self, path: &str, minute: u64) {
        let time = self.start_time + Duration::from_secs(60 * minute);
        File::open(self.home.path().join(path)).unwrap().set_modified(time).unwrap();
    }

    fn write_key(&self, directory: &str, key: &str, minute: u64) {
        let path = format!("{directory}/api.key");
        fs::write(self.home.path().join(&path), key).unwrap();
        self.set_write_time(&path, minute);
    }

    /// Copies without the modification times, as `scp -r` does.
    fn copy_bundle(&self, source: &str, destination: &str) {
        let [source, destination] = [source, destination].map(|path| self.home.path().join(path));
        fs::create_dir(&destination).unwrap();
        for name in ["api.key", "master.key", "gateway.json"] {
            fs::copy(source.join(name), destination.join(name)).unwrap();
        }
    }

    /// Writes a gateway's bundle and copies it to `host-2`.
    fn create_second_gateway(&self) {
        let bundle = self.run_command(&format!("bundle gateway firm {}", self.ports[2].address));
        self.copy_bundle(bundle.trim(), "host-2");
    }

    fn start_gateway(&mut self, number: usize) {
        self.spawn_process(&format!("gateway host-{number}"));
        wait_until("the gateway listens", || {
            TcpStream::connect(self.ports[number].address).is_ok()
        });
    }

    fn is_key_accepted(&self, number: usize, key: &str) -> bool {
        let mut command = build_command(&self.home, "api-key list");
        command.env("SEALDEX_URL", format!("http://{}", self.ports[number].address));
        let output = capture_output(command.env("SEALDEX_API_KEY", key));
        assert!(output.succeeded || output.stderr.contains("replaced"), "{}", output.stderr);
        output.succeeded
    }
}

#[test]
fn replaced_key_works_if_a_new_gateway_starts_first() {
    for (directories, earlier_bundle) in [
        (&["firm"][..], None),
        (&["firm/gateway-1"], Some("gateway")),
        (&["firm", "firm/gateway-1"], Some("server")),
    ] {
        let mut deployment = TestDeployment::create();
        deployment.start_gateway(1);
        for directory in directories {
            deployment.write_key(directory, NEW_KEY, 10);
        }
        let spare_port = ReservedPort::reserve_any().unwrap();
        if let Some(kind) = earlier_bundle {
            deployment.run_command(&format!("bundle {kind} firm {}", spare_port.address));
        }
        deployment.create_second_gateway();
        deployment.start_gateway(2);
        assert!(deployment.is_key_accepted(2, NEW_KEY), "{directories:?}");
        assert!(!deployment.is_key_accepted(1, OLD_KEY), "{directories:?}");
    }
}

#[test]
fn new_bundle_does_not_restore_a_key_that_no_gateway_has_recorded() {
    let cases: [fn(&TestDeployment); 4] = [
        // The key was replaced only on the gateway's machine.
        |_| {},
        // The deployment's file was rewritten with the same key.
        |deployment| deployment.write_key("firm", OLD_KEY, 20),
        // The deployment directory was copied after the replacement in its bundle.
        |deployment| {
            deployment.write_key("firm/gateway-1", NEW_KEY, 10);
            deployment.write_key("firm", OLD_KEY, 20);
            deployment.set_write_time("firm/ca.pem", 20);
        },
        // The deployment has an earlier replacement.
        |deployment| deployment.write_key("firm", THIRD_KEY, 5),
    ];
    for (index, prepare_deployment) in cases.into_iter().enumerate() {
        let mut deployment = TestDeployment::create();
        deployment.write_key("host-1", NEW_KEY, 10);
        deployment.start_gateway(1);
        prepare_deployment(&deployment);
        deployment.create_second_gateway();
        deployment.start_gateway(2);
        let key = fs::read_to_string(deployment.home.path().join("host-2/api.key")).unwrap();
        assert!(!deployment.is_key_accepted(2, &key), "case {index}");
    }
}

#[test]
fn edit_of_one_key_does_not_count_for_another() {
    let mut deployment = TestDeployment::create();
    deployment.write_key("host-1", THIRD_KEY, 5);
    deployment.start_gateway(1);
    deployment.write_key("firm", NEW_KEY, 10);
    deployment.create_second_gateway();
    deployment.write_key("host-2", OLD_KEY, 20);
    deployment.set_write_time("host-2/gateway.json", 20);
    deployment.start_gateway(2);
    assert!(!deployment.is_key_accepted(2, OLD_KEY));
}
