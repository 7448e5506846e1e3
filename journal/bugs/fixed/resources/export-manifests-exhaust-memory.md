# The manifests of exports exhausted a gateway's memory

A model tester found this.

**Symptom.** Six exports by query of 3,000 documents with 400 long labels each took a gateway above 4 GiB with a budget of 2. They now take 741 MiB, with the indexes of those documents.

**Cause.** A document was charged 1,536 bytes, but the manifest held all its labels, and was copied twice at the end. A load file did the same. Exports and backups also read 16 or 64 documents ahead, whatever their size.

**Fix.** Rows beyond 4 MiB go to an unnamed file in the spool directory, and are streamed from there. Documents are read ahead within a window of bytes. A user's exports and backups run together only while the records of
their largest runs fit its share. A listing of walls, groups or keys is charged for its reply.

**Rejected.** Charging each row as it is made would fail an export after its first byte. Charging each record's size beforehand would count its words, and refuse ordinary exports that fit.

**Cost.** The labels of a large export are plaintext on the gateway's disk while it runs, as an upload is.

**Tests.** `tests/known_bugs/test_route_limits.py`, and `test_manifest_above_its_buffer_has_every_label_in_the_order_of_the_ids` in `tests/known_bugs/test_limits.py`.
