//! `sealdex audit`.

use crate::harness::Cluster;
use crate::process::wait_until;

#[test]
fn log_of_two_gateways_is_complete_until_one_is_killed() {
    let cluster = Cluster::start(2);
    let url = format!("http://{}", cluster.get_gateway_address(1));
    cluster.run_command(&format!("search estoppel --url {url}")).assert_success();
    wait_until("both gateways are registered", || {
        let output = cluster.run_command("audit read --since 2020-01-01");
        output.succeeded && output.stdout.contains("estoppel")
    });
    let output = cluster.run_command("audit read").assert_success();
    assert!(output.lines().all(|line| line.starts_with(r#"{"gateway":""#)), "{output}");

    assert!(cluster.run_command("audit retention --days 7").assert_success().contains("7 days"));
    assert!(cluster.run_command("audit retention --forever").assert_success().contains("All"));
    cluster.kill_gateway(1);
    cluster.run_command("audit read").assert_failure(&["cannot be read", "incomplete"]);
}
