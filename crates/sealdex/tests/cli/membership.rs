//! Zones, the revocation of gateways, and `status --check`.

use serde_json::Value;

use crate::harness::{Cluster, build_command, capture_output};
use crate::process::wait_until;

fn list_field(cluster: &Cluster, kind: &str, field: &str) -> Vec<Value> {
    let status = cluster.get_json("status --json");
    status[kind].as_array().unwrap().iter().map(|item| item[field].clone()).collect()
}

#[test]
fn revoked_gateway_serves_nothing() {
    let cluster = Cluster::start(2);
    wait_until("every key is recorded", || {
        list_field(&cluster, "gateways", "url").iter().filter(|url| url.is_string()).count() == 2
            && list_field(&cluster, "servers", "key_fingerprint").iter().all(Value::is_string)
    });
    let api_key =
        std::fs::read_to_string(cluster.manifest["api_key_file"].as_str().unwrap()).unwrap();
    let run_on_gateway = |index, arguments: &str| {
        let address = cluster.get_gateway_address(index);
        cluster.run_command(&format!(
            "{arguments} --retry-seconds 0 --url http://{address} --api-key {api_key}"
        ))
    };
    let status = cluster.get_json("status --json");
    let is_second = |gateway: &&Value| gateway["url"] == cluster.manifest["gateways"][1]["url"];
    let id = status["gateways"].as_array().unwrap().iter().find(is_second).unwrap()["id"]
        .as_str()
        .unwrap();

    let revoke = format!("node revoke-gateway {id}");
    assert!(run_on_gateway(1, &revoke).stderr.contains("send it to another one"));
    let revoke_unlisted = format!("node revoke-gateway {}", "0".repeat(32));
    assert!(run_on_gateway(0, &revoke_unlisted).stderr.contains("lists no gateway"));
    run_on_gateway(0, &format!("{revoke_unlisted} --unlisted")).assert_success();
    run_on_gateway(1, "search lease").assert_success();

    run_on_gateway(0, &revoke).assert_success();
    assert!(!run_on_gateway(1, "search lease").succeeded);
    run_on_gateway(0, "search lease").assert_success();
    let output = run_on_gateway(0, "status").assert_success();
    assert!(
        output.lines().any(|line| line.starts_with(id) && line.contains("revoked")),
        "{output}"
    );
}

/// Without zones, one of the three sets of consecutive servers holds every replica of a segment.
#[test]
fn loss_of_a_zone_needs_no_rebuild() {
    let cluster = Cluster::start_with_options("--servers 9 --zones 3");
    wait_until("every server is ready", || {
        cluster.get_json("status --json")["tolerated_server_losses"] == 4
    });
    // Fewer pairs get no segment.
    let keywords =
        serde_json::json!(Vec::from_iter((0..100).map(|index| format!("label:{index}"))));
    let lines = (0..10_000).map(|id| format!("{{\"id\": \"{id}\", \"keywords\": {keywords}}}\n"));
    cluster.write_file("labels.jsonl", String::from_iter(lines));
    cluster.run_command("import labels.jsonl").assert_success();
    cluster.write_file("memo.txt", "Confidential settlement");
    cluster.run_command("add memo.txt").assert_success();
    cluster.run_command("compact").assert_success();
    wait_until("each zone has a replica of each segment", || {
        let counts = list_field(&cluster, "servers", "segment_count");
        let sums = Vec::from_iter(
            counts.chunks(3).map(|zone| zone.iter().filter_map(Value::as_u64).sum::<u64>()),
        );
        sums[0] > 0 && sums == [sums[0]; 3]
    });
    assert!(cluster.run_command("status --check").assert_success().contains("any one can be lost"));

    (6..9).for_each(|index| cluster.kill_process("servers", index));
    assert_eq!(cluster.search_ids("settlement --retry-seconds 0"), ["memo.txt"]);
    assert_eq!(cluster.get_json("status --check --json")["tolerates_zone_loss"], false);
    cluster.run_command("node set-zone 1 Rack-7").assert_success();
    assert_eq!(list_field(&cluster, "servers", "zone")[..2], ["rack-7", "zone-1"]);
    let (listener, _) = cluster.bind_proxy();
    let add_server = format!("node add 10 {}", listener.local_addr().unwrap());
    assert!(cluster.run_command(&add_server).stderr.contains("zone is required"));

    cluster.kill_process("servers", 5);
    wait_until("the check fails", || {
        let output = cluster.run_command("status --check");
        !output.succeeded && output.stderr.contains("no more servers can be lost")
    });
    cluster.run_command("status").assert_success();
}

#[test]
fn init_says_when_it_cannot_spread_replicas() {
    let warning = "cannot spread replicas";
    let servers = "s1.invalid:1,s2.invalid:1,s3.invalid:1";
    for (options, is_expected) in
        [("", false), (",s4.invalid:1", true), (",s4.invalid:1 --zones a,b,c,d", false)]
    {
        let home = tempfile::tempdir().unwrap();
        let arguments = format!("init cluster --servers {servers}{options}");
        let output = capture_output(&mut build_command(&home, &arguments));
        assert_eq!(output.stderr.contains(warning), is_expected, "{}", output.stderr);
        output.assert_success();
    }
}

#[test]
fn init_requires_one_valid_zone_for_each_server() {
    let home = tempfile::tempdir().unwrap();
    for (zones, expected) in
        [("a,b", "one for each of the 3"), ("a,b,c/d", "\"c/d\""), ("a,A,b", "zone a has half")]
    {
        let arguments = format!(
            "init cluster --servers s1.invalid:1,s2.invalid:1,s3.invalid:1 --zones {zones}"
        );
        let output = capture_output(&mut build_command(&home, &arguments));
        assert!(output.stderr.contains(expected), "{}", output.stderr);
        assert_eq!(output.succeeded, output.stderr.starts_with("warning"));
    }
}
