# Letting a round gather proposals

**Problem.** On 5 servers, 800 updates a second added about 340 µs to each of 3,000 searches a second, more than half of it in the servers.
Their profile is flat: 21% wakeups, 19% tokio, 14% the log, 11% TCP, and no function of Sealdex above 1.1%. So only the number of rounds matters, which was nearly 200 a second.

| Option | Result |
|---|---|
| A fixed interval of 10 ms | Not built. By calculation it halves the rate of a few writers that wait for each reply |
| **After the 5 ms, wait up to 10 ms for as many proposals as were recently concurrent** | Kept. Servers took 245 and 302 µs a search instead of 297 and 359, and updates had a p99 of 17 and 19 ms instead of 13 and 15 |
| The same up to 15 ms | 254 µs where 10 ms took 302, but an update p99 of 23 ms, above the target of 20 |
| The same on one server | No gain: 756 µs against 753. The search p99 was 6.8 ms against 6.5, and 4.9 against 4.3, probably because a search indexes twice as many texts at once. So the wait is 2.5 ms for each follower |
| Gateways send their proposals in bursts | Not built. It would save about 12 µs a search (calculated) |

From 15 servers on, the [interval for each follower](../updates/update-rounds.md) already exceeds 10 ms, so nothing changes.
[The method and the later runs](../../measurements/search-costs.md#the-p99-of-texts).
