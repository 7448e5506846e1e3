# The current code against the releases and OpenSearch

`scripts/compare_systems.py` runs each workload on each system in turn. Its lines have the rate, the CPU time of a search in all processes, the bytes and the share of searches on the server, the size on disk, and p50/p99 in ms.

## Three rounds

`current` is `bac084db`, on a 32-core AMD EPYC virtual machine, with seeds 9201 to 9203. No answer was wrong. Only OpenSearch's first round had errors: 141 in `ranked` and 18,788 in `updates`.
The virtual CPUs waited for the host for 1,627, 6 and 184 s in the rounds of texts, and for 1, 221 and 88 s in those of labels. The time limit ended the third round of labels after the release's `peak`, so `few-texts` did not run.
The release imported seed 9201 once, into tmpfs and beside the builds (335 s, 738 texts per CPU-second), and each round searched a copy of that on the disk.

| Texts: CPU µs; p50/p99 ms | `current` | `d5e956bc` | OpenSearch |
|---|---|---|---|
| Import + merges, s | 87.9; 78.5; 83.2 | | 90.8 + 14.8; 49.0 + 15.2; 51.7 + 106.2 |
| Texts per CPU-second | 1,339; 1,632; 1,579 | | 1,019; 1,204; 1,072 |
| `searches` | 601 1.6/2.9; 611 1.6/2.9; 654 1.8/3.8 | 910 4.3/27.0; 531 1.7/4.7; 644 2.4/7.5 | 1,905 4.5/36.1; 1,489 3.4/8.8; 1,373 3.6/24.4 |
| its bytes | 3,069; 3,053; 3,016 | 8,750; 8,691; 9,064 | |
| `ranked` | 555 2.1/4.7; 533 2.0/5.1; 509 1.9/4.2 | | 3,441 2,507/3,424; 1,690 3.7/13.3; 1,457 3.6/15.0 |
| `faceted` | 606 2.0/4.6; 618 2.1/5.5; 627 2.2/5.1 | | |
| `positional` | 3,329 3.2/22.3; 2,900 2.7/23.6; 3,194 3.2/23.6 | 4,939 5.8/39.7; 3,534 3.4/27.8; 3,430 3.1/27.8 | |
| its KB | 180; 172; 178 | 198; 188; 199 | |
| `updates` | 689 1.9/4.7; 701 2.0/5.4; 705 2.0/4.8 | 1,386 3.6/12.9; 1,187 2.7/8.3; 1,068 2.3/9.0 | 5,913 6,095/30,016; 3,067 4.8/127; 3,071 7.5/184 |
| p99 of its updates | 13.2; 13.7; 13.1 | 19.3; 15.2; 16.3 | 17,957; 1,524; 1,778 |

| Labels: CPU µs; p50/p99 ms | `current` | `d5e956bc` | `eb5e9c6` |
|---|---|---|---|
| Import on 12 cores, s | 25.9; 29.9; 29.9 | 23.0; 31.4; 25.0 | 14.2; 15.6 |
| Documents per CPU-second | 8,468; 8,121; 7,118 | 10,132; 8,438; 11,272 | 15,681; 14,101 |
| Index bytes a pair | 72.3 | 74.4 | 36.4 |
| `firm` | 95 5.1/40.2; 111 5.5/9.5; 151 9.5/21.5 | 93 4.8/7.8; 142 11.7/33.0; 94 4.8/8.5 | 68 6.0/11.6; 100 8.9/15.0 |
| its searches a second | 42,742; 45,405; 25,330 | 52,498; 19,366; 51,881 | 41,156; 28,415 |
| `peak` | 650 1.7/3.2; 676 1.7/3.4; 853 4.1/25.6 | 1,014 1.8/3.6; 1,051 4.1/211; 951 1.6/3.1 | 780 1.4/2.6; 895 2.2/5.8 |
| p99 of its updates | 15.6; 16.0; 48.1 | 10.9; 299; 10.6 | 9.0; 12.3 |
| `day` | 743 1.8/3.6; 687 1.7/3.3; 819 2.1/4.5 | 1,073 1.8/3.5; 1,111 2.5/16.4 | |
| `day-closed` | 156 6.5/10.9; 139 5.9/9.9; 207 9.0/15.3 | 154 6.1/10.0; 240 11.3/24.3 | |
| `merges` | 1,473 2.6/75.3; 1,531 3.2/5,374; 1,691 2.5/236 | 1,702 2.4/983; 1,852 10.4/279 | |
| p99 of its worst second | 228; 5,505; 545 | 1,294; 365 | |
| p99 of its updates | 138; 3,146; 406 | 1,155; 352 | |
| The compaction, s | 28; 29; 23 | 27; 36 | |
| `slow-disk` | 3,020 13.4/19.6; 2,849 13.3/18.7; 3,087 13.9/20.6 | 2,820 19.1/27.4; 2,736 19.7/29.1 | |
| p99 of its updates | 57.9; 58.1; 64.0 | 63.0; 66.6 | |

