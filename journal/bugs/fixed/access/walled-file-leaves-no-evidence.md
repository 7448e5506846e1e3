# A walled file that is moved out, edited and renamed is stored without its label

Found by a model review.

**How it showed.** Its new directory is added by another command, which exits with 0, and the walled people find it. The same
holds for a new file in a directory whose files and documents are all gone, and for one that is added only by the target path of
a link that has a rule.

**Cause.** Neither its path, its name nor its bytes link it to the walled document.

**Fix.** `add` records the labels and the path of each file by a hash of its host, inode number and birth time. A changed file
whose inode had another path needs the protected labels of that path's document, or else the recorded ones. If that document
cannot be found, the file needs a decision about its labels. `add` also records the labels that all files under a directory have,
by each spelling of its path, and a new file needs the protected ones.

**Other options.** An inode number alone is reused within seconds, so a file system without birth times gets no such record. The
device number changes between mounts.

**Cost.** Two fingerprints for each file and one for each of its labels. While a wall or hold exists, an unlabelled file that was
edited, renamed and moved from outside the given directories fails until both directories are given. A file that is [saved as a
new file](../../open/rewritten-walled-file-leaves-no-evidence.md) has another inode.

**Test.** `file_that_is_moved_edited_and_renamed_needs_its_walled_label` and
`directory_needs_its_walled_label_without_files_and_through_a_link_target` in `crates/sealdex/tests/cli/sync_evidence.rs`.
