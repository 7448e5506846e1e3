//! The Kubernetes manifests of `sealdex init --kubernetes`.
//!
//! - Each process has its own StatefulSet and Secret, so a node receives only the bundles of its pods.
//! - A server must delete `founder` durably before it votes, and a Secret is read-only. So a server's
//!   bundle is its volume, with `server.json` mounted into it, and a Job writes `founder` there once.
//! - The Jobs and the Secrets are in a file that is deleted after use. Applying the other file again
//!   can then neither found a second cluster on empty volumes nor bring back a replaced key.
//! - Pods are replaced only when they are deleted. No probe shows that a server has caught up, and
//!   Kubernetes would update all StatefulSets at once.
//! - There is no liveness probe. `/health` fails on every gateway while the servers lack a majority,
//!   and restarts would interrupt the recovery.

use std::path::Path;

use anyhow::{Result, ensure};
use sealdex_process::files::{read_text_file, remove_file_if_present, write_private_file};
use sealdex_protocol::zone::Zone;
use serde_json::{Map, Value, json};
use zeroize::Zeroizing;

use super::bundle::{FOUNDER_FILE, SERVER_SETTINGS_FILE};
use super::key_file::PASSPHRASE_FILE_VARIABLE;
use super::{Address, get_gateway_bundle, get_server_bundle, quote_path};

const FIRST_START_FILE: &str = "kubernetes-first-start.json";
const CLUSTER_FILE: &str = "kubernetes.json";
/// The headless Service that gives each pod its DNS name.
const POD_SERVICE: &str = "pods";
/// The Service of the ready gateways.
const GATEWAY_SERVICE: &str = "gateway";
const PASSPHRASE_SECRET: &str = "passphrase";
const COMPONENT_LABEL: &str = "app.kubernetes.io/component";
/// Keeps the master key off the servers' nodes.
const NODE_ROLE_LABEL: &str = "sealdex/role";
/// The user of both images.
const USER_ID: u32 = 10001;
/// A gateway's memory budget follows this limit.
const GATEWAY_MEMORY: &str = "16Gi";
const MAX_LABEL_BYTES: usize = 63;

#[derive(clap::Args)]
#[command(next_help_heading = "Kubernetes")]
pub struct KubernetesArguments {
    /// Also write Kubernetes manifests for this new namespace, whose pods' names are the addresses
    #[arg(long, value_name = "NAMESPACE", value_parser = parse_namespace)]
    #[arg(conflicts_with_all = ["servers", "gateways"], requires_all = ["server_image", "gateway_image"])]
    kubernetes: Option<String>,
    /// The target `server` of deploy/Containerfile, in your registry
    #[arg(long, value_name = "IMAGE", requires = "kubernetes")]
    server_image: Option<String>,
    /// The target `gateway` of deploy/Containerfile, in your registry
    #[arg(long, value_name = "IMAGE", requires = "kubernetes")]
    gateway_image: Option<String>,
    /// The number of servers
    #[arg(long, value_name = "COUNT", default_value_t = 3, conflicts_with = "servers")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    server_count: u16,
    /// The number of gateways
    #[arg(long, value_name = "COUNT", default_value_t = 2, conflicts_with = "servers")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    gateway_count: u16,
    /// The size of each process's persistent volume
    #[arg(long, value_name = "GIB", default_value_t = 100, conflicts_with = "servers")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    volume_gib: u32,
    /// The class of those volumes [default: that of the Kubernetes cluster]
    #[arg(long, value_name = "NAME", requires = "kubernetes")]
    storage_class: Option<String>,
}

fn parse_namespace(name: &str) -> Result<String> {
    ensure!(
        is_label_value(name) && !name.contains(['.', '_']) && name == name.to_ascii_lowercase(),
        "expected up to {MAX_LABEL_BYTES} lower-case letters, digits and inner hyphens"
    );
    Ok(name.into())
}

fn is_label_value(text: &str) -> bool {
    let is_alphanumeric = |character: char| character.is_ascii_alphanumeric();
    text.len() <= MAX_LABEL_BYTES
        && text.starts_with(is_alphanumeric)
        && text.ends_with(is_alphanumeric)
        && text.chars().all(|character| is_alphanumeric(character) || "-._".contains(character))
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Server,
    Gateway,
}

