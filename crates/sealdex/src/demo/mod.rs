//! `sealdex demo`: a temporary cluster with sample documents.

mod case_files;

use std::io::IsTerminal;
use std::net::{Ipv4Addr, TcpListener};
use std::time::Instant;

use anyhow::Result;
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::{SearchBody, SearchResponse};

use self::case_files::generate_case_files;
use crate::client::GatewayClient;
use crate::local::{self, ClusterArguments, LocalCluster};

const EXAMPLE_QUERIES: [&str; 5] = [
    "client:acme year:2021 indemnity",
    "client:harbor \"force majeure\" arbitration delaware",
    "client:cobalt year:2018..2021 escrow|earnout",
    "type:lease termination -warranty",
    "confidentiality termination indemnity",
];

#[derive(clap::Args)]
pub struct DemoArguments {
    /// Number of case files to generate
    #[arg(long, value_name = "COUNT", default_value_t = 50_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    documents: u32,
    /// Port of the gateway. 0 picks a free port [default: 7700 if it is free]
    #[arg(long)]
    port: Option<u16>,
}

pub async fn run_demo(arguments: DemoArguments) -> Result<()> {
    let directory = tempfile::Builder::new().prefix("sealdex-demo-").tempdir()?;
    let is_default_port_free =
        || TcpListener::bind((Ipv4Addr::LOCALHOST, local::DEFAULT_PORT)).is_ok();
    let port = arguments.port.or_else(|| (!is_default_port_free()).then_some(0));
    let layout = ClusterArguments { port, ..Default::default() };
    let mut cluster = LocalCluster::start(directory.path(), &layout).await?;
    let shutdown = cluster.shutdown.clone();
    let result =
        shutdown.run_until_cancelled(run_examples(&mut cluster, arguments.documents)).await;
    result.unwrap_or(Ok(())).and(cluster.stop().await)
}

async fn run_examples(cluster: &mut LocalCluster, document_count: u32) -> Result<()> {
    let server_count = cluster.manifest.servers.len();
    println!("Starting {server_count} servers and a gateway. Only the gateway has the master key.");
    cluster.wait_until_ready().await?;
    let settings = local::read_connection_settings(&cluster.directory)?;
    let gateway = GatewayClient::new(&settings)?;
    import_case_files(&gateway, document_count).await?;
    run_searches(&gateway).await?;

    println!("\nWeb page: {}/#key={}", settings.urls[0], settings.api_key);
    if !std::io::stdin().is_terminal() {
        println!("Standard input is not a terminal, so the demo stops here.");
        return Ok(());
    }
    local::print_client_environment(cluster);
    println!("  sealdex search {}", EXAMPLE_QUERIES[0]);
    let minority = cluster.manifest.servers.iter().take((server_count - 1) / 2);
    let pids: Vec<_> = minority.map(|server| server.child.pid.to_string()).collect();
    println!(
        "Stop {} servers, and the answers stay the same:\n  kill {}",
        pids.len(),
        pids.join(" ")
    );
    println!("Ctrl-C stops the demo and deletes its data.");
    cluster.follow_inventory().await;
    Ok(())
}

async fn import_case_files(gateway: &GatewayClient, document_count: u32) -> Result<()> {
    let mut lines = Vec::new();
    for case_file in generate_case_files(document_count) {
        serde_json::to_writer(&mut lines, &case_file)?;
        lines.push(b'\n');
    }
    let start_time = Instant::now();
    let body = bytes::Bytes::from(lines);
    let attach_body = |request: RequestBuilder| request.body(body.clone());
    gateway.send_request(0, Method::POST, "/v1/import", attach_body, Response::bytes).await?;
    let seconds = start_time.elapsed().as_secs_f64();
    println!(
        "Encrypted, indexed and stored {document_count} generated case files in {seconds:.2} s."
    );
    Ok(())
}

async fn run_searches(gateway: &GatewayClient) -> Result<()> {
    println!("\n{:<52} {:>7} {:>9}  First ID", "Search", "Matches", "Time");
    for query in EXAMPLE_QUERIES {
        let body = SearchBody { query: Some(query.into()), ..SearchBody::default() };
        let start_time = Instant::now();
        let SearchResponse { ids, summary } =
            gateway.send_json(Method::POST, "/v1/search", &body).await?;
        let milliseconds = start_time.elapsed().as_secs_f64() * 1e3;
        let count = summary.count.unwrap_or_default();
        let first_id = ids.into_iter().min().unwrap_or_default();
        println!("{query:<52} {count:>7} {milliseconds:>6.1} ms  {first_id}");
    }
    Ok(())
}
