# An import waited for the seal of a slow gateway

Found by a model tester.

**How it showed.** One gateway uploaded at 1 Mbit/s and held the seal of a tail of 8 MB. An import of one line through another gateway had no answer after 45 s.

**Cause.** Only a filling tail started a hedge. Imports, jobs, compactions and key rotations, which need the tail sealed, waited for the open seal.

**Fix.** Such a caller hedges the seal after 2 s, or after 10 s before cluster version 11, and doubles that for each further seal.

**Test.** `import_does_not_wait_for_the_seal_of_a_slow_gateway` in `crates/sealdex-client/src/tests/slow_seals.rs`.