impl Role {
    fn get_name(self) -> &'static str {
        if self == Self::Server { "server" } else { "gateway" }
    }

    fn get_port(self) -> u16 {
        if self == Self::Server { 7800 } else { 7700 }
    }
}

struct Process {
    role: Role,
    number: u16,
    zone: Option<Zone>,
}

impl Process {
    /// Returns the name of its StatefulSet and of its Secret.
    fn format_name(&self) -> String {
        format!("{}-{}", self.role.get_name(), self.number)
    }
}

/// The processes of one cluster in one namespace.
pub struct Manifests {
    namespace: String,
    arguments: KubernetesArguments,
    processes: Vec<Process>,
}

impl Manifests {
    /// Returns `None` without `--kubernetes`.
    pub fn new(
        mut arguments: KubernetesArguments,
        server_zones: &[Zone],
        gateway_zones: &[Zone],
    ) -> Result<Option<Self>> {
        let Some(namespace) = arguments.kubernetes.take() else { return Ok(None) };
        for zone in server_zones.iter().chain(gateway_zones) {
            ensure!(
                is_label_value(&zone.to_string()),
                "zone {zone} is not a valid label of a node"
            );
        }
        let roles = [
            (Role::Server, arguments.server_count, server_zones),
            (Role::Gateway, arguments.gateway_count, gateway_zones),
        ];
        let processes = roles.into_iter().flat_map(|(role, count, zones)| {
            let mut zones = zones.iter().cloned();
            (1..=count).map(move |number| Process { role, number, zone: zones.next() })
        });
        Ok(Some(Self { namespace, arguments, processes: processes.collect() }))
    }

    /// Returns the addresses of the servers, and those of the gateways.
    pub fn list_addresses(&self) -> [Vec<Address>; 2] {
        [Role::Server, Role::Gateway].map(|role| {
            let processes = self.processes.iter().filter(|process| process.role == role);
            let build_address = |process: &Process| Address {
                host: format!("{}-0.{POD_SERVICE}.{}.svc", process.format_name(), self.namespace),
                port: role.get_port(),
            };
            processes.map(build_address).collect()
        })
    }

    /// Returns the name that leads to any ready gateway.
    pub fn format_shared_host(&self) -> String {
        format!("{GATEWAY_SERVICE}.{}.svc", self.namespace)
    }

    /// Writes both files into the deployment `directory`, which has the bundles.
    pub fn write_files(&self, directory: &Path, needs_passphrase: bool) -> Result<()> {
        let namespace =
            json!({"apiVersion": "v1", "kind": "Namespace", "metadata": {"name": self.namespace}});
        let mut first_start = vec![namespace];
        let mut cluster = self.build_services();
        cluster
            .extend([Role::Server, Role::Gateway].map(|role| self.build_disruption_budget(role)));
        for process in &self.processes {
            let bundle = match process.role {
                Role::Server => get_server_bundle(directory, process.number),
                Role::Gateway => get_gateway_bundle(directory, process.number.into()),
            };
            if process.role == Role::Server {
                remove_file_if_present(&bundle.join(FOUNDER_FILE))?;
                first_start.extend(self.build_founder_objects(process));
            }
            let files = json!({"stringData": read_bundle(&bundle)?});
            first_start.push(self.build_object("v1", "Secret", &process.format_name(), files));
            cluster.push(self.build_stateful_set(process, needs_passphrase));
        }
        for (name, items) in [(FIRST_START_FILE, first_start), (CLUSTER_FILE, cluster)] {
            let list = json!({"apiVersion": "v1", "kind": "List", "items": items});
            let text = Zeroizing::new(format!("{list:#}\n"));
            write_private_file(&directory.join(name), text.as_bytes())?;
        }
        Ok(())
    }

