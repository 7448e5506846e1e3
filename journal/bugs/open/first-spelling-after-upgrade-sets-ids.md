# The first `add` after an upgrade sets the spelling of later IDs

Found by a model tester. **This is still open.**

**How it shows.** The fourth release stored `/drive/hr/a.txt` through a nightly `add /drive --sync`. The first command after the upgrade is `add . --keyword team:hr` in `/drive/hr`.
The nightly command then stores a new file there as `./new.txt`, and not as `/drive/hr/new.txt`. The stored documents keep their IDs.

**Cause.** That directory becomes a drive, whose IDs start with its path as it was given.

**A possible fix.** Take the prefix from a stored document of that directory.

**Test.** `test_first_add_after_an_upgrade_keeps_the_prefix_of_ids` in `tests/known_bugs/test_drives.py`. It restores the backups of the fourth release, and names the
drives with `drive attach`, because the fixture is not at its original path. With the nightly command first, the same steps gave the right ID.
