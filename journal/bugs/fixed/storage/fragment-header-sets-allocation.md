# The length in a fragment's header was used before it was checked

Found by a model review.

**How it showed.** It did not show in a run: a file with a valid header checksum and an impossible length would have sized an allocation.

**Cause.** The reader trusted the length once the header's checksum matched.

**Fix.** A length that no fragment can have makes the file corrupt.

**Test.** `header_with_an_impossible_length_is_corrupt` in `crates/sealdex-server/src/storage/fragment_file.rs`.
