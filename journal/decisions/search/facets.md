# Facets from an index of their own

**Problem.** Nobody could list the clients or years of a result: 300 searches with values that one had to know. Facets must be exact for any field,
send servers nothing, and neither answer nor refuse because of a hidden document. (M) is measured, (C) calculated.

## Where the labels come from

| Option | Outcome |
|---|---|
| The label arrays of the resident index, plus names | Rejected. They have a budget of 24 bytes a document and at most 256 fields, so whether a field has one depends on hidden documents. They also mix in the variants for walls |
| Read records for fields without an array | Rejected: servers would see the matches |
| Declared facet fields | Rejected: a new field would need every segment rewritten |
| **A section with every `name:value` label, year and month** | Chosen. It has no limit that a hidden document can reach |

The only refusal is for over 500,000 distinct values among the *visible* matches. A part must return all its values, because one that is rare in each part can be the commonest.

## Padding

The section has names, so its size shows how many labels are distinct. An attachment without text is therefore padded to its worst case.

| Option | Bytes a document and replica, 60 labels of which 2 have a field (C) | Servers also learn |
|---|--:|---|
| Store the index as it is in memory, pad for all labels | +1,300 (29%) | nothing |
| **Store a stream of numbers and first occurrences, pad for all labels** | about +550 (12%) | nothing: the size of the run's data shows that bound |
| The same, pad only for labels with a field | about +30 | the padded total size of a segment's `name:value` labels |
| No padding | +5 | how many labels are distinct |

My first form was the first row: a label that is a field by itself needs 15 bytes of offsets. The stream needs 2, and a gateway expands it in 250 ns a document (M).
Encoding takes 400 ns (M). The third row would save nearly all of the cost, but it is new leakage, so it needs a decision. Segments with text are not padded for their words, and grow by the section itself.

## The form in memory

400,000 documents with 8 Zipf-distributed fields, of 12 to 60,000 values, in one process. Each figure is the best of 40 runs on a loaded machine (M).

| | Rows only | **Columns, and rows for the rest** |
|---|--:|--:|
| Bytes a document, names included | 19.8 | 10.3 |
| Three facets, ns a match: all documents | 18.8 | 4.0 |
| one in 10 | 58.6 | 4.8 |
| one in 100 | 38.1 | 9.7 |
| 41 documents | 117 | 37 |
| The list of fields, all documents | 38.2 | 9.8 |

I first built only rows, because they treat serial numbers, many values and thousands of fields alike. I guessed 3 ns a facet. But a row has every field, and its loop mispredicts:
from 4,000 matches, facets more than doubled a search's CPU time. A field with a label in every fourth document now has a bit-packed column, and rows keep the rest.
The roofline is one load and one increment, about 1 ns for each facet and match.

Values are merged across runs by name, in a hash map. Global value numbers would avoid that, but must be rebuilt at each merge.
Values are not sorted, so a file with encrypted names does not show the order of dates or amounts.

## What else uses it

`client:*`, ranges that are open or wide, and sorting by a field read the same index. `*` is a leaf of its own, because an empty conjunction would make `* -draft` a bare exclusion.
Holds and rules refuse these forms: a gateway of an earlier release could not parse them, and old segments cannot answer them.
`date.year:2020` is no query, because a hold on it would silently cover only labels.

[End-to-end figures](../../measurements/hits-and-facets.md).
