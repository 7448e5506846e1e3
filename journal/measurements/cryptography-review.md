# Cryptography review

This is a model review, by a model that wrote none of the code. It is no proof and no outside audit.
It compared `docs/reference/security.md` and `docs/internals/scheme.md` with the scheme, the index, the client, the TLS
roles, API keys, backups and key files. Timing and cache side channels were not examined. The OXT and
ODXT columns of the comparison were not checked against the papers.

## What held

- No key, nonce or pad is reused. Each message has a salted key, each object and segment a random ID
  for one attempt. A hedge repeats identical bytes. Two page windows mask a slot under different nonces.
- A cross-tag probe gives at most about 0.04 false hits, each of which must pass a 64-bit
  confirmation: 2^-68. A token opens a wrong list with probability 36 x 2^-72, below 2^-66.
- The cell MAC's inputs are prefix-free. Backup frames cannot be moved, dropped or truncated.
- The size of a deletion delta, and of an update without a rule, does not depend on whether a document exists.

## Experiments

| Question | Setup | Result |
|---|---|---|
| Does token order follow the plaintext? | 60 traced searches, each for any of 3 years given in random order | 60 arrived in alphabetical order; chance gives 10 |
| Are searches linked through a keyword that is not their rarest? | 100 pairs of 3-keyword queries that share only the second rarest, which is 2.5 to 5 times as frequent as the rarest. Zipf corpus, about 60 keywords a document. Linked means an equal list token in some segment | 59 pairs with 200 segments of 1 document, 98 with 200 of 10, 97 with 200 of 100, none with 10 of 8,000 |
| Can a modified reply do more than omit matches? | 4,000 documents; the s-term is in 100, of which 50 match | Reporting the x-term as applied: 50 wrong IDs. Flipping one bit of each posting: 45 wrong IDs. 32 bit patterns made the client probe 2,144 documents. No error in any case |

The other findings come from reading the code.

## Findings

| Severity | Finding | Outcome |
|---|---|---|
| High | The client sorted keywords to remove duplicates, and the segment reader kept the query's order so as not to reveal counts. Together they showed servers the alphabetical order of tokens | Fixed: a query is sorted by keyword digest |
| High | The docs said that a lying server can only omit matches. It can add results, also past an API key's rule, and learn more than the leakage table | Documented. A MAC on each posting would stop the bit flips, but not a false claim that a pair list was applied |
| Medium | The docs treated segments separately. One search goes to all of them, so repeats are linked exactly across merges; lookups link a document's updates in the same way | Documented |
| Medium | Each segment picks its own s-term, which leaks more than OXT | Documented. Not tried: small segments could use the s-term of the largest run, at the cost of more candidates |
| Medium | The docs said that a search never reveals a deleted document's slot. A server that saw it as an earlier result can identify it | Documented |
| Medium | Export and backup read contents in ID hash order, which undid their shuffle and linked them across merges | Fixed: contents are read in storage order |
| Medium | A running gateway accepted any whole state with a higher index, also one with an older catalog or API key table | Fixed: versions may not decrease. A newly started gateway still cannot detect a rollback |
| Medium | Nothing bound a segment to its run. Swapped segment IDs would make gets read wrong records and seals delete wrong ordinals | Fixed: a segment's keys derive from its run's ID |
| Low | Undocumented: page windows, the ID cell size, the connection chosen by estimated cost, the get inside a restricted update, exports, AES-128 and CRC-32C in segments | Documented |

## Second model review: pair matrices, compression and catalog transitions

This too is a model review, by a model that wrote none of the code. It covers commits `946af51` to
`5a2a4d6`, and the states below are those at the last one. Timing and cache side channels were not examined.

### What held

- No reused mask, pad, nonce or AES input was found. A pair has a column or a dictionary list, never
  both. The column order, the ID table and the lookup table have separate keys, and each heap stripe
  has its own filler stream.
