# The second release opens a migrated data directory

Found by a model tester.

**How it shows.** After an upgrade, release `fab3d6f` starts again and acknowledges updates, while its gets fail as corrupt. No
data was lost in 5 returns to the current release.

**Cause.** The log still has that release's format version, 6.

**Fix.** The log has format 7. A server writes that version to `log/identity` before it changes anything else.

**Test.** `test_log_has_a_version_that_the_second_release_refuses` in `tests/known_bugs/test_backups.py`. It compares the version, since CI does not build the old release.
