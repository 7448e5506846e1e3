# A deleted file returns if it is edited and renamed before the first synchronization after an upgrade

Found by a model review.

**How it showed.** A file's document was deleted under the fourth release. Before the first `add --sync` of this release, the file was edited and got another file name. That command stored it as a new file.

**Cause.** The released fingerprints have no birth time, and the file has neither their path, their [name](deleted-file-returns-after-upgrade.md) nor their bytes.

**Wrong guess.** That only a refusal of every new file could stop it. The deleted file's birth time is unknown, but it precedes the upgrade.

**Fix.** The cluster records when it took over those fingerprints. In the first listing of a directory of the earlier release, a new file that is older fails as a possible edited version, if any deleted file is not at its path with its bytes.

**Cost.** A fingerprint does not show its directory, so a deletion in another drive counts too, as does a deleted file that is gone. The files that were created between the last `add` of the earlier release and the first of this one then need a decision.
The comparison uses the clocks of the gateway and the file server.

**Tests.** `test_deleted_file_that_is_edited_and_moved_during_an_upgrade_stays_deleted` and `test_file_that_predates_an_upgrade_is_stored_unless_a_deleted_one_may_be_it` in `tests/known_bugs/test_drives.py`.
