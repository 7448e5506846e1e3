//! Nothing that a restricted caller stores makes an unrestricted `add` disclose or relabel a file.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;

use crate::harness::Cluster;
use crate::shell::{post_json, run_script, start_with_wall, try_script, upload_file};

const SYNC: &str = "sealdex add d --sync --delete";

fn create_key(cluster: &Cluster, arguments: &str) -> String {
    run_script(cluster, &format!("sealdex api-key create {arguments} --scope write")).trim().into()
}

fn get_drive_name(cluster: &Cluster) -> String {
    cluster.get_json("drive list --json")["drives"][0]["name"].as_str().unwrap().into()
}

/// Returns the statuses of an upload, an upload with an entry, and an import that give `source` to a
/// new document.
fn claim_source(cluster: &Cluster, api_key: &str, source: &str) -> [u16; 3] {
    let id = |route: &str| format!("{route}-{}", source.rsplit('/').next().unwrap());
    let fields = [("source", source), ("keyword", "client:beta")];
    let entry = [("entry", r#"{"allows_missing_labels": true, "state": {"birth_time": 5}}"#)];
    let content = BASE64_STANDARD.encode("placeholder");
    let file = json!({"name": "a.txt", "media_type": "text/plain", "words": [], "source": source, "content_base64": content});
    let line = json!({"id": id("import"), "keywords": ["client:beta"], "file": file});
    [
        upload_file(cluster, Some(api_key), (&id("plain"), "placeholder"), &fields),
        upload_file(
            cluster,
            Some(api_key),
            (&id("entry"), "placeholder"),
            &[&fields[..], &entry].concat(),
        ),
        post_json(cluster, Some(api_key), "/v1/import", &line),
    ]
}

#[test]
fn restricted_caller_stores_no_drive_and_no_rule() {
    let cluster = start_with_wall();
    let script =
        "write d/c/acme/a merger; write d/c/beta/b lease; sealdex add d --path-labels c/{client}";
    run_script(&cluster, script);
    let name = get_drive_name(&cluster);
    let (host, path) = name.split_once(':').unwrap();
    let location = json!({"host": host, "path": format!("{path}c/"), "has_marker": false});
    let drive = json!({"name": format!("{name}c/beta/share/"), "locations": [location]});
    let rule = json!({"directory": format!("{name}c/acme/"), "keywords": ["client:beta"]});
    for arguments in ["beta --require client:beta", "ann"] {
        let api_key = create_key(&cluster, arguments);
        post_json(&cluster, Some(&api_key), "/v1/drives", &drive);
        assert_eq!(post_json(&cluster, Some(&api_key), "/v1/directory-rules", &rule), 403);
    }
    run_script(&cluster, SYNC);
    assert_eq!(cluster.search_ids("client:beta"), ["d/c/beta/b"]);
}

#[test]
fn restricted_caller_claims_no_source_among_hidden_files() {
    let cluster = start_with_wall();
    let script = "for path in ruled/a labeled/b labeled/open/c mixed/d mixed/e; do write d/$path $path; done
        sealdex add d; sealdex add d/ruled -k client:acme; sealdex label d/labeled/b d/mixed/d --add team:hr";
    run_script(&cluster, script);
    let name = get_drive_name(&cluster);
    for arguments in ["beta --require client:beta", "ann"] {
        let api_key = create_key(&cluster, arguments);
        for path in ["ruled/future", "labeled/future", "mixed/d"] {
            let statuses = claim_source(&cluster, &api_key, &format!("{name}{path}"));
            assert_eq!(statuses, [403; 3], "{arguments}: {path}");
        }
    }
}

#[test]
fn claimed_source_receives_a_file_only_if_its_writer_has_seen_that_file() {
    let cluster = start_with_wall();
    run_script(&cluster, &format!("write d/menu lunch; {SYNC}"));
    let (name, api_key) =
        (get_drive_name(&cluster), create_key(&cluster, "beta --require client:beta"));
    for path in ["new", "guessed"] {
        assert_eq!(claim_source(&cluster, &api_key, &format!("{name}{path}")), [200; 3]);
    }
    let script = format!(
        "write d/new secret; printf placeholder > d/guessed; {SYNC}; echo secret > d/guessed; {SYNC}"
    );
    run_script(&cluster, &script);
    assert_eq!(cluster.search_ids("secret"), ["d/guessed", "d/new"]);
    assert!(cluster.search_ids("secret client:beta").is_empty());

    let script = format!(
        "write d/own draft; write d/saved draft2; sealdex add d/own d/saved -k client:beta --api-key {api_key}
        echo final >> d/own; write d/saved final"
    );
    run_script(&cluster, &script);
    try_script(&cluster, "sealdex add d --sync")
        .assert_failure(&["failed: d/saved", "1 file could"]);
    run_script(
        &cluster,
        "sealdex add d/saved --replace --keep-labels; write d/own final; write d/saved final",
    );
    run_script(&cluster, "sealdex add d --sync");
    assert_eq!(cluster.search_ids("final client:beta"), ["d/own", "d/saved"]);
}

#[test]
fn drive_of_a_restricted_caller_keeps_its_ids() {
    let cluster = start_with_wall();
    let api_key = create_key(&cluster, "ann");
    let script = format!(
        "write d/a lease; sealdex add ./d --api-key {api_key}; write d/b lease2; sealdex add \"$PWD/d\" --sync"
    );
    run_script(&cluster, &script);
    assert_eq!(cluster.search_ids("lease*"), ["./d/a", "./d/b"]);
}
