# Checking access in the commit

**Problem.** Handlers checked their callers at a dozen points of their own choice. Any work after such a point, such as building an import's segments, ran
with rights that could be gone. The options were compared by reasoning and tests, not by timing.

| Option | Flaw |
|---|---|
| More checks in the handlers | the next handler lacks one, and the replica can be behind |
| A barrier and a check before each commit | a round trip more, and a delayed proposal still applies after the revocation |
| A version of the access rules in the state | a new format, so no fix before `finalize` |
| Require the count of all setting writes (chosen) | an unrelated setting write costs each update in flight another proposal |

`Attempt::commit_records` is the only way to change documents. It reads the count, checks the caller, and proposes the command with that count as its
condition, which keyed puts already did. After a conflict it checks again. The count implies the version of the holds, which was the condition before.
Commands without a caller have the same condition, so servers cannot tell them apart by it.

**Limits.**

- After 64 conflicts in a row, the command gets 503. So many concurrent writers of settings can delay updates. Sending it without the condition
  [let it follow a revocation](../../bugs/fixed/access/setting-conflicts-drop-access-check.md).
- Writes of settings do not have the condition, because each would conflict with all others. A barrier and a check at the end of the body precede them.
- A restore ignores a change of its caller's walls, because it installs walls itself. A revocation stops it. Jobs in a store run without a caller.

**Cost.** One more barrier for each request with a body that is neither a read nor a put, patch, delete or batch.
