# The first `add` after an upgrade sets the spelling of later IDs

Found by a model tester.

**How it showed.** The fourth release stored `/drive/hr/a.txt` through a nightly `add /drive --sync`. The first command after the upgrade was `add . --keyword team:hr` in `/drive/hr`.
The nightly command then stored a new file there as `./new.txt`, and not as `/drive/hr/new.txt`.

**Cause.** That directory became a drive, whose IDs start with its path as it was given.

**Fix.** A new drive takes the most common prefix of up to 250 documents in it that no `add` of this release has seen, if that names more directories than the given path. Without that condition,
a few files that were once added by relative paths would decide the IDs of `add /drive`.

**Test.** `test_first_add_after_an_upgrade_keeps_the_prefix_of_ids` in `tests/known_bugs/test_drives.py`.