    pub fn print_steps(&self, directory: &Path, needs_passphrase: bool) {
        let [first_start, cluster] =
            [FIRST_START_FILE, CLUSTER_FILE].map(|name| quote_path(&directory.join(name)));
        let kubectl = format!("kubectl --namespace {}", self.namespace);
        println!(
            "Label the servers' nodes {NODE_ROLE_LABEL}=server, and the trusted ones \
             {NODE_ROLE_LABEL}=gateway. Then run:\n\n  \
             {kubectl} create --filename {first_start}\n  \
             {kubectl} wait --for condition=complete --timeout 10m job --all\n  \
             rm {first_start}  # it has the master key, and must never be used again"
        );
        if needs_passphrase {
            println!(
                "  {kubectl} create secret generic {PASSPHRASE_SECRET} --from-file passphrase=FILE"
            );
        }
        println!("  {kubectl} apply --filename {cluster}");
    }

    fn build_object(&self, api_version: &str, kind: &str, name: &str, fields: Value) -> Value {
        let metadata = json!({"name": name, "namespace": self.namespace});
        merge_fields(json!({"apiVersion": api_version, "kind": kind, "metadata": metadata}), fields)
    }

    fn build_services(&self) -> Vec<Value> {
        // A process is not ready until it reaches the others.
        let pods = json!({"spec": {
            "clusterIP": "None",
            "publishNotReadyAddresses": true,
            "selector": {"app.kubernetes.io/name": "sealdex"},
        }});
        let gateways = json!({"spec": {
            "selector": {COMPONENT_LABEL: Role::Gateway.get_name()},
            "ports": [{"name": "https", "port": Role::Gateway.get_port()}],
        }});
        let services = [(POD_SERVICE, pods), (GATEWAY_SERVICE, gateways)];
        services.map(|(name, fields)| self.build_object("v1", "Service", name, fields)).into()
    }

    /// Lets the drain of nodes evict one process of `role` at a time.
    fn build_disruption_budget(&self, role: Role) -> Value {
        let spec = json!({"spec": {
            "maxUnavailable": 1,
            "selector": {"matchLabels": {COMPONENT_LABEL: role.get_name()}},
        }});
        self.build_object("policy/v1", "PodDisruptionBudget", role.get_name(), spec)
    }

    fn build_claim_spec(&self) -> Value {
        let mut spec = json!({
            "accessModes": ["ReadWriteOnce"],
            "resources": {"requests": {"storage": format!("{}Gi", self.arguments.volume_gib)}},
        });
        if let Some(name) = &self.arguments.storage_class {
            spec["storageClassName"] = json!(name);
        }
        spec
    }

    /// Returns the claim that the StatefulSet of `server` adopts, and the Job that writes `founder`.
    fn build_founder_objects(&self, server: &Process) -> [Value; 2] {
        let name = server.format_name();
        let claim_name = format!("data-{name}-0");
        let container = json!({
            "command": ["sh", "-ec", "touch \"$0\"; sync \"$0\" \"${0%/*}\"", format!("/bundle/{FOUNDER_FILE}")],
            "volumeMounts": [{"name": "data", "mountPath": "/bundle"}],
        });
        let volumes = json!([{"name": "data", "persistentVolumeClaim": {"claimName": claim_name}}]);
        let mut template = self.build_pod(server, "founder", container, volumes);
        template["spec"]["restartPolicy"] = json!("OnFailure");
        let (claim, job) =
            (json!({"spec": self.build_claim_spec()}), json!({"spec": {"template": template}}));
        [
            self.build_object("v1", "PersistentVolumeClaim", &claim_name, claim),
            self.build_object("batch/v1", "Job", &format!("found-{name}"), job),
        ]
    }

