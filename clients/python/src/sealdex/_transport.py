"""HTTP requests with retries, idempotency keys and failover between gateways."""

import json
import math
import random
import ssl
import time
import uuid
from collections.abc import AsyncIterator
from typing import IO, Any
from urllib.parse import quote

import h11
import httpx

from sealdex._runtime import Runtime
from sealdex._types import SealdexError

RETRYABLE_STATUSES = {None, 408, 428, 429, 502, 503, 504}
READING_POST_SUFFIXES = (
    "/search",
    "/multi-search",
    "/v1/term-report",
    "/new-matches",
    "/text",
    "/export-by-query",
    "/backup",
    "/v1/accept-loss",
)
# Lets a gateway refuse an attempt if it may have forgotten an earlier one that applied.
LOG_INDEX_HEADER = "Sealdex-Log-Index"
# An update first fetches an index that is older, so that its retries do not expire at once.
MAX_LOG_INDEX_AGE_SECONDS = 10.0
CONNECT_TIMEOUT_SECONDS = 5.0
INITIAL_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 2.0
CHUNK_BYTES = 1 << 20


class Transport:
    def __init__(
        self,
        runtime_type: type[Runtime],
        urls: list[str],
        api_key: str,
        ca_file: str | None,
        timeout: float,
        retry_timeout: float,
    ) -> None:
        self._urls = urls
        self._preferred_index = 0
        self._log_index = "0"
        self._log_index_time = -math.inf
        self._retry_timeout = retry_timeout
        self.runtime = runtime_type(
            headers={"Authorization": f"Bearer {api_key}"},
            verify=ssl.create_default_context(cafile=ca_file),
            timeout=httpx.Timeout(timeout, connect=CONNECT_TIMEOUT_SECONDS),
            # A proxy from the environment would see plain HTTP requests.
            trust_env=all(url.startswith("https:") for url in urls),
        )

    async def send_update(self, method: str, path: str, **options: Any) -> None:
        """Like `send_request`, for an update that the status alone confirms."""
        await self.send_request(method, path, is_json=False, **options)

    async def send_request(
        self,
        method: str,
        path: str,
        *,
        headers: dict[str, str] | None = None,
        output: IO[bytes] | None = None,
        is_json: bool = True,
        **body: Any,
    ) -> Any:
        """Return a successful response's body, or raise SealdexError. `body` is passed to httpx.

        With `output`, the response's body replaces the content of that file. Otherwise it is
        parsed if `is_json`, and invalid JSON counts as cut short, as an HTTP/1.0 proxy leaves it.
        """
        headers = {"Idempotency-Key": uuid.uuid4().hex, **(headers or {})}
        if is_update(method, path):
            await self._refresh_log_index()
        index = self._preferred_index
        errors: list[SealdexError] = []
        deadline = None
        backoff = INITIAL_BACKOFF_SECONDS
        has_refreshed_index = False
        while True:
            url = self._urls[index]
            may_have_applied = is_update(method, path) and any(map(is_outcome_unknown, errors))
            # With a later index, an attempt that the cluster has forgotten would apply again.
            if not may_have_applied:
                headers[LOG_INDEX_HEADER] = self._log_index
            try:
                exchange = self.runtime.open_exchange(method, url + path, headers=headers, **body)
                async with exchange as (response, chunks):
                    self._store_log_index(response)
                    if response.is_success:
                        reply = await self._read_body(chunks, output, is_json)
                    else:
                        error = parse_error(response.status_code, await join_chunks(chunks))
            except (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout) as cause:
                error = SealdexError("unavailable", f"cannot connect to {url}: {cause}")
            except h11.LocalProtocolError as cause:
                # An upload's length differs from its Content-Length.
                message = f"the file changed while it was sent to {url}: {cause}"
                error = SealdexError("outcome_unknown", message)
            except httpx.RequestError as cause:
                error = SealdexError("outcome_unknown", f"no complete reply from {url}: {cause}")
            else:
                if response.is_success:
                    self._preferred_index = index
                    return reply
            is_expired = error.code == "stale_log_index"
            if may_have_applied and (is_expired or error.status not in RETRYABLE_STATUSES):
                reason = "has expired" if is_expired else f"was refused: {error}"
                message = f"an attempt may have applied, and its retry {reason}"
                raise SealdexError("outcome_unknown", message, error.status) from error
            # The reply has a newer index, so this counts as no failure.
            if is_expired and not has_refreshed_index:
                has_refreshed_index = True
                continue
            if error.status not in RETRYABLE_STATUSES:
                raise error
            errors.append(error)
            deadline = deadline or time.monotonic() + self._retry_timeout
            index = (index + 1) % len(self._urls)
            if len(errors) < len(self._urls):
                continue
            if time.monotonic() >= deadline:
                # After an attempt with an unknown outcome, "unavailable" would be false.
                raise next(filter(is_outcome_unknown, errors), error)
            await self.runtime.sleep(backoff * random.uniform(0.5, 1.0))
            backoff = min(2 * backoff, MAX_BACKOFF_SECONDS)

    async def _read_body(
        self, chunks: AsyncIterator[bytes], output: IO[bytes] | None, is_json: bool
    ) -> Any:
        if output is not None:
            await self.runtime.run_blocking(clear_file, output)
            async for chunk in chunks:
                await self.runtime.run_blocking(output.write, chunk)
            return None
        content = await join_chunks(chunks)
        try:
            return json.loads(content) if is_json else content
        except ValueError as cause:
            raise httpx.DecodingError(f"the body is not valid JSON: {cause}") from cause

    async def _refresh_log_index(self) -> None:
        if time.monotonic() - self._log_index_time <= MAX_LOG_INDEX_AGE_SECONDS:
            return
        try:
            await self.send_request("GET", "/v1/identity", is_json=False)
        except SealdexError as error:
            # After any other error, the update's own reply names the cause.
            if error.status in RETRYABLE_STATUSES:
                code = "unavailable" if is_outcome_unknown(error) else error.code
                raise SealdexError(code, error.message, error.status) from error

    def _store_log_index(self, response: httpx.Response) -> None:
        if LOG_INDEX_HEADER in response.headers:
            self._log_index = response.headers[LOG_INDEX_HEADER]
            self._log_index_time = time.monotonic()


