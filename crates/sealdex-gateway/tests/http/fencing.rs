//! Delays every changing route at each of its waits and commits, while a retry finishes and is then undone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::{Condvar, Mutex};
use reqwest::RequestBuilder;
use sealdex_gateway::{BackupStoreConfig, GatewayConfig};
use sealdex_protocol::command::{Command, MembershipCommand, Task};
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::job::{JobCommand, JobLifetime};
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_protocol::state::AUDIT_SETTING_PREFIX;
use sealdex_testkit::ResultEditor;
use sealdex_transport::ReservedPort;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::backup_jobs::finish_job;
use crate::harness::{
    Api, ExpectResponse, TestSystem, generate_bytes, start_single_server, wait_until,
};
use crate::provider::{sign_in, start_provider};

/// The operations, other than `GET`, that change nothing which a user can read.
const UNCHANGING_OPERATIONS: &[&str] = &[
    "accept_loss",
    "check_labels",
    "compact_cluster",
    "create_incremental_backup",
    "export_by_query",
    "find_directory_labels",
    "find_drives",
    "find_file_entries",
    "find_readable_documents",
    "get_import_buckets",
    "get_text",
    "list_file_entries",
    "list_new_matches",
    "report_terms",
    "search_documents",
    "search_many",
    "start_backup",
    "start_key_rotation",
    "start_verification",
    "verify_cluster",
];
/// The operations that nothing can undo, so that a late attempt finds nothing to change.
const IRREVERSIBLE_OPERATIONS: &[&str] = &["cancel_job", "finalize_upgrade"];
/// With the documents and the servers, these are the state that a late attempt must not change.
const LISTINGS: &[&str] = &[
    "holds",
    "api-keys",
    "groups",
    "walls",
    "sign-on",
    "directory-rules",
    "time-zone",
    "audit/retention",
];

/// A route, such as `GET /health`, and a body.
type Call = (String, Vec<u8>);

struct Scenario {
    operation: &'static str,
    request: Call,
    /// Reverts `request` as far as that is possible. It also runs first, and may fail then.
    undo: Vec<Call>,
    /// Runs once, between the first `undo` and `request`.
    preparation: Vec<Call>,
    sender: Sender,
    /// With this call that sets a provider, `undo` ends with a sign-in.
    sign_on: Option<Call>,
    /// The gateways' backup store, for a `request` that starts a background job.
    store: Option<TempDir>,
}

enum Sender {
    Admin,
    RestrictedKey,
    Person,
}

/// What a request waits for before its first commit, while its gateway is cut off from the servers.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Wait {
    /// The gateway does not know the credential yet.
    Authentication,
    /// The request follows a read on its connection, and the gateway has read both at once.
    PipelineInBuffer,
    /// The request is still in the socket while the read before it runs.
    PipelineInSocket,
    Barrier,
}

#[derive(Clone, Copy, PartialEq)]
enum RetryTiming {
    Immediate,
    /// The retry's gateway is cut off from the servers for its first [`DELAY`].
    Slow,
    /// The log forgets every command before the retry, and again before the first attempt continues.
    BeyondWindow,
}

const SMALL_WINDOW: u64 = 64;
/// Longer than any wait that a gateway may overlook.
const DELAY: Duration = Duration::from_millis(100);

fn encode_request(api: &Api, (route, body): &Call, headers: &str) -> Vec<u8> {
    let head = format!(
        "{route} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {}\r\n{headers}Content-Length: {}\r\n\r\n",
        api.key,
        body.len()
    );
    [head.as_bytes(), body].concat()
}

fn create_call(route: &str, body: Value) -> Call {
    (route.into(), if body.is_null() { Vec::new() } else { body.to_string().into() })
}

fn create_scenario(operation: &'static str, request: &Call, undo: &[&Call]) -> Scenario {
    let undo = undo.iter().map(|&call| call.clone()).collect();
    Scenario {
        operation,
        request: request.clone(),
        undo,
        preparation: Vec::new(),
        sender: Sender::Admin,
        sign_on: None,
        store: None,
    }
}

