"""A container that is labeled while an import of it runs."""

from concurrent.futures import ThreadPoolExecutor

from harness import check_behavior, wait_until
from test_replaced_members import build_archive


def test_members_have_the_walled_label_of_their_container_after_an_import(cluster):
    cluster.upload_file("a.zip", build_archive({"1.txt": "lunch", "2.txt": "rebate"}))
    cluster.run_cli("wall", "set", "conflict", "--deny=client:acme", "--person=associate")
    lines = cluster.run_cli("export").encode()

    def change_container():
        assert wait_until(lambda: cluster.request_json("GET", "/v1/jobs")["jobs"])
        cluster.run_cli("label", "a.zip", "--add=client:acme")
        cluster.run_cli("delete", "a.zip!/1.txt")

    def stream_lines():
        yield lines[:-20]
        with ThreadPoolExecutor(1) as executor:
            executor.submit(change_container).result()
        yield lines[-20:]

    cluster.request_json("POST", "/v1/import", stream_lines())
    assert not cluster.search_ids("lunch")
    labels = [cluster.get_labels(document_id) for document_id in ["a.zip", "a.zip!/2.txt"]]
    check_behavior(labels[0] == labels[1], labels)
