# Locating wrong fragments

## Problem

With 19 lying holders of 40 (`k` = 14), a reader needed 200,000 whole decodings on average, and gave up after 4 s.

## Options

| Option | Result |
|---|---|
| A hash of each fragment | changes the format, and released objects have none |
| Trials on one authenticated block, or one column | a liar can be right there and wrong elsewhere |
| Berlekamp-Welch, or Guruswami-Sudan | correct 13 and 17 errors, not 19 (calculated) |
| **One random linear digest of each fragment, then random trials on the digests** | chosen, and the only one built |

A trial assumes `k - 1` fragments and takes divided differences, after which consistent fragments have equal values. A set of at least
`1.5 k` is decoded once and authenticated. Colluding liars can form a larger set than the honest holders, so size proves nothing.
The last second still tries random whole decodings, for objects with fewer right fragments.

Means of 20 searches, 100 kB object, dev profile, shared machine:

| Servers | `k` | Liars | Found | Time |
|---|---|---|---|---|
| 40 | 14 | 19 | 20 | 88 ms |
| 100 | 34 | 20 | 20 | 64 ms |
| 100 | 34 | 25 | 18 | 1.35 s |

The search is still exponential. A digest misses a wrong fragment once in 65,536 times, which can fail that search; the next draws new digests.
