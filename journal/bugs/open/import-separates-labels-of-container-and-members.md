# An import leaves a walled label on a container, but not on its members

A model tester found this. **Open.**

**Symptom.** While an import of a container runs, an admin adds a walled label to it and deletes one member. Afterwards the container has the label,
and no member has it, so walled callers read them. No order of the three requests gives that. In the previous release all lost the label.

**Cause.** By the code, the deletion of the member also writes the container, so the import omits the container's line. The lines of the members
still replace their labeled versions.

**Proposed fix.** Give the members the later labels of a container whose line is omitted.

**Test.** `tests/known_bugs/test_imported_container_labels.py`, marked as expected to fail.
