# A search with families read two snapshots

Found by a model, by reading.

**How it showed.** A message that began to match between the search for families and the final search was returned without its attachments.

**Cause.** `include_families` turned the families into a list of IDs, and each of its searches and the final one took the current snapshot.

**Fix.** A request can carry a pinned snapshot, which all of them share.

**Test.** `families_and_their_matches_come_from_one_snapshot`.
