# The purge showed servers that a delete hit a document, and its shard

Found by a model review.

**How it showed.** After the delete of an unknown ID, `compact` replaced no segment. After that of a stored one, it replaced
exactly its shard's.

**Cause.** A run that was due was rewritten only if it had a deleted document.

**Fix.** The decision now uses what servers know anyway: a due run is rewritten if a seal, or an import into its shard, has followed its build.
The catalog does not store the version of the last seal. Each gateway takes the version at which it first saw the sealed index, which is
never too early, so no format changes. A run is still rewritten at once when a quarter of it is deleted, as its padded size would show that.

**Cost.** A cluster with updates rewrites all its runs every 9 to 12 hours under the default `purge_deadline_seconds`, and at each `compact`. IDs are
hashed over the shards, so a few deletes or replacements for each shard already caused that. It is new for clusters that only add. A gateway's
restart can cause one further rewrite. A cluster that only had one import rewrites nothing.

**Test.** `test_servers_do_not_see_whether_a_delete_hit_a_document` in `tests/known_bugs/test_access.py`.