/// The members inherit a wall, so the release rewrites them. A late write would undo their deletion.
fn create_release_scenario() -> Scenario {
    let bodies = ["omega", "other"];
    let mailbox = bodies.map(|body| {
        format!("From ann@a.example Tue Mar  4 10:00:00 2031\nFrom: ann@a.example\nTo: bob@a.example\n\n{body}\n\n")
    });
    let content = base64::Engine::encode(&base64::prelude::BASE64_STANDARD, mailbox.concat());
    let members = [0, 1].map(|index| {
        json!({"parts": {"start": index, "end": index + 1}, "from": [], "to": [], "date": null})
    });
    let file = json!({"name": "a.mbox", "media_type": "application/mbox", "words": [],
        "extracted": {"text": bodies.join("\u{1e}"), "members": members}, "content_base64": content});
    let preparation = vec![
        create_call("PUT /v1/walls/w", json!({"deny": ["omega"], "people": ["p"]})),
        create_call("POST /v1/import", json!({"id": "a", "file": file})),
    ];
    let [release, delete] = ["POST /v1/documents/a/release", "DELETE /v1/documents/a"]
        .map(|route| create_call(route, Value::Null));
    Scenario { preparation, ..create_scenario("release_container", &release, &[&delete]) }
}

fn list_document_scenarios() -> Vec<Scenario> {
    let put = create_call("PUT /v1/documents/0", json!({"keywords": ["all"]}));
    let delete = create_call("DELETE /v1/documents/0", Value::Null);
    let patch = create_call("PATCH /v1/documents/0", json!({"add_keywords": ["new"]}));
    // Several batches of a change by query, and of a restricted import.
    let ids = || (0..2001).map(|number: u32| number.to_string());
    let create_batch = |create_operation: fn(String) -> Value| {
        create_call(
            "POST /v1/batch",
            json!({"operations": Vec::from_iter(ids().map(create_operation))}),
        )
    };
    let put_all = create_batch(|id| json!({"op": "put", "id": id, "keywords": ["all"]}));
    let delete_all = create_batch(|id| json!({"op": "delete", "id": id}));
    let lines =
        String::from_iter(ids().map(|id| format!("{}\n", json!({"id": id, "keywords": ["all"]}))));
    let import = ("POST /v1/import".to_owned(), lines.into_bytes());
    let atomic_import = ("POST /v1/import?atomic=true".to_owned(), import.1.clone());
    // An import first seals the tail, which would otherwise override a late publication.
    let seal = create_call("POST /v1/import", Value::Null);
    let relabel =
        create_call("POST /v1/update-by-query", json!({"query": "all", "add_keywords": ["new"]}));
    let delete_matches =
        create_call("POST /v1/delete-by-query", json!({"query": "all", "expected_count": 2001}));
    let file =
        json!({"id": "0", "source": "host:/0", "file_name": "0", "content_base64": "bGVhc2U="});
    let add_file = create_call("POST /v1/file-entries/add", json!({"files": [file]}));
    // A cluster's first request for entries writes those of earlier documents, without its key.
    let list_entries = create_call("POST /v1/file-entries/list", json!({"prefix": [], "limit": 1}));
    vec![
        create_release_scenario(),
        Scenario {
            preparation: vec![list_entries],
            ..create_scenario("add_text_files", &add_file, &[&delete])
        },
        create_scenario("put_document", &put, &[&delete]),
        create_scenario("delete_document", &delete, &[&put]),
        create_scenario("patch_document", &patch, &[&put]),
        create_scenario("apply_batch", &put_all, &[&delete_all, &seal]),
        create_scenario("update_by_query", &relabel, &[&put_all]),
        create_scenario("delete_by_query", &delete_matches, &[&put_all]),
        create_scenario("import_documents", &import, &[&delete_all, &seal]),
        create_scenario("import_documents", &atomic_import, &[&delete_all]),
        Scenario {
            sender: Sender::RestrictedKey,
            ..create_scenario("import_documents", &import, &[&delete_all])
        },
    ]
}

