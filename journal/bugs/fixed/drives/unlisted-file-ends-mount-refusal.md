# A file of a command that cannot see a lost mount lets `--sync --delete` delete the share

Found by a model tester.

**How it showed.** A share was unmounted. A scanner's key with `--require` stored one file in the empty mount point, or a job
rewrote the only file of a subdirectory and added that. The nightly command then deleted all documents of the share, with exit
status 0.

**Cause.** A stored file counted as proof of the mount unless the command that stored it had noticed the loss and marked it. A
restricted caller does not see the vanished documents, and the subdirectory had none.

**Fix.** The proof is now positive. A command records which directories it listed completely, and found intact, with each version
of a file. A restricted caller's listing counts only for that key. A file without such a listing counts like an edited one: only
if they are at least as many as the vanished.
A version includes the modification time, so that also holds for a `desktop.ini` that is created again with the same bytes.

**Cost.** One fingerprint for each file. A directory that no command of this release has listed is judged as before.

**Test.** The two tests in `crates/sealdex/tests/cli/sync_evidence.rs` whose names end with `does_not_end_the_refusal`.
