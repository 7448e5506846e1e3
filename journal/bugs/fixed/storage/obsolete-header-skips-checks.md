# A segment that claimed an obsolete format passed every check, and repair spread it

Found by a model tester.

**How it showed.** A server zeroed a replica and wrote version 7 into its header. `verify` passed, and after two or three disk replacements
every replica had the zeros.

**Cause.** The verifier skipped even the hash for an obsolete version, and the gateway checked only the trailer.

**Fix.** The hash is checked whenever the catalog has one, whatever the header says. `verify` reports a replica that refuses a run of a
current format.

**Test.** `replicas_that_claim_an_obsolete_format_are_reported_and_rebuilt` in `crates/sealdex-client/src/tests/false_files.rs`.
