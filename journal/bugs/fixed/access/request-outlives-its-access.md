# A request in progress outlives a revocation, a wall or its key's expiry

A model tester found this.

**Symptom.** An import whose body had been read replaced 5,000 documents seconds after its key's revocation, or after a wall. A change by query applied one
more batch. With only its head before the revocation, a dry run listed later documents and a directory rule was stored. In an idle cluster, an import
stored a line after its key had expired.

**Cause.** Each handler decided when to check its caller, and no check was part of a commit. `refresh_caller` skipped the expiry unless a setting had changed.

**Fix.** The attempt [checks its caller in each commit of documents](../../../decisions/access/access-at-commit.md). The router checks at the end of the
body, and after a request that has committed nothing.

**Test.** `revocations.rs` in the gateway's HTTP tests.
