# `search --container` finds nothing if the ID begins with a hyphen

A model tester found this.

**Symptom.** `sealdex search --container -old.zip` prints nothing and exits with 0. By reading, `--family` is the same.

**Cause.** `parse_arguments` in `client/search.rs` prefixes each such argument with a space, which only terms and the cursor lose again.

**Fix.** An argument that follows an option with a value is joined to that option by `=`, and so is not changed.

**Test.** `test_container_id_may_begin_with_a_hyphen` in `tests/known_bugs/test_client_interfaces.py`.
