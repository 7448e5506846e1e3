# Corrupt bytes change a file's words without a warning

Found by a model review.

**How it showed.** With 1 to 20 changed bytes, the words of 64 of 400 PDFs and 5 of 200 emails changed silently.

**Cause.** hayro skips damaged content without reporting it, and ignores the checksums of streams. Mail has no checksum.

**Fix.** `pdf/integrity.rs` verifies the checksum of every compressed stream, and reports unknown filters, missing pages and
missing content. With 1 to 20 changed bytes, the words of 5 of 408 PDFs changed silently, and of 95 before. None of the 108
public PDFs gained a warning from it.

**What cannot be detected.** Uncompressed text, dictionaries and mail have no checksum. A changed byte there gives another valid
file, which no reader can tell from one that was written so.

**Cost.** Each stream is decompressed once more.

**Test.** `corruption_is_reported` in `crates/sealdex-extract/tests/extract/pdf_layout.rs`.
`test_corrupt_byte_of_a_message_gives_a_warning` in `tests/known_bugs/test_misreadings.py` shows what remains, and is marked as expected to fail.