- Files at rest still show only padded sizes. A list's stripe is uniform, so its heap offset is too.
- IDs and lookup cells are still authenticated. A reply has the sum of up to 64 tags, but each tag is a
  PRF of a fixed-length input that includes the cell's nonce, and the sum cannot wrap. A modified or
  moved cell passes with probability about 2^-64.
- False matches stay below 2^-64. The confirmation and the list header's check are unchanged, and a
  column in which positions share a bit settles no clause and serves no exclusion.
- A column's index does not identify its x-term, because each s-term has an independent order.
- A transition sends tokens only to segments that were committed, and an announced segment receives
  only a summary request. Hidden ordinals are removed before any round 2.

### Experiments

The client now sends a pair token only if the summary's estimates predict its list. The corpora were
Zipf, with 60 draws a document on average from 100,000 or 1,000,000 keywords, and a budget of 17.

| Question | Setup | Result |
|---|---|---|
| Does a request describe an x-term although no pair list exists? | For each segment, 20,000 absent s-terms, each with the fourth commonest keyword | A pair token was sent in 0.3 to 0.4% of the searches with 3,000 documents (6 segments), 15% with 30,000 (4), and 21 and 27% with 200,000 (2) |
| What does a token without a list reveal? | For each of the same segments, 100,000 random pairs | In 2 of the 12, some tokens found no list, because the builder had exceeded its budget. With 200,000 documents, the count products of all 119 such searches were within 7.3% of each other. With 3,000 they spanned a factor of 14 |

The other findings come from reading the code.

### Findings

| Severity | Finding | State |
|---|---|---|
| Medium | If a sketch collision overestimates an absent s-term, the choice of tokens shows which x-terms are common. Before, every token was sent and none opened a list | Open. Sending every token fixes dictionary lists; columns need a masked index, or documentation |
| Medium | A token whose list was dropped bounds the x-term's count from both sides in one search. Before, it gave an upper bound | Open. Sending every token fixes it |
| Medium | `docs/internals/scheme.md` and `docs/reference/security.md` describe the previous format. They omit that a column marks one of the 256 commonest keywords, that the matrix kind bounds the s-term's estimate, and that a folded column's x-term is also probed | Open |
| Medium | The padding of compressed replies is deterministic. Someone who adds chosen IDs to a result and sees TLS lengths can move a frame to a padding boundary, and learn a bit about the other IDs from each repeat. The CLI asked for compression by default | The CLI now needs `--compress`. `docs/reference/security.md` does not list the channel yet |
| Low | A transition reads the manifest of a new run, whose blocks give its document count to 1,024. The segment pads that count in steps of up to 8,192 | Open. Read the padded length |
| Low | Pages, counts and traced searches have a separate, later round 2, which identifies them. A batch that crosses a catalog switch scans both old and new runs, which links tokens even across a full compaction; that is not new | Open, for the docs |

## Third model review: masked selectors and padded manifest reads

This is a model review of commits `5a2a4d6` to `66ca380`, by a model that wrote none of that code.
Timing and cache side channels were not examined.

### The second review's findings

| Finding | State at `66ca380` |
|---|---|
| The choice of tokens describes x-terms although the s-term is absent | Closed for dictionary lists. Selectors left two channels, which are below |
| A token without a list bounds a count from both sides | Closed: the tokens no longer depend on the x-terms' counts |
| The docs describe the previous format | Closed |
| The length of compressed replies | Documented, and compression is off by default |
| A manifest's read gives the document count to 1,024 | Closed for transitions: each padding boundary is also one of the segment's. Merges and exports still reveal it |
| A separate round 2; a batch that crosses a catalog switch | Documented |

### What held

- The salt has its own PRF input, so it is pseudorandom at rest, and an absent s-term's salt is not in the file.
- The rewritten cell loop still authenticates the ciphertext and the nonce at a fixed length, before any
  plaintext is used. It masks out the previous content of its scratch blocks.
- The builder's new arrays change neither the order of the lists nor the filler.

### What the matrix kind reveals

