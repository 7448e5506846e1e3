"""The methods of the API. `Client` runs the same coroutines without an event loop."""

import dataclasses
import io
import os
import tempfile
from collections.abc import AsyncGenerator, AsyncIterable, Iterable
from pathlib import Path, PurePosixPath
from typing import IO, Any, Literal, TypeVar

from sealdex._access import AsyncAccess
from sealdex._audit import iter_audit_pages
from sealdex._backup import build_incremental_body, check_backup
from sealdex._files import FilePath, check_archive, download_file
from sealdex._import import DEFAULT_BATCH_BYTES, Import, ImportItem
from sealdex._runtime import AsyncioRuntime, Runtime
from sealdex._transport import Transport, build_path
from sealdex._types import (
    Delete,
    Document,
    DuplicateGroup,
    FacetValue,
    Hit,
    HitCounts,
    Hold,
    Job,
    NewMatches,
    Put,
    SavedSearch,
    SealdexError,
    Search,
    SearchResult,
    TermReport,
    TermRow,
    Text,
    Upload,
    list_keywords,
)

Reply = TypeVar(
    "Reply",
    Document,
    DuplicateGroup,
    FacetValue,
    Hit,
    Hold,
    Job,
    NewMatches,
    SavedSearch,
    SearchResult,
    Upload,
)

DEFAULT_TIMEOUT_SECONDS = 180.0
DEFAULT_RETRY_TIMEOUT_SECONDS = 20.0
JOB_POLL_SECONDS = 0.5


