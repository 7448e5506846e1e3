# A member keeps a label that a concurrent import removes from its container

Found by a model tester.

**How it showed.** One gateway added a label to a container while another imported a new version of it without that label. Both got 200. The container and its new members lacked the label, and the surviving
members kept it. That happened in 2 of 200 random rounds.

**Cause.** A bulk import derives a container's pending change from the stored version before it builds a run. The publication replaced whichever version was stored by then, so a label from between the two was in no change.

**Fix.** Each publication reads the containers that it replaces again, and the part is built again if one differs. The last attempt excludes conditional updates from its start, as a restore's already did.

**Cost.** In a cluster that has had a hold or a container, each attempt to publish looks up its IDs once more. It was not timed.

**Test.** `import_removes_from_members_a_label_that_their_container_gains_during_the_build` in `crates/sealdex-client/src/tests/containers.rs`.
