# Rebalancing never ended under steady updates

Found by a model tester, with six million texts on 40 servers.

**Symptom.** `status` showed 1,300 to 8,900 objects left throughout 800 updates a second.

**Cause.** A write does not wait for its slowest servers, so most new objects lack a fragment. An age of 15 s stood in for
"will stay", but a small pack lives until 1,024 of them or 32 MiB have gathered. Gateways completed those just before packing deleted them.

**Fix.** `list_pending_objects`, which both the pass and `status` use, omits the objects of the tail and of open upload sessions, the
packs that are due for packing, and the small packs that an open upload session will add to. Those are durable meanwhile, and
servers repair them if they cease to be. They are rebalanced once the uploads stop.

**Test.** `objects_of_updates_are_rebalanced_only_once_no_upload_can_join_their_packs` in `sealdex-client`.