The author wrote that the kind bounds the s-term's estimate even when that term is absent, and that
many searches reveal `M`, the threshold divided by the 256th keyword's count. Both are true, except that
an absent term shows only whether it would have a matrix: the kind is in the list's header.

`M` is acceptable. It is one number for a segment, and follows from which pair lists exist. But the bound
is not only about the s-term: that has the query's lowest estimate, so a lower bound holds for each required
x-term too. At `946af51` a request gave only the bound 8.

### Experiment

Each row is one segment of a Zipf corpus, with 60 draws a document and a budget of 17, and 20,000 absent
s-terms. `x` is about the fourth commonest keyword, and `y` about the 500th. With about the 400th as `x`, no selector differed.

| Documents, vocabulary | Estimates with a matrix | Tokens with a selector | Tokens without | Selector of `x` differs in `x OR y` | In `NOT x` |
|---|---|--:|--:|--:|--:|
| 30,000, 100,000 | 10 to 98 | 1,735 | 1,095 | 1,735 | 1,454 |
| 200,000, 100,000 | 8 to 149 | 3,877 | 25 | 3,877 | 3,519 |
| 200,000, 1,000,000 | 12 to 195 | 2,527 | 3,099 | 2,527 | 2,408 |

In the second row, each of the 25 requests without a selector shows that the estimate of `x` is at least 150.

### Findings

| Severity | Finding | State |
|---|---|---|
| Medium | A pair has one selector mask, but its selector depends on the rest of the query. Two selectors for one token show that the x-term is among the 256 commonest, even to a segment that lacks the s-term | Fixed by the reviewing model: the client always sends the pair's column, and the server skips an excluded folded one |
| Low | The flag that marks a selector bounds the x-terms' estimates although the s-term is absent | Fixed by the reviewing model: every token has a selector, at no cost in bytes |
| Low | A short list with an overestimate has the matrix kind of a longer one, which bounds the x-terms' estimates | Documented. A fix must choose the kind by the exact count, which changes stored files |
| Low | Pair tokens show that all required keywords have estimates of at least 8, as they did at `946af51` | Documented. Sending them always would cost 18 bytes for each x-term of the remaining scans |
| Low | A merge or an export reads records from the manifest's exact end, whose block gives the document count to 1,024, as it did at `946af51` | Documented. Reading from offset 0 would cost 16 bytes a document |

## Fourth model review: segment format 4, batching and page order

This is a model review of the index, the scheme and the client's search code from `382f361` to `09d5eee`, by a
model that wrote only the tests of that last commit. Timing and cache side channels were not examined.
It found no new leakage, no reused pad or nonce, no panic from a corrupt file or reply, and no weakened assertion.

### What held

- The cell MAC and the keystream have the same inputs as before. Each scratch block of a MAC input is
  overwritten, and the tag sum is checked before any plaintext is used.
- A prefix has 11 to 16 bits, so at least 80 bits of a tag stay secret. With 11, a tag has about 36 / 2^11 false
  hits, each of which must pass the 64-bit confirmation: below 2^-69. A masked slot is padded with zeros, not mask bits.
- The larger budget is a function of the two padded counts in the header. A complement is masked like any pair
  list, and opens to the same positions. A bucket's new padding follows from its cell count, which was visible.
- A flattened query keeps the order by digest, and its clause numbers have no gap at the s-term.
- A page is ordered by ordinals, which the MAC authenticates as nonces. Its requests are unchanged.
- `read_candidates` no longer removes hidden ordinals. Both of its callers in the product do, before the next round.
- Overlapping sparse batches show the start of a search more exactly. The time of a request is documented leakage.

### Experiment

Ten mutations were applied to `dd94148`, one at a time. The segment tests detected six: no confirmation, no alternative
sums, no page nonce, zeros after the last posting, and a keystream without its nonce or without its counter.
The other four passed, although the unmodified code is correct. `09d5eee` has a test that fails for each.