async fn list_administration_scenarios(unused_port: &ReservedPort) -> Vec<Scenario> {
    let provider = start_provider().await;
    let put_provider = create_call("PUT /v1/sign-on", provider.clone());
    let node = json!({"number": 2, "address": unused_port.address.to_string(), "zone": "a"});
    let (system, store) = (TestSystem::start(1).await, TempDir::new().unwrap());
    let source = system.start_gateway_with(add_store(system.build_config("gateway"), &store)).await;
    let rule = json!({"directory": "host:/drive/", "keywords": ["a:b"]});
    let stored = source.request("POST /v1/directory-rules").json(&rule).expect_json().await;
    let rule_path = format!("directory-rules/{}", stored["id"].as_str().unwrap());
    let mut scenarios = Vec::new();
    let mut removals = Vec::new();
    for (operations, route, body, entry_path) in [
        (
            ["create_hold", "release_hold"],
            "POST /v1/holds",
            json!({"name": "h", "query": "all"}),
            "holds/h",
        ),
        (
            ["create_api_key", "revoke_api_key"],
            "POST /v1/api-keys",
            json!({"name": "k", "scope": "read"}),
            "api-keys/k",
        ),
        (
            ["put_group", "remove_group"],
            "PUT /v1/groups/g",
            json!({"scope": "read", "all_documents": true}),
            "groups/g",
        ),
        (
            ["put_wall", "remove_wall"],
            "PUT /v1/walls/w",
            json!({"deny": ["a:b"], "people": ["p"]}),
            "walls/w",
        ),
        (["put_sign_on", "remove_sign_on"], "PUT /v1/sign-on", provider, "sign-on"),
        (
            ["create_directory_rule", "remove_directory_rule"],
            "POST /v1/directory-rules",
            rule,
            &rule_path,
        ),
        (["add_node", "remove_node"], "POST /v1/nodes", node, "nodes/2"),
    ] {
        let add = create_call(route, body);
        let remove = create_call(&format!("DELETE /v1/{entry_path}"), Value::Null);
        scenarios.push(create_scenario(operations[0], &add, &[&remove]));
        scenarios.push(create_scenario(operations[1], &remove, &[&add]));
        if operations[0] != "add_node" {
            build_request(&source, &add).expect_json().await;
            removals.push(remove);
        }
    }
    source.put_document("0", json!({"keywords": ["all"]})).await;
    let restore =
        ("POST /v1/restore".into(), source.request("GET /v1/backup").expect_bytes().await);
    let stored_backup = json!({"store": "nas", "name": "full"});
    finish_job(&source, "backup", stored_backup.clone()).await;
    let restore_job = create_call("POST /v1/restore-jobs", stored_backup);
    removals.extend(
        ["DELETE /v1/documents/0", "POST /v1/import"].map(|route| create_call(route, Value::Null)),
    );
    let [zone_a, zone_b] =
        ["a", "b"].map(|zone| create_call("PUT /v1/nodes/1/zone", json!({"zone": zone})));
    let [tokyo, berlin] = ["Asia/Tokyo", "Europe/Berlin"]
        .map(|name| create_call("PUT /v1/time-zone", json!({"time_zone": name})));
    let [short_retention, long_retention] =
        [30, 3650].map(|days| create_call("PUT /v1/audit/retention", json!({"days": days})));
    let revoke = create_call(&format!("DELETE /v1/gateways/{:032}?unlisted=true", 7), Value::Null);
    let [first_drive, second_drive] = [1, 2].map(|count| {
        create_call("POST /v1/drives", json!({"name": "host:/", "sync_count": count}))
    });
    let (path, content) = ([1], "0".repeat(32));
    let [skip_file, remove_entry] = [
        json!({"op": "skip", "path": path, "content": content, "label_hashes": [], "state": {}}),
        json!({"op": "remove", "key": {"path": path, "content": content, "id_hash": 0}}),
    ]
    .map(|operation| {
        create_call("POST /v1/file-entries/commit", json!({"operations": [operation]}))
    });
    let save = create_call("PUT /v1/saved-searches/s", json!({"query": "all", "max_matches": 5}));
    let remove_search = create_call("DELETE /v1/saved-searches/s", Value::Null);
    // An empty receipt makes the document of the preparation new, until the search is saved anew.
    let mark_seen = create_call("POST /v1/saved-searches/s/seen", json!({"receipt": ""}));
    scenarios.extend([
        create_scenario("save_search", &save, &[&remove_search]),
        create_scenario("remove_saved_search", &remove_search, &[&save]),
        Scenario {
            preparation: vec![create_call("PUT /v1/documents/0", json!({"keywords": ["all"]}))],
            ..create_scenario("mark_matches_seen", &mark_seen, &[&remove_search, &save])
        },
        create_scenario("put_drive", &first_drive, &[&second_drive]),
        create_scenario("commit_file_entries", &skip_file, &[&remove_entry]),
        create_scenario("restore_backup", &restore, &Vec::from_iter(&removals)),
        Scenario {
            store: Some(store),
            ..create_scenario("start_restore", &restore_job, &Vec::from_iter(&removals))
        },
        create_scenario("set_node_zone", &zone_a, &[&zone_b]),
        create_scenario("put_time_zone", &tokyo, &[&berlin]),
        create_scenario("put_audit_retention", &short_retention, &[&long_retention]),
        create_scenario("revoke_gateway", &revoke, &[]),
    ]);
    for (operation, route, sender) in [
        ("sign_out", "POST /v1/sign-out", Sender::Person),
        ("sign_out_person", "POST /v1/people/ann/sign-out", Sender::Admin),
    ] {
        let scenario = create_scenario(operation, &create_call(route, Value::Null), &[]);
        scenarios.push(Scenario { sender, sign_on: Some(put_provider.clone()), ..scenario });
    }
    scenarios
}

