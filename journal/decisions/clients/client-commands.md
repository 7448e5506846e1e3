# Client commands

## Parallel import

Several gateways must import at once, the last line of an ID must win, and a request must be repeatable
even when the input is a pipe.

| Option | Outcome |
|---|---|
| Consecutive chunks to gateways in turn | two versions of an ID race; not built |
| One endless stream for each gateway | nothing to resend after a failure, and no resume point; not built |
| **Batches in memory, partitioned by ID, one batch at a time** | chosen |

Each partition gets an empty line for every line that went elsewhere, so the gateway's `line N` needs only
the batch's offset. Resuming takes an explicit `--start-line`. A checkpoint file would skip documents
silently after the cluster behind a URL was recreated.

Importing 1,000,000 documents through two gateways in 16 MiB batches took 6.7 s, and 5.1 s when one gateway
was killed after a second (the machine's load varied more than that). Both gave 1,000,000 results.

With one gateway paused, the first version failed over after 25 s and also finished. I removed that. An
import has no idempotency key, so a gateway that resumes could apply the abandoned batch after later
updates. One attempt to provoke this did not, but nothing in the gateway rules it out. After a broken
connection, bulk updates now fail over only from a gateway that refuses connections.

## Many keywords

`add` with 10,000 `--keyword` options took about a second. reqwest's `Form` chains one boxed stream for
each field, so polling is quadratic. The fields are now encoded once into one buffer, which takes 118 ms
instead of 1,155 ms (medians of five; the new figure is from a debug build).

## Timings

Whole commands, release build, five local servers and one gateway; restores went to a new cluster of three
servers and gave the same search results. The 32-core machine had a load average of 70 to 105 from other
work, so these are pessimistic. Figures in milliseconds are medians, the others single runs.

| Command | 511 contract files, 26 MiB | The same ten times | 1,000,000 documents of 10 keywords |
|---|---|---|---|
| `add`, or `import` in the last column | 4.6 s | 25.9 s | 4.0 s |
| `search` | 31 ms (112 IDs) | 81 ms (1,120 IDs) | 11 ms (261 IDs), 204 ms (all IDs) |
| `get` of 29 KB | 32 ms | 28 ms | |
| `backup` | 0.5 s | 5.6 s | 1.9 s |
| `export` | 0.9 s | 5.4 s | 2.0 s |
| `restore` | 1.4 s | 8.4 s | 13.0 s |

One small file took 80 ms to add, and 120 mixed text, HTML, DOCX, EML and PDF files 0.9 s. A text file of
1 GiB took 28.9 s to add and 18.4 s to get into a synced file. Adding the contracts took 11.4 s with
`--jobs 1` and 2.9 s with `--jobs 8`; at a load average of 45, with two gateways and the default, 1.9 s.

200 random searches of one to three words in the contracts equalled a regular-expression model of the files.
