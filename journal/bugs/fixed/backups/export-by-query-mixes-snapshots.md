# An export by query mixes snapshots

Found by a model review of the docs, whose guarantee said that every export reads one snapshot.

**How it showed.** A document that was deleted or relabeled during the export had a row with a warning, but no file. One that was replaced had
its later content. So after a batch that renamed a document, the archive had neither name's content.

**Cause.** The route took only the IDs from the search, and then read the current version of each. The first remedy was to say so in the docs.

**Fix.** `Client::search_versions` opens a scan session, which keeps the objects, and then returns the search's own ordinals and tail records.
The export reads those. For a caller with a rule it also reads the current version, and omits a document that a label has hidden since, as before.

**Rejected.** Filtering a scan of all documents is simpler, but reads every record of the cluster for one matter.

**Cost.** An export by query needs a writable log and a session, and delays a purge while it runs, as other exports do. A caller with a rule reads each record twice.

**Test.** `export_by_query_has_the_versions_that_matched` in the gateway's `archives.rs`, and `matched_versions_outlive_their_deletion_and_a_merge` in the client's `relocations.rs`.
