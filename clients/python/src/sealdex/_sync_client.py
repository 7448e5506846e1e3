"""The synchronous client, whose methods are the coroutines of `AsyncClient`."""

import functools
import inspect
from collections.abc import Callable, Coroutine, Iterable, Iterator
from typing import Any, Concatenate, ParamSpec

from sealdex._access import AsyncAccess
from sealdex._client import DEFAULT_RETRY_TIMEOUT_SECONDS, DEFAULT_TIMEOUT_SECONDS, AsyncClient
from sealdex._import import DEFAULT_BATCH_BYTES, ImportItem
from sealdex._runtime import BlockingRuntime, Result, run_coroutine

Parameters = ParamSpec("Parameters")


def make_blocking(
    method: Callable[Concatenate[Any, Parameters], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate[Any, Parameters], Result]:
    """Return a method that runs `method` on `self._delegate`, with the same parameter types."""

    @functools.wraps(method)
    def run_method(self: Any, /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        return run_coroutine(method(self._delegate, *args, **kwargs))

    # `unittest.mock` would follow `__wrapped__`, and create an asynchronous mock.
    del run_method.__dict__["__wrapped__"]
    run_method.__dict__["__signature__"] = inspect.signature(method)
    run_method.__qualname__ = method.__qualname__.removeprefix("Async")
    return run_method


class BlockingDelegate(AsyncClient):
    _runtime_type = BlockingRuntime


class Access:
    """The access control of a cluster, as `Client.access`. Most methods need admin."""

    def __init__(self, delegate: AsyncAccess) -> None:
        self._delegate = delegate

    get_identity = make_blocking(AsyncAccess.get_identity)
    create_api_key = make_blocking(AsyncAccess.create_api_key)
    list_api_keys = make_blocking(AsyncAccess.list_api_keys)
    revoke_api_key = make_blocking(AsyncAccess.revoke_api_key)
    put_group = make_blocking(AsyncAccess.put_group)
    list_groups = make_blocking(AsyncAccess.list_groups)
    remove_group = make_blocking(AsyncAccess.remove_group)
    put_wall = make_blocking(AsyncAccess.put_wall)
    list_walls = make_blocking(AsyncAccess.list_walls)
    remove_wall = make_blocking(AsyncAccess.remove_wall)
    put_sign_on = make_blocking(AsyncAccess.put_sign_on)
    get_sign_on = make_blocking(AsyncAccess.get_sign_on)
    remove_sign_on = make_blocking(AsyncAccess.remove_sign_on)
    list_people = make_blocking(AsyncAccess.list_people)
    sign_out_person = make_blocking(AsyncAccess.sign_out_person)
    sign_out = make_blocking(AsyncAccess.sign_out)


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
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        retry_timeout: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
    ) -> None:
        self._delegate = BlockingDelegate(
            url, api_key, ca_file=ca_file, timeout=timeout, retry_timeout=retry_timeout
        )
        self.access = Access(self._delegate.access)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def read_audit_log(
        self, since: str | None = None, until: str | None = None
    ) -> Iterator[dict[str, Any]]:
        """Yield the records of `AsyncClient.read_audit_log`, which raises if any is missing."""
        records = self._delegate.read_audit_log(since, until)
        try:
            while True:
                yield run_coroutine(records.__anext__())
        except StopAsyncIteration:
            return
        finally:
            run_coroutine(records.aclose())

    def import_documents(
        self,
        documents: Iterable[ImportItem],
        *,
        replace: bool = False,
        batch_bytes: int = DEFAULT_BATCH_BYTES,
    ) -> int:
        """Like `AsyncClient.import_documents`, but the calling thread reads `documents`."""
        return run_coroutine(
            self._delegate.import_documents(documents, replace=replace, batch_bytes=batch_bytes)
        )

    close = make_blocking(AsyncClient.close)
    put_document = make_blocking(AsyncClient.put_document)
    delete_document = make_blocking(AsyncClient.delete_document)
    release_container = make_blocking(AsyncClient.release_container)
    change_labels = make_blocking(AsyncClient.change_labels)
    update_by_query = make_blocking(AsyncClient.update_by_query)
    delete_by_query = make_blocking(AsyncClient.delete_by_query)
    export_by_query = make_blocking(AsyncClient.export_by_query)
    export_production = make_blocking(AsyncClient.export_production)
    download_backup = make_blocking(AsyncClient.download_backup)
    import_file = make_blocking(AsyncClient.import_file)
    set_audit_retention = make_blocking(AsyncClient.set_audit_retention)
    get_upgrade_status = make_blocking(AsyncClient.get_upgrade_status)
    finalize_upgrade = make_blocking(AsyncClient.finalize_upgrade)
    get_time_zone = make_blocking(AsyncClient.get_time_zone)
    set_time_zone = make_blocking(AsyncClient.set_time_zone)
    create_hold = make_blocking(AsyncClient.create_hold)
    list_holds = make_blocking(AsyncClient.list_holds)
    release_hold = make_blocking(AsyncClient.release_hold)
    list_jobs = make_blocking(AsyncClient.list_jobs)
    get_job = make_blocking(AsyncClient.get_job)
    wait_for_job = make_blocking(AsyncClient.wait_for_job)
    start_backup = make_blocking(AsyncClient.start_backup)
    start_restore = make_blocking(AsyncClient.start_restore)
    start_verification = make_blocking(AsyncClient.start_verification)
    cancel_job = make_blocking(AsyncClient.cancel_job)
    create_directory_rule = make_blocking(AsyncClient.create_directory_rule)
    list_directory_rules = make_blocking(AsyncClient.list_directory_rules)
    remove_directory_rule = make_blocking(AsyncClient.remove_directory_rule)
    apply_batch = make_blocking(AsyncClient.apply_batch)
    upload_file = make_blocking(AsyncClient.upload_file)
    upload_bytes = make_blocking(AsyncClient.upload_bytes)
    get_document = make_blocking(AsyncClient.get_document)
    get_content = make_blocking(AsyncClient.get_content)
    get_text = make_blocking(AsyncClient.get_text)
    search_documents = make_blocking(AsyncClient.search_documents)
    search_many = make_blocking(AsyncClient.search_many)
    report_terms = make_blocking(AsyncClient.report_terms)
    save_search = make_blocking(AsyncClient.save_search)
    list_saved_searches = make_blocking(AsyncClient.list_saved_searches)
    remove_saved_search = make_blocking(AsyncClient.remove_saved_search)
    list_new_matches = make_blocking(AsyncClient.list_new_matches)
    mark_matches_seen = make_blocking(AsyncClient.mark_matches_seen)
    get_status = make_blocking(AsyncClient.get_status)
    accept_loss = make_blocking(AsyncClient.accept_loss)
    start_key_rotation = make_blocking(AsyncClient.start_key_rotation)
