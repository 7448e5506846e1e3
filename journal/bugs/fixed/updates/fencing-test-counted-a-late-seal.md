# The fencing test took a late seal for a late change

**How it showed.** `no_route_applies_after_its_retry` failed once under load: a paused restore committed a `Publish` after its retry had finished.

**Cause.** The publication directly followed the opening of its session. An import commits `BeginImportPublication` between the two, and the
test's gateways do not merge, so it was a seal. `begin_importer` seals unless its replica has the end of the job. With the paused gateway cut off
during the retry, the same publication appeared at point 3, after the creation of the job. It did not appear at the reported point 13 in 70 runs;
other commits may have shifted the numbering there.

**Fix.** Only the test. A seal changes nothing that a user can read, and any gateway may run one at any time. The test records the sessions
of seals and exempts their publications. It still compares the readable state before and after.
