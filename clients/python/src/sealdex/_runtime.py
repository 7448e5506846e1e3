"""The operations that wait, which are all that differs between `Client` and `AsyncClient`."""

import asyncio
import os
import time
from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Coroutine, Iterable
from contextlib import (
    AbstractAsyncContextManager,
    AbstractContextManager,
    ExitStack,
    asynccontextmanager,
    nullcontext,
)
from typing import Any, TypeVar, cast

import httpx

Result = TypeVar("Result")
# A successful or failed response, and the chunks of its unread body.
Exchange = tuple[httpx.Response, AsyncIterator[bytes]]

# A gateway's limit for one user's uploads. Further requests wait for a semaphore, because the CPU
# time of the queue of httpx is quadratic in its length.
MAX_CONCURRENT_REQUESTS = 64


class Runtime(ABC):
    """Sends requests with the `options` of an httpx client, sleeps, and runs blocking code."""

    def __init__(self, **options: Any) -> None:
        self._options = options

    @abstractmethod
    def open_exchange(
        self, method: str, url: str, **request: Any
    ) -> AbstractAsyncContextManager[Exchange]:
        """Send one request. `request` is passed to httpx, and its body may read a file."""

    @abstractmethod
    async def close(self) -> None:
        """Close the connections."""

    @abstractmethod
    async def sleep(self, seconds: float) -> None:
        """Return after `seconds`."""

    @abstractmethod
    async def run_blocking(self, function: Callable[..., Result], *arguments: Any) -> Result:
        """Call `function`. It has returned when this returns, even after a cancellation."""

    @abstractmethod
    def iter_blocking(self, items: Iterable[Result]) -> AsyncGenerator[Result, None]:
        """Yield `items`, none of which is None. A cancellation does not wait for the next one."""

    def limit_open_files(self) -> AbstractAsyncContextManager[Any]:
        """Wait until the caller may keep the file of one request open."""
        return nullcontext()

    @asynccontextmanager
    async def enter_blocking(
        self, create_context: Callable[[], AbstractContextManager[Result]]
    ) -> AsyncIterator[Result]:
        """Create, enter and exit a context manager that blocks, such as that of `open`."""
        stack = ExitStack()
        try:
            yield await self.run_blocking(lambda: stack.enter_context(create_context()))
        finally:
            await self.run_blocking(stack.close)


class BlockingRuntime(Runtime):
    """Blocks the calling thread. Its coroutines never suspend, so they need no event loop."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        # A forked process must neither use nor close the sockets of its parent.
        self._http_by_process = {os.getpid(): httpx.Client(**options)}

    def _get_http(self) -> httpx.Client:
        process_id = os.getpid()
        if process_id not in self._http_by_process:
            self._http_by_process.setdefault(process_id, httpx.Client(**self._options))
        return self._http_by_process[process_id]

    @asynccontextmanager
    async def open_exchange(self, method: str, url: str, **request: Any) -> AsyncIterator[Exchange]:
        with self._get_http().stream(method, url, **request) as response:
            yield response, self.iter_blocking(response.iter_bytes())

    async def close(self) -> None:
        self._get_http().close()

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    async def run_blocking(self, function: Callable[..., Result], *arguments: Any) -> Result:
        return function(*arguments)

    async def iter_blocking(self, items: Iterable[Result]) -> AsyncGenerator[Result, None]:
        for item in items:
            yield item


class AsyncioRuntime(Runtime):
    """Uses the sockets of the running event loop, and its default executor for blocking code."""

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self._http = httpx.AsyncClient(**options)
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
        self._file_semaphore = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

    def limit_open_files(self) -> AbstractAsyncContextManager[Any]:
        return self._file_semaphore

    @asynccontextmanager
    async def open_exchange(self, method: str, url: str, **request: Any) -> AsyncIterator[Exchange]:
        async with self._semaphore:
            message = self._http.build_request(method, url, **request)
            if not isinstance(message.stream, httpx.ByteStream):
                # httpx would read the file of a multipart body on the event loop.
                chunks = cast(httpx.SyncByteStream, message.stream)
                message.stream = ChunkStream(self.iter_blocking(chunks))
            response = await self._http.send(message, stream=True)
            try:
                yield response, response.aiter_bytes()
            finally:
                await response.aclose()

    async def close(self) -> None:
        await self._http.aclose()

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def run_blocking(self, function: Callable[..., Result], *arguments: Any) -> Result:
        future = asyncio.get_running_loop().run_in_executor(None, function, *arguments)
        try:
            return await asyncio.shield(future)
        except asyncio.CancelledError:
            await asyncio.wait([future])
            raise

    async def iter_blocking(self, items: Iterable[Result]) -> AsyncGenerator[Result, None]:
        iterator = iter(items)
        while (item := await asyncio.to_thread(lambda: next(iterator, None))) is not None:
            yield item


class ChunkStream(httpx.AsyncByteStream):
    def __init__(self, chunks: AsyncIterator[bytes]) -> None:
        self._chunks = chunks

    def __aiter__(self) -> AsyncIterator[bytes]:
        return self._chunks


def run_coroutine(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Return the result of a `coroutine` that waits only through a `BlockingRuntime`."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return cast(Result, stop.value)
    coroutine.close()
    raise TypeError("Client cannot wait for an asynchronous object; use AsyncClient")
