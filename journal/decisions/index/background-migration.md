# Searches during a migration

**Problem.** A new record format failed every search until each run was rewritten, and a new analyzer failed every search for a word until each text was
read again: by extrapolation 42 minutes and a day for 50 million texts. The first version of record format 4 did both, only to add a marker and the terms of ranges.

| Option | Cost | Result |
|---|---|---|
| Two complete sets of terms in each record | Twice the index during a migration (calculated), and the previous release's parsers would have to be kept | Not built. Analyzer 5 splits text as 4 does, and reindexing keeps a record's words, so one set already has both |
| No active version: trust the analyses that precede the upgrade, and flag those that an import brings later | No plumbing | Not built. It leaves no way to change the tokenizer, which queries must follow at one instant |
| An active version in a setting | One more read of the replica for each search, only while a snapshot has an earlier analysis | Chosen |

**The marker.** Earlier releases marked the *outdated* documents, so a new analyzer had to rewrite every run before it could even find them. A record now has a
marker for the version that it *has*, and the outdated documents are `has text AND NOT marker`. That costs one pair for each text.

**Texts are not read again.** Analyzer 5 differs only for files, so a text of version 4 counts as one of version 5, and the merge that rewrites its run adds the marker. The reindexer
waits for that merge, since it could not tell texts from files before it without reading every record.

**Ranges.** Every range and every `date:` has terms that the previous runs lack. Treating them as unknown would have failed all searches by date for the whole rewrite.
A plain search gets the previous release's answer for such a run. Walls, holds, changes and exports wait or read the record.

**Wrong guesses.**
- Changes by query were assumed to use the search that keeps its matches. They do not, and a deletion by a range went through on an old run. The test found it.
- A hold that is placed while version 4 is active first recorded version 5, so reindexing could have taken a document out of it.
