"""Saved searches, and their new matches."""

import asyncio
import os
import subprocess
from typing import Any

import pytest

from sealdex import AsyncClient, Client, Put, SealdexError


def read_new_ids(client: Client, name: str, limit: int | None = None) -> list[str]:
    matches = client.list_new_matches(name, limit=limit)
    client.mark_matches_seen(name, matches)
    return matches.ids


def test_each_cause_of_a_match_makes_it_new_once(client: Client, cluster: dict[str, Any]) -> None:
    client.apply_batch([Put("old", ["a"], "lease"), Put("unlabelled", [], "lease")])
    client.put_document("walled", ["a", "client:acme"], "lease")
    client.upload_bytes("file", b"lease", ["a"], file_name="a.txt")
    api_key = client.access.create_api_key("ann")
    client.access.put_wall("conflict", deny=["client:acme"], people=["ann"])
    with Client(cluster["gateways"][1]["url"], api_key) as ann:
        ann.save_search("a/b", "a lease")
        assert read_new_ids(ann, "a/b") == []
        assert client.list_saved_searches() == []

        client.import_documents([Put("imported", ["a"], "lease")])
        client.change_labels("unlabelled", ["a"])
        client.change_labels("old", ["tag:hot"])
        client.upload_bytes("file", b"the edited lease", ["a"], file_name="a.txt")
        client.put_document("walled 2", ["a", "client:acme"], "lease")
        listed = ann.list_new_matches("a/b")
        assert (listed.ids, listed.count) == (["file", "imported", "unlabelled"], 4)
        assert ann.list_new_matches("a/b").ids == listed.ids

        client.put_document("late", ["a"], "lease")
        client.upload_bytes("file", b"the final lease", ["a"], file_name="a.txt")
        ann.mark_matches_seen("a/b", listed)
        ann.save_search("a/b", "a lease", max_matches=50)
        pages = [read_new_ids(ann, "a/b", limit=1) for _ in range(3)]
        assert sorted(pages) == [[], ["file"], ["late"]]

        client.access.remove_wall("conflict")
        assert read_new_ids(ann, "a/b") == ["walled", "walled 2"]
        ann.remove_saved_search("a/b")
        with pytest.raises(SealdexError, match="no saved search"):
            ann.list_new_matches("a/b")


def test_matches_beyond_the_maximum_stay_new(client: Client, cluster: dict[str, Any]) -> None:
    client.save_search("b", "b", max_matches=2)
    client.apply_batch([Put(f"b{index}", ["b"]) for index in range(3)])
    with pytest.raises(SealdexError, match="has 3 matches, above the max_matches of 1"):
        client.save_search("c", "b", max_matches=1)
    seen_ids = read_new_ids(client, "b")
    (unseen_id,) = {"b0", "b1", "b2"} - set(seen_ids)

    def run_cli(*arguments: str) -> tuple[str, str]:
        variables = {"SEALDEX_URL": cluster["url"], "SEALDEX_API_KEY": cluster["api_key"]}
        command = [os.environ["SEALDEX_BIN"], "saved-search", *arguments]
        result = subprocess.run(command, env=variables, capture_output=True, text=True, check=True)
        return result.stdout, result.stderr

    for _ in range(2):
        output, warning = run_cli("new", "b")
        assert output == f"{unseen_id}\n"
        assert "--max-matches" in warning
    run_cli("save", "b", "b", "--max-matches=100000")
    assert run_cli("new", "b", "--keep-new") == run_cli("new", "b") == (f"{unseen_id}\n", "")

    async def count_new_matches() -> int:
        async with AsyncClient(cluster["url"], cluster["api_key"]) as async_client:
            return (await async_client.list_new_matches("b")).new_count

    assert asyncio.run(count_new_matches()) == 0
    assert len(run_cli("list")[0].splitlines()) == 2
    run_cli("remove", "b")
    assert client.list_saved_searches() == []