| Undetected mutation | Cause |
|---|---|
| The server ignores the prefix's width | With format 4, every test probe had 16 bits. Only segments above about 2.4 million pairs use fewer |
| The cell MAC omits the nonce | The test that reorders cells rotated the tag sum too, so the reply was invalid in any case |
| Clause numbers have a gap at the s-term | No test compared the requests of different keyword orders |
| The budget uses the exact document count | No test compared long documents at equal padded counts |

The segment tests also pass with the prefix forced to its minimum, which is 11 bits for up to 4 terms.

## Fifth model review: query plans, multi-search and segment format 5

This is a model review of the index, the scheme and the client from `d532339` to `5cd98b0`, by a model that wrote
none of that code, but proposed the final rule for the scanned group. Timing and cache side channels and the log's new
file format were not examined.

### The scanned group

`b94b207` scanned another group if that halved the estimated cost. This bought speed with leakage: servers see the choice, and it was a
threshold on the x-terms' counts in the whole segment. `5e76342` only compares estimates. The table gives the number of scanned lists in
segments of 30,000 documents, each with 60 further Zipf draws, and a budget of 17. `years` is 11 alternatives.

| Query | Counts | By cost | By comparison |
|---|---|--:|--:|
| `c years x` | `c` 700, each year 600. `x` shares no document with them, and has 800 to 1,500 | 1 | 11 |
| | The same, but `x` has 1,700 to 8,000 | 11 | 11 |
| `c\|r years` | `c` 6,000, `r` 6, each year 968 | 11 | 2 |

Where the final rule departs from the fewest postings, each s-term is the rarest keyword of its conjunctions. That is within the scheme's
leakage, but it is no subset of what `d532339` revealed for the same query. For `c years`, servers now learn each year's token and list
length, and which of its positions hold each x-term. They no longer learn the token and list length of `c`, nor, where pair lists exist, a
cross-tag for each of its documents and each year. Segments can differ: with `c` in a tenth of the documents and 31 years, those of 1 and 10
documents scanned `c`, and those of 30 or more the years.

### What held

- Filter chunks send no slot, and their boundaries follow from the numbers of candidates and x-terms, which were visible.
- A writer finds its own update by the whole salted ciphertext of a log entry, so it gets what a read would have returned.
  Servers already knew which gateway wrote it.
- The tail's index compares the keyword's bytes after each fingerprint match, and a record's keywords are distinct. Its model test also
  passes with the hash reduced to 8 bits and all fingerprints equal. The hash has a random seed and never leaves the process.
- The cell MAC and the keystream have the same inputs as before, and the tag sum is checked before any plaintext is used.
- A dictionary entry's fingerprint is bits 0 to 10 of its label, and its offset mask is bits 16 to 47, so they do not overlap.
  Buckets depend only on pseudorandom bits. A cross-tag still stores 96 bits, of which at least 80 are never sent.

### Other findings

| Severity | Finding | State |
|---|---|---|
| Low | A multi-search keeps the caller's order. If that is alphabetical or by year, servers learn the order of the tokens | Shuffled within each batch after this review. The order of batches remains, and is documented |
| Low | A batch ends at a sum of estimated costs, which depend on the x-terms' counts. That was visible only under load; a multi-search makes it repeatable | Documented |
| Low | The connection of a search now also depends on `limit`, the exclusions and the ID cell size. Servers see the last two anyway, and usually the size of a page | Documented |

## Sixth model review: verified segments, the authenticated log and sign-on

This model review compared `docs/reference/security.md` and `docs/internals/scheme.md` with segment format 6, the search path, run tables, the log's chain,
deletion orders, repair checks, the head exchange and sign-on. Its author wrote none of that code. It did not cover side channels, TLS, backups,
key wrapping, Raft's own messages or the comparison with OXT and ODXT, and did not repeat the measurement of keyword recovery.

### What held

All of this comes from reading the code.

- Every scan reply sums at least one statement that binds the list length, and a reply of true statements only is the true reply. Kinds and secret
  subjects separate the statements, and the highest index, about 4 x 10^8, fits its 29 bits.
