# The delete of a container that an import has yet to store leaves its members for a while

A model tester found this. **Open.**

**Symptom.** An import or a restore has stored members, but not their container. A delete of the container's ID reports no document. The members stay
until the job reaches the container's line, and for good if the job fails first.

**Cause.** The request cannot tell that an absent ID has members without a search, which would show servers that the update is a delete of an absent ID.

| Considered | Objection |
|---|---|
| A part stores a placeholder for each absent container | It lies outside the part's shard, so servers would see the number of containers |
| The job's progress lists those containers | Its size shows their number. A filter of fixed size does not, but changes the format of every step |
| Each gateway derives the containers of each run from its table | It reads every member's ID, and gateways that divide the indexes need a new request |

The last is the proposed fix. None was built.

`test_delete_of_an_absent_container_during_an_import_takes_its_members` in `tests/known_bugs/test_imports.py` is marked as expected to fail.
