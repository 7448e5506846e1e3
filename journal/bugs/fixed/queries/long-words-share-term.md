# Words that differ only after 256 bytes match each other

Found by a model review.

**How it showed.** A search for such a word returns documents with another suffix.

**Cause.** The analyzer cuts each word at the limit of a keyword.

**Fix.** The term of a word of over 256 bytes is its first 224 bytes and 128 bits of its BLAKE3 hash. Stored holds match such a word by that prefix.

**Cost.** A prefix of over 224 bytes is refused.

**Test.** `long_words_are_compared_whole` in `crates/sealdex-client/src/tests/spellings.rs`.
