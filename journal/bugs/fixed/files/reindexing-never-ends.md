# Reindexing never ended

Found by two model testers.

**How it showed.** After an upgrade with five small archives of 60 MB of text each, every pass failed with "the IDs and keywords of
the batch has size 150001386", and searches for words got 503 indefinitely.

**Cause.** The reindexer sized a batch, and its memory, by the stored contents. The log limits the new records, which follow the
extracted text. The same batch failed on every pass, with its small documents.

**Fix.** A batch is bounded three times: by its stored records before they are read, by its contents, and by its texts as they are
extracted. The memory reservation grows with the text. The limit of a batch is for input, so it does not apply to reindexing: an
import can store one record above it, which could otherwise never be indexed again.

Dividing a batch after it fails was not needed once no batch can be too large, and would multiply the timeouts of an outage.

**Tests.** `small_files_whose_records_exceed_one_update_are_indexed_again` and
`record_above_the_limit_of_a_batch_is_indexed_again` in `restore_limits.rs`.
