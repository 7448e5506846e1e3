# Ordering a page without hashing every ID

## Problem

Pages follow the keyed hash of the ID. In a profile of `common`, whose pages have up to 1,000 IDs, computing
those hashes and sorting by them took a fifth of the gateway's time. That was more than all decryption.

## Options

- An AES-based hash could be batched, but it would change every stored run. Not built.
- Requesting the IDs in order would show servers the order of the results' hashes. Not built.
- **Sort each run's IDs by ordinal**, which is their rank by hash, and merge the runs by binary search on hashes that are
  computed at first use. Large runs cover separate ranges, so only their ends and the neighbors of recent documents need a hash.

## Result

Four machines, by [the method of the CPU trials](../resources/request-threads.md#method), with 8 concurrent searches and no updates:

| | Before | After |
|---|---|---|
| Cluster CPU for `common`, µs | 668; 881; 2,424; 725 | 515; 748; 2,064; 597 |
| p50 of one search at a time, ms | 0.77; 1.05; 7.20; 0.93 | 0.66; 0.84; 7.62; 0.76 |

The third machine's host was overloaded. Carrying the ordinals cost `firm` nothing measurable.
If all runs overlap, every hash is still computed, once.
