# Uploads fail until a restart once the spool directory is removed

Found by a model review.

**How it showed.** After the removal of the empty `upload-spool/`, as by a cleanup job, every upload got 503. Without `audit/`, records stayed in memory.

**Cause.** A gateway created both directories only at its start.

**Fix.** It creates each again before it opens a file there. It does not create the data directory, which may be an unmounted disk: the files are plaintext.

**Cost.** One more system call for each spooled file and each write of the audit log.

**Test.** `removed_spool_and_audit_directories_are_created_again` in `sealdex-gateway`. Two tests that used a missing directory as their write error now put a file in its place.
