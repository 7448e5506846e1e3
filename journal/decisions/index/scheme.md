# The encrypted index

## Problem

A conjunction of 3 or 4 keywords over 50 million documents, 3,000 times a second, should leak no more than
OXT: nothing about an x-term outside the s-term's documents, and nothing but sizes at rest. OXT's group
operations alone cap it at 10 to 15 searches a second on one million documents.

## Options

A throw-away model compared symmetric designs on one million generated documents, on one core. Its wire bytes
were computed, not measured, and leave out results.

| Design | Bytes a pair | `firm`, µs | `firm`, bytes | `common`, µs | Verdict |
|---|--:|--:|--:|--:|---|
| The server gets the x-term's key (BXT) | 16 | 199 | 56 | 12,390 | it can test that keyword on every document |
| The client sends cross-tags (BDXT) | 16 | 225 | 67,114 | 13,908 | right leakage; 3 MB a search at full size |
| Cross-tags and pair lists of slots | 40 | 9 | | | slots link unrelated searches |
| Cross-tags and pair lists of positions | 31 | 11 | 1,955 | 286 | chosen |

The model ignored padding, IDs, checksums and slot masking. The decisions below came from adding them.
Sizes of rejected options are calculated; they were not built.

**Hiding the number of keywords.** Every pair could have its own keyword, so the dictionary needs a cell for each
pair. A self-contained cell (fingerprint, offset, length) takes 16 bytes. Instead the 56-bit check and the length
moved into the list's header in the heap, which leaves 6.7. Headers are numerous only when keywords are rare,
and then there are no pair lists, so both share one budget. A dictionary sized to the real count, with a secret boundary, would
hide the count at rest but reveal it through the addresses of searches.

**Masking slots.** The first idea was to XOR the slot with one pad for each x-term. But the searches (s, x), (s, y) and
(s, x, y) then send three values whose XOR is the slot of a document that holds neither keyword. The mask is now a hash
of the tags' sum. Paging had a similar flaw: one page sends the slot and the next "no slot" under the same mask. Hence the nonce.

**Short addresses.** Sending 96-bit tags costs 12 bytes a probe. An address of about 31 bits costs 4, and the client discards
the false hits by their confirmations. The unsent bits double as the secret that masks the slot, so no pad is stored.

**NOT takes a third round.** A stored secret can prove that a tag is present, but nothing stored proves that one is absent. Fetching the
excluded keyword's list would fit two rounds but reveal its length. OR uses the same extra round, which kept the probe simple.

**Lookups.** A label for each ID would reveal hit or miss. A page of 128 entries between two fences hides that, at 3.5 KB a lookup. Two cuckoo cells
hide it at 144 bytes.

**IDs.** Variable-length cells would reveal ID lengths at rest, so the outliers go into the summary's fixed space. The first version let
*all* 1,863 IDs of the court opinions move there, and the binary search for them took 11% of the profile. Now at most one in eight does.

## Bugs that tests and measurements found

- About one token in 8,000 matched an unrelated dictionary fingerprint, unmasked a random offset and reported corruption. 96 property
  cases passed; the first benchmark run failed. A test now searches 100,000 absent keywords.
- Each bit-packed posting list ended in zero bits, which biased the heap's bytes in proportion to the number of keywords. The chi-squared
  test of files at rest failed on its first run. Those bits are now masked.

The privacy tests contain their own planted leaks. Five mutations of the product also each made them fail: no shuffle of
postings, no shuffle of slots, no heap filler, no page nonce, and keys that ignore the segment ID.

## Known gaps

- A lying server can add non-matching documents of the segment, by skipping a pair list or changing a posting. Probing every keyword's cross-tag
  for every result would expose that, at the price of probes for exact candidates too. It is not implemented.
- The builder's memory grows with the number of distinct keywords. It was measured only with 520,000 of them.
