# A new issuer URL lifts the walls on former names and IDs

A model tester found this.

**Symptom.** After `sign-on set` with another issuer URL of the same provider, a person who is walled under a former name or by ID reads the walled documents at
the next sign-in. Nothing warns. By reading, a new client ID at Entra does the same, a `--person` key for that name keeps its old groups, and saved searches are orphaned.

**Cause.** `Profile::compute_person_id` hashes the issuer and the subject, and `DirectoryIndex::build_person` starts a new ID with only its current name.

**Proposed fix.** For walls only, give a person the names and IDs of everyone who has had one of their names. Warn in `sign-on set` of walls that name an ID or a former name.

**Test.** `test_renamed_person_keeps_a_wall_under_a_new_issuer` in `tests/known_bugs/test_client_interfaces.py`.
