# The padding of segments with labels

**Problem.** A segment of labels took 84 bytes a pair, and the goal is 56 with unchanged leakage. Every region has the size that it would need
[if all labels were distinct](../../bugs/fixed/storage/segment-size-reveals-keyword-count.md). `bench load --documents 500000` on one server, in bytes of the file for each pair:

| Region | Before | After | What decides it |
|---|--:|--:|---|
| Dictionary | 6.5 | 6.5 | an entry for each pair |
| Heap | 47.6 | 47.6 | the columns of real lists. Distinct labels need nearly as much |
| Cross-tags | 4.6 | 4.6 | no pair is resident |
| Attachment | 25.5 | **13.6** | a sample of 12.5 bytes, and a facet's name, for each pair |
| File | 84.2 | **72.3** | |

**Choice.** A sample is a function of the keyword's name, its count and its first document. So the attachment has the name instead if that takes at most 9 bytes,
and only the count if the facet section has the name. A gateway hashes the names when it opens the segment. A label of a document without content then needs
at most its length plus 4, and the sum of those depends only on the size of the records and the pair count, which servers know. Searches and a gateway's memory are unchanged,
and a gateway downloads 47% less. I did not time the hashing, which is once for each distinct keyword.

**The goal is missed.** These are calculated:

| Option | Bytes a pair | Why not |
|---|--:|---|
| Rare labels share lists of about 32 pairs | about 64 | The facets' names remain. A scan then shows which rare labels share a list, and no longer that a label is absent: other leakage, which nobody has measured |
| No attachment: each gateway inverts the records | 59 | Every gateway repeats a quarter of each build, after each merge and purge |
| Room for facets only for labels with a colon | 72, with samples | Shows how many labels are in fields |
| The attachment's padding holds lists | 62 | The lowest offset that a scan reveals marks the attachment's true end |
| One tag for two postings | 69 | A survivor takes twice the bytes of a reply |
| A smaller heap | any | Fewer columns pass more postings, and their probes show which lists overlap |
