# Reindexing took documents out of a hold, and dropped an imported date

Found by a model tester.

**How it showed.** The second release held a text with `U. S. C.` under `client:acme NOT USC`, and a scan whose import had given it
a date of 1998 under `date:1998`. After the upgrade both could be deleted, and the scan had only the date of its header.

**Cause.** A hold of an earlier release kept the old syntax of its query, but was evaluated on the new terms. Reindexing is exempt
from holds, and it kept the stored dates only if the parsers found none.

**Fix.** Reindexing evaluates each earlier hold on the old and on the new record. If only the old one matches, the record gets the
hold's ID as a term, and the hold covers it for as long as it has the hold's labels. That needs no knowledge of what an analyzer
changes. The update commits under the version of the holds that it used. Backups and exports carry the IDs.

An earlier backup has no analysis of a text, so the restore analyzes it a second time as that version did (`Analyzer::with_version`),
but only while such a hold exists.

A stored own date that the parsers do not find stays the first date, and the parsers' date is added.

**Options.** Keeping both analyses would double every record. Restoring the texts of an earlier backup as outdated would have
reused the reindexer, but a restore over the same held documents would then get 409. Treating every amount and abbreviation as
possibly absent would hold documents that were never held. Letting the stored date replace the parsers' would hide a corrected one.

**Cost.** A record has one more byte, and each earlier hold on words one more term to search. A put of the same content over such a
document gets 409, because the new record would leave the hold. The record format changes.

**Tests.** `compatibility/reindexing.rs`, on a fixture of the second release, and `tests/kept_holds.rs` for a hold of the third.