- An absence proof repeats the whole lookup on tagged units. A probe's check does not depend on its outcome.
- Every build has a new segment ID, and every object a new object ID. Tables, vocabularies and pair filters are ranges of AES-GCM objects that an authenticated descriptor names.
- The list cache stores only whole, verified lists. No scan or probe depends on a deletion, or on an outcome of the same search.
- A server never overwrites a fragment. A delayed deletion order cannot hit a repaired layout, because the audit requires the repair's own session.
- A head reply is bound to its request, and a replayed request reports only an old head. A sign-on token's MAC is checked before it is parsed.

### Findings

The first four were reproduced with in-process servers whose replies were edited. Their tests failed before the fixes, and are now in the client's suite.

| Severity | Finding | Outcome |
|---|---|---|
| High | Adoption authenticated any state without new ciphertext, including its digests, authors and versions. Servers showed a new client an emptied state with the true chain fields, and then showed its checkpoint to a running writer, which replaced its state with one of 0 runs. The argument assumed that equal digests imply equal states, which no step established for an adopted one | Fixed: adoption discards the earlier digests and authors, and a gateway accepts only states that descend from its own adoption |
| Medium | A restarted gateway's empty replica has the same head as a new cluster. The initial state followed by a forged command skipped the comparison with the head file, and reset that file from index 14 to 0 | Fixed: commands apply only to an adopted replica |
| Medium | A Rust client accepted an old prefix that servers had extended with their own commands, and ordered the deletion of a live object | Narrowed: it leaves collection to the gateways that its state lists. A prefix from before the first gateway, `compact`, and an isolated gateway without a head file remain. Documented |
| Medium | Phrase checks read records of runs without a segment. For a run of one document, a read occurred only if the document had the phrase's words | Fixed: those records stay in memory |
| Medium | Fragments have no authenticators, and a reader tries random sets of `k` for 4 seconds. With `f` false fragments it needs `C(N, k) / C(N - f, k)` trials on average: 3 with 5 servers, 54 with 15, 105,000 with 39. Calculated, not measured | Fixed up to about 40 servers: see [wrong fragments](../decisions/storage/wrong-fragments.md). A hash of each fragment in the verified layout would remove the search |
| Low | The rows of a pair filter were linear in secrets of single words, so four phrases could show that they share words | Fixed: a folded product |
| Low | Sign-on accepted an address without `email_verified`, and lower-cased the Kelvin sign to `k` | Fixed |
| Low | The sign-in cookie had no `__Host-` prefix, so a sibling subdomain could make a browser finish another person's sign-in | Fixed in `8447c46`, for HTTPS |
| Low | The page said that no message identifies a deleted document, but repeated reads of records do. Its condition for freshness ignored links that were marked slow | Corrected |
| Low | Unnamed: vocabulary sizes, the shard of a client's first lookup, probes of all documents for dates with exclusions, lost races of conditional updates, segments far below a million pairs, and majorities of earlier memberships | Documented |

A fuzzer with comparison tracing found an accepted scan reply with a list length of 4 and an empty pair list. The builder makes no pair list below
a length of 8, so no stored tag includes that statement. The fuzzer must have read the expected tag from the comparison, which a server cannot do.

## Seventh model review: segment format 7

This model review compared `docs/internals/scheme.md` and `docs/reference/security.md` with filter columns, padding, the resident index, text lists, the client's
search path, its disk cache and the segment trailer. Its author wrote none of that code. It did not cover side channels, the codecs of resident lists,
label arrays and text partitions, the builders of phrase lists and fuse tables, or keyword recovery.

### What held

All of this comes from reading the code.

- No PRF input serves two purposes. The list token, the rotation and the column tokens use the counters 0, 1 and 2 upward. A text list's name starts with a
  byte that no keyword has. A text block's nonce is its index under a key of the segment ID, and the client's only build generates a new ID.
- A scan's tag binds the length, and so the chunk size, before a posting is decrypted. An unauthenticated length is bounded before it sizes a buffer.
  The resident index and the text lists are parsed only after AES-GCM accepts them.
