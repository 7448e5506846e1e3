# Copies of a word's positions

**Problem.** A proximity reads the positions of both words, so servers saw exactly which queries share a word. Matching that graph to the
known queries identified 92% to 98% of the searches, up to five points more than `fab3d6f` (`journal/measurements/joint-keyword-recovery.md`). Recovery must not rise.

## Simulation

The estimator of `measure_text_recovery.py` on ideal traces of one segment: the identity and padded size of each list. Cells are the identified searches / distinct queries, seed 1.

| Design | KB a count | Recovered |
|---|--:|--:|
| One list for each word | 8.4 | 94 / 86 |
| The same, with no size visible | | 96 / 87 |
| Words beyond the 32 commonest share 1,024, 512 or 256 lists by a hash | 14; 22; 38 | 94 / 82; 88 / 68; 73 / 37 |
| Two or four words of similar frequency share a list | 18; 29 | 74 / 45; 73 / 38 |
| Two copies of each list, selected by the query's words | 8.2 | 84 / 64 |
| **Three copies** | 8.2 | **73 / 42** |
| Two copies, if servers can link those of half of the words | 8.3 | 94 / 81 |

- I guessed that coarser sizes would do. They change nothing: the graph is enough.
- Two copies first seemed to give 68 / 31. That estimator compared two recordings, whose words were divided differently. Comparing with the
  undivided graph of the known queries gives the figures above. The measurement now tries both, and that also raised `fab3d6f` from 88% to 96% on one segment.
- Shared lists multiply the bytes of the one class that is already at its latency goal. Copies cost disk only.
- A cache of lists in the gateway would pass this test, whose lists all fit, and hide little at 50,000,000 texts. It would also tell one user what another has searched.

The last row shows that copies must not be linkable. Their sizes fluctuate together across segments, by a calculated 2% for the 250th word of a full segment and 4.5% for the 1,400th.
So half of a copy's padding exponent is drawn for each segment, which adds 10% of noise. By that calculation 64 segments do not link words of these ranks.
They can link far rarer words, and 1,000 segments can link the 1,400th. The estimator does not try this.

A model review simulated that linking on the small segments of this corpus: it links 14% to 37% of the words with 16 segments, and 63% to 72% with 64. A cluster
has 64 segments only when they are 700 times as large. If servers know the links of a random share of the words, three seeds give:

| Linked words | Recovered |
|--:|--:|
| 37% | 86-91 / 67-77 |
| 72% | 92-97 / 81-89 |
| all | 95-99 / 90-95 |

So linking can take back most of the gain, and at worst all of it.

## On real transcripts

Three seeds, with a count and as a page:

| Segments | `fab3d6f` | One list (seed 1) | Three copies |
|--:|--:|--:|--:|
| 1 | 90-96 / 73-86 | 92 / 80 | 77-79 / 44-47 |
| 16 | 95-98 / 83-93 | 98 / 92 | 75-78 / 39-47 |

The other forms, seed 1, with a count: `fab3d6f` gives 93 / 77 for two words, 95 / 83 for three, 95 / 87 for a prefix and 58 / 10 for `the w/5 WORD`.
They are now 44 / 3, 74 / 35, 56 / 9 and 50 / 5.

## Cost

`measure_queries.py --generate 47000`, one full segment. Bytes and calls of searches did not change, nor did any total of matches.

| | One list | Three copies | Copies that share their bytes during the build, and an import that holds its records once |
|---|--:|--:|--:|
| Text lists, bytes a token | 9.3 | 13.0 | 13.0 |
| Segment, GB | 2.60 | 3.17 | 3.17 |
| Import, CPU seconds | 115 | 123 | 125 |
| Peak of the importing gateway, MiB | 4,904 | 6,760 | 5,122 |

I did not measure the last column's two changes separately. The words that have lists of distances get no copies: servers recognize them anyway, and they are about 40% of the tokens.
The whole index has 58 bytes a pair, where the goal allows 60 and another 10 for each token.
