# One resident set that follows the collection

## Problem

Each segment adopted about 4,096 resident keywords from another ([common residents](common-residents.md)), whatever the size of the collection. So the stored lists grew with it:
the released commit moved 12 KB a search for each million `archive` texts, 60 KB at five million. Gateways that imported into an empty cluster each chose their own set.

## The bound

`segment-kernel --bin archive --documents 100000000 --depth 8 --no-streams` builds one of 256 segments (390,625 texts) and runs 20,000 searches in one process. Costs are multiplied by 256.
The bytes exclude framing, which adds about 21 for each request, or 2.7 KB at 32,768 (calculated). The share on servers is derived from the set and this segment's counts.

| Bound | Resident | On servers | Bytes | Scans, probe requests | Dictionary + heap + cross-tags, a text | Attachment |
|--:|--:|--:|--:|--:|--:|--:|
| 131,072 | 14,096 | 67.8% | 79,119 | 153, 25 | 145 + 2,360 + 207 | 422 |
| 65,536 | 20,356 | 61.1% | 45,748 | 136, 17 | 145 + 1,574 + 104 | 434 |
| **32,768** | 30,421 | 53.8% | 24,479 | 117, 11 | the same | 444 |
| 16,384 | 47,785 | 47.1% | 14,296 | 100, 7 | the same | 458 |
| 8,192 | 73,915 | 34.6% | 5,261 | 68, 4 | the same | 469 |

32,768 is the only one with half the searches on servers and under 40 KB. A list may reach twice the bound before the set changes, so a growing collection moves between that row and the one above.
With ten million texts it gave 69% and 24 KB, and with one million 62% and 3.5 KB. CPU was 2.4 to 3.9 ms a search with no order by bound, on a machine with a load above 100.
Intersections of resident lists were its largest part, so I left the lookups of terms in each segment: a plan resolves only residency once.

Without resident lists, a million texts had a heap of 39.8 KB a text, and a search moved 666 KB.

## Smaller collections

There the rank decides, not the bound. One million texts:

| Resident | Columns hold resident x-terms | Heap, bytes a text | On servers | Bytes a search |
|--:|---|--:|--:|--:|
| 4,096 | no | 6,756 | 80% | 14,208 (8 segments) |
| 8,192 | yes | 9,008 | 62% | 2,320 |
| **8,192** | **no** | 3,004 | 62% | 3,462 |
| 10,240 | no | 3,004 | 53% | 1,828 |
| 12,288 | no | 2,253 | 49% | 1,425 (8 segments) |
| 16,384 | yes | 6,006 | 38% | 427 |

**Wrong guess:** I first took 16,384, to shrink the heap. Servers then saw 38%, and the heap still had 6 KB, because the builder spent the freed budget on columns for resident x-terms. Long documents now never have those.

**Second wrong guess:** 8,192 for every size. A running cluster of 100,000 texts showed 42%. The rank now doubles from 400,000 texts: 70% at 100,000, 75% at 399,000 and 52% at 410,000. Below that, the heap has 6.8 KB a text.

## Where the set lives

| Option | Outcome |
|---|---|
| In the segments, with a version | No way to agree before the first publication |
| Recomputed whenever the collection doubles | Misses a new client's label, which passes the bound at once. Gateways that see different documents would replace each other's keywords forever |
| **A setting to which builds only add; purges remove** | Concurrent changes converge on the union. Growth needs no special case: it makes a keyword pass twice the threshold, and then many are due |

It has 32 bits of each digest. A false member is resident everywhere, which is harmless.

A member that a small segment lacks must not be probed there, or servers would learn the absence of an x-term. Listing absent members in each segment would keep the digests of purged keywords.
So the plan takes residency from the sampled shards, and that flag changes only requests, never an answer.

## Skipping

A segment that lacks the s-term gets no request: 117 scans instead of at least 138, if each search on servers scanned all 256. Few of the mix's s-terms are that rare.
The larger gain is that the proofs of absence and the page tags are gone, since the gateway rejects every claim of absence.

## Keyword recovery

`measure_recovery.py --passage-words 500 --resident-keywords 768`: about 8,300 long passages, whose columns hold no resident x-term. Servers saw 50% to 56% of 30,000 searches, as on `archive`.

| Estimator | Seed 0 | Seeds 1, 2 and 3 |
|---|--:|--:|
| The best constant guess | 11.0% | 7.6%, 8.5%, 8.7% |
| The weights of format 7 | 17.3% | 12.9%, 12.5%, 16.7% |
| **A pair's weight 0.1 instead of 0.35**, tuned on seed 0 | 18.8% | **16.1%, 12.6%, 18.8%** |

On seed 0, pair weights of 0.04, 0.2 and 0.6 gave 18.1%, 18.1% and 15.8%. Four changes of the other weights gave 15.8% to 17.2%.

With the earlier setting (250 words, 512 resident, the weights of format 7), seed 1 gave 20.4%, within the 16% to 22% of format 8. So the format itself hides no more; the gain is that fewer searches reach servers.
**The goal of 10% is missed**, and yields to the share of searches on servers. No recording has a change of the set, which links a keyword's probes to its list until the rewrite.
