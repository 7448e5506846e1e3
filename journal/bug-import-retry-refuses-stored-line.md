# The retry of an import is refused for a line that it has stored

Found by a model tester. **This is still open.** Nothing is lost.

**How it shows.** An import stores a line without content and is interrupted. A user uploads that document's text. The retry with the same key gets 400, "would erase the content", and does not store its last lines.

**Cause.** `ImportGuard` judges each line before `ImportProgress` drops the stored ones.

**What was rejected.** Exempting every line of a published part. The earlier attempt may have left that line out for the same reason, and died before it said so. The retry would then acknowledge a line that was never stored.

**Fix to try.** Log with each part whether it left a line out, and exempt the lines of the others. A checked batch has no room for that in its request ID.

**Test.** `retry_skips_a_stored_line_whose_document_has_gained_content` in `crates/sealdex-gateway/tests/http/resumed_imports.rs`, marked `should_panic`.
