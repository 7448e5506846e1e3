# A file is taken for present at a path that it has left

Found by a model tester.

**How it showed.** A file that moved during the listing, left an unreadable directory or moved behind a link was stored as a
copy without its labels. A swap between separately synchronized directories deleted a document.

**Cause.** `Evidence::fetch` trusted the listing, and inferred an overwrite from a birth time without reading the file.

**Fix.** `presence.rs` probes each entry with the bytes or the birth time of a changed file. A path that cannot be verified
fails the file. A path that leads through a link to a new file is missing. A reused path is read, and joins a `--sync` listing.

**Test.** `crates/sealdex/tests/cli/sync_presence.rs`.
