# Index loads, packing and S3 backups restart without end on a slow link

Found by model testers.

**How it shows.** At 20 Mbit/s a gateway with an empty cache answered no search in 166 s, and received 410 MiB for 59 MiB of indexes. At 25 Mbit/s packing never stored a pack of 32 MiB,
its retries made small uploads fail, and a file of 70 MiB always got 503. At 10 Mbit/s an S3 backup sent 325 MiB and stored 17.

**Cause.** Each transfer had a fixed timeout. Concurrent ones share the link, so they expired together and started again from their first byte. One failed part discarded a whole index.

**Fix.** [A transfer fails only when it makes no progress](../../../decisions/storage/transfers-by-progress.md). The same holds for the chunks of the cluster state, of snapshots and of segment copies.

**Tests.** `transfers_that_share_a_slow_link_outlast_their_idle_timeout` and `withheld_reply_fails_despite_heartbeats_and_other_traffic` in `sealdex-transport`, with those of its `transfer.rs`;
`index_load_keeps_what_it_has_received_when_a_part_fails`, `a_copy_continues_from_another_replica_and_stays_with_it`, and `request_fails_only_without_progress` in the gateway's `backup/s3_client.rs`.
