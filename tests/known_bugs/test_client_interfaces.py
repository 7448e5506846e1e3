"""A change of the provider, Python's imports and errors, and ignored input."""

import http.server
import io
import zipfile

import httpx
import pytest
from harness import check_behavior
from mock_provider import MockProvider
from proxies import filter_headers, start_thread
from test_access import sign_in
from test_lying_servers import network_namespace  # noqa: F401

from sealdex import Client, Put, SealdexError


@pytest.mark.parametrize(
    ("reference", "last_address"),
    [("name", "ann.new@example.com"), ("id", "ann.new@example.com"), ("name", "ann@example.org")],
)
def test_renamed_person_keeps_a_wall_under_a_new_issuer(cluster, reference, last_address):
    def search_as(provider, address):
        provider.claims["email"] = address
        with httpx.Client(base_url=cluster.url, timeout=60, trust_env=False) as browser:
            token = sign_in(browser)
        assert token
        return cluster.search_ids("merger", api_key=token)

    provider = MockProvider(cluster)
    cluster.put_document("walled", "merger", ["client:acme"])
    assert search_as(provider, "ann.old@example.com")
    [person] = cluster.request_json("GET", "/v1/people")["people"]
    cluster.run_cli("wall", "set", "acme", "--deny=client:acme", f"--person={person[reference]}")
    assert not search_as(provider, "ann.new@example.com")
    # The second provider has another port, and so another issuer, but the same subject.
    ids = search_as(MockProvider(cluster), last_address)
    check_behavior(not ids, f"the walled person finds {ids}")


def test_document_deleted_between_import_batches_stays_deleted(cluster):
    def iter_documents():
        yield Put("first", text="lease" + " " * 200_000)
        assert cluster.get_labels("first") is not None
        cluster.request_json("DELETE", "/v1/documents/erased")
        yield Put("erased", text="personal data" + " " * 200_000)

    cluster.put_document("erased", "personal data")
    with Client(cluster.url, cluster.api_key) as client:
        assert client.import_documents(iter_documents(), batch_bytes=100_000) == 2
    check_behavior(cluster.get_labels("erased") is None, "the deleted document has returned")


@pytest.mark.usefixtures("network_namespace")
def test_status_503_of_a_proxy_is_an_unknown_outcome(start_cluster):
    cluster = start_cluster()

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            options = {"headers": filter_headers(self.headers), "content": body}
            reply = cluster.client.request(self.command, cluster.url + self.path, **options)
            if self.command == "POST":
                self.server.server_close()
                self.send_response_only(503)
            else:
                self.send_response_only(reply.status_code)
                self.send_header("Sealdex-Log-Index", reply.headers["Sealdex-Log-Index"])
            self.end_headers()

        do_GET = do_POST = forward_request

    cluster.put_document("lease", "lease")
    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as proxy:
        # The client gets a log index, and then sends the delete.
        start_thread(lambda: [proxy.handle_request() for _ in range(2)])
        url = f"http://127.0.0.1:{proxy.server_port}"
        with (
            Client(url, cluster.api_key, retry_timeout=0.2) as client,
            pytest.raises(SealdexError) as failure,
        ):
            client.delete_document("lease")
    assert cluster.get_labels("lease") is None
    check_behavior(failure.value.code == "outcome_unknown", failure.value)


def test_body_of_a_route_without_one_is_refused(cluster):
    cluster.put_document("lease", "lease")
    statuses = [
        cluster.get_status_code("GET", "/v1/export", {"query": "merger"}),
        cluster.get_status_code("DELETE", "/v1/documents/lease", {"dry_run": True}),
    ]
    check_behavior(statuses == [400, 400], statuses)


def test_container_id_may_begin_with_a_hyphen(cluster):
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w") as archive:
        archive.writestr("lease.txt", "lease")
    cluster.upload_file("-old.zip", content.getvalue())
    assert cluster.run_cli("search", "--container=-old.zip")
    result = cluster.try_cli("search", "--container", "-old.zip")
    check_behavior(result.stdout or result.returncode, "the search succeeds without a member")
