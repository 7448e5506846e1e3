# A pipe in one pass

**Problem.** A file was already built once. But 35 GB fitted no test disk, so two machines each imported half, and a pipe went in
batches of 256 MiB. Besides, 35 GB take 350 s on one link of 100 MB/s, which alone misses the goal of 5 minutes.

| Option | Verdict |
|---|---|
| Gateways combine concurrent imports | One publication would need several fences, and each import would wait for the others |
| Stream the pipe and keep nothing | A lost gateway would fail the command |
| **Stream it, and keep it compressed and encrypted on the client for retries** | Chosen |

Single runs of a release build, 500,000 documents through 2 gateways on one shared machine. Batches of 32 MiB stand for the former
256 MiB of a larger corpus:

| | Imported, s | Until idle, s | Gateway CPU, s |
|---|--:|--:|--:|
| Six batches | 7.1 | 15 | 59.6 |
| One batch, compressed | 5.4 | 13 | 47.8 |

One merge followed the single batch too: this small corpus is one shard, of which each gateway built half. So these runs do not
show the gain of a cluster with more shards than gateways.

Zstandard at level 1 shrinks the corpus 4.1 times, at 211 MB/s a core. By that figure, 50,000,000 documents are 8.5 GB, or 85 s on
the link. Plain HTTP is only local, so it stays uncompressed. The full size was not measured here.
