//! IDs, URLs, options and directories whose spelling could select something else.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;

use crate::harness::{Cluster, capture_output};
use crate::request_proxy::run_through_proxy;

#[test]
fn id_with_a_slash_is_not_in_the_path_and_a_url_has_no_fragment() {
    let cluster = Cluster::start(1);
    cluster.write_file("lease.txt", "harbor");
    cluster.run_command("add ./lease.txt").assert_success();
    let output = run_through_proxy(&cluster, "get ./lease.txt", |request| {
        !request.split('?').next().unwrap().contains("%2F")
    });
    assert_eq!(output.assert_success(), "harbor");

    let address = cluster.get_gateway_address(0);
    for suffix in ["/#", "/?page=2"] {
        let arguments = format!("get ./lease.txt --url http://{address}{suffix} --api-key key");
        cluster.run_command(&arguments).assert_failure(&["a query or a fragment"]);
    }
}

#[test]
fn option_is_not_taken_for_a_missing_query() {
    let cluster = Cluster::start(1);
    cluster.write_file("memo.txt", "a dry run");
    cluster.run_command("add memo.txt").assert_success();
    assert!(!cluster.run_command("label --query --dry-run --add tested").succeeded);
    assert_eq!(cluster.search_ids("tested"), [""; 0]);
}

#[test]
fn directory_whose_path_is_not_utf8_is_refused() {
    let cluster = Cluster::start(1);
    let directory = cluster.get_path("").join(OsStr::from_bytes(b"M\xfcller"));
    fs::create_dir(&directory).unwrap();
    fs::write(directory.join("lease.txt"), "harbor").unwrap();
    let output = capture_output(cluster.build_command("add . --sync").current_dir(directory));
    assert!(!output.succeeded && output.stderr.contains("UTF-8"), "{}", output.stderr);
    assert_eq!(cluster.search_ids("harbor"), [""; 0]);
}