- A column filters a scan only by terms that are required beside it, also below an exclusion, so it cannot change an answer.
- Replies that arrive before the barrier are used only if the run still has the same segment. A cached file is bound to its run or segment ID.

### Disabled checks

One binary had 24 switches. Each disabled a check, or removed a field from a statement, nonce or key in both the builder and the reader.
The tests `lying_server`, `corruption` and `text_lists::false_blocks` ran once for each.

| Disabled | Result |
|---|---|
| The scan tag; its length, chunk data, chunk index, posting data, position or subject | 7 detected |
| The bucket tag, the page tag, the index in either, or the lookup's verdict | 5 detected |
| The probe MAC | Detected |
| A resident part's tag, index or segment ID; the summary's segment ID | 4 detected |
| A text block's tag, nonce or segment key | 3 detected |
| A decline needs a limit; the bound on a list length; the run ID in a run's keys | Only new tests detect these 3 |
| A probe's value is below the prime | Not detected. It matters only if the true sum is below 93, which has probability 2^-53 |

A new test also covers the three shuffles that hide the order of probes, exclusions and alternatives. Without them it sees 1 order of 6 in each case.

### Findings

No wrong answer was observed. Each finding is a leak or a limit that the docs denied or omitted.

| Severity | Finding | Evidence | Outcome |
|---|---|---|---|
| Medium | A long text list is read only at the candidates, and its positions ascend by ordinal. A resident list's candidates have no padding, so the reads identify that keyword or granted label | With each of 2,000 documents of 300 words as the only candidate, the last request's first block ascended with the ordinal and took 294 values | Documented. Reading whole lists would hide it |
| Medium | A page without a count stops or widens by its matches after probes, deletions and walls. With a limit below 8, servers learn whether the first shard had any | Read in `Scope::widen` | Documented. Stopping early is the purpose of such a page |
| Medium | A rotation keeps the differences between column indexes, so a search is recognized in any segment, also after a full compaction | Two segments of different documents, `m` = 320: equal differences for 1,000 of 1,000 searches. Unrelated searches: 10 with two x-terms, 0 with three | Documented. A permutation for each list would remove it, and changes the format |
| Low | Padding is independent of the s-term, so a correlated x-term's column removes it | 100 keywords of 200 documents had `L` from 200 to 400, and 200 to 260 survivors with an x-term of the same documents | Documented |
| Low | A decline has no proof. One server can move any search with a scan to the 32 permits of large searches, and is not named in `status` | Read | Documented. The gateway could compare a decline with the keyword's estimate |
| Low | The reply limit numbers a search's scans within a batch. A grant's token links its caller's searches | Read | Documented |
| Low | A dictionary cell addresses 16 GiB of heap, and the builder does not check that. A later list would be provably absent | Calculated: it needs far fewer than 4,096 resident keywords and over 120 million pairs, about twice the largest leaf | Open |

## Eighth model review: cross-tag buckets and proved declines

This model review compared `docs/internals/scheme.md` and `docs/reference/security.md` with segment format 7 at `2d1975a`. Its author wrote none of that code.
It measured no timing and no keyword recovery, and did not cover the codecs of resident lists and label arrays, or the choice of a phrase's lists.

### What held

All of this comes from reading the code.

- A lookup is exact. Each Feistel round adds to one half modulo its own size, so the map is a bijection. Entry 0 is never a pair's, and the overflow list is read only for a full bucket.
- At the limits, an entry has 27 bits, a table has 9.6 million buckets for its 24-bit addresses, and every statement's index fits 30 bits. `MAX_HEAP_BYTES` closes the seventh review's open finding.
- The builder makes one statement for each subject, kind and index. Buckets share the kind of chunks, but passing one for the other needs 96 bits of a secret digest.
- A decline's tag binds `L`, and the chunks if they fit. The gateway repeats the server's size test on those alone.
- The tag of a probe is checked before the keyword's absence or any entry is used, so a rejection shows neither.
- The sizes in `docs/internals/scheme.md` that follow from constants are those of the code. The summary has 17 + 256 + 16 = 289 bytes. The test sends 1,578,794 false replies.

