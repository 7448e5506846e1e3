//! What commands report after a lost reply.

use std::io::Read;
use std::net::{Shutdown, TcpStream};

use crate::harness::{Cluster, CommandOutput, capture_output};

/// Runs a command whose first reply is lost.
fn run_with_lost_reply(cluster: &Cluster, arguments: &str) -> CommandOutput {
    let (proxy, options) = cluster.bind_proxy();
    let mut command = cluster.build_command(&format!("{arguments} {options}"));
    let output = std::thread::spawn(move || capture_output(&mut command));
    let (client, _) = proxy.accept().unwrap();
    let mut gateway = TcpStream::connect(cluster.get_gateway_address(0)).unwrap();
    let (mut source, mut destination) = (client.try_clone().unwrap(), gateway.try_clone().unwrap());
    std::thread::spawn(move || std::io::copy(&mut source, &mut destination));
    gateway.read_exact(&mut [0]).unwrap();
    client.shutdown(Shutdown::Both).unwrap();
    output.join().unwrap()
}

#[test]
fn output_after_a_lost_reply_claims_nothing_false() {
    let cluster = Cluster::start(1);
    cluster.write_file("memo.txt", "lease");
    cluster.run_command("add memo.txt").assert_success();
    let output = run_with_lost_reply(&cluster, "label memo.txt --add seen");
    assert_eq!(output.assert_success(), "memo.txt: changed; the reply with its labels was lost\n");

    // The command cannot know that its first attempt was refused too.
    let output = run_with_lost_reply(&cluster, "delete --query lease --expected-count 2");
    output.assert_failure(&["expected_count", "may have been applied"]);
    assert!(!output.stderr.contains("nothing was deleted"), "{}", output.stderr);

    let output = run_with_lost_reply(&cluster, "delete --query lease --expected-count 1");
    assert_eq!(output.assert_success(), "Deleted 1 document.\n");
}
