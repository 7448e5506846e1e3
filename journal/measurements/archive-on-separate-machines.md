# The archive on separate machines: a cold cache, ten minutes, and failures

## The first run, at half the size

**The questions, written before it.** One machine cannot give each server its own disk and page cache, and every earlier step on separate machines lasted under a minute.

1. Do merges keep up with 10 minutes of text updates, and do disks and gateway memory level off?
2. What do searches cost when a server holds several times its page cache?
3. Does a rolling upgrade of partitioned gateways, or a compaction, fail a request?

Half of the target's cluster answers these: 20 servers, 4 gateways, 5,000,000 texts, and 3,000 searches and 1,000 updates a second. I expect merges to keep up, and the cold cache to double p99.