### Disabled checks

One binary had 11 switches, and the `segment` tests ran once for each.

| Disabled | Result |
|---|---|
| The buckets' tag; that tag for absent keywords only; the address in its statements | 3 detected |
| The tag of a decline by length, and by survivors | 2 detected |
| The overflow lookup, as always false and as always true; the rule that an absent keyword has no hit | 3 detected |
| The bucket's mask; the address in that mask | 2 detected |
| A separate key for masks and the permutation, whose inputs overlap | Only a new test detects it |

### Findings

No wrong answer was observed.

| Severity | Finding | Evidence | Outcome |
|---|---|---|---|
| Medium | A text list's offsets were followed by their own share of padding, which no partial read touches. The size of that gap gives the padding factor, which is the same in all segments | With a factor of 1.5, the first partition began at 1.5 times the end of the offsets. Calculated: a list of 1 MB has about 60 blocks of offsets, which gives the factor within 2%. No estimator was run | Fixed: only partitions are padded |
| Medium | With few stored keywords, the entry had only a few values. Addresses then kept differences between ordinals, and a stored keyword's collided less than an absent one's | One stored keyword beside 64 resident ones, 4,000 documents: 81 adjacent ordinals had adjacent addresses, where chance gives 3. There were 5,120 collisions instead of 6,831 | Fixed: an entry has at least 18 bits, at no cost in the table's size |
| Low | The width of a page's next step follows from the unpadded matches in the text lists | Read in `Scope::select_next_step` | Documented |
| Low | A keyword that is an alternative to a phrase is scanned if its estimate is at most 32, and otherwise probed | Read in `probe_survivors` | Documented |
| Low | A probe for an absent keyword takes one AES block a candidate instead of six, and decrypts nothing. The docs named no timing channel | Read | Documented |
| Low | 2^-62 is the error of one lookup. Three probed keywords in 64 segments with different vocabularies have up to 2^-54 together. Servers cannot influence it | Calculated | Documented for each lookup. A further byte of fingerprint would restore 2^-62 |

## Ninth model review: common residents, distance lists and updates without a barrier

This model review compared `docs/reference/security.md` and `docs/internals/` with `cbddd10`, `0eef7de`, `4f04eac`, `0ba1529`, `9c50521`, `d119448`, `bd40b06`, `ddd8f5a` and `8a76d0a`.
Its author wrote none of that code. Everything below comes from reading it: no check was disabled, and no traffic, timing or keyword recovery was measured.

### What held

- No change adds an unverified reply. Distance lists and early offsets are AES-GCM text blocks, and the labels' documents and the unpadded size are in the resident index and the summary.
- A gateway reads every part of the resident index, also those of padding only, and trims after decryption.
- Forward privacy holds. A build inherits only keyword digests, no key or token, and a rebuild has a new segment ID. Resident keywords keep the lowest ranks, which the label fields assume.
- The vector filter stores only at or before the 16 ordinals that it has loaded, and treats bits after a bitmap's end as 0. Ordinals fit the signed comparisons.
- A distance posting matches if its token count is below the distance, which is the matcher's condition. Both exclude overlapping words and stay within a part. Values fit 31 bits.
- Early offsets, the retained blocks and the read window depend on padded sizes and candidates only.
- An update without a barrier reads the count of setting writes before it checks the caller's rights, and its command requires that count. Every error but an unknown outcome is discarded.

### Findings

No wrong answer was found, and no code was changed.

