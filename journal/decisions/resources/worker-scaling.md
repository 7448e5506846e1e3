# Request threads that follow the load

**Problem.** At 3,000 searches a second, one request thread took 35% less CPU time than the default, but reached only 9,300 a second.

## What tokio does

From the source of 1.55: a worker wakes a parked one whenever it has a second runnable task, after a yield, and after a poll that
found two events. That one wakes a third as soon as it has stolen a task. No wakeup is sent while a worker is searching, or to one that is not parked.
The number of workers is fixed when the runtime is built.

## Options

| Option | Result |
|---|---|
| Block spare workers in `on_thread_park` | Not built. They count as searching there, so a task that another thread wakes would never wake the last worker |
| A single-threaded runtime, and a second one for overflow | Not built. Sockets belong to one runtime, and [two runtimes](request-threads.md) gained nothing at the peak |
| Pin all workers to one core under light load | Not built. It keeps the system calls, and that core may be busy |
| A task that only blocks its worker | Strands the tasks that have yielded on that worker: no other can steal them. A test shows it |
| **A task that calls `block_in_place`, and then blocks** | Kept. That call moves those tasks to the worker's queue. In 2 to 15% of the attempts another thread takes the worker meanwhile, which a probe task detects |

A thread samples the workers' idle time every 2 ms. It doubles the active ones if they were saturated, and suspends one more after three samples without that.
So a task that blocks delays the others for two samples at most, whereas tokio alone may leave sockets unpolled until it returns.
Below 500 wakeups a second all workers stay active, and the thread samples every 100 ms.

## Tuning

`day`, with the [method and the gain](../../measurements/search-costs.md). Runs in which the host stalled the machine are left out.

| Samples | µs a search, gateway + servers | With updates | Its p99, ms | Closed loop, a second |
|---|---|---|---|---|
| No scaling | 346 + 94; 371 + 99 | 521 + 357; 484 + 335; 528 + 361 | 4.9; 6.0; 4.0 | 40,800; 40,300 |
| **2 ms, three for a suspension** | 266 + 113; 239 + 94; 282 + 106 | 395 + 289; 422 + 298 | 5.2; 4.6 | 40,300; 42,200 |
| 4 ms, one | 233 + 83; 256 + 93 | 332 + 284; 337 + 301 | 5.2; 5.5 | 41,300; 37,900; 38,200 |
| 2 ms, one, and saturation only near 100% | 274 + 112; 240 + 92; 254 + 103 | 355 + 309; 451 + 308 | 7.5; 50 | 34,500; 35,200 |

Samples of 4 ms save another tenth, but let a burst wait longer, and p99 is the first target. The sampling thread took a tenth of the servers' CPU time in one profile, so
it uses 4 ms while a single worker is idle for four fifths of the time. That combination was not measured by itself.

**Wrong guess.** I expected servers to gain as much as gateways. Without updates they gain nothing, because they answer a search in the connection's task and so woke few workers before.

## Spare capacity

I first rejected a target utilization: two workers take more CPU time for the same load than one, so they may never find that one suffices. That was a wrong guess about what matters.
At a load of about one core, the second worker was suspended 6 ms after each burst, and the next burst queued for 2 to 4 ms. That was the [p99 of a million texts](../../measurements/search-costs.md#the-p99-of-texts).

Now the active workers exceed the mean of the busy ones, over about 16 samples, by a third of a worker. That takes the p99 from 6.2 to 4.4 ms, for 2 to 8% more CPU time.
No scaling at all had 5.3 ms and more CPU time, in one run. A lightly loaded server still runs on one worker.
