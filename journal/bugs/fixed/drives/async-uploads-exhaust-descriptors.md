# Gathered uploads of `AsyncClient` run out of file descriptors

Found by a model tester.

**How it showed.** A third of 1,500 calls of `upload_file` failed with EMFILE.

**Cause.** Each call opened its file before it waited for a request slot.

**Fix.** A second semaphore limits the open files of uploads and downloads to 64.

**Test.** `test_waiting_uploads_keep_no_file_open` in `clients/python/tests/test_async_client.py`.