| Severity | Finding | Outcome |
|---|---|---|
| Low | When readers refuse an update that skipped its barrier, the gateway proposes it again under the same request ID. Servers learn that an update between its read and its commit had the same document. Before, they could only infer that from a second command of equal size | Documented. Starting at the next round would leave only that inference |
| Low | Such an update requires the version of all settings, which marks a single put or delete with a key | Documented |
| Low | A proximity of two common words shows whether its distance exceeds 64, and a segment without their distance list links that list to the words' lists | Documented |
| Low | An API key's secret follows from its stored salt, the hash of its creator's secret or identity, and the `Idempotency-Key`. With the master key and a backup, a guessable header gives a live secret; before, only a hash was stored | Documented |
| Low | The hash of an import's first document stays in an encrypted setting for 256 imports, also after a purge. An import that gives way shows that it repeats another | Documented |
| None | A rebuild uploads one replica above 2,000,000 pairs, which halves one step of the padded count. If that server lies, it can spoil the copies, which costs availability only | Unchanged |

## Tenth model review: key rotation and the copies of a word's positions

This model review compared `docs/reference/security.md` and `docs/internals/` with `a3d30b5..37d1f33`. Its author wrote none of that code, and changed none.
It did not cover the rotation's HTTP routes, key files and backups, which were not written yet. It ran two temporary tests and one simulation, and read the rest.

### What held

- Epoch 0 has the derivations of the released commits. Only cursors and request IDs moved: an earlier cursor is refused, and an earlier request ID is still looked up.
- Every AES-GCM key includes the epoch and a random scope, so no nonce repeats. The lookup keys encrypt nothing.
- No interleaving was found that finishes with a referenced file under the old key. Objects enter only through open sessions, the probe waits for the earlier ones,
  and a server can make an object count as old but not as new. A segment's epoch is in its authenticated descriptor.
- With a majority of honest servers, a client without the new key stops before `RotateKey`, and removes no command.
- The copies have their own kinds of name and their own entries. Their padding, entry keys and padding parts use distinct inputs of a segment's key, so forward privacy holds.
- The recovery experiment gives both releases the same estimators and weights.

### Findings

| Severity | Finding | Evidence | Outcome |
|---|---|---|---|
| High | The key of sign-in tokens is a setting, so a rotation keeps it. The old master key and an old backup forge an admin's token, which reads all later data | Read in `verify_token` | Documented and reported: replace it after the switch |
| Medium | `find_missing_deposit` recognizes only the next epoch. From the second rotation on, a gateway that lost its disk and is shown an empty cluster would order deletions | A client at index 0 found the deposit of epochs 0 and 1 missing, but not that of epoch 2 | Reported: recognize every later epoch |
| Medium | Sizes across segments link copies far more often than `journal/decisions/index/word-list-copies.md` calculated for full segments of one corpus. The experiment shuffles passages among segments, which is the best case | The simulation below | Documented |
| Medium | A client that has not seen the switch sends its update under the old key first, also after the rotation has finished | An interceptor decrypted such an update with the old key | Documented |
| Medium | Every earlier key, not only the first, decrypts the lookup keys. Every update carries a fingerprint of its operations, so that key finds later deletes of known IDs by trial | Read | Documented |
| Low | `check_keys` checks the end of a reply, although `apply_commands` may stop earlier. A lying majority can so leave a replica in an epoch whose keys are missing, and `follow_state` then keeps wrong ones | Read | Reported: check the keys after each applied rotation command |
| Low | One server that refuses the purge prevents the finish. A server that is down keeps old files beyond it | Read in `purge_servers` | Documented |
| Low | Many segments average out half of a copy's padding, which leaves a factor of 1.4. The commonest words and the stems of prefixes link copies too | Read | Documented |

### Linking copies by size

The simulation divides the 1,863 opinions (8.2 million tokens) among segments, and gives the words of ranks 33 to 1,032 two copies each. It estimates Rice-coded sizes, pads them as the builder does,
and rounds them to blocks. Each first copy is matched to the nearest of the 1,000 second copies. It assumes that servers can tell which reads in different segments belong to one copy. One seed:

| Segments | Opinions at random | In order of date |
|--:|--:|--:|
| 16 | 14% linked | 37% |
| 64 | 63% | 72% |

These segments are small, and full ones of one corpus vary less. `journal/decisions/index/word-list-copies.md` shows that linking half of the words restores the recovery of one list.
No estimator that links copies was run on real transcripts.
