# One follower forged the progress of a job

Found by a model tester.

**How it showed.** A follower attached an earlier job's encrypted progress to a command that any server may propose. A deletion by query
then answered 200 for 1,500 documents, and deleted none.

**Cause.** The checks of an unauthenticated proposal read only its command, and `job` and `contents` had been added beside that.

**Fix.** `Proposal::needs_no_authenticator` destructures the whole proposal, so a new field does not compile until it is classified. Servers
and gateways both call it.

**Not built.** The envelopes of a job have no associated data. Each now reaches the log only inside an authenticated proposal, which names
its job, part and step, so a second binding would cost a format and add nothing.

**Test.** The test of that function in `crates/sealdex-protocol/src/proposal/mod.rs`.
