# A member of an archive matched by the name or the warning of another

Found by a model tester.

**Symptom.** A deletion by `acme` took a ZIP file with `payroll.txt` and then `acme.zip`. A deletion by `has:warning` took a ZIP
file with 20 readable members and one damaged PDF.

**Cause.** A nested archive is replaced by its members, and each member ended where the next remaining one began, so the
archive's name went to the member before it. Every member also got the warning of the whole file.

**Fix.** Each member keeps its own end offset. A required `has:warning` is false for a member.

**Rejected.** Storing a warning for each member changes records and backups, and only lets `has:warning` delete an archive in
which every member is damaged.

**Cost.** Such an archive is listed in `excluded_ids`, and is deleted by its ID or by a label.

**Tests.** `a_deletion_credits_no_member_with_the_name_or_the_warning_of_another` in `crates/sealdex/tests/cli/deletions.rs`, and
`the_name_of_a_nested_archive_belongs_to_no_member`.
