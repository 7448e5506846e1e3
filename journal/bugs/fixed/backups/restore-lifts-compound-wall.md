# A restore took a replaced document out of a wall on a conjunction or a period

Found by a model tester.

**How it showed.** A wall denied `client:acme "project falcon"`, and the backup predated the label. After the restore, the walled
people read the document. So they did if the wall was on `date:2003`, and the backup gave a message of that year a wrong date label.

**Cause.** Three functions derived what a wall protects, each by its own rule. That of restores and `add` took only single terms. The restore
then parsed periods back from those terms, and copied only the stored version's date labels, of which that message had none.

**Fix.** `LabelSelection` collects the labels and periods of walls and holds for writers, restores and `add`. A restore keeps each such label of
the stored version, even if the rest of the conjunction does not match it, because the restored text may. It drops a restored `date:`
label only if that alone takes the document out of a protected period.

**Cost.** The restored document lacks that date label, as the stored one did.

**Test.** `neither_a_writer_nor_a_restore_takes_a_document_out_of_a_compound_wall` in `crates/sealdex-gateway/tests/http/wall_labels.rs`.