    fn build_stateful_set(&self, process: &Process, needs_passphrase: bool) -> Value {
        let (name, port) = (process.format_name(), process.role.get_port());
        let mut container = match process.role {
            Role::Server => json!({
                "args": ["/bundle"],
                "volumeMounts": [
                    {"name": "data", "mountPath": "/bundle"},
                    {
                        "name": "bundle",
                        "mountPath": format!("/bundle/{SERVER_SETTINGS_FILE}"),
                        "subPath": SERVER_SETTINGS_FILE,
                        "readOnly": true,
                    },
                ],
                "readinessProbe": {"tcpSocket": {"port": port}},
                "resources": {"requests": {"cpu": "1", "memory": "2Gi"}},
            }),
            Role::Gateway => json!({
                "args": ["gateway", "/bundle", "--data-dir", "/data/gateway"],
                "volumeMounts": [
                    {"name": "data", "mountPath": "/data"},
                    {"name": "bundle", "mountPath": "/bundle", "readOnly": true},
                ],
                // The gateway waits 3 seconds for the servers.
                "readinessProbe": {
                    "httpGet": {"scheme": "HTTPS", "path": "/health", "port": port},
                    "timeoutSeconds": 5,
                },
                "resources": {
                    "requests": {"cpu": "2", "memory": GATEWAY_MEMORY},
                    "limits": {"memory": GATEWAY_MEMORY},
                },
            }),
        };
        container["ports"] = json!([{"containerPort": port}]);
        let mut volumes =
            vec![json!({"name": "bundle", "secret": {"secretName": name, "defaultMode": 0o440}})];
        if process.role == Role::Gateway && needs_passphrase {
            container["env"] =
                json!([{"name": PASSPHRASE_FILE_VARIABLE, "value": "/passphrase/passphrase"}]);
            let mount = json!({"name": "passphrase", "mountPath": "/passphrase", "readOnly": true});
            container["volumeMounts"].as_array_mut().expect("it is set above").push(mount);
            let secret = json!({"secretName": PASSPHRASE_SECRET, "defaultMode": 0o440});
            volumes.push(json!({"name": "passphrase", "secret": secret}));
        }
        let template = self.build_pod(process, process.role.get_name(), container, volumes.into());
        let spec = json!({"spec": {
            "serviceName": POD_SERVICE,
            "replicas": 1,
            "updateStrategy": {"type": "OnDelete"},
            "selector": {"matchLabels": template["metadata"]["labels"]},
            "template": template,
            "volumeClaimTemplates": [{"metadata": {"name": "data"}, "spec": self.build_claim_spec()}],
        }});
        self.build_object("apps/v1", "StatefulSet", &name, spec)
    }

    /// Returns a pod template that runs `container` with the image and on the nodes of `process`.
    fn build_pod(
        &self,
        process: &Process,
        component: &str,
        container: Value,
        volumes: Value,
    ) -> Value {
        let image = match process.role {
            Role::Server => &self.arguments.server_image,
            Role::Gateway => &self.arguments.gateway_image,
        };
        let common_fields = json!({
            "name": component,
            "image": image,
            "securityContext": {"allowPrivilegeEscalation": false, "capabilities": {"drop": ["ALL"]}},
        });
        let mut node_selector = json!({NODE_ROLE_LABEL: process.role.get_name()});
        if let Some(zone) = &process.zone {
            node_selector["topology.kubernetes.io/zone"] = json!(zone);
        }
        let same_node = json!({
            "labelSelector": {"matchLabels": {COMPONENT_LABEL: component}},
            "topologyKey": "kubernetes.io/hostname",
        });
        json!({
            "metadata": {"labels": {
                "app.kubernetes.io/name": "sealdex",
                COMPONENT_LABEL: component,
                "app.kubernetes.io/instance": process.format_name(),
            }},
            "spec": {
                "containers": [merge_fields(common_fields, container)],
                "volumes": volumes,
                "nodeSelector": node_selector,
                "affinity": {"podAntiAffinity": {"preferredDuringSchedulingIgnoredDuringExecution": [
                    {"weight": 100, "podAffinityTerm": same_node},
                ]}},
                "automountServiceAccountToken": false,
                "enableServiceLinks": false,
                "securityContext": {
                    "runAsNonRoot": true,
                    "runAsUser": USER_ID,
                    "fsGroup": USER_ID,
                    "fsGroupChangePolicy": "OnRootMismatch",
                    "seccompProfile": {"type": "RuntimeDefault"},
                },
            },
        })
    }
}

fn merge_fields(mut object: Value, fields: Value) -> Value {
    if let (Value::Object(object), Value::Object(fields)) = (&mut object, fields) {
        object.extend(fields);
    }
    object
}

/// Returns the text of each file in `bundle`, by its name.
fn read_bundle(bundle: &Path) -> Result<Map<String, Value>> {
    let mut files = Map::new();
    for entry in bundle.read_dir()? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        files.insert(name, read_text_file(&entry.path())?.into());
    }
    Ok(files)
}
