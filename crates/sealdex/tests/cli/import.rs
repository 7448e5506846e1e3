//! `import` through several gateways.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use serde_json::json;

use crate::harness::Cluster;

/// Returns 1,000 documents with `keyword`, which take just over 1 MiB.
fn generate_lines(keyword: &str) -> String {
    let text = " ".repeat(1100);
    let format_line = |id: u32| {
        json!({ "id": id.to_string(), "keywords": [keyword], "text": text }).to_string() + "\n"
    };
    (0..1000).map(format_line).collect()
}

#[test]
fn last_line_of_an_id_wins_across_batches_and_gateways() {
    let cluster = Cluster::start(2);
    cluster.write_file("a.jsonl", ["first", "second", "last"].map(generate_lines).concat());
    for input in ["a.jsonl", "-"] {
        let output = cluster
            .run_with_input(&format!("import {input} --batch-mib 1"), "a.jsonl")
            .assert_success();
        assert!(output.starts_with("Imported 3,000 documents"), "{output}");
        assert_eq!(cluster.search_ids("last").len(), 1000);
        assert!(cluster.search_ids("first|second").is_empty());
    }

    cluster.kill_gateway(0);
    cluster.write_file("b.jsonl", generate_lines("failover"));
    cluster.run_with_input("import -", "b.jsonl").assert_success();
    assert_eq!(cluster.search_ids("failover").len(), 1000);
}

#[test]
fn interrupted_batch_fails_over_and_its_first_attempt_cannot_apply_later() {
    let cluster = Cluster::start(1);
    for (keyword, has_exited, input) in
        [("surviving", false, "a.jsonl"), ("exited", true, "a.jsonl"), ("piped", false, "-")]
    {
        cluster.write_file("a.jsonl", generate_lines(keyword));
        let (proxy, options) = cluster.bind_proxy();
        let file = std::fs::File::open(cluster.get_path("a.jsonl")).unwrap();
        let mut import = cluster
            .build_command(&format!("import {input} {options}"))
            .stdin(file)
            .spawn()
            .unwrap();
        let (connection, first_attempt) = accept_import(&proxy);
        if has_exited {
            drop(proxy);
        } else {
            std::thread::spawn(move || proxy.incoming().for_each(drop));
        }
        drop(connection);
        assert!(import.wait().unwrap().success());
        assert_eq!(cluster.search_ids(keyword).len(), 1000);
        let delete = format!("delete --query {keyword} --expected-count 1000");
        cluster.run_command(&delete).assert_success();
        // Deletes in the tail would override a late publication.
        cluster.run_command("compact").assert_success();

        assert!(first_attempt.contains(keyword));
        let mut gateway = TcpStream::connect(cluster.get_gateway_address(0)).unwrap();
        gateway.write_all(first_attempt.as_bytes()).unwrap();
        assert_eq!(BufReader::new(gateway).lines().next().unwrap().unwrap(), "HTTP/1.1 200 OK");
        assert!(cluster.search_ids(keyword).is_empty());
    }
}

/// Serves the connections concurrently, because the import's body waits for a request for buckets.
fn accept_import(proxy: &TcpListener) -> (TcpStream, String) {
    let (sender, receiver) = std::sync::mpsc::channel();
    proxy.set_nonblocking(true).unwrap();
    let accept_connections = |_| {
        while let Ok((connection, _)) = proxy.accept() {
            let sender = sender.clone();
            std::thread::spawn(move || read_import(connection).map(|import| sender.send(import)));
        }
        receiver.recv_timeout(Duration::from_millis(10)).ok()
    };
    let import = (0..6000).find_map(accept_connections).expect("the proxy received no import");
    proxy.set_nonblocking(false).unwrap();
    import
}

/// Returns `connection` with its whole request, if that is a bulk import. Assigns all documents to
/// the first gateway, which is the proxy.
fn read_import(connection: TcpStream) -> Option<(TcpStream, String)> {
    let mut reader = BufReader::new(connection);
    let mut request = String::new();
    reader.read_line(&mut request).unwrap();
    if request.contains("/buckets") {
        reader.skip_until(b'}').unwrap();
        let body = json!({"buckets": vec![0; 1000]});
        write!(reader.get_mut(), "HTTP/1.0 200 OK\r\n\r\n{body}").unwrap();
        return None;
    } else if request.starts_with("GET /v1/identity") {
        write!(reader.get_mut(), "HTTP/1.0 200 OK\r\nSealdex-Log-Index: 0\r\n\r\n{{}}").unwrap();
        return None;
    } else if !request.starts_with("POST /v1/import") {
        return None;
    }
    assert!(!request.contains("atomic=true"), "{request}");
    while !request.ends_with("\r\n0\r\n\r\n") {
        assert_ne!(reader.read_line(&mut request).unwrap(), 0);
    }
    Some((reader.into_inner(), request))
}

#[test]
fn invalid_line_is_named_and_the_import_resumes() {
    let cluster = Cluster::start(2);
    let (head, tail) = (generate_lines("head").repeat(3), generate_lines("tail"));
    cluster.write_file("a.jsonl", format!("{head}\n{{\"id\": 7}}\n{tail}"));
    let output = cluster.run_command("import a.jsonl --batch-mib 1");
    output.assert_failure(&["a.jsonl: line 3002:", "--start-line "]);

    let start_line =
        output.stderr.split("--start-line ").nth(1).unwrap().split('.').next().unwrap();
    cluster.write_file("a.jsonl", format!("{head}\n{{\"id\": \"x\", \"text\": \"tail\"}}\n{tail}"));
    cluster.run_command(&format!("import a.jsonl --start-line {start_line}")).assert_success();
    assert_eq!(cluster.search_ids("tail").len(), 1001);
}

#[test]
fn error_reply_arrives_while_a_large_body_is_being_sent() {
    let cluster = Cluster::start(1);
    cluster.write_file("a.jsonl", "title\n".to_owned() + &generate_lines("any").repeat(60));
    cluster.run_command("import a.jsonl").assert_failure(&["line 1:"]);
    cluster.run_command("import a.jsonl --api-key wrong").assert_failure(&["SEALDEX_API_KEY"]);
    cluster.run_command("restore a.jsonl").assert_failure(&["backup"]);
}
