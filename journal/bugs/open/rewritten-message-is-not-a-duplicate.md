# Copies of a message in another MIME syntax count twice

A model tester found this.

**Symptom.** `--deduplicate` counts and produces both of two copies that differ in the quotes of a name, in a stated default
encoding or in their boundary. Walls and deletions do follow them, by their message ID.

**Cause.** `hash_mime_message` hashes undecoded headers and bodies.

**Options.** A key of the decoded message would not equal the stored key of any existing copy, so all old mail would count twice.
Indexing again cannot renew the key of an expanded attachment, which needs its whole family. Choosing the old key when an entry
has it makes each upload wait for the adoption. A second column in each run's table is exact, but costs every gateway 16 bytes for
each file, 0.8 GB at 50 million (calculated). None was built.

**Test.** `test_message_with_another_boundary_is_a_copy` in `tests/known_bugs/test_families.py`.
