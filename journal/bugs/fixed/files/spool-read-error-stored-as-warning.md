# A read error of the upload spool is stored as a warning about the file

Found by a model tester.

**How it showed.** With EIO on 3% of the spool's reads, 15 of 70 acknowledged text files had exact bytes, the warning "text extraction
failed: Input/output error" and no searchable word. Nothing read them again. One upload got 400, which clients do not retry.

**Cause.** Only an error of the first read was an interruption. The parser of plain text, which runs in the gateway, made a warning of a later one.
For other formats the error was reported only if the worker succeeded on the truncated input. `upload_content` called an error of its stream invalid input.

**Fix.** `extract/input.rs` records every read error of the file, outside all parsers. It makes the extraction an interruption, whatever else
happened. `upload_content` returns `Error::Unavailable`. So uploads, imports and restores get 503, and the reindexer tries again.

**Cost.** A file reaches its worker by `read` and `write` instead of `splice` (not measured).

**Tests.** `read_error_after_the_head_is_an_interruption` in `sealdex-text`, and `read_error_of_streamed_content_is_retryable` in `sealdex-client`.
