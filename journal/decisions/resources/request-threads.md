# Threads, batches and shards against the CPU target

## Problem

A `firm` search cost the whole cluster two to three times what it costs Tantivy in one process, and the target is two.
[Earlier trials](../../measurements/search-cpu.md) were too noisy to rank designs: one binary took from 33 to 63 µs.

## Method

Each variant got its own gateway and a closed-loop generator with 256 connections, on 1,000,000 documents and 5 servers.
The generators took turns of 0.2 s in random order, through `SIGSTOP` and `SIGCONT`, for 30 to 60 rounds. A turn's cost is
the CPU time of its gateway and the servers, divided by the searches in `/metrics`. A ratio is the median over the rounds.

Four EPYC virtual machines of 8 cores ran each series, and the table gives the range of their ratios. Two identical variants
gave 0.99 to 1.02. A first series with turns of 1 s in a fixed order had shown gains of up to 11% for variants that gain nothing.

The hosts explain most of the earlier noise. At the same moment, one binary took 20, 31, 48 and 53 µs on the four machines.

## Options

Each row is one change by itself, without LTO unless it says so.

| Change | CPU time, relative | Kept |
|---|---|---|
| **A search is queued by value, with its keywords inline** | 0.98 to 1.00 | yes |
| Wait for up to 256 queued searches instead of 128 | 0.99 to 1.01 | no |
| and five times the interval after a large batch | 0.97 to 1.01 | no: 14% fewer searches a second |
| and one gateway thread | 1.00 to 1.03 | no: 41% fewer |
| All pipelines of a batch on one task | 1.00 to 1.04 | no |
| A hedge delay of at least 50 ms | 0.99 to 1.02 | no |
| Always the same replicas | 0.96 to 0.99 | no: it ignores load |
| tokio polls for I/O after 500 tasks instead of 61 | 1.00 to 1.03 | no |
| One thread in each server | 0.91 to 1.02 | no: one long evaluation would delay consensus |
| One single-threaded runtime for HTTP, and one for batches | 1.04 to 1.15 | no |
| Two for HTTP, and one for batches | 0.98 to 1.03 | no |
| Two in all, with each connection pinned to one | 0.94 to 0.98 | no: it needed a tuned, uneven split |
| The program's code in huge pages | 1.00 to 1.03 | no |
| jemalloc in the gateway | 0.97 to 0.99 | no: builds are tuned for mimalloc |
| Reno instead of BBR on HTTP connections | 0.99 to 1.05 | no |
| Input buffers of 640 bytes instead of 8 KiB | 0.96 to 1.03 | no |
| No idle timeout or shutdown check, as a bound | 1.00 to 1.02 | no |
| No audit log, as a bound | 0.94 to 1.00 | no |
| The last four together | 0.92 to 0.99 | no |
| A tiny tail is not sealed, which leaves four segments instead of five | 0.96 to 0.98 | no: it helps only an index without updates |
| Two shards instead of four | 0.86 to 0.88 | no: see below |

Fat LTO with one codegen unit gave 0.98 on a fifth machine, with turns of 1 s.

**Two shards** are the only large gain. With three replicas on five servers, one server would then hold the whole
index and the others half of it. The index would no longer be split, and the worst published run would still miss the target.

**Wrong guesses.** I expected larger batches to gain 8%, because the servers spend about 0.35 cores whatever the rate.
But fewer batches also lower the rate over which idle timers are spread. I then blamed cache lines that move between
cores. With every process and the generator on one core, a search still took 29 to 58 µs.

## Result

With LTO, and together with the [faster kernel](../index/kernel-loops.md), `firm` takes 0.94 to 0.96 of its former time.
The searches of `peak` take 0.90 to 0.97, which includes [cheaper pages](../search/page-order.md).

The limit is the operating system, which has half of the gateway's samples. In one profile the HTTP connections' `sendto`,
`recvfrom` and `epoll_wait` took about 14 of the cluster's 52 µs, about a whole Tantivy search. No function of
ours has 3% of the cluster's time. [Several searches in one HTTP request](../search/multi-search.md) avoid that cost, but only for callers that have several at once.

Besides the three published runs, three at `a4cc942` gave 0.40, 0.32 and 0.32 of Tantivy's rate. **The target of 0.5 is missed.**
