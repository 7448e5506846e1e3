"""The methods of the API."""

import dataclasses
import os
import struct
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import IO, Any, Literal, TypeVar

from sealdex._access import Access
from sealdex._audit import iter_audit_records
from sealdex._transport import Transport, build_path
from sealdex._types import (
    Delete,
    Document,
    FacetValue,
    Hit,
    HitCounts,
    Hold,
    Job,
    Put,
    SealdexError,
    Search,
    SearchResult,
    TermReport,
    TermRow,
    Text,
    Upload,
)

Reply = TypeVar("Reply", Document, FacetValue, Hit, Hold, Job, SearchResult, Upload)

JOB_POLL_SECONDS = 0.5
# The ZIP64 locator, which only a large archive has, and the end record without a comment.
ZIP_END = struct.Struct("<4s4xQ4x4s8xII2x")
ZIP_END_RECORD_BYTES = 22
ZIP64_END_RECORD_BYTES = 56


class Client:
    """A client of one or more gateways, which threads and forked processes may share.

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
        if "?" in url or "#" in url:
            raise ValueError(f"url must not have a query or a fragment, got {url!r}")
        ca_file = ca_file or os.environ.get("SEALDEX_CA_FILE")
        self._transport = Transport(urls, api_key.strip(), ca_file, timeout, retry_timeout)
        self.access = Access(self._transport)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections."""
        self._transport.close()

    def put_document(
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
            self.apply_batch([Put(document_id, list_keywords(keywords), text)])
            return
        self._transport.send_update(
            "PUT",
            build_document_path(document_id),
            headers=encode_condition(if_match, if_none_match),
            json={"keywords": list_keywords(keywords), "text": text},
        )

    def delete_document(self, document_id: str, *, if_match: str | None = None) -> None:
        """Delete a document. Without `if_match`, an unknown `document_id` is not an error."""
        if if_match is None:
            self.apply_batch([Delete(document_id)])
            return
        path = build_document_path(document_id)
        self._transport.send_update("DELETE", path, headers=encode_condition(if_match))

    def release_container(self, container_id: str) -> None:
        """Release a container's members from the walls and holds that they have inherited."""
        self._transport.send_update("POST", build_document_path(container_id, "/release"))

    def change_labels(
        self,
        document_id: str,
        add_keywords: Iterable[str] = (),
        remove_keywords: Iterable[str] = (),
        *,
        if_match: str | None = None,
    ) -> None:
        """Add and remove labels atomically. The content stays."""
        self._transport.send_update(
            "PATCH",
            build_document_path(document_id),
            headers=encode_condition(if_match),
            json=encode_label_change(add_keywords, remove_keywords),
        )

    def update_by_query(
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
        body = {"query": query, "dry_run": dry_run, **change, **encode_family(include_family)}
        reply = self._transport.send_request("POST", "/v1/update-by-query", json=body)
        return int(reply["count" if dry_run else "updated"])

    def delete_by_query(
        self, query: str, expected_count: int | None = None, *, dry_run: bool = False
    ) -> int:
        """Delete every match if there are `expected_count`, and return the number of deletes.

        A mailbox or archive counts only if all its members match. With `dry_run`, delete nothing
        and return the value for `expected_count`.
        """
        body = {"query": query, "expected_count": expected_count, "dry_run": dry_run}
        reply = self._transport.send_request("POST", "/v1/delete-by-query", json=body)
        return int(reply["count" if dry_run else "deleted"])

    def export_by_query(
        self, query: str, path: str | os.PathLike[str], *, include_family: bool = False
    ) -> None:
        """Write the contents of all matches and manifest.csv to the ZIP archive at `path`.

        `include_family` adds the message and all attachments of each match.
        """
        self._download_archive({"query": query, **encode_family(include_family)}, path)

    def export_production(
        self,
        query: str,
        path: str | os.PathLike[str],
        bates_prefix: str,
        *,
        bates_start: int = 1,
        fields: Iterable[str] = (),
        include_family: bool = False,
    ) -> None:
        """Write natives, texts and a Concordance load file to the ZIP archive at `path`.

        `fields` names further columns: label fields, "document.id" or "document.warning".
        """
        options = {
            "bates_prefix": bates_prefix,
            "bates_start": bates_start,
            "fields": list_keywords(fields),
        }
        body = {"query": query, "concordance": options, **encode_family(include_family)}
        self._download_archive(body, path)

    def _download_archive(self, body: dict[str, Any], path: str | os.PathLike[str]) -> None:
        with tempfile.TemporaryDirectory(dir=Path(path).parent) as directory:
            with tempfile.NamedTemporaryFile(dir=directory, delete=False) as file:
                self._transport.send_request("POST", "/v1/export-by-query", json=body, output=file)
                check_archive(file)
                os.fsync(file.fileno())
            os.replace(file.name, path)

    def read_audit_log(
        self, since: str | None = None, until: str | None = None
    ) -> Iterator[dict[str, Any]]:
        """Yield the audit records of all gateways between two UTC dates, in order of time.

        After the last one, raise the code "incomplete_audit_log" if any is missing or altered.
        """
        dates = {name: date for name, date in (("since", since), ("until", until)) if date}
        with tempfile.TemporaryFile() as file:
            self._transport.send_request("GET", "/v1/audit", params=dates, output=file)
            file.seek(0)
            yield from iter_audit_records(file)

    def set_audit_retention(self, days: int | None) -> None:
        """Delete the audit records that are older than `days`, now and later. None keeps all."""
        self._transport.send_update("PUT", "/v1/audit/retention", json={"days": days})

    def get_upgrade_status(self) -> dict[str, Any]:
        """Return the cluster version, and the release and the readiness of each process."""
        return dict(self._transport.send_request("GET", "/v1/upgrade"))

    def finalize_upgrade(self) -> None:
        """End a rolling upgrade. Raise unless every process runs the new release."""
        self._transport.send_update("POST", "/v1/upgrade/finalize")

    def get_time_zone(self) -> str:
        """Return the IANA name of the time zone of the dates that state none."""
        return str(self._transport.send_request("GET", "/v1/time-zone")["time_zone"])

    def set_time_zone(self, name: str) -> None:
        """Set the time zone by its IANA `name`. It also applies to the stored documents."""
        self._transport.send_update("PUT", "/v1/time-zone", json={"time_zone": name})

    def create_hold(self, name: str, query: str) -> Hold:
        """Place a hold. Deleting or replacing a match then raises the code "on_hold"."""
        body = {"name": name, "query": query}
        reply = self._transport.send_request("POST", "/v1/holds", json=body)
        return decode_reply(Hold, reply)

    def list_holds(self) -> list[Hold]:
        """Return the holds, oldest first."""
        reply = self._transport.send_request("GET", "/v1/holds")
        return [decode_reply(Hold, hold) for hold in reply["holds"]]

    def release_hold(self, name: str) -> None:
        """Release a hold. An unknown `name` raises the code "not_found"."""
        self._transport.send_update("DELETE", build_path("/v1/holds/{name}", name=name))

    def list_jobs(self) -> list[Job]:
        """Return the open jobs and then the recently ended ones, latest first."""
        reply = self._transport.send_request("GET", "/v1/jobs")
        return [decode_reply(Job, job) for job in reply["jobs"]]

    def get_job(self, job_id: int) -> Job:
        """Return a job, with its progress or its result."""
        return decode_reply(Job, self._transport.send_request("GET", f"/v1/jobs/{job_id:d}"))

    def wait_for_job(self, job_id: int) -> Job:
        """Return a job once it is finished. Raise the code "job_ended" if it ends otherwise."""
        while (job := self.get_job(job_id)).status in ("running", "interrupted"):
            time.sleep(JOB_POLL_SECONDS)
        if job.status != "finished":
            cause = f": {job.error}" if job.error else ""
            raise SealdexError("job_ended", f"job {job_id} has the status {job.status}{cause}")
        return job

    def start_backup(self, store: str, name: str, *, since: str | None = None) -> Job:
        """Start a backup into one of the gateways' stores, without what the backup `since` has."""
        return self._start_job("backup", {"store": store, "name": name, "since": since})

    def start_restore(self, store: str, name: str, *, trust_labels: bool = False) -> Job:
        """Start the restore of a backup in one of the gateways' stores."""
        body = {"store": store, "name": name, "trust_labels": trust_labels}
        return self._start_job("restore", body)

    def start_verification(self) -> Job:
        """Start a check of every stored file. The job's result has a list of "problems"."""
        return self._start_job("verify", {})

    def _start_job(self, kind: str, body: dict[str, Any]) -> Job:
        reply = self._transport.send_request("POST", f"/v1/{kind}-jobs", json=body)
        return decode_reply(Job, reply)

    def cancel_job(self, job_id: int) -> Job:
        """Stop a job for good. What it has applied stays, and a finished one stays finished."""
        reply = self._transport.send_request("POST", f"/v1/jobs/{job_id:d}/cancel")
        return decode_reply(Job, reply)

    def create_directory_rule(
        self, directory: str, keywords: Iterable[str] = (), path_labels: str | None = None
    ) -> str:
        """Make `sealdex add` label the files under `directory`, "HOST:/path/". Return the ID."""
        body = {"directory": directory, "keywords": list_keywords(keywords)}
        reply = self._transport.send_request(
            "POST", "/v1/directory-rules", json={**body, "path_labels": path_labels}
        )
        return str(reply["id"])

    def list_directory_rules(self) -> list[dict[str, Any]]:
        """Return the directory rules, sorted by directory."""
        return list(self._transport.send_request("GET", "/v1/directory-rules")["rules"])

    def remove_directory_rule(self, rule_id: str) -> None:
        """Remove a directory rule. Stored documents keep their labels."""
        self._transport.send_update("DELETE", build_path("/v1/directory-rules/{id}", id=rule_id))

    def apply_batch(self, operations: Iterable[Put | Delete]) -> None:
        """Apply `operations` in order, all or nothing."""
        body = {"operations": [encode_operation(operation) for operation in operations]}
        self._transport.send_update("POST", "/v1/batch", json=body)

    def upload_file(
        self,
        document_id: str,
        path: str | os.PathLike[str],
        keywords: Iterable[str] = (),
        *,
        if_match: str | None = None,
        if_none_match: str | None = None,
        expand_attachments: bool = False,
    ) -> Upload:
        """Stream the file at `path` to the gateway, which stores it and indexes its words.

        With `expand_attachments`, each attachment of a message becomes a document of its own.
        """
        name = Path(path).name.replace("\\", "_")
        # httpx writes these characters of a part's file name ambiguously, and "=?" starts an
        # encoded word of mail.
        is_ambiguous = set(name) & set('%"\r\n') or name.startswith("=?")
        exact_name = {"file_name": name} if is_ambiguous else {}
        expansion = {"expand_attachments": "true"} if expand_attachments else {}
        with open(path, "rb") as file:
            if not file.seekable():
                raise ValueError(f"{path} is not seekable, so a retry could not read it again")
            reply = self._transport.send_request(
                "PUT",
                build_document_path(document_id),
                headers=encode_condition(if_match, if_none_match),
                data={"keyword": list_keywords(keywords), **exact_name, **expansion},
                files={"file": (name, file)},
            )
        return decode_reply(Upload, reply)

    def get_document(self, document_id: str) -> Document | None:
        """Return a document's keywords and metadata, or None if it does not exist."""
        try:
            reply = self._transport.send_request("GET", build_document_path(document_id))
        except SealdexError as error:
            if error.code == "not_found":
                return None
            raise
        return decode_reply(Document, reply)

    def get_content(self, document_id: str) -> bytes:
        """Return the stored bytes. An unknown `document_id` raises the code "not_found"."""
        path = build_document_path(document_id, "/content")
        return bytes(self._transport.send_request("GET", path, is_json=False))

    def get_text(self, document_id: str) -> Text:
        """Return the readable text of a document. Its `truncated` is set if it is incomplete."""
        path = build_document_path(document_id, "/text")
        reply = self._transport.send_request("POST", path, json={})
        text = Text("".join(reply["text"]))
        text.truncated, text.from_index = reply["truncated"], reply["from_index"]
        return text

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
    ) -> SearchResult:
        """Find documents with all `keywords`, one of each `any_of` group, and none of `exclude`.

        `query` adds conditions in the query language. Without `limit`, every ID is returned.
        `count=False` skips the total, and `explain` names the terms that match nothing. `sort` is
        "relevance", "date", or a label field as in "amount:desc". With `allow_outdated`, whole
        words do not wait for files that are being indexed again after an upgrade. `container_id`
        selects the members of a mailbox or an archive. `include_family` adds the message and all
        attachments of each match, and `family_id` selects those of one document.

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
        reply = self._transport.send_request("POST", "/v1/search", json=encode_search(search))
        return decode_search_result(reply)

    def search_many(self, searches: Iterable[Search]) -> list[SearchResult]:
        """Run up to 256 `searches` in one request, and return their results in order."""
        body = {"searches": [encode_search(search) for search in searches]}
        reply = self._transport.send_request("POST", "/v1/multi-search", json=body)
        return [decode_search_result(result) for result in reply["results"]]

    def report_terms(
        self,
        terms: Iterable[str],
        *,
        query: str | None = None,
        group_by: str | None = None,
        stemming: bool = False,
        language: str | None = None,
    ) -> TermReport:
        """Count the hits of up to 1,000 `terms` among the matches of `query`, in one snapshot.

        `group_by` is a label field such as "custodian". An invalid term has its error in its row.
        """
        body = {
            "terms": list_keywords(terms),
            "query": query,
            "group_by": group_by,
            "stemming": stemming,
            "language": language,
        }
        reply = self._transport.send_request("POST", "/v1/term-report", json=body)
        rows = [
            TermRow(row["term"], None if "error" in row else decode_counts(row), row.get("error"))
            for row in reply["terms"]
        ]
        return TermReport(reply["log_index"], rows, decode_counts(reply["total"]))

    def get_status(self) -> dict[str, Any]:
        """Return the state of the cluster and of each server."""
        return dict(self._transport.send_request("GET", "/v1/status"))

    def accept_loss(self) -> dict[str, Any]:
        """End the waits under `waiting_servers` in the status, which can lose updates."""
        return dict(self._transport.send_request("POST", "/v1/accept-loss"))

    def start_key_rotation(self) -> dict[str, Any]:
        """Switch the cluster to the next master key, and return `master_key` of the status."""
        return dict(self._transport.send_request("POST", "/v1/key-rotation"))


def list_keywords(keywords: Iterable[str]) -> list[str]:
    # A string satisfies Iterable[str], but would be split into characters.
    if isinstance(keywords, str):
        raise TypeError(f"expected a list of keywords, got the string {keywords!r}")
    return list(keywords)


def check_archive(file: IO[bytes]) -> None:
    """Detect a truncated download, which an HTTP/1.0 proxy ends like a complete one.

    A match can be an archive too. The offsets in its end record are relative to its own start.
    """
    length = file.seek(0, os.SEEK_END)
    file.seek(max(0, length - ZIP_END.size))
    fields = ZIP_END.unpack(file.read().rjust(ZIP_END.size, b"\0"))
    zip64_signature, zip64_offset, signature, directory_length, directory_offset = fields
    expected_lengths = [directory_offset + directory_length + ZIP_END_RECORD_BYTES]
    if zip64_signature == b"PK\x06\x07":
        expected_lengths.append(zip64_offset + ZIP64_END_RECORD_BYTES + ZIP_END.size)
    if signature != b"PK\x05\x06" or length not in expected_lengths:
        message = f"the download is incomplete: its {length} bytes lack the archive's end record"
        raise SealdexError("invalid_reply", message)


def encode_condition(if_match: str | None, if_none_match: str | None = None) -> dict[str, str]:
    headers = {"If-Match": if_match, "If-None-Match": if_none_match}
    return {name: value for name, value in headers.items() if value is not None}


def encode_label_change(added: Iterable[str], removed: Iterable[str]) -> dict[str, list[str]]:
    return {"add_keywords": list_keywords(added), "remove_keywords": list_keywords(removed)}


def encode_family(include_family: bool) -> dict[str, bool]:
    # A gateway of an earlier release refuses this field even if it is false.
    return {"include_family": True} if include_family else {}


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
        "family_id": search.family_id,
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
