# `verify` passed while servers withheld all their fragments

Found by a model tester.

**How it showed.** Two servers of five answered each read with `NotFound`, and reported their own checks as clean.

**Cause.** The check of an object dropped errors, and reported only wrong bytes.

**Fix.** `verify` names each listed holder that returns no fragment.

**Test.** `verify_names_a_server_that_withholds_its_fragments` in `crates/sealdex-client/src/tests/false_files.rs`.