fn build_request(api: &Api, (route, body): &Call) -> RequestBuilder {
    api.request(route).body(body.clone())
}

/// Blocks one proposal in the leader: at point `2 * n` before the `n`-th commit, and at the next
/// point before its reply.
#[derive(Default)]
struct Breakpoint {
    point: usize,
    state: Mutex<BreakpointState>,
    resumed: Condvar,
}

#[derive(Default)]
struct BreakpointState {
    /// The author and the ID of each commit. A gateway may send one several times.
    commits: Vec<(u64, RequestId)>,
    /// The index in `commits` of the creation of a background job. Its workers make the later ones.
    last_own_commit: Option<usize>,
    is_reached: bool,
    is_resumed: bool,
    /// The commands that changed what a user can read, by their indexes.
    changes: BTreeMap<u64, Arc<Command>>,
    /// The indexes at which sessions of seals were opened, which are their IDs.
    seal_sessions: BTreeSet<u64>,
}

impl Breakpoint {
    fn intercept_request(self: Arc<Self>, request: &Request) -> ResultEditor {
        use MembershipCommand::{PinServerKeys, RegisterGateway};
        // This keeps the removal of a voter pending, so that it can be cancelled.
        if matches!(request, Request::ReportCheckedObjects { .. }) {
            return Box::new(|result| *result = Err(ServerError::Overloaded));
        }
        let Request::Propose(proposal) = request else { return Box::new(|_| ()) };
        let is_change = match &*proposal.command {
            Command::RenewSession(_)
            | Command::Checkpoint(_)
            | Command::VerifyLayout(_)
            | Command::Membership(RegisterGateway { .. } | PinServerKeys(_)) => {
                return Box::new(|_| ());
            }
            Command::OpenSession(Task::Seal | Task::HedgeSeal(_)) => {
                return Box::new(move |result| {
                    if let Ok(Response::Committed { index, .. }) = result {
                        self.state.lock().seal_sessions.insert(*index);
                    }
                });
            }
            Command::PutSetting { name, .. } if name.starts_with(AUDIT_SETTING_PREFIX) => {
                return Box::new(|_| ());
            }
            Command::OpenSession(_)
            | Command::Noop
            | Command::CloseSession(_)
            | Command::FixScan(_)
            | Command::BeginImportPublication(_) => false,
            _ => true,
        };
        let mut state = self.state.lock();
        let commit = (proposal.get_authenticator().unwrap().author, proposal.request_id);
        if !state.commits.contains(&commit) {
            state.commits.push(commit);
        }
        let number = state.commits.iter().position(|other| *other == commit).unwrap();
        if matches!(&*proposal.command, Command::Job(JobCommand::Create { definition, .. })
            if definition.lifetime == JobLifetime::Background)
        {
            state.last_own_commit.get_or_insert(number);
        }
        let points = state
            .last_own_commit
            .is_none_or(|last| number <= last)
            .then_some([2 * number, 2 * number + 1]);
        drop(state);
        let command = proposal.command.clone();
        points.inspect(|&[before, _]| self.pass_point(before));
        Box::new(move |result| {
            if let (true, Ok(Response::Committed { index, .. })) = (is_change, result) {
                self.state.lock().changes.insert(*index, command);
            }
            points.inspect(|&[_, after]| self.pass_point(after));
        })
    }

    fn pass_point(&self, point: usize) {
        if point == self.point {
            tokio::task::block_in_place(|| {
                let mut state = self.state.lock();
                state.is_reached = true;
                self.resumed.wait_while(&mut state, |state| !state.is_resumed);
            });
        }
    }
}

/// Resumes the proposal when it is dropped, so that a failed test can stop its server.
struct Pause(Arc<Breakpoint>);

