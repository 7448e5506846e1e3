"""The fingerprints and the walled files of `sealdex add`."""

import hashlib
import json

from harness import write_file


def hash_text(text):
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def create_walled_file(cluster, directory):
    """Return the path and the source of a new file in a directory with a walled label."""
    first = write_file(directory / "acme/first.txt", "engagement")
    cluster.run_cli("add", first.parent, "--keyword=client:acme")
    path = write_file(directory / "acme/offer.txt", "we offer 7")
    source = json.loads(cluster.run_cli("get", "--json", first))["source"]
    return path, source.removesuffix(first.name) + path.name
