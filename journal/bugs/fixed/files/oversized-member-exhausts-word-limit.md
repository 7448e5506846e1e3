# An oversized nested member hides the words of later members

Found by a model review.

**How it showed.** A large `big.log.gz` in a ZIP file uses up the limit of distinct words, so later members are not found. The
file has a warning.

**Cause.** `archive.rs` reads an oversized member last only if the ZIP file itself states its size.

**Fix.** The ZIP and gzip files among the members are measured first, three levels deep, and members of over 64 MiB are read
last, smallest first.

**Cost.** Up to 1 GiB of nested archives is decompressed twice. Smaller members can still reach the limits, with a warning.

**Test.** `member_with_a_large_nested_file_is_read_last` in `crates/sealdex-extract/tests/extract/text_files.rs`.
