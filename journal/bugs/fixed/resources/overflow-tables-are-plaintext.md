# Tables beyond the memory budget are plaintext files

Found by a model review of the docs, whose guarantees named only the audit log and the upload spool as plaintext on a gateway.

**How it showed.** Tables and resident indexes beyond 30% of the memory budget went to unnamed files as they were. Their blocks, which outlast
the process, had every ID and date, and the names of label fields. The first remedy was to say so in the docs.

**Cause.** The stored form is the form in memory, so that a search can read a mapped file at any offset.

**Fix.** A table's IDs and dates are encrypted with a seekable keystream, under a random key that only the process has, and each access decrypts its own bytes.
Of a resident index, the two directories are parsed into memory anyway, and are no longer written. The rest has only keyed hashes and ordinals.

**Not encrypted.** Lengths, keyed hashes and lists of ordinals. Searches intersect those lists in place, and without the keys they name no document or keyword.

**Cost.** One BLAKE3 block or two for each ID and date that is read from such a file, and one more copy of a table while it is written. Tables in memory gain one branch. Not measured.

**Test.** `files_give_the_same_results_and_have_no_id_keyword_or_date` in the client's `overflow_tables.rs`.