impl Pause {
    fn start(system: &TestSystem, point: usize) -> Self {
        let breakpoint = Arc::new(Breakpoint { point, ..Breakpoint::default() });
        let pause = Self(breakpoint.clone());
        system.cluster.set_interceptor(
            0,
            Some(Arc::new(move |request| breakpoint.clone().intercept_request(request))),
        );
        pause
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.state.lock().is_resumed = true;
        self.0.resumed.notify_all();
    }
}

fn build_config(system: &TestSystem, gateway_name: &str) -> GatewayConfig {
    let mut config = system.build_config(gateway_name);
    config.client.indexer.enabled = false;
    config
}

fn add_store(mut config: GatewayConfig, store: &TempDir) -> GatewayConfig {
    std::fs::write(store.path().join(sealdex_gateway::STORE_MARKER_NAME), "").unwrap();
    config.backup_stores.insert("nas".into(), BackupStoreConfig::Directory(store.path().into()));
    config
}

async fn read_state(api: &Api, person: &Api) -> (BTreeMap<String, Value>, Vec<Value>) {
    let status = api.request("GET /v1/status").expect_json().await;
    let servers = status["servers"].as_array().unwrap().iter();
    let mut listings =
        Vec::from_iter(servers.map(|server| json!([server["number"], server["zone"]])));
    for (api, name) in LISTINGS.iter().map(|name| (api, *name)).chain([(person, "identity")]) {
        listings.push(
            api.request(&format!("GET /v1/{name}")).send().await.unwrap().json().await.unwrap(),
        );
    }
    listings.push(api.request("GET /v1/drives").expect_json().await);
    let new_matches = api.request("POST /v1/saved-searches/s/new-matches").json(&json!({}));
    listings.push(new_matches.send().await.unwrap().json().await.unwrap());
    let all_entries = json!({"prefix": [], "limit": 10});
    listings.push(api.request("POST /v1/file-entries/list").json(&all_entries).expect_json().await);
    (api.export_documents().await, listings)
}

impl Scenario {
    fn build_config(&self, system: &TestSystem, gateway_name: &str) -> GatewayConfig {
        self.store.iter().fold(build_config(system, gateway_name), add_store)
    }

    /// Waits for the end of every background job that an attempt has started.
    async fn wait_for_jobs(&self, admin: &Api) {
        if self.store.is_some() {
            wait_until(async || {
                let jobs = admin.request("GET /v1/jobs").expect_json().await["jobs"].take();
                jobs.as_array().unwrap().iter().all(|job| job["status"] != "running")
            })
            .await;
        }
    }

    /// Returns the person who then signed in, or else `api`.
    async fn undo_request(&self, api: &Api, may_fail: bool) -> Api {
        for call in &self.undo {
            let request = build_request(api, call).header("idempotency-key", rand::random::<u64>());
            let response = request.send().await.unwrap();
            let (status, text) = (response.status(), response.text().await.unwrap());
            let is_expected = match self.operation {
                // The number of a removed server is never admitted again.
                "remove_node" => status == 400 && text.contains("counts as removed"),
                _ => status == 200,
            };
            assert!(may_fail || is_expected, "{}: {text}", call.0);
        }
        if self.sign_on.is_some() { sign_in(api).await } else { api.clone() }
    }

    /// Prepares the state for the request, and returns its sender.
    async fn create_sender(&self, admin: &Api) -> Api {
        if let Some(call) = &self.sign_on {
            build_request(admin, call).expect_json().await;
        }
        let person = self.undo_request(admin, true).await;
        for call in &self.preparation {
            build_request(admin, call).expect_json().await;
        }
        match self.sender {
            Sender::Admin => admin.clone(),
            Sender::RestrictedKey => {
                admin.create_key(json!({"name": "r", "scope": "write", "deny": ["a:b"]})).await
            }
            Sender::Person => person,
        }
    }

