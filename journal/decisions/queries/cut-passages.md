# A cut passage is marked by a word, and unknown to deletions

**Problem.** A file's second reading is indexed as passages of about 25 words around each difference. `a NOT w/5 b` matched the copy of an `a` whose `b` was cut off, and a deletion removed the file.

| Option | Result |
|---|---|
| Index each reading whole | Doubles the index of every PDF with a hyphen (calculated), and page joins have no whole reading |
| A new symbol in the token stream | A new analyzer, a segment format, and reading every file again |
| Check each match against its record | Servers would see which documents are results |
| Three patterns in the query | Reads up to three copies of each word's list in one search, which links them |
| Ignore every `a` near a cut | Misses a word that only the second reading has, for distances above 25 |
| **An ordinary word at both ends, and an `a` near it counts only if no `a` of the document has the neighbor (chosen)** | Every release indexes the word. A negated proximity reads one more list, as it would for one more alternative |

Stored files have no marks, so deletions and holds do not rely on them. A file may have several readings if it has a mark, or two of its parts share four consecutive words. For such a file a
negated proximity is certain only if `b` is absent, and the absence of a phrase or proximity of over 25 words is never certain. Plain texts are exact.

**Costs.** A deletion keeps some true matches, such as a message whose subject is repeated in its body, and lists them as excluded. A hold on `a NOT w/5 b` covers every marked file with `a`.
An export's `words` and `extract --all` show the mark `ǁǁ`. A search still lists the false matches among files that were stored without marks.

**What servers learn.** The list of marks is read like any word's, in one of three copies. So they can tell that a proximity has a `NOT`, which is a part of the query's shape, and see that list's
size within a factor of two. The security page lists both. Reading it in every proximity would hide the first, for one more list in each segment.
