//! `sealdex upgrade`.

use crate::harness::Cluster;

#[test]
fn finalization_needs_an_answer_from_every_process() {
    let cluster = Cluster::start(2);
    let table = cluster.run_command("upgrade status --wait 60").assert_success();
    assert!(table.contains("server 1") && table.contains(env!("CARGO_PKG_VERSION")), "{table}");
    crate::process::wait_until("both gateways are listed", || {
        let output = cluster.run_command("upgrade finalize");
        output.succeeded && output.stdout.matches("gateway ").count() == 2
    });
    cluster.kill_gateway(1);
    cluster.run_command("upgrade status").assert_failure(&["not ready: gateway"]);
    let address = cluster.get_gateway_address(1);
    cluster.run_command("upgrade finalize").assert_failure(&[address, "does not answer"]);
}