def build_path(template: str, **parameter: str) -> str:
    """Return `template`, such as "/v1/walls/{name}", with the value of its one `parameter`."""
    [(name, value)] = parameter.items()
    encoded_value = quote(value, safe="")
    # A URL parser or a proxy may resolve these as path segments, and so select another item.
    if value in (".", "..") or not set(value).isdisjoint("/\\;"):
        return f"{template.format_map({name: '-'})}?{name}={encoded_value}"
    return template.format_map({name: encoded_value})


def is_update(method: str, path: str) -> bool:
    is_reading_post = method == "POST" and path.partition("?")[0].endswith(READING_POST_SUFFIXES)
    return method != "GET" and not is_reading_post


def is_outcome_unknown(error: SealdexError) -> bool:
    return error.code == "outcome_unknown"


async def join_chunks(chunks: AsyncIterator[bytes]) -> bytes:
    return b"".join([chunk async for chunk in chunks])


def clear_file(file: IO[bytes]) -> None:
    file.seek(0)
    file.truncate()


def parse_error(status: int, content: bytes) -> SealdexError:
    try:
        error = json.loads(content)["error"]
        return SealdexError(error["code"], error["message"], status)
    except (ValueError, KeyError, TypeError):
        # The reply comes from a proxy, not from a gateway. It may have forwarded the request.
        code = "outcome_unknown" if status >= 500 else "invalid_reply"
        return SealdexError(code, f"HTTP status {status}", status)
