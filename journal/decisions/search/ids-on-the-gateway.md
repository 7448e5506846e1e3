# IDs on the gateway

## Problem

In 0.1.0 a search fetched each result's ID from the segment by slot, and an update asked each segment for the
document's earlier version. Servers saw which results two searches shared, and could link the updates of one document.

## Options

| Option | Outcome |
|---|---|
| IDs in the segment, as in 0.1.0 | Measured below |
| A table for each run, in the gateway's memory | **Chosen**, up to a third of the memory budget |
| The same table in a mapped, unnamed file | **Chosen** for the rest |
| Blocks of the table, read on demand and evicted | Not built. A miss shows the servers the block of a result, and 100 results over 760 blocks touch about 94 of them |

400,000 documents with random IDs of 200 bytes, 5 servers, multi-searches of one keyword. CPU time of the whole
cluster for each search, in two alternated runs on a shared machine:

| | 10 IDs, µs | 1,000 IDs, µs | Anonymous memory of the gateway, MB | Segments and objects, MiB |
|---|--:|--:|--:|--:|
| 0.1.0 | 51; 60 | 1,500; 1,347 | 104 | 170 + 96 |
| Tables in memory | 40; 36 | 578; 616 | 173 | 82 + 179 |
| Three of four tables in files | 44; 37 | 643; 583 | 110 | 82 + 179 |

The files were in the page cache. Tables larger than the machine's memory were not measured: each ID then costs
up to two random reads, on a thread that also serves other searches.

The price of reading whole tables is the start. A client reads every ID before its first search, by estimate 1.7 GB at
50,000,000 documents, so a short-lived client of a large cluster should go through a gateway.

## Layout

A row with the whole hash, a location, a date and an offset would take 40 bytes besides the ID. The table keeps
32 bits of the hash and computes the rest from the ID when two prefixes tie. Each other column is as wide as its
largest value, so a run without dates spends nothing on them. That makes about 14 bytes, and replaces the 16-byte manifest.

## Migration

The first plan was a new command that adds a table and a segment to an existing run. A merge of that run alone
does the same, and already publishes atomically, translates concurrent deletions and survives crashes. A descriptor
of 0.1.0 ends before the format field, which marks it. Until its merge, a get or an update derives the run's table from
its records, so no code reads the old manifests or segments.

A cluster of 160,000 benchmark documents answered its first search 8.8 s after it started with the new binary, on the
same shared machine.
