"""The manifests of `sealdex init --kubernetes`. No test runs them on a Kubernetes cluster."""

import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import time
from contextlib import ExitStack, suppress
from urllib.request import urlopen

import pytest
from kubernetes_validate import ValidationError, validate

from sealdex import Client

IMAGE_OPTIONS = ["--server-image=example/server:1", "--gateway-image=example/gateway:1"]
PASSPHRASE = "a long passphrase"
STARTUP_TIMEOUT_SECONDS = 120


def run_init(directory, *options):
    command = [os.environ["SEALDEX_BIN"], "init", str(directory), *options]
    environment = {"SEALDEX_PASSPHRASE": PASSPHRASE}
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def create_manifests(directory, *options):
    """Return the objects of the first start, and the others."""
    result = run_init(directory, "--kubernetes=firm", *IMAGE_OPTIONS, *options)
    assert result.returncode == 0, result.stderr
    paths = [directory / "kubernetes-first-start.json", directory / "kubernetes.json"]
    assert [path.stat().st_mode & 0o077 for path in paths] == [0, 0]
    return [json.loads(path.read_text())["items"] for path in paths]


def select_objects(objects, kind):
    return {item["metadata"]["name"]: item for item in objects if item["kind"] == kind}


def get_pod(item):
    return item["spec"]["template"]["spec"]


@pytest.mark.parametrize("version", ["1.28", "1.36"])
@pytest.mark.parametrize(
    "options", [[], ["--passphrase", "--zones=a,b,c", "--gateway-zones=a,b", "--storage-class=ssd"]]
)
def test_objects_match_the_strict_schemas(tmp_path, version, options):
    first_start, cluster = create_manifests(tmp_path, *options)
    for item in first_start + cluster:
        assert validate(item, version, strict=True) == version
    gateway = select_objects(cluster, "StatefulSet")["gateway-1"]
    get_pod(gateway)["containers"][0]["readinessProbe"]["httpGet"]["paths"] = "/"
    with pytest.raises(ValidationError, match="paths"):
        validate(gateway, version, strict=True)


def test_servers_get_no_secret_of_the_trusted_side(tmp_path):
    first_start, cluster = create_manifests(tmp_path)

    def find_holders(secret):
        objects = [item for item in first_start + cluster if secret in json.dumps(item)]
        return [(item["kind"], item["metadata"]["name"]) for item in objects]

    gateway_secrets = [("Secret", "gateway-1"), ("Secret", "gateway-2")]
    assert find_holders(json.loads((tmp_path / "master.key").read_text())["key"]) == gateway_secrets
    assert find_holders((tmp_path / "api.key").read_text()) == gateway_secrets
    authority = json.loads((tmp_path / "deployment.json").read_text())["authority"]
    assert find_holders(authority["private_key_pem"].splitlines()[1]) == []
    assert {item["kind"] for item in cluster} == {"Service", "PodDisruptionBudget", "StatefulSet"}
    for name, item in select_objects(cluster, "StatefulSet").items():
        pod = get_pod(item)
        assert [volume["secret"]["secretName"] for volume in pod["volumes"]] == [name]
        assert pod["nodeSelector"] == {"sealdex/role": name.split("-")[0]}
        assert pod["automountServiceAccountToken"] is False


def test_processes_stay_in_their_zones_and_restart_one_at_a_time(tmp_path):
    options = ["--server-count=4", "--zones=a,b,c,d", "--gateway-zones=c,a"]
    first_start, cluster = create_manifests(tmp_path, *options)
    stateful_sets = select_objects(cluster, "StatefulSet").values()
    for objects, expected in [
        (stateful_sets, "abcdca"),
        (select_objects(first_start, "Job").values(), "abcd"),
    ]:
        zones = [get_pod(item)["nodeSelector"]["topology.kubernetes.io/zone"] for item in objects]
        assert zones == list(expected)
    assert {item["spec"]["updateStrategy"]["type"] for item in stateful_sets} == {"OnDelete"}

    def count_pods(selector):
        templates = [item["spec"]["template"] for item in stateful_sets]
        return sum(selector.items() <= next_["metadata"]["labels"].items() for next_ in templates)

    budgets = [item["spec"] for item in select_objects(cluster, "PodDisruptionBudget").values()]
    assert [count_pods(spec["selector"]["matchLabels"]) for spec in budgets] == [4, 2]
    assert [spec["maxUnavailable"] for spec in budgets] == [1, 1]
    services = select_objects(cluster, "Service").values()
    assert [count_pods(item["spec"]["selector"]) for item in services] == [6, 2]
    assert {count_pods(item["spec"]["selector"]["matchLabels"]) for item in stateful_sets} == {1}


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--kubernetes=Firm", *IMAGE_OPTIONS], "lower-case"),
        (["--kubernetes=firm"], "--server-image"),
        (["--kubernetes=firm", *IMAGE_OPTIONS, "--servers=a.invalid:1"], "cannot be used with"),
        (["--kubernetes=firm", *IMAGE_OPTIONS, "--zones=a,b"], "each of the 3 servers"),
        (["--kubernetes=firm", *IMAGE_OPTIONS, "--zones=a,b,c-"], "zone c-"),
        (["--servers=a.invalid:1", "--server-count=5"], "cannot be used with"),
        (["--servers=a.invalid:1", "--server-image=a"], "--server-image"),
    ],
)
def test_invalid_options_create_nothing(tmp_path, options, expected):
    result = run_init(tmp_path / "firm", *options)
    assert result.returncode != 0
    assert expected in result.stderr
    assert not (tmp_path / "firm").exists()


