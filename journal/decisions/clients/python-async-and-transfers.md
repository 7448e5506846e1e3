# One implementation for the synchronous and the asynchronous Python client

The client had about 60 synchronous methods and retry rules that must not diverge between two clients.

| Option | Assessment |
|---|---|
| Generate the synchronous source from the asynchronous one | Exact types, but a second copy in the repository and a generator. Not built |
| Run `Client` in worker threads | Least code, but a thread for each request, and a cancellation stops neither the request nor its retries. Not built |
| Run `AsyncClient` on a background event loop | Breaks the clients that forked processes share. Not built |
| **Write coroutines once, over a `Runtime`** | Chosen. With the blocking runtime they never suspend, so one `send(None)` completes them, also inside another event loop. `ParamSpec` gives `Client` the same types in one line for each method, and a test compares the two sets |

httpx reads the file of a multipart body on the event loop, so the asyncio runtime iterates over every streamed body in a worker thread.
`functools.wraps` sets `__wrapped__`, which newer versions of `unittest.mock` follow, so `make_blocking` sets `__signature__` instead.

An iterable can be read once, and a retry needs the same lines. A temporary file would hold plaintext, which the command avoids by encrypting its spool. So batches stay in memory.
Each builds its shards again, which is why a file goes in one request.

Measured once on a local cluster of 3 servers, on a machine with a load average of 110:

| Measurement | Result |
|---|---|
| Peak RSS, importing 3,000 and then 30,000 texts of 6.4 KB with `batch_bytes` of 16 MiB | 50 and 51 MB |
| Longest interval of a 5 ms timer during those imports; during the backup | 37 and 47 ms; 25 ms |
| CPU time of 1,000 synchronous `get_document` calls, alternating | before 1.04, 0.63, 0.63 s; after 0.77, 0.45, 0.69 s, so the difference is within the noise |
| CPU time of one of 200 and of 2,000 gathered `get_document` calls | 3.3 and 2.9 ms, about five times a synchronous call; not profiled |
