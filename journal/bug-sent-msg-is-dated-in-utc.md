# A sent MSG without transport headers is dated in UTC

Open. Found by a model tester.

**How it shows.** A message that was sent from New York at 20:00 has the next day as its `date:`. The instant is right.

**Cause.** The sender's copy has no Date header, and its submission, delivery and creation times are all in UTC.

**Why no fix was found.** Those properties do not state the writer's zone. The locale does not determine it, since one locale spans
many zones. The gateway's zone would give one file different dates on different gateways. Indexing both adjacent days would add false matches.

**Test.** `a_sent_outlook_message_has_the_day_of_its_writer` in `crates/sealdex-text/tests/extract/lookalikes.rs`, marked `should_panic`.
