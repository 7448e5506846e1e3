"""`sealdex replace-authority` replaces every certificate while the cluster serves."""

import json
import shutil
import ssl

from harness import encode_lines, repeat_in_background, run_binary, wait_until, write_file

STEPS = ["trust", "switch", "retire"]


def run_step(step, directory, *options):
    result = run_binary("replace-authority", step, directory, *options)
    assert result.returncode == 0, result.stderr
    return result.stdout


def create_deployment(directory):
    servers, gateways = "s1.example:7800,s2.example:7800", "g1.example:7700,g2.example:7700"
    result = run_binary("init", directory, "--servers", servers, "--gateways", gateways)
    assert result.returncode == 0, result.stderr
    return directory


def is_https_trusted(bundle, host, trusted_pem):
    """Run a handshake in memory, with OpenSSL at both ends."""
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(bundle / "https.crt", bundle / "https.key")
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    client_context = ssl.create_default_context(cadata=trusted_pem)
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    for side in [client, server] * 3:
        try:
            side.do_handshake()
        except ssl.SSLWantReadError:
            continue
        except ssl.SSLCertVerificationError:
            return False
        return True
    raise AssertionError("the handshake did not end")


def test_authority_is_replaced_without_a_failed_command(start_cluster, directory):
    cluster = start_cluster(3, 2)
    old_settings = json.loads((cluster.directory / "gateway-2/gateway.json").read_text())
    gateway_ids = {gateway["id"] for gateway in cluster.get_status()["gateways"]}
    results = {}

    def put_document(_thread_index, call_index):
        document = {"id": f"d{call_index}", "keywords": ["a:b"]}
        path = write_file(directory / "input.jsonl", encode_lines([document]))
        results[document["id"]] = cluster.try_cli("import", path)

    with repeat_in_background(put_document, 0.05):
        for step in STEPS:
            run_step(step, cluster.directory)
            for process in cluster.servers + cluster.gateways:
                cluster.restart_process(process)
                cluster.run_cli("upgrade", "status", "--wait=120")
                result_count = len(results)
                assert wait_until(lambda count=result_count: len(results) > count + 1)
    assert [result.stderr for result in results.values() if result.returncode] == []
    assert cluster.search_ids("a:b") == set(results)
    assert {gateway["id"] for gateway in cluster.get_status()["gateways"]} == gateway_ids

    # This gateway trusts the servers, so only they can end the handshake.
    path = cluster.directory / "gateway-2/gateway.json"
    settings = json.loads(path.read_text())
    settings["tls"]["certificate_pem"] = old_settings["tls"]["certificate_pem"]
    path.write_text(json.dumps(settings))
    log_file = directory / "gateway.log"
    cluster.kill_process(cluster.gateways[1])
    cluster.gateways[1]["command"] = [*cluster.gateways[1]["command"][:3], "--log-file", log_file]
    cluster.restart_process(cluster.gateways[1], "export SEALDEX_LOG=sealdex=debug")
    assert wait_until(lambda: log_file.exists() and "received fatal alert" in log_file.read_text())


def test_https_clients_follow_the_steps_and_a_foreign_certificate_is_kept(directory):
    firm, other = create_deployment(directory / "firm"), create_deployment(directory / "other")
    for name in ["https.crt", "https.key"]:
        shutil.copy(other / "gateway-2" / name, firm / "gateway-2")
    trusted = [(firm / "ca.pem").read_text()]
    for step in STEPS:
        output = run_step(step, firm)
        trusted.append((firm / "ca.pem").read_text())
        verdicts = [is_https_trusted(firm / "gateway-1", "g1.example", pem) for pem in trusted]
        assert verdicts == [step == "trust"] + [True] * (len(trusted) - 1)
        assert "gateway-2/https" not in output
    assert is_https_trusted(firm / "gateway-2", "g2.example", (other / "ca.pem").read_text())
    assert trusted[0] not in trusted[-1]


def test_steps_are_repeatable_and_ordered_and_need_every_bundle(directory):
    firm = create_deployment(directory / "firm")
    for index, step in enumerate(STEPS):
        result = run_binary("replace-authority", STEPS[(index + 1) % 3], firm)
        assert result.returncode != 0 and f"the next step is `{step}`" in result.stderr
        run_step(step, firm)
        trusted_pem = (firm / "ca.pem").read_text()
        run_step(step, firm)
        assert (firm / "ca.pem").read_text() == trusted_pem

    shutil.rmtree(firm / "server-2")
    result = run_binary("replace-authority", "trust", firm)
    assert result.returncode != 0 and "server-2/server.json is missing" in result.stderr
    assert (firm / "ca.pem").read_text() == trusted_pem
    run_step("trust", firm, "--skip-missing")
    assert run_binary("bundle", "server", firm, "s3.example:7800").returncode == 0
    settings = json.loads((firm / "server-3/server.json").read_text())
    assert settings["tls"]["authority_pem"] == (firm / "ca.pem").read_text() != trusted_pem
