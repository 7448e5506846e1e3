# A store removed a backup's walls and holds, and the restore succeeded

Found by a model tester.

**How it showed.** The store replaced the settings file with that file's own empty manifest section, padded with zeros. After the restore, a
new key read the walled document and deleted the held one.

**Cause.** The reader accepted a file that began with its manifest, and ignored the bytes after the trailer.

**Fix.** A store's file must have its documents section, and must end with its trailer.

**Test.** `file_of_a_store_is_refused_without_its_documents_or_with_a_suffix` in `crates/sealdex-gateway/src/backup/format.rs`.
