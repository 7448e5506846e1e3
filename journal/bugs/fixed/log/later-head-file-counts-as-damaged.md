# A head file of a later release counted as damaged

**Symptom.** A gateway that found a head file with a valid checksum and an unknown version logged that the file was
damaged, started without that evidence of a rollback, and later overwrote it.

**Cause.** `decode_slot` returned `None` both for a wrong checksum and for an unknown version.

**Fix.** `HeadFile::open` checks the checksums first, and fails with `UnsupportedFormat` if either intact slot has a
later version. One such slot suffices, because it may hold the latest head.

**Test.** `later_version_in_either_slot_is_refused_by_name` in `crates/sealdex-replica/src/log/head_file.rs`.