**`merges` stalled in all three rounds,** also in the first, in which the host took almost no CPU time. The first 8 s of a compaction did not, in `slow-disk` and in the rehearsal. So the stall probably comes later: at the publication,
or when five servers on one disk delete about 14 GB. The timelines were not kept, and the host's disk may have stalled too. I did not find the cause.

The import of labels is no faster than the release's, and takes more CPU time. The updates of `peak` are 5 ms slower at p99.

## A rehearsal

One round with seed 9101 and steps of 8 s (20 s with text updates), on an idle 32-core AMD EPYC virtual machine. `current` is `7af9f76f`, `release` is `d5e956bc` and `first` is `eb5e9c6`. No answer was wrong.

```text
release texts import 235.1+0.0s 742/CPU-s 43457B/document 90.6B/pair
release texts searches 2994/s 871us 9728B 77% 43.46GB search 1.9/5.6
release texts positional 304/s 3643us 181054B search 3.6/28.9 phrase 3.4/12.4 prefix 2.5/9.3 proximity 8.3/40.7
release texts updates 3007/s 1177us 17627B 77% search 2.6/7.6 update 7.6/14.1
release few-texts import 30.3+0.1s 950/CPU-s 43351B/document 90.8B/pair
release few-texts positional 304/s 1534us 28935B search 2.0/6.1 phrase 1.8/3.6 prefix 2.1/3.7 proximity 2.9/7.5
release labels import 29.3+0.4s 7172/CPU-s 14911B/document 74.4B/pair
release labels firm 50975/s 97us search 5.0/8.1
release labels peak 2993/s 1026us search 1.7/3.2 update 7.1/10.7
release labels merges 2994/s 3016us search 2.2/13.6 update 8.3/22.4 compact 24379
release labels day 3027/s 1196us search 2.8/22.5 update 9.8/33.0
release labels day-closed 41424/s 153us search 6.1/10.2 update 8.6/13.9
release labels slow-disk 2992/s 2194us search 18.6/25.7 update 48.9/62.5 compact 30015 1 ERRORS
current few-texts import 13.6+0.0s 1451/CPU-s 25081B/document 52.4B/pair
current few-texts positional 304/s 1242us 30617B search 1.4/5.5 phrase 1.2/3.6 prefix 1.4/3.8 proximity 2.1/6.9
current labels import 24.6+0.0s 8322/CPU-s 14541B/document 72.3B/pair
current labels firm 50167/s 100us search 5.0/8.6
current labels peak 2999/s 706us search 2.2/5.0 update 8.5/12.9
current labels merges 2990/s 2812us search 2.8/7.6 update 10.0/18.3 compact 20840
opensearch texts import 51.5+14.7s 1157/CPU-s 10259B/document
opensearch texts searches 2993/s 2003us search 4.7/31.4
opensearch texts ranked 2970/s 1930us search 3.9/20.9
opensearch texts updates 3003/s 3069us search 4.9/101.4 update 954.4/2146.3
first labels import 14.0+0.0s 17478/CPU-s 8006B/document 36.4B/pair
first labels firm 45699/s 61us search 5.4/10.5
first labels peak 2988/s 787us search 1.3/2.7 update 5.6/9.1
first labels merges 2989/s 2300us search 1.9/31.1 update 38.9/280.6 compact 15073
```

It changed the script in three ways:

- **The disk.** The release imports for four minutes, so I kept its cluster between rounds. That left 27 GB of 74, and the import of `current` failed with "the server's disk is full". The release's cluster now waits in tmpfs, and is copied to the disk for each of its runs.
- **Deletions.** A step of 8 s beside a compaction ends before servers delete its inputs, and the deletion then fell into the release's `day`. The step now lasts 42 s and comes last. The one error was the compaction's request, which timed out after 30 s.
- **OpenSearch's size** at the end of its import includes files that the next flush deletes, so the size is read in the first step.

## Quality

Both ran on `7af9f76f`.

`experiments/relevance/evaluate.py` gave an MRR@10 of 0.603, with 0.477 for plain BM25 and 0.137 without an order. The target of 0.46 was set on another set of queries, on which BM25 has 0.38. That is 1.21 times BM25, and this is 1.26 times.

`measure_recovery.py --passage-words 500 --resident-keywords 768`, with [the weights tuned for format 9](../decisions/index/resident-set.md#keyword-recovery) on seed 0:

| Seed | 1 | 2 | 3 |
|---|--:|--:|--:|
| Searches that servers saw, of 30,000 | 13,858 | 16,269 | 16,634 |
| Keywords recovered | 12.7% | 16.6% | 17.2% |
| The best constant guess | 7.6% | 8.5% | 8.7% |

Each recording has a new key. Two earlier recordings of these seeds gave 12.6% to 18.8%.

## The order of ranked answers

The generator did not check it. An exact check needs the word weights, which come from a sample that depends on the key, and a reply without hits has no scores. So it checks dominance: a text that is not longer, has each word at least as often and as early,
and one word twice as often, must come first. The factor of two always crosses a class of frequencies, so rounding cannot make a tie. The same holds for OpenSearch's BM25. A check regenerates up to 200 texts, so a run checks up to 1,000 of its ranked answers.
