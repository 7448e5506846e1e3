# One edit, and suggested spellings

**Problem.** A misspelled name in a query or in a scan found nothing, and nothing said why. The index has digests of words, and no vocabulary.

## `word~1`

| Option | Consequence |
|---|---|
| A vocabulary in each segment | Allows distance 2, but is a new format, and the plan would depend on the snapshot. Not built |
| The dictionary of the ranking index | It has only prominent words, so it would miss a typing error that occurs once. Not built |
| **Enumerating the spellings over the word's alphabet** | Exact, with no new format. Servers see an OR that a user could type. Distance 2 has hundreds of thousands of spellings, and is refused |

In quotes `~1` stays text, because `"progra~1"` is a file name that walls may already name. Like `lease~`, the operator is in no `Grammar`, and holds and rules refuse it.
The spellings rank as one term. As separate alternatives, a typing error would weigh most, and those after the first 512 nothing.

A model tester found that `ганок~1` missed `ґанок`, and `aliyev~1` `Əliyev`, because the alphabets were those of `?`. Edits now have 13 more letters, and the manual lists them all.
Every letter of the Latin script would multiply the spellings several times, so `ɔ` and the like are still not inserted.

## Suggestions

| Option | Consequence |
|---|---|
| Search `word~1` and read some hits | Finds rare names, but every empty result of the page would scan the spellings without being asked. Not built |
| A spelling's count in the resident indexes | Hidden documents would change it. Not built |
| **The spellings' counts in the ranking's sample** | It follows from the visible texts alone, and needs no request to servers and no new message. It is 16 times as large here: at least 65,536 texts |

So a word that is in no sampled text twice or early is not suggested, and `word~1` is the way to find it.

## Measured

300,000 `archive` texts in one segment, one server, 200 words of at least 6 letters from random texts, one search at a time for 20 IDs and the count. One run on a loaded machine, so only CPU time is given.

| Query | CPU ms in the gateway and the server |
|---|--:|
| `word` | 1.0 |
| `word~1`; ranked | 1.8; 2.8 |
| `client:x word~1` | 2.0 |
| `word~1 other~1` | 2.8 |
| `word w/5 other~1` | 15.4 |
| A word with one wrong letter; with `explain` | 1.0; 1.6 |

Of the 200 wrong words, 47 were words of the corpus. Of the other 153, 148 got the original word as their suggestion, 4 another word and 1 none.
The cost with many segments was not measured. A proximity looks up every spelling in each.
