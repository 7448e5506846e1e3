# Symbolic links gave one file several sources

Found by a model tester.

**How it showed.** `add` of a path below a linked client directory stored walled files without their label. With a linked
`/drive/hr`, the manual's own commands brought back deleted documents, missed vanished files and refused edited ones.

**Cause.** Only the given directory was resolved, so a file's source depended on the command, and rules were looked up under two
spellings.

**Fix.** Links are resolved one at a time, starting from the shell's `PWD`. Rules, required labels and fingerprints of every
spelling apply, the documents of every linked directory are listed, and a document keeps the spelling that it has.

**Other options.** The canonical path as the only source would need a migration, and the documents behind a removed link would
never be listed again.

**Cost.** One `readlink` for each directory, and one search for each linked directory. A file that is added by its target's path
alone is under no rule of the link.

**Test.** `rules_apply_through_every_spelling_of_a_path` in `crates/sealdex/tests/cli/sync_walls.rs`, and
`linked_directory_has_one_state_through_either_root` in `sync_deletions.rs`.
