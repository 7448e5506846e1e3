# A further member hides that an import lacks one

A model found this by reading. **Open.**

**Symptom.** An import replaces a container with another version, but lacks the line of a walled member. The cluster has one member that this version lacks. A walled
caller then downloads the bytes, which contain the walled member. The import does not report the container as incomplete.

**Cause.** A container records only the number of its members, and `decide_content_access` compares that with the number of stored ones.

**Considered.** Hiding the bytes unless the job has stored each member would also hide them after a complete import whose members are in a later request.

**Proposed fix.** Record a digest of the members' keys with their number. Earlier exports lack it.

**Test.** `test_partial_import_serves_no_bytes_with_a_walled_member` in `tests/known_bugs/test_copied_containers.py`, marked as expected to fail. The model in
`crates/sealdex-faults/src/containers/copies.rs` allows this case.
