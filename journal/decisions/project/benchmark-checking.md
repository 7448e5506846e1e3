# Checking every answer of the benchmark

## Problem

A latency figure means nothing if the answers are wrong, and the likeliest wrong answers involve
documents updated a millisecond earlier. At 50,000,000 documents a plaintext inverted index needs
12 GB (3 billion postings of 4 bytes), and the load comes from several machines whose clocks differ
by more than a request lasts.

## Options

Only the chosen option of each row was built; the others were rejected on the estimates given.

| Question | Rejected | Chosen |
|---|---|---|
| When to check | During the run: the model's memory and CPU would disturb the latencies on a shared machine | Afterwards. Searches are grouped by client and year, and documents are regenerated into bitmaps of only the queried keywords |
| What to record | A digest of each answer: every concurrent update doubles the number of legal digests, and a mismatch names no document | Document numbers, 4 bytes each. A digest is still used inside the checker, for documents that the run did not update |
| Model state between runs | A log of updates in a file, copied between machines | A deterministic update sequence, so the state is two sequence numbers, stored in the cluster. A local copy is optional, because a cluster that rolls back takes its copy with it |
| Updates from another machine | Comparing wall clocks with a tolerance | The writer publishes acknowledged and reserved sequence numbers, and readers bound each update by their own reads. Only the writer's machine checks real-time order tightly |
| Failed updates | Leaving the document uncertain forever | Count the error, then retry with the same idempotency key |

## Measurements

A shared 32-core AMD EPYC at a load average of about 20. The checker ran on 8 threads over 50,000,000
documents, 480,000 updates and 1,800,000 `peak` searches (10 minutes at 3,000 a second). The recorded
answers were empty, so these times leave out sorting and hashing returned IDs. One run each.

| Term sampler | Generating one query | Check | Peak memory |
|---|--:|--:|--:|
| Alias table of 500,000 weights (6 MB), linear scan for repeats | 4.2 µs | 70 s | 1.6 GB |
| 4,097 interpolated quantiles (32 kB), a residue filter before the scan | 0.7 µs | 31 s | 1.7 GB |

The guess for the alias table was 1 µs a document, a quarter of its real cost. The quantile table gives
each term's probability to within 0.2%, which a test checks for all 500,000 terms.

The generator sustained 30,000 `firm` searches a second on 1,000,000 documents with about 70 µs of CPU
for each, at a load average of 56. Its p99 start delay was 0.4 to 9 ms on that overloaded machine, and
is printed with every step for that reason.

## What failed

The stream of the commonest keyword first parsed each reply before sending the next request. For
410,000 IDs the transfer took 25 ms, but only 20 streams ran in a second: the cluster was idle for half
of the time, which would have flattered the latency of other searches. Replies are now parsed beside the
next stream.
