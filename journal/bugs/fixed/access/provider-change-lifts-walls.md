# A new issuer URL lifts the walls on former names and IDs

A model tester found this.

**Symptom.** After `sign-on set` with another issuer URL of the same provider, a person who is walled under a former name or by ID reads the walled documents at
the next sign-in. Nothing warns. By reading, a new client ID at Entra does the same, a `--person` key for that name keeps its old groups, and saved searches are orphaned.

**Cause.** `Profile::compute_person_id` hashes the issuer and the subject, and `DirectoryIndex::build_person` starts a new ID with only its current name.

**Fix.** A wall applies to the names and IDs of everyone who has shared a name with the person (`list_walled_names`). Exceptions and groups do not pass.
After `finalize`, the provider's entry also keeps its former issuers, so a subject that is renamed at the same time is linked to its former ID.

**Cost and limit.** A later holder of a name gets all walls of the earlier one. Nothing links a person whose name changes together with the subject, or between `sign-on remove` and `sign-on set`.

**Test.** `test_renamed_person_keeps_a_wall_under_a_new_issuer` in `tests/known_bugs/test_client_interfaces.py`.
