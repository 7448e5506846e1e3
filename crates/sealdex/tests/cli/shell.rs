//! Runs shell scripts with `sealdex` commands against a cluster.

use std::process::Command;

use serde_json::Value;

use crate::harness::{Cluster, CommandOutput, capture_output};

/// `write PATH WORD...` creates a file with a birth time of its own, as a word processor does.
/// `mail PATH WORD...` appends a message for each word to a mailbox.
const FUNCTIONS: &str = r#"
sealdex() { "$SEALDEX_BINARY" "$@"; }
write() { path=$1; shift; mkdir -p "$(dirname "$path")"; sleep 0.02; echo "$@" > new.tmp; mv new.tmp "$path"; }
mail() {
    path=$1; shift; sleep 0.02
    for word; do
        printf 'From a Tue Mar  4 10:00:00 2031\nFrom: a@a.example\nMessage-ID: <%s@a.example>\nSubject: Note\n\n%s\n\n' $word $word
    done >> "$path"
}
"#;

/// Starts a cluster of one server, in which a wall denies `team:hr` and `client:acme`.
pub fn start_with_wall() -> Cluster {
    let cluster = Cluster::start_with_options("--servers 1 --gateways 1");
    run_script(&cluster, "sealdex wall set w --deny team:hr --deny client:acme --person ann");
    cluster
}

/// Stops at the first command that fails.
pub fn try_script(cluster: &Cluster, script: &str) -> CommandOutput {
    let mut command = Command::new("sh");
    command.args(["-ec", &format!("{FUNCTIONS}\n{script}")]).env_clear();
    command.env("PATH", "/usr/bin:/bin").env("SEALDEX_BINARY", env!("CARGO_BIN_EXE_sealdex"));
    capture_output(command.env("HOME", cluster.get_path("")).current_dir(cluster.get_path("")))
}

#[track_caller]
pub fn run_script(cluster: &Cluster, script: &str) -> String {
    try_script(cluster, script).assert_success()
}

/// Returns the commands that `output` advises.
pub fn list_advised_commands(output: &CommandOutput) -> Vec<String> {
    let quoted = output.stderr.lines().flat_map(|line| line.split('`').skip(1).step_by(2));
    quoted.filter(|text| text.starts_with("sealdex ")).map(str::to_owned).collect()
}

/// Sends the request that `build_request` makes of a client and the gateway's URL, with `api_key` or
/// else the admin's key. Returns the status.
pub fn send_request(
    cluster: &Cluster,
    api_key: Option<&str>,
    build_request: impl FnOnce(&reqwest::Client, &str) -> reqwest::RequestBuilder,
) -> u16 {
    let admin_key = std::fs::read_to_string(cluster.manifest["api_key_file"].as_str().unwrap());
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let request = build_request(&client, &format!("http://{}", cluster.get_gateway_address(0)));
    let request = request.bearer_auth(api_key.unwrap_or(&admin_key.unwrap()).trim());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { request.send().await }).unwrap().status().as_u16()
}

pub fn post_json(cluster: &Cluster, api_key: Option<&str>, path: &str, body: &Value) -> u16 {
    send_request(cluster, api_key, |client, url| client.post(format!("{url}{path}")).json(body))
}

/// Uploads `content` as the file `id` with the form `fields`, without an entry.
pub fn upload_file(
    cluster: &Cluster,
    api_key: Option<&str>,
    (id, content): (&str, &str),
    fields: &[(&str, &str)],
) -> u16 {
    let format_part = |name: &str, value: &str| {
        format!("--part\r\nContent-Disposition: form-data; name={name}\r\n\r\n{value}\r\n")
    };
    let mut body: String =
        fields.iter().map(|(name, value)| format_part(&format!("{name:?}"), value)).collect();
    body += &(format_part(r#""file"; filename="file.txt""#, content) + "--part--\r\n");
    send_request(cluster, api_key, |client, url| {
        let request = client.put(format!("{url}/v1/documents/-?id={id}"));
        request.header("Content-Type", "multipart/form-data; boundary=part").body(body)
    })
}
