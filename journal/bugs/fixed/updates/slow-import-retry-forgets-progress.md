# A retry whose first lines were slow applied everything again

Found by a model tester.

**How it showed.** The retry of an import arrived at once, but its first lines only after 262,144 commands. It stored the earlier attempt's documents again, which undid a label and a delete.
The retry of an atomic import also got 400 for a line without content that it had stored.

**Cause.** The progress was read with the first batch or block. By then the log could have forgotten it, and an atomic import had already judged its lines.

**Fix.** An import reads the progress when it begins, and a restore as soon as it has the backup's ID.

**Cost.** A retry that begins before the other attempt's publication no longer learns of it from its first lines. Where the earlier attempt got 200, it can now get 504 and must be repeated.

**Not covered.** If two attempts run at once, and one stalls for 262,144 commands between two of its parts, it misses those parts of the other that the log has forgotten meanwhile. That is the limit of every idempotency key. It was not run.

**Test.** `retry_of_a_long_import_repeats_no_batch_that_the_log_has_forgotten`.
