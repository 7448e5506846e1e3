# The retry of an import was refused for a line that it has stored

Found by a model tester. Nothing was lost.

**How it showed.** An import stores a line without content and is interrupted. A user uploads that document's text. The retry with the same key gets 400, "would erase the content", and does not store its last lines.

**Cause.** `ImportGuard` judged each line before `ImportProgress` dropped the stored ones.

**What was rejected.** Exempting every line of a published part. The earlier attempt may have left that line out for the same reason, and died before it said so. The retry would then acknowledge a line that was never stored.

**Fix.** Before it stores anything after it has left a line out, an attempt logs that as a step of its key. A retry exempts the lines of earlier parts and batches unless it finds that step.
Where it cannot tell, it still refuses: after such a step, which an interrupted retry logs too, and for the last batch of an attempt that died just before its final command.

**Cost.** One command for a keyed import that leaves a line out.

**Test.** `retry_accepts_a_line_without_content_only_if_an_earlier_attempt_has_stored_it` in `crates/sealdex-gateway/tests/http/resumed_imports.rs`.
