# One reply of one follower exhausted a gateway's memory

Found by a model tester.

**How it showed.** A follower answered a probe with 2^27 empty byte strings. The gateway reached 4,300 MiB with a budget of 1 GiB.

**Cause.** Any reply could fill a frame, and was decoded before its kind was checked. A state was also decoded before its hash was checked.

**Fix.** Each request has [a largest reply](../../../decisions/resources/reply-limits.md). A downloaded state is hashed first, and the
sender of a false chunk is named.

**Test.** `reply_beyond_the_limits_of_its_request_is_not_decoded` in `crates/sealdex-transport/tests/transport.rs`.
