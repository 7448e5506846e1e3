# Backups, restores and verifications as jobs

**Problem.** At 15 TB, a backup took 16 hours, a restore 29 and `verify` 28 (extrapolated), each as one request through one gateway. A crash lost a whole backup. A label change put the content into the next incremental one.

## Who moves the bytes

| Option | Verdict |
|---|---|
| The command fetches parts from all gateways and writes them | 15 TB in 4 hours is 8.3 Gbit/s through one machine, and nothing runs without that process |
| **Gateways write to a store that their settings name** | Chosen. A request names only a store, so no API key can make a gateway write to another path or host |

## The snapshot

A session expires 10 s after its gateway, and with it the scan's pins. Copying all records first and pinning contents by job would have needed a second kind of pin in the collection, `compact` and key rotation.
Instead a job can *keep* a scan's session (`KeepScan`): nothing but the job's end closes it, and all existing rules for scans apply. The price is that a stalled backup delays the purge, until it fails after `job_expiry_seconds`.

## Parts

| Option | Verdict |
|---|---|
| Fixed ranges of document hashes, each an ordinary chain of backup files | The least code. But servers would learn more bits of each content's document hash than its run shows, and with the run's depth as the limit, a collection of few large files has one part |
| Ranges of content addresses, with the records apart | Copies ciphertext fastest, but a restore must join 50 million records to them, and deleted contents enter the backup |
| **Ranges of one run's records, in the order of their contents** | Chosen. Servers see the reads that an export makes. Parts differ between backups, so each manifest names the part that stores each document |

Because the newest manifests name every source, a restore reads no intermediate manifest, imports each document once, and can check its count.

## The restore's imports

Each part is an ordinary keyed import with a hidden job of its own, so it has the tested fences. Such an import would replace a put that followed the start of the whole restore, hours earlier. So it loads
the sealed writes since the start of its *parent*, as a retry does. The price is one ended job for each part: 15 TB push about 2,000 other keys out of the table of 4,096.

## The store

`object_store` signs and retries, and its directory store can fsync. Its own HTTP client follows redirects, uses proxies and would enable HTTP/2 in every `reqwest` client of the binary, so the gateway supplies one.
Files are cut into plain objects of 16 MiB instead of multipart uploads, whose remains after a crash no listing shows.

## Left as it was

- A quarantining restore reads the whole runs of each part's shard, so that servers do not see which records it replaces. Those are records only, about 2% of the bytes, read once for each part of a shard.
- `Command::Restore`, which replaces a lying leader's log, is still one message. The state of 100 TB is about half of its limit (calculated).
