# What a restricted caller may store about drives

**Problem.** An unrestricted `add` applies drives, rules and sources with its own rights. Each of them let a restricted caller read
or relabel a hidden file.

**Decision.** Nothing that a restricted caller stores may make an unrestricted command give it a file, or relabel one outside its
access.

- **Rules:** it stores none. Its labels apply to its own command.
- **Drives:** it stores none. Its command still writes the marker, and the next unrestricted one registers the drive with the ID
  prefix of the documents. The request succeeds, because the `add` of earlier releases sends it.
- **Sources:** `gateway/drives/sources.rs` refuses a new source at the path of a hidden document, under a rule outside the caller's
  access, or among files that all have a protected label which it lacks. `--allow-missing-labels` does not lift that.
- **Future files:** in a directory without a rule, no check can tell whether a caller with a grant has the file that it names. Its
  entry is marked as claimed, by a listing depth that no listing records. `claims.rs` continues such a document only if the entry has
  the file's birth time, or if the rules give the same labels. Otherwise the file is planned as a new one.

**Rejected.**

- Validating a restricted caller's drive: its name alone changes the IDs, the aliases and the errors of other commands.
- Refusing every source outside a rule: such a key could no longer add its own directory.
- Equal bytes as the proof of a claim: an empty file or a template is easy to guess, and its edits would follow.
- A field for the writer: earlier releases drop it when they rewrite the entry.

**Cost.** If a key with a grant adds a file with labels beyond the rules, and the file is saved under a new birth time before the
next synchronization, it fails until `add FILE --replace --keep-labels`. What restricted callers stored earlier cannot be told apart.
