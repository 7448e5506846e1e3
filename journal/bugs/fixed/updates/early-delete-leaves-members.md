# The delete of a container that an import has yet to store leaves its members for a while

A model tester found this.

**Symptom.** An import or a restore has stored members, but not their container. A delete of the container's ID reports no document. The members stay
until the job reaches the container's line, and for good if the job fails first.

**Cause.** The request cannot tell that an absent ID has members without a search, which would show servers that the update is a delete of an absent ID.

| Considered | Objection |
|---|---|
| A part stores a placeholder for each absent container | It lies outside the part's shard, so servers would see the number of containers |
| The job's progress lists those containers | Its size shows their number. A filter of fixed size does not, but changes the format of every step |
| Each gateway derives the containers of each run from its table | **Chosen.** Every gateway has all tables, even if the indexes are divided |

**Fix.** The delete of an absent ID looks for IDs below it, in the tail and in the tables. If there are any, it becomes the deletion of a container, with its checks
of walls and holds. A first member that an import in batches commits during that very request stays until the job reaches the container's line.

**Cost.** In a cluster with a container or a hold, the first such delete reads the IDs of each run once, and keeps 8 bytes for each container and family. It was not timed.

**Test.** The two `test_delete_of_an_absent_container_…` in `tests/known_bugs/test_imports.py`.
