# Online rotation of the master key

**Problem.** The only way to replace a stolen master key was a plaintext export into a new cluster, which lost API keys, walls and holds.
`crates/sealdex-protocol/src/chain/mod.rs` has the protocol.

## Decisions

These alternatives were compared by reasoning, not built.

| Question | Choice | Rejected |
|---|---|---|
| What rotates | Every key that encrypts or authenticates, with a rewrite of all data | Wrapping one data key again: the old key and any old state would still read everything |
| The hashes of IDs, keywords and requests | Three keys that are only encrypted again | Keeping the first master key under the new one, which is simpler, but then destroying the old key erases nothing. New keyword digests: every search, wall and hold would need two plans during a rotation |
| Where the epoch is recorded | A reserved setting | A field of the state, which changes the hash of every released checkpoint |
| An envelope's key | Its version byte, so the state machine can refuse an old one | Trusting writers: one that pauses across a whole rotation would store an update that nobody can decrypt |
| An object's key | A trial decryption of its first block | A tag in its ID, which takes random bits from what also selects its key. Tracking it in descriptors: a relabeled document keeps an object of another run |
| Files in flight at the switch | Wait until the earlier sessions end | Closing them, which fails imports and backups |
| Installing the key | A second file and a rolling restart | A route that receives the key, which bypasses passphrases and the KMS |

Request IDs were keyed directly by the master key, so they needed a key of their own. While the first key is installed, a request that the log remembers under
the earlier derivation keeps it. After the key is gone, such a retry is a new request; the audit reproduced that, and `docs/reference/guarantees.md` names it.

## What went wrong

- A gateway without the new key took later commands for forgeries. By design it would then have replaced the servers' log with its own replica, so it now stops before the switch.
- That gateway still deposed the honest leader, through the audit that treats every failed sync as silence. A test found it.
- I let servers report the rotated key's ID before its first checkpoint. A client with only the new key then blamed the leader for a state without its checkpoint.
- I added a retry loop for updates that precede the switch. Removing it failed no test, because the ordinary retry after a conflict covers them. Only the completion of a request needed one.
- A model review found that the old key could forge sign-in tokens, whose key was only encrypted again, and that a client two epochs behind ignored head deposits.
- The audit found that swapped key files reported a finished rotation, and that clients did not leave a gateway that had missed the switch.

Thirteen checks were each removed in turn. Three removals first passed all tests, and now fail or have no code.

## At full size

`journal/measurements/earlier-runs.md` has the run. Each gateway rewrote one leaf in about 45 s, and no leaf was rewritten in the first minute, which went to sessions, probes and settings.
The search p99 rose from 46 to 122 ms, a little more than during a compaction, but some 2 s had 1.5 to 1.9 s. I did not find their cause.

My script then killed the gateways and started them while their ports were still open, so they were down until the load had ended. The figures exclude that time.
They started with only the new key in 7 to 9 s, and 10,253 checked answers were right.

A later guess at the cause of the spikes was the lock of a server's address space, while it maps and unmaps segments. On 5 servers and 2 gateways with 6,250,000 documents, which is the same
data for each server, a sampler read the kernel stack of every thread that stayed in state D for 0.1 s. The longest waits were all for the disk, up to 0.9 s in discards,
so that guess has no support. The rotation took 172 s with no failed request, and its worst second had a p99 of 590 ms: the long spikes did not recur.
