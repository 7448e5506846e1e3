# A retried import omits a walled line in favor of a put that could not have replaced it

Found by a model tester, with a checker of concurrent writes under faults.

**How it showed.** An admin imports a line with a walled label, and the gateway dies. A writer who is behind no wall puts that ID without the label. The retry got 200, but the document
had the put's content and no label. No order of the two requests explains this, because the put gets 403 on the imported version.

**Cause.** A retry [omits the line](../../../../crates/sealdex-client/src/jobs/concurrent_writes.rs) of an ID that a put has written, unless that put depended on the stored version. A put that was checked only for walled labels was logged as unconditional.

**Fix.** Every operation logs a `Precondition`, which says which versions it could replace. That of such a put is a hash of all walls, and one of those that cover the put. The retry omits a line only if the walls are
unchanged and cover the line like the put, or not at all. Storing a line is always linearizable, so every doubt ends that way.

| Rejected | Why |
|---|---|
| Log the version that the put replaced | Once a wall exists, a retry would replace every put of a writer who is no admin |
| Log the put's walled labels | A seal's record of a write has a fixed size |
| Only the hash of the covering walls | A gateway that has not yet loaded a new wall would take the line for uncovered |

**Cost.** 16 bytes in the log for each such put. A retry replaces the put if any wall has changed since, or if the put added a second walled label.

**Test.** `test_retry_stores_a_line_that_a_concurrent_put_could_not_replace` in `tests/known_bugs/test_imports.py`.
