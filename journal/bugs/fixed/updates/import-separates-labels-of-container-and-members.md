# An import leaves a walled label on a container, but not on its members

A model tester found this.

**Symptom.** While an import of a container runs, an admin adds a walled label to it and deletes one member. Afterwards the container has the label,
and no member has it, so walled callers read them. A label alone did the same if it came between the container's line and those of its members.

**Cause.** The deletion of a member omitted the container's line, but not those of the other members. And no line knew which labels of the stored
version were newer than the import.

**Fix.** A container [records when it got a label](../../../decisions/files/container-history.md), and its line and those of its members keep the labels since
the import began. That holds after `finalize`. After the deletion of a member, the container's line is stored without its bytes.

**Test.** `tests/known_bugs/test_imported_container_labels.py`, and the model in `crates/sealdex-client/src/tests/container_histories.rs`.