class AsyncClient:
    """A client for the tasks of one asyncio event loop, with the parameters of `Client`.

    A canceled update is not retried, and its outcome is unknown: it may have applied or may still
    apply. That includes the cancellation by `asyncio.wait_for` or `asyncio.timeout`.
    """

    _runtime_type: type[Runtime] = AsyncioRuntime

    def __init__(
        self,
        url: str | None = None,
        api_key: str | None = None,
        *,
        ca_file: str | None = None,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        retry_timeout: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
    ) -> None:
        url = url or os.environ.get("SEALDEX_URL")
        api_key = api_key or os.environ.get("SEALDEX_API_KEY")
        if not url or not api_key:
            raise ValueError("pass url and api_key, or set SEALDEX_URL and SEALDEX_API_KEY")
        urls = [item.strip().rstrip("/") for item in url.split(",")]
        if not all(item.startswith(("http://", "https://")) for item in urls):
            raise ValueError(f"url must start with http:// or https://, got {url!r}")
        if "?" in url or "#" in url:
            raise ValueError(f"url must not have a query or a fragment, got {url!r}")
        ca_file = ca_file or os.environ.get("SEALDEX_CA_FILE")
        self._transport = Transport(
            self._runtime_type, urls, api_key.strip(), ca_file, timeout, retry_timeout
        )
        self._runtime = self._transport.runtime
        self.access = AsyncAccess(self._transport)

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the connections."""
        await self._runtime.close()

    async def put_document(
        self,
        document_id: str,
        keywords: Iterable[str] = (),
        text: str | None = None,
        *,
        if_match: str | None = None,
        if_none_match: str | None = None,
    ) -> None:
        """Add or replace a document. `keywords` are indexed whole, and `text` by its words."""
        if if_match is None and if_none_match is None:
            await self.apply_batch([Put(document_id, list_keywords(keywords), text)])
            return
        await self._transport.send_update(
            "PUT",
            build_document_path(document_id),
            headers=encode_condition(if_match, if_none_match),
            json={"keywords": list_keywords(keywords), "text": text},
        )

    async def delete_document(self, document_id: str, *, if_match: str | None = None) -> None:
        """Delete a document. Without `if_match`, an unknown `document_id` is not an error."""
        if if_match is None:
            await self.apply_batch([Delete(document_id)])
            return
        path = build_document_path(document_id)
        await self._transport.send_update("DELETE", path, headers=encode_condition(if_match))

    async def release_container(self, container_id: str) -> None:
        """Release a container's members from the walls and holds that they have inherited."""
        await self._transport.send_update("POST", build_document_path(container_id, "/release"))

    async def change_labels(
        self,
        document_id: str,
        add_keywords: Iterable[str] = (),
        remove_keywords: Iterable[str] = (),
        *,
        if_match: str | None = None,
    ) -> None:
        """Add and remove labels atomically. The content stays."""
        await self._transport.send_update(
            "PATCH",
            build_document_path(document_id),
            headers=encode_condition(if_match),
            json=encode_label_change(add_keywords, remove_keywords),
        )

    async def update_by_query(
        self,
        query: str,
        add_keywords: Iterable[str] = (),
        remove_keywords: Iterable[str] = (),
        *,
        dry_run: bool = False,
        include_family: bool = False,
    ) -> int:
        """Change the labels of every match, and return the number of changed documents.

        With `dry_run`, change nothing and return the number of matches. `include_family` adds the
        message and all attachments of each match.
        """
        change = encode_label_change(add_keywords, remove_keywords)
        flags = encode_flags(include_family=include_family)
        body = {"query": query, "dry_run": dry_run, **change, **flags}
        reply = await self._transport.send_request("POST", "/v1/update-by-query", json=body)
        return int(reply["count" if dry_run else "updated"])

    async def delete_by_query(
        self, query: str, expected_count: int | None = None, *, dry_run: bool = False
    ) -> int:
        """Delete every match if there are `expected_count`, and return the number of deletes.

        A mailbox or archive counts only if all its members match. With `dry_run`, delete nothing
        and return the value for `expected_count`.
        """
        body = {"query": query, "expected_count": expected_count, "dry_run": dry_run}
        reply = await self._transport.send_request("POST", "/v1/delete-by-query", json=body)
        return int(reply["count" if dry_run else "deleted"])

    async def export_by_query(
        self, query: str, path: FilePath, *, include_family: bool = False, deduplicate: bool = False
    ) -> None:
        """Write the contents of all matches and manifest.csv to the ZIP archive at `path`.

        `include_family` adds the message and all attachments of each match. With `deduplicate`,
        equal files and messages are exported once, and the manifest lists all their custodians.
        """
        flags = encode_flags(include_family=include_family, deduplicate=deduplicate)
        await self._download_archive({"query": query, **flags}, path)

    async def export_production(
        self,
        query: str,
        path: FilePath,
        bates_prefix: str,
        *,
        bates_start: int = 1,
        fields: Iterable[str] = (),
        include_family: bool = False,
        deduplicate: bool = False,
    ) -> None:
        """Write natives, texts and a Concordance load file to the ZIP archive at `path`.

        `fields` names further columns: label fields, "document.id" or "document.warning". With
        `deduplicate`, the field "custodian" has the values of all copies.
        """
        options = {
            "bates_prefix": bates_prefix,
            "bates_start": bates_start,
            "fields": list_keywords(fields),
        }
        flags = encode_flags(include_family=include_family, deduplicate=deduplicate)
        body = {"query": query, "concordance": options, **flags}
        await self._download_archive(body, path)

    async def _download_archive(self, body: dict[str, Any], path: FilePath) -> None:
        route = "/v1/export-by-query"
        await download_file(self._transport, "POST", route, path, check_archive, json=body)

    async def download_backup(self, path: FilePath, *, since: FilePath | None = None) -> None:
        """Write an encrypted backup to `path`. A file there is replaced only by a complete one.

        With `since`, the path of an earlier backup, omit the documents that are unchanged.
        """
        method, options = "GET", {}
        if since is not None:
            body = await self._runtime.run_blocking(build_incremental_body, path, since)
            method, options = "POST", body.get_request_options()
        await download_file(self._transport, method, "/v1/backup", path, check_backup, **options)

    async def import_documents(
        self,
        documents: Iterable[ImportItem] | AsyncIterable[ImportItem],
        *,
        replace: bool = False,
        batch_bytes: int = DEFAULT_BATCH_BYTES,
    ) -> int:
        """Store each `Put` or mapping in the import format, and return the number of `documents`.

        They are read once, by a worker thread unless they are asynchronous, and about
        `batch_bytes` of them are in memory. A failure leaves a part stored, and the import may be
        repeated. With `replace`, a document without content may overwrite one that has content.
        """
        return await Import(self._transport, replace).send_documents(documents, batch_bytes)

    async def import_file(self, path: FilePath, *, replace: bool = False) -> int:
        """Like `import_documents`, but stream the JSON Lines at `path` in one request."""
        return await Import(self._transport, replace).send_file(path)

    async def read_audit_log(
        self, since: str | None = None, until: str | None = None
    ) -> AsyncGenerator[dict[str, Any], None]:
        """Yield the audit records of all gateways between two UTC dates, in order of time.

        After the last one, raise the code "incomplete_audit_log" if any is missing or altered.
        """
        dates = {name: date for name, date in (("since", since), ("until", until)) if date}
        async with self._runtime.enter_blocking(lambda: tempfile.TemporaryFile()) as file:
            await self._transport.send_request("GET", "/v1/audit", params=dates, output=file)
            async for page in self._runtime.iter_blocking(iter_audit_pages(file)):
                for record in page:
                    yield record

    async def set_audit_retention(self, days: int | None) -> None:
        """Delete the audit records that are older than `days`, now and later. None keeps all."""
        await self._transport.send_update("PUT", "/v1/audit/retention", json={"days": days})

    async def get_upgrade_status(self) -> dict[str, Any]:
        """Return the cluster version, and the release and the readiness of each process."""
        return dict(await self._transport.send_request("GET", "/v1/upgrade"))

    async def finalize_upgrade(self) -> None:
        """End a rolling upgrade. Raise unless every process runs the new release."""
        await self._transport.send_update("POST", "/v1/upgrade/finalize")

    async def get_time_zone(self) -> str:
        """Return the IANA name of the time zone of the dates that state none."""
        return str((await self._transport.send_request("GET", "/v1/time-zone"))["time_zone"])

    async def set_time_zone(self, name: str) -> None:
        """Set the time zone by its IANA `name`. It also applies to the stored documents."""
        await self._transport.send_update("PUT", "/v1/time-zone", json={"time_zone": name})

    async def create_hold(self, name: str, query: str) -> Hold:
        """Place a hold. Deleting or replacing a match then raises the code "on_hold"."""
        body = {"name": name, "query": query}
        reply = await self._transport.send_request("POST", "/v1/holds", json=body)
        return decode_reply(Hold, reply)

    async def list_holds(self) -> list[Hold]:
        """Return the holds, oldest first."""
        reply = await self._transport.send_request("GET", "/v1/holds")
        return [decode_reply(Hold, hold) for hold in reply["holds"]]

    async def release_hold(self, name: str) -> None:
        """Release a hold. An unknown `name` raises the code "not_found"."""
        await self._transport.send_update("DELETE", build_path("/v1/holds/{name}", name=name))

    async def list_jobs(self) -> list[Job]:
        """Return the open jobs and then the recently ended ones, latest first."""
        reply = await self._transport.send_request("GET", "/v1/jobs")
        return [decode_reply(Job, job) for job in reply["jobs"]]

    async def get_job(self, job_id: int) -> Job:
        """Return a job, with its progress or its result."""
        return decode_reply(Job, await self._transport.send_request("GET", f"/v1/jobs/{job_id:d}"))

    async def wait_for_job(self, job_id: int) -> Job:
        """Return a job once it is finished. Raise the code "job_ended" if it ends otherwise."""
        while (job := await self.get_job(job_id)).status in ("running", "interrupted"):
            await self._runtime.sleep(JOB_POLL_SECONDS)
        if job.status != "finished":
            cause = f": {job.error}" if job.error else ""
            raise SealdexError("job_ended", f"job {job_id} has the status {job.status}{cause}")
        return job

    async def start_backup(self, store: str, name: str, *, since: str | None = None) -> Job:
        """Start a backup into one of the gateways' stores, without what the backup `since` has."""
        return await self._start_job("backup", {"store": store, "name": name, "since": since})

    async def start_restore(self, store: str, name: str, *, trust_labels: bool = False) -> Job:
        """Start the restore of a backup in one of the gateways' stores."""
        body = {"store": store, "name": name, "trust_labels": trust_labels}
        return await self._start_job("restore", body)

    async def start_verification(self) -> Job:
        """Start a check of every stored file. The job's result has a list of "problems"."""
        return await self._start_job("verify", {})

    async def _start_job(self, kind: str, body: dict[str, Any]) -> Job:
        reply = await self._transport.send_request("POST", f"/v1/{kind}-jobs", json=body)
        return decode_reply(Job, reply)

    async def cancel_job(self, job_id: int) -> Job:
        """Stop a job for good. What it has applied stays, and a finished one stays finished."""
        reply = await self._transport.send_request("POST", f"/v1/jobs/{job_id:d}/cancel")
        return decode_reply(Job, reply)

    async def create_directory_rule(
        self, directory: str, keywords: Iterable[str] = (), path_labels: str | None = None
    ) -> str:
        """Make `sealdex add` label the files under `directory`, "HOST:/path/". Return the ID."""
        body = {"directory": directory, "keywords": list_keywords(keywords)}
        reply = await self._transport.send_request(
            "POST", "/v1/directory-rules", json={**body, "path_labels": path_labels}
        )
        return str(reply["id"])

    async def list_directory_rules(self) -> list[dict[str, Any]]:
        """Return the directory rules, sorted by directory."""
        return list((await self._transport.send_request("GET", "/v1/directory-rules"))["rules"])

    async def remove_directory_rule(self, rule_id: str) -> None:
        """Remove a directory rule. Stored documents keep their labels."""
        await self._transport.send_update(
            "DELETE", build_path("/v1/directory-rules/{id}", id=rule_id)
        )

    async def apply_batch(self, operations: Iterable[Put | Delete]) -> None:
        """Apply `operations` in order, all or nothing."""
        body = {"operations": [encode_operation(operation) for operation in operations]}
        await self._transport.send_update("POST", "/v1/batch", json=body)

    async def upload_file(
        self,
        document_id: str,
        path: FilePath,
        keywords: Iterable[str] = (),
        *,
        if_match: str | None = None,
        if_none_match: str | None = None,
        expand_attachments: bool = False,
    ) -> Upload:
        """Stream the file at `path` to the gateway, which stores it and indexes its words.

        With `expand_attachments`, each attachment of a message becomes a document of its own.
        """
        async with (
            self._runtime.limit_open_files(),
            self._runtime.enter_blocking(lambda: open(path, "rb")) as file,
        ):
            if not file.seekable():
                raise ValueError(f"{path} is not seekable, so a retry could not read it again")
            form = encode_upload(Path(path).name, file, keywords, expand_attachments)
            return await self._send_upload(document_id, form, if_match, if_none_match)

    async def upload_bytes(
        self,
        document_id: str,
        content: bytes | bytearray | memoryview,
        keywords: Iterable[str] = (),
        *,
        file_name: str | None = None,
        if_match: str | None = None,
        if_none_match: str | None = None,
        expand_attachments: bool = False,
    ) -> Upload:
        """Like `upload_file`. `file_name` defaults to the last path segment of `document_id`."""
        if not isinstance(content, bytes | bytearray | memoryview):
            raise TypeError(f"content must be bytes, got a {type(content).__name__}")
        name = file_name or PurePosixPath(document_id).name or document_id
        form = encode_upload(name, io.BytesIO(content), keywords, expand_attachments)
        return await self._send_upload(document_id, form, if_match, if_none_match)

    async def _send_upload(
        self,
        document_id: str,
        form: dict[str, Any],
        if_match: str | None,
        if_none_match: str | None,
    ) -> Upload:
        path, headers = build_document_path(document_id), encode_condition(if_match, if_none_match)
        reply = await self._transport.send_request("PUT", path, headers=headers, **form)
        return decode_reply(Upload, reply)

    async def get_document(self, document_id: str) -> Document | None:
        """Return a document's keywords and metadata, or None if it does not exist."""
        try:
            reply = await self._transport.send_request("GET", build_document_path(document_id))
        except SealdexError as error:
            if error.code == "not_found":
                return None
            raise
        return decode_reply(Document, reply)

    async def get_content(self, document_id: str) -> bytes:
        """Return the stored bytes. An unknown `document_id` raises the code "not_found"."""
        path = build_document_path(document_id, "/content")
        return bytes(await self._transport.send_request("GET", path, is_json=False))

    async def get_text(self, document_id: str) -> Text:
        """Return the readable text of a document. Its `truncated` is set if it is incomplete."""
        path = build_document_path(document_id, "/text")
        reply = await self._transport.send_request("POST", path, json={})
        text = Text("".join(reply["text"]))
        text.truncated, text.from_index = reply["truncated"], reply["from_index"]
        return text

    async def search_documents(
        self,
        keywords: Iterable[str] = (),
        *,
        any_of: Iterable[Iterable[str]] = (),
        exclude: Iterable[str] = (),
        query: str | None = None,
        limit: int | None = None,
        cursor: str | None = None,
        count: bool = True,
        sort: str | None = None,
        explain: bool = False,
        allow_outdated: bool = False,
        container_id: str | None = None,
        include: Iterable[Literal["metadata", "excerpts"]] = (),
        excerpt_count: int | None = None,
        facets: Iterable[str] = (),
        facet_limit: int | None = None,
        list_fields: bool = False,
        stemming: bool = False,
        language: str | None = None,
        include_family: bool = False,
        family_id: str | None = None,
        deduplicate: bool = False,
    ) -> SearchResult:
        """Find documents with all `keywords`, one of each `any_of` group, and none of `exclude`.

        `query` adds conditions in the query language. Without `limit`, every ID is returned.
        `count=False` skips the total, and `explain` names the terms that match nothing. `sort` is
        "relevance", "date", or a label field as in "amount:desc". With `allow_outdated`, whole
        words do not wait for files that are being indexed again after an upgrade. `container_id`
        selects the members of a mailbox or an archive. `include_family` adds the message and all
        attachments of each match, and `family_id` selects those of one document. With
        `deduplicate`, equal files and messages count once, and `duplicates` lists their custodians.

        `include` fills `hits`, each with up to `excerpt_count` passages. `facets` names the label
        fields, or "date.year" and "date.month", whose `facet_limit` commonest values are counted
        among all matches. `list_fields` fills `fields`. The query "*" matches every document.

        With `stemming`, every word matches its other forms, as "lease~" does in `query`. Their
        `language` is "english", the default, "french", "german" or "spanish".
        """
        search = Search(
            keywords=keywords,
            any_of=any_of,
            exclude=exclude,
            query=query,
            limit=limit,
            cursor=cursor,
            count=count,
            sort=sort,
            explain=explain,
            allow_outdated=allow_outdated,
            container_id=container_id,
            include=include,
            excerpt_count=excerpt_count,
            facets=facets,
            facet_limit=facet_limit,
            list_fields=list_fields,
            stemming=stemming,
            language=language,
            include_family=include_family,
            family_id=family_id,
        )
        body = {**encode_search(search), **encode_flags(deduplicate=deduplicate)}
        reply = await self._transport.send_request("POST", "/v1/search", json=body)
        return decode_search_result(reply)

    async def search_many(self, searches: Iterable[Search]) -> list[SearchResult]:
        """Run up to 256 `searches` in one request, and return their results in order."""
        body = {"searches": [encode_search(search) for search in searches]}
        reply = await self._transport.send_request("POST", "/v1/multi-search", json=body)
        return [decode_search_result(result) for result in reply["results"]]

    async def report_terms(
        self,
        terms: Iterable[str],
        *,
        query: str | None = None,
        group_by: str | None = None,
        stemming: bool = False,
        language: str | None = None,
        deduplicate: bool = False,
    ) -> TermReport:
        """Count the hits of up to 1,000 `terms` among the matches of `query`, in one snapshot.

        `group_by` is a label field such as "custodian". An invalid term has its error in its row.
        With `deduplicate`, equal files and messages count once, in the group of each copy.
        """
        body = {
            "terms": list_keywords(terms),
            "query": query,
            "group_by": group_by,
            "stemming": stemming,
            "language": language,
            **encode_flags(deduplicate=deduplicate),
        }
        reply = await self._transport.send_request("POST", "/v1/term-report", json=body)
        rows = [
            TermRow(row["term"], None if "error" in row else decode_counts(row), row.get("error"))
            for row in reply["terms"]
        ]
        return TermReport(reply["log_index"], rows, decode_counts(reply["total"]))

    async def save_search(
        self, name: str, query: str, *, max_matches: int | None = None
    ) -> SavedSearch:
        """Save `query` for the caller. Its matches count as seen, unless `name` already has it.

        It can record `max_matches` seen matches: 10,000 by default, and at most 100,000.
        """
        path = build_path("/v1/saved-searches/{name}", name=name)
        body = {"query": query, "max_matches": max_matches}
        return decode_reply(SavedSearch, await self._transport.send_request("PUT", path, json=body))

    async def list_saved_searches(self) -> list[SavedSearch]:
        """Return the caller's saved searches, by name."""
        reply = await self._transport.send_request("GET", "/v1/saved-searches")
        return [decode_reply(SavedSearch, search) for search in reply["saved_searches"]]

    async def remove_saved_search(self, name: str) -> None:
        """Remove a saved search. An unknown `name` raises the code "not_found"."""
        path = build_path("/v1/saved-searches/{name}", name=name)
        await self._transport.send_update("DELETE", path)

    async def list_new_matches(self, name: str, *, limit: int | None = None) -> NewMatches:
        """Return the matches of a saved search that are not marked as seen, and mark none."""
        path = build_path("/v1/saved-searches/{name}/new-matches", name=name)
        reply = await self._transport.send_request("POST", path, json={"limit": limit})
        return decode_reply(NewMatches, reply)

    async def mark_matches_seen(self, name: str, matches: NewMatches) -> None:
        """Mark `matches.ids` as seen, but no document that has matched or changed since."""
        path = build_path("/v1/saved-searches/{name}/seen", name=name)
        await self._transport.send_update("POST", path, json={"receipt": matches.receipt})

    async def get_status(self) -> dict[str, Any]:
        """Return the state of the cluster and of each server."""
        return dict(await self._transport.send_request("GET", "/v1/status"))

    async def accept_loss(self) -> dict[str, Any]:
        """End the waits under `waiting_servers` in the status, which can lose updates."""
        return dict(await self._transport.send_request("POST", "/v1/accept-loss"))

    async def start_key_rotation(self) -> dict[str, Any]:
        """Switch the cluster to the next master key, and return `master_key` of the status."""
        return dict(await self._transport.send_request("POST", "/v1/key-rotation"))


