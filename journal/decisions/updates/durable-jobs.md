# Durable jobs

## Problem

A model tester found that the retry of a long import stored its early lines again, and so undid a delete, a put and a walled label
(4 of 4 runs, in batches and in bulk). Each step encrypted 128 bits of progress into its request ID, and a retry searched the
deduplication window for them. After 262,144 commands the steps were gone, and "no step found" was read as "no step applied".
Three earlier fixes had each repaired one case of that inference. The 128 bits also had one bit for "some line was skipped",
which made a valid retry get 400.

Only the chosen options were built.

## Where progress lives

| Option | Flaw |
|---|---|
| A longer window | moves the limit, and grows every checkpoint |
| A setting, written after each step | a crash between the two commands repeats the step |
| A command that wraps the effect's command | every match on commands (tail space, outdated envelopes, test interceptors) would have to look inside |
| **A field of the proposal, applied with any command (chosen)** | none found. A wall of a restore is a setting write, and needed no code of its own |

A step is a compare-and-swap on the log index of the previous step, not on a counter, because that index also finds a refusal.

**Readers can refuse an accepted update.** The step has then applied and its effect has not. The first plan let the state keep the
previous progress. That is wrong after two refusals in a row, since servers cannot know that the first was refused. So the writer encrypts both values into a
step that can be refused, and seals keep the refusal while a job names its index.

## Concurrent attempts

| Option | Flaw |
|---|---|
| The first attempt holds the part until its session expires | a retry waits 10 s after every crash |
| The latest attempt takes it over | a paused attempt that resumes late takes it from the retry that a user waits for |
| **No claim; the loser of a step reads the progress again (chosen)** | both may build the same part |

Claims exist for background jobs, whose workers must not duplicate work.

A change by query used to apply the 16 pieces of a refused batch concurrently. One cursor needs them in order, so they are now serial.
Relabeling 10,000 documents beside about 370 puts a second to 200 of them took 1.8, 1.8 and 2.7 s, against 0.8, 0.8 and 0.5 s before (alternated; development
build against the release, on an overloaded machine). Without those puts it took 0.3 to 0.4 s, against 0.2 to 0.4 s.

## Writes between attempts

Skipping the done lines is not enough: a delete of a document whose line was still to come was undone, because each attempt tracked deletes from its own start.

| Option | Flaw |
|---|---|
| Keep sealed updates in the state while a job is open | an abandoned job blocks the purge of their contents |
| Refuse the retry after any write to a remaining document | reindexing would end most retries |
| Omit every line whose document was written | a label change or a reindexing of the *old* version would drop the imported one, and the import would answer 200 |
| **Seals record each written hash, with the version that the write depended on (chosen)** | 41 bytes for each document and version, in objects |

The rule of deletes then covers puts and label changes too: a write wins if it would have replaced the line's version in the same way.
A restricted caller's write counts as dependent, or it could suppress a walled line that it may not see. The puts of imports in batches are not recorded, or a large one would
exceed the limit by itself. The first test of an abandoned job hung: `compact` waited for the objects of the recorded writes, which hold no content.

A model tester then found three writes that saw the line's version and were undone nevertheless:

- A seal kept only the first dependent write of a document, to hide how often one was written. It now keeps one for each version.
- A restricted put did not read a version that the resident index showed to be allowed. It now does while a job tracks writes.
- A restore compared its record after it had added the quarantine label. It now also compares the line's own version.

## The skipped lines

| Option | Flaw |
|---|---|
| Trust the retry's own content check | if the document has lost its content since, a line that was never stored is acknowledged |
| A digest of the skipped lines | refuses a valid retry after a concurrent put |
| **Their line numbers, as runs (chosen)** | an input with over 16,384 separate runs that are pending at once is refused |

## What a window of 64 commands showed

A restore and a change by query searched the window for an equal request under another key, so they failed whenever it passed between two checks. They now search the
ended jobs. And a gateway that found its own command already evicted took the honest leader for a liar. It now reports an unknown outcome.

## What stayed

A retry without the key is still recognized by its input (`indexer/import/repeats.rs`, `recent.rs`), which is half of the former fence.
Deleting the request IDs of earlier releases outright was the plan, but a retry without `Sealdex-Log-Index` would then be a new request and apply twice.
So about 50 lines still recognize them, only to refuse them.
