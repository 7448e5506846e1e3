"""The methods of the API."""

import dataclasses
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal, TypeVar
from urllib.parse import quote

from sealdex._transport import Transport
from sealdex._types import Delete, Document, Put, SealdexError, Search, SearchResult, Upload

Reply = TypeVar("Reply", Document, SearchResult, Upload)


class Client:
    """A thread-safe client of one or more gateways.

    `url` (comma-separated), `api_key` and `ca_file` default to the variables SEALDEX_URL,
    SEALDEX_API_KEY and SEALDEX_CA_FILE. An attempt fails after `timeout` seconds without data, and
    a failed request is retried for `retry_timeout` seconds. Updates return once they are durable.
    """

    def __init__(
        self,
        url: str | None = None,
        api_key: str | None = None,
        *,
        ca_file: str | None = None,
        timeout: float = 180.0,
        retry_timeout: float = 20.0,
    ) -> None:
        url = url or os.environ.get("SEALDEX_URL")
        api_key = api_key or os.environ.get("SEALDEX_API_KEY")
        if not url or not api_key:
            raise ValueError("pass url and api_key, or set SEALDEX_URL and SEALDEX_API_KEY")
        urls = [item.strip().rstrip("/") for item in url.split(",")]
        if not all(item.startswith(("http://", "https://")) for item in urls):
            raise ValueError(f"url must start with http:// or https://, got {url!r}")
        ca_file = ca_file or os.environ.get("SEALDEX_CA_FILE")
        self._transport = Transport(urls, api_key.strip(), ca_file, timeout, retry_timeout)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections."""
        self._transport.close()

    def put_document(
        self, document_id: str, keywords: Iterable[str] = (), text: str | None = None
    ) -> None:
        """Add or replace a document. `keywords` are indexed whole, and `text` by its words."""
        self.apply_batch([Put(document_id, list_keywords(keywords), text)])

    def delete_document(self, document_id: str) -> None:
        """Delete a document. An unknown `document_id` is not an error."""
        self.apply_batch([Delete(document_id)])

    def apply_batch(self, operations: Iterable[Put | Delete]) -> None:
        """Apply `operations` in order, all or nothing."""
        body = {"operations": [encode_operation(operation) for operation in operations]}
        self._transport.send_request("POST", "/v1/batch", json=body)

    def upload_file(
        self, document_id: str, path: str | os.PathLike[str], keywords: Iterable[str] = ()
    ) -> Upload:
        """Stream the file at `path` to the gateway, which stores it and indexes its words."""
        with open(path, "rb") as file:
            if not file.seekable():
                raise ValueError(f"{path} is not seekable, so a retry could not read it again")
            response = self._transport.send_request(
                "PUT",
                build_document_path(document_id),
                data={"keyword": list_keywords(keywords)},
                files={"file": (Path(path).name.replace("\\", "_"), file)},
            )
        return decode_reply(Upload, response.json())

    def get_document(self, document_id: str) -> Document | None:
        """Return a document's keywords and metadata, or None if it does not exist."""
        try:
            response = self._transport.send_request("GET", build_document_path(document_id))
        except SealdexError as error:
            if error.code == "not_found":
                return None
            raise
        return decode_reply(Document, response.json())

    def get_content(self, document_id: str) -> bytes:
        """Return the stored bytes. An unknown `document_id` raises the code "not_found"."""
        path = build_document_path(document_id) + "/content"
        return self._transport.send_request("GET", path).content

    def search_documents(
        self,
        keywords: Iterable[str] = (),
        *,
        any_of: Iterable[Iterable[str]] = (),
        exclude: Iterable[str] = (),
        query: str | None = None,
        limit: int | None = None,
        cursor: str | None = None,
        count: bool = True,
        sort: Literal["date"] | None = None,
        explain: bool = False,
    ) -> SearchResult:
        """Find documents with all `keywords`, one of each `any_of` group, and none of `exclude`.

        `query` adds conditions in the query language. Without `limit`, every ID is returned.
        `count=False` skips the total, `sort="date"` puts the newest first, and `explain` names the
        terms that match nothing.
        """
        search = Search(keywords, any_of, exclude, query, limit, cursor, count, sort, explain)
        body = encode_search(search)
        response = self._transport.send_request("POST", "/v1/search", json=body)
        return decode_reply(SearchResult, response.json())

    def search_many(self, searches: Iterable[Search]) -> list[SearchResult]:
        """Run up to 256 `searches` in one request, and return their results in order."""
        body = {"searches": [encode_search(search) for search in searches]}
        response = self._transport.send_request("POST", "/v1/multi-search", json=body)
        return [decode_reply(SearchResult, result) for result in response.json()["results"]]

    def get_status(self) -> dict[str, Any]:
        """Return the state of the cluster and of each server."""
        return dict(self._transport.send_request("GET", "/v1/status").json())


def list_keywords(keywords: Iterable[str]) -> list[str]:
    # A string satisfies Iterable[str], but would be split into characters.
    if isinstance(keywords, str):
        raise TypeError(f"expected a list of keywords, got the string {keywords!r}")
    return list(keywords)


def encode_search(search: Search) -> dict[str, object]:
    return {
        "keywords": list_keywords(search.keywords),
        "any_of": [list_keywords(group) for group in search.any_of],
        "exclude": list_keywords(search.exclude),
        "query": search.query,
        "limit": search.limit,
        "cursor": search.cursor,
        "count": search.count,
        "sort": search.sort,
        "explain": search.explain,
    }


def encode_operation(operation: Put | Delete) -> dict[str, object]:
    if isinstance(operation, Delete):
        return {"op": "delete", "id": operation.id}
    keywords = list_keywords(operation.keywords)
    return {"op": "put", "id": operation.id, "keywords": keywords, "text": operation.text}


def build_document_path(document_id: str) -> str:
    # Periods are encoded so that the IDs "." and ".." are not resolved as path segments.
    return "/v1/documents/" + quote(document_id, safe="").replace(".", "%2E")


def decode_reply(reply_type: type[Reply], body: dict[str, Any]) -> Reply:
    """Build `reply_type` from `body`, ignoring fields that a newer gateway adds."""
    names = {field.name for field in dataclasses.fields(reply_type)}
    return reply_type(**{name: body[name] for name in names & body.keys()})