def encode_upload(
    name: str, file: IO[bytes], keywords: Iterable[str], expand_attachments: bool
) -> dict[str, Any]:
    name = name.replace("\\", "_")
    # httpx writes these characters of a part's file name ambiguously, and "=?" starts an
    # encoded word of mail.
    is_ambiguous = set(name) & set('%"\r\n') or name.startswith("=?")
    exact_name = {"file_name": name} if is_ambiguous else {}
    expansion = {"expand_attachments": "true"} if expand_attachments else {}
    data = {"keyword": list_keywords(keywords), **exact_name, **expansion}
    return {"data": data, "files": {"file": (name, file)}}


def encode_condition(if_match: str | None, if_none_match: str | None = None) -> dict[str, str]:
    headers = {"If-Match": if_match, "If-None-Match": if_none_match}
    return {name: value for name, value in headers.items() if value is not None}


def encode_label_change(added: Iterable[str], removed: Iterable[str]) -> dict[str, list[str]]:
    return {"add_keywords": list_keywords(added), "remove_keywords": list_keywords(removed)}


def encode_flags(**flags: bool) -> dict[str, bool]:
    # A gateway of an earlier release refuses these fields even if they are false.
    return {name: True for name, is_set in flags.items() if is_set}


def decode_counts(reply: dict[str, Any]) -> HitCounts:
    groups = {group["value"]: decode_counts(group) for group in reply.get("groups", [])}
    return HitCounts(
        reply["document_count"],
        reply["hits"],
        reply["unique_hits"],
        reply["hits_with_families"],
        groups,
    )


