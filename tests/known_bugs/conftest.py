"""Turns each `known_bug` marker into an expected failure, and starts clusters."""

import contextlib
import tempfile
from pathlib import Path

import pytest
from harness import REPOSITORY_DIRECTORY, BugObserved, Cluster


def pytest_collection_modifyitems(items):
    for item in items:
        marker = item.get_closest_marker("known_bug")
        if marker is None:
            # The test of a fixed bug must pass at its first run.
            item.add_marker(pytest.mark.flaky(reruns=0))
            continue
        path = f"journal/bugs/open/{marker.args[0]}.md"
        assert (REPOSITORY_DIRECTORY / path).exists(), f"{item.nodeid} needs {path}"
        is_strict = not marker.kwargs.get("is_race")
        item.add_marker(pytest.mark.xfail(reason=path, raises=BugObserved, strict=is_strict))


@pytest.fixture
def directory():
    """Unlike `tmp_path`, this directory is deleted when the test ends."""
    with tempfile.TemporaryDirectory(prefix="sealdex-", ignore_cleanup_errors=True) as name:
        yield Path(name).resolve()


@pytest.fixture
def start_cluster(directory):
    with contextlib.ExitStack() as stack:

        def start_cluster(*arguments, name="cluster", **options):
            return stack.enter_context(Cluster(directory / name, *arguments, **options).run())

        yield start_cluster


@pytest.fixture
def cluster(start_cluster):
    return start_cluster()


@pytest.fixture
def walled_key(cluster):
    api_key = cluster.run_cli("api-key", "create", "associate", "--scope=write").strip()
    cluster.run_cli("wall", "set", "conflict", "--deny=client:acme", "--person=associate")
    return api_key
