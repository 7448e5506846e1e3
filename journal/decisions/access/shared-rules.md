# Rules that callers share

## Problem

With 6,000 users and 3,000 walls a gateway took 3.3 GB, and one wall edit a second cut searches to a seventh. Every caller held
its own strings and parsed queries for each wall that applied to it. Any write to a setting made every caller scan all walls and parse them again.

## Method

`sealdex local` with one server, release builds, 6,000 read keys, 3,000 walls of one label each, and 3,000 documents in a memory run.
A wall either applies to everyone except 10 random keys, or to 10 random keys. A pass is one search with each key, from 8 connections.
Under edits, a caller that is used once in a pass is usually outdated, which is the worst case.
The figures are the gateway's CPU time for each search over three passes, and its resident memory after the first pass, when all builds had returned
the same total count. The machine was shared (load 40 to 120 on 32 cores), and runs of one binary differed by up to 30%.

## Results

| Walls for everyone | Runs | Memory | No edits | One edit a second |
|---|---|---|---|---|
| `fab3d6f` | 2 | 3,306 to 3,307 MB | 682 to 888 µs | 13,267 to 19,388 µs |
| A: only shared rules, on `fab3d6f` | 2 | 138 to 142 MB | 975 to 1,160 µs | 1,638 to 1,858 µs |
| B: `d8efb44`, with label arrays | 2 | 569 to 576 MB | 230 to 270 µs | 797 to 985 µs |
| **C: B with shared digests** | 1 | 168 MB | 252 to 277 µs | 320 to 353 µs |

| Walls for 10 keys | Runs | Memory | No edits | One edit a second |
|---|---|---|---|---|
| `fab3d6f` | 2 | 138 to 148 MB | 190 to 238 µs | 718 to 913 µs |
| A | 2 | 151 to 157 MB | 192 to 248 µs | 213 to 262 µs |
| B | 1 | 155 MB | 227 to 232 µs | 237 to 248 µs |

Before its first search the gateway took 136 to 177 MB in every run.

**A.** Each wall, group and key is parsed once into a `KeywordSet`. Walls are indexed by the names in them, and a changed bucket updates only
its changed entries. The walls for everyone are one list, and a caller holds the indexes of its exceptions. Without edits this was *slower* than
the release. The likely cause is that the old planner needed a slice, so each search copied 3,000 queries.

**B.** The new search path removed that copy, but cached the merged digests in each rule. That brought back 70 KB for each caller, and a merge after each edit.

**C.** The shared list caches its merged digests, and a rule caches those that it is exempt from. A search copies 48 KB and removes these, which
is within the noise. A term is exempt only if no other wall for everyone has it.

Not built: chunks of the shared list, each merged once. A search would make one pass over its matches for each chunk.

## What still grows with the number of walls for everyone

A get, an update, and a search with a match in the tail visit each denied query once. This was not measured.