    async fn check_wait(&self, wait: Wait, key: Option<&str>) {
        let case = format!("{} at {wait:?} with the key {key:?}", self.request.0);
        let system = TestSystem::start(1).await;
        let config = self.build_config(&system, "delayed");
        let identity = config.client.tls.clone();
        let delayed = system.start_gateway_with(config).await;
        let mut admin = system.start_gateway_with(self.build_config(&system, "other")).await;
        if wait == Wait::Authentication {
            system.cluster.set_refused_gateway(Some(&identity));
        }
        let mut sender = self.create_sender(&admin).await;
        if wait != Wait::Authentication {
            delayed.request("GET /v1/holds").expect_json().await;
            system.cluster.set_refused_gateway(Some(&identity));
        } else if matches!(self.sender, Sender::Admin) {
            sender = admin.create_key(json!({"name": "new", "scope": "admin"})).await;
            // Only the key that has saved a search can read or remove it.
            if self.request.0.contains("/saved-searches/") {
                admin = self.undo_request(&sender, true).await;
            }
        }

        let key_header = key.map_or(String::new(), |key| format!("Idempotency-Key: {key}\r\n"));
        let request =
            encode_request(&sender, &self.request, &(key_header + "Connection: close\r\n"));
        let read = encode_request(&admin, &create_call("GET /v1/documents/x", Value::Null), "");
        let writes = match wait {
            Wait::PipelineInBuffer => vec![[read, request].concat()],
            Wait::PipelineInSocket => vec![read, request],
            Wait::Authentication | Wait::Barrier => vec![request],
        };
        let mut connection = TcpStream::connect(delayed.address).await.unwrap();
        for bytes in writes {
            connection.write_all(&bytes).await.unwrap();
            tokio::time::sleep(DELAY).await;
        }
        let retry = build_request(&sender, &self.request);
        key.iter()
            .fold(retry, |retry, key| retry.header("idempotency-key", *key))
            .expect_json()
            .await;
        self.wait_for_jobs(&admin).await;
        let person = self.undo_request(&admin, false).await;
        let expected = read_state(&admin, &person).await;

        system.cluster.set_refused_gateway(None);
        let mut responses = String::new();
        connection.read_to_string(&mut responses).await.unwrap();
        assert!(!responses.contains("HTTP/1.1 500"), "{case}: {responses}");
        self.wait_for_jobs(&admin).await;
        assert!(read_state(&admin, &person).await == expected, "{case} applied after its retry");
    }

