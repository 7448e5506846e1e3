# Cryptography review

This is a model review, by a model that wrote none of the code. It is no proof and no outside audit.
It compared `docs/security.md` and `docs/scheme.md` with the scheme, the index, the client, the TLS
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
