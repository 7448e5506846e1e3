# Fairness and overload

**Problem.** Every limit was for the whole gateway, so one API key could take all of it. A flood of connections had
once given latencies of 20 s, for no known reason.

**Design.** A user gets a slot of a class only while it holds fewer than remain free. Unread replies are charged to its
memory. Its admitted requests wait in a queue of its own, whose timeout falls from 4 s to 0.5 s when it does not drain.
`/health` and unknown keys share one barrier in each 50 ms.

**Method.** 1,000,000 documents on 3 local servers. The 32 cores had a load average of 50 to 80 from other jobs, so only
large differences count. The flood is 3,000 new connections a second for 15 s, each with a multi-search of 20 searches,
against a cluster confined to 2 cores. One run each, unless two values are given.

| Case | 0.1.0 | 512 running reads | **16 to 512, by latency** |
|---|---|---|---|
| Another user's large search, beside 32 unread replies | 429 | 200 | 200 |
| Another user's p99 alone, ms | 5.4; 7.6 | 4.8; 3.3 | 5.6; 5.9 |
| and beside 8 heavy searches | 10.3; 12.3 | 8.4; 8.4 | 9.2; 5.3 |
| Servers' CPU seconds for 8,000 requests without credentials | 0.57 | 0.17 | 0.22 |
| Flood: answered | 6,597 in 36 s | 288 in 21 s | 2,902 in 16 s |
| Flood: their median latency | 20 s | 5.5 s | 1.2 s |
| Flood: 503 | 0 | 1,780 | 0 |
| Another user meanwhile | 3 of 37 answered | 0 of 3 | all 54, median 225 ms |

- The 20 s were the queue of 4,096 searches: it had a bound on its length, but none on its time.
- I expected a fixed limit for each user to be enough. It was worse than none: 512 multi-searches keep the servers busy
  beyond the 5 s timeout, so their work was wasted. The cost of a request is unknown, so the limit has to follow latency.
- In the second after the flood, the p99 was back at 5 ms.
- Updates keep a fixed limit, because they share fsyncs: fewer of them would not be quicker.
- Two expensive searches for each user gain little here, within the noise. The limit stays because it keeps one user from
  holding all 32 permits. It applies only while another user is active.