    /// Returns `false` if the request ends before it reaches `point`.
    async fn check_pause(&self, point: usize, key: Option<&str>, timing: RetryTiming) -> bool {
        let case = format!("{} at point {point} with the key {key:?}", self.request.0);
        let system = TestSystem::start(1).await;
        let mut config = self.build_config(&system, "other");
        let is_window_small = timing == RetryTiming::BeyondWindow;
        config.client.indexer.deduplication_window = is_window_small.then_some(SMALL_WINDOW);
        let identity = config.client.tls.clone();
        let admin = system.start_gateway_with(config).await;
        let overflow_window = async || {
            let delete = async |number| {
                let request = admin.request(&format!("DELETE /v1/documents/absent{number}"));
                request.header("idempotency-key", rand::random::<u64>()).expect_json().await;
            };
            futures::stream::iter(0..SMALL_WINDOW).for_each_concurrent(4, delete).await;
        };
        let other = self.create_sender(&admin).await;
        // If it ran earlier, its expander could compete for the container of the preparation.
        let paused = system.start_gateway_with(self.build_config(&system, "paused")).await;
        let paused = paused.with_key(&other.key);
        let is_release = self.operation == "release_container";
        let build_attempt = |api, call| {
            key.iter().fold(build_request(api, call), |request, key| {
                request.header("idempotency-key", *key)
            })
        };

        let pause = Pause::start(&system, point);
        let breakpoint = pause.0.clone();
        let first_attempt = tokio::spawn(build_attempt(&paused, &self.request).send());
        wait_until(async || first_attempt.is_finished() || breakpoint.state.lock().is_reached)
            .await;
        if first_attempt.is_finished() {
            assert_eq!(first_attempt.await.unwrap().unwrap().status(), 200, "{case}");
            assert!(point >= 2, "{case} committed nothing");
            assert!(!is_release || point >= 6, "{case} did not rewrite the members");
            return false;
        }

        if is_window_small {
            overflow_window().await;
        }
        let mut retry = self.request.clone();
        if self.operation == "delete_by_query" && key.is_none() {
            let remaining_count = admin.search_ids("all").await.len();
            retry =
                create_call(&retry.0, json!({"query": "all", "expected_count": remaining_count}));
        }
        let send_retry = async || {
            let response = build_attempt(&other, &retry).send().await.unwrap();
            (response.status().as_u16(), response.text().await.unwrap())
        };
        let delay_retry = async {
            if timing == RetryTiming::Slow {
                system.cluster.set_refused_gateway(Some(&identity));
                tokio::time::sleep(DELAY).await;
                system.cluster.set_refused_gateway(None);
            }
        };
        let ((), (mut status, mut text)) = tokio::join!(delay_retry, send_retry());
        // Without a key, a slow retry cannot tell that the applied attempt was the earlier one. A
        // restore notices that after its first steps, so it cannot promise that it applied nothing.
        let is_refused_restore = self.operation == "restore_backup"
            && status == 504
            && text.contains("another request may have written the same data");
        if key.is_none() && !point.is_multiple_of(2) && (status == 503 || is_refused_restore) {
            (status, text) = send_retry().await;
        }
        // Without a key, a name that the first attempt has taken or removed is an error. No retry can
        // authenticate with a revoked token.
        let is_repeatable = key.is_some() && self.operation != "sign_out";
        let must_succeed = is_repeatable || point.is_multiple_of(2);
        let statuses: &[u16] = match self.operation {
            _ if must_succeed => &[200],
            "add_text_files" => &[200, 412],
            _ => &[200, 400, 401, 404, 409],
        };
        assert!(statuses.contains(&status), "the retry of {case} got {status}: {text}");
        self.wait_for_jobs(&admin).await;
        let person = self.undo_request(&admin, false).await;
        if is_window_small {
            overflow_window().await;
        }
        let expected = read_state(&admin, &person).await;
        let expected_index = breakpoint.state.lock().changes.keys().copied().max().unwrap_or(0);

        drop(pause);
        let status = first_attempt.await.unwrap().unwrap().status();
        assert_ne!(status, 500, "{case}");
        self.wait_for_jobs(&admin).await;
        assert!(read_state(&admin, &person).await == expected, "{case} applied after its retry");
        let mut late_changes = breakpoint.state.lock().changes.split_off(&(expected_index + 1));
        // An attempt whose replica lacks the end of its job may still seal. That only moves
        // acknowledged updates from the tail into runs, as any gateway may at any time.
        let seal_sessions = breakpoint.state.lock().seal_sessions.clone();
        late_changes.retain(|_, command| {
            !matches!(&**command, Command::Publish(publication)
                if seal_sessions.contains(&publication.session.0))
        });
        // After its first commit, a release applies the container's pending change, as any gateway
        // may, and so without the key. Readers refuse such a batch if it read before the deletion.
        late_changes.retain(|_, command| {
            let has_early_read = matches!(&**command, Command::Update(update)
                if update.read_index.is_some_and(|index| index < expected_index));
            !(is_release && point >= 2 && has_early_read)
        });
        assert!(
            key.is_none() || late_changes.is_empty(),
            "{case} committed {late_changes:?} after its retry"
        );
        true
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_route_applies_after_its_retry() {
    let unused_port = ReservedPort::reserve_any().unwrap();
    let mut scenarios = list_administration_scenarios(&unused_port).await;
    scenarios.extend(list_document_scenarios());

    // A unit test checks that the description has the whole route table.
    let (_system, api) = start_single_server().await;
    let description = api.request("GET /openapi.json").expect_json().await;
    let paths = description["paths"].as_object().unwrap().values();
    let operations = paths.flat_map(|methods| methods.as_object().unwrap());
    let changing = operations
        .filter(|(method, _)| *method != "get")
        .map(|(_, operation)| operation["operationId"].as_str().unwrap())
        .filter(|operation| !UNCHANGING_OPERATIONS.contains(operation))
        .filter(|operation| !IRREVERSIBLE_OPERATIONS.contains(operation));
    let covered = BTreeSet::from_iter(scenarios.iter().map(|scenario| scenario.operation));
    assert_eq!(covered, changing.collect(), "each changing route needs a `Scenario`");

    let cases = scenarios.iter().flat_map(|scenario| [(scenario, Some("key")), (scenario, None)]);
    let check_all_points = async |(scenario, key): (&Scenario, _)| {
        let mut point = 0;
        while scenario.check_pause(point, key, RetryTiming::Immediate).await {
            point += 1;
        }
    };
    futures::stream::iter(cases).for_each_concurrent(4, check_all_points).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn job_is_resumed_from_every_commit_after_the_log_has_forgotten_it() {
    let unused_port = ReservedPort::reserve_any().unwrap();
    let mut scenarios = list_administration_scenarios(&unused_port).await;
    scenarios.extend(list_document_scenarios());
    let jobs = ["import_documents", "restore_backup", "update_by_query", "delete_by_query"];
    scenarios.retain(|scenario| {
        jobs.contains(&scenario.operation) && !scenario.request.0.contains("atomic")
    });
    let check_all_points = async |scenario: &Scenario| {
        let mut point = 0;
        while scenario.check_pause(point, Some("key"), RetryTiming::BeyondWindow).await {
            point += 1;
        }
    };
    futures::stream::iter(&scenarios).for_each_concurrent(4, check_all_points).await;
}

/// A loaded machine can cause these schedules in [`no_route_applies_after_its_retry`].
#[tokio::test(flavor = "multi_thread")]
async fn restore_does_not_apply_after_a_slow_retry_without_a_key() {
    let unused_port = ReservedPort::reserve_any().unwrap();
    let scenarios = list_administration_scenarios(&unused_port).await;
    let restore = scenarios.iter().find(|scenario| scenario.operation == "restore_backup").unwrap();
    let mut point = 1;
    while restore.check_pause(point, None, RetryTiming::Slow).await {
        point += 2;
    }
}

/// [`no_route_applies_after_its_retry`] checks that the scenarios cover the route table.
#[tokio::test(flavor = "multi_thread")]
async fn no_route_applies_after_a_wait_during_which_its_retry_finished() {
    let unused_port = ReservedPort::reserve_any().unwrap();
    let mut scenarios = list_administration_scenarios(&unused_port).await;
    scenarios.extend(list_document_scenarios());
    let waits = [
        (Wait::Authentication, Some("key")),
        (Wait::Authentication, None),
        (Wait::PipelineInBuffer, None),
        (Wait::PipelineInSocket, None),
        (Wait::Barrier, None),
    ];
    let cases =
        scenarios.iter().flat_map(|scenario| waits.map(|(wait, key)| (scenario, wait, key)));
    let check_wait =
        async |(scenario, wait, key): (&Scenario, _, _)| scenario.check_wait(wait, key).await;
    futures::stream::iter(cases).for_each_concurrent(6, check_wait).await;
}

/// The scenario of `remove_node` removes a learner, which is final. A voter's removal can be undone.
#[tokio::test(flavor = "multi_thread")]
async fn late_removal_does_not_undo_the_cancellation_of_its_retry() {
    for key in [Some("key"), None] {
        let mut system = TestSystem::start(1).await;
        let paused = system.start_gateway_with(build_config(&system, "paused")).await;
        let other = system.start_gateway_with(build_config(&system, "other")).await;
        let node = json!({"number": 2, "address": system.cluster.add_server().await.address});
        let get_state = async || {
            other.request("GET /v1/status").expect_json().await["servers"][1]["state"].take()
        };
        other.request("POST /v1/nodes").json(&node).expect_json().await;
        wait_until(async || get_state().await == "active").await;
        other.upload_file("a.bin", &generate_bytes(200_000), "all").expect_json().await;
        let build_removal = |api: &Api| {
            let request = api.request("DELETE /v1/nodes/2");
            key.iter().fold(request, |request, key| request.header("idempotency-key", *key))
        };

        let pause = Pause::start(&system, 0);
        let first_attempt = tokio::spawn(build_removal(&paused).send());
        wait_until(async || pause.0.state.lock().is_reached).await;
        build_removal(&other).expect_json().await;
        assert_eq!(get_state().await, "leaving");
        other.request("POST /v1/nodes").json(&node).expect_json().await;
        assert_eq!(get_state().await, "active");
        drop(pause);
        assert_ne!(first_attempt.await.unwrap().unwrap().status(), 500);
        assert_eq!(get_state().await, "active", "with the key {key:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_backup_has_the_walls_of_its_documents() {
    let (system, paused) = start_single_server().await;
    let other = system.start_gateway("other").await;
    let pause = Pause::start(&system, 0);
    let backup = tokio::spawn(paused.request("GET /v1/backup").expect_bytes());
    wait_until(async || pause.0.state.lock().is_reached).await;
    let wall = json!({"deny": ["a:b"], "people": ["p"]});
    other.request("PUT /v1/walls/w").json(&wall).expect_json().await;
    other.put_document("d", json!({"keywords": ["a:b"]})).await;
    drop(pause);

    let (_copy_system, copy) = start_single_server().await;
    copy.request("POST /v1/restore").body(backup.await.unwrap()).expect_json().await;
    assert_eq!(copy.search_ids("a:b").await, ["d"]);
    assert_eq!(copy.request("GET /v1/walls").expect_json().await["walls"][0]["name"], "w");
}
