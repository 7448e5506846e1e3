# A message that moves to a walled folder lacks its label

A model tester found this.

**Symptom.** A moved PST item, and the expanded attachments of a relabeled Gmail message, kept only their old `folder:` label.

**Cause.** A member with equal bytes was unchanged.

**Fix.** Its folders are compared too. It loses a former folder unless that label is protected.

**Test.** `family_follows_its_folder_but_stays_behind_a_wall` in `crates/sealdex/tests/cli/sync_members/replacements.rs`.
