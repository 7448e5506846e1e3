# A sent MSG without transport headers is dated in UTC

Found by a model tester. **Fixed by [a time zone for the cluster](../../../decisions/files/time-zone.md).** The analysis below had concluded that no fix is possible, since it sought the zone in the file.

**How it shows.** A message that was sent from New York at 20:00 has the next day as its `date:`. The instant is right.

**Cause.** The sender's copy has no Date header, and its submission, delivery and creation times are all in UTC.

**Two histories.** A lawyer sends a message from New York on 1 January at 20:00. Or she sends it from London, with the same laptop and mailbox, on 2 January at 01:00.
Every time in the two files is the same, and so is the locale. `date:` must find the first on 1 January only, and the second on 2 January only.

**An attempt to refute that.** Of the 15 public MSG files, 8 lack transport headers, 3 of them messages. Their named properties were listed with extract-msg.
Only the appointment has a time zone, and that is the zone of its event.

**Why the other answers are wrong too.**

- Every instant has at least two possible days. Indexing both would put each sent message into the results of a day on which it was not sent, and remove it from `NOT date:` of that day.
- The gateway's zone would give one file different dates on different gateways.
- Refusing the file would lose all its words. Refusing a date query that such a message borders would refuse nearly every one in a collection with sent mail.
- A warning on each sent message would put all of them under every hold, and hide the files with unread text.

**Test.** `a_sent_outlook_message_has_its_day_in_the_time_zone_of_the_cluster` in `crates/sealdex-extract/tests/extract/lookalikes.rs`.
