# Files that could not be opened flooded a server's log

Found by a model tester. It came from the fix for [such files counting as intact](unopenable-file-counts-as-intact.md).

**How it showed.** A server with 405 files that it could not open logged 41 KB a second, which can fill its disk.

**Cause.** The search for missing files opens each one every second, and every failed check logged a warning.

**Fix.** `storage/failed_files.rs` logs changes only: a warning when the first file becomes inaccessible, and a line when the last has recovered. `verify` lists all of them.
A damaged file that stays in the catalog, because its object needs it or the log accepts no command, had the same repetition, and is now logged once. A check that an overload prevented is not logged.

**What was rejected.** One line for each inaccessible file. A wrong owner affects all files, so each start would log millions of lines.

**Test.** `files_that_cannot_be_opened_are_logged_once_for_each_outage`.
