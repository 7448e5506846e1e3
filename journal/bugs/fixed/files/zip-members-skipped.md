# ZIP members were skipped without a warning

Found by a model tester.

**How it showed.** Of two members with one name only the last was read, and of two concatenated archives only the last. A
hold missed the other, and a delete by date took the file.

**Cause.** The `zip` crate reads one central directory into a map by name.

**Fix.** `zip_directory.rs` walks the directory, and opens each entry that the crate omits as an archive of its own: the same
member bytes with a directory of one entry. That also reads entries beyond a wrong count. Concatenated archives are split at
each end record whose offsets match its position. Unlisted leading members get a warning and count as an unknown member.

**What failed, and what remains.** Renaming the duplicates in place was rejected, because a short name has too few variants.
An Office package with a repeated part only gets a warning.

**Cost.** One copy of an archive that has repeated names.

**Test.** `crates/sealdex-extract/tests/extract/archives.rs`.
