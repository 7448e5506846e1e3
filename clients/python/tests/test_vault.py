"""A master key that a real Vault wraps."""

import os
import shutil
import socket
import subprocess
import time

import pytest

KMS_OPTIONS = [
    "--wrap-command=vault write -field=ciphertext transit/encrypt/sealdex plaintext=-",
    "--unwrap-command=vault write -field=plaintext transit/decrypt/sealdex ciphertext=-",
]


@pytest.fixture
def vault(monkeypatch):
    if not shutil.which("vault"):
        assert "SEALDEX_FORBID_SKIPS" not in os.environ, "install vault or micromamba"
        pytest.skip("vault is not installed")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    monkeypatch.setenv("VAULT_ADDR", f"http://{address}")
    monkeypatch.setenv("VAULT_TOKEN", "test")
    options = ["-dev-root-token-id=test", "-dev-no-store-token", f"-dev-listen-address={address}"]
    with subprocess.Popen(["vault", "server", "-dev", *options]) as server:
        try:
            while subprocess.call(["vault", "secrets", "enable", "transit"]) != 0:
                assert server.poll() is None, "vault exited"
                time.sleep(0.2)
            yield
        finally:
            server.terminate()


def test_existing_key_is_wrapped_and_then_needs_vault(vault, tmp_path, monkeypatch):
    sealdex = os.environ["SEALDEX_BIN"]
    directory = tmp_path / "cluster"
    monkeypatch.setenv("SEALDEX_CLUSTER_DIR", str(directory))
    local = [sealdex, "local", "--servers=1", "--port=0", f"--data-dir={directory}"]

    def run_on_cluster(*arguments, stdin=""):
        with subprocess.Popen(local, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                assert any("is ready" in line for line in cluster.stdout)
                return subprocess.check_output([sealdex, *arguments], input=stdin, text=True)
            finally:
                cluster.terminate()

    run_on_cluster("import", "-", stdin='{"id": "a", "keywords": ["lease"]}')
    protect_key = [sealdex, "protect-key", *directory.rglob("master.key")]
    assert subprocess.call([*protect_key, KMS_OPTIONS[0], "--unwrap-command=cat"]) == 1
    subprocess.check_call([*protect_key, *KMS_OPTIONS])
    assert all('"key"' not in path.read_text() for path in directory.rglob("master.key"))
    assert run_on_cluster("search", "lease") == "a\n"

    monkeypatch.setenv("VAULT_TOKEN", "wrong")
    refused = subprocess.run(local, capture_output=True, text=True, timeout=120, check=False)
    assert "permission denied" in refused.stderr