def encode_search(search: Search) -> dict[str, object]:
    # A gateway of an earlier release refuses these fields even if they are null.
    later_fields = {
        "include": list_keywords(search.include) or None,
        "excerpt_count": search.excerpt_count,
        "facets": list_keywords(search.facets) or None,
        "facet_limit": search.facet_limit,
        "list_fields": search.list_fields or None,
        "stemming": search.stemming or None,
        "language": search.language,
        "include_family": search.include_family or None,
        "family_id": search.family_id,
    }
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
        "allow_outdated": search.allow_outdated,
        "container_id": search.container_id,
        **{name: value for name, value in later_fields.items() if value is not None},
    }


def decode_search_result(reply: dict[str, Any]) -> SearchResult:
    decoded = dict(reply)
    if "hits" in reply:
        decoded["hits"] = [decode_hit(hit) for hit in reply["hits"]]
    if "facets" in reply:
        decoded["facets"] = {
            name: [decode_reply(FacetValue, value) for value in values]
            for name, values in reply["facets"].items()
        }
    if "fields" in reply:
        decoded["fields"] = {field["name"]: field["count"] for field in reply["fields"]}
    if "duplicates" in reply:
        groups = reply["duplicates"]
        decoded["duplicates"] = {
            group["id"]: decode_reply(DuplicateGroup, group) for group in groups
        }
    return decode_reply(SearchResult, decoded)


def decode_hit(hit: dict[str, Any]) -> Hit:
    addresses = {"senders": hit.get("from", []), "recipients": hit.get("to", [])}
    return decode_reply(Hit, hit | addresses)


def encode_operation(operation: Put | Delete) -> dict[str, object]:
    if isinstance(operation, Delete):
        return {"op": "delete", "id": operation.id}
    keywords = list_keywords(operation.keywords)
    return {"op": "put", "id": operation.id, "keywords": keywords, "text": operation.text}


def build_document_path(document_id: str, suffix: str = "") -> str:
    return build_path("/v1/documents/{id}" + suffix, id=document_id)


def decode_reply(reply_type: type[Reply], body: dict[str, Any]) -> Reply:
    """Build `reply_type` from `body`, ignoring fields that a newer gateway adds."""
    names = {field.name for field in dataclasses.fields(reply_type)}
    return reply_type(**{name: body[name] for name in names & body.keys()})
