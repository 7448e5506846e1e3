# The gateway's own failure is stored as a warning about the file

Found by three model testers.

**How it showed.** A restart that signalled the whole process group acknowledged an upload without its text. So did a lack of file
descriptors. A killed parser, or a pause of the gateway for 120 s, ended the reindexing of a file. Nothing read those files again.

**Cause.** Every failure of a worker became a warning, and a pause of the gateway counted as the worker's time.

**Fix.** `Extraction::interruption` reports a worker that could not start or is of another version, that got a signal which only
another process sends, or that stayed stopped, and an input that could not be read. That covers tesseract and the listing of its languages. The
gateway then returns 503 and stores nothing, and the reindexer tries again. One wait counts for at most 200 ms. A line that
a kill cut off is parsed only after the exit status is known; it used to hide the signal behind "incomplete output".

Every file of an earlier release is outdated under analyzer version 4, so those with such a warning are read again.

**SIGKILL has two meanings.** A file that exhausts the machine's memory would be retried for ever, and keep searches waiting during an
upgrade. So the kill of a worker that was seen with over 1 GiB resident remains a warning. On a machine that cannot give a parser that much, the retries go on.

**Tests.** `tests/extract/interruptions.rs` in `sealdex-text`, and `upload_whose_parser_is_killed_is_not_stored` in `sealdex-gateway`.
Under a cap on memory and time: `test_upload_whose_parser_is_terminated_gets_503` and `test_upload_keeps_its_text_beside_more_connections_than_descriptors` in `tests/known_bugs/test_limits.py`.
