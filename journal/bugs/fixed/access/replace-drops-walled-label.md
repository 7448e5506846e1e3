# `add --replace` removed a walled label

Found by a model tester.

**How it showed.** An admin's `add /drive --replace` took two files out of their wall without a warning.

**Cause.** The replaced document's own labels were never compared.

**Fix.** A file fails if it would lose a walled or held label, unless `--allow-missing-labels` is given. The check uses the
version that the update is conditional on.

**Cost.** One request for each file that loses any label. A script that removes such labels with `--replace` needs the option.

**Test.** `replace_keeps_a_walled_label_unless_told_otherwise` in `crates/sealdex/tests/cli/sync_walls.rs`.