class LocalPods:
    """Runs a pod's command as a process, with directories for volumes and loopback for DNS."""

    def __init__(self, directory, first_start, cluster):
        self.directory = directory
        self.stateful_sets = select_objects(cluster, "StatefulSet")
        self.ports = {}
        secrets = select_objects(first_start, "Secret")
        secrets["passphrase"] = {"stringData": {"passphrase": PASSPHRASE}}
        with ExitStack() as listeners:
            for name in self.stateful_sets:
                listener = listeners.enter_context(socket.create_server(("127.0.0.1", 0)))
                self.ports[name] = listener.getsockname()[1]
        for name, secret in secrets.items():
            (directory / name).mkdir(parents=True)
            for file_name, text in secret["stringData"].items():
                (directory / name / file_name).write_text(self.resolve_names(text))

    def resolve_names(self, text):
        def resolve_name(match):
            spec = self.stateful_sets[match[1]]["spec"]
            ports = spec["template"]["spec"]["containers"][0]["ports"]
            assert (spec["serviceName"], ports) == (match[2], [{"containerPort": int(match[3])}])
            return f"127.0.0.1:{self.ports[match[1]]}"

        return re.sub(r"(\w+-\d+)-0\.(\w+)\.firm\.svc:(\d+)", resolve_name, text)

    def start_pod(self, item):
        name, pod = item["metadata"]["name"], get_pod(item)
        claims = item["spec"].get("volumeClaimTemplates", [])
        volumes = {
            claim["metadata"]["name"]: f"{claim['metadata']['name']}-{name}-0" for claim in claims
        }
        for volume in pod["volumes"]:
            claim_name = volume.get("persistentVolumeClaim", {}).get("claimName")
            volumes[volume["name"]] = claim_name or volume["secret"]["secretName"]
        container, mounts = pod["containers"][0], {}

        def map_path(text):
            root = "/".join(text.split("/")[:2])
            return str(mounts[root]) + text.removeprefix(root) if root in mounts else text

        for mount in container["volumeMounts"]:
            source = self.directory / volumes[mount["name"]]
            source.mkdir(exist_ok=True)
            if "subPath" in mount:
                shutil.copy(source / mount["subPath"], map_path(mount["mountPath"]))
            else:
                mounts[mount["mountPath"]] = source
        # The server image's entry point is the same code as `sealdex server`.
        entry_point = [os.environ["SEALDEX_BIN"], *["server"] * ("server" in container["image"])]
        command = container.get("command") or [
            *entry_point,
            *container["args"],
            f"--listen=127.0.0.1:{self.ports[name]}",
        ]
        environment = {
            entry["name"]: map_path(entry["value"]) for entry in container.get("env", [])
        }
        return subprocess.Popen(list(map(map_path, command)), env=os.environ | environment)


def test_commands_found_a_cluster_once(tmp_path):
    deployment = tmp_path / "deployment"
    first_start, cluster = create_manifests(deployment, "--passphrase", "--gateway-count=1")
    assert list(deployment.glob("*/founder")) == []
    pods = LocalPods(tmp_path / "volumes", first_start, cluster)
    for job in select_objects(first_start, "Job").values():
        assert pods.start_pod(job).wait() == 0
    claim_names = sorted(select_objects(first_start, "PersistentVolumeClaim"))
    assert sorted(path.parent.name for path in pods.directory.glob("*/founder")) == claim_names
    context = ssl.create_default_context(cafile=deployment / "ca.pem")
    probe = get_pod(pods.stateful_sets["gateway-1"])["containers"][0]["readinessProbe"]["httpGet"]
    url = f"{probe['scheme'].lower()}://127.0.0.1:{pods.ports['gateway-1']}"
    bundle_files = sorted((pods.directory / "gateway-1").iterdir())
    processes = {name: pods.start_pod(item) for name, item in pods.stateful_sets.items()}

    def wait_until(condition):
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while True:
            with suppress(OSError):
                if condition():
                    return
            assert [process.poll() for process in processes.values()] == [None] * 4
            assert time.monotonic() < deadline, "the cluster did not become ready"
            time.sleep(0.1)

    try:
        wait_until(lambda: urlopen(url + probe["path"], context=context).read())
        assert list(pods.directory.glob("*/founder")) == []
        assert sorted((pods.directory / "gateway-1").iterdir()) == bundle_files, "it is read-only"
        for host in ["gateway.firm.svc", "gateway-1-0.pods.firm.svc"]:
            connection = socket.create_connection(("127.0.0.1", pods.ports["gateway-1"]))
            context.wrap_socket(connection, server_hostname=host).close()

        api_key = (deployment / "api.key").read_text()
        with Client(url, api_key, ca_file=str(deployment / "ca.pem")) as client:
            client.put_document("memo", [], "A lease")
            incarnation = client.get_status()["servers"][0]["incarnation"]
            processes["server-1"].terminate()
            processes["server-1"].wait()
            shutil.rmtree(pods.directory / claim_names[0])
            processes["server-1"] = pods.start_pod(pods.stateful_sets["server-1"])
            # A server that founded the cluster again would keep its incarnation.
            wait_until(
                lambda: any(
                    server["number"] == 1 and server["incarnation"] != incarnation
                    for server in client.get_status()["servers"]
                )
            )
            assert client.search_documents(["lease"]).ids == ["memo"]
    finally:
        for process in processes.values():
            process.terminate()
            process.wait()
