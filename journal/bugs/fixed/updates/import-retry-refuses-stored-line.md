# The retry of an import was refused for a line that it has stored

Found by a model tester. Nothing was lost.

**How it showed.** An import stores a line without content and is interrupted. A user uploads that document's text. The retry with the same key gets 400, "would erase the content", and does not store its last lines.

**Cause.** `ImportGuard` judged each line before `ImportProgress` dropped the stored ones.

**What was rejected.** Exempting every line of a published part. The earlier attempt may have left that line out for the same reason, and died before it said so. The retry would then acknowledge a line that was never stored.

**Fix.** Each publication or batch says in its record whether its buckets lack a skipped line. A retry exempts only the lines of which it finds such evidence.

**What failed.** The first fix logged a step when a line *was* skipped, and took its absence for evidence. A model tester showed that this step leaves the window of request IDs before the later parts do. The retry
of an import that had run for 262,144 commands then got 200 for a line that was never stored. A second retry was also refused, because the first had logged that step itself.

**Tests.** `retry_accepts_a_line_without_content_only_if_an_earlier_attempt_has_stored_it` in `crates/sealdex-gateway/tests/http/resumed_imports.rs`, and
`retry_of_a_long_import_still_knows_that_a_line_was_skipped`.
