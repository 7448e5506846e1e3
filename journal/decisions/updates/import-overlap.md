# Building one part of an import while another is uploaded

**Problem.** On 8 gateways an import took [4.6 times its CPU limit](../../measurements/where-the-time-goes-format-9.md). A part held the memory of its build until its publication, and
the estimate of one leaf exceeded the whole background share. The builder kept 3.5 of 8 cores busy.

## Where the CPU time and the memory went

One run of `981d2855` with 120,000 `archive` texts, on a loaded machine, with the counters of the gateway printed at each step:

| Step | µs a text | Ran on |
|---|--:|---|
| Receive, analyze, compress and store contents | 122 | all cores |
| Read the spool, sort, check and weigh the records | 12 | one thread, except the read |
| Compress the records | 31 | all cores, then one thread for the table and a copy |
| Vocabulary and ranking | 20 | up to 8 threads |
| Inversion, resident index, cross-tags, facets, dimensions | 10 | one thread |
| Text lists | 115 | all cores |
| Pad, encrypt and hash the file | 44 | all cores, with one thread for a copy and one for the hash |
| Upload | 12 | |

The profile is flat: copies have 6%, the zeroing of new pages 5%, and hashes 3%. Each serial pass over the records misses the cache for each of them, which was 3% for texts and 11% for labels.
With a budget of 8.4 GiB the build added 15.9 KB a text to the resident size, records included. The estimate was 28 KB, because it added phases that follow each other.

## Changes

- The estimate takes the larger phase, and 256 MiB for the allocator's delay. A part returns all but its records and its file's buffer once its segments are built and its records are stored.
  By calculation, a gateway of 32 GiB then builds a leaf of 440,000 texts beside an upload.
- One parallel pass weighs the records, and one compresses them and notes what the run needs. Their chunks are uploaded without being joined.
- The facets, the resident index and the cross-tags are built beside the text lists.

## Before and after

`experiments/import/measure_phases.py`, with `b265450e` and `282b6c3c` alternating on an idle 32-core AMD EPYC virtual machine, release builds, 5 servers, and all files in memory (tmpfs).
The changes, which include [upload windows](../../bugs/fixed/updates/disk-replacements-fail-import.md), were not measured one by one. "Building" is any time in which the builder's threads ran.

400,000 texts. The gateway had 8 cores and a quarter of the budget of a 32 GiB machine, so that its four leaves of 100,000 relate to its memory as full ones do.

| | Before | After |
|---|---|---|
| **Import, s** | 77.3; 54.0; 51.5 | **41.2; 40.5; 38.9** |
| Receiving, s | 10.4; 10.8; 10.3 | 10.2; 9.8; 9.5 |
| Building, s | 32.3; 25.3; 24.7 | 25.9; 25.4; 24.7 |
| Only uploading and publishing, s | 34.7; 17.9; 16.6 | 5.2; 5.4; 4.7 |
| The gateway's busy cores | 2.7; 3.8; 3.8 | 5.2; 5.1; 5.1 |
| CPU-seconds, gateway + servers | 210 + 175; 206 + 99; 194 + 91 | 213 + 98; 206 + 103; 200 + 97 |
| The gateway's peak, MiB, of a budget of 6,963 | 2,746; 2,746; 2,812 | 3,355; 3,469; 3,345 |

The first run was also the first on that machine. The limit by the gateway's CPU time is 26 s, so the import went from 2.1 to 1.6 times that.

1,000,000 documents of labels, with all processes on 12 cores and the default budget:

| | Before | After |
|---|---|---|
| Import, s | 15.5; 17.6; 17.1 | 16.8; 15.1; 16.1 |
| Receiving; building; only uploading, median s | 3.7; 8.0; 4.8 | 3.6; 7.8; 4.1 |
| Busy cores, gateway + servers, median | 4.1 + 3.3 | 4.2 + 3.5 |

**What did not help.** The gain is the overlap. I expected the parallel passes to shorten the builds, but those take as long as before, now beside an upload. CPU time is unchanged:
about 1,300 texts per CPU-second with three replicas, and 1,900 in the gateway alone, which **misses** the goal of 2,300. Labels gained nothing above the noise. Their 62,000 a second **miss** the goal of 110,000,
and their 120 CPU-seconds allow only 100,000 on 12 cores.

## Not built

- **Several requests for each gateway.** They would use several connections, and staggered ones would overlap receiving with building. But `sealdex import` reads its file once for each request, so it first needs an index of the lines.
- **A larger window for a segment's upload** (`CHUNKS_IN_FLIGHT`). Each replica has about two direct chunks in flight, which may explain 100 MB/s on a link of 460. This machine's kernel has no `fq` to limit each connection, so that is untested.
- **Uploading a segment while it is written.** One thread copies the file, and another hashes and stores it. By calculation they, and not the encryption, bound that step.
