# An import of the cluster's export deletes withheld bytes

Found by a model tester.

**How it showed.** An archive has a deleted member and an unreadable one, so its bytes are withheld as the only copy of that. After an
export and its import, the bytes are gone, also from later backups, and `--sync` skips the file as unchanged. If a hold keeps the bytes, the
import gets 409.

**Cause.** An export has withheld bytes as deleted ones. `copy_record` omits a line that would only delete them in a restore, but not in an
import.

**Fix.** An import omits that line too if the bytes are withheld.

**Test.** `test_import_of_an_export_keeps_withheld_bytes` in `tests/known_bugs/test_import_requests.py`.
