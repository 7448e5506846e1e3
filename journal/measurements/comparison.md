# The current code against the releases and OpenSearch

`scripts/compare_systems.py` runs each workload on each system in turn. Its lines have the rate, the CPU time of a search in all processes, the bytes and the share of searches on the server, the size on disk, and p50/p99 in ms.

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
