# A segment's size revealed its number of distinct keywords

Found by a model review.

**How it showed.** Three collections with equal numbers of pairs gave 26.6, 60.6 and 88.7 MB. The second release gave 64.5 MB for
all three.

**Cause.** Four regions were sized by their contents, and the header showed each, and the column count. I built segments of 50,000 documents with 20 keywords each:

| Keywords | Dictionary entries | Heap, MB | Cross-tag buckets | Resident index, MB | File, MB |
|---|--:|--:|--:|--:|--:|
| 20 in all | 63,488 | 2.0 | 4,535 | 0.13 | 3.0 |
| Zipf over 100,000 | 126,976 | 16.3 | 22,675 | 2.5 | 22.6 |
| 20,000, evenly | 63,488 | 34.5 | 58,954 | 1.1 | 42.9 |
| each one unique | 1,015,808 | 40.6 | 72,558 | 12.6 | 68.8 |

**Fix.** Each region has the size that its pairs would need if every label were distinct: a dictionary entry, 44 bytes of heap, a share of a bucket and 13.25 bytes of resident index for each pair.
The column count moved into the masked header of each list, which makes segment format 8. So the files of collections without text depend only on the padded counts of pairs and documents.

| Option | Why not |
|---|---|
| Pad only the total, or only the dictionary | The header shows each region, and the resident index has 12 bytes for each distinct keyword |
| A column count that fits any vocabulary | Lists of 3 or 4 postings would allow only 32 columns, and the further probes reveal overlaps |
| Spread the cross-tags over all buckets | A repeated address would more surely be the same pair. The spare buckets are filler instead |
| Gateways skip the padding of the resident index | Servers would see its size at the first read |
| Pad for the pairs of words too | By calculation a segment of text grows 2.5 times, and hides nothing more: its text lists still depend on the vocabulary |
| Pad the text lists | By estimate a distinct word needs over 200 bytes, against 13 for a word of real text. A full segment would exceed its format's limits |

So a segment with text still shows roughly how varied its words are. The second release showed that too, by the size of each run's vocabulary, and said so. Searches show the column count, and the addresses of probes the share of pairs that is not resident.

**Cost.** For 500,000 documents of the benchmark on 6 servers, the index grew from 50.9 to 74.4 bytes a pair, and all disks from 181 to 253. That misses the targets of 60 and 200. Segments of long texts keep their size.
A gateway reads 13 bytes for each pair of a label instead of about 1 when it loads a segment that is not in its cache: 40 GB for 3 billion pairs, and searches wait for that at its first start.
The memory that a build reserves grew by the same bytes. The weight at which a run is split did not, so a build of labels can exceed its share by a third; I calculated both. With fewer than 4,096 resident keywords the heap is 112 bytes a pair, which is also its limit.

**Tests.** `privacy_at_rest.rs` again requires equal headers and lengths for equal padded counts, and no change by one document's keywords. `file_sizes_do_not_reveal_keyword_frequencies` compares segments again,
and `test_segment_size_does_not_depend_on_the_count_of_distinct_keywords` requires equal sizes. The bound on a file in `model.rs` rose from 60 to 77 bytes a pair.
