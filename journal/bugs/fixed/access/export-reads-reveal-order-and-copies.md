# The reads of an export by query show the order of the IDs, and the copies

A model tester found this.

**Symptom.** The order of the reads equaled that of the plaintext IDs for 96% to 98% of the pairs. With `deduplicate`, the unread packs were exactly the copies.

**Cause.** One list decided both what the archive has, in which order, and what is read.

**Fix.** The export numbers its rows by ID, and then reads every match in a random order, copies included. So the entries of the archive have no order, while
paths, Bates numbers and the rows of the manifest are as before. The order of the addresses would have needed a first pass over all records, and would
show the other party of a production the order of the uploads. The page's poll of readable documents now reads in a random order too.

**Test.** `reads_of_an_export_show_neither_the_order_of_ids_nor_the_copies`.
